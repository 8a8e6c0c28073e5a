"""The cutoff of a stream of events, whose default is the exact 99.9th percentile of their times.

The counts per hour, which every owner receives, show the percentile's hour. The owners then report
only times of that hour.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.times import parse_instant
from scatterfit.preparation.join.messages import HourCounts
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers
from scatterfit.preparation.join.time_kernels import HOUR, HOUR_COUNT

EVENTS_PER_LATER_EVENT = 1000


class CutoffHour(NamedTuple):
    start_time: int
    """The start of the cutoff's hour, or the cutoff itself if `rank` is 0."""
    rank: int
    """The cutoff is the `rank`-th highest time in that hour."""

    def select_newest(self, times: Integers) -> Integers:
        """Return the `rank` highest of those `times` that are in the hour, in ascending order."""
        is_inside = (times // HOUR).clip(0, HOUR_COUNT - 1) == self.start_time // HOUR
        times = np.sort(times[is_inside & (times != MISSING_TIME)])
        return times[max(0, len(times) - self.rank) :]

    def find_cutoff(self, newest_times: Integers) -> int:
        """Return the cutoff, given the results of `select_newest` of all owners."""
        return int(self.select_newest(newest_times)[0]) if self.rank else self.start_time


def locate_cutoff(config: DataConfig, events: HourCounts) -> CutoffHour:
    """The newest of several events is never the default cutoff, because its clock may be wrong."""
    if config.label_cutoff is not None:
        return CutoffHour(parse_instant(config.label_cutoff), 0)
    if not (event_count := int(events.counts.sum())):
        return CutoffHour(0, 0)
    index = max(0, event_count - 1 - max(1, event_count // EVENTS_PER_LATER_EVENT))
    ends = np.cumsum(events.counts)
    hour_index = ends.searchsorted(index, side="right")
    return CutoffHour(int(events.hours[hour_index]) * HOUR, int(ends[hour_index]) - index)
