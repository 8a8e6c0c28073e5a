"""Statistics of the tail, from the seconds of each worker's tasks in each round."""

import csv
import gzip
from collections import defaultdict
from pathlib import Path

import numpy as np

ACTIVITIES = {
    "training": "compute contribution",
    "merge": "compute next-rows",
    "upload": "write next-rows",
}
RECORDED_COLUMNS = {
    "training": "training_seconds",
    "merge": "merge_seconds",
    "upload": "response_upload_seconds",
}
FIRST_ROUND_INDEX = 3
"""The rounds before it have the pilot and the start of the fleet."""
WINDOW_ROUND_COUNT = 4
LAGS = (1, 4, 16)


def read_recorded_runs():
    """Return, for each run and activity, an array of seconds by round and worker."""
    runs = defaultdict(lambda: defaultdict(dict))
    with gzip.open(Path(__file__).with_name("task_times.csv.gz"), "rt") as file:
        for row in csv.DictReader(file):
            task = int(row["round"]), int(row["worker_index"])
            for activity, column in RECORDED_COLUMNS.items():
                runs[row["run"]][activity][task] = float(row[column])
    return {name: _create_arrays(seconds) for name, seconds in runs.items()}


def collect_task_seconds(reports, round_count):
    """Return the same arrays for the invocation reports of a run with working sets."""
    activities = {span_name: name for name, span_name in ACTIVITIES.items()}
    seconds = defaultdict(lambda: defaultdict(float))
    for report in reports:
        for span in report.spans:
            if span.activity in activities and FIRST_ROUND_INDEX <= span.round_index < round_count:
                task = span.round_index, report.worker_index
                seconds[activities[span.activity]][task] += span.end_seconds - span.start_seconds
    return _create_arrays(seconds)


def _create_arrays(seconds_by_activity):
    """A task without a time, as in a handover, gets the median of its round."""
    arrays = {}
    for activity, seconds in seconds_by_activity.items():
        array = np.full(np.max(list(seconds), axis=0) + 1, np.nan)
        for task, value in seconds.items():
            array[task] = value or np.nan
        array = array[FIRST_ROUND_INDEX:]
        arrays[activity] = np.where(np.isnan(array), np.nanmedian(array, 1, keepdims=True), array)
    return arrays


def measure_tails(seconds):
    """Return the statistics by name. The times are relative to the median worker of each round."""
    relative = {name: array / np.median(array, 1, keepdims=True) for name, array in seconds.items()}
    statistics = {}
    for selection, worker_indices in _select_workers(relative["training"]).items():
        for activity in ACTIVITIES:
            times = np.take_along_axis(relative[activity][WINDOW_ROUND_COUNT:], worker_indices, 1)
            statistics[f"Slowest {activity}, {selection}"] = times.max(axis=1).mean()
    logarithms = np.log(relative["training"])
    for lag in LAGS:
        matrix = np.corrcoef(logarithms[lag:].ravel(), logarithms[:-lag].ravel())
        statistics[f"Autocorrelation of training, lag {lag}"] = matrix[0, 1]
    return statistics


def _select_workers(training):
    """Return the workers of each selection for each round after the first window."""
    rounds = range(WINDOW_ROUND_COUNT, len(training))
    recent = np.array([training[index - WINDOW_ROUND_COUNT : index].mean(0) for index in rounds])
    ranking = recent.argsort(axis=1)
    worker_count = training.shape[1]
    shuffled = np.random.default_rng(0).permuted(ranking, axis=1)
    return {
        "all": ranking,
        "without the slowest tenth": ranking[:, : worker_count - round(worker_count / 10)],
        "a random half": shuffled[:, : worker_count // 2],
        "the fastest half": ranking[:, : worker_count // 2],
    }


def measure_tail_share(end_times):
    """Return the part of the time that passes between the 90th percentile and the last worker.

    `end_times` has the workers' times for each of consecutive phases. A phase begins when the last
    worker has ended the previous one. The percentile is that of `benchmarks.timeline`.
    """
    tail_seconds = sum(
        max(times) - np.quantile(times, 0.9, method="inverted_cdf") for times in end_times[1:]
    )
    return tail_seconds / (max(end_times[-1]) - max(end_times[0]))


def collect_end_times(reports, round_count):
    """Return when the workers stored their contributions and their responses, phase by phase."""
    steps = {"write contribution": 0, "write next-rows": 1}
    phases = defaultdict(dict)
    for report in reports:
        for span in report.spans:
            if span.activity in steps and FIRST_ROUND_INDEX <= span.round_index < round_count:
                times = phases[span.round_index, steps[span.activity]]
                times.setdefault(report.worker_index, report.start_time + span.end_seconds)
    return [list(times.values()) for _, times in sorted(phases.items())]
