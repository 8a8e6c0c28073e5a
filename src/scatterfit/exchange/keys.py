"""Sets of table rows: their index in memory, and their encoding.

An encoded set is its key count and word count, the words, and the low byte of each ascending key.
Key number `i` sets bit `i + (key >> 8)` of the words, which is the Elias-Fano code.
"""

import struct

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from scatterfit.errors import ModelError
from scatterfit.exchange.sparse_rows import PayloadReader
from scatterfit.kernels.arithmetic import count_set_bits, prefetch_row
from scatterfit.kernels.arrays import Bytes, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.page_pool import PagePool

Words = NDArray[np.uint64]

HEADER = struct.Struct("<II")
PREFETCH_DISTANCE = 512
"""Most hashes of a row are frequent ones, so few of these many prefetches miss the cache."""
IDENTITY_SCALE = 2**32
"""A value selects the key `value * scale >> 32`, so this scale makes it its own key."""
_SHIFT = np.uint64(32)


class KeySet:
    """A subset of `range(row_count)`. Add all keys, call `sort_keys`, and then find positions.

    A word has the membership bits of 32 keys, and above them the number of smaller members.
    """

    def __init__(self, row_count: int, pool: PagePool | None = None) -> None:
        self._row_count = row_count
        size = 8 * (row_count // 32 + 1)
        data = pool.allocate_bytes(size) if pool else np.empty(size, np.uint8)
        data.fill(0)
        self._words = data.view(np.uint64)

    def add_keys(self, keys: Indices) -> None:
        _set_bits(self._words, view_read_only(keys), IDENTITY_SCALE)

    def add_hashes(self, hashes: Indices) -> None:
        """Add the hash buckets of `hashes`."""
        _set_bits(self._words, view_read_only(hashes).reshape(-1), self._row_count)

    def number_keys(self) -> int:
        """Like `sort_keys`, but return only the number of members."""
        return _store_ranks(self._words)

    def sort_keys(self) -> Indices:
        """Return the members in ascending order."""
        return _list_members(self._words, self.number_keys())

    def find_keys(self, keys: Indices) -> Indices:
        """Return the position of each key in that order. Raises `ModelError` for a non-member."""
        return self._find_positions(keys, IDENTITY_SCALE, 0)

    def find_hashes(self, hashes: Indices, left_shift: int) -> Indices:
        """Like `find_keys` for the hash buckets of `hashes`, with each position shifted left."""
        return self._find_positions(hashes, self._row_count, left_shift)

    def _find_positions(self, values: Indices, scale: int, left_shift: int) -> Indices:
        positions = np.empty(values.size, np.uint32)
        flat_values = view_read_only(values).reshape(-1)
        if not _fill_positions(self._words, flat_values, scale, left_shift, positions):
            raise ModelError("a row uses a hash bucket that its request does not list")
        return positions.reshape(values.shape)


def encode_keys(keys: Indices) -> bytes:
    """Return the encoding of the ascending `keys`."""
    words = np.zeros((len(keys) + (int(keys[-1]) >> 8)) // 64 + 1 if len(keys) else 0, np.uint64)
    _encode_high_bits(view_read_only(keys), words)
    return b"".join((HEADER.pack(len(keys), len(words)), words.data, keys.astype(np.uint8).data))


def read_keys(reader: PayloadReader, row_count: int) -> Indices:
    """Return the next result of `encode_keys`. Raises `ModelError` unless all are in range."""
    key_count, word_count = HEADER.unpack(reader.read_bytes(HEADER.size).data)
    words = view_read_only(reader.read_bytes(8 * word_count).view(np.uint64))
    low_bytes = reader.read_bytes(key_count)
    keys = np.empty(key_count, np.uint32)
    if not _decode_keys(words, low_bytes, row_count, keys):
        raise ModelError(f"a payload does not encode {key_count} keys below {row_count}")
    return keys


@inline_kernel_without_refcounts
def _get_key(values: Indices, index: int, scale: int) -> np.uint64:
    return np.uint64(values[np.uint64(index)]) * np.uint64(scale) >> _SHIFT


@inline_kernel_without_refcounts
def _prefetch_word(words: Words, values: Indices, index: int, scale: int) -> None:
    later_index = min(index + PREFETCH_DISTANCE, len(values) - 1)
    prefetch_row(words, _get_key(values, later_index, scale) >> np.uint64(5))


@kernel
def _set_bits(words: Words, values: Indices, scale: int) -> None:
    for index in range(len(values)):
        _prefetch_word(words, values, index, scale)
        key = _get_key(values, index, scale)
        words[key >> np.uint64(5)] |= np.uint64(1) << (key & np.uint64(31))


@kernel
def _store_ranks(words: Words) -> int:
    count = np.uint64(0)
    for index in range(len(words)):
        bits = np.uint64(np.uint32(words[index]))
        words[index] = bits | count << _SHIFT
        count += count_set_bits(bits)
    return int(np.int64(count))


@kernel
def _list_members(words: Words, key_count: int) -> Indices:
    keys = np.empty(key_count + 1, np.uint32)
    count = np.uint64(0)
    for index in range(len(words)):
        bits = np.uint64(np.uint32(words[index]))
        while True:
            for _ in range(2):  # A branch per member of a sparse set would be mispredicted.
                keys[count] = np.uint64(32 * index) + trailing_zeros(bits)
                count += np.uint64(bits != 0)
                bits &= bits - np.uint64(1)
            if not bits:
                break
    return keys[:key_count]


@kernel
def _fill_positions(
    words: Words, values: Indices, scale: int, left_shift: int, positions: Indices
) -> bool:
    """Return whether all keys are members."""
    common_bits = np.uint64(1)
    for index in range(len(values)):
        _prefetch_word(words, values, index, scale)
        key = _get_key(values, index, scale)
        word, bit = words[key >> np.uint64(5)], key & np.uint64(31)
        common_bits &= word >> bit
        rank = (word >> _SHIFT) + count_set_bits(word & (np.uint64(1) << bit) - np.uint64(1))
        positions[index] = rank << np.uint64(left_shift)
    return bool(common_bits)


@kernel
def _encode_high_bits(keys: Indices, words: Words) -> None:
    for index in range(len(keys)):
        bit = np.uint64(index) + np.uint64(keys[index] >> 8)
        words[bit >> np.uint64(6)] |= np.uint64(1) << (bit & np.uint64(63))


@kernel
def _decode_keys(words: Words, low_bytes: Bytes, row_count: int, keys: Indices) -> bool:
    """Return whether the words encode one key below `row_count` for each low byte."""
    count = end = np.uint64(0)
    for word in words:
        count += count_set_bits(word)
    if count != len(keys):
        return False
    count = np.uint64(0)
    for index, bits in enumerate(words):
        while bits:
            high_bits = np.uint64(64 * index) + trailing_zeros(bits) - count
            keys[count] = key = high_bits << np.uint64(8) | np.uint64(low_bytes[count])
            end = max(end, key + np.uint64(1))
            count += np.uint64(1)
            bits &= bits - np.uint64(1)
    return bool(end <= np.uint64(row_count))
