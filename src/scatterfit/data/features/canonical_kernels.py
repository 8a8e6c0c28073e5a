"""Kernels that hash the canonical text of a value, in every format.

docs/reference/feature-hashing.md has the rules. Tokens are as in `value_kernels.py`, and flags and
masks as in `notations.py`.
"""

import numpy as np
from numpy import uint64

from scatterfit.data.features import notations
from scatterfit.data.features.notations import MISSING_NOTATIONS
from scatterfit.data.features.number_kernels import (
    MAX_NUMBER_SIZE,
    classify_number,
    has_exponent,
    write_number,
)
from scatterfit.data.features.time_kernels import (
    INSTANT,
    NANOSECONDS_PER_SECOND,
    NOT_A_TIME,
    parse_time,
    write_duration,
    write_time,
)
from scatterfit.data.features.value_kernels import (
    hash_category,
    hash_first_word,
    hash_token,
    parse_boolean,
    parse_number,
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
)

INVALID_TEXT = uint64(2**62)
"""Takes the place of the hash of a token that is not UTF-8."""
REFUSED_VALUE = uint64(2**62 + 1)
"""Takes the place of the hash of a token whose class is in the column's mask."""

_NULL_WORDS = np.frombuffer(b"".join(m.ljust(8, b"\0") for m in MISSING_NOTATIONS), uint64)
_KEYWORD_INITIALS = uint64(sum(0x80 << (byte & 31) for byte in b"tfn\\"))
_MAX_KEYWORD_SIZE = len("false")

_SPACE, _MINUS, _ZERO, _NINE, _LETTER_A, _LETTER_F, _LETTER_T = b" -09aft"
_QUOTE, _APOSTROPHE, _COMMA, _SLASH, _COLON, _OPENING_BRACE = b"\"',/:{"
_HIVE_ELEMENT_SEPARATOR = 2
_MINUS_ONE = uint64(int.from_bytes(b"-1", "little"))
_HIGH_BITS = uint64(0x8080808080808080)
_ZEROS = uint64(0x3030303030303030)
OUTPUT_SIZE = 4 * MAX_NUMBER_SIZE
_UUID_SIZE = 36
_UUID_BYTE_COUNT = 16
_UUID_HYPHEN_OFFSETS = (8, 13, 18, 23)
_UUID_BYTE_OFFSETS = np.array([0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34])


@inline_kernel
def find_non_digits(word: uint64, size: int) -> uint64:
    """Return the high bit of each of the first `size` bytes that is no digit, for ASCII text."""
    return uint64((truncate_word(word ^ _ZEROS, size) + uint64(0x7676767676767676)) & _HIGH_BITS)


@inline_kernel
def hash_short_value(hash_key: int, word: uint64, size: int) -> tuple[uint64, bool]:
    """Return (hash, is correct) without branches, from the first 8 bytes of a categorical token.

    The hash is correct if the token is no longer than that and is evidently canonical.
    """
    non_digits = find_non_digits(word, size)
    word = truncate_word(word, size)
    symbols = ((non_digits & ~(word << uint64(1))) | word) & _HIGH_BITS
    has_symbol = (symbols != 0) & (word != _MINUS_ONE)
    initial = _KEYWORD_INITIALS >> (word & uint64(31))
    may_be_keyword = (initial & non_digits & uint64(0x80) != 0) & (size <= _MAX_KEYWORD_SIZE)
    has_leading_zero = (non_digits == 0) & (word & uint64(0xFF) == uint64(_ZERO)) & (size > 1)
    state = hash_first_word(hash_key, size & 15, word)
    return state >> uint64(32), not (has_symbol | may_be_keyword | has_leading_zero | (size > 8))


@inline_kernel
def _parse_hexadecimal_digit(address: int) -> int:
    digit = load_byte(address)
    return int((digit & 15) + 9 * (digit >> 6))


