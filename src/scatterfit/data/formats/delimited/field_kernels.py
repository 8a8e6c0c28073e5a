"""Kernels that parse delimited text in blocks of rows.

A block is split into tokens row by row, and then hashed field by field, in vector loops.
"""

from typing import NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.canonical_kernels import (
    INVALID_TEXT,
    hash_short_value,
    hash_value,
    parse_value,
)
from scatterfit.data.features.spelling_codes import (
    CODE_SHIFT,
    Codes,
    encode_short_spelling,
    encode_spelling,
)
from scatterfit.data.features.value_kernels import (
    convert_label,
    get_cycle_hour,
    has_time_unit,
    hash_bin,
    hash_first_word,
    hash_number,
    hash_short_number,
    trim_spaces,
)
from scatterfit.data.formats.delimited.text_kernels import (
    BLOCK_ROW_COUNT,
    STOPPED,
    VALID,
    WRONG_COLUMN_COUNT,
    Dialect,
    Separators,
    get_address,
    split_row,
)
from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import (
    count_trailing_zeros,
    load_byte,
    load_word,
    prefetch_address,
)

_ZERO = ord("0")
_UPPERCASE_A, _UPPERCASE_Z = b"AZ"


class Workspace(NamedTuple):
    """The scratch arrays of `parse_rows`, and the token of each column."""

    separators: NDArray[np.int64]
    """See `text_kernels.py`."""
    first_token_index: int
    """The tokens of a row follow those that are constant."""
    label_token_index: int
    """-1 without a label."""
    skips_invalid_values: bool
    has_real_labels: bool
    token_indices: NDArray[np.int64]
    """The token of each field."""
    numeric_count: int
    is_canonical: bool
    """Whether numbers follow the rules of feature version 2 or later."""
    hash_keys: NDArray[np.int64]
    value_rules: NDArray[np.int64]
    """The `time_unit` of each numeric field, and then the value mask of each categorical one."""
    boundaries: NDArray[np.float64]
    """The bin boundaries of all fields, one field after the other."""
    boundary_offsets: NDArray[np.int64]
    """Where each field starts in `boundaries`, and where the last one ends."""
    bin_indices: NDArray[np.int64]
    """Like `boundaries`, with one more for each field."""
    cycle_hour_counts: NDArray[np.int64]
    units_per_hour: NDArray[np.int64]
    row_offsets: NDArray[np.int64]
    """The start and the end of each row of a block, and of the row that ended the block."""
    words: NDArray[uint64]
    """One per field and row of a block: its first word, and then its hash and spelling code."""
    unquoted: NDArray[np.uint8]
    """Space for two rows of the maximum size, and padding."""
    header_hash_sum: int
    """Identifies a row that consists of the column names, in any order and letter case, or -1."""
    is_header_initial: NDArray[np.bool_]
    """For each byte, whether a token of a repeated header can start with it."""


@inline_kernel_without_refcounts
def get_separators(workspace: Workspace, row: int) -> Separators:
    """Return where the token boundaries of one row of a block are stored."""
    separators = workspace.separators
    first = workspace.first_token_index
    address = get_address(separators) + 8 * (first * BLOCK_ROW_COUNT + row)
    return Separators(address, len(separators) - 1 - first)


@inline_kernel_without_refcounts
def get_token(separators: NDArray[np.int64], token_index: int, row: int) -> tuple[int, int]:
    """Return the start and end address of a token of one row of a block."""
    index = uint64(token_index)
    column = uint64(row)
    return separators[index, column] + 1, separators[index + uint64(1), column]


