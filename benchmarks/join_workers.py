"""Measures the label join on emulated workers, and compares its bill with the planner's.

    python -m benchmarks.join_workers DIRECTORY --worker-count 4

`benchmarks.fortnight_logs` writes the directory. The run is cancelled when version 0 is committed,
so the figures are those of the launch and the join. Dollars are computed at list prices.
"""

import argparse
import tempfile
import time
from collections import defaultdict
from itertools import cycle
from pathlib import Path

import scatterfit
from benchmarks.label_join import STREAM_NAMES, create_data_table
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.core.billing import compute_cost
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store import link_file
from scatterfit.preparation.join import spec as join_spec
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run
from scatterfit.storage.interface import Location

POLL_INTERVAL_SECONDS = 0.1


def place_streams(directory, store_directory, buckets):
    """Link the days of each stream into the buckets in turn, and return the `[data]` table."""

    def place_stream(name):
        urls = []
        for day, bucket in zip(sorted((directory / name).iterdir()), cycle(buckets)):
            for path in day.rglob("part-*"):
                link_file(store_directory, Location(bucket, str(path.relative_to(directory))), path)
            urls.append(f"s3://{bucket}/{name}/{day.name}")
        return urls

    data = create_data_table(directory) | {"train": place_stream("impressions")}
    for name, stream in STREAM_NAMES.items():
        data["events"][name]["input"] = place_stream(stream)
    return data


def run_join_stage(job, platform):
    """Return the usage by time until version 0, its manifest, the spec and the reports."""
    run_id = scatterfit.submit(job, platform=platform).run_id

    async def wait_for_commit(_, run):
        usages = {}
        while (commit := await run.poll_commit(0)) is None:
            time.sleep(POLL_INTERVAL_SECONDS)
            usages[time.time()] = get_run_usage(platform, run_id)
        return usages, commit.manifest, run.spec

    result = operate_on_run(run_id, platform, wait_for_commit)
    scatterfit.cancel(run_id, platform=platform)
    while get_run_usage(platform, run_id).running_count:
        time.sleep(POLL_INTERVAL_SECONDS)
    return *result, operate_on_run(run_id, platform, lambda _, run: read_reports(run))


def split_cpu_seconds(usages, reports):
    """Return the workers' CPU time until the first one had loaded its kernels, and after that."""
    ready_time = min(
        report.start_time + span.end_seconds
        for report in reports
        for span in report.spans
        if span.activity == "load kernels"
    )
    totals = {t: sum(r.cpu_seconds for r in usage.invocations) for t, usage in usages.items()}
    launch_seconds = max((totals[t] for t in totals if t <= ready_time), default=0)
    return launch_seconds, max(totals.values()) - launch_seconds


def format_activities(reports, start_time):
    """Return each activity's seconds per worker, and when it last ended."""
    seconds, ends = defaultdict(float), defaultdict(float)
    for report in reports:
        for span in (span for span in report.spans if span.round_index == 0):
            seconds[span.activity] += (span.end_seconds - span.start_seconds) / len(reports)
            ends[span.activity] = max(ends[span.activity], report.start_time + span.end_seconds)
    return ", ".join(f"{key} {seconds[key]:.2f}@{ends[key] - start_time:.1f}" for key in seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--worker-count", type=int, nargs="+", default=[4])
    parser.add_argument("--memory-mb", type=int, default=1769)
    parser.add_argument("--task-mb", type=int, help="for tasks as large as those of the full size")
    options = parser.parse_args()
    if options.task_mb:
        join_spec.SMALL_TASK_SIZE = options.task_mb << 20
    for count in options.worker_count:
        with (
            tempfile.TemporaryDirectory(dir=options.directory) as name,
            open_local_emulator(Path(name), EmulatorConfig()) as platform,
        ):
            job = {
                "data": place_streams(
                    options.directory, Path(name, "store"), platform.store.buckets
                ),
                "model": {"type": "deepfm", "parameter_count": 100_000},
                "training": {"shard_count": max(16, count), "tune": False},
                "workers": {"count": count, "memory_mb": options.memory_mb},
            }
            plan = scatterfit.plan(job, platform=platform)
            usages, manifest, spec, reports = run_join_stage(job, platform)
        usage = usages[max(usages)]
        launch_seconds, cpu_seconds = split_cpu_seconds(usages, reports)
        print(
            f"{count} workers, {spec.stages[0].shard_count} shards: "
            f"{manifest.commit_time - spec.submit_time:.1f} s, "
            f"{1e9 * cpu_seconds / manifest.revision.join.row_count:.0f} ns of CPU per impression "
            f"after {launch_seconds:.1f} s for the launch, "
            f"{max(record.peak_rss_bytes for record in usage.invocations) >> 20} MB\n"
            f"  measured: {usage.usage.requests}, {compute_cost(usage.usage)}\n"
            f"  predicted: {plan.step_seconds['launch'] + plan.step_seconds['join']:.1f} s, "
            f"{plan.peak_memory_mb} MB, {plan.join_cost_usd}\n"
            f"  {format_activities(reports, spec.submit_time)}",
            flush=True,
        )


if __name__ == "__main__":
    main()
