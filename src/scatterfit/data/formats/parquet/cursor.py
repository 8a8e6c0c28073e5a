"""Parquet. Only the job's columns are downloaded, and offsets map linearly to row indices."""

import dataclasses
from bisect import bisect_left, bisect_right
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from functools import cache, cached_property, partial
from itertools import accumulate, pairwise

import numpy as np
import pyarrow.parquet as pq
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.arrow.parquet_projection import Projection, create_projection
from scatterfit.data.arrow.usage import list_plain_names
from scatterfit.data.batches import assemble_hashes
from scatterfit.data.features.notations import get_value_mask
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest
from scatterfit.data.formats.parquet.decoding import (
    DecodedRows,
    Span,
    SpanDecoder,
    estimate_column_size,
    split_span,
    sum_large_pages,
)
from scatterfit.data.formats.parquet.footer import (
    Footer,
    count_row_group_rows,
    locate_leaves,
    read_footer,
    translate_parquet_errors,
)
from scatterfit.data.formats.parquet.pages import PlainField, get_byte_range
from scatterfit.data.formats.parquet.time_statistics import select_row_groups
from scatterfit.data.formats.positions import shift_positions
from scatterfit.data.formats.tables import TableConverter
from scatterfit.data.lookups.binding import bind_lookups
from scatterfit.data.malformed_rows import MalformedRowError, create_row_error
from scatterfit.data.schema import accepts_any_format
from scatterfit.data.sources.content import (
    READ_SIZE,
    WHOLE_FILE_SIZE,
    Content,
    PlainContent,
    SequentialContent,
)
from scatterfit.data.sources.reading import FileReader, ReadAhead
from scatterfit.errors import InvalidInputError

MAX_SPAN_SIZE = 64 << 20
"""A row group with more bytes in the job's columns is streamed page by page."""
SMALL_GAP_SIZE = 256 << 10
MAX_GAP_SIZE = 1 << 20
"""Unneeded bytes between two columns are downloaded if that saves a request, which costs as much
as this many. Gaps beyond `SMALL_GAP_SIZE` may at most double the memory of the columns."""
MAX_IN_MEMORY_SIZE = 512 << 20

_MIN_BUFFER_SIZE = 64 << 10
_PLAIN_BATCH_FACTOR = 1.45
"""Plain columns take no memory besides their hashes, which must stay below `MIN_MAPPED_SIZE`."""


def open_cursor(content: Content, request: RowRequest, start: int, end: int) -> Cursor:
    """See `formats.interface.open_cursor`."""
    name = content.name
    config = request.config
    is_any_format = accepts_any_format(config, request.is_prediction)
    if config.format not in (None, "parquet") and not is_any_format:
        raise InvalidInputError(f"{name}: a Parquet file, but data.format is {config.format!r}")
    reader = content.reader if isinstance(content, PlainContent) else _load_into_memory(content)
    with translate_parquet_errors(name):
        footer = read_footer(reader)
    if footer.is_empty:
        return _EmptyCursor()
    return ParquetCursor(content, reader, footer, request, range(start, end))


class _EmptyCursor:
    """The `Cursor` of a file without rows, which need not have the job's columns."""

    def prefetch_until(self, end: int) -> None:
        pass

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        return iter(())

    def describe_layout(self) -> Layout:
        return Layout(format="parquet")


