"""Pauses one owner of a large slice, and compares the peak memory of the others with the plan.

python -m benchmarks.working_sets.takeover_memory DIRECTORY --memory-mb 1400
"""

import argparse
from pathlib import Path

from benchmarks.plan_accuracy import run_job
from benchmarks.working_sets.runs import create_tables, write_logs
from scatterfit.config.faults import FaultRule

ROW_COUNT = 1_000_000


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--parameter-count", type=int, default=187_500_000)
    parser.add_argument("--memory-mb", type=int, default=3008)
    parser.set_defaults(type="deepfm", shard_count=3, worker_count=3, round_count=6, faults="none")
    options = parser.parse_args()
    logs = options.directory / str(ROW_COUNT)
    if not logs.exists():
        write_logs(logs, ROW_COUNT)
    tables = create_tables(options, "working-sets")
    tables["training"] |= {"tune": False, "epoch_count": 1}
    tables["emulator"]["rules"] = (
        FaultRule(fault="pause", key="/0005/0/contribution-0001", seconds=30),
    )
    plan, result, usage, _ = run_job(tables, logs)
    peaks = sorted(round(record.peak_rss_bytes / 2**20) for record in usage.invocations)
    print(
        f"{result.model_digest[:8]} in {result.wall_seconds:.1f} s; "
        f"planned {plan.peak_memory_mb:.0f} MB, measured {peaks} MB"
    )


if __name__ == "__main__":
    main()
