"""Trains on the emulator with each kind of update, and compares the runs with their plans.

    python -m benchmarks.working_sets.runs DIRECTORY --parameter-count 1000000000 --shard-count 16

The logs stay in DIRECTORY for the next call. The exit status is 1 if the digests differ.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.plan_accuracy import format_comparison, format_steps, run_job
from benchmarks.working_sets.rows import LABEL, NUMERIC_NAMES, list_categorical_names, write_logs


def create_tables(options, update):
    categorical_names = list_categorical_names()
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
