"""Delimited text and JSON lines. A row belongs to the range that has its first byte."""

import math
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.formats.delimited.parser import Parser, count_line_feeds, create_tokenizer
from scatterfit.data.formats.delimited.quoting import check_inherited_quoting
from scatterfit.data.formats.delimited.text_kernels import MIN_ZERO_FILL_SIZE
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest
from scatterfit.data.formats.positions import shift_positions
from scatterfit.data.formats.text.detection import read_schema, read_stored_names
from scatterfit.data.formats.text.factory import create_parser
from scatterfit.data.lookups.binding import bind_lookups
from scatterfit.data.malformed_rows import MalformedRowError, OverlongRowError, create_row_error
from scatterfit.data.schema import Schema
from scatterfit.data.sources.content import (
    FIRST_READ_SIZE,
    OVERLAP_SIZE,
    READ_SIZE,
    Block,
    Content,
    PlainContent,
    SequentialContent,
    StoredBlocks,
)
from scatterfit.data.sources.reading import FileReader
from scatterfit.errors import InvalidInputError

MAX_EXPANSION_ERROR = 5
"""The part of a window beyond the file's content takes no memory, but that size is an estimate."""
MAX_PARSED_SIZE = 6 << 20
"""For one batch. Its arrays then stay on the heap, and the text in the cache for the line count."""
_LINE_FEED = re.compile(b"\n")
_ROW_END = re.compile(rb"[\r\n}](?:(?<!\})[\r\n]*|\s*(?=\{))")  # A leading set scans faster.
_schemas = WeakKeyDictionary[FileReader, tuple[RowRequest, Schema]]()


