"""Counts the rows, events and delays of one stream in bins of a few minutes."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.times import MAX_ZONE_DIFFERENCE
from scatterfit.core.buffers import Buffer
from scatterfit.preparation.join.cutoffs import CutoffHour
from scatterfit.preparation.join.messages import EventTimes, HourCounts, join_integers
from scatterfit.preparation.join.owner_kernels import HOUR, MIN_ZONE_OFFSET, MINUTE, LabelRule
from scatterfit.preparation.join.record_kernels import (
    HIGH_KEY,
    LOW_KEY,
    MISSING_TIME,
    TIME,
    Integers,
)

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
    """Sums counts in memory that depends only on the number of distinct bins."""

    def __init__(self) -> None:
        self._parts = [BinCounts(join_integers([]), join_integers([]))]

    def add_times(self, times: Integers, bin_size: int) -> None:
        self.add_counts(*np.unique(times[times != MISSING_TIME] // bin_size, return_counts=True))

    def add_counts(self, bins: Integers, counts: Integers) -> None:
        self._parts.append(BinCounts(bins, counts))
        if len(self._parts) > _MAX_PART_COUNT:
            self._parts = [self.sum_counts()]

    def sum_counts(self) -> BinCounts:
        bins, counts = map(np.concatenate, zip(*self._parts, strict=True))
        bins, indices = np.unique(bins, return_inverse=True)
        return BinCounts(bins, np.bincount(indices, counts).astype(np.int64))

    def encode_counts(self) -> memoryview:
        """MessagePack stores most differences of bins and most counts in one byte."""
        bins, counts = self.sum_counts()
        return memoryview(
            msgspec.msgpack.encode([np.diff(bins, prepend=0).tolist(), counts.tolist()])
        )


def sum_bin_counts(parts: Iterable[Buffer]) -> BinCounts:
    """Return the sum of results of `BinCounter.encode_counts`."""
    counter = BinCounter()
    for part in parts:
        differences, counts = np.array(msgspec.msgpack.decode(part), np.int64)
        counter.add_counts(np.cumsum(differences), counts)
    return counter.sum_counts()


def _has_key(records: Integers) -> NDArray[np.bool_]:
    return (records[:, HIGH_KEY] | records[:, LOW_KEY]).astype(np.bool_)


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

    def add_rows(
        self, records: Integers, selection: NDArray[np.bool_] | slice, is_trained: NDArray[np.bool_]
    ) -> None:
        times = records[:, TIME][selection]
        self._rows.add_times(times, self._bin_size)
        self._trained_rows.add_times(times[is_trained[selection]], self._bin_size)
        self._keyless_rows.add_times(records[:, TIME][~_has_key(records)], self._bin_size)

    def add_events(self, records: Integers) -> None:
        self._events.add_times(records[:, TIME][_has_key(records)], self._bin_size)

    def summarize_times(self, row_times: Integers, nearest_delays: Integers) -> EventTimes:
        """The arguments have a value for each candidate. See `match_events`."""
        min_delay = min(self._rule.lower, 0) - MIN_ZONE_OFFSET
        is_inside = nearest_delays >= min_delay
        row_times, first_delays = row_times[is_inside], nearest_delays[is_inside]
        event_times = row_times + first_delays
        is_known = event_times < self._end_time
        bin_starts = row_times // self._bin_size * self._bin_size
        matches, delays = BinCounter(), BinCounter()
        matches.add_times(event_times[is_known], self._bin_size)
        delays.add_times((event_times - bin_starts)[is_known], self._bin_size)
        is_shifted = ~is_inside & (nearest_delays >= -MAX_ZONE_DIFFERENCE)
        is_prompt = (first_delays >= self._rule.lower) & (first_delays <= MIN_ZONE_OFFSET)
        is_barely_early = is_shifted & (nearest_delays >= min_delay - MIN_ZONE_OFFSET)
        return EventTimes(
            bin_size=self._bin_size,
            rows=self._rows.encode_counts(),
            trained_rows=self._trained_rows.encode_counts(),
            keyless_rows=self._keyless_rows.encode_counts(),
            events=self._events.encode_counts(),
            matches=matches.encode_counts(),
            delays=delays.encode_counts(),
            shifted_row_count=int(np.count_nonzero(is_shifted)),
            prompt_row_count=int(np.count_nonzero(is_prompt)),
            barely_early_row_count=int(np.count_nonzero(is_barely_early)),
        )
