"""Kernels that split delimited text into rows and tokens.

Loads may run up to `PADDING_SIZE` bytes past a row, so the kernels stop before any row that ends
too close to the end of the buffer.

`separators` has `BLOCK_ROW_COUNT` columns, one for each row of a block. Token i of a row is between
the addresses `separators[i, row]` and `separators[i + 1, row]`.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.canonical_kernels import parse_value
from scatterfit.data.features.value_kernels import truncate_word
from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import (
    count_set_bits,
    count_trailing_zeros,
    load_byte,
    load_word,
    match_bytes,
    prefetch_address,
    store_byte,
    store_word,
)

PADDING_SIZE = 72
MIN_ZERO_FILL_SIZE = 8
"""A run of NUL bytes may have replaced a row if it has this size, and one byte for each column."""
BLOCK_ROW_COUNT = 64
_STORE_GROUP_SIZE = 10
SPARE_SEPARATOR_COUNT = 64 + -64 % _STORE_GROUP_SIZE
"""The last elements of a row's separators receive the excess delimiters of a malformed row.

A vector has up to 64 delimiters, which are stored in whole groups.
"""

(
    VALID,
    STOPPED,
    ROW_TOO_LONG,
    UNCLOSED_QUOTE,
    TEXT_AFTER_QUOTE,
    QUOTED_ROWS,
    ZERO_FILL,
    WRONG_COLUMN_COUNT,
    REPEATED_HEADER,
    INVALID_LABEL,
    INVALID_NUMBER,
    INVALID_UTF8,
) = range(12)
_FIELD_START, _UNQUOTED, _QUOTED, _ESCAPED, _AFTER_QUOTE, _CLOSED, _LITERAL = range(7)

_LINE_FEED, _CARRIAGE_RETURN, _SPACE, _QUOTE, _BACKSLASH = b'\n\r "\\'
_PREFETCH_SIZE = 4096
BYTE_ORDER_MARK = uint64(0xBFBBEF)


class Dialect(NamedTuple):
    """How text is divided into rows and columns."""

    delimiter: int
    has_quotes: bool
    has_escapes: bool
    may_be_unquoted: bool
    column_count: int
    skips_empty_rows: bool
    """Whether a row of only delimiters is a blank line, as it is if it lacks the label."""
    label_index: int
    """The column of the label, or -1."""


class Separators(NamedTuple):
    """One row's column of `separators`. Unlike an array view, it has a constant stride."""

    address: int
    last_index: int


@inline_kernel_without_refcounts
def get_address(array: NDArray[Any]) -> int:
    """Return the address of the first element. It is valid while a caller holds `array`."""
    return int(np.int64(array.ctypes.data))


@inline_kernel
def copy_words(source: int, size: int, target: int) -> None:
    """Copy `size` bytes, and up to 8 more."""
    store_word(target, load_word(source))
    offset = 8
    while offset < size:
        store_word(target + offset, load_word(source + offset))
        offset += 8


@kernel
def count_line_feeds(text: NDArray[np.uint8]) -> int:
    """Return the number of line feeds in `text`."""
    address = get_address(text)
    count = 0
    for index in range(len(text) >> 6):
        count += count_set_bits(match_bytes(address + 64 * index, _LINE_FEED))
    for offset in range(len(text) & -64, len(text)):
        count += int(load_byte(address + offset) == _LINE_FEED)
    return count


@inline_kernel
def _store_separator(separators: Separators, index: int, address: int) -> None:
    store_word(separators.address + 8 * BLOCK_ROW_COUNT * index, address)


