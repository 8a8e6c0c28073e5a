"""Counts the rows, events and delays of one stream in bins of a few minutes."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from scatterfit.config.times import MAX_ZONE_DIFFERENCE
from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.kernels.arrays import view_read_only
from scatterfit.preparation.join.cutoffs import CutoffHour
from scatterfit.preparation.join.integer_codes import decode_integers, encode_integers
from scatterfit.preparation.join.messages import EventTimes, HourCounts
from scatterfit.preparation.join.owner_kernels import MIN_ZONE_OFFSET, LabelRule
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers
from scatterfit.preparation.join.time_kernels import HOUR, MINUTE, count_bins

BIN_MINUTE_COUNTS = (1, 2, 3, 5, 10, 15, 20)
MAX_BIN_COUNT = 1 << 15
_MAX_PART_COUNT = 64


def choose_bin_size(events: HourCounts) -> int:
    """Return microseconds. A long stream has wider bins, so that its counts stay small."""
    if not len(events.hours):
        return MINUTE
    first, last = np.quantile(
        events.hours, [0.25, 0.75], weights=events.counts, method="inverted_cdf"
    )
    minute_count = 2 * 60 * (last - first)  # Unlike the extremes, quartiles ignore wrong clocks.
    fitting = (count for count in BIN_MINUTE_COUNTS if minute_count <= count * MAX_BIN_COUNT)
    return MINUTE * next(fitting, BIN_MINUTE_COUNTS[-1])


class BinCounts(NamedTuple):
    """The bins that are not empty, in ascending order, and their counts."""

    bins: Integers
    counts: Integers


class BinCounter:
    """Sums counts in an array around the first times, and those of any distant bins in a list."""

    def __init__(self) -> None:
        self._first_bin = 0
        self._counts = np.zeros(0, np.int64)
        self._distant_parts: list[BinCounts] = []

    def add_times(self, times: Integers, bin_size: int) -> None:
        """A `MISSING_TIME` is not counted."""
        if not len(self._counts):
            if not len(times := times[times != MISSING_TIME]):
                return
            self._allocate_counts(int(times[len(times) // 2]) // bin_size)
        others = count_bins(view_read_only(times), bin_size, self._first_bin, self._counts)
        if len(others):
            self._add_distant_counts(BinCounts(*np.unique(others // bin_size, return_counts=True)))

    def add_encoded_counts(self, data: Buffer) -> None:
        """Add a result of `encode_counts`."""
        bins, counts = (decode_integers([part]) for part in split_parts(data))
        if not len(bins):
            return
        if not len(self._counts):
            self._allocate_counts(int(bins[len(bins) // 2]))
        start, end = bins.searchsorted([self._first_bin, self._first_bin + len(self._counts)])
        self._counts[bins[start:end] - self._first_bin] += counts[start:end]
        for distant in (slice(start), slice(end, None)):
            self._add_distant_counts(BinCounts(bins[distant], counts[distant]))

    def sum_counts(self) -> BinCounts:
        indices = np.flatnonzero(self._counts != 0)
        near = BinCounts(self._first_bin + indices, self._counts[indices])
        return _merge_counts([near, *self._distant_parts]) if self._distant_parts else near

    def encode_counts(self) -> memoryview:
        return memoryview(join_parts(list(map(encode_integers, self.sum_counts()))))

    def _allocate_counts(self, center_bin: int) -> None:
        self._first_bin = center_bin - MAX_BIN_COUNT
        self._counts = np.zeros(2 * MAX_BIN_COUNT, np.int64)

    def _add_distant_counts(self, counts: BinCounts) -> None:
        if len(counts.bins):
            self._distant_parts.append(counts)
        if len(self._distant_parts) > _MAX_PART_COUNT:
            self._distant_parts = [_merge_counts(self._distant_parts)]


def _merge_counts(parts: list[BinCounts]) -> BinCounts:
    bins, counts = map(np.concatenate, zip(*parts, strict=True))
    bins, indices = np.unique(bins, return_inverse=True)
    return BinCounts(bins, np.bincount(indices, counts).astype(np.int64))


def sum_bin_counts(parts: Iterable[Buffer]) -> BinCounts:
    """Return the sum of results of `BinCounter.encode_counts`."""
    counter = BinCounter()
    for part in parts:
        counter.add_encoded_counts(part)
    return counter.sum_counts()


class EventTimeCounter:
    """Computes an owner's `EventTimes` for one stream."""

    def __init__(self, events: HourCounts, rule: LabelRule, cutoff_hour: CutoffHour) -> None:
        self._bin_size = choose_bin_size(events)
        self._rule = rule
        self._end_time = cutoff_hour.start_time + HOUR * bool(cutoff_hour.rank)
        self._rows = BinCounter()
        self._trained_rows = BinCounter()
        self._keyless_rows = BinCounter()
        self._events = BinCounter()
        self._matches = BinCounter()
        self._delays = BinCounter()
        self._shifted_count = 0
        self._prompt_count = 0
        self._barely_early_count = 0

    def add_rows(self, times: Integers, trained_times: Integers, keyless_times: Integers) -> None:
        """The last two arguments have some of the first."""
        self._rows.add_times(times, self._bin_size)
        self._trained_rows.add_times(trained_times, self._bin_size)
        self._keyless_rows.add_times(keyless_times, self._bin_size)

    def add_events(self, times: Integers) -> None:
        """Count events that have a key."""
        self._events.add_times(times, self._bin_size)

    def add_matches(self, row_times: Integers, nearest_delays: Integers) -> None:
        """The arguments have a value for each candidate. See `match_events`."""
        min_delay = min(self._rule.lower, 0) - MIN_ZONE_OFFSET
        is_inside = nearest_delays >= min_delay
        inside_rows = np.flatnonzero(is_inside)
        row_times, first_delays = row_times[inside_rows], nearest_delays[inside_rows]
        event_times = row_times + first_delays
        is_known = event_times < self._end_time
        bin_starts = row_times // self._bin_size * self._bin_size
        self._matches.add_times(event_times[is_known], self._bin_size)
        self._delays.add_times((event_times - bin_starts)[is_known], self._bin_size)
        is_shifted = ~is_inside & (nearest_delays >= -MAX_ZONE_DIFFERENCE)
        is_prompt = (first_delays >= self._rule.lower) & (first_delays <= MIN_ZONE_OFFSET)
        is_barely_early = is_shifted & (nearest_delays >= min_delay - MIN_ZONE_OFFSET)
        self._shifted_count += int(np.count_nonzero(is_shifted))
        self._prompt_count += int(np.count_nonzero(is_prompt))
        self._barely_early_count += int(np.count_nonzero(is_barely_early))

    def summarize_times(self) -> EventTimes:
        return EventTimes(
            bin_size=self._bin_size,
            rows=self._rows.encode_counts(),
            trained_rows=self._trained_rows.encode_counts(),
            keyless_rows=self._keyless_rows.encode_counts(),
            events=self._events.encode_counts(),
            matches=self._matches.encode_counts(),
            delays=self._delays.encode_counts(),
            shifted_row_count=self._shifted_count,
            prompt_row_count=self._prompt_count,
            barely_early_row_count=self._barely_early_count,
        )
