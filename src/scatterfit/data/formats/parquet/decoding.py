"""Decodes Parquet row groups in bounded memory, however far their strings expand.

The footer does not tell the decoded size of a column: dictionary and delta encodings store a
repeated string once. So a string column is either left as a dictionary or decoded in small steps.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.rows import HashColumn
from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.formats import tables
from scatterfit.data.formats.parquet.chunk_streams import ChunkStreams
from scatterfit.data.formats.parquet.footer import (
    Footer,
    Leaf,
    RandomAccessFile,
    get_stored_schema,
    open_reader,
)
from scatterfit.data.formats.parquet.page_sizes import (
    FIRST_HEADER_READ_SIZE,
    MAX_WHOLE_PAGE_SIZE,
    Chunks,
    check_page_sizes,
    measure_whole_pages,
)
from scatterfit.data.formats.parquet.pages import (
    MAX_UNCHECKED_CHUNK_SIZE,
    InvalidEntryError,
    PageDecoder,
    PlainField,
    get_byte_range,
    get_entry_type,
)
from scatterfit.data.schema import MAX_LIST_LENGTH, MAX_ROW_SIZE
from scatterfit.data.sources.reading import FileReader, map_ahead
from scatterfit.errors import InvalidInputError

MAX_STRING_BATCH_SIZE = 8 << 20
"""A batch ends when its decoded strings reach this size."""
MAX_STEP_ROW_COUNT = 1024
"""Bounds the one step in which strings suddenly become longer."""
MAX_NARROW_COLUMN_COUNT = 3
NARROW_QUEUE_FACTOR = 2.25
"""Scales `MAX_QUEUED_SIZE` for so few columns, such as the keys of a join. Otherwise Python would
take a quarter of their time. The decoded pages must stay below `MIN_MAPPED_SIZE`."""
MIN_PAGED_ROW_COUNT = 2000
"""pyarrow decodes smaller row groups faster, because its batches span several of them."""
MAX_DICTIONARY_SIZE_PER_VALUE = 4
"""With more uncompressed bytes, a nested leaf has too many distinct values for a dictionary."""
MAX_UNSTEPPED_VALUE_COUNT = 4 << 20
"""Lists are decoded in steps if one batch could have more values than this."""

_MIN_LARGE_PAGE_SIZE = 8 << 20
_MAX_HELD_COLUMN_SIZE = 2560 << 10
"""A dictionary and a page of the usual 1 MiB each, and the hashes of a dictionary."""
_HELD_CHUNK_FACTOR = 1.25
_USUAL_COLUMN_SIZE = 96 << 20
"""The memory that any job on Parquet is planned with covers this much of all columns."""
_MAX_STREAMED_BUFFER_SIZE = 256 << 10
USUAL_PAGE_ROW_COUNT = 20_000
"""Arrow and parquet-java end a page after this many rows. A batch that ends there splits none."""
_OTHER_ARRAY_COUNT = 3
"""For the labels, positions and other values that each row has besides its stored columns."""
_STEP_GROWTH_FACTOR = 16
_MAX_FIXED_BIT_WIDTH = 256
_PLAIN_TYPES = {"NONE", "STRING", "INT", "DATE", "TIME", "TIMESTAMP"}


class Span(NamedTuple):
    """Row groups that are downloaded together."""

    group_indices: list[int]
    reader: FileReader
    buffer_size: int
    """The bytes that are read of each column at a time, or 0 if `reader` holds them all."""
    is_streamed: bool = False
    """Whether `reader` holds nothing, and the columns will be read to their ends."""


class DecodedRows(NamedTuple):
    """Consecutive rows, of which each leaf is in `batch` or in `plain`."""

    batch: pa.RecordBatch
    hashed_names: tuple[str, ...]
    plain: dict[int, HashColumn] | None
    """The fields of `hashed_names`, by their index."""


def split_span(span: Span, footer: Footer, leaves: Sequence[Leaf]) -> list[Span]:
    """Return the parts of `span` that one `SpanDecoder` each can decode."""
    indices = span.group_indices
    row_count = sum(footer.metadata.row_group(index).num_rows for index in indices)
    # Arrow cannot join the dictionaries of two row groups inside a struct or a list.
    has_dictionary = any(pa.types.is_dictionary(leaf.kind) for leaf in leaves)
    if has_dictionary or row_count >= MIN_PAGED_ROW_COUNT * len(indices):
        return [span._replace(group_indices=[index]) for index in indices]
    return [span]


class SpanDecoder:
    """Decodes ascending ranges of rows. `PageDecoder` takes the leaves that it supports."""

    def __init__(
        self,
        span: Span,
        footer: Footer,
        leaves: Sequence[Leaf],
        batch_size: int,
        plain_fields: Mapping[str, PlainField],
        field_count: int,
        kept_fraction: float = 1,
    ) -> None:
        """`plain_fields` are by the name of their stored column. See `RowRequest.kept_fraction`."""
        groups = list(map(footer.metadata.row_group, span.group_indices))
        row_counts = [group.num_rows for group in groups]
        self._row_count = sum(row_counts)
        self._min_batch_size = min(batch_size, self._row_count)
        is_narrow = len(leaves) <= MAX_NARROW_COLUMN_COUNT and not span.buffer_size
        self._queue_factor = NARROW_QUEUE_FACTOR if is_narrow else 1
        self._is_buffered = span.buffer_size > 0
        self._openers: dict[str, Callable[[], PageDecoder]] = {}
        is_paged = len(groups) == 1 and self._row_count >= MIN_PAGED_ROW_COUNT
        schema = get_stored_schema(footer.metadata)
        other_chunks = {}
        few_valued = []
        columns = []
        for leaf in leaves:
            chunks = [group.column(leaf.leaf_index) for group in groups]
            _check_value_size(span.reader.file.name, leaf, chunks, row_counts)
            column = schema.column(leaf.leaf_index)
            entry_type = _choose_entry_type(leaf, column, chunks[0], self._row_count)
            entry_type = entry_type if is_paged else None
            columns.append((chunks, entry_type is not None))
            if entry_type is not None:
                arguments = (entry_type, column.max_definition_level > 0, span.buffer_size)
                opener = partial(PageDecoder, span.reader, chunks[0], *arguments)
                self._openers[leaf.column_name] = opener
                continue
            other_chunks[leaf] = chunks
            is_plain = is_paged and column.logical_type.type in _PLAIN_TYPES
            if is_plain and _has_few_strings(leaf, chunks[0]):
                few_valued.append(leaf)
        check_page_sizes(span.reader, columns)
        # Only the kept rows of a plain field are expanded, and each batch costs about 2 ms.
        plain_count = len(plain_fields.keys() & self._openers.keys())
        array_count = max(field_count, len(leaves)) - plain_count + _OTHER_ARRAY_COUNT
        large_size = min(round(batch_size / kept_fraction), tables.BATCH_VALUE_COUNT // array_count)
        self._batch_size = min(max(batch_size, large_size), self._row_count)
        self._batches = _read_batches(
            span, footer, other_chunks, few_valued, row_counts, self._batch_size
        )
        self._batch = pa.record_batch({})
        self._batch_start = self._row_index = 0
        self._open_decoders(plain_fields)

    def decode_rows(self, first: int, last: int) -> DecodedRows:
        """Return at least one and up to `batch_size` of the rows `first` to `last`."""
        while self._batch_start + len(self._batch) <= first:
            self._batch_start += len(self._batch)
            if (batch := next(self._batches, None)) is None:
                raise pa.ArrowInvalid("a row group has fewer rows than the footer declares")
            self._batch = batch
        row_count = min(last, self._row_count, self._batch_start + len(self._batch)) - first
        row_count = min(row_count, self._batch_size)
        excess_count = (first + row_count) % USUAL_PAGE_ROW_COUNT
        if (
            row_count == self._batch_size < self._row_count - first
            and excess_count <= row_count / 2
        ):
            row_count -= excess_count
        self._advance_decoders(first - self._row_index, row_count)
        for name, decoder in self._decoders.items():
            if name not in self._plain_fields:
                row_count = decoder.load_rows(row_count, self._queue_factor)
        try:
            plain = self._hash_rows(row_count) if self._plain_fields else None
        except InvalidEntryError:
            self._open_decoders({})
            self._batch_size = self._min_batch_size
            return self.decode_rows(first, last)
        self._row_index = first + row_count
        batch = self._batch.slice(first - self._batch_start, row_count)
        if names := [name for name in self._decoders if name not in self._plain_fields]:
            arrays = batch.columns + [self._decoders[name].decode_rows(row_count) for name in names]
            batch = pa.RecordBatch.from_arrays(arrays, batch.schema.names + names)
        hashed_names = tuple(plain.field.name for plain in self._plain_fields.values())
        return DecodedRows(batch, hashed_names, plain)

    def _advance_decoders(self, skipped_count: int, row_count: int) -> None:
        """Skip rows. Columns that must download pages for the next `row_count` do so together."""

        def load_pages(decoder: PageDecoder) -> None:
            decoder.skip_rows(skipped_count)
            decoder.load_rows(row_count)

        downloading = []
        for decoder in self._decoders.values():
            if self._is_buffered and not decoder.has_loaded_rows(skipped_count + row_count):
                downloading.append(decoder)
            else:
                decoder.skip_rows(skipped_count)
        deque((map_ahead if len(downloading) > 1 else map)(load_pages, downloading), 0)

    def _open_decoders(self, fields: Mapping[str, PlainField]) -> None:
        self._decoders = {name: open_decoder() for name, open_decoder in self._openers.items()}
        self._plain_fields = {name: fields[name] for name in self._decoders if name in fields}
        self._row_index = 0

    def _hash_rows(self, row_count: int) -> dict[int, HashColumn]:
        return {
            field.field_index: self._decoders[name].hash_rows(field, row_count)
            for name, field in self._plain_fields.items()
        }


def sum_large_pages(reader: FileReader, footer: Footer, leaves: Sequence[Leaf]) -> int:
    """Return `Layout.page_size`, from the start of each leaf in the first row group."""
    if not footer.metadata.num_row_groups:
        return 0
    group = footer.metadata.row_group(0)
    schema = get_stored_schema(footer.metadata)
    calls = []
    for leaf in leaves:
        chunk = group.column(leaf.leaf_index)
        if chunk.total_uncompressed_size >= _MIN_LARGE_PAGE_SIZE:
            kind = _choose_entry_type(leaf, schema.column(leaf.leaf_index), chunk, group.num_rows)
            calls.append(partial(measure_whole_pages, reader, chunk, kind is not None))
    sizes = map_ahead(lambda measure: measure(FIRST_HEADER_READ_SIZE, MAX_WHOLE_PAGE_SIZE), calls)
    return sum(size for size in sizes if size >= _MIN_LARGE_PAGE_SIZE)


def estimate_column_size(footer: Footer, leaves: Sequence[Leaf]) -> int:
    """Return `Layout.column_size`, from the row group with the most rows."""
    groups = map(footer.metadata.row_group, range(footer.metadata.num_row_groups))
    if (group := max(groups, key=lambda group: group.num_rows, default=None)) is None:
        return 0
    sizes = (group.column(leaf.leaf_index).total_uncompressed_size for leaf in leaves)
    size = sum(min(_HELD_CHUNK_FACTOR * size, _MAX_HELD_COLUMN_SIZE) for size in sizes)
    return max(0, int(size) - _USUAL_COLUMN_SIZE)


def _choose_entry_type(
    leaf: Leaf, column: pq.ColumnSchema, chunk: pq.ColumnChunkMetaData, row_count: int
) -> pa.DataType | None:
    """Return the type of the entries of a `PageDecoder`, or None if that cannot decode `leaf`."""
    # For other annotations, such as JSON, pyarrow has an extension type that `kind` lacks.
    is_flat = not leaf.is_nested and chunk.num_values == row_count
    is_supported = is_flat and column.logical_type.type in _PLAIN_TYPES
    return get_entry_type(leaf.kind, chunk) if is_supported else None


def _read_batches(
    span: Span,
    footer: Footer,
    chunks: Mapping[Leaf, Chunks],
    few_valued: list[Leaf],
    row_counts: list[int],
    batch_size: int,
) -> Iterator[pa.RecordBatch]:
    """Yield the leaves that pyarrow decodes. Those of `few_valued` can remain dictionaries."""
    if not chunks:
        yield pa.record_batch([pa.nulls(sum(row_counts))], [""]).select([])
        return
    stepped_names = {
        leaf.column_name
        for leaf in chunks
        if not (leaf in few_valued or _is_compact(leaf.kind) or _is_tiny(chunks[leaf]))
        or _bound_list_values(chunks[leaf], row_counts, batch_size) > MAX_UNSTEPPED_VALUE_COUNT
    }
    stepped_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name in stepped_names]
    compact_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name not in stepped_names]
    group_indices, reader, buffer_size, is_streamed = span
    if is_streamed:
        ranges = [get_byte_range(chunk) for column in chunks.values() for chunk in column]
        reader = FileReader(reader.file, ChunkStreams(reader, ranges, buffer_size))
        buffer_size = min(buffer_size, _MAX_STREAMED_BUFFER_SIZE)
    with RandomAccessFile(reader) as source:
        indices = [leaf.leaf_index for leaf in few_valued if leaf.column_name not in stepped_names]
        file = open_reader(source, footer.metadata, buffer_size, indices)
        batches = file.iter_batches(batch_size, group_indices, compact_indices, use_threads=False)
        if stepped_indices:
            stepped = _SteppedReader(file, group_indices, stepped_indices)
            batches = stepped.extend_batches(batches, batch_size)
        yield from batches


def _bound_list_values(chunks: Chunks, row_counts: list[int], batch_size: int) -> int:
    """Return how many values beyond one per row a batch can have, from the groups that it spans."""
    counts = [chunk.num_values - count for chunk, count in zip(chunks, row_counts, strict=True)]
    return int(sum(sorted(counts)[-2 - batch_size // min(row_counts) :]))


def _is_compact(kind: pa.DataType) -> bool:
    """Return whether a decoded row takes a few bytes, besides a dictionary."""
    if pa.types.is_fixed_size_binary(kind):  # Includes decimals.
        return bool(kind.bit_width <= _MAX_FIXED_BIT_WIDTH)
    return bool(pa.types.is_primitive(kind) or pa.types.is_dictionary(kind))


def _has_few_strings(leaf: Leaf, chunk: pq.ColumnChunkMetaData) -> bool:
    is_small = chunk.total_uncompressed_size <= MAX_DICTIONARY_SIZE_PER_VALUE * chunk.num_values
    has_delta = any("DELTA" in encoding for encoding in chunk.encodings)
    return leaf.kind in STRING_TYPES and chunk.has_dictionary_page and is_small and not has_delta


def _is_tiny(chunks: Chunks) -> bool:
    """No decoded value is larger than its chunk."""
    size = sum(chunk.num_values * chunk.total_uncompressed_size for chunk in chunks)
    return bool(size <= MAX_STRING_BATCH_SIZE // 8)


def _check_value_size(file_name: str, leaf: Leaf, chunks: Chunks, row_counts: list[int]) -> None:
    """pyarrow decompresses a page as a whole, and writers put 1,024 rows of any size into one."""
    for chunk, row_count in zip(chunks, row_counts, strict=True):
        size = chunk.total_uncompressed_size
        value_count = chunk.num_values
        if value_count > max(MAX_UNSTEPPED_VALUE_COUNT, MAX_LIST_LENGTH * row_count):
            excess = f"{value_count} list values"
            limit = f"{MAX_LIST_LENGTH} values"
        elif size > max(MAX_UNCHECKED_CHUNK_SIZE, MAX_ROW_SIZE * row_count):
            excess = f"{size} uncompressed bytes"
            limit = f"{MAX_ROW_SIZE} bytes"
        else:
            continue
        raise InvalidInputError(
            f"{file_name}: column {leaf.name!r} has {excess} in a row group of {row_count} rows, "
            f"more than the limit of {limit} per row"
        )


class _SteppedReader:
    """Decodes columns in steps whose row count follows the size of the previous rows."""

    def __init__(
        self, file: pq.ParquetReader, group_indices: list[int], leaf_indices: list[int]
    ) -> None:
        self._file = file
        self._steps = file.iter_batches(1, group_indices, leaf_indices, use_threads=False)
        self._step_row_count = 1

    def extend_batches(
        self, batches: Iterator[pa.RecordBatch], batch_size: int
    ) -> Iterator[pa.RecordBatch]:
        """Add the columns to `batches` of the same row groups, and split those that get large.

        All iterators of a file share one batch size, so `batch_size` is restored for `batches`.
        """
        for batch in batches:
            start = 0
            while start < batch.num_rows:
                added = self._read_rows(batch.num_rows - start)
                yield pa.RecordBatch.from_arrays(
                    batch.slice(start, added.num_rows).columns + added.columns,
                    batch.schema.names + added.schema.names,
                )
                start += added.num_rows
            self._file.set_batch_size(batch_size)

    def _read_rows(self, max_row_count: int) -> pa.RecordBatch:
        steps = []
        row_count = size = 0
        while row_count < max_row_count and size < MAX_STRING_BATCH_SIZE:
            self._file.set_batch_size(min(self._step_row_count, max_row_count - row_count))
            step = next(self._steps, None)
            if step is None:
                raise pa.ArrowInvalid("the columns of a row group have different lengths")
            step_size = step.get_total_buffer_size()
            steps.append(step)
            row_count += step.num_rows
            size += step_size
            self._step_row_count = min(
                MAX_STEP_ROW_COUNT,
                self._step_row_count * _STEP_GROWTH_FACTOR,
                1 + step.num_rows * MAX_STRING_BATCH_SIZE // (1 + step_size),
            )
        return pa.Table.from_batches(steps).combine_chunks().to_batches()[0]
