"""The label join as a `KeyedExchange`, on batches of hashed keys."""

from typing import NamedTuple

import numpy as np

from benchmarks.label_join.kernels import (
    POSITION_BITS,
    POSITION_MASK,
    STREAM_COUNT,
    compute_flags,
    create_records,
    partition_records,
)
from scatterfit.data.keyed_exchange import Answer

HOT_PART_FACTOR = 1.5
"""A source combines the events for an owner that gets this many times the mean."""


class KeyBatch(NamedTuple):
    hashes: np.ndarray
    """Shape (count, 2), int64. Only the low 32 bits of the second column count."""
    times: np.ndarray
    stream: int


class LabelJoin:
    """An answer lists `position << 8 | flags` for each row of a source that has any flag."""

    def __init__(self, shard_count, windows):
        self._shard_count = shard_count
        self._windows = np.array(windows, np.int64)

    def split_rows(self, source_index, batches):
        blocks = [np.empty((0, 3), np.int64)]
        position = 0
        for hashes, times, stream in batches:
            blocks.append(np.empty((len(times), 3), np.int64))
            create_records(hashes, times, stream, position, blocks[-1])
            position += 0 if stream else len(times)
        records, offsets = partition_records(np.concatenate(blocks), self._shard_count)
        max_count = HOT_PART_FACTOR * len(records) / self._shard_count
        parts = np.split(records, offsets[1:-1])
        return [self._combine_events(part) if len(part) > max_count else part for part in parts]

    def reply_to_sources(self, owner_index, parts):
        records = np.frombuffer(b"".join(parts), np.int64).reshape(-1, 3)
        table = np.full(2 << len(records).bit_length(), -1, np.int32)
        flags, unmatched_counts = compute_flags(records, self._windows, table)
        indices = np.flatnonzero(flags)
        entries = (records[indices, 2] & POSITION_MASK) << 8 | flags[indices]
        ends = np.cumsum([len(part) // (3 * records.itemsize) for part in parts])
        replies = np.split(entries, np.searchsorted(indices, ends[:-1]))
        replies[owner_index] = np.concatenate([unmatched_counts, replies[owner_index]])
        return replies

    def combine_replies(self, source_index, replies):
        """The summary has the unmatched events that the same shard has counted as an owner."""
        arrays = [np.frombuffer(reply, np.int64) for reply in replies]
        unmatched_counts, arrays[source_index] = np.split(arrays[source_index], [STREAM_COUNT])
        return Answer(unmatched_counts, np.sort(np.concatenate(arrays)))

    def _combine_events(self, records):
        """Keep a key's first and last event in each interval of its window's length.

        A window covers the start or the end of each interval that it meets, so no label changes.
        The first event counts for those between, so a hot key's unmatched count is approximate.
        """
        streams = (records[:, 2] >> POSITION_BITS) % STREAM_COUNT
        events = records[streams > 0]
        if not len(events):
            return records
        lengths = np.diff(self._windows)[streams[streams > 0] - 1, 0] + 1
        keys = np.stack([events[:, 1] // lengths, events[:, 2] >> POSITION_BITS, events[:, 0]])
        order = np.lexsort([events[:, 1], *keys])
        starts = np.flatnonzero(np.append(True, np.diff(keys[:, order]).any(axis=0)))
        ends = np.append(starts[1:], len(events))
        first = events[order[starts]]
        first[:, 2] += np.maximum(ends - starts - 2, 0)
        last = events[order[ends[ends - starts > 1] - 1]]
        return np.concatenate([records[streams == 0], first, last])
