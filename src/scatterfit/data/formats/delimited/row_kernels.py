"""The kernel that parses delimited text, and copies tokens to Arrow's string layout."""

from typing import NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.canonical_kernels import parse_value
from scatterfit.data.features.spelling_codes import Codes
from scatterfit.data.formats.delimited import field_kernels, text_kernels
from scatterfit.data.formats.delimited.field_kernels import Workspace, get_token
from scatterfit.data.formats.delimited.text_kernels import (
    BLOCK_ROW_COUNT,
    PADDING_SIZE,
    STOPPED,
    VALID,
    Dialect,
    copy_words,
    get_address,
)
from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel

TAIL_SIZE = MAX_ROW_SIZE + PADDING_SIZE
"""A row that starts earlier than this before the end of the text can be read without padding."""


class Output(NamedTuple):
    """The arrays that `parse_rows` fills. The first three are those of a `RowBatch`."""

    labels: NDArray[np.float32]
    hashes: NDArray[np.uint32]
    values: NDArray[np.float32]
    codes: Codes
    row_offsets: NDArray[np.int64]
    token_indices: NDArray[np.int64]
    """The distinct tokens to copy."""
    token_offsets: NDArray[np.int64]
    """The string offsets of each of those, which start with 0."""
    blocks: NDArray[np.uint8]
    """Their bytes, block by block and within a block column by column."""


@inline_kernel_without_refcounts
def _append_block(workspace: Workspace, output: Output, first: int, row_count: int) -> None:
    """Copy the tokens of a block, which starts with row `first`."""
    target = get_address(output.blocks)
    for column in range(len(output.token_indices)):
        target += output.token_offsets[column, first]
    for column, token_index in enumerate(output.token_indices):
        ends = output.token_offsets[column, first + 1 :]
        origin = target - output.token_offsets[column, first]
        for row in range(row_count):
            start, end = get_token(workspace.separators, token_index, row)
            copy_words(start, end - start, target)
            target += end - start
            ends[uint64(row)] = target - origin


@kernel
def join_blocks(output: Output, block_starts: NDArray[np.int64]) -> NDArray[np.uint8]:
    """Return the copied tokens in column order, with 8 bytes of padding after each column."""
    offsets = output.token_offsets
    column_sizes = offsets[:, block_starts[-1]] + 8
    column_starts = np.cumsum(column_sizes) - column_sizes
    data = np.empty(column_sizes.sum(), np.uint8)
    source = get_address(output.blocks)
    for index in range(len(block_starts) - 1):
        for column in range(len(offsets)):
            start = offsets[column, block_starts[index]]
            size = offsets[column, block_starts[index + 1]] - start
            copy_words(source, size, get_address(data) + column_starts[column] + start)
            source += size
    return data


@inline_kernel_without_refcounts
def _parse_block(
    workspace: Workspace, output: Output, first: int, row_count: int
) -> tuple[int, int, int]:
    """Return the status, the count of valid rows, and the token of the first invalid value."""
    status = VALID
    token_index = workspace.label_token_index
    valid_count = field_kernels.parse_labels(workspace, output.labels[first : first + row_count])
    if valid_count < row_count:
        status = text_kernels.INVALID_LABEL
        row_count = valid_count
    valid_count, index = field_kernels.hash_block(
        workspace, output.hashes[first : first + row_count], output.codes, first
    )
    if valid_count < row_count:
        is_numeric = index < workspace.numeric_count
        status = text_kernels.INVALID_NUMBER if is_numeric else text_kernels.INVALID_UTF8
        token_index = workspace.token_indices[index]
    for index in range(output.values.shape[1]):
        for row in range(valid_count):
            start, end = get_token(workspace.separators, workspace.token_indices[index], row)
            output.values[first + row, index] = parse_value(start, end, workspace.is_canonical)[0]
    for row in range(valid_count):
        output.row_offsets[first + row] = workspace.row_offsets[row, 0]
    _append_block(workspace, output, first, valid_count)
    return status, valid_count, token_index


@kernel
def parse_rows(
    text: NDArray[np.uint8],
    tail: NDArray[np.uint8],
    stop: int,
    max_skipped_count: int,
    dialect: Dialect,
    workspace: Workspace,
    output: Output,
) -> tuple[int, int, int, int, NDArray[np.int64]]:
    """Parse the rows that start before `stop`, until `output` is full or one cannot be skipped.

    If the file ends with `text`, `tail` has its last `TAIL_SIZE` bytes, a line feed and padding.
    Return (status, detail, offset of the next row, skipped count, first row of each block and row
    count), where detail is the next row's column count or its invalid token's index in the
    flattened `separators`.
    """
    tail_start = max(len(text) - TAIL_SIZE, 0) if len(tail) else len(text) + 1
    block_starts = [0]
    offset = skipped_count = 0
    while True:
        first = block_starts[-1]
        is_final = offset >= tail_start
        base = get_address(tail) - tail_start if is_final else get_address(text)
        limit = base + len(text) - (0 if is_final else PADDING_SIZE)
        status, split_count, detail = field_kernels.split_block(
            base, limit, offset, stop, len(output.labels) - first, is_final, dialect, workspace
        )
        row_count = field_kernels.find_repeated_header(workspace, dialect.column_count, split_count)
        if row_count < split_count:
            status = text_kernels.REPEATED_HEADER
        value_status, row_count, token_index = _parse_block(workspace, output, first, row_count)
        if value_status != VALID:
            status = value_status
            detail = token_index * BLOCK_ROW_COUNT + row_count
        block_starts.append(first + row_count)
        offset, next_offset = workspace.row_offsets[row_count]
        if status == VALID or (status == STOPPED and offset >= tail_start and not is_final):
            continue
        is_skippable = workspace.skips_invalid_values or value_status == VALID
        is_end = status in (STOPPED, text_kernels.ROW_TOO_LONG, text_kernels.QUOTED_ROWS)
        if is_end or not is_skippable or skipped_count >= max_skipped_count:
            return status, detail, offset, skipped_count, np.array(block_starts)
        skipped_count += 1
        offset = next_offset
