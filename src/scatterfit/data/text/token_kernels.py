"""Kernels that copy the tokens of delimited text into columns in Arrow's string layout."""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.data.text.field_kernels import (
    Workspace,
    find_repeated_header,
    get_token,
    hash_block,
    split_block,
)
from scatterfit.data.text.text_kernels import (
    PADDING_SIZE,
    REPEATED_HEADER,
    ROW_TOO_LONG,
    STOPPED,
    VALID,
    Dialect,
    copy_words,
    get_address,
)
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel


@inline_kernel_without_refcounts
def _append_block(
    workspace: Workspace,
    token_indices: NDArray[np.int64],
    first: int,
    row_count: int,
    offsets: NDArray[np.int64],
    target: int,
) -> int:
    """Copy a block's tokens to the address `target`, column by column. Return the next address."""
    for column, token_index in enumerate(token_indices):
        ends = offsets[column, first + 1 :]
        origin = target - offsets[column, first]
        for row in range(row_count):
            start, end = get_token(workspace.separators, token_index, row)
            copy_words(start, end - start, target)
            target += end - start
            ends[uint64(row)] = target - origin
    return target


@inline_kernel
def _join_blocks(
    blocks: NDArray[np.uint8], block_starts: list[int], offsets: NDArray[np.int64]
) -> NDArray[np.uint8]:
    """Return the bytes of `blocks` in column order, with 8 bytes of padding after each column."""
    column_sizes = offsets[:, block_starts[-1]] + 8
    column_starts = np.cumsum(column_sizes) - column_sizes
    data = np.empty(column_sizes.sum(), np.uint8)
    source = get_address(blocks)
    for index in range(len(block_starts) - 1):
        for column in range(len(offsets)):
            start = offsets[column, block_starts[index]]
            size = offsets[column, block_starts[index + 1]] - start
            copy_words(source, size, get_address(data) + column_starts[column] + start)
            source += size
    return data


@kernel
def extract_columns(
    text: NDArray[np.uint8],
    stop: int,
    is_final: bool,
    dialect: Dialect,
    workspace: Workspace,
    token_indices: NDArray[np.int64],
    hashes: NDArray[np.uint32],
    offsets: NDArray[np.int64],
    row_offsets: NDArray[np.int64],
) -> tuple[NDArray[np.uint8], int, int, list[tuple[int, int, int]], bool]:
    """Copy the tokens of the rows that start before offset `stop`, until `row_offsets` is full.

    Each row of `offsets` receives the string offsets of one of `token_indices`, and `hashes` the
    fields of `workspace`. Return (the bytes of all columns, row count, offset of the next row,
    malformed rows, whether all fields are valid), where a malformed row is (offset, status, column
    count). An overlong row or an invalid field ends the extraction.
    """
    blocks = np.empty(stop + MAX_ROW_SIZE + PADDING_SIZE, np.uint8)
    target = get_address(blocks)
    offsets[:, 0] = 0
    block_starts = [0]
    errors = []
    status = VALID
    offset = 0
    is_valid = True
    while is_valid and status not in (STOPPED, ROW_TOO_LONG):
        first = block_starts[-1]
        status, row_count, detail = split_block(
            text, offset, stop, len(row_offsets) - first, is_final, dialect, workspace
        )
        valid_count = find_repeated_header(workspace, dialect.column_count, row_count)
        if valid_count < row_count:
            status = REPEATED_HEADER
        block_hashes = hashes[first : first + valid_count]
        is_valid = hash_block(workspace, block_hashes)[0] == valid_count
        target = _append_block(workspace, token_indices, first, valid_count, offsets, target)
        for row in range(valid_count):
            row_offsets[first + row] = workspace.row_offsets[row, 0]
        block_starts.append(first + valid_count)
        offset, next_offset = workspace.row_offsets[valid_count]
        if status not in (VALID, STOPPED):
            errors.append((offset, status, detail))
            offset = next_offset
    return _join_blocks(blocks, block_starts, offsets), block_starts[-1], offset, errors, is_valid
