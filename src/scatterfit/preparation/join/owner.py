"""The second step of the join: an owner finds the duplicates and the labels of its keys."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.kernels.arrays import view_read_only
from scatterfit.preparation.join import owner_kernels
from scatterfit.preparation.join.cutoffs import locate_cutoff
from scatterfit.preparation.join.entries import (
    DUPLICATE_FLAG,
    FLAG_BIT_COUNT,
    TRAINING_FLAG,
    get_label_flag,
)
from scatterfit.preparation.join.messages import (
    KeyPart,
    LabelSummary,
    OwnerSummary,
    Reply,
    sum_hour_counts,
)
from scatterfit.preparation.join.owner_kernels import (
    EARLY_SHIFT,
    LABEL_SHIFT,
    MATCHED_SHIFT,
    WINDOW_SHIFT,
    Candidates,
    LabelRule,
    count_minutes,
)
from scatterfit.preparation.join.record_kernels import (
    ENTRY,
    LOW_KEY,
    MISSING_TIME,
    TIME,
    Integers,
    decode_records,
)
from scatterfit.preparation.join.source import count_sent_flags, get_late_flag
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.join.time_counts import EventTimeCounter

BLOCK_RECORD_COUNT = 1 << 14
RECORDS_PER_FILTER_WORD = 3
"""About 2% of the other rows are then candidates too."""
SAMPLED_DELAY_COUNT = 32
_MINUTE_COUNT = 61

_PART_DECODER = msgspec.msgpack.Decoder(KeyPart)


class Owner:
    """The task of one owner. It keeps no event, so a hot key takes only its encoded bytes."""

    def __init__(self, join: LabelJoin, config: DataConfig, parts: Sequence[Buffer]) -> None:
        self._config = config
        self._parts = list(map(_PART_DECODER.decode, parts))
        self._sent_flag_count = count_sent_flags(join)
        self._file_shift = join.file_shift + self._sent_flag_count
        self._first_new_entry = join.trained_file_count << self._file_shift
        self._arrival_times = np.array(
            [join.arrival_times.get(i, MISSING_TIME) for i in range(join.trained_file_count)],
            np.int64,
        )
        self._trained_end_time = join.trained_end_time
        self._late_flag = get_late_flag(join)
        self._stream_indices = {name: index for index, name in enumerate(join.events, 1)}
        self._rules = {name: _create_rule(config, name) for name in join.events}
        hour_counts = zip(*(part.event_hour_counts for part in self._parts), strict=True)
        hours = dict(zip(join.events, map(sum_hour_counts, hour_counts), strict=True))
        self._cutoff_hours = {name: locate_cutoff(config, hours[name]) for name in hours}
        self._time_counters = {
            name: EventTimeCounter(hours[name], self._rules[name], self._cutoff_hours[name])
            for name in hours
        }
        self._has_details = join.has_details
        self._record_counts = np.sum([part.record_counts for part in self._parts], axis=0).tolist()
        row_count = self._record_counts[0]
        self._candidates = Candidates(
            np.zeros(1 + sum(self._record_counts) // RECORDS_PER_FILTER_WORD, np.int64),
            np.zeros(1 + row_count + row_count // 4, np.uint32),
            np.empty((row_count, 4), np.int64),  # Only the used pages take memory.
        )
        self._closed_counts = {name: np.zeros(_MINUTE_COUNT, np.int64) for name in join.events}
        self._source_ends: list[int] = []
        self._training_count = 0

    def reply_to_sources(self, owner_index: int) -> list[bytes]:
        """Return a `Reply` for each source."""
        for stream_index in range(len(self._record_counts)):
            for records in self._iterate_records(stream_index, self._parts):
                owner_kernels.mark_keys(self._candidates.words, records)
        duplicates = self._find_duplicates()
        names = sorted(self._rules, key=self._config.conditional_labels.__contains__)
        labels = {name: self._match_events(name) for name in names}
        source = self._parts[owner_index].summary
        assert source is not None
        row_count = self._training_count - int(np.count_nonzero(duplicates & TRAINING_FLAG))
        counts = OwnerSummary(source, row_count, len(duplicates), labels)
        summary = counts.encode_summary(self._has_details)
        return [
            msgspec.msgpack.encode(
                Reply(entries.data, memoryview(summary * (index == owner_index)))
            )
            for index, entries in enumerate(self._split_entries(duplicates))
        ]

    def _iterate_records(self, stream_index: int, parts: list[KeyPart]) -> Iterator[Integers]:
        """Yield blocks of decoded records, which share their memory."""
        block = np.empty((min(BLOCK_RECORD_COUNT, self._record_counts[stream_index]), 4), np.int64)
        size = 0
        for part in parts:
            data = view_read_only(np.frombuffer(part.records[stream_index], np.uint8))
            previous = np.zeros(4, np.int64)
            offset = 0
            remaining_count = part.record_counts[stream_index]
            while count := min(remaining_count, len(block) - size):
                offset = decode_records(data, offset, previous, block[size : size + count])
                remaining_count -= count
                size = (size + count) % len(block)
                if not size:
                    yield block
        if size:
            yield block[:size]

    def _find_duplicates(self) -> Integers:
        """Fill the candidates' table, count the other rows, and return the duplicates' entries."""
        duplicates = [np.empty(0, np.int64)]
        count = end_position = 0
        for part in self._parts:
            for records in self._iterate_records(0, [part]):
                end_position = 1 + (int(records[-1, ENTRY]) >> self._sent_flag_count)
                self._training_count += int(np.count_nonzero(records[:, ENTRY] & TRAINING_FLAG))
                count, entries = owner_kernels.insert_rows(
                    self._candidates,
                    count,
                    records,
                    self._first_new_entry,
                    self._trained_end_time,
                    self._late_flag,
                    self._arrival_times,
                    self._file_shift,
                )
                duplicates.append(entries)
                for name, rule in self._rules.items():
                    is_trained = self._mark_trained_rows(records)
                    self._time_counters[name].add_rows(records, records[:, ENTRY] != 0, is_trained)
                    if not rule.event_condition:
                        self._count_closed_rows(name, records, self._closed_counts[name])
            self._source_ends.append(end_position)
        self._candidates = self._candidates._replace(records=self._candidates.records[:count])
        return np.concatenate(duplicates)

    def _mark_trained_rows(self, records: Integers) -> NDArray[np.bool_]:
        entries = records[:, ENTRY]
        is_listed = (entries < self._first_new_entry) & (records[:, TIME] < self._trained_end_time)
        return np.asarray(is_listed & (entries & (self._late_flag | TRAINING_FLAG) == 0))

    def _count_closed_rows(self, name: str, records: Integers, counts: Integers) -> Integers:
        rule = self._rules[name]
        start_time = self._cutoff_hours[name].start_time - rule.upper
        count_minutes(records, TRAINING_FLAG | rule.column_condition, start_time, counts)
        return counts

    def _match_events(self, name: str) -> LabelSummary:
        rule = self._rules[name]
        cutoff_hour = self._cutoff_hours[name]
        labelling_count = 0
        delays: list[int] = []
        newest_times = np.empty(0, np.int64)
        rows = self._candidates.records
        nearest_delays = np.full(len(rows), -MISSING_TIME)
        time_counter = self._time_counters[name]
        time_counter.add_rows(rows, slice(None), self._mark_trained_rows(rows))
        for events in self._iterate_records(self._stream_indices[name], self._parts):
            count, first_delays = owner_kernels.match_events(
                self._candidates, rule, events, nearest_delays
            )
            time_counter.add_events(events)
            labelling_count += count
            delays += first_delays[: SAMPLED_DELAY_COUNT - len(delays)].tolist()
            newest_times = cutoff_hour.select_newest(np.append(newest_times, events[:, TIME]))
        flags = rows[:, LOW_KEY].copy()

        def count_rows(flag: int, counts: Integers) -> list[int]:
            selected = rows.take(np.flatnonzero(flags >> LABEL_SHIFT & flag == flag), axis=0)
            return list(map(int, self._count_closed_rows(name, selected, counts)))

        early_flag = rule.flag << EARLY_SHIFT
        window_flag = rule.flag << WINDOW_SHIFT
        return LabelSummary(
            event_count=self._record_counts[self._stream_indices[name]],
            labelling_event_count=labelling_count,
            matched_row_count=int(np.count_nonzero(flags & rule.flag << MATCHED_SHIFT)),
            window_row_count=int(np.count_nonzero(flags & window_flag)),
            early_row_count=int(np.count_nonzero(flags & (early_flag | window_flag) == early_flag)),
            sampled_delays=delays,
            newest_times=newest_times.data,
            closed_row_counts=count_rows(rule.event_condition, self._closed_counts[name]),
            closed_positive_counts=count_rows(rule.flag, np.zeros(_MINUTE_COUNT, np.int64)),
            times=time_counter.summarize_times(rows[:, TIME], nearest_delays),
        )

    def _split_entries(self, duplicates: Integers) -> list[Integers]:
        """Return each source's entries that have any flag."""
        rows = self._candidates.records
        flags = rows[:, LOW_KEY] >> LABEL_SHIFT
        indices = np.flatnonzero(flags)
        entries = np.append(rows[indices, ENTRY], duplicates)
        entries >>= self._sent_flag_count
        entries <<= FLAG_BIT_COUNT
        entries[: len(indices)] |= flags[indices]
        entries[len(indices) :] |= DUPLICATE_FLAG
        entries.sort()
        ends = np.array(self._source_ends[:-1], np.int64) << FLAG_BIT_COUNT
        return np.split(entries, entries.searchsorted(ends))


def _create_rule(config: DataConfig, name: str) -> LabelRule:
    flags = {label: get_label_flag(index) for index, label in enumerate(config.label_names)}
    condition = config.conditional_labels.get(name)
    condition_flag = 0 if condition is None else flags[condition]
    conditions = (condition_flag, 0) if condition in config.events else (0, condition_flag)
    return LabelRule(flags[name], *config.events[name].window_microseconds, *conditions)
