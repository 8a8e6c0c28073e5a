"""Trains on eight emulated workers, of which two get half their CPU time from different moments.

python -m benchmarks.working_sets.stragglers DIRECTORY
"""

import argparse
import os
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

import scatterfit
from benchmarks.main_job import place_logs, read_round_seconds
from benchmarks.working_sets.runs import create_tables, write_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

ROW_COUNT = 4_000_000
COPY_COUNT = 30
SLOW_START_SECONDS = (10, 50)


def link_copies(logs):
    for path in list((logs / "train").iterdir()):
        for index in range(1, COPY_COUNT):
            os.link(path, path.with_stem(f"{index * ROW_COUNT + int(path.stem):012}"))


def slow_down_worker(platform, run_id, position, delay_seconds):
    """Suspend a process of this run for half of the time, also in its later invocations."""
    time.sleep(delay_seconds)
    process = psutil.Process(get_run_usage(platform, run_id).invocations[position].pid)
    with suppress(psutil.NoSuchProcess):
        while True:
            for switch_state in (process.suspend, process.resume):
                switch_state()
                time.sleep(0.02)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.set_defaults(type="deepfm", parameter_count=8_000_000, memory_mb=3008, faults="none")
    parser.set_defaults(shard_count=8, worker_count=8, round_count=36)
    options = parser.parse_args()
    logs = options.directory / "stragglers"
    if not logs.exists():
        write_logs(logs, ROW_COUNT)
        link_copies(logs)
    tables = create_tables(options, "working-sets")
    tables["training"] |= {"tune": False, "epoch_count": 1, "schedule": "equal"}
    with (
        tempfile.TemporaryDirectory(dir=logs) as name,
        open_local_emulator(Path(name), EmulatorConfig()) as platform,
    ):
        tables["data"] |= place_logs(logs, Path(name), platform.store.buckets)
        run_id = scatterfit.submit(tables, platform=platform).run_id
        for index, seconds in enumerate(SLOW_START_SECONDS):
            arguments = (platform, run_id, 4 * index, seconds)
            threading.Thread(target=slow_down_worker, args=arguments, daemon=True).start()
        while (result := scatterfit.get_status(run_id, platform=platform)).state == "running":
            time.sleep(2)
        seconds = operate_on_run(run_id, platform, read_round_seconds)
        reports = operate_on_run(run_id, platform, lambda _, run: read_reports(run))
    print(f"{result.state}, {result.model_digest[:8]}, {result.wall_seconds:.1f} s; rounds:")
    print(*(f"{value:.1f}" for value in seconds))
    print(Counter(report.exit_reason for report in reports))


if __name__ == "__main__":
    main()