@inline_kernel
def _tokenize_line(
    start: int, limit: int, delimiter: int, separators: Separators
) -> tuple[int, int, bool, bool]:
    """Store the addresses of the line's delimiters in `separators`, from index 1.

    Return the address of the line feed, or -1 if no vector that starts at or before `limit` has
    one, the column count, whether the line has a quote, and whether it may have a NUL byte.
    """
    column_count = 1
    quotes = zeros = uint64(0)
    while start <= limit:
        prefetch_address(start + _PREFETCH_SIZE)
        line_feeds = match_bytes(start, _LINE_FEED)
        line_mask = line_feeds ^ (line_feeds - uint64(1))
        delimiters = match_bytes(start, delimiter) & line_mask
        quotes |= match_bytes(start, _QUOTE) & line_mask
        zeros |= match_bytes(start, 0)
        index = min(column_count, separators.last_index + 1 - SPARE_SEPARATOR_COUNT)
        column_count += count_set_bits(delimiters)
        while delimiters:
            # A fixed trip count costs a few unused stores and avoids a mispredicted branch.
            for _ in range(_STORE_GROUP_SIZE):
                _store_separator(separators, index, start + count_trailing_zeros(delimiters))
                delimiters &= delimiters - uint64(1)
                index += 1
        if line_feeds:
            return start + count_trailing_zeros(line_feeds), column_count, bool(quotes), bool(zeros)
        start += 64
    return -1, column_count, False, False


@kernel
def _unquote_row(
    start: int,
    last: int,
    dialect: Dialect,
    separators: Separators,
    output: int,
    has_unquoted_escapes: bool,
) -> tuple[int, int, int]:
    """Copy a row's tokens to the address `output`, and store all their boundaries in `separators`.

    Return (status, address of the row's line feed, column count). Uses no byte after `last`.
    """
    _store_separator(separators, 0, output - 1)
    state = _FIELD_START
    size = token_start = 0
    column_count = 0
    address = start - 1
    while address < last:
        address += 1
        if state in (_UNQUOTED, _QUOTED):  # Copies up to the next byte that can change the state.
            ends = match_bytes(address, dialect.delimiter) | match_bytes(address, _LINE_FEED)
            ends |= match_bytes(address, _QUOTE) | match_bytes(address, _BACKSLASH)
            copied_size = min(count_trailing_zeros(ends), last - address)
            copy_words(address, copied_size, output + size)
            address += copied_size
            size += copied_size
        byte = load_byte(address)
        if state == _QUOTED:
            if byte == _QUOTE or (byte == _BACKSLASH and dialect.has_escapes):
                state = _AFTER_QUOTE if byte == _QUOTE else _ESCAPED
                continue
        elif state == _ESCAPED or (state == _AFTER_QUOTE and byte == _QUOTE):
            state = _QUOTED
        elif state == _LITERAL and byte != _LINE_FEED:
            size -= int(byte == dialect.delimiter)  # The delimiter replaces its backslash.
            state = _UNQUOTED
        elif has_unquoted_escapes and byte == _BACKSLASH and state in (_FIELD_START, _UNQUOTED):
            state = _LITERAL
        elif byte == dialect.delimiter or byte == _LINE_FEED:
            if byte == _LINE_FEED and state == _UNQUOTED:
                while size and load_byte(output + size - 1) == _CARRIAGE_RETURN:
                    size -= 1
            column_count += 1
            _store_separator(separators, min(column_count, separators.last_index), output + size)
            if byte == _LINE_FEED:
                is_blank = dialect.skips_empty_rows and size == column_count - 1
                return VALID, address, (0 if is_blank else column_count)
            state = _FIELD_START
            token_start = size + 1
        elif state == _FIELD_START:
            if byte == _QUOTE:  # The spaces before an opening quote are outside the value.
                state = _QUOTED
                size = token_start
                continue
            state = _FIELD_START if byte == _SPACE else _UNQUOTED
        elif state != _UNQUOTED:
            if byte != _SPACE and byte != _CARRIAGE_RETURN:
                return TEXT_AFTER_QUOTE, address, column_count
            state = _CLOSED
            continue
        store_byte(output + size, byte)
        size += 1
    return UNCLOSED_QUOTE, last, column_count


