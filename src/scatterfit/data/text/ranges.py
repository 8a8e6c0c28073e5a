"""Parsing of a byte range of plain text. A row belongs to the range that has its first byte."""

import re

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import collect_batches
from scatterfit.data.files.reading import FileReader
from scatterfit.data.holdout_split import create_split
from scatterfit.data.malformed_rows import MalformedRowError, create_row_error
from scatterfit.data.schema import MAX_ROW_SIZE, OVERLAP_SIZE, Schema
from scatterfit.data.text.parser import TERMINATOR, create_tokenizer, view_bytes
from scatterfit.data.text.selection import SelectingParser
from scatterfit.data.text.text_kernels import PADDING_SIZE
from scatterfit.errors import InvalidInputError

LOOKBEHIND_SIZE = 2 * MAX_ROW_SIZE + 2
MAX_LOOKBEHIND_SIZE = 128 << 20

_ROW_OVERLAP_SIZE = MAX_ROW_SIZE + PADDING_SIZE + 1
_LINE_FEED = re.compile(b"\n")


def read_text_range(
    file: InputFile,
    schema: Schema,
    start: int,
    end: int,
    config: DataConfig,
    columns: Columns,
    storage: FileSource,
) -> RowBatch:
    """Return the rows that start in the bytes `start` to `end`, where `start < end`.

    This is one read, unless the last row extends about `OVERLAP_SIZE` bytes past `end` or the
    quotes before `start` are ambiguous. The holdout of a large file takes one read per block.
    """
    start = max(start, schema.header_size)
    bounds = [start, end]
    split = create_split(file.name, config, schema)
    if split is not None and schema.has_large_holdout_blocks and start < end:
        # Parsing these few ranges in place is faster than copying their rows.
        bounds = split.list_bounds(start, end).tolist()
        config = replace(config, holdout_fraction=None)
        if not split.is_holdout:
            storage = _prefetch_range(file, schema, start, end, storage)
    parser = SelectingParser(file.name, schema, config, columns)
    batches = [
        _parse_range(file, schema, parser, first, last, config, storage)
        for first, last in zip(bounds[::2], bounds[1::2], strict=True)
        if first < last
    ]
    return collect_batches(batches, columns)


def _prefetch_range(
    file: InputFile, schema: Schema, start: int, end: int, storage: FileSource
) -> FileSource:
    """Return a source that serves the first read of each range within `start` to `end`."""
    has_quotes = schema.quoting != "none"
    first = start - (LOOKBEHIND_SIZE if has_quotes else 1)
    last = end + (_ROW_OVERLAP_SIZE if has_quotes else OVERLAP_SIZE)
    reader = FileReader(file, storage)
    reader.prefetch_ranges([range(max(first, 0), last)])
    return reader


def _parse_range(
    file: InputFile,
    schema: Schema,
    parser: SelectingParser,
    start: int,
    end: int,
    config: DataConfig,
    storage: FileSource,
) -> RowBatch:
    if schema.quoting != "none":
        text, first = _read_quoted_text(file, schema, start, end, storage)
    else:
        text, first = _read_lines(file, schema, start, end, storage)
    try:
        while True:
            text_end = first + len(text)
            batch, size = parser.parse_text(
                text, first, end - first, text_end >= file.size, config.max_skipped_row_count
            )
            if first + size >= end:
                return batch
            read_end = max(end + _ROW_OVERLAP_SIZE, 2 * text_end - end)
            extension = storage.read_file(file, text_end, min(read_end, file.size))
            text = b"".join((text, extension))
    except MalformedRowError as error:
        position = f"{file.name}: row at byte offset {first + error.offset}"
        raise create_row_error(position, error, config) from None


def _read_lines(
    file: InputFile, schema: Schema, start: int, end: int, storage: FileSource
) -> tuple[Buffer, int]:
    """Return the text from the first line at or after `start`, and the offset of that line."""
    read_start = max(start - 1, schema.header_size)
    text = storage.read_file(file, read_start, min(end + OVERLAP_SIZE, file.size))
    if read_start == start:
        return text, start
    line_feed = _LINE_FEED.search(text)
    first = line_feed.end() if line_feed else len(text)
    return memoryview(text)[first:], read_start + first


def _read_quoted_text(
    file: InputFile, schema: Schema, start: int, end: int, storage: FileSource
) -> tuple[Buffer, int]:
    """Like `_read_lines`, where a line feed may be inside quotes."""
    from scatterfit.data.text.boundaries import AMBIGUOUS, find_row_start

    tokenizer = create_tokenizer(schema)
    lookbehind_size = LOOKBEHIND_SIZE
    while lookbehind_size <= MAX_LOOKBEHIND_SIZE:
        read_start = max(start - lookbehind_size, schema.header_size)
        read_end = min(max(end + OVERLAP_SIZE, start + _ROW_OVERLAP_SIZE), file.size)
        text = memoryview(storage.read_file(file, read_start, read_end))
        offset = start - read_start
        window = view_bytes(b"".join((text[: offset + _ROW_OVERLAP_SIZE], TERMINATOR)))
        is_row_start = read_start == schema.header_size
        first = find_row_start(window, offset, is_row_start, tokenizer.dialect, tokenizer.workspace)
        if first != AMBIGUOUS:
            return text[first:], read_start + first
        lookbehind_size *= 8
    raise InvalidInputError(
        f"{file.name}: the quotes before byte offset {start} do not determine where a row starts; "
        "compress the file, so that it is read sequentially"
    )
