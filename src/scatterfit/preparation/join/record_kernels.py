"""The records that a source sends to an owner, and the entries of an answer.

A source encodes a block of records at a time, as one *frame* for each owner. A frame has 80 bits of
each key's hash, then the times and then the entries as `integer_codes`, which makes about 13 bytes
per record. 32 other bits of the hash select the owner.
"""

from typing import NamedTuple

import numpy as np
from numpy import int64, uint64

from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_uint32, load_word, store_word
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT
from scatterfit.preparation.join.integer_codes import (
    COLUMN_HEADER_SIZE,
    MAX_VALUE_SIZE,
    PADDING_SIZE,
    read_column,
    write_column,
)
from scatterfit.preparation.join.integer_codes import Integers as Integers

MISSING_TIME = 2**63 - 1
LOW_KEY_MASK = 0xFFFF

_KEY_SIZE = 10
_FRAME_HEADER_SIZE = 8
"""The record count and the size of the frame, with 4 bytes each."""


class Records(NamedTuple):
    """The columns of some records."""

    high_keys: Integers
    low_keys: Integers
    """An owner has only the bits of `LOW_KEY_MASK`. Both words of a missing key are 0."""
    times: Integers
    entries: Integers

    def select_rows(self, rows: slice | Integers) -> "Records":
        return Records(*(column[rows] for column in self))


def allocate_records(count: int) -> Records:
    return Records(*np.empty((len(Records._fields), count), int64))


@inline_kernel
def _scale_bits(bits: uint64, owner_count: int) -> uint64:
    return (bits >> uint64(32)) * uint64(owner_count) >> uint64(32)


@kernel
def assign_owners(records: Records, owner_count: int) -> Indices:
    """Return the owner of each record. Those without a key are spread over all owners."""
    high_keys, low_keys, times, entries = records
    owners = np.empty(len(times), np.uint32)
    for row in range(len(times)):
        owners[row] = _scale_bits(uint64(low_keys[row]), owner_count)
    for row in range(len(times)):
        if not high_keys[row] | low_keys[row]:
            bits = mix_bits(mix_bits(uint64(times[row] + entries[row])) + uint64(row))
            owners[row] = _scale_bits(bits, owner_count)
    return owners


@kernel
def encode_frames(records: Records, owners: Indices, counts: Integers) -> tuple[Bytes, Integers]:
    """Return the frames of all owners, and their offsets. Adds to the owners' record `counts`."""
    high_keys, low_keys, times, entries = records
    ends = np.zeros(len(counts), int64)
    for row in range(len(owners)):
        ends[owners[row]] += 1
    counts += ends
    column = np.empty(ends.max(), int64)
    ends = np.cumsum(ends) - ends
    order = np.empty(len(owners), np.uint32)
    for row in range(len(owners)):
        order[uint64(ends[owners[row]])] = row
        ends[owners[row]] += 1

    size = (_FRAME_HEADER_SIZE + 2 * COLUMN_HEADER_SIZE) * len(counts) + PADDING_SIZE
    output = np.empty(size + (_KEY_SIZE + 2 * MAX_VALUE_SIZE) * len(owners), np.uint8)
    base = int(int64(output.ctypes.data))
    offsets = np.zeros(1 + len(counts), int64)
    for owner in range(len(counts)):
        rows = order[ends[owner - 1] if owner else 0 : ends[owner]]
        start = address = base + offsets[owner]
        if len(rows):
            address += _FRAME_HEADER_SIZE
            for index in range(len(rows)):
                store_word(address, high_keys[rows[index]])
                store_word(address + 8, low_keys[rows[index]])
                address += _KEY_SIZE
            for values in (times, entries):
                for index in range(len(rows)):
                    column[index] = values[rows[index]]
                address = write_column(column[: len(rows)], address)
            store_word(start, len(rows) | (address - start) << 32)
        offsets[owner + 1] = address - base
    return output, offsets


@kernel
def decode_frames(
    data: Bytes, offset: int, end: int, min_count: int, records: Records, has_values: bool
) -> tuple[int, int]:
    """Decode the frames from `offset` until `end`, or until `records` has `min_count` of them.

    Returns the next offset and the record count. Without `has_values`, only the keys are decoded.
    """
    high_keys, low_keys, times, entries = records
    base = int(int64(data.ctypes.data))
    count = 0
    while offset < end and count < min_count:
        first = count
        count += load_uint32(base + offset)
        address = base + offset + _FRAME_HEADER_SIZE
        for row in range(first, count):
            high_keys[uint64(row)] = int64(load_word(address))
            low_keys[uint64(row)] = load_uint32(address + 8) & LOW_KEY_MASK
            address += _KEY_SIZE
        if has_values:
            read_column(read_column(address, times[first:count]), entries[first:count])
        offset += load_uint32(base + offset + 4)
    return offset, count


@kernel
def encode_entries(entries: Integers, first_position: int, flag_count: int) -> Bytes:
    """Return ascending entries as LEB128 numbers: each distance above `flag_count` flags."""
    output = np.empty(10 * len(entries), np.uint8)
    size = 0
    position = first_position
    for index in range(len(entries)):
        distance = (entries[index] >> FLAG_BIT_COUNT) - position
        position += distance
        value = distance << flag_count | entries[index] & (1 << flag_count) - 1
        while value > 0x7F:
            output[size] = value | 0x80
            value >>= 7
            size += 1
        output[size] = value
        size += 1
    return output[:size].copy()


@kernel
def decode_entries(data: Bytes, flag_count: int) -> Integers:
    """The inverse of `encode_entries` with a `first_position` of 0."""
    entries = np.empty(1 + (data < 0x80).sum(), int64)
    count = position = value = shift = 0
    for index in range(len(data)):
        is_last = int(int64(data[index] < 0x80))
        value |= int(int64(data[index]) & 0x7F) << shift
        flags = value & (1 << flag_count) - 1
        entries[uint64(count)] = (position + (value >> flag_count)) << FLAG_BIT_COUNT | flags
        count += is_last
        position += (value >> flag_count) & -is_last
        value &= is_last - 1
        shift = (shift + 7) & (is_last - 1)
    return entries[:count]


@kernel
def look_up_flags(entries: Integers, positions: Integers, flags: Bytes) -> None:
    """Set the `flags` of those of the ascending `positions` that have one of `entries`."""
    row = 0
    for index in range(np.searchsorted(entries, positions[0] << FLAG_BIT_COUNT), len(entries)):
        position = entries[index] >> FLAG_BIT_COUNT
        if position > positions[-1]:
            break
        guess = min(row + position - positions[row], len(positions) - 1)
        row = guess if guess > row and positions[guess] <= position else row
        while positions[row] < position:
            row += 1
        if positions[row] == position:
            flags[row] = entries[index] & (1 << FLAG_BIT_COUNT) - 1
