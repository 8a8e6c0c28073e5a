"""The one reader of input rows: fetch, decode, filter and hash. Imports no kernel."""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import lru_cache, partial
from itertools import chain, compress
from operator import not_
from typing import TYPE_CHECKING

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.labels import OpenRows
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import Interval
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest
from scatterfit.data.formats.lookup_source import add_lookup_source
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.formats.positions import get_file_position, shift_positions
from scatterfit.data.holdout.split_cursor import hash_as_one_sequence, open_split_cursor
from scatterfit.data.labels.cursors import OpenCursor, open_label_cursor
from scatterfit.data.labels.labelling_source import find_labelling_source
from scatterfit.data.order.alignment import list_file_ends, locate_task
from scatterfit.data.order.plan import STREAM_COUNT, ReadPlan, Window, split_window
from scatterfit.data.sources.content import (
    WHOLE_FILE_SIZE,
    Content,
    open_content,
    read_head,
    read_parquet_tail,
    stream_content,
)
from scatterfit.data.sources.reading import FileReader, ReadAhead
from scatterfit.data.sources.small_files import iterate_small_heads
from scatterfit.errors import InvalidInputError

if TYPE_CHECKING:
    from scatterfit.data.order.mixing import ResidentRows

OPEN_AHEAD_SIZE = 24 << 20
"""The stored bytes of the following ranges that a task downloads while it decodes one."""
CURSOR_CACHE_SIZE = 256 << 20
MAX_CURSOR_SIZE = 32 << 20
"""About what a cursor holds of a large unit."""
MIN_KEPT_FRACTION = 0.25
"""Bounds the rows of a batch or a window, also where the click rate is far above its mean."""
CACHED_HEAD_COUNT = 64
MIN_WHOLE_FILE_FRACTION = 0.95
MAX_SMALL_FILE_SIZE = 64 << 10
GROUPED_FILE_COUNT = 128
"""From this many small files, that many are opened together, so that they can share a parser."""

Cursors = dict[tuple[int, int], Future[Cursor]]
"""Cursors by file index and offset. They save decoding the start of a unit, or awaiting a GET."""
RangeFunction = Callable[[int, int], Iterator[RowBatch]]
"""Like `Cursor.read_rows`."""
BatchFunction = Callable[[RowBatch], RowBatch]


def _keep_batch(batch: RowBatch) -> RowBatch:
    return batch


