"""Lossless entropy coding of byte planes, which `docs/reference/encoding.md` specifies.

The low bits of a code are nearly uniform and are stored as they are. Its high bits, the *symbol*,
are replaced by their rank in frequency, in unary. A compression library's output may change with
its version, and a replay must reproduce the digests of the slices.
"""

import numpy as np

from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import count_set_bits, count_trailing_zeros, match_bytes

MAX_LOW_BIT_COUNT = 4
UNPACKED = 8
"""The low bit count of a plane that is stored as it is."""
PLANE_HEADER_SIZE = 5
"""The low bit count, the symbol count, and three bytes with the size of the unary ranks."""


@kernel
def _pack_bit(values: Bytes, bit: int, output: Bytes) -> None:
    """Bit `s` of `output[i]` comes from `values[s * len(output) + i]`, so the loops vectorize."""
    output[:] = 0
    for stripe in range(8):
        part = values[stripe * len(output) : (stripe + 1) * len(output)]
        mask = np.uint8(1 << bit)
        flag = np.uint8(1 << stripe)
        for index in range(len(part)):
            output[index] |= flag if part[index] & mask else np.uint8(0)


@kernel
def _unpack_bit(packed: Bytes, bit: int, values: Bytes) -> None:
    """Set the bits of `values` that `_pack_bit` has read."""
    for stripe in range(8):
        part = values[stripe * len(packed) : (stripe + 1) * len(packed)]
        mask = np.uint8(1 << stripe)
        flag = np.uint8(1 << bit)
        for index in range(len(part)):
            part[index] |= flag if packed[index] & mask else np.uint8(0)


@inline_kernel
def _list_symbols(counts: Indices, keys: Indices) -> int:
    """Return how many symbols occur. Each gets a key: its count, and itself to break ties."""
    symbol_count = np.uint64(0)
    for symbol in range(len(counts)):
        keys[symbol_count] = counts[symbol] << 8 | symbol
        symbol_count += np.uint64(counts[symbol] > 0)
    return int(np.int64(symbol_count))


@inline_kernel
def _count_symbols(plane: Bytes) -> Indices:
    """Return the histogram for each low bit count, in the start of its row."""
    counts = np.zeros((MAX_LOW_BIT_COUNT + 1, 256), np.uint32)
    # Increments of one counter depend on each other, so four rows take turns at first.
    for index in range(len(plane) >> 2):
        for row in range(4):
            counts[row, plane[np.uint64(4 * index + row)]] += 1
    for index in range(len(plane) & -4, len(plane)):
        counts[0, plane[index]] += 1
    for code in range(256):
        counts[0, code] += counts[1, code] + counts[2, code] + counts[3, code]
    for row in range(1, MAX_LOW_BIT_COUNT + 1):
        for symbol in range(256 >> row):
            counts[row, symbol] = counts[row - 1, 2 * symbol] + counts[row - 1, 2 * symbol + 1]
    return counts


@kernel
def _rank_symbols(keys: Indices, ranks: Bytes) -> int:
    """Fill `ranks` for the symbols of `keys`, and return the bytes of all ranks in unary."""
    bit_count = 0
    for key in keys:
        rank = np.uint32(0)
        for other in range(len(keys)):
            rank = np.uint32(rank + (keys[other] > key))
        ranks[key & 255] = rank
        bit_count += (int(rank) + 1) * (int(key) >> 8)
    return (bit_count + 7 >> 3) * (len(keys) > 1)


