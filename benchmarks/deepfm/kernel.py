"""The time per row of type `deepfm` on one core, alternating with the same model in PyTorch.

    NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES= python -m benchmarks.deepfm.kernel

These variables select AVX2 code. The training time includes the hash buckets, the undo log and the
progressive loss, none of which the PyTorch step has.
"""

import argparse
import time
from collections.abc import Iterator
from functools import partial
from itertools import pairwise

import numpy as np
import torch

from benchmarks.deepfm.rows import FIELD_COUNT, RowGenerator
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.models.factory import create_model
from scatterfit.models.families.deepfm.learner import MAX_BLOCK_ROW_COUNT
from scatterfit.models.interface.composite import InterceptLearner
from scatterfit.models.interface.defaults import resolve_model

HASH_BUCKET_COUNT = 5_600_000
ROW_COUNT = 2**20
TORCH_ROW_COUNT = 2**17


def iterate_timed_blocks(rows: RowBatch, durations: list[float]) -> Iterator[RowBatch]:
    """Append the consumer's CPU seconds per row of each block to `durations`."""
    for start in range(0, rows.row_count, MAX_BLOCK_ROW_COUNT):
        block = select_rows(rows, slice(start, start + MAX_BLOCK_ROW_COUNT))
        start_time = time.thread_time()
        yield block
        durations.append((time.thread_time() - start_time) / block.row_count)


def time_training(learner: InterceptLearner, rows: RowBatch) -> list[float]:
    """Excludes the encoding of the contribution."""
    durations = []
    learner.train_shard(iterate_timed_blocks(rows, durations), 0, [])
    # The learner trains on blocks of another size, each when it gets the next one.
    return [np.mean(durations[2:])]


def time_prediction(learner: InterceptLearner, rows: RowBatch) -> list[float]:
    durations = []
    for block in iterate_timed_blocks(rows, durations):
        learner.compute_logits(block)
    return durations


def time_pytorch(widths: list[int], batch_size: int, rows: RowBatch) -> np.ndarray:
    indices = torch.tensor(rows.hashes[:TORCH_ROW_COUNT].astype(np.int64) * HASH_BUCKET_COUNT >> 32)
    labels = torch.tensor(rows.labels[:TORCH_ROW_COUNT])
    field_count = rows.hashes.shape[1]
    table, accumulators = 0.01 * torch.randn(HASH_BUCKET_COUNT, 8), torch.ones(HASH_BUCKET_COUNT)
    layers = [torch.nn.Linear(*shape) for shape in pairwise([8 * field_count, *widths, 1])]
    network = torch.nn.Sequential(*(m for layer in layers for m in (layer, torch.nn.ReLU())))[:-1]
    optimizer = torch.optim.Adam(network.parameters(), 3e-4, betas=(0.0, 0.999), fused=True)
    compute_loss = torch.nn.BCEWithLogitsLoss(reduction="sum")
    times = []
    for start in range(0, TORCH_ROW_COUNT, batch_size):
        flat = indices[start : start + batch_size].flatten()
        embeddings = table.index_select(0, flat).requires_grad_()
        fields = embeddings.view(batch_size, field_count, 8)
        sums = fields.sum(1)
        pairs = sums[:, 1:].square().sum(1) - fields[..., 1:].square().sum((1, 2))
        logits = sums[:, 0] + 0.5 * pairs + network(fields.flatten(1))[:, 0]
        optimizer.zero_grad()
        compute_loss(logits, labels[start : start + batch_size]).backward()
        optimizer.step()
        accumulators.index_add_(0, flat, embeddings.grad.square().mean(1))
        step_sizes = -0.03 * accumulators.index_select(0, flat).rsqrt()
        table.scatter_add_(0, flat[:, None].expand(-1, 8), embeddings.grad * step_sizes[:, None])
        times.append(time.thread_time())
    return np.diff(times[:: MAX_BLOCK_ROW_COUNT // batch_size]) / MAX_BLOCK_ROW_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hidden-widths", nargs="+", type=int, default=[64, 32])
    parser.add_argument("--field-count", type=int, default=FIELD_COUNT)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    widths = arguments.hidden_widths
    rows, _ = RowGenerator("mlp", 1_500_000).generate_rows(ROW_COUNT, 0)
    fields = np.linspace(0, FIELD_COUNT - 1, arguments.field_count).round().astype(int)
    rows = RowBatch(rows.labels, rows.hashes.take(fields, axis=1))
    summary = InputSummary(arguments.field_count, 0, ROW_COUNT, float(rows.labels.mean()))
    model = ModelConfig(
        type="deepfm", parameter_count=8 * HASH_BUCKET_COUNT, arguments={"hidden_widths": widths}
    )
    configs = resolve_model(model, TrainingConfig(shard_count=2), summary)
    learner = create_model(*configs, summary, create_grid(2)).create_replica().learner
    timers = {
        "prediction": partial(time_prediction, learner, rows),
        "training": partial(time_training, learner, rows),
        "PyTorch, batch size 64": partial(time_pytorch, widths, 64, rows),
        "PyTorch, batch size 256": partial(time_pytorch, widths, 256, rows),
    }
    for _ in range(arguments.repeat_count):
        for name, timer in timers.items():
            fastest, median = 1e6 * np.quantile(timer(), [0, 0.5])
            print(f"{name}: {median:.2f} µs per row in the median block, at best {fastest:.2f}")


if __name__ == "__main__":
    main()
