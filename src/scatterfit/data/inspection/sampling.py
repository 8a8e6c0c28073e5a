"""Reads all rows of a small input, or samples that represent a large one.

The first rows of a compressed file or a row group are cheap to read, but in time order they all
have the same time of day. So a few such units are sampled from their start to their end.
"""

import math
import statistics
import threading
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from itertools import accumulate, chain
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches
from scatterfit.data.files.caching import CachingSource
from scatterfit.data.files.content import open_content, read_head
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.formats.interface import Layout, RowRequest, open_cursor
from scatterfit.data.plan import split_range
from scatterfit.data.reader import RangeReader, list_whole_ranges

SMALL_INPUT_SIZE = 64 << 20
"""An input of up to this uncompressed size is read whole, unless its rows take twice as much."""
DESCRIBED_FILE_COUNT = 16
SAMPLE_COUNT = 128
SAMPLE_ROW_COUNT = 512
MAX_DOWNLOAD_SIZE = 192 << 20
"""Limits the number of sampled units, but not below `MIN_UNIT_COUNT`."""
MIN_UNIT_COUNT = 2
MIN_KEPT_ROW_COUNT = 4096
MAX_EFFORT = 8
"""Applies if the first samples have too few rows, as under a selective filter."""

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class RowSample(NamedTuple):
    """Consecutive rows of one file."""

    file_index: int
    position: float
    """From 0 to 1 in the input."""
    scale: float
    """The rows of the input that each of these stands for."""
    rows: RowBatch


class _Unit(NamedTuple):
    """Ascending ranges that one cursor reads."""

    ranges: list[FileRange]
    represented_size: float
    """The stored bytes of the input that they stand for."""


class _SizeLimitError(Exception):
    """The rows of an input are not small."""


