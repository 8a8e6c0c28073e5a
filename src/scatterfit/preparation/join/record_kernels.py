"""The records that a source sends to an owner. One takes about 14 bytes.

A record is a header byte, 80 bits of the key's hash, and the differences of its time and its entry
from those of the previous record. A repeated key is left out. 32 other bits select the owner.
"""

import numpy as np
from numpy import int64, uint64
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.arrays import Bytes
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import (
    count_leading_zeros,
    load_byte,
    load_word,
    store_byte,
    store_word,
)
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT

Integers = NDArray[int64]

HIGH_KEY, LOW_KEY, TIME, ENTRY = range(4)
"""The columns of decoded records."""
MISSING_TIME = 2**63 - 1
MAX_RECORD_SIZE = 27
PADDING_SIZE = 8
"""Words are read and written whole, also at the end of a buffer."""
LOW_KEY_MASK = 0xFFFF

_KEY_SIZE = 10
_HAS_KEY = 0x80
_IS_MILLISECONDS = 0x40
"""The other bits of a header are two size codes, of which 7 stands for 8 bytes."""
_INVERSE_OF_125 = pow(125, -1, 2**63)
"""Multiplying by it divides a multiple of 125."""
_SIZES = np.array([0, 1, 2, 3, 4, 5, 6, 8])
_MASKS = np.array([2 ** (8 * size) - 1 for size in _SIZES.tolist()], uint64)


@inline_kernel
def _get_size_code(value: int) -> int:
    return int(min((71 - count_leading_zeros(uint64(value))) >> 3, 7))


@kernel
def encode_records(
    keys: Integers, times: Integers, entries: Integers, previous: Integers, counts: Integers
) -> tuple[Bytes, Integers, Integers]:
    """Return a buffer, and the start and the end of each owner's records in it.

    Updates each owner's `previous` record and its `counts`. Missing keys are spread.
    """
    owners = np.empty(len(times), np.uint32)
    sizes = np.full(len(previous), PADDING_SIZE)
    for row in range(len(times)):
        bits = uint64(keys[row, 1])
        if not keys[row, 0] | keys[row, 1]:
            bits = mix_bits(uint64(times[row] + entries[row]))
        owners[row] = (bits >> uint64(32)) * uint64(len(previous)) >> uint64(32)
        sizes[owners[row]] += MAX_RECORD_SIZE
    counts += sizes // MAX_RECORD_SIZE
    output = np.empty(sizes.sum(), np.uint8)
    starts = np.cumsum(sizes) - sizes
    base = int(int64(output.ctypes.data))
    addresses = starts + base
    for row in range(len(times)):
        owner = uint64(owners[row])
        high = keys[row, 0]
        low = keys[row, 1] & LOW_KEY_MASK
        has_key = ((high ^ previous[owner, HIGH_KEY]) | (low ^ previous[owner, LOW_KEY])) != 0
        delay = times[row] - previous[owner, TIME]
        quotient = (delay >> 3) * _INVERSE_OF_125 << 12 >> 12
        is_milliseconds = quotient * 1000 == delay
        delay = quotient if is_milliseconds else delay
        delay = (delay << 1) ^ (delay >> 63)
        distance = entries[row] - previous[owner, ENTRY]
        time_code = _get_size_code(delay)
        entry_code = _get_size_code(distance)
        address = addresses[owner]
        flags = _HAS_KEY * has_key | _IS_MILLISECONDS * is_milliseconds
        store_byte(address, flags | time_code << 3 | entry_code)
        store_word(address + 1, high)
        store_word(address + 9, low)
        address += 1 + _KEY_SIZE * has_key
        store_word(address, delay)
        address += _SIZES[uint64(time_code)]
        store_word(address, distance)
        addresses[owner] = address + _SIZES[uint64(entry_code)]
        previous[owner, HIGH_KEY] = high
        previous[owner, LOW_KEY] = low
        previous[owner, TIME] = times[row]
        previous[owner, ENTRY] = entries[row]
    return output, starts, addresses - base


@kernel
def decode_records(data: Bytes, offset: int, previous: Integers, records: Integers) -> int:
    """Fill `records` from `offset` on, update `previous`, and return the next offset."""
    base = int(int64(data.ctypes.data))
    address = base + offset
    high, low, time, entry = previous[HIGH_KEY], previous[LOW_KEY], previous[TIME], previous[ENTRY]
    for index in range(len(records)):
        header = load_byte(address)
        address += 1
        if header & _HAS_KEY:
            high = int64(load_word(address))
            low = int64(load_word(address + 8)) & LOW_KEY_MASK
            address += _KEY_SIZE
        time_code = uint64(header >> 3 & 7)
        entry_code = uint64(header & 7)
        bits = load_word(address) & _MASKS[time_code]
        delay = int64(bits >> uint64(1)) ^ -int64(bits & uint64(1))
        time += delay * (1000 if header & _IS_MILLISECONDS else 1)
        address += _SIZES[time_code]
        entry += int64(load_word(address) & _MASKS[entry_code])
        address += _SIZES[entry_code]
        records[index, HIGH_KEY] = high
        records[index, LOW_KEY] = low
        records[index, TIME] = time
        records[index, ENTRY] = entry
    previous[HIGH_KEY], previous[LOW_KEY], previous[TIME], previous[ENTRY] = high, low, time, entry
    return address - base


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
