"""Decodes Parquet row groups in bounded memory, however far their strings expand.

The footer does not tell the decoded size of a column: dictionary and delta encodings store a
repeated string once. So a string column is either left as a dictionary or decoded in small steps.
"""

from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.arrow.parquet_footer import Footer, Leaf, RandomAccessFile, open_reader
from scatterfit.data.arrow.parquet_pages import (
    MAX_UNCHECKED_CHUNK_SIZE,
    PageDecoder,
    get_entry_type,
)
from scatterfit.data.files.reading import FileReader
from scatterfit.data.schema import MAX_LIST_LENGTH, MAX_ROW_SIZE
from scatterfit.errors import InvalidInputError

MAX_STRING_BATCH_SIZE = 8 << 20
"""A batch ends when its decoded strings reach this size."""
MAX_STEP_ROW_COUNT = 1024
"""Bounds the one step in which strings suddenly become longer."""
MIN_PAGED_ROW_COUNT = 3000
"""pyarrow decodes smaller row groups faster, because its batches span several of them."""
MAX_DICTIONARY_SIZE_PER_VALUE = 4
"""With more uncompressed bytes, a nested leaf has too many distinct values for a dictionary."""
MAX_UNSTEPPED_VALUE_COUNT = 4 << 20
"""Lists are decoded in steps if one batch could have more values than this."""

_STEP_GROWTH_FACTOR = 16
_MAX_FIXED_BIT_WIDTH = 256
_PLAIN_TYPES = {"NONE", "STRING", "INT", "DATE", "TIME", "TIMESTAMP"}

Chunks = Sequence[pq.ColumnChunkMetaData]
"""One column of consecutive row groups."""


def decode_row_groups(
    reader: FileReader,
    footer: Footer,
    group_indices: list[int],
    leaves: Sequence[Leaf],
    first_row: int,
    batch_size: int,
    buffer_size: int,
) -> Iterator[pa.RecordBatch]:
    """Yield `leaves` from row `first_row` of the first group on, up to `batch_size` rows at a time.

    With a `buffer_size` of 0, each chunk is read as a whole.
    """
    groups = list(map(footer.metadata.row_group, group_indices))
    row_counts = [group.num_rows for group in groups]
    chunks = {leaf: [group.column(leaf.leaf_index) for group in groups] for leaf in leaves}
    for leaf in leaves:
        _check_value_size(reader.file.name, leaf, chunks[leaf], row_counts)
    is_paged = sum(row_counts) >= MIN_PAGED_ROW_COUNT * len(groups)
    # Arrow cannot join the dictionaries of two row groups inside a struct or a list.
    if len(groups) > 1 and (is_paged or any(pa.types.is_dictionary(leaf.kind) for leaf in leaves)):
        for index in group_indices:
            yield from decode_row_groups(
                reader, footer, [index], leaves, first_row, batch_size, buffer_size
            )
            first_row = 0
        return
    decoders = {}
    columns = {leaf: footer.metadata.schema.column(leaf.leaf_index) for leaf in leaves if is_paged}
    # For other annotations, such as JSON, pyarrow returns an extension type that `kind` lacks.
    plain_leaves = [leaf for leaf in columns if columns[leaf].logical_type.type in _PLAIN_TYPES]
    for leaf in plain_leaves:
        chunk = chunks[leaf][0]
        entry_type = get_entry_type(leaf.kind, chunk)
        if entry_type is not None and not leaf.is_nested and chunk.num_values == row_counts[0]:
            del chunks[leaf]
            is_optional = columns[leaf].max_definition_level > 0
            decoder = PageDecoder(reader, chunk, entry_type, is_optional, buffer_size)
            decoder.skip_rows(first_row)
            decoders[leaf.column_name] = decoder
    few_valued = [
        leaf for leaf in plain_leaves if leaf in chunks and _has_few_strings(leaf, chunks[leaf][0])
    ]
    stepped_names = {
        leaf.column_name
        for leaf in chunks
        if not (leaf in few_valued or _is_compact(leaf.kind) or _is_tiny(chunks[leaf]))
        or _bound_list_values(chunks[leaf], row_counts, batch_size) > MAX_UNSTEPPED_VALUE_COUNT
    }
    stepped_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name in stepped_names]
    compact_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name not in stepped_names]
    with RandomAccessFile(reader) as source:
        indices = [leaf.leaf_index for leaf in few_valued if leaf.column_name not in stepped_names]
        file = open_reader(source, footer.metadata, buffer_size, indices)
        batches = file.iter_batches(batch_size, group_indices, compact_indices, use_threads=False)
        if stepped_indices:
            stepped = _SteppedReader(file, group_indices, stepped_indices)
            batches = stepped.extend_batches(batches, batch_size)
        for batch in batches:
            yield from _add_paged_columns(batch[first_row:], decoders)
            first_row = max(0, first_row - len(batch))


def _add_paged_columns(
    batch: pa.RecordBatch, decoders: dict[str, PageDecoder]
) -> Iterator[pa.RecordBatch]:
    """Yield `batch` with a column from each decoder, in parts if their pages are large."""
    start = 0
    while row_count := len(batch) - start:
        for decoder in decoders.values():
            row_count = decoder.load_rows(row_count)
        part = batch.slice(start, row_count)
        if decoders:
            arrays = part.columns + [
                decoder.decode_rows(row_count) for decoder in decoders.values()
            ]
            part = pa.RecordBatch.from_arrays(arrays, [*batch.schema.names, *decoders])
        yield part
        start += row_count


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
    """A page is decompressed as a whole, and writers put 1,024 rows of any size into one."""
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
