"""Decodes Parquet row groups in bounded memory, however far their strings expand.

The footer does not tell the decoded size of a column: dictionary and delta encodings store a
repeated string once. So a string column is either left as a dictionary or decoded in small steps.
"""

from collections.abc import Iterator, Mapping, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.arrow.parquet_footer import Footer, Leaf, RandomAccessFile
from scatterfit.data.files.reading import FileReader
from scatterfit.data.schema import MAX_LIST_LENGTH, MAX_ROW_SIZE
from scatterfit.errors import InvalidInputError

MAX_STRING_BATCH_SIZE = 8 << 20
"""A batch ends when its decoded strings reach this size."""
MAX_STEP_ROW_COUNT = 1024
"""Bounds the one step in which strings suddenly become longer."""
MIN_DICTIONARY_ROW_COUNT = 8192
"""A batch of dictionaries ends with its row group, which is slow for smaller row groups."""
MAX_DICTIONARY_SIZE_PER_ROW = 4
"""A column with more uncompressed bytes per row has too many distinct values for a dictionary."""
MAX_UNCHECKED_CHUNK_SIZE = 64 << 20
MAX_UNSTEPPED_VALUE_COUNT = 4 << 20
"""Lists are decoded in steps if one batch could have more values than this."""

_STEP_GROWTH_FACTOR = 16
_MAX_FIXED_BIT_WIDTH = 256
_DICTIONARY_ENCODINGS = {"PLAIN_DICTIONARY", "RLE_DICTIONARY"}
_DELTA_ENCODINGS = {"DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"}

Chunks = Sequence[pq.ColumnChunkMetaData]
"""One column of consecutive row groups."""


def decode_row_groups(
    reader: FileReader,
    footer: Footer,
    group_indices: list[int],
    chunks: Mapping[Leaf, Chunks],
    batch_size: int,
    buffer_size: int,
) -> Iterator[pa.RecordBatch]:
    """Yield the leaves that are the keys of `chunks`, in batches of up to `batch_size` rows.

    With a `buffer_size` of 0, each chunk is read as a whole.
    """
    row_counts = [footer.metadata.row_group(index).num_rows for index in group_indices]
    for leaf, leaf_chunks in chunks.items():
        _check_value_size(reader.file.name, leaf, leaf_chunks, row_counts)
    dictionary_leaves = [
        leaf for leaf in chunks if leaf.kind in STRING_TYPES and _has_few_values(chunks[leaf])
    ]
    stepped_names = {
        leaf.column_name
        for leaf in chunks
        if not (leaf in dictionary_leaves or _is_compact(leaf.kind))
        or _bound_list_values(chunks[leaf], row_counts, batch_size) > MAX_UNSTEPPED_VALUE_COUNT
    }
    stepped_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name in stepped_names]
    compact_indices = [leaf.leaf_index for leaf in chunks if leaf.column_name not in stepped_names]
    dictionary_indices = [
        leaf.leaf_index for leaf in dictionary_leaves if leaf.column_name not in stepped_names
    ]
    # Arrow cannot join the dictionaries of two row groups inside a struct or a list.
    has_nested_dictionary = any(
        (leaf.leaf_index in dictionary_indices or pa.types.is_dictionary(leaf.kind))
        and footer.schema.field(leaf.column_name).type.num_fields
        for leaf in chunks
    )
    runs = [[index] for index in group_indices] if has_nested_dictionary else [group_indices]
    with RandomAccessFile(reader) as source:
        file = pq.ParquetFile(
            source,
            metadata=footer.metadata,
            read_dictionary=dictionary_indices,
            buffer_size=buffer_size,
            pre_buffer=False,
            # In nanoseconds, the years after 2262 overflow silently.
            coerce_int96_timestamp_unit="us",
            page_checksum_verification=True,
        ).reader
        for groups in runs:
            batches = file.iter_batches(batch_size, groups, compact_indices, use_threads=False)
            if stepped_indices:
                stepped = _SteppedReader(file, groups, stepped_indices)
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


def _has_few_values(chunks: Chunks) -> bool:
    row_count = sum(chunk.num_values for chunk in chunks)
    size = sum(chunk.total_uncompressed_size for chunk in chunks)
    return (
        row_count >= MIN_DICTIONARY_ROW_COUNT * len(chunks)
        and size <= MAX_DICTIONARY_SIZE_PER_ROW * row_count
        and all(
            _DICTIONARY_ENCODINGS & encodings and not _DELTA_ENCODINGS & encodings
            for encodings in (set(chunk.encodings) for chunk in chunks)
        )
    )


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