class TextCursor:
    """A `Cursor` whose positions are offsets in the uncompressed text."""

    def __init__(
        self, content: Content, schema: Schema, request: RowRequest, start: int, end: int
    ) -> None:
        self._content = content
        self._request = request
        self._schema = schema
        self._parser = create_parser(content.name, self._schema, request.config, request.columns)
        self._is_line_based = self._schema.quoting == "none" and not self._schema.is_sequential
        self._text = memoryview(b"")
        """The bytes from `_offset` that have been downloaded."""
        self._offset = 0
        self._is_final = False
        self._line_number: int | None = None if self._schema.is_sequential else 1
        """That of `_offset`, unless lines before it were not counted."""
        self._skipped_count = 0
        self._is_quoting_known = not self._schema.is_quoting_inherited
        self._stored: StoredBlocks | SequentialContent
        self._blocks: Iterator[Block]
        if isinstance(content, SequentialContent):
            self._stored = content
            self._size = content.file.size
            self._blocks = content.iterate_blocks(OVERLAP_SIZE, request.reads_heads)
        else:
            self._size = content.reader.file.size
            self._enter_plain_file(content, start, end)
        self._stored.extend_read_ahead(request.read_ahead_size)
        self.prefetch_until(end)

    def prefetch_until(self, end: int) -> None:
        """See `Cursor`."""
        self._stored.prefetch_until(end)

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        """See `Cursor`. Skipping yields empty batches, which show that the reader is alive."""
        while self._offset < self._schema.header_size and self._has_text():
            size = min(len(self._text), self._schema.header_size - self._offset)
            self._check_zero_fill(size)
            self._consume_text(size)
        if self._offset < self._locate_offset(start):
            for _ in self._skip_lines(start) if self._is_line_based else self._skip_rows(start):
                yield create_empty_batch(self._request.columns)
        limit = self._request.config.max_skipped_row_count
        for batch in self._parse_until(end, self._parser, limit):
            self._skipped_count += batch.skipped_row_count
            yield batch
        with suppress(OverlongRowError):  # The range that has the row reports it.
            while not self._parser.check_following_text(self._text, self._is_final):
                self._append_block()

    def describe_layout(self) -> Layout:
        """See `Cursor`."""
        content = self._content
        head = content.read_head(FIRST_READ_SIZE)[self._schema.header_size :]
        is_seekable = isinstance(content, PlainContent) and not self._schema.is_sequential
        expansion = content.estimate_expansion() if isinstance(content, SequentialContent) else 1
        window_size = content.window_size if isinstance(content, SequentialContent) else 0
        return Layout(
            format=self._schema.format,
            row_size=max(1, len(head)) / max(1, len(_ROW_END.findall(head))) / expansion,
            unit_size=0 if is_seekable else self._size,
            expansion=expansion,
            is_streamed=True,
            window_size=min(window_size, round(MAX_EXPANSION_ERROR * expansion * self._size)),
            delimiter=None if self._schema.format == "jsonl" else self._schema.delimiter,
        )

    def _locate_offset(self, offset: int) -> int:
        """The last range of a file extends to its true end, where the checksum is verified."""
        offset = sys.maxsize if offset >= self._size else offset
        content = self._content
        return content.locate_offset(offset) if isinstance(content, SequentialContent) else offset

    def _enter_plain_file(self, content: PlainContent, start: int, end: int) -> None:
        """Begin at or shortly before the first row of the range."""
        reader = content.reader
        blocks: list[Block] = []
        block_end = 0
        stored = content.stored
        if start > self._schema.header_size and not self._schema.is_sequential:
            stored = self._line_number = None
            self._offset = block_end = start - 1
            if not self._is_line_based:
                from scatterfit.data.formats.delimited.boundaries import locate_quoted_row

                block_end = min(end, start + READ_SIZE)
                limit = self._request.config.max_skipped_row_count
                self._offset, text = locate_quoted_row(
                    reader, self._schema, start, block_end, limit
                )
                blocks.append(Block(self._offset, text))
        self._stored = stored or StoredBlocks(reader, block_end)
        self._blocks = chain(blocks, self._stored.iterate_blocks())

    def _skip_lines(self, offset: int) -> Iterator[None]:
        """Advance to the first line that starts at or after the stored `offset`."""
        while self._has_text():
            start = min(max(self._locate_offset(offset) - 1 - self._offset, 0), len(self._text))
            line_feed = _LINE_FEED.search(self._text, start)
            self._consume_text(line_feed.end() if line_feed else len(self._text))
            if line_feed:
                return
            yield None

    def _skip_rows(self, offset: int) -> Iterator[RowBatch]:
        """Like `_skip_lines`, where only a parser can tell the start of a row."""
        parser = self._parser if self._schema.is_sequential else create_tokenizer(self._schema)
        return self._parse_until(offset, parser, sys.maxsize)

    def _parse_until(self, end: int, parser: Parser, max_skipped_count: int) -> Iterator[RowBatch]:
        while self._offset < self._locate_offset(end) and self._has_text():
            stop = min(self._locate_offset(end) - self._offset, len(self._text))
            stop = -(-stop // math.ceil(stop / MAX_PARSED_SIZE))
            allowed_count = max_skipped_count - self._skipped_count
            self._is_quoting_known = self._is_quoting_known or check_inherited_quoting(
                bytes(self._text), self._schema, self._content.name
            )
            try:
                batch, size = parser.parse_text(self._text, stop, self._is_final, allowed_count)
            except MalformedRowError as error:
                self._check_zero_fill(len(self._text))
                position = f"{self._content.name}: {self._describe_position(error.offset)}"
                raise create_row_error(position, error, self._request.config) from None
            if batch.skipped_row_count:
                self._check_zero_fill(size)
            batch = shift_positions(batch, self._offset)
            self._consume_text(min(size, len(self._text)))
            yield batch
            if size < stop:
                self._append_block()

    def _has_text(self) -> bool:
        while not self._text and not self._is_final:
            self._append_block()
        return bool(self._text)

    def _append_block(self) -> None:
        block = next(self._blocks, None)
        self._is_final = block is None or block.is_final
        if block is not None:
            self._join_block(block)

    def _check_zero_fill(self, size: int) -> None:
        """Every parser finds a zero-filled row malformed, so valid rows need no such scan."""
        if bytes(max(MIN_ZERO_FILL_SIZE, self._schema.column_count)) in bytes(self._text[:size]):
            raise InvalidInputError(
                f"{self._content.name}: a part of the text is filled with NUL bytes, as after an "
                "interrupted write, so an unknown number of rows is lost; restore the file. If "
                "the bytes pad values, remove them or use Parquet"
            )

    def _join_block(self, block: Block) -> None:
        data = block.data
        if self._schema.has_cr_line_ends:  # As Excel for Mac saves it. This keeps all offsets.
            data = bytes(data).replace(b"\r", b"\n")
        if block.offset <= self._offset:
            self._text = memoryview(data)[self._offset - block.offset :]
        else:
            self._text = memoryview(b"".join((self._text[: block.offset - self._offset], data)))

    def _consume_text(self, size: int) -> None:
        if self._line_number is not None:
            self._line_number += count_line_feeds(self._text[:size])
        self._text = self._text[size:]
        self._offset += size
        if len(self._text) < min(size, FIRST_READ_SIZE):  # The copy frees the block.
            self._text = memoryview(bytes(self._text))

    def _describe_position(self, offset: int) -> str:
        if self._line_number is None:
            return f"row at byte offset {self._offset + offset}"
        return f"line {self._line_number + count_line_feeds(self._text[:offset])}"


def _read_cached_schema(content: Content, request: RowRequest) -> Schema:
    """The cursors of a file's shuffled blocks share its `FileReader`."""
    reader = content.reader if isinstance(content, PlainContent) else None
    if reader and (cached := _schemas.get(reader)) and cached[0] is request:
        return cached[1]
    schema = read_schema(content, request.config, request.is_prediction)
    if reader:
        _schemas[reader] = request, schema
    return schema


def _bind_lookups(content: Content, request: RowRequest) -> RowRequest:
    config = request.config
    if (names := read_stored_names(content, config, request.is_prediction)) is None:
        return request._replace(config=replace(config, lookups={}))
    config = bind_lookups(config, names, request.columns, content.name, request.is_prediction)
    return request._replace(config=config)


def open_cursor(content: Content, request: RowRequest, start: int, end: int) -> Cursor:
    """See `formats.interface.open_cursor`."""
    file_groups = request.file_groups
    request = request if file_groups is None else request._replace(file_groups=None)
    request = _bind_lookups(content, request) if request.config.lookups else request
    schema = _read_cached_schema(content, request)
    open_alone = partial(TextCursor, content, schema, request, start, end)
    if file_groups is None or not needs_arrow(schema.format, request.config, request.columns):
        return open_alone()
    from scatterfit.data.formats.text.file_groups import open_grouped_cursor  # Imports pyarrow.

    return open_grouped_cursor(content, schema, request, file_groups, open_alone)