@inline_kernel_without_refcounts
def split_block(
    base: int,
    limit: int,
    offset: int,
    stop: int,
    capacity: int,
    is_final: bool,
    dialect: Dialect,
    workspace: Workspace,
) -> tuple[int, int, int]:
    """Split rows from `base + offset`. Return (status, count of valid rows, last column count).

    The status is `VALID` if another block follows. `split_row` describes `limit`.
    """
    unquoted = get_address(workspace.unquoted) - offset
    block_stop = min(stop, offset + MAX_ROW_SIZE)
    (address, last_index) = get_separators(workspace, 0)
    row_offsets = workspace.row_offsets
    row = 0
    while row < min(capacity, BLOCK_ROW_COUNT) and offset < block_stop:
        separators = Separators(address + 8 * row, last_index)
        status, end, column_count = split_row(
            base + offset, limit, is_final, dialect, separators, unquoted + offset
        )
        row_offsets[uint64(row), 0] = offset
        row_offsets[uint64(row), 1] = end - base
        # In a file of one column, a blank line may as well be a row with a missing value.
        is_blank = column_count == 0 and dialect.column_count > 1
        if status != VALID or not (is_blank or column_count == dialect.column_count):
            return status or WRONG_COLUMN_COUNT, row, column_count
        row = row + (not is_blank)
        offset = end - base
    row_offsets[row, 0] = row_offsets[row, 1] = offset
    return (VALID if offset < stop and row < capacity else STOPPED), row, 0


@inline_kernel_without_refcounts
def _hash_column_name(start: int, end: int) -> int:
    start, end = trim_spaces(start, end)
    state = uint64(0)
    for address in range(start, end):
        byte = load_byte(address)
        is_uppercase = _UPPERCASE_A <= byte <= _UPPERCASE_Z
        state = hash_first_word(0, 1, state ^ uint64(byte | 0x20 * is_uppercase))
    return int(np.int64(state >> uint64(32)))


@kernel
def hash_column_name(name: NDArray[np.uint8]) -> int:
    """Return the term of `Workspace.header_hash_sum`, which ignores the case of ASCII letters."""
    start = int(np.int64(name.ctypes.data))
    return _hash_column_name(start, start + len(name))


@inline_kernel_without_refcounts
def find_repeated_header(workspace: Workspace, column_count: int, row_count: int) -> int:
    """Return the first row of a block that repeats the header, or `row_count`."""
    separators = workspace.separators
    first = workspace.first_token_index
    for row in range(row_count if workspace.header_hash_sum >= 0 else 0):
        for token_index in range(first, first + column_count):
            start, end = get_token(separators, token_index, row)
            if end > start and not workspace.is_header_initial[uint64(load_byte(start))]:
                break
        else:
            hash_sum = 0
            for token_index in range(first, first + column_count):
                start, end = get_token(separators, token_index, row)
                hash_sum += _hash_column_name(start, end)
            if hash_sum == workspace.header_hash_sum:
                return row
    return row_count


@inline_kernel_without_refcounts
def parse_labels(workspace: Workspace, labels: NDArray[np.float32]) -> int:
    """Fill `labels` up to the first invalid one, and return the count of valid ones."""
    separators = workspace.separators
    token_index = workspace.label_token_index
    if token_index < 0:
        labels[:] = np.nan
        return len(labels)
    for row in range(len(labels)):
        start, end = get_token(separators, token_index, row)
        digit = load_byte(start) - _ZERO
        if (end - start == 1) & (digit >> 1 == 0):
            labels[row] = digit
            continue
        value = parse_value(start, end, workspace.is_canonical)[0]
        labels[row] = convert_label(value, workspace.has_real_labels)
        if np.isnan(labels[row]):
            return row
    return len(labels)


@inline_kernel_without_refcounts
def _load_words(workspace: Workspace, row_count: int) -> None:
    """Store the first word of each field's token. The hash loop is vectorized without the loads."""
    for field_index, token_index in enumerate(workspace.token_indices):
        words = workspace.words[field_index]
        for row in range(row_count):
            words[row] = load_word(get_token(workspace.separators, token_index, row)[0])


