"""Kernels that hash a key by its value to two words, which are both 0 only for a missing key.

An integer has the hash of its shortest decimal text, and a UUID has that of its 16 bytes.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.notations import MISSING_NOTATIONS
from scatterfit.data.features.value_kernels import trim_spaces, truncate_word
from scatterfit.kernels.arithmetic import SPLITMIX_INCREMENT, mix_bits
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte, load_uint32, load_word

Words = tuple[uint64, uint64]

_SPACE, _PLUS, _MINUS, _POINT, _ZERO = b" +-.0"
_UUID_SIZE = 16
_MAX_SHORT_SIZE = 4
_NULL_WORDS = np.frombuffer(b"".join(m.ljust(8, b"\0") for m in MISSING_NOTATIONS), uint64)
_ONES = uint64(0x0101010101010101)
_INTEGER_SIZE = -2
"""Takes the role of a text's size in the hash of an integer. A negative integer adds 1."""
_BLOCK_SIZE = 256
_COUNTER_COUNT = 4096
_MAX_DIGIT_COUNT = 20
_MAX_TENTH = uint64(2**64 // 10)


@inline_kernel
def _absorb_words(state: Words, first: uint64, second: uint64) -> Words:
    """A Feistel network, so two keys of one size collide only if they exceed 16 bytes."""
    left = state[0] ^ first
    right = (state[1] ^ second) + mix_bits(left)
    left += mix_bits(right + SPLITMIX_INCREMENT)
    return left, right + mix_bits(~left)


@inline_kernel
def _create_state(size: int) -> Words:
    word = uint64(np.int64(size + 3)) * SPLITMIX_INCREMENT
    return word, word * SPLITMIX_INCREMENT


@inline_kernel
def _hash_integer(magnitude: uint64, is_negative: bool) -> Words:
    return _absorb_words(_create_state(_INTEGER_SIZE + is_negative), magnitude, uint64(0))


@inline_kernel
def _parse_hexadecimal(word: uint64) -> Words:
    """Return the 4 bytes that 8 digits spell, and a word that is 0 if all are digits."""
    letters = word >> uint64(6) & _ONES
    digits = ((word & _ONES * uint64(15)) + letters * uint64(9)) & _ONES * uint64(15)
    is_large = (digits + _ONES * uint64(6)) >> uint64(4) & _ONES
    errors = (digits + _ONES * uint64(_ZERO) + is_large * uint64(39)) ^ (
        word | letters << uint64(5)
    )
    pairs = (digits << uint64(4) | digits >> uint64(8)) & uint64(0x00FF00FF00FF00FF)
    pairs = (pairs | pairs >> uint64(8)) & uint64(0x0000FFFF0000FFFF)
    return (pairs | pairs >> uint64(16)) & uint64(0xFFFFFFFF), errors


@inline_kernel
def _load_halves(first: int, second: int) -> uint64:
    return uint64(load_uint32(first)) | uint64(load_uint32(second)) << uint64(32)


@inline_kernel
def _load_uuid_digits(start: int, size: int) -> tuple[uint64, uint64, uint64, uint64]:
    """Return the 32 digits of a UUID with or without hyphens, or other bytes for other text."""
    second = third = uint64(0)
    if size == 32:
        second, third = load_word(start + 8), load_word(start + 16)
    elif size == 36:
        errors = (load_byte(start + 8) ^ _MINUS) | (load_byte(start + 13) ^ _MINUS)
        errors |= (load_byte(start + 18) ^ _MINUS) | (load_byte(start + 23) ^ _MINUS)
        second = uint64(0) if errors else _load_halves(start + 9, start + 14)
        third = _load_halves(start + 19, start + 24)
    return load_word(start), second, third, load_word(start + max(size - 8, 0))


@kernel
def _hash_uuids(words: NDArray[uint64]) -> None:
    """Replace four blocks of digits by two of hashes, and one that is 0 for a valid UUID.

    The constant distances let the loop be vectorized.
    """
    for row in range(_BLOCK_SIZE):
        a = _parse_hexadecimal(words[row])
        b = _parse_hexadecimal(words[row + _BLOCK_SIZE])
        c = _parse_hexadecimal(words[row + 2 * _BLOCK_SIZE])
        d = _parse_hexadecimal(words[row + 3 * _BLOCK_SIZE])
        halves = a[0] | b[0] << uint64(32), c[0] | d[0] << uint64(32)
        words[row], words[row + _BLOCK_SIZE] = _absorb_words(_create_state(16), *halves)
        words[row + 2 * _BLOCK_SIZE] = a[1] | b[1] | c[1] | d[1]


@inline_kernel
def _parse_magnitude(start: int, end: int) -> tuple[uint64, bool]:
    """`007` is no integer. `7.0` is, because pandas writes a column with nulls so."""
    if end - start > 2 and load_byte(end - 2) == _POINT and load_byte(end - 1) == _ZERO:
        end -= 2
    value = uint64(0)
    if not 0 < end - start <= _MAX_DIGIT_COUNT or (load_byte(start) == _ZERO and end - start > 1):
        return value, False
    for address in range(start, end):
        digit = uint64(load_byte(address) - _ZERO)
        if digit > uint64(9) or value > _MAX_TENTH - uint64(digit > uint64(5)):
            return value, False
        value = value * uint64(10) + digit
    return value, True


@inline_kernel
def _is_missing(start: int, size: int) -> bool:
    word = truncate_word(load_word(start), size)
    is_missing = size == 0
    for index in range(len(_NULL_WORDS) if 0 < size <= 8 and load_byte(start + size - 1) else 0):
        is_missing |= word == _NULL_WORDS[index]
    return is_missing


@inline_kernel
def _trim_padding(start: int, end: int, is_binary: bool) -> tuple[int, int]:
    """Remove the trailing NULs of text, or else its spaces. A UUID or other bytes have none."""
    text_end = end
    while text_end > start and load_byte(text_end - 1) == 0:
        text_end -= 1
    text_start, text_end = (start, text_end) if text_end < end else trim_spaces(start, end)
    if text_end - text_start == end - start or not (is_binary or load_byte(end - 1) == 0):
        return text_start, text_end
    # The bytes of a binary integer must not become the same key as those of another.
    size = text_end - text_start
    if is_binary and size:
        is_short = end - start <= _MAX_SHORT_SIZE
        if (is_short and load_byte(end - 1) != 0) or _is_missing(text_start, size):
            return start, end
        if size <= _MAX_SHORT_SIZE and load_byte(text_end - 1) == _ZERO and size > 1:
            symbol = load_byte(text_end - 2)
            if symbol == _POINT or symbol == _MINUS:  # noqa: SIM109
                return start, end
    max_byte = 0x7E if end - start == _UUID_SIZE else 0xFF
    is_text = text_start < text_end or load_byte(start) == _SPACE
    for address in range(text_start, text_end):
        is_text &= _SPACE <= load_byte(address) <= max_byte
    return (text_start, text_end) if is_text else (start, end)


@inline_kernel
def _hash_text(start: int, end: int) -> Words:
    size = end - start
    is_negative = size > 0 and load_byte(start) == _MINUS
    magnitude, is_integer = _parse_magnitude(start + is_negative, end)
    if is_integer:
        return _hash_integer(magnitude, is_negative)
    if _is_missing(start, size):
        return uint64(0), uint64(0)
    state = _create_state(size)
    for address in range(start, end, 16):
        first = truncate_word(load_word(address), end - address)
        second = truncate_word(load_word(min(address + 8, end)), max(end - address - 8, 0))
        state = _absorb_words(state, first, second)
    return state


@kernel
def hash_text_keys(
    offsets: NDArray[np.int64], data: NDArray[np.uint8], indices: NDArray[np.int64], is_binary: bool
) -> NDArray[uint64]:
    """Hash the strings `indices`, of which -1 is null. `data` has 8 bytes of padding."""
    base = int(np.int64(data.ctypes.data))
    keys = np.empty((len(indices), 2), uint64)
    words = np.zeros(4 * _BLOCK_SIZE, uint64)
    bounds = np.empty((_BLOCK_SIZE, 2), np.int64)
    for first in range(0, len(indices), _BLOCK_SIZE):
        block = indices[first : first + _BLOCK_SIZE]
        output = keys[first : first + _BLOCK_SIZE]
        for row in range(len(block)):
            start = base + offsets[uint64(max(block[row], 0))]
            end = base + offsets[uint64(block[row] + 1)]
            start, end = _trim_padding(start, end, is_binary)
            bounds[row, 0], bounds[row, 1] = start, end
            digits = _load_uuid_digits(start, end - start)
            for index in range(4):
                words[row + index * _BLOCK_SIZE] = digits[index]
        _hash_uuids(words)
        for row in range(len(block)):
            if words[row + 2 * _BLOCK_SIZE]:
                output[row, 0], output[row, 1] = _hash_text(bounds[row, 0], bounds[row, 1])
            else:
                output[row, 0], output[row, 1] = words[row], words[row + _BLOCK_SIZE]
    return keys


@kernel
def find_exponent_candidates(
    offsets: NDArray[np.int64], data: NDArray[np.uint8], indices: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the rows of `hash_text_keys` whose second or third byte is a point or a plus."""
    rows = np.empty(len(indices), np.int64)
    count = 0
    for row in range(len(indices)):
        start = uint64(offsets[uint64(max(indices[row], 0))])
        second, third = data[start + uint64(1)], data[start + uint64(2)]
        has_symbol = (second == _POINT) | (second == _PLUS) | (third == _POINT) | (third == _PLUS)
        if has_symbol and indices[row] >= 0:
            rows[count] = row
            count += 1
    return rows[:count].copy()


@kernel
def find_frequent_candidates(keys: NDArray[uint64], min_count: float) -> NDArray[np.int64]:
    """Return the rows of all keys that occur `min_count` times, and of a few other keys."""
    counters = np.zeros(_COUNTER_COUNT, np.int32)
    for row in range(len(keys)):
        counters[keys[row, 0] % uint64(_COUNTER_COUNT)] += keys[row, 0] != 0
    rows = np.empty(len(keys) if counters.max() >= min_count else 0, np.int64)
    count = 0
    for row in range(len(rows)):
        rows[count] = row
        count += (counters[keys[row, 0] % uint64(_COUNTER_COUNT)] >= min_count) & (
            keys[row, 0] != 0
        )
    return rows[:count].copy()


@kernel
def hash_integer_keys(values: NDArray[np.int64], is_signed: bool) -> NDArray[uint64]:
    keys = np.empty((len(values), 2), uint64)
    for row in range(len(values)):
        is_negative = is_signed and values[row] < 0
        magnitude = uint64(-values[row] if is_negative else values[row])
        keys[row, 0], keys[row, 1] = _hash_integer(magnitude, is_negative)
    return keys


@kernel
def recover_integers(keys: NDArray[uint64]) -> tuple[NDArray[uint64], NDArray[np.bool_]]:
    """Invert `_hash_integer`: return each key's magnitude, which is 0 for text, and its sign."""
    magnitudes = np.empty(len(keys), uint64)
    signs = np.empty(len(keys), np.bool_)
    for row in range(len(keys)):
        right = keys[row, 1] - mix_bits(~keys[row, 0])
        left = keys[row, 0] - mix_bits(right + SPLITMIX_INCREMENT)
        right -= mix_bits(left)
        signs[row] = right == _create_state(_INTEGER_SIZE + 1)[1]
        state = _create_state(_INTEGER_SIZE + signs[row])
        magnitudes[row] = left ^ state[0] if right == state[1] else uint64(0)
    return magnitudes, signs