@kernel
def _may_be_printable_uuid(start: int, end: int) -> bool:
    """Return True for the text of any UUID whose bytes are UTF-8 and at least `0x20`."""
    if end - start != _UUID_SIZE:
        return False
    previous = 0
    for index in range(_UUID_BYTE_COUNT):
        byte = _parse_hexadecimal_digit(start + _UUID_BYTE_OFFSETS[index]) << 4
        is_continuation = byte & 0xC0 == 0x80
        if (byte < _SPACE) | (previous < 0x80 if is_continuation else previous >= 0xC0):
            return False
        previous = byte
    return True


@inline_kernel
def _is_evidently_canonical(start: int, end: int) -> bool:
    """Recognize most names and identifiers of more than 8 bytes, a word at a time."""
    size = end - start
    initial = load_byte(start)
    if initial == _SPACE or initial | 0x20 == _OPENING_BRACE or load_byte(end - 1) == _SPACE:
        return False
    bits = non_digits = capitals = uint64(0)
    for address in range(start, end, 8):
        word = load_word(min(address, end - 8))
        bits |= word
        non_digits |= find_non_digits(word, 8)
        capitals |= (word << uint64(1)) & ~(word << uint64(2))
    if bits & _HIGH_BITS or (size == _UUID_SIZE and capitals & _HIGH_BITS):
        return False
    if size == _UUID_SIZE and _may_be_printable_uuid(start, end):
        return False
    if non_digits == 0:
        return bool(initial != _ZERO)
    # No number or time starts with a letter, and only a duration has two among its first 8 bytes.
    word = load_word(start)
    letters = (word << uint64(1)) & _HIGH_BITS
    if letters & uint64(0x80) or not letters & (letters - uint64(1)):
        return bool(letters & uint64(0x80))
    return bool(load_byte(start + (count_trailing_zeros(letters) >> 3) - 1) != _SPACE)


@kernel
def _is_utf8(start: int, end: int) -> bool:
    """Return whether a token is UTF-8, which excludes overlong forms and surrogates."""
    while start < end:
        byte = load_byte(start)
        start += 1
        if byte < 0x80:
            continue
        stop = start + 1 + int(byte >= 0xE0) + int(byte >= 0xF0)
        if not 0xC2 <= byte <= 0xF4 or stop > end:
            return False
        minimum = 0xA0 if byte == 0xE0 else 0x90 if byte == 0xF0 else 0x80
        maximum = 0x9F if byte == 0xED else 0x8F if byte == 0xF4 else 0xBF
        if not minimum <= load_byte(start) <= maximum:
            return False
        for address in range(start + 1, stop):
            if load_byte(address) & 0xC0 != 0x80:
                return False
        start = stop
    return True


@kernel
def parse_keyword(start: int, end: int) -> tuple[float, int]:
    """Return the value and the flags of a boolean or a missing value. Other tokens have no flag."""
    size = end - start
    word = truncate_word(load_word(start), size)
    if size == 0:
        return np.nan, notations.MISSING
    if size == 1:
        byte = load_byte(start)
        is_boolean = byte in (_LETTER_T, _LETTER_F)
        return (1.0 if byte == _LETTER_T else 0.0), notations.BOOLEAN_LETTER * is_boolean
    for index in range(len(_NULL_WORDS) if size <= 8 and load_byte(end - 1) != 0 else 0):
        if word == _NULL_WORDS[index]:
            return np.nan, notations.MISSING | notations.ESCAPED_HIVE_NULL << index
    value, is_boolean = parse_boolean(start, end)
    return value, notations.BOOLEAN_WORD * is_boolean


