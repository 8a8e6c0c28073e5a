"""Sequential parsing of whole files in bounded memory. Errors name the line number."""

from collections.abc import Iterable, Iterator
from itertools import chain

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.files.compression import iterate_blocks
from scatterfit.data.files.reading import FileReader
from scatterfit.data.malformed_rows import MalformedRowError, create_row_error
from scatterfit.data.schema import Schema
from scatterfit.data.text.factory import create_parser
from scatterfit.data.text.parser import count_line_feeds


class TextPosition(msgspec.Struct, frozen=True):
    """The state of a sequential parser after a block."""

    offset: int = 0
    """The number of uncompressed bytes in all blocks so far."""
    remainder: bytes = b""
    """The last of those bytes, which are not parsed yet."""
    line_number: int = 1
    """The line on which `remainder` starts."""


class StreamParser:
    """Parses the consecutive blocks of one text file."""

    def __init__(
        self,
        name: str,
        schema: Schema,
        config: DataConfig,
        columns: Columns,
        max_skipped_count: int,
    ) -> None:
        self.position = TextPosition()
        self._name = name
        self._config = config
        self._max_skipped_count = max_skipped_count
        self._header_size = schema.header_size
        self._parser = create_parser(name, schema, config, columns)

    def parse_block(self, block: bytes, is_final: bool = False) -> RowBatch:
        """Return the rows that `block` completes. If `is_final`, return all remaining rows."""
        position = self.position
        text = memoryview(position.remainder + block)
        start = max(0, self._header_size - position.offset + len(position.remainder))
        rows = text[start:]
        try:
            batch, size = self._parser.parse_text(
                rows, len(rows), is_final, self._max_skipped_count
            )
        except MalformedRowError as error:
            line_number = position.line_number + count_line_feeds(text[: start + error.offset])
            raise create_row_error(
                f"{self._name}: line {line_number}", error, self._config
            ) from None
        self._max_skipped_count -= batch.skipped_row_count
        self.position = TextPosition(
            position.offset + len(block),
            bytes(rows[size:]),
            position.line_number + count_line_feeds(text[: start + size]),
        )
        return batch

    def parse_blocks(self, blocks: Iterable[bytes]) -> Iterator[RowBatch]:
        """Yield the rows of all remaining blocks of the file, in batches that may be empty."""
        iterator = iter(blocks)
        block = next(iterator, b"")
        for next_block in chain(iterator, [None]):
            yield self.parse_block(block, is_final=next_block is None)
            block = next_block or b""


def iterate_stored_batches(
    reader: FileReader,
    schema: Schema,
    config: DataConfig,
    columns: Columns,
    max_skipped_count: int,
    rows: slice = slice(None),
) -> Iterator[RowBatch]:
    """Yield the rows of a file in any format. `rows` selects a range of a Parquet file."""
    name = reader.file.name
    if schema.is_text:
        parser = StreamParser(name, schema, config, columns, max_skipped_count)
        return parser.parse_blocks(iterate_blocks(reader.open_stream(), name))
    from scatterfit.data.arrow import parquet

    if schema.is_compressed:
        reader = parquet.load_into_memory(iterate_blocks(reader.open_stream(), name), name)
    return parquet.iterate_parquet_batches(reader, rows, config, columns, max_skipped_count)
