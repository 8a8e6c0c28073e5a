"""Collects the records of one stream in blocks, and appends their frames to the owners' parts."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from scatterfit.preparation.join.frequent_keys import Retention, group_frequent_keys
from scatterfit.preparation.join.messages import FrequentKeys, HourCounts, decode_frequent_keys
from scatterfit.preparation.join.record_kernels import (
    LOW_KEY_MASK,
    Records,
    allocate_records,
    assign_owners,
    encode_frames,
)
from scatterfit.preparation.join.time_kernels import count_hours
from scatterfit.preparation.keyed_exchange import PartBuffer

FRAME_RECORD_COUNT = 384
"""The mean records of a frame, whose headers then take 0.1 bytes per record."""
MIN_BLOCK_RECORD_COUNT = 1 << 14
MAX_BLOCK_RECORD_COUNT = 1 << 19


def count_block_records(owner_count: int) -> int:
    """Return the most records of a block, and so of a frame."""
    return min(
        max(FRAME_RECORD_COUNT * owner_count, MIN_BLOCK_RECORD_COUNT), MAX_BLOCK_RECORD_COUNT
    )


class RecordWriter:
    """Encodes one stream for all owners. The bytes do not depend on the sizes of the batches."""

    def __init__(self, buffers: Sequence[PartBuffer], retention: Retention) -> None:
        self._buffers = buffers
        self._retention = retention
        self._block = allocate_records(count_block_records(len(buffers)))
        self._block_size = 0
        self._frequent_key_count = 0
        self._starts: list[int] = []
        self._sizes = np.zeros(len(buffers), np.int64)
        self.record_counts = np.zeros(len(buffers), np.int64)
        self.frequent_keys = [bytearray() for _ in buffers]
        """Both have an item for each owner, like the fields of its `KeyPart`."""
        self.hour_counts: list[memoryview] = []

    def add_records(self, records: Records) -> None:
        capacity = len(self._block.times)
        while count := min(len(records.times), capacity - self._block_size):
            for column, values in zip(self._block, records, strict=True):
                column[self._block_size : self._block_size + count] = values[:count]
            records = records.select_rows(slice(count, None))
            self._block_size += count
            if self._block_size == capacity:
                self.write_block()

    def write_block(self) -> None:
        """Append the frames of the records that were added since the last call."""
        if not self._block_size:
            return
        records = self._block.select_rows(slice(self._block_size))
        self._block_size = 0
        first_hour, counts = count_hours(records.times)
        hours = np.flatnonzero(counts)
        self.hour_counts.append(HourCounts(first_hour + hours, counts[hours]).encode_counts())
        records = self._retain_frequent_keys(records)
        owners = assign_owners(records, len(self._buffers))
        data, offsets = encode_frames(records, owners, self.record_counts)
        self._starts = self._starts or [buffer.size for buffer in self._buffers]
        self._sizes += np.diff(offsets)
        view = data.data
        for buffer, (start, end) in zip(self._buffers, pairwise(offsets.tolist()), strict=True):
            buffer.append_bytes(view[start:end])

    def get_frame_range(self, owner_index: int) -> tuple[int, int]:
        """Return the offsets in an owner's part. No other stream may have written in between."""
        start = self._starts[owner_index] if self._starts else 0
        return start, start + int(self._sizes[owner_index])

    def list_retained_keys(self, min_count: float) -> list[tuple[int, int]]:
        """Return the two words of the keys with at least `min_count` retained records."""
        keys = decode_frequent_keys(b"".join(self.frequent_keys))
        _, first_rows, indices = np.unique(keys.high_keys, return_index=True, return_inverse=True)
        rows = first_rows[np.bincount(indices, keys.retained_counts) >= min_count]
        return list(zip(keys.high_keys[rows].tolist(), keys.low_keys[rows].tolist(), strict=True))

    def _retain_frequent_keys(self, records: Records) -> Records:
        """Return the records that are sent, and tell the owners how many others exist."""
        groups, first_rows = group_frequent_keys(records)
        if not len(first_rows):
            return records
        is_retained = self._retention.retain_records(records, groups, len(first_rows))
        firsts = records.select_rows(first_rows)
        keys = FrequentKeys(
            firsts.high_keys,
            firsts.low_keys & LOW_KEY_MASK,
            np.bincount(groups[is_retained], minlength=len(first_rows)),
            self._frequent_key_count + np.arange(len(first_rows)),
        )
        self._frequent_key_count += len(first_rows)
        owners = assign_owners(firsts, len(self._buffers))
        table = np.stack(keys, axis=1)
        for owner in np.unique(owners).tolist():
            self.frequent_keys[owner] += table[owners == owner].tobytes()
        return records.select_rows(np.flatnonzero(~is_retained))