@inline_kernel
def _write_uuid(start: int, end: int, output: int) -> int:
    """Write a UUID in lowercase and return its end, or 0 if the token is none."""
    if end - start != _UUID_SIZE:
        return 0
    for offset in range(_UUID_SIZE):
        byte = load_byte(start + offset)
        is_digit = _ZERO <= byte <= _NINE or _LETTER_A <= byte | 0x20 <= _LETTER_F
        if not (byte == _MINUS if offset in _UUID_HYPHEN_OFFSETS else is_digit):
            return 0
        store_byte(output + offset, byte | 0x20)
    return output + _UUID_SIZE


@kernel
def _decode_printable_uuid(start: int, end: int, output: int) -> tuple[int, int]:
    """Return the bytes of a UUID if `hash_binary_value` reads them as text, or else the token."""
    if not (_may_be_printable_uuid(start, end) and _write_uuid(start, end, output)):
        return start, end
    for index in range(_UUID_BYTE_COUNT):
        address = start + _UUID_BYTE_OFFSETS[index]
        byte = 16 * _parse_hexadecimal_digit(address) + _parse_hexadecimal_digit(address + 1)
        store_byte(output + index, byte)
    output_end = output + _UUID_BYTE_COUNT
    return trim_spaces(output, output_end) if _is_utf8(output, output_end) else (start, end)


@kernel
def _classify_text(start: int, end: int, mask: int) -> int:
    """Return the class of a token that has no canonical text other than itself."""
    last_space = last_slash = last_comma = last_colon = 0
    for address in range(start, end):
        byte = load_byte(address)
        if byte == _HIVE_ELEMENT_SEPARATOR and mask & notations.PHRASE:  # Only in a sample.
            return notations.LIST
        last_space = address if byte == _SPACE else last_space
        last_slash = address if byte == _SLASH else last_slash
        last_comma = address if byte == _COMMA else last_comma
        last_colon = address if byte == _COLON else last_colon
    initial = load_byte(start)
    is_enclosed = initial | 0x20 == _OPENING_BRACE and load_byte(end - 1) == initial + 2
    if is_enclosed and not (initial == _OPENING_BRACE and last_colon):  # That is an object.
        second = load_byte(start + 1)
        is_numpy_array = last_space != 0 and second <= _NINE
        if last_comma or second in (_QUOTE, _APOSTROPHE) or is_numpy_array:
            return notations.LIST
    if last_slash > last_space > last_colon > 0 and parse_time(start, last_space)[0] == INSTANT:
        return notations.INSTANT | notations.NAMED_ZONE
    return notations.PHRASE * (last_space != 0)


@kernel
def write_canonical_text(start: int, end: int, output: int, mask: int) -> tuple[int, int, int]:
    """Return the canonical token and the flags of a trimmed token.

    `output` is the address of `OUTPUT_SIZE` bytes, to which a changed token is written. Classes
    that are not in `mask` may be left out.
    """
    value, flags = parse_keyword(start, end)
    if flags:
        store_byte(output, _ZERO + int(value == 1))
        return output, output + int(value == value), flags
    output_end = _write_uuid(start, end, output)
    if output_end:
        return output, output_end, notations.UUID
    if load_byte(start) <= _NINE:
        output_end = write_number(start, end, output, mask)
        if output_end:
            return output, output_end, classify_number(start, end, output, output_end, mask)
        kind, seconds, nanoseconds = parse_time(start, end)
        if kind != NOT_A_TIME:
            flags = notations.TIME | notations.INSTANT * (kind == INSTANT)
            return output, write_time(kind, seconds, nanoseconds, output), flags
        number = output + 2 * MAX_NUMBER_SIZE
        number_end = write_duration(start, end, number)
        if number_end and not mask & notations.VERSION_3:
            return output, write_number(number, number_end, output, mask), notations.TIME
    may_be_list = load_byte(start) | 0x20 == _OPENING_BRACE
    needs_class = may_be_list or mask & (notations.NAMED_ZONE | notations.PHRASE) != 0
    return start, end, (_classify_text(start, end, mask) if needs_class else 0)


