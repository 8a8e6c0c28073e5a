"""Trains on the emulator with each kind of update, and compares the runs with their plans.

    python -m benchmarks.working_sets.runs DIRECTORY --parameter-count 1000000000 --shard-count 16

The logs stay in DIRECTORY for the next call. The exit status is 1 if the digests differ.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from benchmarks.plan_accuracy import format_comparison, format_steps, run_job
from benchmarks.working_sets.rows import LABEL, generate_table
from scatterfit.core.concurrency import get_core_count

FILE_ROW_COUNT = 500_000
HOLDOUT_ROW_COUNT = 200_000
NUMERIC_NAMES = ["visit_count", "price", "rating"]


def write_logs(directory, row_count):
    starts = range(0, row_count, FILE_ROW_COUNT)
    parts = [("train", start, min(FILE_ROW_COUNT, row_count - start)) for start in starts]
    parts.append(("holdout", row_count, HOLDOUT_ROW_COUNT))

    def write_file(part):
        role, start, count = part
        (directory / role).mkdir(parents=True, exist_ok=True)
        path = directory / role / f"{start:012}.parquet"
        pq.write_table(generate_table(start, count), path, row_group_size=50_000)

    with ThreadPoolExecutor(get_core_count()) as executor:
        list(executor.map(write_file, parts))


def create_tables(options, update):
    categorical_names = generate_table(0, 1).drop_columns([LABEL, *NUMERIC_NAMES]).column_names
    return {
        "data": {"label": LABEL, "numeric": NUMERIC_NAMES, "categorical": categorical_names},
        "model": {"type": options.type, "parameter_count": options.parameter_count},
        "training": {"shard_count": options.shard_count, "round_count": options.round_count},
        "workers": {
            "count": options.worker_count,
            "memory_mb": options.memory_mb,
            "update": update,
        },
        "emulator": {"faults": options.faults},
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--row-count", type=int, default=12_000_000)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=int, default=200_000_000)
    parser.add_argument("--shard-count", type=int, default=4)
    parser.add_argument("--round-count", type=int, default=8)
    parser.add_argument("--worker-count", type=int)
    parser.add_argument("--memory-mb", type=int)
    parser.add_argument("--faults", default="none")
    parser.add_argument("--updates", nargs="+", default=["working-sets", "broadcast"])
    parser.add_argument("--steps", action="store_true", help="also print the time of each step")
    options = parser.parse_args()
    logs = options.directory / str(options.row_count)
    if not logs.exists():
        write_logs(logs, options.row_count)
    print("predicted/measured; dollars are computed at list prices")
    digests = set()
    for update in options.updates:
        plan, result, usage, reports = run_job(create_tables(options, update), logs)
        digests.add(result.model_digest)
        if options.steps:
            print(format_steps(plan, usage, reports))
        print(update, result.model_digest[:8], format_comparison(plan, result, usage), flush=True)
    sys.exit(len(digests) > 1)


if __name__ == "__main__":
    main()
