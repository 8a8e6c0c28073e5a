"""Compares the planned and the peak memory of random jobs that leave `[workers]` open.

Each job has two nights, of which the second is a warm start with another shard count, and runs on
the local emulator. Usage: `python -m benchmarks.planned_memory [FIRST_SEED [COUNT]]`. A job can
take minutes and 20 GB.
"""

import sys
import tempfile
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit

MODEL_TYPES = ("fm", "deepfm", "linear")
UPDATES = ("broadcast", "working-sets")


def write_random_jobs(
    directory: Path, seed: int, value_count: int, parameter_count: int
) -> list[dict[str, Any]]:
    """Write inputs of about `value_count` values. The seeds cycle through the types and updates."""
    random = Random(seed)
    column_count = random.choice([3, 40, 500])
    max_list_length = random.choice([1, 30, 1000])
    row_count = value_count // (column_count + max_list_length // 2)
    paths = [directory / f"day-{day}.parquet" for day in range(3)]
    for day, path in enumerate(paths):
        generator = np.random.default_rng([seed, day])
        offsets = np.append(0, generator.integers(max_list_length + 1, size=row_count).cumsum())
        items = generator.integers(10**7, size=offsets[-1])
        columns = {
            f"id_{i}": generator.integers(10**6, size=row_count) for i in range(column_count)
        }
        table = pa.table(columns | {"items": pa.ListArray.from_arrays(offsets, items)})
        pq.write_table(table.append_column("label", [generator.random(row_count) < 0.2]), path)
    return [
        {
            "data": {"train": path, "holdout": paths[-1], "categorical": table.column_names},
            "model": {"type": MODEL_TYPES[seed % 3], "parameter_count": parameter_count},
            "training": {"shard_count": shard_count, "round_count": 2, "tune": False},
            "workers": {"update": UPDATES[seed % 2]},
        }
        for path, shard_count in zip(paths[:2], random.sample([1, 2, 5], 2), strict=True)
    ]


def compare_memory(seed: int) -> None:
    parameter_count = Random(seed).choice([10**6, 3 * 10**7, 10**8])
    with tempfile.TemporaryDirectory() as name:
        base: dict[str, Any] = {}
        for job in write_random_jobs(Path(name), seed, 6 * 10**7, parameter_count):
            plan = scatterfit.plan(job | base)
            result = scatterfit.train(job | base)
            print(
                f"seed {seed}, {job['model']}, {plan.shard_count} shards, {plan.update}: "
                f"{result.state} after {result.invocation_count} invocations, {plan.memory_mb} MB "
                f"chosen, {plan.peak_memory_mb} MB predicted, {result.peak_memory_mb} MB measured"
            )
            base = {"warm_start_run": result.run_id}


if __name__ == "__main__":
    first_seed, count = [*map(int, sys.argv[1:]), *(0, 6)[len(sys.argv) - 1 :]]
    for seed in range(first_seed, first_seed + count):
        compare_memory(seed)
