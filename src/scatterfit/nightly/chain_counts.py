"""The exact row counts in a chain's record, and what they show about rewritten files."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.row_counts import (
    MAX_KEY_COUNT,
    HashSample,
    RowCount,
    RowCounts,
    merge_counts,
    merge_samples,
)
from scatterfit.data.order.intervals import ALL_TIMES, Intervals, subtract_intervals
from scatterfit.data.order.times import MAX_TIME, merge_intervals


class ChainCounts(msgspec.Struct, frozen=True):
    """The rows that the runs of a chain have read."""

    selection_digest: str = ""
    """Of the last filter and the definition of the time. Earlier releases have no `time_digest`."""
    hours: dict[int, RowCount] = {}
    files: tuple[RowCount, ...] = ()
    """What the last runs have read of each of their files."""
    uncounted_times: Intervals = ALL_TIMES
    """The times at which `hours` lacks trained rows."""
    time_digest: str = ""
    """Of the definition of the time, without which counts are not comparable."""
    value_digest: str = ""
    """Of how the last run has hashed its features."""
    rehashed_times: Intervals = ()
    """The times whose value checksums come from other features or bins, and cannot be compared."""
    samples: dict[int, HashSample] = {}
    """By day, of the rows that were hashed as `value_digest` describes."""
    time_samples: dict[int, HashSample] = {}
    """By day, of the rows' times, which no change of the features or their values alters."""

    def adopt_value_digest(self, digest: str) -> "ChainCounts":
        """Prepare for the counts of a run that hashes its features as `digest` describes."""
        is_changed = self.value_digest not in ("", digest)
        times = merge_intervals(
            self.rehashed_times, convert_hours(self.hours if is_changed else ())
        )
        samples = {} if is_changed else self.samples
        return replace(self, value_digest=digest, rehashed_times=times, samples=samples)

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
        return replace(
            self,
            hours=hours,
            files=files,
            uncounted_times=uncounted_times,
            samples=merge_samples([self.samples, counts.samples]),
            time_samples=merge_samples([self.time_samples, counts.time_samples]),
        )

    def remove_old_counts(self, end_time: float, file_count: int) -> "ChainCounts":
        """Keep only the hours that end after `end_time`, and the last `file_count` files."""
        first_hour = end_time // MICROSECONDS_PER_HOUR
        if first_hour <= min(self.hours, default=first_hour):
            return self
        hours = {hour: count for hour, count in self.hours.items() if hour >= first_hour}
        dropped_times = [(-MAX_TIME, first_hour * MICROSECONDS_PER_HOUR)]
        uncounted_times = merge_intervals(self.uncounted_times, dropped_times)
        return replace(
            self,
            hours=hours,
            files=self.files[-file_count:],
            uncounted_times=uncounted_times,
            rehashed_times=subtract_intervals(self.rehashed_times, tuple(dropped_times)),
            samples={day: part for day, part in self.samples.items() if 24 * day >= first_hour},
            time_samples={d: part for d, part in self.time_samples.items() if 24 * d >= first_hour},
        )

    def get_complete_sample(self, day: int, is_of_times: bool = False) -> HashSample | None:
        """Return the sample of `day` if it was drawn from all counted rows of that day."""
        hours = range(24 * day, 24 * (day + 1))
        row_count = sum(self.hours.get(hour, RowCount()).row_count for hour in hours)
        sample = (self.time_samples if is_of_times else self.samples).get(day)
        return sample if sample and sample.row_count >= row_count else None


def convert_hours(hours: Iterable[int]) -> Intervals:
    """Return the times of `hours`."""
    length = MICROSECONDS_PER_HOUR
    return merge_intervals((hour * length, (hour + 1) * length) for hour in hours)


def widen_to_hours(times: Intervals, length: int = MICROSECONDS_PER_HOUR) -> Intervals:
    """Return the times of the hours, or periods of `length`, that overlap with `times`."""
    return merge_intervals(
        (max(-MAX_TIME, start - start % length), min(MAX_TIME, end + -end % length))
        for start, end in times
    )
