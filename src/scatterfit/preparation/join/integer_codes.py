"""A code for a column of 64-bit integers, whose size is near the entropy of their differences.

The differences are divided by their greatest common divisor, so times in whole milliseconds and
flags that never change take no bits. Each quotient then has an Elias gamma code, whose unary part
counts only the bits beyond the column's typical width. An outlier therefore costs only its own
bits. All unary parts precede all binary ones, so that decoding a value need not wait for the last.

The header has the first value, and a word with the divisor, the width and the unary parts' size.
"""

from collections.abc import Sequence

import numpy as np
from numpy import int64, uint64
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.kernels.arrays import Bytes, view_read_only
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import (
    count_leading_zeros,
    count_trailing_zeros,
    load_word,
    store_word,
)

Integers = NDArray[int64]

COLUMN_HEADER_SIZE = 16
MAX_VALUE_SIZE = 16
PADDING_SIZE = 16
"""Words are read and written whole, also at the end of a buffer."""

_MAX_COLUMN_LENGTH = 1 << 20
"""The size of the unary parts must fit the header."""
_DIVISOR_MASK = 2**32 - 1
_WIDTH_SHIFT, _SIGN_SHIFT, _SIZE_SHIFT = 32, 38, 39
_ONE = uint64(1)
_MAX_WORD = uint64(2**64 - 1)


@inline_kernel
def _invert_odd(value: uint64) -> uint64:
    """Return the inverse modulo 2^64. Each of Newton's steps doubles the correct bits."""
    inverse = value
    for _ in range(5):
        inverse *= uint64(2) - value * inverse
    return inverse


@inline_kernel_without_refcounts
def _find_divisor(differences: Integers) -> uint64:
    """Return the greatest common divisor, which is 0 if all `differences` are."""
    divisor = limit = shift = uint64(0)
    inverse = _ONE
    for index in range(len(differences)):
        magnitude = uint64(abs(differences[index]))
        # This tests for a multiple of `divisor` without a division (Hacker's Delight, 10-17).
        product = magnitude * inverse
        if (product >> shift | product << (-shift & uint64(63))) <= limit:
            continue
        while magnitude:
            divisor, magnitude = magnitude, divisor % magnitude
        if divisor == _ONE:
            break
        shift = uint64(count_trailing_zeros(divisor))
        inverse = _invert_odd(divisor >> shift)
        limit = _MAX_WORD // divisor
    return divisor if divisor <= uint64(_DIVISOR_MASK) else _ONE


@inline_kernel
def _append_bits(
    state: tuple[int, uint64, int], bits: uint64, count: int
) -> tuple[int, uint64, int]:
    """`state` has the address of the unfinished word, that word, and its number of bits."""
    address, word, used_count = state
    word |= bits << uint64(used_count)
    store_word(address, word)
    total_count = used_count + count
    word = bits >> _ONE >> uint64(63 - used_count) if total_count >= 64 else word
    return address + 8 * (total_count >> 6), word, total_count & 63


@inline_kernel
def _flush_bits(state: tuple[int, uint64, int]) -> int:
    address, word, used_count = state
    store_word(address, word)
    return address + (used_count + 7 >> 3)


