"""Kernels that validate JSON and find where a value ends.

The grammar is that of Python's `json` module, except that a line feed ends the text. A function
returns the address after what it skips, or the negated address of the error. The text must be
followed by a line feed and 8 more bytes.
"""

from numpy import int64, uint64

from scatterfit.data.features.value_kernels import truncate_word
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import count_trailing_zeros, load_byte, load_word

MAX_DEPTH = 64
"""The limit on the nesting of a record's value, whose brackets are the bits of one word."""

QUOTE, BACKSLASH, COMMA, OPEN_BRACE, CLOSE_BRACE, OPEN_BRACKET, CLOSE_BRACKET = b'"\\,{}[]'
_SPACE, _TAB, _CARRIAGE_RETURN, _COLON, _MINUS, _PLUS, _POINT = b" \t\r:-+."
_ZERO, _NINE, _A, _E, _U = b"09aeu"
_ESCAPES = tuple(b'"\\/bfnrt')
_TRUE, _FALSE, _NULL, _NAN, _INFINITY = (
    uint64(int.from_bytes(token, "little")) for token in b"true false null NaN Infinity".split()
)
_ONES = uint64(0x0101010101010101)
_HIGH_BITS = uint64(0x8080808080808080)


@inline_kernel
def _find_bytes_below(word: uint64, limit: int) -> uint64:
    """Return a mask whose lowest bit is in the first byte of `word` that is less than `limit`."""
    return (word - _ONES * uint64(limit)) & ~word & _HIGH_BITS


@inline_kernel
def _get_byte_index(mask: uint64) -> int:
    return int(int64(count_trailing_zeros(mask))) >> 3


@inline_kernel
def find_special_byte(address: int) -> int:
    """Return the address of the next quote, backslash or control character."""
    while True:
        word = load_word(address)
        mask = (
            _find_bytes_below(word, _SPACE)
            | _find_bytes_below(word ^ _ONES * uint64(QUOTE), 1)
            | _find_bytes_below(word ^ _ONES * uint64(BACKSLASH), 1)
        )
        if mask:
            return address + _get_byte_index(mask)
        address += 8


@inline_kernel
def parse_code_unit(address: int) -> int:
    """Return the value of four hexadecimal digits, or -1."""
    value = 0
    for offset in range(4):
        byte: int = load_byte(address + offset)
        if _ZERO <= byte <= _NINE:
            value = 16 * value + byte - _ZERO
        elif 0 <= (byte | 32) - _A < 6:
            value = 16 * value + (byte | 32) - _A + 10
        else:
            return -1
    return value


@inline_kernel
def skip_spaces(address: int) -> int:
    """Skip white space. This cannot fail."""
    while load_byte(address) <= _SPACE and load_byte(address) in (_SPACE, _TAB, _CARRIAGE_RETURN):
        address += 1
    return address


@inline_kernel
def skip_string(address: int) -> int:
    """Skip a string, whose bytes are not validated as UTF-8."""
    if load_byte(address) != QUOTE:
        return -address
    while True:
        address = find_special_byte(address + 1)
        if load_byte(address) == QUOTE:
            return address + 1
        if load_byte(address) != BACKSLASH:
            return -address
        address += 1
        byte = load_byte(address)
        if byte not in _ESCAPES and (byte != _U or parse_code_unit(address + 1) < 0):
            return -address


@inline_kernel
def skip_colon(address: int) -> int:
    """Skip from the end of a key, or pass on its error, to the start of the value."""
    if address < 0:
        return address
    address = skip_spaces(address)
    return skip_spaces(address + 1) if load_byte(address) == _COLON else -address


@inline_kernel
def _skip_digits(start: int) -> int:
    address = start
    while True:
        digits = load_word(address) ^ _ONES * uint64(_ZERO)
        mask = ((digits + _ONES * uint64(128 - 10)) | digits) & _HIGH_BITS
        if mask:
            end = address + _get_byte_index(mask)
            return end if end > start else -start
        address += 8


@inline_kernel
def _skip_number(address: int) -> int:
    address += load_byte(address) == _MINUS
    if load_word(address) == _INFINITY:
        return address + 8
    end = _skip_digits(address)
    if (load_byte(address) == _ZERO) & (end > address + 1):
        return -address
    if end > 0 and load_byte(end) == _POINT:
        end = _skip_digits(end + 1)
    if end > 0 and load_byte(end) | 32 == _E:
        end = _skip_digits(end + 1 + (load_byte(end + 1) in (_MINUS, _PLUS)))
    return end


@inline_kernel
def _skip_scalar(address: int) -> int:
    if load_byte(address) == QUOTE:
        return skip_string(address)
    if load_byte(address) > _NINE:
        word = load_word(address)
        if truncate_word(word, 4) in (_NULL, _TRUE):
            return address + 4
        if truncate_word(word, 5) == _FALSE:
            return address + 5
        if truncate_word(word, 3) == _NAN:
            return address + 3
    return _skip_number(address)


@kernel
def _skip_container(address: int) -> int:
    object_bits = uint64(0)
    depth = 0
    while True:
        if object_bits & uint64(1):
            address = skip_colon(skip_string(address))
            if address < 0:
                return address
        byte = load_byte(address)
        if byte in (OPEN_BRACE, OPEN_BRACKET):
            if depth == MAX_DEPTH:
                return -address
            depth += 1
            object_bits = object_bits << uint64(1) | uint64(byte == OPEN_BRACE)
            address = skip_spaces(address + 1)
            if load_byte(address) not in (CLOSE_BRACE, CLOSE_BRACKET):
                continue
        else:
            address = _skip_scalar(address)
            if address < 0:
                return address
            address = skip_spaces(address)
        while load_byte(address) == (CLOSE_BRACE if object_bits & uint64(1) else CLOSE_BRACKET):
            depth -= 1
            if depth == 0:
                return address + 1
            object_bits >>= uint64(1)
            address = skip_spaces(address + 1)
        if load_byte(address) != COMMA:
            return -address
        address = skip_spaces(address + 1)


@inline_kernel
def skip_value(address: int) -> int:
    """Skip any value."""
    if load_byte(address) in (OPEN_BRACE, OPEN_BRACKET):
        return _skip_container(address)
    return _skip_scalar(address)
