"""Splits a data page of any size into small ones. fastparquet writes one for a whole column."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.data.formats.parquet.parquet_kernels import (
    ANY_ENTRY_COUNT,
    decode_indices,
    split_strings,
)
from scatterfit.data.formats.parquet.streams import ByteStream, encode_varint, view_page_bytes
from scatterfit.kernels.arrays import Bytes

PART_SIZE = 1 << 19
MAX_PART_ROW_COUNT = 1 << 16
MAX_VALUE_SIZE = 64 << 20

_MAX_INDEX_SIZE = 9
"""A run of one dictionary index, with the longest header."""


@dataclass(slots=True)
class Entries:
    """Up to `count` plain values: a dictionary, or those of one data page."""

    values: Bytes
    count: int
    converted: Any = None


@dataclass(slots=True)
class Page:
    """The rows of a data page that have not been decoded. `state` is that of `decode_indices`."""

    row_count: int
    levels: Bytes
    values: Bytes
    entries: Entries
    state: NDArray[np.int64]


class PageSplitter:
    """Reads the values of one data page from `stream`, which must end at offset `size`."""

    def __init__(
        self, column_name: str, stream: ByteStream, size: int, levels: Bytes, row_count: int
    ) -> None:
        self._column_name = column_name
        self._stream = stream
        self._size = size
        self._levels = levels
        self._row_count = row_count
        self._level_state = np.zeros(2, np.int64)

    def split_plain_values(self, value_size: int | None) -> Iterator[Page]:
        """Yield the parts of a page of numbers, or of strings if `value_size` is None."""
        while self._row_count:
            indices = np.empty(min(self._row_count, MAX_PART_ROW_COUNT), np.uint32)
            state = np.append(self._level_state, (0, 0))
            levels = self._levels
            self._check(decode_indices(levels, levels, True, ANY_ENTRY_COUNT, 1, state, indices))
            value_counts = (indices > 0).cumsum(dtype=np.int64)
            entries = self._read_entries(int(value_counts[-1]), value_size)
            row_count = int(np.searchsorted(value_counts, entries.count, "right"))
            self._check(row_count > 0)
            state = np.append(self._level_state, (0, 0))
            page = Page(row_count, levels, entries.values, entries, state)
            self._advance_past(page, is_plain=True)
            yield page

    def split_indices(self, dictionary: Entries) -> Iterator[Page]:
        """Yield the parts of a page of dictionary indices."""
        bit_width = bytes(self._stream.read(1))
        runs = b""
        decoded_count = 0
        while self._row_count:
            row_count = min(self._row_count, MAX_PART_ROW_COUNT)
            runs += self._stream.read(max(0, _MAX_INDEX_SIZE * (row_count + 16) - len(runs)))
            state = np.append(self._level_state, (0, decoded_count))
            page = Page(
                row_count, self._levels, view_page_bytes(bit_width + runs), dictionary, state
            )
            offset, decoded_count = self._advance_past(page, is_plain=False)
            runs, decoded_count = _shorten_run(runs[offset:], sum(bit_width), decoded_count)
            yield page

    def _read_entries(self, max_count: int, value_size: int | None) -> Entries:
        if value_size:
            count = min(max_count, len(self._stream.peek_bytes(PART_SIZE)) // value_size)
            return Entries(view_page_bytes(self._stream.read(count * value_size)), count)
        first_size = int.from_bytes(self._stream.peek_bytes(4), "little") if max_count else 0
        self._check(first_size <= self._size)
        if first_size > MAX_VALUE_SIZE:
            raise pa.ArrowCapacityError(
                f"column {self._column_name!r} has a value of {first_size} bytes, more than the "
                f"limit of {MAX_VALUE_SIZE}"
            )
        data = view_page_bytes(self._stream.peek_bytes(max(PART_SIZE, 4 + first_size)))
        offsets, _ = split_strings(data, max_count)
        count = len(offsets) - 2
        return Entries(view_page_bytes(self._stream.read(4 * count + int(offsets[-1]))), count)

    def _advance_past(self, page: Page, is_plain: bool) -> tuple[int, int]:
        """Return the offset of the run of indices after `page`, and its decoded value count."""
        state = page.state.copy()
        rows = np.empty(page.row_count, np.uint32)
        self._check(
            decode_indices(page.levels, page.values, is_plain, ANY_ENTRY_COUNT, 1, state, rows)
        )
        self._level_state = state[:2]
        self._row_count -= page.row_count
        if not self._row_count:
            while self._stream.read(PART_SIZE):
                self._check(self._stream.offset <= self._size)
            self._check(self._stream.offset == self._size)
        return int(state[2]), int(state[3])

    def _check(self, is_valid: bool) -> None:
        if not is_valid:
            raise pa.ArrowInvalid(
                f"column {self._column_name!r} has a page whose content differs from its header"
            )


def _shorten_run(runs: bytes, bit_width: int, decoded_count: int) -> tuple[bytes, int]:
    """Remove the decoded groups of 8 values from the first run, if that is bit-packed."""
    group_count = decoded_count // 8
    if not group_count or not runs[0] & 1:
        return runs, decoded_count
    header_size = 1 + next(index for index, byte in enumerate(runs) if byte < 128)
    header = sum((byte & 127) << 7 * index for index, byte in enumerate(runs[:header_size]))
    rest = runs[header_size + group_count * bit_width :]
    return encode_varint(header - 2 * group_count) + rest, decoded_count % 8
