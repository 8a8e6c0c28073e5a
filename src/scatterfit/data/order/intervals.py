"""Sets of times, each a tuple of sorted and disjoint half-open intervals."""

from bisect import bisect_left, bisect_right
from operator import itemgetter
from typing import TYPE_CHECKING

from scatterfit.core.input_files import TimeInterval
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.times import MAX_TIME

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

Intervals = tuple[TimeInterval, ...]

ALL_TIMES: Intervals = ((-MAX_TIME, MAX_TIME),)


def intersect_intervals(first: Intervals, second: Intervals) -> Intervals:
    shorter, longer = sorted((first, second), key=len)
    shared = []
    for start, end in shorter:
        first_index = bisect_right(longer, start, key=itemgetter(1))
        end_index = bisect_left(longer, end, key=itemgetter(0))
        for lower, upper in longer[first_index:end_index]:
            shared.append((max(start, lower), min(end, upper)))
    return tuple(shared)


def subtract_intervals(intervals: Intervals, removed: Intervals) -> Intervals:
    bounds = [-MAX_TIME, *(bound for interval in removed for bound in interval), MAX_TIME]
    gaps = zip(bounds[::2], bounds[1::2], strict=True)
    return intersect_intervals(intervals, tuple(gap for gap in gaps if gap[0] < gap[1]))


def select_times(batch: RowBatch, intervals: Intervals) -> "NDArray[np.bool_]":
    """Return which rows may have a time in `intervals`. A missing time may be any."""
    import numpy as np

    if batch.times is None or not intervals:
        return np.full(batch.row_count, bool(intervals))
    if len(intervals) == 1:  # Comparisons vectorize, unlike a search. They are false for NaN.
        start, end = map(np.float64, intervals[0])
        return np.asarray(~((batch.times < start) | (batch.times >= end)))
    is_inside: NDArray[np.bool_] = (
        np.searchsorted(np.ravel(intervals), batch.times, "right") % 2 == 1
    )
    return is_inside | np.isnan(batch.times)