@inline_kernel
def _bound_rank_size(keys: Indices, length: int) -> int:
    """Return a lower bound of `_rank_symbols`, as if every symbol were the most frequent one."""
    max_key = np.uint32(1 << 8)
    for index in range(len(keys)):
        max_key = max(max_key, keys[index])
    return length * (length // (int(max_key) >> 8)) // 16 * (len(keys) > 1)


@kernel
def _pack_plane(plane: Bytes, output: Bytes) -> int:
    counts = _count_symbols(plane)
    ranks = np.zeros(256, np.uint8)
    keys = np.empty(256, np.uint32)
    bit_plane_size = len(plane) + 7 >> 3
    low_bit_count = UNPACKED
    size = 1 + len(plane)
    for candidate in range(MAX_LOW_BIT_COUNT + 1):
        symbol_count = _list_symbols(counts[candidate, : 256 >> candidate], keys)
        candidate_size = PLANE_HEADER_SIZE + symbol_count + candidate * bit_plane_size
        # Ranking takes quadratic time, and many symbols cannot give the smallest plane.
        min_size = candidate_size + _bound_rank_size(keys[:symbol_count], len(plane))
        if min_size < size and symbol_count < 256:
            candidate_size += _rank_symbols(keys[:symbol_count], ranks)
            if candidate_size < size:
                low_bit_count = candidate
                size = candidate_size
    output[0] = low_bit_count
    if low_bit_count == UNPACKED:
        codes = output[1:]
        for index in range(len(plane)):
            codes[index] = plane[index]
        return size
    symbol_count = _list_symbols(counts[low_bit_count, : 256 >> low_bit_count], keys)
    rank_size = _rank_symbols(keys[:symbol_count], ranks)
    output[1] = symbol_count
    for index in range(3):
        output[2 + index] = rank_size >> 8 * index
    for key in keys[:symbol_count]:
        output[PLANE_HEADER_SIZE + ranks[key & 255]] = key & 255
    for bit in range(low_bit_count):
        start = PLANE_HEADER_SIZE + symbol_count + bit * bit_plane_size
        _pack_bit(plane, bit, output[start : start + bit_plane_size])
    if rank_size:
        flags = np.zeros(1 + 8 * rank_size, np.uint8)
        end = np.uint64(0)
        shift = np.uint64(low_bit_count)
        for index in range(len(plane)):
            end += np.uint64(ranks[plane[index] >> shift]) + np.uint64(1)
            flags[end] = 1
        _pack_bit(flags[1:], 0, output[size - rank_size : size])
    return size


@kernel
def _decode_ranks(packed: Bytes, high_bits: Bytes, plane: Bytes) -> bool:
    """Fill `plane` by the lengths of the unary ranks. Return whether each entry has exactly one."""
    flags = np.zeros(8 * len(packed) + 63 & -64, np.uint8)
    _unpack_bit(packed, 0, flags[: 8 * len(packed)])
    count = np.uint64(0)
    previous_end = -1
    for start in range(0, len(flags), 64):
        ends = match_bytes(np.int64(flags[start:].ctypes.data), 1)
        if count + np.uint64(count_set_bits(ends)) > np.uint64(len(plane)):
            return False
        while ends:
            end = start + count_trailing_zeros(ends)
            plane[count] = high_bits[np.uint8(end - previous_end)]  # No valid length reaches 256.
            previous_end = end
            count += np.uint64(1)
            ends &= ends - np.uint64(1)
    return bool(count == np.uint64(len(plane)))


@kernel
def _unpack_plane(data: Bytes, plane: Bytes) -> int:
    if len(data) > len(plane) and data[0] == UNPACKED:
        codes = data[1:]
        for index in range(len(plane)):
            plane[index] = codes[index]
        return 1 + len(plane)
    if len(data) <= PLANE_HEADER_SIZE or data[0] > MAX_LOW_BIT_COUNT:
        return -1
    low_bit_count = int(data[0])
    symbol_count = int(data[1])
    rank_size = int(data[2]) + (int(data[3]) << 8) + (int(data[4]) << 16)
    bit_plane_size = len(plane) + 7 >> 3
    size = PLANE_HEADER_SIZE + symbol_count + low_bit_count * bit_plane_size + rank_size
    if size > len(data):
        return -1
    high_bits = np.zeros(256, np.uint8)  # By the length of the unary rank.
    for rank in range(symbol_count):
        high_bits[rank + 1] = data[PLANE_HEADER_SIZE + rank] << low_bit_count
    if not rank_size:
        plane[:] = high_bits[1]
    elif not _decode_ranks(data[size - rank_size : size], high_bits, plane):
        return -1
    for bit in range(low_bit_count):
        start = PLANE_HEADER_SIZE + symbol_count + bit * bit_plane_size
        _unpack_bit(data[start : start + bit_plane_size], bit, plane)
    return size


@kernel
def pack_planes(planes: Bytes) -> Bytes:
    """Return the rows of `planes`, each shorter than 2**24. A row grows by at most one byte."""
    output = np.empty(planes.size + len(planes), np.uint8)
    size = 0
    for index in range(len(planes)):
        size += _pack_plane(planes[index], output[size:])
    return output[:size]


@kernel
def unpack_planes(data: Bytes, planes: Bytes) -> int:
    """Fill the rows of `planes` from the start of `data`. Return the size read, or -1."""
    size = 0
    for index in range(len(planes)):
        plane_size = _unpack_plane(data[size:], planes[index])
        if plane_size < 0:
            return -1
        size += plane_size
    return size
