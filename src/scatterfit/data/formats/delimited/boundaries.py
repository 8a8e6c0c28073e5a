"""Finds a row start in the middle of a file whose quoted values may contain line breaks.

A row has at most `MAX_ROW_SIZE` bytes, so one of the lines in any span of that size starts a row.
Parsing forward from every one of them gives a set of possible row starts that contains the true
one. If the set has one element, that is where a sequential parser would be. A parse with more
malformed rows than the job may skip does not count: if it is the true one, the job fails anyway.
While several parses remain, the search starts earlier, at most at a row start that is known.
"""

from bisect import bisect_right, insort
from threading import Lock
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.data.formats.delimited.field_kernels import Workspace, get_separators
from scatterfit.data.formats.delimited.parser import TERMINATOR, create_tokenizer, view_bytes
from scatterfit.data.formats.delimited.text_kernels import (
    PADDING_SIZE,
    ROW_TOO_LONG,
    STOPPED,
    VALID,
    Dialect,
    get_address,
    split_row,
)
from scatterfit.data.schema import MAX_ROW_SIZE, Schema
from scatterfit.data.sources.content import OVERLAP_SIZE
from scatterfit.data.sources.reading import FileReader
from scatterfit.kernels.decorators import kernel

LOOKBEHIND_SIZE = 2 * MAX_ROW_SIZE + 2

_SCAN_READ_SIZE = 64 * LOOKBEHIND_SIZE
_ROW_OVERLAP_SIZE = MAX_ROW_SIZE + PADDING_SIZE + 1
_LINE_FEED = ord("\n")
_RING_SIZE = 2 * MAX_ROW_SIZE
_UNREACHED = 2**31 - 1

_known_starts = WeakKeyDictionary[FileReader, tuple[Lock, list[int]]]()
"""Ascending row starts of each ambiguous file, so that its ranges share one scan."""


def locate_quoted_row(
    reader: FileReader, schema: Schema, start: int, end: int, max_skipped_count: int
) -> tuple[int, Buffer]:
    """Return the offset of the first row at or after `start`, and the text from there past `end`.

    This is one read, unless the quotes before `start` are ambiguous.
    """
    read_start = max(start - LOOKBEHIND_SIZE, schema.header_size)
    read_end = max(end + OVERLAP_SIZE, start + _ROW_OVERLAP_SIZE)
    text = memoryview(reader.read_range(read_start, read_end))
    search = RowSearch(schema, read_start, read_start == schema.header_size, max_skipped_count)
    first = search.advance_to(start, text)
    if first is None:
        lock, row_starts = _known_starts.setdefault(reader, (Lock(), [schema.header_size]))
        with lock:
            first = _scan_preceding_text(reader, schema, start, max_skipped_count, row_starts)
    return first, text[first - read_start :]


def _scan_preceding_text(
    reader: FileReader, schema: Schema, start: int, max_skipped_count: int, row_starts: list[int]
) -> int:
    """Return the first row start at or after `start`, and add some before it to `row_starts`."""
    known_start = row_starts[bisect_right(row_starts, start - 1) - 1]
    lookbehind_size = LOOKBEHIND_SIZE
    first = None
    while first is None:
        lookbehind_size *= 8
        origin = max(start - lookbehind_size, known_start)
        search = RowSearch(schema, origin, origin == known_start, max_skipped_count)
        for read_start in range(origin, start, _SCAN_READ_SIZE):
            read_end = min(read_start + _SCAN_READ_SIZE, start)
            text = memoryview(reader.read_range(read_start, read_end + _ROW_OVERLAP_SIZE))
            for offset in range(read_start, read_end, LOOKBEHIND_SIZE):
                end = min(offset + LOOKBEHIND_SIZE, read_end)
                if (first := search.advance_to(end, text[offset - read_start :])) is not None:
                    insort(row_starts, first)
    return first


class RowSearch:
    """Follows every possible parse of a file from `offset`, in bounded memory."""

    def __init__(
        self, schema: Schema, offset: int, is_row_start: bool, max_skipped_count: int
    ) -> None:
        self._tokenizer = create_tokenizer(schema)
        self._offset = offset
        self._max_skipped_count = min(max_skipped_count, _UNREACHED - 1)
        self._has_begun = is_row_start
        self._error_counts = np.full(_RING_SIZE, _UNREACHED, np.int64)
        self._error_counts[offset % _RING_SIZE] = 0 if is_row_start else _UNREACHED

    def advance_to(self, end: int, text: Buffer) -> int | None:
        """Return the first row start at or after `end`, or None if the parses disagree.

        `text` has the bytes from the previous `end` to `_ROW_OVERLAP_SIZE` past this one.
        """
        origin = self._offset
        self._offset = end
        window = view_bytes(b"".join((text[: end - origin + _ROW_OVERLAP_SIZE], TERMINATOR)))
        if not self._has_begun:
            line_feeds = np.flatnonzero(window[: MAX_ROW_SIZE + 1] == _LINE_FEED)
            self._error_counts[(origin + line_feeds + 1) % _RING_SIZE] = 0
            self._has_begun = True
        tokenizer = self._tokenizer
        first, other_error_count = _find_row_start(
            window, origin, end, self._error_counts, tokenizer.dialect, tokenizer.workspace
        )
        return first if other_error_count > self._max_skipped_count else None


@kernel
def _find_row_start(
    text: NDArray[np.uint8],
    origin: int,
    offset: int,
    error_counts: NDArray[np.int64],
    dialect: Dialect,
    workspace: Workspace,
) -> tuple[int, int]:
    """Return the first row start at or after `offset` of the parse with the fewest malformed rows,
    and the malformed rows of the best parse with another result, or `_UNREACHED`.

    `text` starts at the file's offset `origin`. It extends more than `MAX_ROW_SIZE` past `offset`,
    or to the end of the file, and is followed by a line feed and padding. An overlong line gives
    `offset`: the range in which it starts fails the job. `error_counts` is a ring buffer of the
    fewest malformed rows before each possible row start, which advances from `origin` to `offset`.
    """
    base = get_address(text) - origin
    limit = get_address(text) + len(text) - PADDING_SIZE
    separators = get_separators(workspace, 0)
    unquoted = get_address(workspace.unquoted)
    for start in range(origin, offset):
        error_count = error_counts[start % _RING_SIZE]
        if error_count != _UNREACHED:
            error_counts[start % _RING_SIZE] = _UNREACHED
            status, end, count = split_row(base + start, limit, True, dialect, separators, unquoted)
            if status in (ROW_TOO_LONG, STOPPED):
                return offset, _UNREACHED
            error_count += status != VALID or (count != 0 and count != dialect.column_count)
            index = (end - base) % _RING_SIZE
            error_counts[index] = min(error_counts[index], error_count)
    index = int(error_counts.argmin())
    distance = (index - offset) % _RING_SIZE if error_counts[index] != _UNREACHED else 0
    error_count = error_counts[index]
    error_counts[index] = _UNREACHED
    other_error_count = int(error_counts.min())
    error_counts[index] = error_count
    return offset + distance, other_error_count
