"""Random access to an input by position, from 0 (its first row) to 1 (its end).

Imports no kernel, so that a cold worker downloads its first chunks while it loads them.
"""

import math
import threading
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import partial
from itertools import accumulate, groupby, pairwise
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from scatterfit.core.input_files import FileSource, InputStorage, StagedPart, StagedShard
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset, create_empty_input_error, describe_files
from scatterfit.data.files.reading import FileReader, create_reader, map_ahead
from scatterfit.data.files.rereading import RecordingSource, retry_damaged_reads
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.schema import OVERLAP_SIZE
from scatterfit.errors import CorruptObjectError, InvalidInputError

if TYPE_CHECKING:
    from scatterfit.data.shuffling import ShuffledRows

CHUNK_SIZE = 8 << 20
WINDOW_SIZE = 8 << 20
"""The parsed bytes that a mixed order permutes at a time. Unlike `CHUNK_SIZE`, it affects bits."""
WINDOW_READ_CONCURRENCY = 8


class TextFile(NamedTuple):
    """A plain text file."""

    file_index: int
    size: int


class RowGroups(NamedTuple):
    """Consecutive row groups of a Parquet file, which are read together."""

    file_index: int
    first_row: int
    row_count: int


class PartRows(NamedTuple):
    """Consecutive rows of a staged part."""

    file_index: int
    first_row: int
    row_count: int
    part: StagedPart
    is_separated: bool = False
    """Whether these are the positive rows that staging separated from the others."""


Segment = TextFile | RowGroups | PartRows
"""A sequence of units that can be split anywhere: the bytes of a text file, or rows."""


class Stream(NamedTuple):
    """The offsets `start` to `end` of an input: a whole period, or its rows of one label."""

    start: int
    end: int
    block_order: Sequence[int]
    """Its equal blocks in the order in which they are read. One unless shuffled."""


