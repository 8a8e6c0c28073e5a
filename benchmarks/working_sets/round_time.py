"""Times rounds of the fortnight job's size on real workers, each with a core of its own.

    python -m benchmarks.working_sets.round_time DIRECTORY --worker-count 16

Each worker has the rows, the payloads and the slice of one of 16 shards with 96 rounds, also in a
smaller fleet. The emulator gets the other cores. The logs stay in DIRECTORY for the next call, and
a worker needs 0.4 GB of them and 1.2 GB for the run. With the Python of another checkout, the
script measures that checkout's package.
"""

import argparse
import json
import math
import os
import statistics
import tempfile
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from benchmarks.timeline.traces import CORES_FILE_NAME, read_traces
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
DISTINCT_ROUND_COUNT = 4
"""Later rounds repeat these rows."""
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


def enable_tracing(directory, worker_cores):
    """The emulator passes both variables on to its workers, which then pin and trace themselves."""
    root = Path(__file__).parents[2]
    (directory / CORES_FILE_NAME).write_text(json.dumps(worker_cores))
    os.environ["TMPDIR"] = str(directory)
    os.environ["PYTHONPATH"] = f"{root / 'benchmarks/timeline/hook'}{os.pathsep}{root}"


def print_resources(traces, rounds, worker_count):
    """Print the means per worker and round, from the first response of `rounds` to the last."""
    get_counts, sizes, cpu_seconds = Counter(), Counter(), Counter()
    for trace in traces:
        ends = {o.round_index: o.end_time for o in trace.outputs if o.step == "next-rows"}
        start_time, end_time = ends.get(rounds[0] - 1, 0), ends.get(rounds[-1], math.inf)
        for request in trace.requests:
            if start_time <= request.start_time < end_time and request.method in ("GET", "HEAD"):
                get_counts[f"{request.subject} {request.error or request.method}"] += 1
                sizes[request.subject] += request.byte_count / 1e6
        for index, activity, seconds in trace.computations:
            if "decode" in activity:  # It belongs to no span, so all rounds count.
                cpu_seconds["decode"] += seconds * len(rounds) / (rounds.stop + 1)
            elif index in rounds:
                cpu_seconds[activity] += seconds
    count = len(rounds) * worker_count
    for name, values in (("requests", get_counts), ("MB", sizes), ("CPU s", cpu_seconds)):
        means = (f"{key} {value / count:.2f}" for key, value in sorted(values.items()) if value)
        print(f"{name}:", ", ".join(means))
    round_get_count = sum(value for key, value in get_counts.items() if not key.startswith("log"))
    print(f"{round_get_count / count / (2 * worker_count):.2f} GETs per section, without the logs")


def print_rounds(reports, rounds):
    """A worker's round lasts from the end of one update phase to the end of the next."""
    spans = defaultdict(list)
    for report in reports:
        ends = {s.round_index: s.end_seconds for s in report.spans if s.activity == "read deltas"}
        for index, activity, start, end, *_ in report.spans:
            if index in rounds and (origin := ends.get(index - 1)):
                spans[activity].append((start - origin, end - origin, end - start))
    print("medians                 start   end length")
    medians = {
        name: list(map(statistics.median, zip(*rows, strict=True))) for name, rows in spans.items()
    }
    for name, (start, end, seconds) in sorted(medians.items(), key=lambda item: item[1]):
        print(f"{name:23} {start:5.2f} {end:5.2f} {seconds:6.3f}")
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
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--round-count", type=int, default=14)
    parser.add_argument("--negative-rate", type=float, default=0.25)
    parser.add_argument("--memory-mb", type=int, default=1769)
    options = parser.parse_args()
    worker_count = options.worker_count
    cores = sorted(os.sched_getaffinity(0))
    if worker_count >= len(cores):
        parser.error(f"--worker-count={worker_count} must be below the {len(cores)} cores")
    source = options.directory / f"rounds-{worker_count}"
    if not source.exists():
        file_row_count = TASK_ROW_COUNT // FILES_PER_TASK
        row_count = DISTINCT_ROUND_COUNT * worker_count * FILES_PER_TASK * file_row_count
        write_logs(source, row_count, file_row_count, group_row_count=250_000)
    os.sched_setaffinity(0, cores[:-worker_count])
    config = EmulatorConfig(store_process_count=min(len(cores) - worker_count, 8))
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        directory = Path(name)
        enable_tracing(directory, cores[-worker_count:])
        link_logs(source, directory / "logs", worker_count * options.round_count)
        with open_local_emulator(directory, config) as platform:
            job = create_job(options, worker_count)
            job["data"] |= place_logs(directory / "logs", directory, platform.store.buckets)
            result = scatterfit.train(job, platform=platform)
            reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
            usage = get_run_usage(platform, result.run_id)
        traces = read_traces(directory)
    rounds = range(SKIPPED_ROUND_COUNT + 1, options.round_count - 1)
    print_rounds(reports, rounds)
    print_resources(traces, rounds, worker_count)
    print_round_lengths(reports)
    peak_mb = max(record.peak_rss_bytes for record in usage.invocations) / 2**20
    print(result.reason or result.state, result.model_digest)
    print(
        f"{result.wall_seconds:.1f} s, {len(usage.invocations)} invocations, {peak_mb:.0f} MB, "
        f"{result.requests.get} GETs"
    )


if __name__ == "__main__":
    main()