class ParquetCursor:
    """A `Cursor` whose positions are row indices in the row groups that `data.time` selects."""

    def __init__(
        self,
        content: Content,
        reader: FileReader,
        footer: Footer,
        request: RowRequest,
        offsets: range,
    ) -> None:
        config = request.config
        name = content.name
        start = offsets.start
        end = offsets.stop
        self._name = name
        self._reader = reader
        self._footer = footer
        self._is_in_memory = not isinstance(content, PlainContent)
        self._size = (reader if isinstance(content, PlainContent) else content).file.size
        with translate_parquet_errors(name):
            self._projection = create_projection(self._footer.schema, self._reader.file, config)
            schema = self._projection.schema
            names = schema.names
            if config.lookups:
                config = bind_lookups(config, names, request.columns, name, request.is_prediction)
                request = request._replace(config=config)
            arguments = (names, name, config, request.columns, not request.is_prediction)
            self._get_converter = cache(partial(TableConverter, *arguments))
            converter = self._get_converter(hashed_names=())
            paths = self._projection.map_paths(converter.selector.list_field_paths(schema))
            self._leaves = locate_leaves(self._reader, self._footer, paths)
            self._row_counts = count_row_group_rows(self._footer, self._leaves)
            indices: Sequence[int] = range(len(self._row_counts))
            if request.unit_time is not None:
                indices = select_row_groups(reader, footer, replace(config, time=request.unit_time))
        self._group_indices = [index for index in indices if self._row_counts[index]]
        self._offsets = [0, *accumulate(self._row_counts[i] for i in self._group_indices)]
        self._group_rows = dict(zip(self._group_indices, pairwise(self._offsets), strict=True))
        fields = _find_plain_fields(request, converter.selector, names, self._projection)
        batch_factor = _PLAIN_BATCH_FACTOR if 2 * len(fields) > len(self._leaves) else 1
        self._create_decoder = partial(
            SpanDecoder,
            footer=self._footer,
            leaves=self._leaves,
            batch_size=round(batch_factor * converter.batch_row_count),
            plain_fields=fields,
            field_count=request.columns.field_count,
            kept_fraction=request.kept_fraction,
        )
        self._config = config
        self._reads_heads = request.reads_heads
        self._accepts_hash_columns = request.accepts_hash_columns
        self._allowed_skip_count = config.max_skipped_row_count
        self._scheduled_count = bisect_right(self._offsets, self._locate_row(start)) - 1
        """The row groups that have been skipped or added to `_spans`."""
        read_ahead_size = max(READ_SIZE + 1, request.read_ahead_size)
        self._spans = ReadAhead[Span](read_ahead_size if self._size > WHOLE_FILE_SIZE else 0)
        self._parts: deque[Span] = deque()
        self._decoder: SpanDecoder | None = None
        self._decoder_rows = range(0)
        if self._locate_row(start) < self._locate_row(end):
            self.prefetch_until(end)

    def prefetch_until(self, end: int) -> None:
        """See `Cursor`."""
        group_count = bisect_left(self._offsets, self._locate_row(end))
        indices: list[int] = []
        size = 0
        for index in self._group_indices[self._scheduled_count : group_count]:
            indices.append(index)
            size += sum(map(len, self._list_byte_ranges([index])))
            if size >= READ_SIZE or index == self._group_indices[group_count - 1]:
                self._spans.add_call(size, partial(self._download_span, indices, size))
                indices = []
                size = 0
        self._scheduled_count = max(self._scheduled_count, group_count)

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        """See `Cursor`."""
        first = self._locate_row(start)
        last = self._locate_row(end)
        if first == last:
            return
        self.prefetch_until(end)
        with translate_parquet_errors(self._name):
            while first < last:
                batch, hashed_names, plain = self._decode_rows(first, last)
                converter = self._get_converter(hashed_names=hashed_names)
                batch = self._projection.project_batch(batch, converter.column_names)
                try:
                    for rows in converter.iterate_rows(batch, self._allowed_skip_count, plain):
                        self._allowed_skip_count -= rows.skipped_row_count
                        rows = rows if self._accepts_hash_columns else assemble_hashes(rows)
                        yield rows if rows.positions is None else self._locate_rows(rows, first)
                except MalformedRowError as error:
                    position = (
                        f"{self._name}: row {self._get_stored_index(first + error.offset) + 1}"
                    )
                    raise create_row_error(position, error, self._config) from None
                first += len(batch)

    def describe_layout(self) -> Layout:
        """See `Cursor`."""
        indices = self._group_indices
        group_count = len(indices)
        ranges = _coalesce_ranges(self._list_byte_ranges(indices[:1]))
        read_size = sum(map(len, ranges))
        row_size = self._size / max(1, self._offsets[-1])
        first_size = row_size * sum(self._row_counts[index] for index in indices[:1])
        ends = {
            self._size,
            *(row * self._size // self._offsets[-1] for row in self._offsets if row),
        }
        return Layout(
            format="parquet",
            row_size=row_size,
            unit_size=self._size // (1 if self._is_in_memory else max(1, group_count)),
            read_fraction=min(1, read_size / first_size) if read_size and first_size else 1,
            range_count=len(ranges),
            page_size=sum_large_pages(self._reader, self._footer, self._leaves),
            column_size=estimate_column_size(self._footer, self._leaves),
            footer_size=self._footer.metadata.serialized_size,
            unit_offsets=() if self._is_in_memory else (0, *sorted(ends - {0})),
        )

    def _locate_row(self, offset: int) -> int:
        return -(-offset * self._offsets[-1] // self._size)

    def _get_stored_index(self, row: int) -> int:
        rank = bisect_right(self._offsets, row) - 1
        return row + int(self._stored_shifts[rank])

    @cached_property
    def _stored_shifts(self) -> NDArray[np.int64]:
        """For each selected row group, the stored index of a row minus its index in this cursor."""
        starts: NDArray[np.int64] = np.cumsum([0, *self._row_counts])[self._group_indices]
        return starts - np.array(self._offsets[:-1], np.int64)

    def _locate_rows(self, batch: RowBatch, first: int) -> RowBatch:
        """Replace positions that count from this cursor's row `first` by stored indices."""
        assert batch.positions is not None
        if not batch.row_count:
            return batch
        ends = batch.positions[[0, -1]] + first
        first_rank, last_rank = (bisect_right(self._offsets, end) - 1 for end in ends.tolist())
        if first_rank == last_rank:
            return shift_positions(batch, first + int(self._stored_shifts[first_rank]))
        rows = batch.positions + first
        ranks = slice(first_rank, last_rank + 1)
        counts = np.diff(rows.searchsorted(self._offsets[ranks]), append=len(rows))
        rows += self._stored_shifts[ranks].repeat(counts)
        return dataclasses.replace(batch, positions=rows)

    def _decode_rows(self, first: int, last: int) -> DecodedRows:
        """Return some rows from `first` on."""
        while first not in self._decoder_rows:
            self._decoder = None  # Frees the previous span first.
            if not self._parts:
                self._parts += split_span(self._spans.take_result(), self._footer, self._leaves)
            part = self._parts.popleft()
            groups = [self._group_rows[index] for index in part.group_indices]
            self._decoder_rows = range(groups[0][0], groups[-1][1])
            self._decoder = self._create_decoder(part) if first in self._decoder_rows else None
        assert self._decoder is not None
        start = self._decoder_rows.start
        return self._decoder.decode_rows(first - start, last - start)

    def _list_byte_ranges(
        self,
        group_indices: Sequence[int],
        get_range: Callable[[pq.ColumnChunkMetaData], range] = get_byte_range,
    ) -> list[range]:
        groups = map(self._footer.metadata.row_group, group_indices)
        chunks = (group.column(leaf.leaf_index) for group in groups for leaf in self._leaves)
        with translate_parquet_errors(self._name):
            return list(map(get_range, chunks))

    def _download_span(self, group_indices: list[int], size: int) -> Span:
        if self._reads_heads and size > READ_SIZE * len(group_indices):
            ranges = _coalesce_ranges(self._list_byte_ranges(group_indices[:1], _get_head_range))
            return Span(group_indices, self._reader.prefetch_ranges(ranges), _MIN_BUFFER_SIZE)
        if size > MAX_SPAN_SIZE + READ_SIZE:
            buffer_size = max(_MIN_BUFFER_SIZE, MAX_SPAN_SIZE // len(self._leaves))
            return Span(group_indices, self._reader, buffer_size, is_streamed=True)
        ranges = _coalesce_ranges(self._list_byte_ranges(group_indices))
        return Span(group_indices, self._reader.prefetch_ranges(ranges), 0)


def _find_plain_fields(
    request: RowRequest, selector: ColumnSelector, names: list[str], projection: Projection
) -> dict[str, PlainField]:
    """Return the fields that are the only use of a stored column, by the name of that column."""
    features = request.columns.declared_features
    if features is None:
        return {}
    plain_names = set(list_plain_names(request.config, request.columns, not request.is_prediction))
    paths = {name: path for name, path in selector.sources.items() if not isinstance(path, str)}
    use_counts = Counter(path.column_index for path in paths.values())
    use_counts.update(selector.member_indices)
    field_counts = Counter(field.name for field in features.fields)
    plain_fields = {}
    for index, field in enumerate(features.scalar_fields):
        path = paths.get(field.name)
        if field.name not in plain_names or not path or path.field_name is not None:
            continue
        has_one_use = use_counts[path.column_index] == field_counts[field.name] == 1
        if has_one_use and not features.get_value_rules(field.name).time_unit:
            mask = get_value_mask(features, field.name, request.is_prediction)
            if stored_name := projection.get_stored_name(names[path.column_index]):
                plain_fields[stored_name] = PlainField(
                    index, field, features.version, mask, field.name in features.watched_notations
                )
    return plain_fields


def _load_into_memory(content: SequentialContent) -> FileReader:
    data = bytearray()
    content.prefetch_until(content.file.size)
    for block in content.iterate_blocks():
        data += block.data
        if len(data) > MAX_IN_MEMORY_SIZE:
            raise InvalidInputError(
                f"{content.name}: a compressed or piped Parquet file is limited to "
                f"{MAX_IN_MEMORY_SIZE} bytes; store it as a plain file with Parquet's own "
                "compression"
            )
    return FileReader(replace(content.file, size=len(data), etag=""), _MemorySource(data))


def _get_head_range(chunk: pq.ColumnChunkMetaData) -> range:
    """Return the offsets of the dictionary, and of what usually covers the first data page."""
    offsets = get_byte_range(chunk)
    return offsets[: chunk.data_page_offset - offsets.start + 2 * _MIN_BUFFER_SIZE]


def _coalesce_ranges(ranges: Sequence[range]) -> list[range]:
    mean_size = sum(map(len, ranges)) // max(1, len(ranges))
    max_gap_size = min(max(mean_size, SMALL_GAP_SIZE), MAX_GAP_SIZE)
    merged: list[range] = []
    for byte_range in sorted(filter(None, ranges), key=lambda byte_range: byte_range.start):
        if merged and byte_range.start - merged[-1].stop <= max_gap_size:
            merged[-1] = range(merged[-1].start, max(merged[-1].stop, byte_range.stop))
        else:
            merged.append(byte_range)
    return merged


class _MemorySource:
    def __init__(self, content: Buffer) -> None:
        self._content = memoryview(content)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._content[start:end]