class Sampler:
    """Decodes the same rows of `files` for each request. It downloads them once."""

    def __init__(self, files: Sequence[InputFile], source: FileSource, effort: float = 1) -> None:
        """`effort` scales the samples and their download. Below 1, they are a unit's first rows."""
        self.files = files
        self.source = CachingSource(source, 2 * MAX_DOWNLOAD_SIZE)
        self.layout = Layout()
        """That of a typical file, after the first call."""
        self._offsets = [0, *accumulate(file.size for file in files)]
        self.size = self._offsets[-1]
        self.is_exact = self.size <= SMALL_INPUT_SIZE
        """Whether the samples are all rows."""
        self._efforts = [effort, MAX_EFFORT]

    def read_samples(self, request: RowRequest) -> list[RowSample]:
        """Return samples in input order. Raises `InvalidInputError` for what is invalid in them."""
        if self.size and self.layout == Layout():
            self.layout = self._describe_layout(request)
            # The estimate of the expansion must not exclude an input near the limit.
            self.is_exact &= self.size * self.layout.expansion <= 1.5 * SMALL_INPUT_SIZE
        if self.is_exact:
            units = [_Unit([r], r.size) for r in list_whole_ranges(self.files) if r.size]
            try:
                return self._read_units(units, request, 2 * SMALL_INPUT_SIZE)
            except _SizeLimitError:
                self.is_exact = False
        while True:
            units = self._choose_units(self._efforts[0], SAMPLE_ROW_COUNT)
            samples = self._read_units(units, request, math.inf)
            row_count = sum(sample.rows.row_count for sample in samples)
            if row_count >= MIN_KEPT_ROW_COUNT * self._efforts[0] or len(self._efforts) == 1:
                return samples
            del self._efforts[0]

    def read_longer_samples(self, request: RowRequest, row_count: float) -> list[RowSample]:
        """After `read_samples`, decode about `row_count` rows, if `MAX_DOWNLOAD_SIZE` has them."""
        units = self._choose_units(1, row_count / SAMPLE_COUNT)
        return self._read_units(units, request, math.inf)

    def _describe_layout(self, request: RowRequest) -> Layout:
        """Check the columns of evenly spaced files, which include the first and the last."""

        def describe_file(file_index: int) -> Layout:
            content = open_content(read_head(self.files[file_index], self.source))
            return open_cursor(content, request, 0, 0).describe_layout()

        offsets = select_evenly(self.size, DESCRIBED_FILE_COUNT)
        counts = Counter(bisect_right(self._offsets, offset) - 1 for offset in offsets)
        pairs = zip(map_ahead(describe_file, counts), counts.values(), strict=True)
        layouts = [layout for layout, count in pairs for _ in range(count)]
        typical = sorted(layouts, key=lambda layout: layout.unit_size)[len(layouts) // 2]
        expansions = [layout.expansion for layout in layouts if layout.expansion != 1]
        return replace(typical, expansion=statistics.median(expansions or [1]))

    def _choose_units(self, effort: float, sample_row_count: float) -> list[_Unit]:
        """Return units at jittered offsets, which no periodic input can alias with."""
        layout = self.layout
        sample_count = math.ceil(SAMPLE_COUNT * effort)
        sample_size = math.ceil(sample_row_count * layout.row_size)
        unit_size = max(layout.unit_size, sample_size)
        affordable_count = MAX_DOWNLOAD_SIZE * effort / (unit_size * layout.read_fraction)
        count = min(sample_count, max(MIN_UNIT_COUNT, int(affordable_count)))
        generator = Random(0)
        offsets = [int(self.size * (index + generator.random()) / count) for index in range(count)]
        # Daily files repeat the same hours, so few units must cover the positions in a file evenly.
        order = sorted(range(count), key=lambda index: index * _GOLDEN_RATIO % 1)
        draws = []
        for rank, index in enumerate(order):
            file_index = bisect_right(self._offsets, offsets[index]) - 1
            size = self.files[file_index].size
            position = (offsets[index] - self._offsets[file_index]) / size
            position = position if count == sample_count else (rank + 0.5) / count
            unit_count = max(1, round(size / unit_size))
            unit_index = int(position * unit_count)
            start, end = (size * (unit_index + shift) // unit_count for shift in (0, 1))
            draws.append(FileRange(file_index, start, end))
        units = []
        for index, (unit, draw_count) in enumerate(Counter(sorted(draws)).items()):
            # With these phases, the samples of all units together cover a unit evenly.
            phase = (0.5 + index * _GOLDEN_RATIO) % 1
            part_count = math.ceil(sample_count * draw_count / count)
            end = min(unit.end, unit.start + part_count * sample_size) if effort < 1 else unit.end
            ranges = []
            for part in split_range(unit._replace(end=end), part_count):
                start = part.start + int(phase * max(0, part.size - sample_size))
                ranges.append(part._replace(start=start, end=min(part.end, start + sample_size)))
            units.append(_Unit(ranges, self.size * draw_count / count))
        # A small last file, such as one of late clicks, has a large effect on the model.
        last_index = bisect_right(self._offsets, self.size - 1) - 1
        if units[-1].ranges[0].file_index != last_index:
            end = min(sample_size, self.files[last_index].size)
            units.append(_Unit([FileRange(last_index, 0, end)], 0))
        return units

    def _read_units(
        self, units: Sequence[_Unit], request: RowRequest, max_size: float
    ) -> list[RowSample]:
        reader = RangeReader(self.files, request, self.source)
        lock = threading.Lock()
        # A short sample takes many short calls, for which threads would only contend for the GIL.
        decoders = threading.Semaphore(len(units) if self.is_exact else 1)

        def count_batches(batches: Iterator[RowBatch]) -> Iterator[RowBatch]:
            nonlocal max_size
            for batch in batches:
                with lock:
                    max_size -= batch.size
                if max_size < 0:
                    raise _SizeLimitError
                yield batch

        def read_unit(unit: _Unit) -> list[RowSample]:
            cursor = reader.open_cursor(unit.ranges[0]._replace(end=unit.ranges[-1].end))
            scale = unit.represented_size / sum(file_range.size for file_range in unit.ranges)
            samples = []
            for file_index, start, end in unit.ranges:
                deque(cursor.read_rows(start, start), 0)  # Text skips rows in parallel.
                with decoders:
                    batches = list(count_batches(cursor.read_rows(start, end)))
                position = (self._offsets[file_index] + start) / self.size
                rows = collect_batches(batches, request.columns)
                samples.append(RowSample(file_index, position, scale, rows))
            return samples

        return list(chain.from_iterable(map_ahead(read_unit, units)))


def select_evenly(item_count: int, max_count: int) -> list[int]:
    """Return up to `max_count` evenly spaced indices, which include the first and the last."""
    count = min(item_count, max_count)
    return [index * (item_count - 1) // max(count - 1, 1) for index in range(count)]
