"""Seconds from the start of a worker's process to its first trained row, in jobs on the emulator.

    python -m benchmarks.cold_start [--memory-mb 3008 1769 1024] [--no-huge-pages]

Run `python -m scatterfit.warmup` and `python -m compileall src` first, as the worker image does.
Each job has new processes. The platform's own delay before a process starts is left out.
"""

import argparse
import ctypes
import secrets
import tempfile
import time
from pathlib import Path
from statistics import median

import scatterfit
from benchmarks.main_job import place_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

PR_SET_THP_DISABLE = 41
ROWS_PER_SHARD = 400_000
"""Also the size of the holdout. A much smaller one would be staged before the first row."""


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mb", type=int, nargs="+", default=[3008])
    parser.add_argument("--type", default="fm")
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--shard-count", type=int, default=8)
    parser.add_argument("--job-count", type=int, default=3)
    parser.add_argument("--no-huge-pages", action="store_true", help="as Lambda may have none")
    parser.add_argument(
        "--idle-seconds", type=float, default=0, help="lets a hypervisor take free memory back"
    )
    return parser


def measure_job(arguments, logs, memory_mb):
    """Return the seconds to the first row of each worker, and the job's seconds."""
    with (
        tempfile.TemporaryDirectory() as name,
        open_local_emulator(Path(name), EmulatorConfig(cold_start_seconds=0)) as platform,
    ):
        job = {
            "data": place_logs(logs, Path(name), platform.store.buckets),
            "model": {"type": arguments.type, "parameter_count": arguments.parameter_count},
            "training": {"shard_count": arguments.shard_count, "round_count": 2},
            "workers": {"count": arguments.shard_count, "memory_mb": memory_mb},
        }
        time.sleep(arguments.idle_seconds)
        result = scatterfit.train(job, platform=platform)
        reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
        records = get_run_usage(platform, result.run_id).invocations
    return list_first_row_seconds(reports, records, arguments.shard_count), result.wall_seconds


def list_first_row_seconds(reports, records, worker_count):
    """Reports and records share no id, so they are paired in the order of their starts."""
    start_times = sorted(record.start_time for record in records)[:worker_count]
    pairs = zip(sorted(reports, key=lambda report: report.start_time), start_times, strict=False)
    return [
        report.start_time + report.first_row_seconds - start
        for report, start in pairs
        if report.first_row_seconds
    ]


def main():
    arguments = create_parser().parse_args()
    if arguments.no_huge_pages:  # Child processes inherit the setting.
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    with tempfile.TemporaryDirectory() as name:
        workload = scatterfit.Workload(seed=secrets.randbelow(2**32))
        row_count = ROWS_PER_SHARD * arguments.shard_count
        scatterfit.generate_logs(
            name, row_count, workload=workload, holdout_row_count=ROWS_PER_SHARD
        )
        for memory_mb in arguments.memory_mb:
            jobs = [
                measure_job(arguments, Path(name), memory_mb) for _ in range(arguments.job_count)
            ]
            seconds = [value for values, _ in jobs for value in values]
            print(
                f"{memory_mb} MB: first row after {median(seconds):.2f} s "
                f"({min(seconds):.2f} to {max(seconds):.2f}), "
                f"job {median(wall_seconds for _, wall_seconds in jobs):.2f} s"
            )


if __name__ == "__main__":
    main()
