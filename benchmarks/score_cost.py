"""Compares the bill of `score` with that of training on the same Parquet rows, on the emulator.

Each output, also one under `chaos`, must have every id once, with the bits of `predict`. The
default of 100M rows needs about 8 GB of disk.
"""

import argparse
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

import scatterfit
from benchmarks.calder_logs import COLUMN_TYPES
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME
from scatterfit.emulator.store.disk import Bucket
from scatterfit.emulator.store.seeding import link_file
from scatterfit.platforms.local.servers import open_local_platform
from scatterfit.storage.interface import Location
from scatterfit.synthetic.logs import generate_text

FILE_ROW_COUNT = 400_000
FIELD_COUNTS = {"numeric_field_count": 5, "categorical_field_count": 15}
NAMES = ["label", *(f"I{i}" for i in range(1, 6)), *(f"C{i}" for i in range(1, 16))]
BUCKET = "scatterfit-1"
INPUT_URL = f"s3://{BUCKET}/logs"


def create_ids(first_row, count, id_kind):
    if id_kind == "consecutive":
        return first_row + np.arange(count)
    return np.random.PCG64(0).advance(first_row).random_raw(count).view(np.int64)


def write_logs(directory, row_count, id_kind):
    def write_file(first_row):
        path = directory / f"{first_row:012}.parquet"
        if not path.exists():
            count = min(FILE_ROW_COUNT, row_count - first_row)
            text = generate_text(scatterfit.Workload(**FIELD_COUNTS), first_row, count, row_count)
            table = pyarrow.csv.read_csv(
                pa.BufferReader(text),
                pyarrow.csv.ReadOptions(column_names=NAMES),
                pyarrow.csv.ParseOptions(delimiter="\t"),
                pyarrow.csv.ConvertOptions(column_types=COLUMN_TYPES, strings_can_be_null=True),
            )
            pq.write_table(table.append_column("id", [create_ids(first_row, count, id_kind)]), path)
        return path

    directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(get_core_count()) as executor:
        return list(executor.map(write_file, range(0, row_count, FILE_ROW_COUNT)))


def check_output(bucket, expected, id_kind):
    index = json.loads(bucket.prepare_path("scores/_SUCCESS").read_bytes())
    keys = sorted(bucket.iterate_keys("scores/part-"))
    assert keys == [f"scores/{name}" for name in index["files"]]
    row_count = 0
    for key in keys:
        table = pq.read_table(bucket.prepare_path(key))
        rows = np.arange(row_count, row_count + len(table))
        assert np.array_equal(table["id"], create_ids(row_count, len(table), id_kind))
        assert np.array_equal(table["prediction"], expected[rows])
        row_count += len(table)
    assert row_count == index["row_count"] == len(expected)


def run_step(step, arguments, paths):
    """Run `train`, `score` or `chaos` in a new store."""
    model, emulator = arguments.directory / "model", arguments.directory / "emulator"
    store = emulator / STORE_DIRECTORY_NAME
    shutil.rmtree(emulator, ignore_errors=True)
    for path in paths:
        link_file(store, Location(BUCKET, f"logs/{path.name}"), path)
    config = EmulatorConfig(faults="chaos" if step == "chaos" else "none", seed=arguments.seed)
    with open_local_platform(emulator, config) as platform:
        if step == "train":
            table = {"type": arguments.type, "parameter_count": arguments.parameter_count}
            job = {"data": {"train": INPUT_URL, **FIELD_COUNTS}, "model": table}
            return scatterfit.train(job, model, platform=platform)
        overrides = {"workers.count": 8, "workers.lifetime_seconds": 30} if step == "chaos" else {}
        if arguments.memory_mb:  # A streamed table needs a longer lifetime.
            overrides = {"workers.memory_mb": arguments.memory_mb}
        options = {"keep_columns": ["id"], "overrides": overrides, "platform": platform}
        result = scatterfit.score(model, INPUT_URL, f"s3://{BUCKET}/scores", **options)
    assert result.state == "succeeded", result.reason
    expected = scatterfit.load_model(model).predict(paths)
    check_output(Bucket(store, BUCKET), expected, arguments.ids)
    return result


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--row-count", type=int, default=100_000_000)
    parser.add_argument("--type", default="fm")
    parser.add_argument("--parameter-count", type=int)
    parser.add_argument("--memory-mb", type=int, help="of the workers of score")
    parser.add_argument("--ids", choices=["random", "consecutive"], default="random")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", nargs="+", default=["train", "score", "chaos"])
    arguments = parser.parse_args()
    directory = arguments.directory / f"logs-{arguments.row_count}-{arguments.ids}"
    paths = write_logs(directory, arguments.row_count, arguments.ids)
    for step in arguments.steps:
        result = run_step(step, arguments, paths)
        print(
            f"{step}: {result.state}, ${result.cost_usd.total:.5f}, {result.wall_seconds:.0f} s, "
            f"{result.invocation_count} invocations, peak {result.peak_memory_mb} MB\n  "
            f"{result.settings['workers']}, {result.cost_usd}, {result.requests}",
            flush=True,
        )


if __name__ == "__main__":
    run_benchmark()
