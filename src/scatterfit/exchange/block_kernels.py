"""Encodes and decodes each part of a block of `sparse_rows.py` in one call.

A large table has thousands of blocks, and a small task has few entries in each. A call from Python
for every step then takes longer than the steps.
"""

import numpy as np

from scatterfit.exchange.packing import pack_planes, unpack_planes
from scatterfit.exchange.quantization import (
    LONG_GAP,
    Fields,
    add_quantized_rows,
    decode_gaps,
    encode_gaps,
    quantize_columns,
)
from scatterfit.kernels.arrays import Bytes, Floats, Indices
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import copy_bytes, load_uint32, store_word

HEADER_SIZE = 8
"""The entry count and the size of the gaps, each a little-endian uint32."""


@inline_kernel
def _get_address(data: Bytes) -> int:
    return int(np.int64(data.ctypes.data))


@inline_kernel
def _append_bytes(output: Bytes, size: int, part: Bytes) -> int:
    """Copy `part` after the first `size` bytes of `output`, and return the new size."""
    copy_bytes(_get_address(output) + size, _get_address(part), len(part))
    return size + len(part)


@kernel
def encode_indices(indices: Indices) -> Bytes:
    """Return the header and the gaps of a block with the ascending `indices`, which has some."""
    gaps = np.empty(len(indices) + indices[-1] // LONG_GAP, np.uint8)
    gap_size = encode_gaps(indices, gaps)
    packed_gaps = pack_planes(gaps[:gap_size].reshape(1, gap_size))
    output = np.empty(HEADER_SIZE + len(packed_gaps), np.uint8)
    store_word(_get_address(output), len(indices) | gap_size << 32)
    _append_bytes(output, HEADER_SIZE, packed_gaps)
    return output


@kernel
def decode_indices(data: Bytes, row_count: int) -> tuple[Indices, int, int]:
    """Invert `encode_indices` at the start of `data`, for a block of `row_count` rows.

    Also return the header's entry count, and the size read or -1. The caller must check that the
    indices have that count, and are in range.
    """
    if len(data) < HEADER_SIZE or load_uint32(_get_address(data) + 4) > row_count:
        return np.empty(0, np.uint32), 0, -1
    entry_count = load_uint32(_get_address(data))
    gap_size = load_uint32(_get_address(data) + 4)
    indices = np.empty(gap_size, np.uint32)
    gaps = np.empty((min(gap_size, 1), gap_size), np.uint8)
    size = unpack_planes(data[HEADER_SIZE:], gaps)
    if size < 0:
        return indices, entry_count, -1
    decoded_count = decode_gaps(gaps.reshape(gap_size), indices)
    return indices[:decoded_count], entry_count, HEADER_SIZE + size


@kernel
def encode_quantized_block(
    indices: Indices, columns: Floats, fields: Fields, bit_count: int, plane_count: int, seed: int
) -> Bytes:
    """Return a block with the transposed rows `columns`, or no bytes if one is not finite."""
    maxima = np.zeros(2 * len(fields), np.uint8)
    planes = np.zeros((plane_count, len(indices)), np.uint8)
    if not quantize_columns(columns, fields, bit_count, seed, maxima, planes):
        return maxima[:0]
    encoded_indices = encode_indices(indices)
    packed_planes = pack_planes(planes)
    output = np.empty(len(encoded_indices) + len(maxima) + len(packed_planes), np.uint8)
    size = _append_bytes(output, 0, encoded_indices)
    size = _append_bytes(output, size, maxima)
    _append_bytes(output, size, packed_planes)
    return output


@kernel
def add_quantized_block(
    table: Floats,
    indices: Indices,
    data: Bytes,
    fields: Fields,
    bit_count: int,
    plane_count: int,
    is_bfloat16: bool,
) -> int:
    """Add the rows at the start of `data` to `table[indices]`. Return the size read, or -1."""
    maxima_size = 2 * len(fields)
    planes = np.empty((plane_count, len(indices)), np.uint8)
    size = unpack_planes(data[maxima_size:], planes)
    if size < 0:
        return -1
    maxima = data[:maxima_size]
    add_quantized_rows(table, indices, fields, bit_count, maxima, planes, 16 * is_bfloat16)
    return maxima_size + size
