"""Kernels that parse and hash one column of a table, with the same results as `parse_rows`.

String i of a column is `data[offsets[i] : offsets[i + 1]]`, and `data` has 8 bytes of padding.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.canonical_kernels import (
    OUTPUT_SIZE,
    hash_binary_value,
    hash_short_value,
    hash_value,
    parse_value,
    write_canonical_text,
)
from scatterfit.data.features.notations import CLASS_MASK, FRACTION, HEXADECIMAL, ONE_DECIMAL
from scatterfit.data.features.spelling_codes import encode_short_spelling, encode_spelling
from scatterfit.data.features.value_kernels import (
    convert_label,
    get_cycle_hour,
    has_time_unit,
    hash_first_word,
    hash_number,
    hash_token,
    trim_spaces,
    truncate_word,
)
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import (
    allocate_stack,
    count_trailing_zeros,
    load_byte,
    load_word,
    store_byte,
    store_word,
)

_MINUS, _POINT = b"-."
_DIGIT_BUFFER_SIZE = 24
"""Three words, which hold the 20 digits or the sign and 19 digits of any integer."""
_ZERO_DIGITS = uint64(0x3030303030303030)
_FOUR_DIGITS = np.frombuffer(b"%04d" * 10_000 % tuple(range(10_000)), np.uint32) ^ 0x30303030
"""For each number below 10,000, its digits as bytes. A lookup is faster than the divisions."""
_BLOCK_ROW_COUNT = 1024
_LETTER_BITS = uint64(0x4040404040404040)
_HEXADECIMAL_PREFIX = uint64(int.from_bytes(b"0X", "little"))
_CACHE_SIZE = 1024
MAX_CLASSIFIED_COUNT = 64
"""Of a column in which no value can have two spellings."""


@kernel
def hash_bins(
    hash_key: int,
    boundaries: NDArray[np.float32],
    bin_indices: NDArray[np.int64],
    hour_count: int,
    units_per_hour: int,
    values: NDArray[np.float64],
    hashes: NDArray[np.uint32],
) -> None:
    """Like `hash_bin` for each value. Counting boundaries vectorizes, unlike a binary search."""
    for start in range(0, len(values), _BLOCK_ROW_COUNT):
        block = values[start : start + _BLOCK_ROW_COUNT].astype(np.float32)
        indices = np.zeros(len(block), np.int32)
        for boundary in boundaries:
            for row in range(len(block)):
                indices[row] += np.int32(boundary <= block[row])
        for row in range(len(block)):
            indices[row] = bin_indices[np.uint32(indices[row])]
        for row in range(len(block) if hour_count else 0):
            if indices[row] == bin_indices[-1]:
                indices[row] += get_cycle_hour(values[start + row], hour_count, units_per_hour)
        output = hashes[start : start + _BLOCK_ROW_COUNT]
        for row in range(len(block)):
            size = 4 if block[row] == block[row] else 0
            token = truncate_word(uint64(np.int64(indices[row])), size)
            output[row] = hash_first_word(hash_key, size, token) >> uint64(32)


@kernel
def hash_numbers(field_index: int, values: NDArray[np.float64], hashes: NDArray[np.uint32]) -> None:
    """Hash the values of a numeric field that has logarithmic bins."""
    for row in range(len(values)):
        hashes[row] = hash_number(field_index, values[row])


@kernel
def hash_strings(
    hash_key: int, mask: int, offsets: NDArray[np.int64], data: NDArray[np.uint8], is_binary: bool
) -> NDArray[uint64]:
    """Return `hash_value` of each string, or with `is_binary`, `hash_binary_value`.

    The bits from `CODE_SHIFT` on also have the spelling code.
    """
    base = int(np.int64(data.ctypes.data))
    hashes = np.empty(len(offsets) - 1, uint64)
    for first in range(0, len(hashes), 64):
        block = hashes[first : first + 64]
        bounds = offsets[first:]
        for row in range(len(block)):
            block[row] = load_word(base + bounds[row])
        pending_rows = uint64(0)
        for row in range(len(block)):  # Vectorized, since it has no branch and no indirect load.
            size = bounds[row + 1] - bounds[row]
            result, is_correct = hash_short_value(hash_key, block[row], size)
            block[row] = result | encode_short_spelling(block[row], size)
            pending_rows |= uint64(not is_correct) << uint64(row)
        while pending_rows:
            row = count_trailing_zeros(pending_rows)
            pending_rows &= pending_rows - uint64(1)
            start = base + bounds[row]
            end = base + bounds[row + 1]
            if is_binary:
                block[row] = hash_binary_value(hash_key, mask, start, end)
            else:
                block[row] = hash_value(hash_key, mask, start, end)
            block[row] |= encode_spelling(start, end)
    return hashes


@kernel
def _describe_token(start: int, end: int, mask: int) -> tuple[int, uint64, uint64]:
    """The hashes have 64 bits, because 32 would collide among the values of a sample."""
    word = truncate_word(load_word(start), end - start)
    if word & uint64(0xDFFF) == _HEXADECIMAL_PREFIX:
        return HEXADECIMAL, uint64(0), uint64(0)
    if word & _LETTER_BITS and hash_short_value(0, word, end - start)[1]:
        return 0, uint64(0), uint64(0)  # A word that has no other spelling.
    start, end = trim_spaces(start, end)
    first, last, flags = write_canonical_text(start, end, allocate_stack(OUTPUT_SIZE), mask)
    if flags & FRACTION and load_byte(end - 2) == _POINT:
        flags |= ONE_DECIMAL
    flags |= int(np.int64(encode_spelling(start, end)))
    canonical = hash_token(0, first, last) << uint64(32) | hash_token(1, first, last)
    return flags, canonical, hash_token(0, start, end) << uint64(32) | hash_token(1, start, end)


@kernel
def classify_strings(
    offsets: NDArray[np.int64], data: NDArray[np.uint8], max_count: int, mask: int
) -> NDArray[uint64]:
    """Return the first `max_count` of `ValueSample.records`, in the feature version of `mask`."""
    base = int(np.int64(data.ctypes.data))
    recent_keys = np.zeros(_CACHE_SIZE, uint64)
    records = np.empty((min(max_count, len(offsets) - 1), 3), uint64)
    count = 0
    for row in range(len(offsets) - 1):
        start = base + offsets[row]
        end = base + offsets[row + 1]
        key = hash_token(0, start, end)
        if recent_keys[key % uint64(_CACHE_SIZE)] != key + uint64(1):
            recent_keys[key % uint64(_CACHE_SIZE)] = key + uint64(1)
            record = _describe_token(start, end, mask | CLASS_MASK)
            records[count, 0], records[count, 1], records[count, 2] = record
            count += 1
            if count == max_count:
                break
    return records[:count].copy()


@kernel
def check_time_units(values: NDArray[np.float64], unit: int) -> NDArray[np.bool_]:
    """Return `has_time_unit` of each value."""
    is_valid = np.empty(len(values), np.bool_)
    for row in range(len(values)):
        is_valid[row] = has_time_unit(values[row], unit)
    return is_valid


@inline_kernel
def _spell_digits(value: uint64) -> uint64:
    """Return the 8 decimal digits of a value below 10**8, as bytes from 0 to 9 in text order."""
    high = value // uint64(10_000)
    low = value - high * uint64(10_000)
    return uint64(_FOUR_DIGITS[high]) | uint64(_FOUR_DIGITS[low]) << uint64(32)


@inline_kernel
def _count_leading_zero_digits(digits: uint64) -> int:
    """The last digit is never leading."""
    return int(count_trailing_zeros(digits | uint64(1 << 56)) >> 3)


@kernel
def hash_integers(
    field_index: int, values: NDArray[np.int64], is_signed: bool, digits: NDArray[np.uint8]
) -> NDArray[np.uint32]:
    """Return the hashes of the decimal forms of `values`. `digits` is 32 bytes of scratch space."""
    end = int(np.int64(digits.ctypes.data)) + _DIGIT_BUFFER_SIZE
    hashes = np.empty(len(values), np.uint32)
    for row in range(len(values)):
        if uint64(values[row]) < uint64(10**8):  # The text fits in one word.
            word = _spell_digits(uint64(values[row]))
            zero_count = _count_leading_zero_digits(word)
            text = (word | _ZERO_DIGITS) >> uint64(8 * zero_count)
            hashes[row] = hash_first_word(field_index, 8 - zero_count, text) >> uint64(32)
            continue
        is_negative = is_signed and values[row] < 0
        magnitude = uint64(0) - uint64(values[row]) if is_negative else uint64(values[row])
        start = end
        word = uint64(0)
        while magnitude:
            start -= 8
            word = _spell_digits(magnitude % uint64(10**8))
            store_word(start, np.int64(word | _ZERO_DIGITS))
            magnitude //= uint64(10**8)
        start += _count_leading_zero_digits(word)
        if is_negative:
            start -= 1
            store_byte(start, _MINUS)
        hashes[row] = hash_token(field_index, start, end)
    return hashes


@kernel
def parse_strings(
    offsets: NDArray[np.int64], data: NDArray[np.uint8], is_canonical: bool
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return the number that each string spells, and whether it is valid."""
    base = int(np.int64(data.ctypes.data))
    values = np.empty(len(offsets) - 1, np.float64)
    is_valid = np.empty(len(values), np.bool_)
    for row in range(len(values)):
        start = base + offsets[row]
        values[row], is_valid[row] = parse_value(start, base + offsets[row + 1], is_canonical)
    return values, is_valid


@kernel
def convert_labels(values: NDArray[np.float64], is_real: bool) -> NDArray[np.float32]:
    """Return the labels, with NaN for an invalid one."""
    labels = np.empty(len(values), np.float32)
    for row in range(len(values)):
        labels[row] = convert_label(values[row], is_real)
    return labels
