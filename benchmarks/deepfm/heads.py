"""A model with a click head and a conversion head, against one model for each label.

    python -m benchmarks.deepfm.heads --truth streams --shard-counts 1 16

Conversions are conditional on clicks, and open in the second half of the rows. A loss is the
expected holdout log loss above that of the true probabilities, in millinats. The CPU time covers
training, the exchange and the intercept's fit, and no decoding.
"""

import argparse
import copy
import time

import numpy as np

from benchmarks.deepfm.rows import RowGenerator
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.labels import OPEN
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_shard_interval
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.data.batches import select_rows
from scatterfit.data.features.columns import get_columns
from scatterfit.data.labels.flags import finish_labels, select_head
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sampling.summary import summarize_samples
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.synthetic.streams import row_kernels, tables
from scatterfit.synthetic.streams.timeline import compute_times
from scatterfit.synthetic.streams.workload import StreamWorkload

HOLDOUT_ROW_COUNT = 400_000
CHUNK_ROW_COUNT = 4000
SAMPLE_STRIDE = 100


def iterate_stream_chunks(row_count: int):
    """Yield the hashes and both true logits of the training rows, and then of the next day."""
    workload = StreamWorkload(row_count=row_count)
    all_indices = np.r_[:row_count, tables.list_holdout_indices(workload, HOLDOUT_ROW_COUNT)]
    for indices in np.array_split(all_indices, row_count // CHUNK_ROW_COUNT):
        times = compute_times(workload, indices)
        values = row_kernels.sample_features(0, row_count, indices, times)
        probabilities = row_kernels.sample_outcomes(0, indices, times, values)[0].T
        for column in (row_kernels.PRICE, row_kernels.VISIT_COUNT):
            values[:, column] = 4 * np.log2(1 + values[:, column])
        keys = np.uint64(32 * values + np.arange(1, 21)) * np.uint64(0x9E3779B97F4A7C15)
        hashes = np.uint32((keys ^ keys >> 29) * np.uint64(0xBF58476D1CE4E5B9) >> 32)
        yield hashes, np.float32(np.log(probabilities / (1 - probabilities)))


def iterate_zipf_chunks(row_count: int, truth: str, correlation: float):
    """The parameters of conversions have this `correlation` with those of clicks."""
    clicks, random = RowGenerator(truth, 11_000), np.random.default_rng(5)
    conversions = copy.copy(clicks)
    conversions._bias = -2.3
    deviation = (1 - correlation**2) ** 0.5
    for name in ("_latents", "_output_weights"):
        values = getattr(clicks, name)
        setattr(conversions, name, np.float32(random.normal(correlation * values, deviation)))
    for _ in range((row_count + HOLDOUT_ROW_COUNT) // CHUNK_ROW_COUNT):
        ids = clicks._draw_ids(random, CHUNK_ROW_COUNT)
        logits = [
            (g._compute_terms(ids) - g._term_means) @ g._term_scales + g._bias
            for g in (clicks, conversions)
        ]
        yield clicks._hashes[ids], np.float32(logits).T


def train_model(rows: RowBatch, data: DataConfig, configs: tuple, holdout: np.ndarray):
    """Return the logits of each head on the hashes `holdout`, and the CPU seconds of training."""
    columns = get_columns(data)
    stride = SAMPLE_STRIDE if rows.row_count > 10**6 else 1
    sample = RowSample(0, 0, stride, select_rows(rows, slice(None, None, stride)), 0, False)
    summary = summarize_samples([sample], columns)
    model, training = resolve_model(*configs, summary)
    grid = create_grid(training.shard_count)

    def read_task(round_index: int, shard_index: int):
        interval = get_shard_interval(training, round_index, shard_index)
        yield select_rows(rows, slice(*(int(bound * rows.row_count) for bound in interval)))

    plan = plan_set_aside(data, training, summary, columns.record_size, False)
    start_time = time.process_time()
    instance = create_model(model, training, summary, grid)
    result = run_rounds(instance, training, grid, read_task, None, 1, data, plan)
    seconds = time.process_time() - start_time
    labels = np.zeros(len(holdout), np.float32)
    return [
        result.replica.learner.compute_logits(RowBatch(labels, holdout, label_index=index)) + offset
        for index, offset in enumerate(result.intercept.offsets)
    ], seconds


def describe_logits(logits: list[np.ndarray], true_logits: np.ndarray, data: DataConfig) -> str:
    probabilities = 1 / (1 + np.exp(-true_logits))
    texts = []
    for index, weights in enumerate((None, probabilities[0] if data.conditional_labels else None)):
        pair = np.float64([logits[index], true_logits[index]])
        losses = np.average(np.logaddexp(0, pair) - probabilities[index] * pair, 1, weights)
        rates = np.average(1 / (1 + np.exp(-pair)), 1, weights)
        texts.append(f"{1000 * -np.diff(losses)[0]:.2f} (calibration {rates[0] / rates[1]:.3f})")
    return " and ".join(texts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--truth", choices=["streams", "mlp", "cubic"], default="streams")
    parser.add_argument("--row-count", type=int, default=6_000_000)
    parser.add_argument("--shard-counts", nargs="+", type=int, default=[1])
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--parameter-count", type=int)
    parser.add_argument("--correlation", type=float, default=0.6)
    parser.add_argument(
        "--second-label",
        choices=["conditional", "rare", "frequent"],
        default="conditional",
        help="`rare` is a click with a conversion, and `frequent` needs no click",
    )
    arguments = parser.parse_args()
    model = ModelConfig(type="deepfm", parameter_count=arguments.parameter_count)
    count, truth = arguments.row_count, arguments.truth
    chunks = iterate_stream_chunks(count)
    chunks = (
        chunks if truth == "streams" else iterate_zipf_chunks(count, truth, arguments.correlation)
    )
    hashes, logits = map(np.concatenate, zip(*chunks, strict=True))
    flags = np.ascontiguousarray(np.random.default_rng(1).logistic(logits[:count]) > 0, np.uint8)
    conditions = {"converted": "clicked"} if arguments.second_label == "conditional" else {}
    if conditions:
        flags[count // 2 :, 1] |= OPEN
    elif arguments.second_label == "rare":
        flags[:, 1] &= flags[:, 0]
        logits[:, 1] = -np.log((1 + np.exp(-logits)).prod(axis=1) - 1)
    keys = {"train": (), "numeric_field_count": 0, "categorical_field_count": hashes.shape[1]}
    single = DataConfig(**keys)
    data = DataConfig(**keys, label=("clicked", "converted"), conditional_labels=conditions)
    rows = RowBatch(np.float32(flags[:, 0]), hashes[:count], label_flags=flags)
    rows = finish_labels(rows, data, None)
    heads = [RowBatch(head.labels, head.hashes) for head in (select_head(rows, i) for i in (0, 1))]
    holdout, true_logits = hashes[count:], np.float64(logits[count:].T)
    for shard_count in arguments.shard_counts:
        for seed in range(arguments.seed_count):
            configs = model, TrainingConfig(shard_count=shard_count, seed=seed)
            clicks, click_seconds = train_model(heads[0], single, configs, holdout)
            conversions, _ = train_model(heads[1], single, configs, holdout)
            both, seconds = train_model(rows, data, configs, holdout)
            print(
                f"{shard_count} shards: two models "
                f"{describe_logits(clicks + conversions, true_logits, data)}; two heads "
                f"{describe_logits(both, true_logits, data)}, "
                f"{seconds / click_seconds:.2f} times the click model's {click_seconds:.1f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
