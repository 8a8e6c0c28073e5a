"""The second step of the join: an owner finds the duplicates and the labels of its keys.

The records stay encoded, and are decoded once for each pass over them. Two passes over the keys
select the candidates. Each further pass puts a bounded number of those into a table and matches the
events, so the task's memory does not depend on how many rows have duplicates or events.
"""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.kernels.arrays import Bytes, view_read_only
from scatterfit.preparation.join import owner_kernels
from scatterfit.preparation.join.delays import encode_delays, measure_delays
from scatterfit.preparation.join.entries import DUPLICATE_FLAG, FLAG_BIT_COUNT, TRAINING_FLAG
from scatterfit.preparation.join.integer_codes import encode_integers
from scatterfit.preparation.join.label_matcher import LabelMatcher
from scatterfit.preparation.join.messages import (
    OwnerSummary,
    Reply,
    decode_frequent_keys,
    decode_trailer,
    sum_hour_counts,
)
from scatterfit.preparation.join.owner_kernels import (
    ENTRY,
    HIGH_KEY,
    LABEL_SHIFT,
    LOW_KEY,
    TAG_COUNT,
    TIME,
    Candidates,
    ChainRule,
)
from scatterfit.preparation.join.record_kernels import (
    MISSING_TIME,
    Integers,
    Records,
    allocate_records,
    decode_frames,
)
from scatterfit.preparation.join.record_writer import count_block_records
from scatterfit.preparation.join.source import count_sent_flags, get_late_flag
from scatterfit.preparation.join.spec import LabelJoin

BLOCK_RECORD_COUNT = 1 << 14
RECORDS_PER_FILTER_WORD = 3
"""About 2% of the other rows are then candidates too."""
RECORDS_PER_CANDIDATE = 16
"""A pass takes at most this share of the records. Each needs about 80 bytes while it is matched."""
MIN_PASS_ROW_COUNT = 1 << 18


