"""Seconds from the start of a worker's process to its first trained row, in jobs on the emulator.

    python -m benchmarks.cold_start [--memory-mb 3008 1769 1024] [--no-huge-pages]

Run `python -m scatterfit.warmup` and `python -m compileall src` first, as the worker image does.
Each job has new processes. The platform's own delay before a process starts is left out.

"First row" is when the whole first batch, of about 8 MB, is trained. Work that only moves behind it
is no gain, so this also prints when a worker's first contribution is stored, and when round 1 is
committed, counted from the start of the first process.
"""

import argparse
import ctypes
import secrets
import tempfile
import time
from pathlib import Path
from statistics import median
from typing import NamedTuple

import scatterfit
from benchmarks.main_job import place_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

PR_SET_THP_DISABLE = 41
ROWS_PER_SHARD = 400_000


class JobTimes(NamedTuple):
    first_row_seconds: list[float]
    """For each worker, from the start of its process."""
    contribution_seconds: list[float]
    commit_seconds: float
    wall_seconds: float


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mb", type=int, nargs="+", default=[3008])
    parser.add_argument("--type", default="fm")
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--shard-count", type=int, default=8)
    parser.add_argument("--holdout-row-count", type=int, default=ROWS_PER_SHARD)
    parser.add_argument("--job-count", type=int, default=3)
    parser.add_argument("--no-huge-pages", action="store_true", help="as Lambda may have none")
    parser.add_argument(
        "--idle-seconds", type=float, default=0, help="lets a hypervisor take free memory back"
    )
    return parser


def measure_job(arguments, logs, memory_mb):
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
        commit = operate_on_run(result.run_id, platform, lambda _, run: run.get_commit(1))
        records = get_run_usage(platform, result.run_id).invocations
    first_rows, contributions = list_start_seconds(reports, records, arguments.shard_count)
    commit_seconds = commit.manifest.commit_time - min(record.start_time for record in records)
    return JobTimes(first_rows, contributions, commit_seconds, result.wall_seconds)


def list_start_seconds(reports, records, worker_count):
    """Return the seconds to each worker's first trained batch, and to its first contribution.

    Reports and records share no id, so they are paired in the order of their starts.
    """
    first_rows = []
    contributions = []
    start_times = sorted(record.start_time for record in records)[:worker_count]
    reports = sorted(reports, key=lambda report: report.start_time)
    for report, start_time in zip(reports, start_times, strict=False):
        offset = report.start_time - start_time
        if report.first_row_seconds:
            first_rows.append(offset + report.first_row_seconds)
        writes = [span for span in report.spans if span.activity == "write contribution"]
        contributions += (offset + span.end_seconds for span in writes[:1])
    return first_rows, contributions


def format_seconds(seconds):
    return f"{median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"


def format_jobs(jobs):
    first_rows = [seconds for job in jobs for seconds in job.first_row_seconds]
    contributions = [seconds for job in jobs for seconds in job.contribution_seconds]
    return (
        f"first row {format_seconds(first_rows)}, contribution {format_seconds(contributions)}, "
        f"round 1 {median(job.commit_seconds for job in jobs):.2f} s, "
        f"job {median(job.wall_seconds for job in jobs):.2f} s"
    )


def main():
    arguments = create_parser().parse_args()
    if arguments.no_huge_pages:  # Child processes inherit the setting.
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    with tempfile.TemporaryDirectory() as name:
        workload = scatterfit.Workload(seed=secrets.randbelow(2**32))
        row_count = ROWS_PER_SHARD * arguments.shard_count
        scatterfit.generate_logs(
            name, row_count, workload=workload, holdout_row_count=arguments.holdout_row_count
        )
        for memory_mb in arguments.memory_mb:
            jobs = [
                measure_job(arguments, Path(name), memory_mb) for _ in range(arguments.job_count)
            ]
            print(f"{memory_mb} MB: {format_jobs(jobs)}")


if __name__ == "__main__":
    main()
