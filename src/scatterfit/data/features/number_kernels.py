"""Kernels that write the canonical text of a number in a categorical field.

They move decimal digits and never convert to binary, so an identifier of any length stays exact.
"""

from scatterfit.data.features import notations
from scatterfit.data.features.value_kernels import parse_exponent, parse_sign
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte, store_byte

MAX_NUMBER_SIZE = 400
"""A longer token is text, as is one with a larger exponent."""

_PLUS, _MINUS, _POINT, _ZERO, _NINE, _LETTER_E = b"+-.09e"
_MAX_EXACT_DIGIT_COUNT = 12
_MAX_ROUNDED_INTEGER_SIZE = 5
_ROUNDED_DIGIT_COUNT = 7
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
def write_number(start: int, end: int, output: int) -> int:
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
    if count == 0:
        sign = integer_size = 1
    elif count > _MAX_EXACT_DIGIT_COUNT and integer_size <= _MAX_ROUNDED_INTEGER_SIZE:
        # These digits are the error of a binary fraction, as in 0.10000000149011612.
        count, integer_size = _round_digits(digits, integer_size)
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
def classify_number(start: int, end: int, output: int, output_end: int) -> int:
    """Return the flags of a number, given the token that `write_number` has written for it."""
    has_point = has_exponent = False
    for address in range(start, end):
        has_point |= load_byte(address) == _POINT
        has_exponent |= load_byte(address) | 0x20 == _LETTER_E
    is_long = end - start > _MAX_EXACT_DIGIT_COUNT + 1
    for address in range(output, output_end):
        if load_byte(address) == _POINT:
            return notations.LONG_FRACTION if is_long else notations.FRACTION
    output += int(load_byte(output) == _MINUS)
    size = output_end - output
    flags = notations.INTEGER | notations.LONG_INTEGER * (size >= _MIN_LONG_INTEGER_SIZE)
    if not (has_point or has_exponent):
        return flags | notations.PADDED_INTEGER
    # A float is written as `1.2e+18` or `9007199254740994.0`, and is inexact from 2**53 or 9.0e15.
    is_float = has_exponent or load_byte(end - 2) == _POINT
    is_inexact = size + int(load_byte(output) == _NINE) > _MAX_FLOAT_INTEGER_SIZE
    flags |= notations.ROUNDED_INTEGER * (is_float and is_inexact)
    return flags | (notations.LONG_FRACTION if is_long else notations.WHOLE_NUMBER)