class Owner:
    """The task of one owner."""

    def __init__(self, join: LabelJoin, config: DataConfig, parts: Sequence[Buffer]) -> None:
        self._frames = [view_read_only(np.frombuffer(part, np.uint8)) for part in parts]
        self._parts = list(map(decode_trailer, parts))
        self._record_counts = np.sum([part.record_counts for part in self._parts], axis=0).tolist()
        max_frame_count = min(count_block_records(len(parts)), max(self._record_counts))
        self._block = allocate_records(BLOCK_RECORD_COUNT + max_frame_count)
        self._sent_flag_count = count_sent_flags(join)
        self._chain_rule = _create_chain_rule(join)
        hour_counts = zip(*(part.event_hour_counts for part in self._parts), strict=True)
        self._matchers = {
            name: LabelMatcher(config, name, sum_hour_counts(counts))
            for name, counts in zip(join.events, hour_counts, strict=True)
        }
        self._delayed_indices = {
            self._matchers[name]: config.label_names.index(name) for name in join.delayed_labels
        }
        self._source_ends = [0] * len(parts)
        self._entries: list[list[memoryview]] = [[] for _ in parts]
        self._delays: list[list[memoryview]] = [[] for _ in parts]
        self._row_times = [[bytearray() for _ in join.events] for _ in parts]
        """The fields of each source's `Reply`."""
        self._training_count = 0
        self._duplicate_count = 0
        self._keyless_count = 0
        self._most_frequent_key = (0, 0, 0)

    def reply_to_sources(self, owner_index: int) -> list[bytes]:
        """Return a `Reply` for each source."""
        tags, tag_counts = self._tag_candidates()
        max_count = max(MIN_PASS_ROW_COUNT, sum(self._record_counts) // RECORDS_PER_CANDIDATE)
        for tag_range in _group_tags(tag_counts, max_count):
            self._join_candidates(tags, tag_range, int(tag_counts[slice(*tag_range)].sum()))
        for stream_index, matcher in enumerate(self._matchers.values(), 1):
            for events in self._iterate_records(stream_index):
                matcher.count_events(events)
        summary = msgspec.msgpack.encode(self._summarize_counts(owner_index))
        return [
            msgspec.msgpack.encode(
                Reply(
                    entries,
                    [memoryview(times) for times in self._row_times[index]],
                    memoryview(summary if index == owner_index else b""),
                    self._delays[index],
                )
            )
            for index, entries in enumerate(self._entries)
        ]

    def _iterate_records(self, stream_index: int, has_values: bool = True) -> Iterator[Records]:
        """Yield blocks of decoded records in the order of their sources. They share memory."""
        size = 0
        for source_index, (data, part) in enumerate(zip(self._frames, self._parts, strict=True)):
            offset, end = part.frame_ranges[stream_index]
            while offset < end:
                free = self._block.select_rows(slice(size, None))
                min_count = BLOCK_RECORD_COUNT - size
                offset, count = decode_frames(data, offset, end, min_count, free, has_values)
                size += count
                if has_values and not stream_index:
                    last_position = int(free.entries[count - 1]) >> self._sent_flag_count
                    self._source_ends[source_index] = last_position + 1
                if size >= BLOCK_RECORD_COUNT:
                    yield self._block.select_rows(slice(size))
                    size = 0
        if size:
            yield self._block.select_rows(slice(size))

    def _iterate_rows(self, tags: Bytes, has_values: bool) -> Iterator[tuple[Records, Bytes]]:
        """Yield each block of rows with its part of `tags`."""
        for records in self._iterate_records(0, has_values):
            yield records, tags[: len(records.times)]
            tags = tags[len(records.times) :]

    def _tag_candidates(self) -> tuple[Bytes, Integers]:
        """Return the tag of each row, and the number of candidates with each tag."""
        words = np.zeros(1 + sum(self._record_counts) // RECORDS_PER_FILTER_WORD, np.int64)
        for stream_index in range(len(self._record_counts)):
            for records in self._iterate_records(stream_index, has_values=False):
                owner_kernels.mark_keys(words, records.high_keys, records.low_keys)
        # A row whose only duplicates were retained must be a candidate, so that they are counted.
        keys = decode_frequent_keys(b"".join(part.frequent_keys[0] for part in self._parts))
        owner_kernels.mark_keys(words, keys.high_keys, keys.low_keys)
        tags = np.empty(self._record_counts[0], np.uint8)
        tag_counts = np.zeros(1 + TAG_COUNT, np.int64)
        for records, block_tags in self._iterate_rows(tags, has_values=False):
            owner_kernels.tag_candidates(words, records, block_tags, tag_counts)
        return tags, tag_counts

    def _join_candidates(self, tags: Bytes, tag_range: tuple[int, int], max_count: int) -> None:
        """Run the pass of the `max_count` rows with a tag in `tag_range`."""
        candidates, duplicates = self._find_duplicates(tags, tag_range, max_count)
        self._duplicate_count += len(duplicates)
        self._training_count -= int(np.count_nonzero(duplicates & TRAINING_FLAG))
        self._update_most_frequent_key(candidates)
        rows = candidates.rows
        self._count_times(rows[:, TIME].copy(), rows[:, ENTRY], np.empty(0, np.int64))
        matchers = list(enumerate(self._matchers.values(), 1))
        # A label's condition is matched before it.
        for stream_index, matcher in sorted(matchers, key=lambda m: m[1].rule.event_condition):
            matcher.match_candidates(candidates, self._iterate_records(stream_index))
            self._add_row_times(candidates, stream_index, matcher)
            if matcher in self._delayed_indices:
                self._add_delays(candidates, stream_index, matcher)
        self._add_entries(rows, duplicates)

    def _find_duplicates(
        self, tags: Bytes, tag_range: tuple[int, int], max_count: int
    ) -> tuple[Candidates, Integers]:
        """Return the table of a pass, and the entries of its duplicates."""
        candidates = Candidates(
            np.zeros(1 + 2 * max_count, np.uint32),
            np.empty((max_count, 4), np.int64),
            np.empty(max_count, np.int64),
        )
        duplicates = [np.empty(0, np.int64)]
        count = 0
        for records, block_tags in self._iterate_rows(tags, has_values=True):
            count, entries = owner_kernels.insert_rows(
                candidates, count, records, block_tags, tag_range, self._chain_rule
            )
            duplicates.append(entries)
            if tag_range[0] == 1:
                self._count_other_rows(records, block_tags)
        slots, rows, copy_counts = candidates
        return Candidates(slots, rows[:count], copy_counts[:count]), np.concatenate(duplicates)

    def _count_other_rows(self, records: Records, tags: Bytes) -> None:
        """Count the rows that are no candidates. Overwrites the times and entries of the others."""
        high_keys, low_keys, times, entries = records
        self._training_count += int(np.count_nonzero(entries & TRAINING_FLAG))
        keyless_rows = np.flatnonzero((high_keys | low_keys) == 0)
        self._keyless_count += len(keyless_rows)
        candidate_rows = np.flatnonzero(tags != 0)
        times[candidate_rows] = MISSING_TIME
        entries[candidate_rows] = 0
        self._count_times(times, entries, times[keyless_rows])
        for matcher in self._matchers.values():
            matcher.count_unmatched_rows(times, entries)

    def _count_times(self, times: Integers, entries: Integers, keyless_times: Integers) -> None:
        rule = self._chain_rule
        trained_times = times[:0]
        if rule.first_new_entry:
            is_listed = (entries < rule.first_new_entry) & (times < rule.trained_end_time)
            trained_times = times[is_listed & (entries & (rule.late_flag | TRAINING_FLAG) == 0)]
        for matcher in self._matchers.values():
            matcher.time_counter.add_rows(times, trained_times, keyless_times)

    def _update_most_frequent_key(self, candidates: Candidates) -> None:
        keys = decode_frequent_keys(b"".join(part.frequent_keys[0] for part in self._parts))
        indices = owner_kernels.find_rows(candidates, keys.high_keys, keys.low_keys)
        counts = candidates.copy_counts
        np.add.at(counts, indices[indices >= 0], keys.retained_counts[indices >= 0])
        if len(counts):
            tied_rows = np.flatnonzero(counts == counts.max())
            index = tied_rows[candidates.rows[tied_rows, HIGH_KEY].argmax()]
            high_key, low_key = candidates.rows[index, [HIGH_KEY, LOW_KEY]].tolist()
            key = (int(counts[index]), high_key, low_key)
            self._most_frequent_key = max(self._most_frequent_key, key)

    def _add_row_times(
        self, candidates: Candidates, stream_index: int, matcher: LabelMatcher
    ) -> None:
        """Tell the sources which row their retained events can label."""
        for part, row_times in zip(self._parts, self._row_times, strict=True):
            if not part.frequent_keys[stream_index]:
                continue
            keys = decode_frequent_keys(part.frequent_keys[stream_index])
            indices = owner_kernels.find_rows(candidates, keys.high_keys, keys.low_keys)
            rows = candidates.rows[indices[indices >= 0]]
            pairs = np.stack([keys.indices[indices >= 0], rows[:, TIME]], axis=1)
            row_times[stream_index - 1] += pairs[matcher.meets_condition(rows)].tobytes()

    def _add_delays(self, candidates: Candidates, stream_index: int, matcher: LabelMatcher) -> None:
        """Give each source the delays of its positive rows."""
        rows, delays = measure_delays(candidates, matcher.rule, self._iterate_records(stream_index))
        positions = candidates.rows[rows, ENTRY] >> self._sent_flag_count
        ends = np.maximum.accumulate(np.array(self._source_ends[:-1], np.int64))
        parts = encode_delays(positions, self._delayed_indices[matcher], delays, ends)
        for encoded, part in zip(self._delays, parts, strict=True):
            encoded.append(part)

    def _add_entries(self, rows: Integers, duplicates: Integers) -> None:
        """Give each source its entries that have any flag."""
        flags = rows[:, LOW_KEY] >> LABEL_SHIFT
        indices = np.flatnonzero(flags != 0)
        entries = np.append(rows[indices, ENTRY], duplicates)
        entries >>= self._sent_flag_count
        entries <<= FLAG_BIT_COUNT
        entries[: len(indices)] |= flags[indices]
        entries[len(indices) :] |= DUPLICATE_FLAG
        entries.sort()
        ends = np.maximum.accumulate(np.array(self._source_ends[:-1], np.int64)) << FLAG_BIT_COUNT
        parts = np.split(entries, entries.searchsorted(ends))
        for encoded, part in zip(self._entries, parts, strict=True):
            encoded.append(encode_integers(part))

    def _summarize_counts(self, owner_index: int) -> OwnerSummary:
        """The summary also covers the duplicates that the source with `owner_index` retains."""
        source = self._parts[owner_index].summary
        assert source is not None
        return OwnerSummary(
            source=source,
            row_count=self._training_count,
            duplicate_row_count=self._duplicate_count + source.retained_row_count,
            labels={name: matcher.summarize_label() for name, matcher in self._matchers.items()},
            record_count=self._record_counts[0] + source.retained_row_count,
            keyless_row_count=self._keyless_count,
            most_frequent_key=self._most_frequent_key,
        )


def _group_tags(tag_counts: Integers, max_count: int) -> Iterator[tuple[int, int]]:
    """Yield at least one half-open range of tags, each with at most about `max_count` rows."""
    start = 1
    for tag in range(2, 1 + TAG_COUNT):
        if tag_counts[start : tag + 1].sum() > max_count:
            yield start, tag
            start = tag
    yield start, 1 + TAG_COUNT


def _create_chain_rule(join: LabelJoin) -> ChainRule:
    file_shift = join.file_shift + count_sent_flags(join)
    times = [join.arrival_times.get(i, MISSING_TIME) for i in range(join.trained_file_count)]
    return ChainRule(
        first_new_entry=join.trained_file_count << file_shift,
        trained_end_time=join.trained_end_time,
        late_flag=get_late_flag(join),
        arrival_times=np.array(times, np.int64),
        file_shift=file_shift,
    )
