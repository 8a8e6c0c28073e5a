"""Sets and reads `RowBatch.label_intervals`. See journal/open-rows.md.

A row's *interval* is the part of its window that a run trains on: from the cutoff at which its
chain last trained on it, or from its start, to the run's cutoff, or to its end. The age of a row
at either bound is stored as a *level*: the square root of its share of the window, times
`MAX_LEVEL`. That resolves short delays finely.

Training stops `lateness_seconds` before the cutoff, since a chain would never train an event that
arrives after its interval. A row that this leaves nothing of has an interval only for the metrics.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.labels import BIN_STEP_COUNT, DELAY_BIN_COUNT, OPEN, POSITIVE, TrainedCutoff
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.intervals import select_times
from scatterfit.kernels.arrays import Indices

MAX_LEVEL = 1024
BIN_LEVEL_COUNT = MAX_LEVEL // DELAY_BIN_COUNT
STEP_LEVEL_COUNT = BIN_LEVEL_COUNT // BIN_STEP_COUNT
MIN_AGE_FRACTION = 1 / DELAY_BIN_COUNT**2
"""A younger row is not trained yet, because no bin resolves which share of its events has come."""

_LEVEL_MASK = 2 * MAX_LEVEL - 1
_END_SHIFT, _STEP_SHIFT, _EARLIER_SHIFT, _EVENT_SHIFT, _TRAINED_SHIFT = 11, 22, 29, 30, 31

Rows = NDArray[np.int64]
Levels = NDArray[np.integer[Any]]


class LabelIntervals(NamedTuple):
    """The fields of one label's column, which is 0 for a row without an interval."""

    start_levels: Levels
    end_levels: Levels
    """`MAX_LEVEL` if and only if the window is closed."""
    delay_steps: Levels
    """The level of a positive row's event, in units of `STEP_LEVEL_COUNT`."""
    has_events: NDArray[np.bool_]
    has_earlier_events: NDArray[np.bool_]
    """Whether that event is within the interval, and whether it precedes it."""


def decode_intervals(column: Indices) -> LabelIntervals:
    return LabelIntervals(
        column & _LEVEL_MASK,
        column >> _END_SHIFT & _LEVEL_MASK,
        column >> _STEP_SHIFT & DELAY_BIN_COUNT * BIN_STEP_COUNT - 1,
        column >> _EVENT_SHIFT & 1 != 0,
        column >> _EARLIER_SHIFT & 1 != 0,
    )


def mark_trained_intervals(column: Indices) -> NDArray[np.bool_]:
    """Return False for the rows without an interval, or with one that is only for the metrics."""
    return column >= 1 << _TRAINED_SHIFT


def select_open_rows(
    batch: RowBatch, label_index: int, flags: NDArray[np.uint8], is_training: bool = True
) -> Rows:
    """Return the open rows that the head with these `flags` trains on, or that it can score."""
    if batch.label_intervals is None:
        return np.empty(0, np.int64)
    rows = np.flatnonzero(flags | POSITIVE == OPEN | POSITIVE)
    column = batch.label_intervals[rows, label_index]
    return np.asarray(rows[mark_trained_intervals(column) if is_training else column != 0])


def add_label_intervals(
    batch: RowBatch,
    config: DataConfig,
    name: str,
    file: InputFile,
    cutoffs: tuple[int, Sequence[TrainedCutoff]],
    read_delays: Callable[[Rows], NDArray[Any]],
) -> RowBatch:
    """Return `batch` with the intervals of the label `name`, given the flags of all its events.

    `cutoffs` has that of the run and those of its chain. `read_delays` takes positive rows.
    """
    names, condition = config.label_names, config.conditional_labels.get(name)
    if batch.label_flags is None or batch.times is None or condition not in names:
        return batch
    index, condition_index = names.index(name), names.index(condition)
    cutoff, trained_cutoffs = cutoffs
    events = config.events[name]
    window = events.window_microseconds[1]
    if len(file.trained_intervals) == len(names):
        # Rows that miss the condition get an interval too, and so stay in the batch. The others
        # alone would look like logs that are sorted by their label.
        rows = np.flatnonzero(~select_times(batch, file.trained_intervals[index]))
        # The run that trains the condition's head on a row also trains its first interval.
        is_known = select_times(batch, file.trained_intervals[condition_index])[rows]
    else:
        rows = np.flatnonzero(batch.label_flags[:, condition_index].copy() & POSITIVE != 0)
        is_known = np.zeros(len(rows), np.bool_)
    flags = batch.label_flags[rows, index]
    is_closed = flags & OPEN == 0
    ages = np.nan_to_num(cutoff - batch.times[rows])
    trained_ages = _measure_trained_ages(batch.times[rows], trained_cutoffs)
    start_ages = trained_ages * (is_known & (trained_ages >= MIN_AGE_FRACTION * window))
    # A late row catches up with the others of its time, since the chain has one cutoff for them.
    end_ages = np.maximum(ages - events.lateness_microseconds, trained_ages)
    end_ages[is_closed] = window
    is_trained = is_closed | (end_ages >= MIN_AGE_FRACTION * window) & (end_ages > start_ages)
    end_ages = np.where(is_trained, end_ages, ages)
    end_levels = np.minimum(_convert_ages(end_ages, window), MAX_LEVEL - 1) + is_closed
    start_levels = np.minimum(_convert_ages(start_ages, window), end_levels)
    values = end_levels << _END_SHIFT | is_trained << _TRAINED_SHIFT

    positives = np.flatnonzero(flags & POSITIVE != 0)
    delays = read_delays(rows[positives])
    is_earlier = (delays <= start_ages[positives]) & (start_ages[positives] > 0)
    values[positives] |= is_earlier << _EARLIER_SHIFT
    values[positives] |= (~is_earlier & (delays <= end_ages[positives])) << _EVENT_SHIFT
    delay_levels = np.minimum(_convert_ages(delays, window), MAX_LEVEL - 1)
    values[positives] |= delay_levels // STEP_LEVEL_COUNT << _STEP_SHIFT

    intervals = batch.label_intervals
    intervals = np.zeros(batch.label_flags.shape, np.uint32) if intervals is None else intervals
    intervals[rows, index] = (values | start_levels) * (end_ages >= MIN_AGE_FRACTION * window)
    return replace(batch, label_intervals=intervals)


def _measure_trained_ages(
    times: NDArray[np.float64], trained_cutoffs: Sequence[TrainedCutoff]
) -> NDArray[np.float64]:
    """Return the age of each row at its one of the sorted `trained_cutoffs`, or 0."""
    if not trained_cutoffs:
        return np.zeros(len(times))
    starts, ends, cutoffs = np.array(trained_cutoffs, np.float64).T
    indices = starts.searchsorted(times, "right") - 1
    return np.where((indices >= 0) & (times < ends[indices]), cutoffs[indices] - times, 0)


def _convert_ages(ages: NDArray[Any], window: int) -> NDArray[np.int64]:
    return np.asarray(MAX_LEVEL * np.sqrt((ages / window).clip(0, 1))).astype(np.int64)
