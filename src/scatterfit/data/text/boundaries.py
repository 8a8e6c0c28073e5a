"""Finds a row start in the middle of a file whose quoted values may contain line breaks.

A row has at most `MAX_ROW_SIZE` bytes, so one of the lines in any span of that size starts a row.
Parsing forward from every one of them gives a set of possible row starts that contains the true
one. If the set has one element, that is where a sequential parser would be. A parse with more
malformed rows than the job may skip does not count: if it is the true one, the job fails anyway.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.data.files.content import OVERLAP_SIZE
from scatterfit.data.files.reading import FileReader
from scatterfit.data.schema import MAX_ROW_SIZE, Schema
from scatterfit.data.text.field_kernels import Workspace, get_separators
from scatterfit.data.text.parser import TERMINATOR, create_tokenizer, view_bytes
from scatterfit.data.text.text_kernels import (
    PADDING_SIZE,
    ROW_TOO_LONG,
    STOPPED,
    VALID,
    Dialect,
    get_address,
    split_row,
)
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.decorators import kernel

LOOKBEHIND_SIZE = 2 * MAX_ROW_SIZE + 2
MAX_LOOKBEHIND_SIZE = 128 << 20

_ROW_OVERLAP_SIZE = MAX_ROW_SIZE + PADDING_SIZE + 1
_LINE_FEED = ord("\n")
_RING_SIZE = 2 * MAX_ROW_SIZE
_UNREACHED = 2**31 - 1


def locate_quoted_row(
    reader: FileReader, schema: Schema, start: int, end: int, max_skipped_count: int
) -> tuple[int, Buffer]:
    """Return the offset of the first row at or after `start`, and the text from there past `end`.

    This is one read, unless the quotes before `start` are ambiguous.
    """
    tokenizer = create_tokenizer(schema)
    read_end = max(end + OVERLAP_SIZE, start + _ROW_OVERLAP_SIZE)
    lookbehind_size = LOOKBEHIND_SIZE
    while lookbehind_size <= MAX_LOOKBEHIND_SIZE:
        read_start = max(start - lookbehind_size, schema.header_size)
        text = memoryview(reader.read_range(read_start, read_end))
        offset = start - read_start
        window = view_bytes(b"".join((text[: offset + _ROW_OVERLAP_SIZE], TERMINATOR)))
        is_row_start = read_start == schema.header_size
        first, other_error_count = find_row_start(
            window, offset, is_row_start, tokenizer.dialect, tokenizer.workspace
        )
        if other_error_count > max_skipped_count or other_error_count == _UNREACHED:
            return read_start + first, text[first:]
        lookbehind_size *= 8
    raise InvalidInputError(
        f"{reader.file.name}: the quotes before byte offset {start} do not determine where a row "
        "starts; compress the file, so that it is read sequentially"
    )


@kernel
def find_row_start(
    text: NDArray[np.uint8], offset: int, is_row_start: bool, dialect: Dialect, workspace: Workspace
) -> tuple[int, int]:
    """Return the first row start at or after `offset` of the parse with the fewest malformed rows,
    and the malformed rows of the best parse with another result, or `_UNREACHED`.

    `is_row_start` tells whether `text` is known to begin with a row. `text` extends more than
    `MAX_ROW_SIZE` past `offset`, or to the end of the file, and is followed by a line feed and
    padding. An overlong line gives `offset`: the range in which it starts fails the job.
    """
    base = get_address(text)
    limit = base + len(text) - PADDING_SIZE
    separators = get_separators(workspace, 0)
    unquoted = get_address(workspace.unquoted)
    # For each possible row start, the fewest malformed rows before it. A row has a bounded size,
    # so the index wraps around.
    error_counts = np.full(_RING_SIZE, _UNREACHED, np.int64)
    if is_row_start:
        error_counts[0] = 0
    else:
        error_counts[1 + np.flatnonzero(text[: MAX_ROW_SIZE + 1] == _LINE_FEED)] = 0
    for start in range(offset):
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
    error_counts[index] = _UNREACHED
    return offset + distance, int(error_counts.min())
