"""The one reader of input rows: fetch, decode, filter and hash. Imports no kernel."""

import threading
from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from itertools import chain
from typing import TYPE_CHECKING

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import Interval, get_shard_interval, get_shard_span
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.files.content import WHOLE_FILE_SIZE, open_content, read_head
from scatterfit.data.files.reading import ReadAhead, map_ahead
from scatterfit.data.formats.interface import Cursor, RowRequest, open_cursor
from scatterfit.data.plan import ReadPlan, Window
from scatterfit.errors import InvalidInputError

if TYPE_CHECKING:
    from scatterfit.data.mixing import ResidentRows

OPEN_AHEAD_SIZE = 24 << 20
"""The stored bytes of the following ranges that a task downloads while it decodes one."""
CURSOR_CACHE_SIZE = 256 << 20
MAX_CURSOR_SIZE = 32 << 20
"""About what a cursor holds of a large unit."""
CACHED_HEAD_COUNT = 64

Cursors = dict[tuple[int, int], Cursor]
"""Cursors inside a unit, by file index and offset. They save decoding its start again."""


class RangeReader:
    """Reads ranges of `files`. Thread-safe."""

    def __init__(self, files: Sequence[InputFile], request: RowRequest, source: FileSource) -> None:
        self._files = files
        self._request = request
        self._read_head = partial(read_head, source=source)
        self._read_cached_head = lru_cache(CACHED_HEAD_COUNT)(self._read_head)

    def open_cursor(self, file_range: FileRange) -> Cursor:
        """Return a cursor at the start of `file_range`, which has begun to download it."""
        file = self._files[file_range.file_index]
        is_shared = file_range.size < file.size and file.size > WHOLE_FILE_SIZE
        reader = self._read_cached_head(file) if is_shared else self._read_head(file)
        return open_cursor(open_content(reader), self._request, file_range.start, file_range.end)

    def read_range(self, file_range: FileRange) -> list[RowBatch]:
        """Return the rows of one range that fits in memory."""
        return list(self.open_cursor(file_range).read_rows(file_range.start, file_range.end))

    def iterate_ranges(
        self,
        ranges: Sequence[FileRange],
        cursors: Cursors,
        open_ahead_size: float = OPEN_AHEAD_SIZE,
    ) -> Iterator[Iterator[RowBatch]]:
        """Yield the rows of each range, which the caller consumes before it takes the next.

        Adjacent ranges share a cursor. A cursor is taken from `cursors` if it is there, and the
        last one is added unless its file has ended. The rows do not depend on `cursors`.
        """
        sequences = _group_adjacent_ranges(ranges)
        openings = ReadAhead[Cursor](open_ahead_size)
        for parts in sequences:
            whole = parts[0]._replace(end=parts[-1].end)
            cached = cursors.pop((whole.file_index, whole.start), None)
            openings.add_call(whole.size, partial(self._prepare_cursor, whole, cached))
        return self._read_sequences(sequences, openings, cursors)

    def _read_sequences(
        self, sequences: list[list[FileRange]], openings: ReadAhead[Cursor], cursors: Cursors
    ) -> Iterator[Iterator[RowBatch]]:
        for parts in sequences:
            cursor = openings.take_result()
            for file_index, start, end in parts:
                if (file_index, start, end) == sequences[-1][-1] and (
                    end < self._files[file_index].size
                ):
                    cursors[file_index, end] = cursor
                yield cursor.read_rows(start, end)
            del cursor  # Frees its buffers before the next download is awaited.

    def _prepare_cursor(self, file_range: FileRange, cached: Cursor | None) -> Cursor:
        if cached is None:
            return self.open_cursor(file_range)
        cached.prefetch_until(file_range.end)
        return cached


