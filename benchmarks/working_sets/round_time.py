"""Times rounds of the fortnight job's size on a few real workers, each with a core of its own.

    taskset -c 0-4 python -m benchmarks.working_sets.round_time DIRECTORY

Each worker has the rows, the payloads and the slice of one of 16 shards with 96 rounds. The first
core runs the emulator. The logs take 2 GB in DIRECTORY, and stay there for the next call.
"""

import argparse
import os
import statistics
import tempfile
import threading
from collections import defaultdict
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

import psutil

import scatterfit
from benchmarks.main_job import place_logs
from benchmarks.working_sets.rows import (
    FORTNIGHT_ROW_COUNT,
    LABELS,
    NUMERIC_NAMES,
    list_categorical_names,
    write_logs,
)
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

FULL_SHARD_COUNT = 16
FULL_ROUND_COUNT = 96
FULL_PARAMETER_COUNT = 1_000_000_000
TASK_ROW_COUNT = FORTNIGHT_ROW_COUNT // FULL_SHARD_COUNT // FULL_ROUND_COUNT
FILES_PER_TASK = 2
DISTINCT_TASK_COUNT = 16
"""Later tasks repeat these rows."""
SKIPPED_ROUND_COUNT = 3
"""The first rounds have a pull and a checkpoint, and no earlier sizes or durations to go by."""


def link_logs(source, directory, task_count):
    paths = sorted((source / "train").iterdir())
    (directory / "train").mkdir(parents=True)
    (directory / "holdout").symlink_to(source / "holdout")
    for index in range(FILES_PER_TASK * task_count):
        os.link(paths[index % len(paths)], directory / "train" / f"{index:05}.parquet")


def create_job(options, worker_count):
    return {
        "data": {
            "label": LABELS,
            "conditional_labels": {"converted": "clicked"},
            "numeric": NUMERIC_NAMES,
            "categorical": list_categorical_names(),
        },
        "model": {
            "type": "deepfm",
            "parameter_count": FULL_PARAMETER_COUNT * worker_count // FULL_SHARD_COUNT,
        },
        "training": {
            "shard_count": worker_count,
            "round_count": options.round_count,
            "negative_sampling_rate": options.negative_rate,
            "epoch_count": 1,
            "schedule": "equal",
            "pilot_fraction": 0,
            "tune": False,
            "divergence_check_fraction": 0,  # The model memorizes the repeated rows.
        },
        "workers": {
            "count": worker_count,
            "memory_mb": options.memory_mb,
            "update": "working-sets",
        },
    }


@contextmanager
def pin_workers(cores):
    """Give each worker among the descendants of this process one of `cores`."""
    has_ended = threading.Event()
    pinned = {}

    def pin_new_workers():
        while not has_ended.wait(0.2):
            for process in psutil.Process().children(recursive=True):
                with suppress(psutil.Error, ProcessLookupError):
                    if process.pid not in pinned and "AWS_LAMBDA_RUNTIME_API" in process.environ():
                        pinned[process.pid] = cores[len(pinned) % len(cores)]
                        for thread in process.threads():
                            os.sched_setaffinity(thread.id, [pinned[process.pid]])

    thread = threading.Thread(target=pin_new_workers)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def print_rounds(reports, rounds):
    """A worker's round lasts from the end of one update phase to the end of the next."""
    spans = defaultdict(list)
    for report in reports:
        ends = {s.round_index: s.end_seconds for s in report.spans if s.activity == "read deltas"}
        for index, activity, start, end, *counters in report.spans:
            if index in rounds and (origin := ends.get(index - 1)):
                spans[activity].append((start - origin, end - origin, end - start, *counters))
    print("medians                     start    end  length   GET  PUT  down MB  up MB")
    medians = {
        name: list(map(statistics.median, zip(*rows, strict=True))) for name, rows in spans.items()
    }
    for name, row in sorted(medians.items(), key=lambda item: item[1]):
        start, end, seconds, get_count, put_count, downloaded, stored = row
        print(
            f"{name:26} {start:6.2f} {end:6.2f} {seconds:7.3f} {get_count:5.0f} {put_count:4.0f} "
            f"{downloaded / 1e6:8.1f} {stored / 1e6:6.1f}"
        )
    quartiles = statistics.quantiles(row[1] for row in spans["read deltas"])
    print("round: {1:.2f} s at the median, quartiles {0:.2f} and {2:.2f}".format(*quartiles))


def print_round_lengths(reports):
    ends = defaultdict(float)
    for report in reports:
        for span in report.spans:
            ends[span.round_index] = max(
                ends[span.round_index], report.start_time + span.end_seconds
            )
    times = [min(report.start_time for report in reports), *(ends[index] for index in sorted(ends))]
    print("all rounds:", *(f"{end - start:.1f}" for start, end in pairwise(times)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--round-count", type=int, default=14)
    parser.add_argument("--negative-rate", type=float, default=0.25)
    parser.add_argument("--memory-mb", type=int, default=1769)
    options = parser.parse_args()
    source = options.directory / "rounds"
    if not source.exists():
        file_row_count = TASK_ROW_COUNT // FILES_PER_TASK
        row_count = DISTINCT_TASK_COUNT * FILES_PER_TASK * file_row_count
        write_logs(source, row_count, file_row_count, group_row_count=250_000)
    service_core, *worker_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [service_core])
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as name,
        open_local_emulator(Path(name), EmulatorConfig()) as platform,
        pin_workers(worker_cores),
    ):
        link_logs(source, Path(name, "logs"), len(worker_cores) * options.round_count)
        job = create_job(options, len(worker_cores))
        job["data"] |= place_logs(Path(name, "logs"), Path(name), platform.store.buckets)
        result = scatterfit.train(job, platform=platform)
        reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
        usage = get_run_usage(platform, result.run_id)
    print_rounds(reports, range(SKIPPED_ROUND_COUNT + 1, options.round_count - 1))
    print_round_lengths(reports)
    peak_mb = max(record.peak_rss_bytes for record in usage.invocations) / 2**20
    print(result.reason or result.state, result.model_digest)
    print(
        f"{result.wall_seconds:.1f} s, {len(usage.invocations)} invocations, {peak_mb:.0f} MB, "
        f"{result.requests.get} GETs"
    )


if __name__ == "__main__":
    main()
