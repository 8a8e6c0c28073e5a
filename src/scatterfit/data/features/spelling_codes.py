"""Kernels that give each categorical token a *spelling code* while it is hashed.

The low bits of a code are the token's *group*: missing values, zero, or the integers of one sign
and digit count. The high bits are its *variant*: the null marker, the leading zeros and a
redundant sign, or `LETTER_VARIANT`. Two spellings of one value have one group and two variants.
Other tokens have 0.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features import notations
from scatterfit.data.features.canonical_kernels import find_non_digits, parse_keyword
from scatterfit.data.features.value_kernels import parse_sign, trim_spaces
from scatterfit.kernels.arithmetic import SPLITMIX_INCREMENT
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import count_trailing_zeros, load_byte, load_word, match_bytes

Codes = NDArray[np.uint16]
Keys = NDArray[np.int64]
"""From the highest bits: a column index, a group, a value's hash or 0, and a variant."""

PART_BIT_COUNT = 6
"""Of a group, and of a variant."""
PART_MASK = (1 << PART_BIT_COUNT) - 1
MISSING_GROUP, _ZERO_GROUP, _NEGATIVE_GROUP = 1, 2, 32
LETTER_VARIANT = 31
"""Of `f` and `t`, which are in the groups of 0 and 1."""
CODE_SHIFT = uint64(44)
"""The position of the code above a hash, and in `ValueSample.flags`."""
KEY_GROUP_SHIFT = 32 + PART_BIT_COUNT
KEY_COLUMN_SHIFT = KEY_GROUP_SHIFT + PART_BIT_COUNT
KEY_HASH_MASK = 0xFFFFFFFF << PART_BIT_COUNT

_MINUS, _ZERO, _NINE = b"-09"
_MAX_DIGIT_COUNT = 30
_SIGN_VARIANT = 32
_CACHE_BIT_COUNT = 12


@inline_kernel
def encode_short_spelling(word: uint64, size: int) -> uint64:
    """Like `encode_spelling` without branches, for a token that `hash_short_value` accepts."""
    initial = word & uint64(0xFF)
    code = _ZERO_GROUP + size if initial != uint64(_ZERO) else _ZERO_GROUP
    code = code if find_non_digits(word, size) == 0 else 0
    code = code if initial != uint64(_MINUS) else _NEGATIVE_GROUP + 1
    return uint64(code if size else MISSING_GROUP) << CODE_SHIFT


@kernel
def _classify_spelling(start: int, end: int) -> int:
    start, end = trim_spaces(start, end)
    sign, first_digit = parse_sign(start, end)
    is_integer = first_digit < end
    for address in range(first_digit, end, 8):
        is_integer &= find_non_digits(load_word(address), end - address) == 0
    if not is_integer:
        value, flags = parse_keyword(start, end) if end - start <= 8 else (0.0, 0)
        if flags & notations.BOOLEAN_LETTER:
            return _ZERO_GROUP + int(value) | LETTER_VARIANT << PART_BIT_COUNT
        if not flags & notations.MISSING:
            return 0
        marker = flags // notations.ESCAPED_HIVE_NULL
        return MISSING_GROUP | (1 + count_trailing_zeros(marker) if marker else 0) << PART_BIT_COUNT
    first = first_digit
    while first < end - 1 and load_byte(first) == _ZERO:
        first += 1
    digit_count = min(end - first, _MAX_DIGIT_COUNT) * (load_byte(first) != _ZERO)
    is_negative = sign < 0 and digit_count > 0
    variant = min(first - first_digit, LETTER_VARIANT - 1)
    variant += _SIGN_VARIANT * (first_digit > start and not is_negative)
    group = (_NEGATIVE_GROUP if is_negative else _ZERO_GROUP) + digit_count
    return int(group | variant << PART_BIT_COUNT)


@inline_kernel
def encode_spelling(start: int, end: int) -> uint64:
    """Return the code of a token, shifted by `CODE_SHIFT`."""
    has_letter = load_word(start) & uint64(0x4040404040404040) != 0
    if end - start > 8 and has_letter:
        return uint64(0)
    return uint64(_classify_spelling(start, end)) << CODE_SHIFT


@inline_kernel_without_refcounts
def _select_rows(codes: Codes, lists_integers: bool, rows: NDArray[np.uint32]) -> int:
    """Fill `rows` with at least one row of each key, and return their count."""
    address = int(np.int64(codes.ctypes.data))
    vector_row_count = len(codes) & -32
    count = missing_code = integer_code = 0
    for start in range(0, vector_row_count, 32):
        zeros = match_bytes(address + 2 * start, 0)
        known = match_bytes(address + 2 * start, missing_code) | zeros
        known |= match_bytes(address + 2 * start, integer_code)
        pending_bytes = ~(known & zeros >> uint64(1)) & uint64(0x5555555555555555)
        while pending_bytes:
            row = start + (count_trailing_zeros(pending_bytes) >> 1)
            pending_bytes &= pending_bytes - uint64(1)
            rows[uint64(count)] = row
            count += 1
            code = int(np.int64(codes[uint64(row)]))
            missing_code |= code == MISSING_GROUP
            if not lists_integers and MISSING_GROUP < code <= PART_MASK:
                integer_code = code
    for row in range(vector_row_count, len(codes)):
        rows[count] = row
        count += codes[row] != 0
    return count


@kernel
def list_keys(codes: Codes, hashes: NDArray[np.uint32], templates: NDArray[np.int64]) -> Keys:
    """Return the keys of the tokens with a code, without most repetitions.

    `codes` is indexed by field and row, and `hashes` by row and field. A field's template is -1 to
    skip it, or has its column's bits, and `KEY_HASH_MASK` if the keys of its integers have hashes.
    """
    recent_keys = np.zeros(1 << _CACHE_BIT_COUNT, np.int64)
    rows = np.empty(len(hashes), np.uint32)
    keys = [0][:0]
    for field_index, template in enumerate(templates):
        if template < 0:
            continue
        lists_integers = template & KEY_HASH_MASK != 0
        field_codes = codes[field_index, : len(hashes)]
        for row in rows[: _select_rows(field_codes, lists_integers, rows)]:
            code = int(np.int64(field_codes[row]))
            key = template & ~KEY_HASH_MASK | (code & PART_MASK) << KEY_GROUP_SHIFT
            key |= code >> PART_BIT_COUNT
            if lists_integers and code & PART_MASK != MISSING_GROUP:
                key |= int(np.int64(hashes[row, field_index])) << PART_BIT_COUNT
            slot = uint64(key) * SPLITMIX_INCREMENT >> uint64(64 - _CACHE_BIT_COUNT)
            if recent_keys[slot] != key:
                recent_keys[slot] = key
                keys.append(key)
    return np.array(keys)