class RowReader:
    """Reads the rows of a dataset's shards. Several threads may read different shards."""

    def __init__(
        self,
        dataset: Dataset,
        shard_count: int,
        source: FileSource,
        request: RowRequest | None = None,
    ) -> None:
        """With a `request` for other features, the rows and their order stay the same."""
        request = request or dataset.request
        self._columns = request.columns
        self._is_counted = dataset.is_exact and request == dataset.request
        """Other features may find other rows malformed."""
        self.dataset = dataset
        self._plan = ReadPlan(dataset, shard_count)
        self._ranges = RangeReader(dataset.files, request, source)
        self._lock = threading.Lock()
        self._resident_rows: ResidentRows | None = None
        self._cursors: dict[int, Cursors] = {}
        layout = dataset.layout
        cursor_size = min(layout.unit_size * layout.read_fraction, MAX_CURSOR_SIZE)
        self._max_cursor_count = CURSOR_CACHE_SIZE / cursor_size if cursor_size else 0

    def read_round(
        self, training: ResolvedTraining, round_index: int, shard_index: int
    ) -> Iterator[RowBatch]:
        """Yield the rows that a shard trains on in a round."""
        interval = get_shard_interval(training, round_index, shard_index)
        span = get_shard_span(training, round_index, shard_index)
        if interval[0] == interval[1]:
            return iter(())
        return self.read_rows(interval, span, shard_index)

    def read_rows(
        self, interval: Interval, span: Interval | None = None, shard_index: int = 0
    ) -> Iterator[RowBatch]:
        """Yield the rows of `interval`, a part of `span`, in batches that may be empty.

        If the rest of `span` is read next with the same `shard_index`, it continues the cursors.
        """
        if self.dataset.is_resident:
            yield from self._load_resident_rows().read_rows(interval)
            return
        span = span or interval
        windows = self._plan.list_windows(interval, span)
        cursors = self._cursors.pop(shard_index, {})
        if self.dataset.order.is_mixed:
            yield from self._mix_windows(windows, cursors)
        else:
            ranges = [file_range for window in windows for file_range in window.streams[0]]
            yield from chain.from_iterable(self._ranges.iterate_ranges(ranges, cursors))
        cached_count = sum(map(len, list(self._cursors.values())))
        if interval[1] < span[1] and cached_count < self._max_cursor_count:
            ends = {(r.file_index, r.end) for ranges in windows[-1].streams for r in ranges[-1:]}
            self._cursors[shard_index] = {key: cursors[key] for key in ends & cursors.keys()}

    def _mix_windows(self, windows: list[Window], cursors: Cursors) -> Iterator[RowBatch]:
        from scatterfit.data.mixing import shuffle_window

        count = max(len(window.streams) for window in windows)
        readers = [
            self._ranges.iterate_ranges(
                [r for window in windows for ranges in window.streams[i : i + 1] for r in ranges],
                cursors,
                OPEN_AHEAD_SIZE / count,
            )
            for i in range(count)
        ]
        for window in windows:
            batches = []
            for reader, ranges in zip(readers, window.streams, strict=False):
                for batch in chain.from_iterable(next(reader) for _ in ranges):
                    if batch.row_count:
                        batches.append(batch)
                    else:
                        yield batch
            yield shuffle_window(batches, self._columns, [self.dataset.order.seed, window.seed])

    def _load_resident_rows(self) -> "ResidentRows":
        from scatterfit.data.batches import collect_batches
        from scatterfit.data.mixing import ResidentRows

        def read_file(file_range: FileRange) -> list[RowBatch]:
            return self._ranges.read_range(file_range) if file_range.size else []

        dataset = self.dataset
        with self._lock:
            if self._resident_rows is None:
                contents = list(map_ahead(read_file, list_whole_ranges(dataset.files)))
                rows = collect_batches(list(chain.from_iterable(contents)), self._columns)
                if self._is_counted and rows.row_count != dataset.summary.row_count:
                    raise InvalidInputError(
                        f"{describe_files(dataset.files)}: the input changed after it was "
                        f"inspected ({dataset.summary.row_count} to {rows.row_count} rows)"
                    )
                row_counts = [sum(batch.row_count for batch in batches) for batches in contents]
                self._resident_rows = ResidentRows(rows, row_counts, dataset.order)
            return self._resident_rows


def list_whole_ranges(files: Sequence[InputFile]) -> list[FileRange]:
    """Return the range of each file, also of an empty one."""
    return [FileRange(index, 0, file.size) for index, file in enumerate(files)]


def _group_adjacent_ranges(ranges: Sequence[FileRange]) -> list[list[FileRange]]:
    sequences: list[list[FileRange]] = []
    for file_range in ranges:
        previous = sequences[-1][-1] if sequences else None
        if not previous or (previous.file_index, previous.end) != file_range[:2]:
            sequences.append([])
        sequences[-1].append(file_range)
    return sequences
