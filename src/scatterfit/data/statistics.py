"""Row counts of an input: exact for a small one, and estimated from samples for a large one."""

import math
import threading
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

from scatterfit.config.data import DataConfig
from scatterfit.data.columns import Columns
from scatterfit.data.compression import decompress_prefix, iterate_blocks
from scatterfit.data.detection import read_schema
from scatterfit.data.interface import FileSource, InputFile, RowBatch
from scatterfit.data.ranges import read_text_range
from scatterfit.data.reading import create_reader, map_ahead
from scatterfit.data.stream import StreamParser, iterate_stored_batches

SAMPLE_COUNT = 16
SAMPLE_SIZE = 256 << 10
SAMPLE_ROW_COUNT = 4096
PARSER_COUNT = 4

_MAX_SAMPLE_TEXT_SIZE = 64 * SAMPLE_SIZE


class Counts(NamedTuple):
    """The totals of some rows."""

    row_count: int = 0
    label_sum: float = 0.0
    text_size: int = 0
    """For Parquet, the size of the parsed rows."""
    skipped_row_count: int = 0


class _SizeLimitError(Exception):
    """The uncompressed input is not small."""


class Inspection:
    """Reads the schema of every file, concurrently. A small input is downloaded only once."""

    def __init__(
        self,
        files: Sequence[InputFile],
        config: DataConfig,
        columns: Columns,
        storage: FileSource,
        size_limit: int,
    ) -> None:
        self._config, self._columns, self._size_limit = config, columns, size_limit
        self._may_be_small = sum(file.size for file in files) <= size_limit
        prefetch_size = size_limit if self._may_be_small else 0
        map_files = map_ahead if self._may_be_small else map
        self._readers = list(map_files(lambda f: create_reader(f, storage, prefetch_size), files))
        map_readers = map if self._may_be_small else map_ahead
        self.schemas = list(map_readers(lambda reader: read_schema(reader, config), self._readers))
        self._lock, self._text_size = threading.Lock(), 0

    def count_small_input(self) -> Counts | None:
        """Parse every row, or return None if the uncompressed size exceeds the limit."""
        if not self._may_be_small:
            return None
        try:
            counts = list(map_ahead(self._count_file, range(len(self._readers)), PARSER_COUNT))
        except _SizeLimitError:
            return None
        return _add_counts(counts)._replace(text_size=self._text_size)

    def estimate_large_input(self) -> Counts:
        """Extrapolate from samples at evenly spaced offsets of the stored bytes."""
        offsets = [0, *accumulate(reader.file.size for reader in self._readers)]
        locations = []
        for sample_index in range(SAMPLE_COUNT):
            offset = offsets[-1] * sample_index // SAMPLE_COUNT
            index = bisect_right(offsets, offset) - 1
            locations.append((index, self._locate_sample(index, offset - offsets[index])))
        distinct = sorted(set(locations))
        samples = dict(zip(distinct, map_ahead(self._count_sample, distinct), strict=True))
        total = _add_counts(
            [
                _scale_counts(counts, offsets[-1] / SAMPLE_COUNT / stored_size)
                for counts, stored_size in (samples[location] for location in locations)
            ]
        )
        is_declared = all(
            (schema.format == "parquet" and not schema.is_compressed) or not reader.file.size
            for reader, schema in zip(self._readers, self.schemas, strict=True)
        )
        if is_declared and total.row_count:
            row_count = sum(sum(schema.row_group_sizes) for schema in self.schemas)
            return _scale_counts(total, row_count / total.row_count)
        return total

    def _count_file(self, index: int) -> Counts:
        reader, schema = self._readers[index], self.schemas[index]

        def iterate_counted_blocks() -> Iterator[bytes]:
            for block in iterate_blocks(reader.open_stream(), reader.file.name):
                self._add_text_size(len(block))
                yield block

        def iterate_counted_batches() -> Iterator[RowBatch]:
            for batch in self._iterate_parquet_rows(index, slice(None)):
                self._add_text_size(len(batch.labels) * self._columns.record_size)
                yield batch

        if schema.format == "parquet":
            return _count_rows(iterate_counted_batches())
        return _count_rows(self._create_parser(index).parse_blocks(iterate_counted_blocks()))

    def _add_text_size(self, size: int) -> None:
        with self._lock:
            self._text_size += size
            if self._text_size > self._size_limit:
                raise _SizeLimitError

    def _locate_sample(self, index: int, offset: int) -> int:
        """Return the row index or byte offset near `offset` from which a file is cheap to read."""
        size, schema = self._readers[index].file.size, self.schemas[index]
        if schema.format == "parquet":
            row_offsets = [0, *accumulate(schema.row_group_sizes)]
            return row_offsets[bisect_right(row_offsets, row_offsets[-1] * offset // size) - 1]
        return 0 if schema.is_compressed else min(offset, max(0, size - SAMPLE_SIZE))

    def _count_sample(self, location: tuple[int, int]) -> tuple[Counts, float]:
        """Return the counts of a sample, and the number of stored bytes that they stand for."""
        index, start = location
        reader, schema = self._readers[index], self.schemas[index]
        file = reader.file
        if schema.format == "parquet":
            rows = slice(start, None if schema.is_compressed else start + SAMPLE_ROW_COUNT)
            counts = _count_rows(self._iterate_parquet_rows(index, rows))
            read_count = counts.row_count + counts.skipped_row_count
            total_count = sum(schema.row_group_sizes)
            counts = counts._replace(text_size=counts.row_count * self._columns.record_size)
            return counts, file.size * (read_count / total_count if total_count else 1)
        end = min(start + SAMPLE_SIZE, file.size)
        if schema.is_compressed:
            prefix = reader.read_range(0, end)
            text, read_size = decompress_prefix(prefix, file.name, _MAX_SAMPLE_TEXT_SIZE)
            if end == file.size and len(text) <= _MAX_SAMPLE_TEXT_SIZE:
                blocks = iterate_blocks(reader.open_stream(), file.name)
                counts = _count_rows(self._create_parser(index).parse_blocks(blocks))
            else:
                counts = _count_rows([self._create_parser(index).parse_block(text)])
            return counts._replace(text_size=len(text)), read_size
        batch = read_text_range(file, schema, start, end, self._config, self._columns, reader)
        return _count_rows([batch])._replace(text_size=end - start), end - start

    def _create_parser(self, index: int) -> StreamParser:
        name, limit = self._readers[index].file.name, self._config.max_skipped_row_count
        return StreamParser(name, self.schemas[index], self._config, self._columns, limit)

    def _iterate_parquet_rows(self, index: int, rows: slice) -> Iterator[RowBatch]:
        reader, schema, config = self._readers[index], self.schemas[index], self._config
        limit = config.max_skipped_row_count
        return iterate_stored_batches(reader, schema, config, self._columns, limit, rows)


def _count_rows(batches: Iterable[RowBatch]) -> Counts:
    return _add_counts(
        [
            Counts(len(batch.labels), math.fsum(batch.labels.tolist()), 0, batch.skipped_row_count)
            for batch in batches
        ]
    )


def _add_counts(counts: Sequence[Counts]) -> Counts:
    return Counts(*map(sum, zip(Counts(), *counts, strict=True)))


def _scale_counts(counts: Counts, factor: float) -> Counts:
    """Scale the row count and the text size, and keep the mean label."""
    row_count = round(counts.row_count * factor)
    label_sum = counts.label_sum * row_count / max(counts.row_count, 1)
    return Counts(row_count, label_sum, round(counts.text_size * factor), counts.skipped_row_count)