@inline_kernel_without_refcounts
def write_column(values: Integers, address: int) -> int:
    """Encode at least one value at `address`, and return the end. Overwrites `values`."""
    previous = values[0]
    store_word(address, previous)
    differences = values[: len(values) - 1]
    sign_bits = 0
    for index in range(len(differences)):
        differences[index] = values[index + 1] - values[index]
        sign_bits |= differences[index]
    divisor = _find_divisor(differences)
    start = address + COLUMN_HEADER_SIZE
    if not divisor:
        store_word(address + 8, 0)
        return start

    is_signed = int(int64(sign_bits < 0))
    shift = count_trailing_zeros(divisor)
    inverse = int64(_invert_odd(divisor >> uint64(shift)))
    bit_count = 0
    for index in range(len(differences)):
        quotient = (differences[index] >> shift) * inverse
        differences[index] = (quotient << is_signed) ^ (quotient >> 63)
        bit_count += 64 - count_leading_zeros(uint64(differences[index]))
    width = min(max(bit_count // len(differences), 1), 63)

    state = (start, uint64(0), 0)
    for index in range(len(differences)):
        excess = max(64 - count_leading_zeros(uint64(differences[index])) - width, 0)
        state = _append_bits(state, _ONE << uint64(excess), excess + 1)
    middle = _flush_bits(state)
    state = (middle, uint64(0), 0)
    for index in range(len(differences)):
        # The unary part of a value beyond `width` implies its highest bit.
        count = max(63 - count_leading_zeros(uint64(differences[index])), width)
        bits = uint64(differences[index]) & (_ONE << uint64(count)) - _ONE
        state = _append_bits(state, bits, count)
    fields = int64(divisor) | width << _WIDTH_SHIFT | is_signed << _SIGN_SHIFT
    store_word(address + 8, fields | (middle - start) << _SIZE_SHIFT)
    return _flush_bits(state)


@inline_kernel_without_refcounts
def read_column(address: int, values: Integers) -> int:
    """Fill `values` from the result of `write_column` at `address`, and return its end."""
    value = int(int64(load_word(address)))
    fields = int(int64(load_word(address + 8)))
    start = address + COLUMN_HEADER_SIZE
    if not fields:
        for index in range(len(values)):
            values[index] = value
        return start
    divisor = fields & _DIVISOR_MASK
    width = fields >> _WIDTH_SHIFT & 63
    is_signed = uint64(fields >> _SIGN_SHIFT & 1)
    middle = start + int(int64(uint64(fields) >> uint64(_SIZE_SHIFT)))
    word = load_word(start)
    word_offset = unary_offset = binary_offset = 0
    values[0] = value
    for index in range(1, len(values)):
        while not word:
            word_offset += 64
            word = load_word(start + (word_offset >> 3))
        excess = word_offset + count_trailing_zeros(word) - unary_offset
        unary_offset += excess + 1
        word &= word - _ONE
        count = width + max(excess - 1, 0)
        bits = load_word(middle + (binary_offset >> 3)) >> uint64(binary_offset & 7)
        if count > 56:
            high_bits = load_word(middle + (binary_offset >> 3) + 8)
            bits |= high_bits << _ONE << uint64(63 - (binary_offset & 7))
        binary_offset += count
        bits = bits & (_ONE << uint64(count)) - _ONE | uint64(excess > 0) << uint64(count)
        value += int(int64(bits >> is_signed) ^ -int64(bits & is_signed)) * divisor
        values[uint64(index)] = value
    return middle + (binary_offset + 7 >> 3)


@kernel
def _encode_columns(values: Integers) -> Bytes:
    column_count = -(-len(values) // _MAX_COLUMN_LENGTH)
    size = 8 + COLUMN_HEADER_SIZE * column_count + MAX_VALUE_SIZE * len(values) + PADDING_SIZE
    output = np.empty(size, np.uint8)
    base = int(int64(output.ctypes.data))
    store_word(base, len(values))
    address = base + 8
    for start in range(0, len(values), _MAX_COLUMN_LENGTH):
        address = write_column(values[start : start + _MAX_COLUMN_LENGTH].copy(), address)
    store_word(address, 0)
    store_word(address + 8, 0)
    return output[: address - base + PADDING_SIZE].copy()


@kernel
def _decode_columns(data: Bytes, values: Integers) -> None:
    address = int(int64(data.ctypes.data)) + 8
    for start in range(0, len(values), _MAX_COLUMN_LENGTH):
        address = read_column(address, values[start : start + _MAX_COLUMN_LENGTH])


def encode_integers(values: Integers) -> memoryview:
    """Return the count and the columns of `values`, or nothing if it is empty."""
    return _encode_columns(view_read_only(values)).data if len(values) else memoryview(b"")


def decode_integers(parts: Sequence[Buffer]) -> Integers:
    """Return the values of results of `encode_integers`, in one array."""
    counts = [int.from_bytes(part[:8], "little") for part in parts]
    values = np.empty(sum(counts), int64)
    start = 0
    for part, count in zip(parts, counts, strict=True):
        if count:
            data = view_read_only(np.frombuffer(part, np.uint8))
            _decode_columns(data, values[start : start + count])
            start += count
    return values