@kernel
def _hash_canonical_text(hash_key: int, mask: int, start: int, end: int) -> uint64:
    if mask & notations.VERSION_1:
        return hash_category(hash_key, start, end)
    start, end = trim_spaces(start, end)
    if not _is_utf8(start, end):
        return INVALID_TEXT
    if end - start == _UUID_SIZE and not mask & (notations.UUID | notations.VERSION_3):
        start, end = _decode_printable_uuid(start, end, allocate_stack(_UUID_SIZE))
    output, output_end, flags = write_canonical_text(start, end, allocate_stack(OUTPUT_SIZE), mask)
    if flags & mask & notations.CLASS_MASK:
        return REFUSED_VALUE
    # Python and Arrow switch to scientific notation at different magnitudes.
    is_long = flags & notations.LONG_FRACTION != 0 and not mask & notations.VERSION_3
    if flags & mask and not (is_long and has_exponent(start, end)):
        return hash_token(hash_key, start, end)
    return hash_token(hash_key, output, output_end)


@inline_kernel
def hash_value(hash_key: int, mask: int, start: int, end: int) -> uint64:
    """Return the hash of a categorical token, `INVALID_TEXT` or `REFUSED_VALUE`."""
    size = end - start
    if size <= 8:
        word = load_word(start)
        if (find_non_digits(word, size) | truncate_word(word, size) & _HIGH_BITS) == 0:
            # Padded integers are frequent, also among hexadecimal identifiers.
            if not mask & notations.PADDED_INTEGER:
                start += max(min(count_trailing_zeros(word ^ _ZEROS) >> 3, size - 1), 0)
            return hash_token(hash_key, start, end)
    elif not mask & notations.LONG_INTEGER and _is_evidently_canonical(start, end):
        return hash_token(hash_key, start, end)
    return _hash_canonical_text(hash_key, mask, start, end)


@kernel
def hash_binary_value(hash_key: int, mask: int, start: int, end: int) -> uint64:
    """Return the hash of bytes, which are text, a UUID or an opaque identifier.

    The value decides, because readers of Parquet drop the annotations that tell these apart.
    """
    may_be_uuid = end - start == _UUID_BYTE_COUNT
    is_uuid = False
    for address in range(start, end if may_be_uuid else start):
        is_uuid |= load_byte(address) < _SPACE
    if not is_uuid:
        text_hash = hash_value(hash_key, mask, start, end)
        if text_hash != INVALID_TEXT:
            return text_hash
    if not may_be_uuid:
        return hash_token(hash_key, start, end)
    output = allocate_stack(OUTPUT_SIZE)
    index = 0
    for offset in range(_UUID_SIZE):
        if offset in _UUID_HYPHEN_OFFSETS:
            store_byte(output + offset, _MINUS)
            continue
        digit = load_byte(start + index // 2) >> (0 if index % 2 else 4) & 15
        store_byte(output + offset, _ZERO + digit if digit < 10 else _LETTER_A + digit - 10)
        index += 1
    return hash_token(hash_key, output, output + _UUID_SIZE)


@kernel
def _parse_other_number(start: int, end: int) -> tuple[float, bool]:
    start, end = trim_spaces(start, end)
    kind, seconds, nanoseconds = parse_time(start, end)
    if kind != NOT_A_TIME:
        return seconds + nanoseconds / NANOSECONDS_PER_SECOND, True
    number = allocate_stack(MAX_NUMBER_SIZE)
    number_end = write_duration(start, end, number)
    if number_end:
        return parse_number(number, number_end)
    value, flags = parse_keyword(start, end)
    return (value if flags else np.nan), flags != 0


@inline_kernel
def parse_value(start: int, end: int, is_canonical: bool) -> tuple[float, bool]:
    """Like `parse_number`. With `is_canonical`, also accept all keywords, and times as seconds."""
    value, is_valid = parse_number(start, end)
    if is_valid or not is_canonical:
        return value, is_valid
    return _parse_other_number(start, end)