@inline_kernel_without_refcounts
def _hash_short_tokens(
    workspace: Workspace, field_index: int, is_numeric: bool, row_count: int
) -> uint64:
    """Replace one field's words by hashes. Return a bit for each row whose hash may be incorrect.

    `is_numeric` must be a constant: a vector loop computes both sides of a branch.
    """
    words = workspace.words[field_index]
    token_index = workspace.token_indices[field_index]
    hash_key = workspace.hash_keys[field_index]
    pending_rows = uint64(0)
    for row in range(row_count):
        start, end = get_token(workspace.separators, token_index, row)
        if is_numeric:
            words[row], is_correct = hash_short_number(hash_key, words[row], end - start)
        else:
            result, is_correct = hash_short_value(hash_key, words[row], end - start)
            words[row] = result | encode_short_spelling(words[row], end - start)
        pending_rows |= uint64(not is_correct) << uint64(row)
    return pending_rows


@inline_kernel_without_refcounts
def _hash_field(workspace: Workspace, field_index: int, is_numeric: bool, row_count: int) -> int:
    """Replace one field's words by hashes. Return the row count before the first invalid value."""
    words = workspace.words[field_index]
    hash_key = workspace.hash_keys[field_index]
    rules = workspace.value_rules[field_index]
    offsets = workspace.boundary_offsets
    boundaries = workspace.boundaries[offsets[field_index] : offsets[field_index + 1]]
    bin_indices = workspace.bin_indices[offsets[field_index] + field_index :]
    if is_numeric and len(boundaries) and row_count:  # The vector loop has only logarithmic bins.
        pending_rows = ~uint64(0) >> uint64(BLOCK_ROW_COUNT - row_count)
    else:
        pending_rows = _hash_short_tokens(workspace, field_index, is_numeric, row_count)
    while pending_rows:
        row: int = count_trailing_zeros(pending_rows)
        pending_rows &= pending_rows - uint64(1)
        start, end = get_token(workspace.separators, workspace.token_indices[field_index], row)
        if is_numeric:
            value, is_valid = parse_value(start, end, workspace.is_canonical)
            if not (is_valid and has_time_unit(value, rules)):
                return row
            if len(boundaries):
                hour_count = workspace.cycle_hour_counts[field_index]
                hour = get_cycle_hour(value, hour_count, workspace.units_per_hour[field_index])
                words[row] = hash_bin(hash_key, boundaries, bin_indices, hour, value)
            else:
                words[row] = hash_number(hash_key, value)
        else:
            words[row] = hash_value(hash_key, rules, start, end)
            if words[row] >= INVALID_TEXT:
                return row
            words[row] |= encode_spelling(start, end)
    return row_count


@inline_kernel_without_refcounts
def _store_hashes(workspace: Workspace, hashes: NDArray[np.uint32]) -> None:
    """Transpose the block into `hashes`, and prefetch the output of the next block."""
    for row in range(len(hashes)):
        later_address = get_address(hashes) + (row + BLOCK_ROW_COUNT) * hashes.strides[0]
        for offset in range(0, hashes.strides[0], 64):
            prefetch_address(later_address + offset)
        address = get_address(workspace.words) + 8 * row
        for field_index in range(hashes.shape[1]):
            hashes[row, field_index] = load_word(address + 8 * BLOCK_ROW_COUNT * field_index)


@inline_kernel_without_refcounts
def hash_block(
    workspace: Workspace, hashes: NDArray[np.uint32], codes: Codes, first: int
) -> tuple[int, int]:
    """Fill `hashes`, and from column `first` on `codes`, which has a row for each field or none.

    Return the row and the field of the first invalid value, or the row count.
    """
    row_count = len(hashes)
    invalid_index = 0
    _load_words(workspace, row_count)
    for index in range(hashes.shape[1]):
        if index < workspace.numeric_count:
            valid_count = _hash_field(workspace, index, True, row_count)
        else:
            valid_count = _hash_field(workspace, index, False, row_count)
        if valid_count < row_count:
            row_count = valid_count
            invalid_index = index
    _store_hashes(workspace, hashes[:row_count])
    for index in range(workspace.numeric_count, len(codes)):
        later_address = get_address(codes[index]) + 2 * (first + BLOCK_ROW_COUNT)
        prefetch_address(later_address + 64)
        prefetch_address(later_address + 128)
        for row in range(row_count):
            codes[index, uint64(first + row)] = workspace.words[index, row] >> CODE_SHIFT
    return row_count, invalid_index
