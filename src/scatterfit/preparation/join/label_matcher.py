"""Matches one stream of events with an owner's rows, and counts what the result and checks need."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.preparation.join.cutoffs import locate_cutoff
from scatterfit.preparation.join.entries import TRAINING_FLAG, get_label_flag
from scatterfit.preparation.join.messages import HourCounts, LabelSummary
from scatterfit.preparation.join.owner_kernels import (
    EARLY_SHIFT,
    ENTRY,
    LABEL_SHIFT,
    LOW_KEY,
    MATCHED_SHIFT,
    TIME,
    WINDOW_SHIFT,
    Candidates,
    LabelRule,
    match_events,
)
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers, Records
from scatterfit.preparation.join.time_counts import EventTimeCounter
from scatterfit.preparation.join.time_kernels import count_minutes

SAMPLED_DELAY_COUNT = 32
_MINUTE_COUNT = 61


class LabelMatcher:
    """Accumulates one `LabelSummary` over the passes of an owner."""

    def __init__(self, config: DataConfig, name: str, event_hours: HourCounts) -> None:
        self.rule = _create_rule(config, name)
        self._cutoff_hour = locate_cutoff(config, event_hours)
        self.time_counter = EventTimeCounter(event_hours, self.rule, self._cutoff_hour)
        self._event_count = 0
        self._labelling_count = 0
        self._matched_count = 0
        self._window_count = 0
        self._early_count = 0
        self._delays: list[int] = []
        self._newest_times = np.empty(0, np.int64)
        self._closed_counts = np.zeros(_MINUTE_COUNT, np.int64)
        self._positive_counts = np.zeros(_MINUTE_COUNT, np.int64)

    def count_events(self, events: Records) -> None:
        self._event_count += len(events.times)
        self.time_counter.add_events(events.times[(events.high_keys | events.low_keys) != 0])
        times = np.append(self._newest_times, events.times)
        self._newest_times = self._cutoff_hour.select_newest(times)

    def count_unmatched_rows(self, times: Integers, entries: Integers) -> None:
        """Count rows that have no event in any stream."""
        if not self.rule.event_condition:
            self._count_closed_rows(times, entries, self._closed_counts)

    def match_candidates(self, candidates: Candidates, blocks: Iterable[Records]) -> None:
        """Set this label's flags in `candidates`, which already have those of its condition."""
        rule = self.rule
        rows = candidates.rows
        nearest_delays = np.full(len(rows), -MISSING_TIME)
        for events in blocks:
            count, first_delays = match_events(candidates, rule, events, nearest_delays)
            self._labelling_count += count
            self._delays += first_delays[: SAMPLED_DELAY_COUNT - len(self._delays)].tolist()
        self.time_counter.add_matches(rows[:, TIME], nearest_delays)
        flags = rows[:, LOW_KEY].copy()
        early_flag = rule.flag << EARLY_SHIFT
        window_flag = rule.flag << WINDOW_SHIFT
        self._matched_count += int(np.count_nonzero(flags & rule.flag << MATCHED_SHIFT))
        self._window_count += int(np.count_nonzero(flags & window_flag))
        self._early_count += int(np.count_nonzero(flags & (early_flag | window_flag) == early_flag))
        for flag, counts in (
            (rule.event_condition, self._closed_counts),
            (rule.flag, self._positive_counts),
        ):
            indices = np.flatnonzero(flags >> LABEL_SHIFT & flag == flag)
            self._count_closed_rows(rows[indices, TIME], rows[indices, ENTRY], counts)

    def meets_condition(self, rows: Integers) -> NDArray[np.bool_]:
        """Return for some of `Candidates.rows` whether an event can give them this label."""
        unmet = self.rule.event_condition & ~(rows[:, LOW_KEY] >> LABEL_SHIFT)
        return np.asarray((unmet | self.rule.column_condition & ~rows[:, ENTRY]) == 0)

    def summarize_label(self) -> LabelSummary:
        return LabelSummary(
            event_count=self._event_count,
            labelling_event_count=self._labelling_count,
            matched_row_count=self._matched_count,
            window_row_count=self._window_count,
            early_row_count=self._early_count,
            sampled_delays=self._delays,
            newest_times=self._newest_times.data,
            closed_row_counts=self._closed_counts.tolist(),
            closed_positive_counts=self._positive_counts.tolist(),
            times=self.time_counter.summarize_times(),
            cutoff_hour=self._cutoff_hour,
        )

    def _count_closed_rows(self, times: Integers, entries: Integers, counts: Integers) -> None:
        start_time = self._cutoff_hour.start_time - self.rule.upper
        mask = TRAINING_FLAG | self.rule.column_condition
        count_minutes(times, entries, mask, start_time, counts)


def _create_rule(config: DataConfig, name: str) -> LabelRule:
    flags = {label: get_label_flag(index) for index, label in enumerate(config.label_names)}
    condition = config.conditional_labels.get(name)
    condition_flag = 0 if condition is None else flags[condition]
    conditions = (condition_flag, 0) if condition in config.events else (0, condition_flag)
    return LabelRule(flags[name], *config.events[name].window_microseconds, *conditions)
