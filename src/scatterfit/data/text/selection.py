"""Parses the rows of text that `data.holdout_fraction` assigns to a dataset.

The other rows are removed from the text first. So every parser selects the same rows, and a
malformed row is counted on one side.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.holdout_split import create_split
from scatterfit.data.malformed_rows import MalformedRowError
from scatterfit.data.schema import Schema
from scatterfit.data.text.factory import create_parser
from scatterfit.data.text.field_kernels import Workspace, get_separators
from scatterfit.data.text.parser import TERMINATOR, create_tokenizer, view_bytes
from scatterfit.data.text.text_kernels import (
    PADDING_SIZE,
    ROW_TOO_LONG,
    STOPPED,
    Dialect,
    get_address,
    split_row,
)
from scatterfit.kernels.decorators import kernel

_LINE_FEED = ord("\n")


class SelectingParser:
    """Parses one text file. Used by one thread at a time."""

    def __init__(self, name: str, schema: Schema, config: DataConfig, columns: Columns) -> None:
        self._parser = create_parser(name, schema, config, columns)
        self._split = create_split(name, config, schema)
        self._tokenizer = None if self._split is None else create_tokenizer(schema)

    def parse_text(
        self, text: Buffer, file_offset: int, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        """Like `Parser.parse_text`, for `text` that starts at the uncompressed `file_offset`."""
        if self._split is None or self._tokenizer is None:
            return self._parser.parse_text(text, stop, is_final, max_skipped_count)
        stop = max(stop, 0)
        bounds = self._split.list_bounds(file_offset, file_offset + stop) - file_offset
        # The last range is empty, unless the rows end at an overlong one, which is an error.
        bounds = np.append(bounds, [stop, stop])
        padded = view_bytes(b"".join((text, TERMINATOR)))
        dialect = self._tokenizer.dialect
        if _align_to_rows(padded, bounds, is_final, dialect, self._tokenizer.workspace):
            bounds[-1] = len(text)
        selected = _join_ranges(padded, bounds).data
        try:
            batch, _ = self._parser.parse_text(selected, len(selected), True, max_skipped_count)
        except MalformedRowError as error:
            ends = np.cumsum(bounds[1::2] - bounds[::2])
            index = np.searchsorted(ends, error.offset, side="right")
            offset = bounds[1::2][index] - (ends[index] - error.offset)
            raise MalformedRowError(int(offset), str(error)) from None
        return batch, int(bounds[-1])


@kernel
def _align_to_rows(
    text: NDArray[np.uint8],
    offsets: NDArray[np.int64],
    is_final: bool,
    dialect: Dialect,
    workspace: Workspace,
) -> bool:
    """Advance each of the ascending `offsets` to the start of a row, but not past a row that is
    incomplete or overlong. Return whether it is overlong. `text` ends with `TERMINATOR`."""
    base = get_address(text)
    size = len(text) - PADDING_SIZE
    limit = base + size
    separators = get_separators(workspace, 0)
    unquoted = get_address(workspace.unquoted)
    position = 0
    for index, offset in enumerate(offsets):
        if not dialect.has_quotes and position < offset:
            line_start = offset
            while line_start > position and text[line_start - 1] != _LINE_FEED:
                line_start -= 1
            position = line_start
        while position < offset:
            status, end, _ = split_row(
                base + position, limit, is_final, dialect, separators, unquoted
            )
            if status in (ROW_TOO_LONG, STOPPED) or (end > limit and not is_final):
                offsets[index:] = position
                return status == ROW_TOO_LONG
            position = min(end - base, size)
        offsets[index] = position
    return False


@kernel
def _join_ranges(text: NDArray[np.uint8], bounds: NDArray[np.int64]) -> NDArray[np.uint8]:
    joined = np.empty((bounds[1::2] - bounds[::2]).sum(), np.uint8)
    size = 0
    for index in range(0, len(bounds), 2):
        source = text[bounds[index] : bounds[index + 1]]
        target = joined[size:]
        for offset in range(len(source)):
            target[offset] = source[offset]
        size += len(source)
    return joined
