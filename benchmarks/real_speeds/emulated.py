"""Trains real workers on the emulator under the hard cases, and prints the time, bill and tails.

    python -m benchmarks.real_speeds.emulated DIRECTORY --cases even recorded-speeds deaths quota

With `--stream-row-count`, a join on a fleet of its own precedes the training, which then chooses
its hosts. The workers need a core for each 1,769 MB, or the machine's own queueing hides the hosts'
speeds. The exit status is 1 if the digests differ.
"""

import argparse
import os
import sys
import tempfile
import tomllib
from itertools import product
from pathlib import Path
from unittest.mock import patch

import scatterfit
from benchmarks.fortnight_logs import write_share
from benchmarks.main_job import place_logs
from benchmarks.phase_table import format_phase_table
from benchmarks.real_speeds import tails
from benchmarks.working_sets.runs import create_tables, write_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.faults import FaultRule
from scatterfit.config.job import ResolvedWorkers
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.planner.choice import list_larger_memory_sizes
from scatterfit.planner.environment import Environment
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run
from scatterfit.service.submission import preparation
from scatterfit.synthetic.streams.example_job import JOB_TEXT
from scatterfit.synthetic.streams.workload import StreamWorkload
from tests.faults.checked_run import assign_join_workers

ROW_COUNT = 2_000_000
JOIN_WORKERS = ResolvedWorkers(count=2, memory_mb=1280)
CASE_NAMES = ("even", "recorded-speeds", "deaths", "quota")


def create_config(options, case_name, seed):
    kill = FaultRule(
        fault="kill",
        method="INVOKE",
        key="worker",
        count=0,
        seconds=0,
        max_seconds=options.kill_window_seconds,
    )
    changes = {
        "recorded-speeds": {"host_speeds": "recorded"},
        "deaths": {"rules": (kill,)},
        "quota": {"concurrency_quota": options.shard_count - 1},
    }
    return EmulatorConfig(seed=seed, **changes.get(case_name, {}))


def write_input(options):
    """Return the directory of the logs, which stay for the next call."""
    if options.stream_row_count:
        logs = options.directory / f"streams-{options.stream_row_count}"
        if not logs.exists():
            write_share(StreamWorkload(row_count=options.stream_row_count), logs, 100_000, 0, 1)
        return logs
    logs = options.directory / f"copies-{options.copy_count}"
    if not logs.exists():
        write_logs(logs, ROW_COUNT)
        for path, index in product(list((logs / "train").iterdir()), range(1, options.copy_count)):
            os.link(path, path.with_stem(f"{index * ROW_COUNT + int(path.stem):012}"))
    return logs


def create_job(options, logs, emulator_directory, buckets):
    tables = create_tables(options, "working-sets")
    del tables["emulator"]
    tables["training"] |= {"tune": False, "epoch_count": options.epoch_count, "schedule": "equal"}
    tables["training"]["divergence_check_fraction"] = 0  # The model overfits the repeated rows.
    if not options.stream_row_count:
        tables["data"] |= place_logs(logs, emulator_directory, buckets)
        return tables
    data = tomllib.loads(JOB_TEXT)["data"]
    data |= {"train": str(logs / "impressions"), "holdout": str(logs / "holdout.parquet")}
    for events in data["events"].values():
        events["input"] = str(logs / Path(events["input"]).name)
    return tables | {"data": data}


def list_undeclared_sizes(job, environment, declared_mb):
    """`--memory-mb` stands for the planner's choice, which a run may raise."""
    return list_larger_memory_sizes(job, environment)


def train_case(options, logs, case_name, seed):
    """Return the digest."""
    with (
        tempfile.TemporaryDirectory(dir=logs) as name,
        open_local_emulator(Path(name), create_config(options, case_name, seed)) as platform,
        assign_join_workers(JOIN_WORKERS),
        patch.object(Environment, "limit_to_quota", lambda _, count: count),  # It is unreported.
        patch.object(preparation, "list_larger_memory_sizes", list_undeclared_sizes),
    ):
        job = create_job(options, logs, Path(name), platform.store.buckets)
        result = scatterfit.train(job, platform=platform)
        if result.state != "succeeded":
            sys.exit(f"the run is {result.state}: {result.reason}")
        reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
        entries = scatterfit.get_logs(result.run_id, platform=platform)
    statistics = tails.measure_tails(tails.collect_task_seconds(reports, options.round_count))
    slowest = ", ".join(
        f"{name} {statistics[f'Slowest {name}, all']:.2f}" for name in tails.ACTIVITIES
    )
    commit_times = [entry.time for entry in entries if entry.kind == "commit"]
    launch_count = len({report.launch_epoch for report in reports})
    print(
        f"{case_name}, seed {seed}: {result.wall_seconds:.0f} s, of which "
        f"{commit_times[-1] - commit_times[0]:.0f} s from version 0, ${result.cost_usd.total:.4f}, "
        f"{launch_count} launches, {len(reports)} reports, digest {result.model_digest[:8]}; "
        f"slowest over median: {slowest}",
        flush=True,
    )
    if options.verbose:
        print(format_phase_table(reports))
        for entry in entries:
            print(f"{entry.time - entries[0].time:6.1f} {entry.worker_index} {entry.message}")
    return result.model_digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASE_NAMES, default=CASE_NAMES[:2])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--shard-count", type=int, default=8)
    parser.add_argument("--round-count", type=int, default=24)
    parser.add_argument("--epoch-count", type=int, default=1)
    parser.add_argument("--memory-mb", type=int, default=1769)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=int, default=8_000_000)
    parser.add_argument("--copy-count", type=int, default=40, help="of 2M rows")
    parser.add_argument("--stream-row-count", type=int, default=0)
    parser.add_argument("--kill-window-seconds", type=float, default=300)
    parser.add_argument("--verbose", action="store_true", help="also print the phases and the log")
    options = parser.parse_args()
    options.worker_count = options.shard_count
    options.faults = "none"
    logs = write_input(options)
    runs = product(options.seeds, options.cases)
    digests = {train_case(options, logs, case_name, seed) for seed, case_name in runs}
    sys.exit(len(digests) > 1)


if __name__ == "__main__":
    main()
