"""Finds a row start in the middle of a file whose quoted values may contain line breaks.

A row has at most `MAX_ROW_SIZE` bytes, so one of the lines in any span of that size starts a row.
Parsing forward from every one of them gives a set of possible row starts that contains the true
one. If the set has one element, that is where a sequential parser would be.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.data.text.field_kernels import Workspace, get_separators
from scatterfit.data.text.text_kernels import (
    PADDING_SIZE,
    ROW_TOO_LONG,
    STOPPED,
    Dialect,
    get_address,
    split_row,
)
from scatterfit.kernels.decorators import kernel

AMBIGUOUS = -1
_LINE_FEED = ord("\n")


@kernel
def find_row_start(
    text: NDArray[np.uint8], offset: int, is_row_start: bool, dialect: Dialect, workspace: Workspace
) -> int:
    """Return the start of the first row at or after `offset`, or `AMBIGUOUS`.

    `is_row_start` tells whether `text` is known to begin with a row. `text` extends more than
    `MAX_ROW_SIZE` past `offset`, or to the end of the file, and is followed by a line feed and
    padding. An overlong line gives `offset`: the range in which it starts fails the job.
    """
    base = get_address(text)
    limit = base + len(text) - PADDING_SIZE
    separators = get_separators(workspace, 0)
    unquoted = get_address(workspace.unquoted)
    is_possible = np.zeros(len(text), np.bool_)
    is_possible[0] = is_row_start
    if not is_row_start:
        for start in range(1, MAX_ROW_SIZE + 2):
            is_possible[start] = text[start - 1] == _LINE_FEED
    for start in range(offset):
        if is_possible[start]:
            status, end, _ = split_row(base + start, limit, True, dialect, separators, unquoted)
            if status in (ROW_TOO_LONG, STOPPED):
                return offset
            is_possible[end - base] = True
    starts = np.flatnonzero(is_possible[offset:])
    return AMBIGUOUS if len(starts) > 1 else offset + int(starts.sum())
