"""Kernels that parse and hash one value of any format, as docs/reference/feature-hashing.md says.

Tokens are (start, end) pairs of memory addresses, and loads may run up to 8 bytes past a token.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import SPLITMIX_INCREMENT, mix_bits
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import get_float_bits, load_byte, load_word

_SPACE, _PLUS, _MINUS, _POINT, _ZERO, _LETTER_E = b" +-.0e"
_TRUE, _FALSE, _NAN, _INF, _INFINITY, _NULL, _NONE, _NA, _N_A, _HIVE_NULL = (
    uint64(int.from_bytes(token, "little"))
    for token in b"true false nan inf infinity null none na n/a \\N".split()
)
_SIZE_MULTIPLIER = uint64(0xD1B54A32D192ED03)
_POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(309)])
_MAX_MANTISSA = 10**17
MIN_RECENT_SECONDS, MAX_RECENT_SECONDS = 1e9, 2.2e9
"""The epoch times from 2001 to 2039."""
_MAX_SECONDS = 2.6e11
"""After the year 9999."""
_MIN_SENTINEL = 9e18
"""The largest int64 often stands for "never"."""


@inline_kernel
def truncate_word(word: uint64, size: int) -> uint64:
    """Keep the first `size` bytes."""
    shift = uint64(8 * size)
    return word & ~(~uint64(0) << shift if shift < uint64(64) else uint64(0))


@inline_kernel
def hash_first_word(field_index: int, size: int, word: uint64) -> uint64:
    return mix_bits(
        (uint64(field_index + 1) * SPLITMIX_INCREMENT + uint64(size) * _SIZE_MULTIPLIER) ^ word
    )


@inline_kernel
def hash_token(field_index: int, start: int, end: int) -> uint64:
    state = hash_first_word(field_index, end - start, truncate_word(load_word(start), end - start))
    while end - start > 8:
        start += 8
        state = mix_bits(state ^ truncate_word(load_word(start), end - start))
    return state >> uint64(32)


@inline_kernel
def _get_bucket_code(value: float) -> uint64:
    """Return the sign, the exponent and two fraction bits of `value` at float32 precision."""
    return uint64((get_float_bits(value + 0.0) + uint64(1 << 28)) >> uint64(50))


@inline_kernel
def _parse_short_integer(word: uint64, size: int) -> tuple[float, bool]:
    """Return (value, is valid) for an integer of up to 8 bytes, without branches. Empty is 0."""
    sign_size = int((word & uint64(0xFF) == uint64(_MINUS)) & (size > 1))
    half_shift = uint64(32 - 4 * (min(size, 8) - sign_size))
    digits = (word >> uint64(8 * sign_size)) ^ uint64(0x3030303030303030)
    digits = digits << half_shift << half_shift
    non_digits = ((digits + uint64(0x7676767676767676)) | digits) & uint64(0x8080808080808080)
    digits = (digits * uint64(10 << 8 | 1) >> uint64(8)) & uint64(0x00FF00FF00FF00FF)
    digits = (digits * uint64(100 << 16 | 1) >> uint64(16)) & uint64(0x0000FFFF0000FFFF)
    magnitude = np.int64(digits * uint64(10000 << 32 | 1) >> uint64(32))
    return float(np.int32(-magnitude if sign_size else magnitude)), (non_digits == 0) & (size <= 8)


@inline_kernel
def _is_keyword(start: int, end: int, keyword: uint64, size: int) -> bool:
    """Compare a token with a lowercase ASCII keyword of `size` bytes, ignoring case."""
    lowercase = truncate_word(load_word(start) | uint64(0x2020202020202020), size)
    return end - start == size and bool(lowercase == keyword)


@inline_kernel
def parse_sign(start: int, end: int) -> tuple[int, int]:
    """Return 1 or -1, and the address after the optional sign."""
    byte = load_byte(start) if start < end else 0
    return (-1 if byte == _MINUS else 1), start + int(byte == _MINUS) + int(byte == _PLUS)


@inline_kernel
def parse_exponent(start: int, end: int) -> tuple[int, bool]:
    """Return (value, is valid) for a suffix such as `e-3`."""
    sign, first_digit = parse_sign(start + 1, end)
    is_valid = load_byte(start) | 0x20 == _LETTER_E and first_digit < end
    exponent = 0
    for address in range(first_digit, end):
        digit = load_byte(address) - _ZERO
        is_valid &= 0 <= digit <= 9
        exponent = min(exponent * 10 + max(digit, 0), 10**6)
    return sign * exponent, is_valid


@inline_kernel
def _parse_decimal(start: int, end: int) -> tuple[float, bool]:
    """Return (value, is valid) for any decimal number, `nan` or `inf`."""
    sign, start = parse_sign(start, end)
    if _is_keyword(start, end, _NAN, 3):
        return np.nan, True
    if _is_keyword(start, end, _INF, 3) or _is_keyword(start, end, _INFINITY, 8):
        return sign * np.inf, True
    mantissa = exponent = 0
    is_valid = has_point = False
    for address in range(start, end):
        byte = load_byte(address)
        if _ZERO <= byte <= _ZERO + 9:
            is_valid = True
            exponent -= int(has_point)
            if mantissa < _MAX_MANTISSA:
                mantissa = mantissa * 10 + (byte - _ZERO)
            else:
                exponent += 1
        elif byte == _POINT and not has_point:
            has_point = True
        else:
            suffix, is_suffix_valid = parse_exponent(address, end)
            exponent += suffix
            is_valid &= is_suffix_valid
            break
    value = float(sign * mantissa)
    while exponent != 0 and is_valid:  # The rest of a date is scanned as a huge exponent.
        step = max(-308, min(exponent, 308))
        value = value * _POWERS_OF_TEN[step] if step > 0 else value / _POWERS_OF_TEN[-step]
        exponent -= step
    return value, is_valid


@inline_kernel
def trim_spaces(start: int, end: int) -> tuple[int, int]:
    while start < end and load_byte(start) == _SPACE:
        start += 1
    while start < end and load_byte(end - 1) == _SPACE:
        end -= 1
    return start, end


@inline_kernel
def parse_boolean(start: int, end: int) -> tuple[float, bool]:
    """Return (value, is valid) for `true` or `false` in any letter case."""
    is_true = _is_keyword(start, end, _TRUE, 4)
    return (1.0 if is_true else 0.0), is_true or _is_keyword(start, end, _FALSE, 5)


@kernel
def parse_number(start: int, end: int) -> tuple[float, bool]:
    """Return (value, is valid) for a number, a boolean or a missing value, which is NaN."""
    start, end = trim_spaces(start, end)
    if start == end:
        return np.nan, True
    value, is_valid = _parse_decimal(start, end)
    if is_valid:
        return value, True
    value, is_valid = parse_boolean(start, end)
    if is_valid:
        return value, True
    return np.nan, (
        _is_keyword(start, end, _NULL, 4)
        or _is_keyword(start, end, _NONE, 4)
        or _is_keyword(start, end, _NA, 2)
        or _is_keyword(start, end, _N_A, 3)
        or (end - start == 2 and bool(truncate_word(load_word(start), 2) == _HIVE_NULL))
    )


@inline_kernel
def convert_label(value: float, is_real: bool) -> float:
    """Return the label that `value` stands for, or NaN if it is invalid."""
    if is_real:
        return value if np.isfinite(np.float32(value)) else np.nan
    return 1.0 if value == 1 else 0.0 if value == 0 or value == -1 else np.nan


@inline_kernel
def has_time_unit(value: float, unit: int) -> bool:
    """Return whether `value` can be an epoch time with `unit` units per second. 0 allows any."""
    is_finer = _MAX_SECONDS * unit < abs(value) < _MIN_SENTINEL
    is_coarser = MIN_RECENT_SECONDS <= value < MAX_RECENT_SECONDS * unit / 1000
    return unit == 0 or not (is_finer or is_coarser)


@inline_kernel
def hash_number(field_index: int, value: float) -> uint64:
    """Return the hash of a numeric field."""
    size, code = (8, _get_bucket_code(value)) if value == value else (0, uint64(0))
    return hash_first_word(field_index, size, code) >> uint64(32)


@inline_kernel
def get_cycle_hour(value: float, hour_count: int, units_per_hour: int) -> int:
    """Return the hours since 1970 modulo `hour_count`, or 0 without a cycle or a finite value."""
    if hour_count == 0 or not np.isfinite(value):
        return 0
    return int(np.floor(value / units_per_hour) % hour_count)


@inline_kernel_without_refcounts
def hash_bin(
    hash_key: int,
    boundaries: NDArray[np.float64],
    bin_indices: NDArray[np.int64],
    hour: int,
    value: float,
) -> uint64:
    """Return the hash of a numeric field that has `boundaries`. `hour` divides the last bin."""
    rounded = np.float64(np.float32(value))
    index = uint64(0)
    for boundary_index in range(len(boundaries)):  # Vectorized, unlike a binary search.
        index += uint64(boundaries[boundary_index] <= rounded)
    hour = hour if index == uint64(len(boundaries)) else 0
    size = 4 if value == value else 0
    token = truncate_word(uint64(bin_indices[index] + hour), size)
    return hash_first_word(hash_key, size, token) >> uint64(32)


@inline_kernel
def _strip_zero_fraction(start: int, end: int) -> int:
    """Return the address of the point in a token such as `-260.00`, and otherwise `end`."""
    point = end - 1
    while point > start and load_byte(point) == _ZERO:
        point -= 1
    if point == end - 1 or load_byte(point) != _POINT:
        return end
    first_digit = start + int(load_byte(start) == _MINUS)
    for address in range(first_digit, point):
        if not _ZERO <= load_byte(address) <= _ZERO + 9:
            return end
    return point if point > first_digit else end


@inline_kernel
def hash_category(field_index: int, start: int, end: int) -> uint64:
    """Return the hash of a categorical field under the rules of feature version 1."""
    start, end = trim_spaces(start, end)
    if _is_keyword(start, end, _TRUE, 4) or _is_keyword(start, end, _FALSE, 5):
        keyword = _TRUE if end - start == 4 else _FALSE
        return hash_first_word(field_index, end - start, keyword) >> uint64(32)
    return hash_token(field_index, start, _strip_zero_fraction(start, end))


@inline_kernel
def hash_short_number(field_index: int, word: uint64, size: int) -> tuple[uint64, bool]:
    """Like `hash_short_value` for a numeric field, where an integer's hash is correct."""
    value, is_integer = _parse_short_integer(word, size)
    code = _get_bucket_code(value)
    return hash_first_word(field_index, 8 if size else 0, code) >> uint64(32), is_integer