class RangeReader:
    """Reads ranges of `files`. Thread-safe."""

    def __init__(
        self,
        files: Sequence[InputFile],
        request: RowRequest,
        source: FileSource,
        layout: Layout | None = None,
    ) -> None:
        """`layout` affects only the requests."""
        self._files = files
        self._request = add_lookup_source(request, source)
        self._source = source
        self._layout = layout or Layout()
        self._read_cached_head = lru_cache(CACHED_HEAD_COUNT)(partial(read_head, source=source))
        read_tail = partial(read_parquet_tail, source=source)
        self._read_cached_tail = lru_cache(CACHED_HEAD_COUNT)(read_tail)

    def open_cursor(self, file_range: FileRange) -> Cursor:
        """Return a cursor at the start of `file_range`, which has begun to download it."""
        file_index, start, end = file_range
        file = self._files[file_index]
        layout = self._layout
        if layout.is_streamed and end > WHOLE_FILE_SIZE and start <= layout.unit_size:
            content = stream_content(file, self._source, end)
        elif self._needs_whole_file(file, file_range):
            content = open_content(
                FileReader(file, self._source, self._source.read_file(file, 0, file.size))
            )
        elif self._is_named_parquet(file) and (parquet := self._read_cached_tail(file)):
            content = parquet
        elif file_range.size < file.size > WHOLE_FILE_SIZE:
            content = open_content(self._read_cached_head(file))
        else:
            content = open_content(read_head(file, self._source))
        return self._open_content(file_range, content, self._request)

    def _open_content(self, file_range: FileRange, content: Content, request: RowRequest) -> Cursor:
        file_index, start, end = file_range
        file = self._files[file_index]
        open_cursor: OpenCursor = partial(open_split_cursor, file, content, start=start, end=end)
        open_cursor = self._observe_records(file_index, open_cursor)
        if labelling_source := find_labelling_source(self._source):
            open_cursor = partial(
                labelling_source.open_cursor, file, start, open_cursor=open_cursor
            )
        cursor = open_label_cursor(file, request, open_cursor)
        if not request.is_sampled:
            return cursor
        return MappedCursor(cursor, partial(shift_positions, offset=get_file_position(file_index)))

    def read_range(self, file_range: FileRange) -> list[RowBatch]:
        """Return the rows of one range that fits in memory."""
        return list(self.open_cursor(file_range).read_rows(file_range.start, file_range.end))

    def iterate_files(self, ranges: Sequence[FileRange]) -> Iterator[Iterator[RowBatch]]:
        """Like `iterate_ranges`, for a caller that combines the observations of all `ranges`."""
        are_small = mark_small_files(self._files, ranges)
        small = self.iterate_small_files(list(compress(ranges, are_small)))
        open_ahead_size = max(OPEN_AHEAD_SIZE, self._request.read_ahead_size)
        other_ranges = list(compress(ranges, map(not_, are_small)))
        others = self.iterate_ranges(other_ranges, {}, open_ahead_size=open_ahead_size)
        return (next(small if is_small else others) for is_small in are_small)

    def iterate_small_files(self, ranges: Sequence[FileRange]) -> Iterator[Iterator[RowBatch]]:
        """Like `iterate_files`, for the ranges that `mark_small_files` selects.

        Only the downloads are concurrent: decoding threads would contend for the GIL.
        """
        heads = iterate_small_heads([self._files[p.file_index] for p in ranges], self._source)
        for index in range(0, len(ranges), GROUPED_FILE_COUNT):
            parts = ranges[index : index + GROUPED_FILE_COUNT]
            request = self._request._replace(file_groups={})
            cursors = [self._open_content(p, open_content(next(heads)), request) for p in parts]
            for part, cursor in zip(parts, cursors, strict=True):
                yield self._bind_cursor(cursor, part)(part.start, part.end)

    def iterate_ranges(
        self,
        ranges: Sequence[FileRange],
        cursors: Cursors,
        next_ranges: Sequence[FileRange] = (),
        open_ahead_size: float = OPEN_AHEAD_SIZE,
    ) -> Iterator[Iterator[RowBatch]]:
        """Yield the rows of each range, which the caller consumes before it takes the next.

        Adjacent ranges share a cursor, which is taken from `cursors` if it is there. The last
        range adds its cursor, unless its file has ended, and those that have begun to download
        `next_ranges`. The rows do not depend on `cursors`.
        """
        sequences = _group_adjacent_ranges([*ranges, *next_ranges] if ranges else [])
        openings = ReadAhead[Cursor](open_ahead_size)
        for parts in sequences:
            whole = parts[0]._replace(end=parts[-1].end)
            cached = cursors.pop(whole[:2], None)
            size = whole.size + self._layout.decoded_size
            if self._request.read_ahead_size:  # This budget counts only what is downloaded.
                size -= round(whole.size * (1 - self._layout.read_fraction))
            openings.add_call(size, partial(self._prepare_cursor, whole, cached))
        return self._read_sequences(deque(sequences), len(ranges), openings, cursors)

    def _read_sequences(
        self,
        sequences: deque[list[FileRange]],
        range_count: int,
        openings: ReadAhead[Cursor],
        cursors: Cursors,
    ) -> Iterator[Iterator[RowBatch]]:
        while range_count:
            opening = openings.list_started()[0]
            openings.take_result()
            parts = sequences.popleft()[:range_count]
            read_rows = self._bind_cursor(opening.result(), parts[0]._replace(end=parts[-1].end))
            for file_index, start, end in parts:
                range_count -= 1
                if not range_count:
                    keys = (parts[0][:2] for parts in sequences)
                    cursors.update(zip(keys, openings.list_started(), strict=False))
                    if end < self._files[file_index].size:
                        cursors[file_index, end] = opening
                yield read_rows(start, end)
            del read_rows  # Frees the cursor before the next one is awaited.

    def _needs_whole_file(self, file: InputFile, file_range: FileRange) -> bool:
        """Return whether one request can replace those for the head, footer and row groups."""
        layout = self._layout
        has_all_columns = layout.read_fraction >= MIN_WHOLE_FILE_FRACTION
        has_all_rows = file_range.size == file.size and not (
            file.excluded_intervals or self._request.reads_heads
        )
        is_small = 0 < file.size <= MAX_CURSOR_SIZE
        return layout.format == "parquet" and has_all_columns and has_all_rows and is_small

    def _is_named_parquet(self, file: InputFile) -> bool:
        """Return whether the request for the head of `file` is unlikely to show anything new."""
        is_large = file.size > WHOLE_FILE_SIZE
        return is_large and self._layout.format == "parquet" and file.name.endswith(".parquet")

    def _observe_records(self, file_index: int, open_cursor: OpenCursor) -> OpenCursor:
        """Wrap the cursors of a file before the join and the labels' windows drop any rows."""
        return open_cursor

    def _bind_cursor(self, cursor: Cursor, whole: FileRange) -> RangeFunction:
        """Return the function that reads the consecutive parts of `whole`."""
        return cursor.read_rows

    def _prepare_cursor(self, file_range: FileRange, cached: Future[Cursor] | None) -> Cursor:
        if cached is None:
            return self.open_cursor(file_range)
        cached.result().prefetch_until(file_range.end)
        return cached.result()