class _RowCache:
    """The rows of a resident input, which the first reader loads."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.rows: ShuffledRows | None = None


@dataclass(frozen=True)
class InputIndex:
    """The segments of an input, by period, then by stream, then in file order."""

    dataset: Dataset
    segments: tuple[Segment, ...]
    offsets: tuple[int, ...]
    """The start of each segment and the end of the last, in (estimated) bytes of text."""
    skipped_row_count: int
    """The malformed rows that staging skipped. The first chunk of the input reports them."""
    periods: tuple[tuple[Stream, ...], ...]
    """The adjacent streams of each period, which are read side by side."""
    cache: _RowCache = field(default_factory=_RowCache, compare=False)


@dataclass(frozen=True)
class Chunk:
    """The units `start` to `end` of one segment. It may contain no row."""

    segment_index: int
    start: int
    end: int
    size: int
    """The approximate number of bytes that `read_chunk` reads."""


@dataclass(frozen=True)
class Window:
    """Chunks whose rows are permuted together.

    The rows and the seed follow from positions alone. So the result does not depend on where
    staging ended its parts, which varies with the lifetime and with crashes.
    """

    chunks: tuple[Chunk, ...]
    seed: int

    @property
    def size(self) -> int:
        """The approximate number of bytes that `read_chunk` reads."""
        return sum(chunk.size for chunk in self.chunks)


class ResidentRows(NamedTuple):
    """The rows `start` to `end` in the shuffled order of a resident input."""

    start: int
    end: int
    size: int


AnyChunk = Chunk | Window | ResidentRows


def build_input_index(dataset: Dataset, staged: Sequence[bytes]) -> InputIndex:
    """Combine the files that are read directly with `staged`, the result of every staging shard."""

    def locate_stream(segment: Segment) -> tuple[int, bool]:
        is_separated = isinstance(segment, PartRows) and segment.is_separated
        return dataset.order.get_period_index(segment.file_index), is_separated

    def get_size(segment: Segment) -> int:
        if isinstance(segment, TextFile):
            return segment.size
        return segment.row_count * dataset.row_size

    parts, skipped_row_count = _decode_parts(dataset, staged)
    segments = [*_iterate_part_segments(parts), *_iterate_direct_segments(dataset)]
    if not segments:
        raise create_empty_input_error(dataset.files, dataset.config)
    segments.sort(key=lambda segment: (locate_stream(segment), segment.file_index))
    offsets = (0, *accumulate(map(get_size, segments)))
    stream_sizes: dict[int, list[int]] = {}
    for (period_index, _), members in groupby(segments, locate_stream):
        stream_sizes.setdefault(period_index, []).append(sum(map(get_size, members)))
    periods = []
    start = 0
    for index, sizes in enumerate(stream_sizes.values()):
        # Rare positive rows get as many blocks as the others. With blocks of the same size, a
        # window would have the clicks of a few campaigns and the other rows of many.
        block_order = _order_blocks(dataset, sum(sizes), offsets[-1], index)
        bounds = pairwise(accumulate(sizes, initial=start))
        periods.append(tuple(Stream(first, last, block_order) for first, last in bounds))
        start += sum(sizes)
    return InputIndex(dataset, tuple(segments), offsets, skipped_row_count, tuple(periods))


def list_chunks(input_index: InputIndex, start: Fraction, end: Fraction) -> Sequence[AnyChunk]:
    """Return the chunks of the rows from position `start` up to `end`, in order.

    Adjacent intervals contain each row exactly once. If the whole input is staged and in file
    order, row i of n is at position i / n.
    """
    if not input_index.dataset.order.is_mixed:
        return _list_stream_chunks(input_index, input_index.periods[0][0], start, end)
    if input_index.dataset.is_resident:
        row_count = input_index.dataset.summary.row_count
        rows = (math.ceil(start * row_count), math.ceil(end * row_count))
        chunks = _split_units(0, *rows, input_index.dataset.parsed_row_size)
        return [ResidentRows(chunk.start, chunk.end, chunk.size) for chunk in chunks]
    start_offset = start * input_index.offsets[-1]
    end_offset = end * input_index.offsets[-1]
    windows: list[Window] = []
    for streams in input_index.periods:
        first = max(start_offset, Fraction(streams[0].start))
        last = min(end_offset, Fraction(streams[-1].end))
        if first < last:
            windows += _iterate_windows(input_index, streams, first, last)
    return windows


def read_chunk(
    input_index: InputIndex,
    chunk: AnyChunk,
    storage: InputStorage,
    wait_for_kernels: Callable[[], object] | None = None,
) -> RowBatch:
    """Read and parse a chunk. Thread-safe, and the parsers release the GIL.

    `wait_for_kernels` is called before any import, and after the download of unquoted text.
    """
    if not isinstance(chunk, Chunk):
        if wait_for_kernels is not None:
            wait_for_kernels()
        if isinstance(chunk, ResidentRows):
            return _load_rows(input_index, storage).read_rows(chunk.start, chunk.end)
        return _read_window(input_index, chunk, storage)
    dataset = input_index.dataset
    segment = input_index.segments[chunk.segment_index]

    def parse_chunk(recording_source: RecordingSource) -> RowBatch:
        source: FileSource = recording_source
        if wait_for_kernels is not None:
            source = _prefetch_text(dataset, segment, chunk, source)
            wait_for_kernels()
        batch = _read_units(dataset, segment, chunk, storage, source)
        if batch.skipped_row_count:
            recording_source.confirm_reads()
        return batch

    batch = retry_damaged_reads(parse_chunk, storage, dataset.config.max_skipped_row_count > 0)
    if chunk.segment_index == chunk.start == 0:
        batch = replace(
            batch, skipped_row_count=batch.skipped_row_count + input_index.skipped_row_count
        )
    if input_index.dataset.shuffle_seed is None:
        return batch
    from scatterfit.data.shuffling import shuffle_rows

    return shuffle_rows(batch, (input_index.dataset.shuffle_seed, chunk.segment_index, chunk.start))


def _read_window(input_index: InputIndex, window: Window, storage: InputStorage) -> RowBatch:
    from scatterfit.data.shuffling import shuffle_rows

    batch = _read_chunks(input_index, window.chunks, storage)
    return shuffle_rows(batch, (input_index.dataset.order.seed, window.seed))


def _load_rows(input_index: InputIndex, storage: InputStorage) -> "ShuffledRows":
    from scatterfit.data.shuffling import ShuffledRows

    with input_index.cache.lock:
        if input_index.cache.rows is None:
            chunks = _list_consecutive_chunks(
                input_index, Fraction(0), Fraction(input_index.offsets[-1])
            )
            sizes = [streams[-1].end - streams[0].start for streams in input_index.periods]
            input_index.cache.rows = ShuffledRows(
                _read_chunks(input_index, chunks, storage),
                [size // input_index.dataset.row_size for size in sizes],
                input_index.dataset.order.seed,
            )
        return input_index.cache.rows


def _read_chunks(
    input_index: InputIndex, chunks: Sequence[Chunk], storage: InputStorage
) -> RowBatch:
    from scatterfit.data.batches import collect_batches

    read = partial(read_chunk, input_index, storage=storage)
    # Threads hide the latency of a store. On local files, they only contend for the GIL.
    is_remote = any(file.bucket for file in input_index.dataset.files)
    batches = map_ahead(read, chunks, WINDOW_READ_CONCURRENCY) if is_remote else map(read, chunks)
    return collect_batches(list(batches), input_index.dataset.columns)


def _order_blocks(dataset: Dataset, size: int, input_size: int, index: int) -> Sequence[int]:
    """Return the block order of a period of `size` bytes. `index` varies the seed."""
    if not dataset.order.shuffles_blocks and dataset.shuffle_seed is None:
        return [0]
    from scatterfit.data.shuffling import count_blocks, shuffle_blocks, shuffle_legacy_blocks

    if dataset.shuffle_seed is not None:
        return shuffle_legacy_blocks(input_size, dataset.shuffle_seed)
    return shuffle_blocks(count_blocks(dataset) * size // input_size, (dataset.order.seed, index))


def _iterate_windows(
    input_index: InputIndex, streams: Sequence[Stream], start_offset: Fraction, end_offset: Fraction
) -> Iterator[Window]:
    """Split offsets within one period into equal windows. Each has its share of every stream."""
    dataset = input_index.dataset
    row_count = (end_offset - start_offset) / dataset.row_size
    window_count = math.ceil(row_count * dataset.parsed_row_size / WINDOW_SIZE)
    period_size = streams[-1].end - streams[0].start
    step = (end_offset - start_offset) / window_count
    for index in range(window_count):
        offset = start_offset + index * step
        start = (offset - streams[0].start) / period_size
        end = start + step / period_size
        chunks = [
            c for stream in streams for c in _list_stream_chunks(input_index, stream, start, end)
        ]
        yield Window(tuple(chunks), seed=offset // dataset.row_size)


def _list_stream_chunks(
    input_index: InputIndex, stream: Stream, start: Fraction, end: Fraction
) -> list[Chunk]:
    """Return the chunks from `start` to `end`, which are positions from 0 to 1 in `stream`."""
    block_count = len(stream.block_order)
    size = stream.end - stream.start
    chunks: list[Chunk] = []
    for index in range(math.floor(start * block_count), math.ceil(end * block_count)):
        shift = Fraction(stream.block_order[index] - index, block_count)
        first = max(start, Fraction(index, block_count)) + shift
        last = min(end, Fraction(index + 1, block_count)) + shift
        chunks += _list_consecutive_chunks(
            input_index, stream.start + first * size, stream.start + last * size
        )
    return chunks


def _prefetch_text(
    dataset: Dataset, segment: Segment, chunk: Chunk, source: FileSource
) -> FileSource:
    """Return a source that holds the bytes that `read_text_range` reads first."""
    is_whole_text = isinstance(segment, TextFile)
    if is_whole_text and dataset.get_schema(segment.file_index).quoting == "none":
        source = reader = FileReader(dataset.files[segment.file_index], source)
        reader.prefetch_ranges([range(max(chunk.start - 1, 0), chunk.end + OVERLAP_SIZE)])
    return source


def _read_units(
    dataset: Dataset, segment: Segment, chunk: Chunk, storage: InputStorage, source: FileSource
) -> RowBatch:
    from scatterfit.data.batches import collect_batches
    from scatterfit.data.staging.parts import read_part_rows
    from scatterfit.data.text.ranges import read_text_range

    config = dataset.config
    columns = dataset.columns
    start = chunk.start
    end = chunk.end
    if isinstance(segment, PartRows):
        part = segment.part
        first = segment.first_row
        return read_part_rows(
            part.name, part.row_count, columns, first + start, first + end, storage
        )
    file = dataset.files[segment.file_index]
    schema = dataset.get_schema(segment.file_index)
    if isinstance(segment, TextFile):
        return read_text_range(file, schema, start, end, config, columns, source)
    from scatterfit.data.arrow.parquet import MAX_GAP_SIZE, iterate_parquet_batches

    reader = create_reader(file, source, MAX_GAP_SIZE)
    rows = slice(segment.first_row + start, segment.first_row + end)
    batches = iterate_parquet_batches(reader, rows, config, columns, config.max_skipped_row_count)
    return collect_batches(list(batches), columns)


def _iterate_part_segments(parts: Sequence[StagedPart]) -> Iterator[PartRows]:
    for part in parts:
        boundary = part.row_count - part.separated_row_count
        if boundary:
            yield PartRows(part.file_index, 0, boundary, part)
        if part.separated_row_count:
            yield PartRows(part.file_index, boundary, part.separated_row_count, part, True)


def _iterate_direct_segments(dataset: Dataset) -> Iterator[Segment]:
    staged_indices = set(dataset.staged_file_indices)
    max_row_count = CHUNK_SIZE // dataset.parsed_row_size
    for index, file in enumerate(dataset.files):
        schema = dataset.get_schema(index)
        if index in staged_indices or not file.size:
            continue
        if schema.is_text:
            yield TextFile(index, file.size)
            continue
        start = end = 0
        for row_count in schema.row_group_sizes:
            if end > start and end + row_count - start > max_row_count:
                yield RowGroups(index, start, end - start)
                start = end
            end += row_count
        if end > start:
            yield RowGroups(index, start, end - start)


def _list_consecutive_chunks(
    input_index: InputIndex, start_offset: Fraction, end_offset: Fraction
) -> list[Chunk]:
    chunks: list[Chunk] = []
    for index in range(
        bisect_right(input_index.offsets, start_offset) - 1, len(input_index.segments)
    ):
        segment = input_index.segments[index]
        segment_start, segment_end = input_index.offsets[index : index + 2]
        if segment_start >= end_offset:
            break
        text_size = read_size = 1
        if not isinstance(segment, TextFile):
            text_size = input_index.dataset.row_size
            read_size = input_index.dataset.parsed_row_size
        elif input_index.dataset.summary.list_count:
            # A cross of lists can be far larger than its text, and sizes bound the prefetched rows.
            read_size = max(1, input_index.dataset.parsed_row_size // input_index.dataset.row_size)
        first = math.ceil(max(start_offset - segment_start, Fraction(0)) / text_size)
        last = math.ceil((min(end_offset, Fraction(segment_end)) - segment_start) / text_size)
        if not isinstance(segment, RowGroups):
            chunks += _split_units(index, first, last, read_size)
        elif first < last:
            chunks.append(Chunk(index, first, last, (last - first) * read_size))
    return chunks


def _split_units(segment_index: int, first: int, last: int, unit_size: int) -> list[Chunk]:
    """Split the units `first` to `last` into the fewest equal chunks of about `CHUNK_SIZE`."""
    unit_count = last - first
    if unit_count <= 0:
        return []
    chunk_count = min(unit_count, -(-unit_count * unit_size // CHUNK_SIZE))
    bounds = (first + unit_count * index // chunk_count for index in range(chunk_count + 1))
    return [
        Chunk(segment_index, start, end, (end - start) * unit_size)
        for start, end in pairwise(bounds)
    ]


def _decode_parts(dataset: Dataset, staged: Sequence[bytes]) -> tuple[list[StagedPart], int]:
    """Return all parts and the skipped row count, if `staged` covers the dataset exactly once."""
    try:
        shards = [msgspec.json.decode(description, type=StagedShard) for description in staged]
    except msgspec.DecodeError as error:
        raise CorruptObjectError(f"invalid staging description: {error}") from error
    shards.sort(key=lambda shard: shard.shard_index)
    identities = [(shard.shard_index, shard.shard_count) for shard in shards]
    expected = [(index, len(shards)) for index in range(len(shards))]
    if identities != expected or (dataset.needs_staging and not shards):
        raise CorruptObjectError("the staging descriptions do not cover each shard exactly once")
    parts = [part for shard in shards for part in shard.parts]
    row_count = sum(part.row_count for part in parts)
    if dataset.is_exact and dataset.needs_staging and row_count != dataset.summary.row_count:
        raise InvalidInputError(
            f"{describe_files(dataset.files)}: the input changed after it was inspected "
            f"({dataset.summary.row_count} to {row_count} rows)"
        )
    skipped_row_count = sum(shard.skipped_row_count for shard in shards)
    check_skipped_row_count(skipped_row_count, dataset.config)
    return parts, skipped_row_count
