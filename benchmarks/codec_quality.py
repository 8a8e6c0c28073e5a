"""The loss of retained improvement that each lever of the encoding causes.

    python benchmarks/codec_quality.py DIRECTORY VARIANT...

Generated rows are parsed once and kept in DIRECTORY, at 160 bytes per row.
"""

import argparse
import json
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from codec_round import BATCH_ROW_COUNT, VARIANTS, generate_batches, summarize_workload

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import Interval, get_shard_interval
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.reference_tasks import IntervalReader
from scatterfit.synthetic.workload import Workload

WORKLOAD = Workload(seed=11)
HOLDOUT_ROW_COUNT = 3_000_000


def create_reader(
    directory: Path, row_count: int, is_holdout: bool, thread_count: int
) -> IntervalReader:
    path = directory / f"{'holdout' if is_holdout else 'train'}-{row_count}.npy"
    if not path.exists():
        shape = (row_count, 1 + WORKLOAD.field_count)
        temporary_path = path.with_suffix(".tmp")
        matrix = np.lib.format.open_memmap(temporary_path, "w+", np.uint32, shape)

        def write_batch(start: int) -> None:
            rows = range(start, min(start + BATCH_ROW_COUNT, row_count))
            (batch,) = generate_batches(WORKLOAD, rows, row_count, is_holdout)
            matrix[start : rows.stop, 0] = batch.labels
            matrix[start : rows.stop, 1:] = batch.hashes

        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(write_batch, range(0, row_count, BATCH_ROW_COUNT)))
        temporary_path.rename(path)
    matrix = np.load(path, "r")

    def read_interval(interval: Interval) -> Iterator[RowBatch]:
        start, end = interval
        rows = matrix[int(start * row_count) : int(end * row_count)]
        for part in np.array_split(rows, len(rows) // BATCH_ROW_COUNT + 1):
            yield RowBatch(part[:, 0].astype(np.float32), np.ascontiguousarray(part[:, 1:]))

    return read_interval


def create_readers(arguments: argparse.Namespace) -> tuple[IntervalReader, IntervalReader]:
    return (
        create_reader(arguments.directory, arguments.row_count, False, arguments.process_count),
        create_reader(arguments.directory, HOLDOUT_ROW_COUNT, True, arguments.process_count),
    )


def measure_variant(arguments: argparse.Namespace, name: str) -> float:
    """Return the improvement over the base rate: 1 minus the normalized entropy."""
    grid = create_grid(1 if name == "sequential" else arguments.shard_count)
    summary = summarize_workload(WORKLOAD, arguments.row_count)
    model, training = resolve_model(
        ModelConfig(type=arguments.type, parameter_count=arguments.parameter_count),
        TrainingConfig(shard_count=grid.shard_count, round_count=12),
        summary,
    )
    instance = create_model(model, training, summary, grid, VARIANTS.get(name))
    read_train, read_holdout = create_readers(arguments)

    def read_round(round_index: int, shard_index: int) -> Iterator[RowBatch]:
        return read_train(get_shard_interval(training, round_index, shard_index))

    data = DataConfig(train=())
    metrics = run_rounds(instance, training, grid, read_round, read_holdout, 1, data).metrics
    return 1 - metrics.normalized_entropy


def compare_variants(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True, exist_ok=True)
    create_readers(arguments)
    names = ["sequential", "float32", *arguments.variants]
    improvements = {}
    with ProcessPoolExecutor(arguments.process_count) as executor:
        results = executor.map(partial(measure_variant, arguments), names)
        for name, improvements[name] in zip(names, results, strict=True):
            retained = 100 * improvements[name] / improvements["sequential"]
            print(json.dumps({"variant": name, "retained_percent": round(retained, 3)}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("variants", nargs="+", choices=["default", *VARIANTS])
    parser.add_argument("--shard-count", type=int, default=64)
    parser.add_argument("--row-count", type=int, default=60_000_000)
    parser.add_argument("--parameter-count", type=int, default=8_000_000)
    parser.add_argument("--type", default="fm")
    parser.add_argument("--process-count", type=int, default=4)
    compare_variants(parser.parse_args())