class _CountingReader(RangeReader):
    """Adds the counts of `dataset.label_counting` and `dataset.has_row_counts` to the batches."""

    def __init__(self, dataset: Dataset, request: RowRequest, source: FileSource) -> None:
        super().__init__(dataset.files, request, source, dataset.layout)
        self._dataset = dataset

    def _observe_records(self, file_index: int, open_cursor: OpenCursor) -> OpenCursor:
        if not self._dataset.has_row_counts:
            return open_cursor
        from scatterfit.data.profile.row_counts import create_row_observer

        source = find_labelling_source(self._source)
        cutoffs = source.get_exact_cutoffs() if source else {}
        observe_rows = create_row_observer(self._dataset, file_index, cutoffs)
        return lambda request: MappedCursor(open_cursor(request), observe_rows)

    def _bind_cursor(self, cursor: Cursor, whole: FileRange) -> RangeFunction:
        if self._dataset.label_counting is None:
            return cursor.read_rows
        from scatterfit.data.order.label_ranges import CountingCursor

        return CountingCursor(self._dataset, self._dataset.label_counting, cursor, whole).read_rows


class RowReader:
    """Reads the rows of a dataset's shards. Several threads may read different shards."""

    def __init__(
        self,
        dataset: Dataset,
        shard_count: int,
        source: FileSource,
        request: RowRequest | None = None,
        kept_fraction: float | None = None,
        read_ahead_size: int = 0,
    ) -> None:
        """With a `request` for other features, the rows and their order stay the same.

        With the `kept_fraction` of negative sampling, batches have the `positions` that it draws.
        `read_ahead_size` is that of `RowRequest`, for all streams of a task together.
        """
        request = request or dataset.request
        self._request = request
        self._is_counted = dataset.is_exact and request == dataset.request
        """Other features may find other rows malformed."""
        if dataset.order.sorts_by_time:
            request = request._replace(columns=request.columns._replace(has_times=True))
        self._is_sampled = kept_fraction is not None
        # The intercept's fit needs the rows of both labels in the order in which they are mixed.
        # Shuffled blocks give so small batches that sampling each costs more than it saves.
        is_sampled_last = dataset.is_resident or dataset.skips_training
        is_sampled_last |= dataset.order.shuffles_blocks
        self._is_sampled_last = is_sampled_last or dataset.order.has_label_groups
        if self._is_sampled and not dataset.is_resident:
            request = request._replace(
                columns=request.columns._replace(has_positions=True),
                is_sampled=True,
            )
        if kept_fraction is not None and not self._is_sampled_last:
            kept_fraction = max(kept_fraction, MIN_KEPT_FRACTION)
            request = request._replace(accepts_hash_columns=True, kept_fraction=kept_fraction)
        self._plan = ReadPlan(dataset, shard_count, request.kept_fraction)
        self._open_ahead_size = max(OPEN_AHEAD_SIZE, read_ahead_size)
        if read_ahead_size > OPEN_AHEAD_SIZE:
            min_count = STREAM_COUNT if dataset.order.shuffles_blocks else 1
            stream_count = max(self._plan.count_groups(), min_count)
            request = request._replace(read_ahead_size=read_ahead_size // stream_count)
        self._columns = request.columns
        self.dataset = dataset
        self._file_ends = list_file_ends(dataset)
        self._ranges = _CountingReader(dataset, request, source)
        self._lock = threading.Lock()
        self._resident_rows: ResidentRows | None = None
        self._cursors: dict[int, Cursors] = {}
        layout = dataset.layout
        cursor_size = min(layout.unit_size * layout.read_fraction, MAX_CURSOR_SIZE)
        cursor_size += layout.decoded_size
        self._max_cursor_count = CURSOR_CACHE_SIZE / cursor_size if cursor_size else 0

    def read_round(
        self,
        training: ResolvedTraining,
        round_index: int,
        shard_index: int,
        reads_ahead: bool = False,
        sample_batch: BatchFunction = _keep_batch,
    ) -> Iterator[RowBatch]:
        """Yield the rows that a shard trains on in a round.

        With `reads_ahead`, the downloads continue into the shard's next round. `sample_batch` gets
        each batch, if possible before the rows are mixed, and must return assembled hashes.
        """
        interval, span = locate_task(self._file_ends, training, round_index, shard_index)
        if interval[0] == interval[1]:
            return iter(())
        next_task = None
        if reads_ahead and round_index < training.round_count:
            next_task = locate_task(self._file_ends, training, round_index + 1, shard_index)
        if not self._is_sampled_last:
            return self.read_rows(interval, span, shard_index, next_task, sample_batch)
        batches = self.read_rows(interval, span, shard_index, next_task)
        batches = map(_remove_rows, batches) if self.dataset.skips_training else batches
        return map(sample_batch, batches)

    def read_rows(
        self,
        interval: Interval,
        span: Interval | None = None,
        shard_index: int = 0,
        next_task: tuple[Interval, Interval] | None = None,
        sample_batch: BatchFunction = _keep_batch,
    ) -> Iterator[RowBatch]:
        """Yield the rows of `interval`, a part of `span`, in batches that may be empty.

        The next read with the same `shard_index` continues the cursors, if it has the rest of
        `span`, or the interval and the span of `next_task`.
        """
        if self.dataset.is_resident:
            yield from self._load_resident_rows().read_rows(interval)
            return
        span = span or interval
        windows = self._plan.list_windows(interval, span)
        next_windows = self._plan.list_windows(*next_task) if next_task else []
        is_mixed = self.dataset.order.is_mixed
        steps = list(map(split_window, windows)) if is_mixed else [windows]
        cursors = self._cursors.pop(shard_index, {})
        count = max((len(window.streams) for window in windows), default=1)
        ranges = [
            self._ranges.iterate_ranges(
                _list_stream_ranges(chain.from_iterable(steps), index),
                cursors,
                _list_stream_ranges(next_windows, index),
                self._open_ahead_size / count,
            )
            for index in range(count)
        ]
        readers = [map(partial(map, sample_batch), stream) for stream in ranges]
        cursors.clear()
        if is_mixed:
            yield from self._mix_windows(steps, readers)
        else:
            yield from chain.from_iterable(readers[0])
        cached_count = sum(map(len, list(self._cursors.values())))
        if next_task or (interval[1] < span[1] and cached_count < self._max_cursor_count):
            self._cursors[shard_index] = cursors

    def _mix_windows(
        self, windows: list[list[Window]], readers: Sequence[Iterator[Iterator[RowBatch]]]
    ) -> Iterator[RowBatch]:
        from scatterfit.data.order.mixing import shuffle_window

        for steps in windows:
            seeds = [self.dataset.order.seed, steps[0].seed]
            batches = (_read_step(step, readers) for step in steps)
            yield from shuffle_window(batches, self._columns, seeds)

    def _load_resident_rows(self) -> "ResidentRows":
        import numpy as np

        from scatterfit.data.batches import collect_batches
        from scatterfit.data.order.mixing import ResidentRows

        dataset = self.dataset
        with self._lock:
            if self._resident_rows is None:
                # Only the downloads are concurrent: decoding threads would contend for the GIL.
                ranges = list_whole_ranges(dataset.files)
                readers = self._ranges.iterate_files([part for part in ranges if part.size])
                contents = [list(next(readers)) if part.size else [] for part in ranges]
                rows = collect_batches(list(chain.from_iterable(contents)), self._columns)
                if self._is_counted and rows.row_count != dataset.summary.row_count:
                    raise InvalidInputError(
                        f"{describe_files(dataset.files)}: the input changed after it was "
                        f"inspected ({dataset.summary.row_count} to {rows.row_count} rows)"
                    )
                row_counts = [sum(batch.row_count for batch in batches) for batches in contents]
                if dataset.is_exact:
                    rows = hash_as_one_sequence(rows, self._request, dataset.files, row_counts)
                if self._is_sampled:  # These positions depend on neither the format nor the files.
                    rows = replace(rows, positions=np.arange(rows.row_count))
                has_times = self._request.columns.has_times
                self._resident_rows = ResidentRows(rows, row_counts, dataset.order, has_times)
            return self._resident_rows


def list_whole_ranges(files: Sequence[InputFile]) -> list[FileRange]:
    """Return the range of each file, also of an empty one."""
    return [FileRange(index, 0, file.size) for index, file in enumerate(files)]


def mark_small_files(files: Sequence[InputFile], ranges: Sequence[FileRange]) -> list[bool]:
    """Return which of `ranges` are a whole small file, if at least `GROUPED_FILE_COUNT` are."""
    marks = [0 < part.size == files[part.file_index].size <= MAX_SMALL_FILE_SIZE for part in ranges]
    return marks if sum(marks) >= GROUPED_FILE_COUNT else [False] * len(ranges)


def _remove_rows(batch: RowBatch) -> RowBatch:
    """The copy has only the observations, and does not keep the arrays of `batch` alive."""
    import numpy as np

    from scatterfit.data.batches import select_rows

    # `OpenRows` is a part of `excluded_row_count`, which the copy lacks.
    observations = tuple(item for item in batch.observations if not isinstance(item, OpenRows))
    return replace(select_rows(batch, np.arange(0)), observations=observations)


def _read_step(
    step: Window, readers: Sequence[Iterator[Iterator[RowBatch]]]
) -> Iterator[tuple[int, RowBatch]]:
    for index, ranges in enumerate(step.streams):
        for _ in ranges:
            for batch in next(readers[index]):
                yield index, batch


def _list_stream_ranges(windows: Iterable[Window], index: int) -> list[FileRange]:
    return [part for window in windows for part in chain(*window.streams[index : index + 1])]


def _group_adjacent_ranges(ranges: Sequence[FileRange]) -> list[list[FileRange]]:
    sequences: list[list[FileRange]] = []
    for file_range in ranges:
        previous = sequences[-1][-1] if sequences else None
        if not previous or (previous.file_index, previous.end) != file_range[:2]:
            sequences.append([])
        sequences[-1].append(file_range)
    return sequences
