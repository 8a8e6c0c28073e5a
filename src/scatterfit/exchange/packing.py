"""Lossless entropy coding of byte planes, which `docs/reference/encoding.md` specifies.

The low bits of a code are nearly uniform and are stored as they are. Its high bits, the *symbol*,
are replaced by their rank in frequency, in unary. A compression library's output may change with
its version, and a replay must reproduce the digests of the slices.
"""

import numpy as np

from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.decorators import kernel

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


@kernel
def _rank_symbols(histogram: Indices, low_bit_count: int, ranks: Bytes) -> tuple[int, int]:
    """Fill `ranks` for the symbols that occur. Return their count and the bytes of all ranks."""
    keys = np.arange(256 >> low_bit_count).astype(np.uint32)  # The symbol breaks ties.
    for code in range(256):
        keys[code >> low_bit_count] += histogram[code] << 8
    symbol_count = 0
    bit_count = 0
    for symbol in range(len(keys)):
        key = keys[symbol]
        if key >> 8:
            rank = np.uint32(0)
            for other in range(len(keys)):
                rank = np.uint32(rank + (keys[other] > key))
            ranks[symbol] = rank
            symbol_count += 1
            bit_count += (int(rank) + 1) * (int(key) >> 8)
    return symbol_count, (bit_count + 7 >> 3) * (symbol_count > 1)


@kernel
def _pack_plane(plane: Bytes, output: Bytes) -> int:
    histogram = np.zeros(256, np.uint32)
    for index in range(len(plane)):
        histogram[plane[index]] += 1
    ranks = np.zeros(256, np.uint8)
    bit_plane_size = len(plane) + 7 >> 3
    low_bit_count = UNPACKED
    size = 1 + len(plane)
    for candidate in range(MAX_LOW_BIT_COUNT + 1):
        symbol_count, rank_size = _rank_symbols(histogram, candidate, ranks)
        candidate_size = PLANE_HEADER_SIZE + symbol_count + candidate * bit_plane_size + rank_size
        if candidate_size < size and symbol_count < 256:
            low_bit_count = candidate
            size = candidate_size
    output[0] = low_bit_count
    if low_bit_count == UNPACKED:
        codes = output[1:]
        for index in range(len(plane)):
            codes[index] = plane[index]
        return size
    symbol_count, rank_size = _rank_symbols(histogram, low_bit_count, ranks)
    output[1] = symbol_count
    for index in range(3):
        output[2 + index] = rank_size >> 8 * index
    lengths = np.zeros(256, np.uint32)
    for code in range(256):
        if histogram[code]:
            lengths[code] = ranks[code >> low_bit_count] + 1
            output[PLANE_HEADER_SIZE + ranks[code >> low_bit_count]] = code >> low_bit_count
    for bit in range(low_bit_count):
        start = PLANE_HEADER_SIZE + symbol_count + bit * bit_plane_size
        _pack_bit(plane, bit, output[start : start + bit_plane_size])
    if rank_size:
        flags = np.zeros(1 + 8 * rank_size, np.uint8)
        end = np.uint64(0)
        for index in range(len(plane)):
            end += lengths[plane[index]]
            flags[end] = 1
        _pack_bit(flags[1:], 0, output[size - rank_size : size])
    return size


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
    plane[:] = high_bits[1]
    if rank_size:
        flags = np.zeros(8 * rank_size, np.uint8)
        _unpack_bit(data[size - rank_size : size], 0, flags)
        ends = np.zeros(len(flags) + 1, np.uint8)  # Modulo 256, which no length reaches.
        count = np.uint64(1)
        for index in range(len(flags)):
            ends[count] = index + 1
            count += flags[index]
        if count != len(plane) + 1:
            return -1
        for index in range(len(plane)):
            plane[index] = high_bits[np.uint8(ends[index + 1] - ends[index])]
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
