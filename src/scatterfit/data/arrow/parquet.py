"""Reads row ranges of Parquet files, fetching only the columns that the job names."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.parquet_decoding import decode_row_groups
from scatterfit.data.arrow.parquet_footer import (
    Footer,
    Leaf,
    count_row_group_rows,
    locate_leaves,
    read_footer,
    translate_parquet_errors,
)
from scatterfit.data.arrow.parquet_projection import create_projection
from scatterfit.data.arrow.tables import TableConverter
from scatterfit.data.features.columns import get_columns
from scatterfit.data.files.reading import FileReader
from scatterfit.errors import InvalidInputError

MAX_SPAN_SIZE = 64 << 20
"""Row groups are downloaded together up to this size. A larger one is streamed page by page."""
MAX_GAP_SIZE = 256 << 10
"""Unneeded bytes between two columns are downloaded if that saves a request."""
MAX_IN_MEMORY_SIZE = 512 << 20

_MIN_BUFFER_SIZE = 64 << 10


def read_row_group_sizes(reader: FileReader, config: DataConfig) -> tuple[int, ...]:
    """Return the row count of each row group, after checking the job's columns."""
    with translate_parquet_errors(reader.file.name):
        footer = read_footer(reader)
        projection = create_projection(footer.schema, reader.file, config)
        names = projection.schema.names
        converter = TableConverter(names, reader.file.name, config, get_columns(config), True)
        paths = projection.map_paths(converter.selector.list_field_paths(projection.schema))
        return count_row_group_rows(footer, locate_leaves(reader, footer, paths))


def iterate_parquet_batches(
    reader: FileReader,
    rows: slice,
    config: DataConfig,
    columns: Columns,
    max_skipped_count: int,
    has_label: bool = True,
) -> Iterator[RowBatch]:
    """Yield the rows in the range `rows`, in memory that does not grow with a row group."""
    with translate_parquet_errors(reader.file.name):
        footer = read_footer(reader)
        projection = create_projection(footer.schema, reader.file, config)
        converter = TableConverter(
            projection.schema.names, reader.file.name, config, columns, has_label
        )
        paths = projection.map_paths(converter.selector.list_field_paths(projection.schema))
        leaves = locate_leaves(reader, footer, paths)
        offsets = [0, *accumulate(count_row_group_rows(footer, leaves))]
        selected = range(offsets[-1])[rows]
        batches = _read_batches(reader, footer, offsets, selected, leaves, converter)
        projected = projection.project_batches(batches, converter.column_names)
        yield from converter.convert_batches(projected, selected.start, max_skipped_count)


def load_into_memory(blocks: Iterable[bytes], name: str) -> FileReader:
    """Return a reader for a Parquet file without random access: compressed as a whole, or piped."""
    content = bytearray()
    for block in blocks:
        content += block
        if len(content) > MAX_IN_MEMORY_SIZE:
            raise InvalidInputError(
                f"{name}: a compressed or piped Parquet file is limited to {MAX_IN_MEMORY_SIZE} "
                "bytes; store it as a plain file with Parquet's own compression"
            )
    return FileReader(InputFile(name, len(content)), _MemorySource(content))


def _read_batches(
    reader: FileReader,
    footer: Footer,
    offsets: Sequence[int],
    rows: range,
    leaves: Sequence[Leaf],
    converter: TableConverter,
) -> Iterator[pa.RecordBatch]:
    """Yield `rows`. `offsets` has the first row of each row group, and the total row count."""
    groups = {
        index: footer.metadata.row_group(index)
        for index, (start, end) in enumerate(pairwise(offsets))
        if max(start, rows.start) < min(end, rows.stop)
    }
    chunks = {
        index: {leaf: group.column(leaf.leaf_index) for leaf in leaves}
        for index, group in groups.items()
    }
    ranges = {index: list(map(_get_byte_range, chunks[index].values())) for index in chunks}
    for span in _group_into_spans({index: sum(map(len, ranges[index])) for index in ranges}):
        offset = offsets[span[0]]
        end = min(offsets[span[-1] + 1], rows.stop)
        span_ranges = [byte_range for index in span for byte_range in ranges[index]]
        size = sum(map(len, span_ranges))
        needed_size = size * (end - offset) // (offsets[span[-1] + 1] - offset)
        span_reader = FileReader(reader.file, reader)
        buffer_size = 0
        if size <= min(MAX_SPAN_SIZE, 16 * max(needed_size, MAX_GAP_SIZE)):
            span_reader.prefetch_ranges(_coalesce_ranges(span_ranges))
        else:
            buffer_size = max(_MIN_BUFFER_SIZE, min(needed_size, MAX_SPAN_SIZE) // len(leaves))
        batch_size = min(converter.batch_row_count, end - offset)
        span_chunks = {leaf: [chunks[index][leaf] for index in span] for leaf in leaves}
        for batch in decode_row_groups(
            span_reader, footer, span, span_chunks, batch_size, buffer_size
        ):
            yield batch[max(rows.start - offset, 0) : end - offset]
            offset += batch.num_rows
            if offset >= end:
                break
        else:
            raise pa.ArrowInvalid("a row group has fewer rows than the footer declares")


def _get_byte_range(chunk: pq.ColumnChunkMetaData) -> range:
    start = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
    return range(start, start + chunk.total_compressed_size)


def _group_into_spans(sizes: dict[int, int]) -> list[list[int]]:
    spans: list[list[int]] = []
    span_size = 0
    for index, size in sizes.items():
        if not spans or span_size + size > MAX_SPAN_SIZE:
            spans.append([])
            span_size = 0
        spans[-1].append(index)
        span_size += size
    return spans


def _coalesce_ranges(ranges: Sequence[range]) -> list[range]:
    merged: list[range] = []
    for byte_range in sorted(filter(None, ranges), key=lambda byte_range: byte_range.start):
        if merged and byte_range.start - merged[-1].stop <= MAX_GAP_SIZE:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, byte_range.stop))
        else:
            merged.append(byte_range)
    return merged


class _MemorySource:
    def __init__(self, content: Buffer) -> None:
        self._content = memoryview(content)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._content[start:end]