@kernel
def _are_lines_rows(start: int, end: int, dialect: Dialect) -> bool:
    """Return whether each line up to the line feed at `end` is blank or a row without quoting.

    If a writer does not quote, two stray quotes enclose the rows between them.
    """
    column_count = 0
    token_start = label_start = label_end = start
    for address in range(start, end + 1):
        byte = load_byte(address)
        if byte != dialect.delimiter and byte != _LINE_FEED:
            continue
        size = address - token_start
        size -= int(size > 0 and load_byte(address - 1) == _CARRIAGE_RETURN)
        if size or column_count or byte != _LINE_FEED:
            if column_count == dialect.label_index:
                label_start, label_end = token_start, token_start + size
            column_count += 1
        if byte == _LINE_FEED and column_count:
            if column_count != dialect.column_count:
                return False
            if not parse_value(label_start, label_end, True)[1]:
                return False
            column_count = 0
        token_start = address + 1
    return True


@kernel
def _has_zero_fill(start: int, end: int, column_count: int) -> bool:
    """Return whether NUL bytes before the line feed at `end` may have replaced a row."""
    run_start = run_end = start
    for address in range(start, end, 64):
        zeros = match_bytes(address, 0)
        while zeros:
            zero = address + int(np.int64(count_trailing_zeros(zeros)))
            run_start = run_start if zero == run_end else zero
            run_end = zero + 1
            if zero < end and run_end - run_start >= max(MIN_ZERO_FILL_SIZE, column_count):
                return True
            zeros &= zeros - uint64(1)
    return False


@inline_kernel
def split_row(
    start: int,
    limit: int,
    is_final: bool,
    dialect: Dialect,
    separators: Separators,
    unquoted: int,
) -> tuple[int, int, int]:
    """Store the token boundaries of the row at `start` in `separators`.

    Return (status, address of the next row, column count), with a count of 0 for a blank line.
    A row with invalid quoting ends with its first line. The result depends only on the text from
    `start`, which is what makes a file splittable. If `is_final`, the text ends at `limit`.
    The tokens of a row with quotes are copied to the address `unquoted`.
    """
    last = start + MAX_ROW_SIZE
    end, column_count, has_quote, has_nul = _tokenize_line(
        start, min(limit, last), dialect.delimiter, separators
    )
    if end > last or (end < 0 and last <= limit):
        return ROW_TOO_LONG, start, 0
    if end < 0:
        return STOPPED, start, 0
    next_start = end + 1
    if has_nul and _has_zero_fill(start, end, dialect.column_count):
        return ZERO_FILL, next_start, 0
    if truncate_word(load_word(start), 3) == BYTE_ORDER_MARK:
        start += 3
    max_column_count = dialect.column_count if dialect.has_escapes else MAX_ROW_SIZE + 1
    if (has_quote and dialect.has_quotes) or column_count > max_column_count:
        # Spark writes a backslash outside quotes as it is, and a warehouse escapes delimiters
        # with it. Only the second gives a row more delimiters than the header has.
        for has_unquoted_escapes in (False, True):
            status, end, column_count = _unquote_row(
                start, min(limit, last), dialect, separators, unquoted, has_unquoted_escapes
            )
            if column_count <= max_column_count:
                break
        if status == UNCLOSED_QUOTE and limit < last and not is_final:
            status = STOPPED
        if status == VALID and end >= next_start:
            if _has_zero_fill(next_start, end, dialect.column_count):
                status = ZERO_FILL
            elif dialect.may_be_unquoted and _are_lines_rows(start, end, dialect):
                status = QUOTED_ROWS
        return status, (end + 1 if status == VALID else next_start), column_count
    token_end = end
    while end > start and load_byte(end - 1) in (_CARRIAGE_RETURN, _SPACE):
        end -= 1
        token_end = end if load_byte(end) == _CARRIAGE_RETURN else token_end
    _store_separator(separators, 0, start - 1)
    _store_separator(separators, min(column_count, separators.last_index), token_end)
    blank_size = column_count - 1 if dialect.skips_empty_rows else 0
    return VALID, next_start, (column_count if end - start > blank_size else 0)
