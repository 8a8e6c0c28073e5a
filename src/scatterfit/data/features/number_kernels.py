"""Kernels that write the canonical text of a number in a categorical field.

They move decimal digits, so an identifier of any length stays exact. Only a small number with many
digits is rounded.
"""

import numpy as np

from scatterfit.data.features import notations
from scatterfit.data.features.value_kernels import parse_exponent, parse_number, parse_sign
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte, store_byte

MAX_NUMBER_SIZE = 400
"""A longer token is text, as is one with a larger exponent."""

_PLUS, _MINUS, _POINT, _ZERO, _NINE, _LETTER_E = b"+-.09e"
_MAX_EXACT_DIGIT_COUNT = 12
_MAX_ROUNDED_INTEGER_SIZE = 5
_ROUNDED_DIGIT_COUNT = 7
_MIN_FLOAT32_INTEGER_SIZE = -36
"""A number below 1e-37 may be no normal float32."""
_MIN_LONG_INTEGER_SIZE = 10
"""The digits of an epoch time in seconds."""
_MAX_FLOAT_INTEGER_SIZE = len(str(2**53))


@inline_kernel
def _scan_number(start: int, end: int, digits: int) -> tuple[int, int]:
    """Copy the digits of an unsigned number, without leading zeros, to the address `digits`.

    Return their count, or -1 for other text, and how many of them precede the point.
    """
    count = integer_size = 0
    has_point = has_digit = False
    for address in range(start, end):
        byte = load_byte(address)
        if _ZERO <= byte <= _NINE:
            has_digit = True
            is_significant = count > 0 or byte != _ZERO
            store_byte(digits + count, byte)
            count += int(is_significant)
            integer_size += int(is_significant) - int(has_point)
        elif byte == _POINT and not has_point:
            has_point = True
        else:
            # With neither a point nor an exponent sign, `12345e67` is a hexadecimal identifier.
            if not (has_point or load_byte(address + 1) in (_PLUS, _MINUS)):
                return -1, 0
            exponent, is_valid = parse_exponent(address, end)
            is_valid &= has_digit and abs(exponent) <= MAX_NUMBER_SIZE
            return (count if is_valid else -1), integer_size + exponent
    return (count if has_digit else -1), integer_size


@inline_kernel
def _count_without_trailing_zeros(digits: int, count: int) -> int:
    while count and load_byte(digits + count - 1) == _ZERO:
        count -= 1
    return count


@inline_kernel
def _round_digits(digits: int, integer_size: int) -> tuple[int, int]:
    """Round half up to `_ROUNDED_DIGIT_COUNT` digits. Return as `_scan_number` does."""
    count = _ROUNDED_DIGIT_COUNT
    if load_byte(digits + count) < _ZERO + 5:
        return _count_without_trailing_zeros(digits, count), integer_size
    while count and load_byte(digits + count - 1) == _NINE:
        count -= 1
    if count == 0:
        store_byte(digits, _ZERO + 1)
        return 1, integer_size + 1
    store_byte(digits + count - 1, load_byte(digits + count - 1) + 1)
    return count, integer_size


@kernel
def _write_float32_digits(value: float, digits: int) -> tuple[int, int]:
    """Write the fewest digits that identify the float32 of `value`. Return like `_scan_number`."""
    target = np.float32(value)
    scale = 1.0
    decimal_count = 0
    while np.float32(np.rint(np.float64(target) * scale) / scale) != target:
        scale *= 10
        decimal_count += 1
    mantissa = int(np.rint(np.float64(target) * scale))
    count = 1
    while mantissa >= 10**count:
        count += 1
    for index in range(count):
        store_byte(digits + count - 1 - index, _ZERO + mantissa % 10)
        mantissa //= 10
    return _count_without_trailing_zeros(digits, count), count - decimal_count


@kernel
def _is_widened_float32(start: int, end: int, mask: int) -> bool:
    """Return whether a number such as `54321.1015625` has all digits of a fractional float32."""
    start = parse_sign(start, end)[1]
    if mask & notations.VERSION_MASK or end - start <= _ROUNDED_DIGIT_COUNT + 1:
        return False
    value = parse_number(start, end)[0]
    return bool(value != np.floor(value) and np.float64(np.float32(value)) == value)


@kernel
def write_number(start: int, end: int, output: int, mask: int) -> int:
    """Write a number in plain decimal notation and return its end, or 0 if the token is none.

    `output` is the address of `4 * MAX_NUMBER_SIZE` bytes.
    """
    if end - start > MAX_NUMBER_SIZE:
        return 0
    digits = output + 3 * MAX_NUMBER_SIZE
    sign, start = parse_sign(start, end)
    count, integer_size = _scan_number(start, end, digits)
    if count < 0:
        return 0
    count = _count_without_trailing_zeros(digits, count)
    is_long = count > _MAX_EXACT_DIGIT_COUNT and integer_size <= _MAX_ROUNDED_INTEGER_SIZE
    is_long |= _is_widened_float32(start, end, mask)
    is_exact = mask & (notations.LONG_FRACTION | notations.VERSION_3) == notations.LONG_FRACTION
    if count == 0:
        sign = integer_size = 1
    elif is_long and not is_exact:
        # These digits are the error of a binary fraction, as in 0.10000000149011612.
        if mask & notations.VERSION_3 or integer_size < _MIN_FLOAT32_INTEGER_SIZE:
            count, integer_size = _round_digits(digits, integer_size)
        else:
            count, integer_size = _write_float32_digits(parse_number(start, end)[0], digits)
    store_byte(output, _MINUS)
    output += int(sign < 0)
    for index in range(min(integer_size - 1, 0), max(count, integer_size)):
        if index == integer_size:
            store_byte(output, _POINT)
            output += 1
        store_byte(output, load_byte(digits + index) if 0 <= index < count else _ZERO)
        output += 1
    return output


@kernel
def has_exponent(start: int, end: int) -> bool:
    """Return whether a number is in scientific notation."""
    is_found = False
    for address in range(start, end):
        is_found |= load_byte(address) | 0x20 == _LETTER_E
    return is_found


@kernel
def classify_number(start: int, end: int, output: int, output_end: int, mask: int) -> int:
    """Return the flags of a number, given the token that `write_number` has written for it."""
    has_point = False
    for address in range(start, end):
        has_point |= load_byte(address) == _POINT
    is_long = end - start > _MAX_EXACT_DIGIT_COUNT + 1
    for address in range(output, output_end):
        if load_byte(address) == _POINT:
            is_long |= _is_widened_float32(start, end, mask)
            return notations.LONG_FRACTION if is_long else notations.FRACTION
    output += int(load_byte(output) == _MINUS)
    size = output_end - output
    flags = notations.INTEGER | notations.LONG_INTEGER * (size >= _MIN_LONG_INTEGER_SIZE)
    if not (has_point or has_exponent(start, end)):
        return flags | notations.PADDED_INTEGER
    # A float is written as `1.2e+18` or `9007199254740994.0`, and is inexact from 2**53 or 9.0e15.
    is_float = has_exponent(start, end) or load_byte(end - 2) == _POINT
    is_inexact = size + int(load_byte(output) == _NINE) > _MAX_FLOAT_INTEGER_SIZE
    flags |= notations.ROUNDED_INTEGER * (is_float and is_inexact)
    return flags | (notations.LONG_FRACTION if is_long else notations.WHOLE_NUMBER)
