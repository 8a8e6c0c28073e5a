"""Replaces `lost_events` for a join without `LabelJoin.has_details`, which counts only hours."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.times import format_time
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.messages import HourCounts
from scatterfit.preparation.join.owner_kernels import HOUR
from scatterfit.preparation.join.record_kernels import Integers
from scatterfit.preparation.join.spec import LabelJoin

MIN_EXPECTED_COUNT = 20
MAX_REMAINING_SHARE = 0.1
"""The late events of a lost hour are in the files of other hours."""


def check_missing_hours(
    config: DataConfig,
    name: str,
    join: LabelJoin,
    rows: HourCounts,
    events: HourCounts,
    cutoff: int,
) -> None:
    """Raise `InvalidInputError` if an hour before `cutoff` has rows and almost no events.

    A file whose path states the hour, even an empty one, declares that nothing is lost.
    """
    is_known = (rows.hours + 1) * HOUR <= cutoff
    hours = rows.hours[is_known]
    indices = events.hours.searchsorted(hours).clip(max=len(events.hours) - 1)
    counts = events.counts[indices] * (events.hours[indices] == hours)
    if not counts.any():
        return
    window_hour_count = config.events[name].window_microseconds[1] / HOUR
    expected = _predict_counts(hours, rows.counts[is_known], counts, window_hour_count)
    is_missing = (expected >= MIN_EXPECTED_COUNT) & (counts < MAX_REMAINING_SHARE * expected)
    for file in assign_path_times(join.events[name].files) if is_missing.any() else ():
        if file.time_range and file.time_range[1] - file.time_range[0] < HOUR:
            is_missing &= hours != file.time_range[0] // HOUR
    if missing_count := int(is_missing.sum()):
        index = is_missing.argmax()
        others = f", like {missing_count - 1:,} other hours" * (missing_count > 1)
        raise InvalidInputError(
            f"data.events.{name}.input is missing the hour from {format_time(hours[index] * HOUR)}"
            f"{others}: it has {counts[index]:,} events where about {expected[index]:,.0f} are "
            "usual, so rows would wrongly get the label 0. Restore its files, or exclude the rows "
            "with data.filter. If no event is lost, add an empty file whose path states that hour"
        )


def _predict_counts(
    hours: Integers, row_counts: Integers, counts: Integers, window_hour_count: float
) -> NDArray[np.float64]:
    """Return the lowest of the event counts that the usual rate, a day and a week suggest."""
    since_start = slice(int((np.cumsum(counts) > counts.sum() // 1000).argmax()), None)
    expected: NDArray[np.float64] = row_counts * np.median((counts / row_counts)[since_start])
    for period in (24, 168):
        for phase in np.unique(hours % period):
            if len(indices := np.flatnonzero(hours % period == phase)) > 1:
                expected[indices] = expected[indices].clip(max=counts[indices].max())
    # The delayed events of the first rows begin gradually.
    is_first = hours < hours[0] + window_hour_count
    expected[is_first] = np.minimum(expected, np.maximum.accumulate(counts))[is_first]
    return expected
