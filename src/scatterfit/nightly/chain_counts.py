"""The exact row counts in a chain's record, and what they show about rewritten files."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate, combinations

import msgspec
from msgspec.structs import replace

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.row_counts import MAX_KEY_COUNT, RowCount, RowCounts, merge_counts, sum_counts
from scatterfit.data.order.intervals import ALL_TIMES, Intervals
from scatterfit.data.order.times import MAX_TIME, merge_intervals

MAX_SEARCHED_FILE_COUNT = 10


class ChainCounts(msgspec.Struct, frozen=True):
    """The rows that the runs of a chain have read."""

    selection_digest: str = ""
    """Of the filter and the definition of the time, without which counts are not comparable."""
    hours: dict[int, RowCount] = {}
    files: tuple[RowCount, ...] = ()
    """What the last runs have read of each of their files."""
    uncounted_times: Intervals = ALL_TIMES
    """The times at which `hours` lacks trained rows."""

    def add_counts(self, counts: RowCounts | None, times: Intervals) -> "ChainCounts":
        """Add a run that has trained on `times`. `counts` is None if it has not counted."""
        if counts is None:
            return replace(self, uncounted_times=merge_intervals(self.uncounted_times, times))
        hours = merge_counts([self.hours, counts.hours])
        uncounted_times = self.uncounted_times
        if len(hours) == MAX_KEY_COUNT:
            dropped_times = [(-MAX_TIME, min(hours) * MICROSECONDS_PER_HOUR)]
            uncounted_times = merge_intervals(uncounted_times, dropped_times)
        files = (*self.files, *counts.files.values())[-MAX_KEY_COUNT:]
        return ChainCounts(self.selection_digest, hours, files, uncounted_times)

    def remove_old_counts(self, end_time: float, file_count: int) -> "ChainCounts":
        """Keep only the hours that end after `end_time`, and the last `file_count` files."""
        first_hour = end_time // MICROSECONDS_PER_HOUR
        if first_hour <= min(self.hours, default=first_hour):
            return self
        hours = {hour: count for hour, count in self.hours.items() if hour >= first_hour}
        dropped_times = [(-MAX_TIME, first_hour * MICROSECONDS_PER_HOUR)]
        uncounted_times = merge_intervals(self.uncounted_times, dropped_times)
        return ChainCounts(self.selection_digest, hours, self.files[-file_count:], uncounted_times)


def convert_hours(hours: Iterable[int]) -> Intervals:
    """Return the times of `hours`."""
    length = MICROSECONDS_PER_HOUR
    return merge_intervals((hour * length, (hour + 1) * length) for hour in hours)


def widen_to_hours(times: Intervals) -> Intervals:
    """Return the times of the hours that overlap with `times`."""
    length = MICROSECONDS_PER_HOUR
    return merge_intervals(
        (max(-MAX_TIME, start - start % length), min(MAX_TIME, end + -end % length))
        for start, end in times
    )


def iterate_exact_subsets(counts: Mapping[int, RowCount], total: RowCount) -> Iterator[set[int]]:
    """Yield sets of keys whose `counts` have the sum `total`.

    The keys that probably belong to such a set must come first. Of many keys, only those around
    the one at which the running sum passes `total` are varied.
    """
    keys = list(counts)
    end = bisect_right(list(accumulate(c.row_count for c in counts.values())), total.row_count)
    start = max(0, min(end - MAX_SEARCHED_FILE_COUNT // 2, len(keys) - MAX_SEARCHED_FILE_COUNT))
    fixed_count = sum_counts(counts[key] for key in keys[:start])
    searched_keys = keys[start : start + MAX_SEARCHED_FILE_COUNT]
    for size in range(len(searched_keys) + 1):
        for subset in combinations(searched_keys, size):
            if sum_counts([fixed_count, *(counts[key] for key in subset)]) == total:
                yield {*keys[:start], *subset}
