"""The kernels of the label join. A record is three 64-bit words.

They are the high 64 bits of the key's hash, the time, and 32 further bits of the hash above a tag.
The tag has the stream, of which 0 is the rows, above a row's position or a number of events.
"""

import numpy as np

from scatterfit.kernels.decorators import inline_kernel, kernel

POSITION_BITS = 29
POSITION_MASK = (1 << POSITION_BITS) - 1
STREAM_COUNT = 8
DUPLICATE_FLAG = 1
"""Bit `n` of a row's flags is the label of stream `n`."""


@inline_kernel
def _get_stream(records, index):
    return (records[index, 2] >> POSITION_BITS) % STREAM_COUNT


@inline_kernel
def _get_owner(high_hash, owner_count):
    return ((high_hash >> 32) & 0xFFFFFFFF) * owner_count >> 32


@kernel
def create_records(hashes, times, stream, first_position, records):
    for index in range(len(times)):
        tag = (stream << POSITION_BITS) + (1 if stream else first_position + index)
        records[index, 0] = hashes[index, 0]
        records[index, 1] = times[index]
        records[index, 2] = hashes[index, 1] << 32 | tag


@kernel
def partition_records(records, owner_count):
    """Return the records in stable order of their owners, and the offset of each owner."""
    offsets = np.zeros(owner_count + 1, np.int64)
    for index in range(len(records)):
        offsets[_get_owner(records[index, 0], owner_count) + 1] += 1
    offsets = np.cumsum(offsets)
    ends = offsets.copy()
    result = np.empty_like(records)
    for index in range(len(records)):
        owner = _get_owner(records[index, 0], owner_count)
        for word in range(3):
            result[ends[owner], word] = records[index, word]
        ends[owner] += 1
    return result, offsets


@inline_kernel
def _find_slot(table, records, index):
    """Return the slot that has a row with the key of record `index`, or else a free one."""
    slot = records[index, 0] & (len(table) - 1)
    while table[slot] >= 0:
        other = table[slot]
        low_difference = (records[other, 2] ^ records[index, 2]) >> 32
        if records[other, 0] == records[index, 0] and low_difference == 0:
            break
        slot = (slot + 1) & (len(table) - 1)
    return slot


@kernel
def compute_flags(records, windows, table):
    """Return the flags of each record, and each stream's number of events that label no row.

    `table` is filled with -1. Its length is a power of two above the number of records.
    """
    flags = np.zeros(len(records), np.uint8)
    for index in range(len(records)):
        if _get_stream(records, index) == 0:
            slot = _find_slot(table, records, index)
            other = table[slot]
            if other >= 0 and records[other, 1] <= records[index, 1]:
                flags[index] = DUPLICATE_FLAG
                continue
            if other >= 0:
                flags[other] = DUPLICATE_FLAG
            table[slot] = index
    unmatched_counts = np.zeros(STREAM_COUNT, np.int64)
    for index in range(len(records)):
        stream = _get_stream(records, index)
        if stream > 0:
            row = table[_find_slot(table, records, index)]
            delay = records[index, 1] - records[row, 1]
            if row >= 0 and windows[stream - 1, 0] <= delay <= windows[stream - 1, 1]:
                flags[row] |= 1 << stream
            else:
                unmatched_counts[stream] += records[index, 2] & POSITION_MASK
    return flags, unmatched_counts
