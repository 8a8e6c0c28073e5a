"""Shows where the time of a run on several machines went, from the file of `run --reports`.

    python -m benchmarks.phase_table REPORTS

A phase is one kind of output in one round. It begins when the previous phase's last output is
stored, and a worker has finished it when its own last output is. Each row sums the phases of its
kind. The percentages divide the workers' time until 90% of them have finished.
"""

import argparse
import gzip
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from scatterfit.protocol.reports import InvocationReport
from scatterfit.service.report.steps import Cause, get_cause, iterate_intervals

COLUMNS = {
    Cause.COMPUTE: "In a task",
    Cause.UPLOAD: "Sending",
    Cause.IDLE: "Receiving or waiting",
    Cause.OTHER: "Starting, other or exited",
}


class Reports(msgspec.Struct):
    reports: list[InvocationReport]


class Phase(NamedTuple):
    output_name: str
    end_times: dict
    """By the launch and the index of a worker."""


def get_worker(report):
    return report.launch_epoch, report.worker_index


def list_phases(reports):
    """Return the phases in the order in which half of their workers have finished."""
    end_times = defaultdict(dict)
    for report in reports:
        for span in report.spans:
            verb, _, output_name = span.activity.partition(" ")
            if verb == "write" and output_name != "manifest":
                times, worker = end_times[span.round_index, output_name], get_worker(report)
                times[worker] = max(times.get(worker, 0), report.start_time + span.end_seconds)
    phases = (Phase(name, times) for (_, name), times in end_times.items())
    return sorted(phases, key=lambda phase: statistics.median(phase.end_times.values()))


def collect_intervals(reports):
    """Return the start and end times of each worker's intervals, by their cause."""
    intervals = defaultdict(list)
    for report in reports:
        for start, end, span in iterate_intervals(report):
            times = report.start_time + start, report.start_time + end
            intervals[get_worker(report), get_cause(span.activity)].append(times)
    return {key: np.array(times) for key, times in intervals.items()}


def measure_phase(phase, start_time, intervals):
    def sum_seconds(worker, cause, end_time):
        times = intervals.get((worker, cause), np.empty((0, 2)))
        return float(np.diff(times.clip(start_time, end_time)).sum())

    ends = np.maximum(list(phase.end_times.values()), start_time)
    half, most, last = np.quantile(ends, [0.5, 0.9, 1], method="inverted_cdf")
    totals = Counter(
        count=1, half=half - start_time, most=most - start_time, last=last - start_time
    )
    for cause in (Cause.COMPUTE, Cause.UPLOAD, Cause.IDLE):
        totals[cause] = statistics.mean(sum_seconds(w, cause, most) for w in phase.end_times)
    last_worker = max(phase.end_times, key=phase.end_times.get)
    for name, cause in (("extra_task", Cause.COMPUTE), ("extra_sending", Cause.UPLOAD)):
        seconds = {worker: sum_seconds(worker, cause, last) for worker in phase.end_times}
        totals[name] = seconds[last_worker] - statistics.median(seconds.values())
    return totals


def format_row(name, totals):
    known_seconds = sum(totals[cause] for cause in COLUMNS)
    shares = {**totals, Cause.OTHER: totals["most"] - known_seconds}
    cells = [name, totals["count"], *(f"{totals[key]:.1f}" for key in ("half", "most", "last"))]
    cells += (f"{shares[cause] / max(totals['most'], 1e-9):.0%}" for cause in COLUMNS)
    cells += (f"{totals[key]:.1f}" for key in ("extra_task", "extra_sending"))
    return f"| {' | '.join(map(str, cells))} |"


def format_phase_table(reports):
    intervals = collect_intervals(reports)
    start_time = min(report.start_time for report in reports)
    rows, total, last_counts = defaultdict(Counter), Counter(), Counter()
    for phase in list_phases(reports):
        totals = measure_phase(phase, start_time, intervals)
        rows[phase.output_name].update(totals)
        total.update(totals)
        start_time += totals["last"]
        if phase.output_name == "contribution":
            last_counts[max(phase.end_times, key=phase.end_times.get)[1]] += 1
    header = ["Output", "Phases", "50%, s", "90%, s", "Last, s", *COLUMNS.values()]
    header += ["The last worker's extra task time, s", "Its extra sending, s"]
    return "\n".join(
        [
            f"| {' | '.join(header)} |",
            "| --- " * len(header) + "|",
            *(format_row(name, totals) for name, totals in (rows | {"All": total}).items()),
            f"\nThe long tail is {1 - total['most'] / total['last']:.0%} of the workers' time.",
            f"Most often the last to contribute, by index: {last_counts.most_common(3)}",
        ]
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path)
    content = gzip.decompress(parser.parse_args().reports.read_bytes())
    print(format_phase_table(msgspec.json.decode(content, type=Reports).reports))
