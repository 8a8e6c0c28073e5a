"""Runs a job on raw streams with one fleet and with two, and compares each with its plan.

    python -m benchmarks.stage_fleets DIRECTORY --join-workers 0x0 12x1024 --set workers.count=3

`benchmarks.fortnight_logs` writes the directory. `0x0` runs the join on the training's workers.
Dollars are computed at list prices.
"""

import argparse
import tempfile
import tomllib
from collections import Counter, defaultdict
from pathlib import Path
from unittest.mock import patch

from msgspec import UNSET
from msgspec.structs import replace

import scatterfit
from benchmarks.join_workers import place_streams
from benchmarks.plan_accuracy import format_comparison
from scatterfit.cli.application import parse_overrides
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import ResolvedWorkers
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run
from scatterfit.service.submission import defaults
from scatterfit.synthetic.streams.example_job import JOB_TEXT


def create_job(directory, store_directory, buckets, assignments):
    tables = tomllib.loads(JOB_TEXT)
    placed = place_streams(directory, store_directory, buckets)
    tables["data"] |= {"train": placed["train"], "holdout": str(directory / "holdout.parquet")}
    for name, events in tables["data"]["events"].items():
        events["input"] = placed["events"][name]["input"]
    return scatterfit.load_job(tables, overrides=parse_overrides(assignments))


def parse_join_workers(text):
    count, memory_mb = map(int, text.split("x"))
    return ResolvedWorkers(count=count, memory_mb=memory_mb) if count else UNSET


def run_job(job, platform, join_workers, warm_ups_per_worker):
    choose_workers = defaults.choose_workers

    def choose_fleets(*arguments):
        planned = choose_workers(*arguments)
        count = round(warm_ups_per_worker * planned.workers.count) if join_workers else 0
        return replace(planned, join_workers=join_workers, warm_up_count=count)

    with patch.object(defaults, "choose_workers", choose_fleets):
        return scatterfit.plan(job, platform=platform), scatterfit.train(job, platform=platform)


def format_fleets(plan, usage):
    """A warm-up belongs to the launch that has invoked it, but has the next fleet's size."""
    lines = []
    last_epoch = max(record.launch_epoch for record in usage.invocations)
    for fleet in plan.fleets:
        records = [
            record
            for record in usage.invocations
            if record.memory_mb == fleet.memory_mb
            and (record.launch_epoch == last_epoch) == (fleet is plan.fleets[-1])
        ]
        peak_mb = max(record.peak_rss_bytes for record in records) >> 20
        cpu_seconds = sum(record.cpu_seconds for record in records)
        lines.append(
            f"  {fleet.stage}: {fleet.peak_memory_mb}/{peak_mb} MB, {fleet.seconds:.1f} s "
            f"predicted, {cpu_seconds:.1f} CPU s measured"
        )
    return "\n".join(lines)


def format_timeline(run_id, platform, worker_count):
    """Return the times around the join's commit, and each activity's seconds per trainer."""

    async def read_records(_, run):
        return (await run.get_commit(0)).manifest.commit_time, run.spec, await read_reports(run)

    commit_time, spec, reports = operate_on_run(run_id, platform, read_records)
    first_times = []
    seconds = defaultdict(float)
    for report in reports:
        spans = [span for span in report.spans if span.round_index > 0]
        first_times += (report.start_time + span.start_seconds for span in spans)
        for span in spans:
            seconds[span.activity] += (span.end_seconds - span.start_seconds) / worker_count
    write_time = min(
        report.start_time + span.start_seconds
        for report in reports
        for span in report.spans
        if span.round_index == 1 and span.activity.startswith("write")
    )
    warm_ups = [report.duration_seconds for report in reports if "next fleet" in report.exit_reason]
    return (
        f"  join {commit_time - spec.submit_time:.1f} s, first step of round 1 "
        f"{min(first_times) - commit_time:.2f} s later, first write {write_time - commit_time:.2f} "
        f"s later; {len(warm_ups)} warm-ups of up to {max(warm_ups, default=0):.1f} s\n"
        f"  exits: {dict(Counter(report.exit_reason for report in reports))}\n"
        f"  measured: {', '.join(f'{name} {value:.1f}' for name, value in seconds.items())}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--join-workers", nargs="+", default=["0x0", "12x1024"], metavar="NxMB")
    parser.add_argument("--warm-ups", type=float, default=1, help="for each training worker")
    parser.add_argument("--set", action="append", help="KEY=VALUE, as for `scatterfit train`")
    parser.add_argument("--host-speeds", default="even", choices=["even", "recorded"])
    options = parser.parse_args()
    directory = options.directory.absolute()
    for text in options.join_workers:
        with (
            tempfile.TemporaryDirectory(dir=directory) as name,
            open_local_emulator(
                Path(name), EmulatorConfig(host_speeds=options.host_speeds)
            ) as platform,
        ):
            job = create_job(directory, Path(name, "store"), platform.store.buckets, options.set)
            plan, result = run_job(job, platform, parse_join_workers(text), options.warm_ups)
            usage = get_run_usage(platform, result.run_id)
            print(
                text, result.state, result.model_digest, f"{plan.round_count} rounds", plan.update
            )
            print(" ", format_comparison(plan, result, usage))
            print(format_fleets(plan, usage))
            print(format_timeline(result.run_id, platform, plan.worker_count))
        steps = (f"{name} {seconds:.1f}" for name, seconds in plan.step_seconds.items())
        print(f"  predicted: {', '.join(steps)}", flush=True)


if __name__ == "__main__":
    main()
