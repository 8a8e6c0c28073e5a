"""Reads all rows of a small input, or samples that represent a large one.

See journal/input-sampling.md.
"""

import math
import statistics
import threading
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, chain
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches
from scatterfit.data.files.caching import CachingSource
from scatterfit.data.files.content import PlainContent, open_content, read_head
from scatterfit.data.files.reading import CONCURRENCY, map_ahead
from scatterfit.data.formats.interface import Layout, RowRequest, open_cursor
from scatterfit.data.inspection.sample_scales import RowSample, are_heads_typical, scale_samples
from scatterfit.data.inspection.sample_units import (
    Unit,
    UnitLocator,
    discount_heads,
    draw_positions,
    estimate_head_size,
    spread_parts,
    weigh_units,
)
from scatterfit.data.inspection.strata import choose_probed_files, number_partitions
from scatterfit.data.reader import RangeReader, list_whole_ranges

SMALL_INPUT_SIZE = 64 << 20
"""An input of up to this uncompressed size is read whole."""
PARSED_SIZE_RATIO = 4
"""A field has at least one byte of text, and a hash of four. Only crosses and expressions, or a
format that is denser than text, give larger rows, and the input then is not small."""
DESCRIBED_FILE_COUNT = 16
SAMPLE_COUNT = 128
SAMPLE_ROW_COUNT = 512
MAX_DOWNLOAD_SIZE = 192 << 20
"""Limits the deep units, and the heads down to `MIN_DRAW_COUNT`."""
MIN_DRAW_COUNT = 32
MIN_KEPT_ROW_COUNT = 4096
MAX_EFFORT = 8
"""Applies if the first samples have too few rows, as under a selective filter."""
ROW_GROUP_CONCURRENCY = 8
"""Each open row group holds a footer and a page of every column."""


class _Read(NamedTuple):
    """What one cursor reads."""

    parts: list[tuple[FileRange, bool]]
    """Ascending ranges, and whether each one is a probe."""
    is_expensive: bool = False


class _SizeLimitError(Exception):
    """The rows of an input are not small."""


class _SizeLimit:
    """Thread-safe."""

    def __init__(self, max_size: float) -> None:
        self._free_size = max_size
        self._lock = threading.Lock()

    def add_size(self, size: int) -> None:
        with self._lock:
            self._free_size -= size
        if self._free_size < 0:
            raise _SizeLimitError


class Sampler:
    """Decodes the same rows of `files` for each request."""

    def __init__(self, files: Sequence[InputFile], source: FileSource, effort: float = 1) -> None:
        """`effort` scales the samples and their download. Below 1, they are only drawn heads."""
        self.files = files
        self.source = CachingSource(source, 2 * MAX_DOWNLOAD_SIZE)
        self.layout = Layout()
        """That of a typical file, after the first call."""
        self._offsets = [0, *accumulate(file.size for file in files)]
        self.size = self._offsets[-1]
        self.is_exact = self.size <= SMALL_INPUT_SIZE
        """Whether the samples are all rows."""
        self.has_heads = False
        """Whether the samples are both heads and deep units, either of which may be one-sided."""
        self._efforts = [effort, MAX_EFFORT]
        self._file_layouts: dict[int, Layout] = {}
        self._head_size = 1.0
        self._are_heads_typical = True

    def read_samples(self, request: RowRequest) -> list[RowSample]:
        """Return samples in input order. Raises `InvalidInputError` for what is invalid in them."""
        is_first_call = self.size and self.layout == Layout()
        if is_first_call:
            self.layout = self._describe_layout(request)
            self._head_size = max(1, estimate_head_size(self.layout))
        if self.is_exact:
            try:
                if is_first_call and self.layout.expansion != 1:
                    self._check_uncompressed_size()
                return self._read_all_rows(request)
            except _SizeLimitError:
                self.is_exact = False
        while True:
            samples = self._sample_rows(request, self._efforts[0])
            row_count = sum(sample.rows.row_count for sample in samples if not sample.is_probe)
            if row_count >= MIN_KEPT_ROW_COUNT * self._efforts[0] or len(self._efforts) == 1:
                return samples
            del self._efforts[0]

    def read_longer_samples(
        self, request: RowRequest, row_count: float, are_units_sorted: bool = False
    ) -> list[RowSample]:
        """After `read_samples`, decode up to about `row_count` rows that all have one scale."""
        units = self._choose_units(request, 1, 2 * row_count / SAMPLE_COUNT)
        if are_units_sorted or not self._are_heads_typical:
            units = discount_heads(units, number_partitions(self.files, SAMPLE_COUNT))
        fraction = row_count * self.layout.row_size / self.size
        reads = []
        for index, unit in enumerate(unit for unit in units if unit.represented_size):
            count = math.ceil(SAMPLE_COUNT * unit.represented_size / self.size)
            size = math.ceil(fraction * unit.represented_size / count)
            parts = _list_parts(unit, count, size, index)
            reads.append(_Read([(part, False) for part in parts], unit.is_deep))
        return list(chain.from_iterable(self._read_parts(reads, request, math.inf)))

    def _describe_files(
        self, file_indices: Iterable[int], request: RowRequest
    ) -> dict[int, Layout]:
        """Check the columns of the files, and return their layouts."""

        def describe_file(file_index: int) -> Layout:
            if file_index not in self._file_layouts:
                content = open_content(read_head(self.files[file_index], self.source))
                cursor = open_cursor(content, request, 0, 0)
                self._file_layouts[file_index] = cursor.describe_layout()
            return self._file_layouts[file_index]

        indices = sorted(set(file_indices))
        return dict(zip(indices, map_ahead(describe_file, indices, self._concurrency), strict=True))

    @property
    def _concurrency(self) -> int:
        return CONCURRENCY if self.is_exact or self.layout.is_streamed else ROW_GROUP_CONCURRENCY

    def _describe_layout(self, request: RowRequest) -> Layout:
        """Describe evenly spaced files, which include the first and the last."""
        offsets = select_evenly(self.size, DESCRIBED_FILE_COUNT)
        indices = [bisect_right(self._offsets, offset) - 1 for offset in offsets]
        layouts = list(map(self._describe_files(indices, request).__getitem__, indices))
        typical = sorted(layouts, key=lambda layout: layout.unit_size)[len(layouts) // 2]
        expansions = [layout.expansion for layout in layouts if layout.expansion != 1]
        return replace(typical, expansion=statistics.median(expansions or [1]))

    def _check_uncompressed_size(self) -> None:
        limit = _SizeLimit(1.5 * SMALL_INPUT_SIZE)

        def measure_file(file: InputFile) -> None:
            content = open_content(read_head(file, self.source))
            if isinstance(content, PlainContent):
                limit.add_size(file.size)
                return
            content.prefetch_until(file.size)
            for block in content.iterate_blocks():
                limit.add_size(len(block.data))

        deque(map_ahead(measure_file, self.files), 0)

    def _read_all_rows(self, request: RowRequest) -> list[RowSample]:
        reads = [
            _Read([(whole, False)], True) for whole in list_whole_ranges(self.files) if whole.size
        ]
        samples = self._read_parts(reads, request, PARSED_SIZE_RATIO * SMALL_INPUT_SIZE)
        return list(chain.from_iterable(samples))

    def _sample_rows(self, request: RowRequest, effort: float) -> list[RowSample]:
        units = self._choose_units(request, effort, SAMPLE_ROW_COUNT)
        self.has_heads = any(unit.is_head and unit.draw_count for unit in units)
        unit_samples = self._read_parts(_list_reads(units, effort), request, math.inf)
        self._are_heads_typical = are_heads_typical(units, unit_samples)
        if not self._are_heads_typical:
            units = discount_heads(units, number_partitions(self.files, SAMPLE_COUNT))
        unit_samples = scale_samples(units, unit_samples)
        self.layout = _average_layouts(self.layout, units, unit_samples)
        return list(chain.from_iterable(unit_samples))

    def _choose_units(self, request: RowRequest, effort: float, row_count: float) -> list[Unit]:
        """`row_count` is that of one sample."""
        files = self.files
        sample_count = math.ceil(SAMPLE_COUNT * effort)
        affordable_count = MAX_DOWNLOAD_SIZE * effort / self._head_size
        count = int(min(sample_count, max(MIN_DRAW_COUNT * min(1, effort), affordable_count)))
        positions = draw_positions(files, count)
        indices = {file_index for file_index, _ in positions}
        first_index, last_index = (bisect_right(self._offsets, i) - 1 for i in (0, self.size - 1))
        strata: Sequence[int] = [0] * len(files)
        if effort >= 1:
            strata = range(len(files)) if len(files) <= count else number_partitions(files, count)
            indices.update(choose_probed_files(files, strata, indices, count // 4))
            indices.update((first_index, last_index))
        layouts = self._describe_files(indices, request)
        locator = UnitLocator(files, layouts, row_count * sample_count / count)
        ends = [(first_index, 0.0), (last_index, 1.0)] if effort >= 1 else []
        units = locator.choose_units(positions, ends, MAX_DOWNLOAD_SIZE * effort)
        return weigh_units(units, files, strata)

    def _read_parts(
        self, reads: Sequence[_Read], request: RowRequest, max_size: float
    ) -> list[list[RowSample]]:
        """Cheap reads come first, because an error in them makes inspection start again."""
        limit = _SizeLimit(max_size)
        # A short sample takes many short calls, for which threads would only contend for the GIL.
        decoders = threading.Semaphore(len(reads) if self.is_exact else 1)
        readers = {
            is_expensive: RangeReader(
                self.files, request._replace(reads_heads=not is_expensive), self.source
            )
            for is_expensive in (False, True)
        }

        def limit_batches(batches: Iterator[RowBatch]) -> Iterator[RowBatch]:
            for batch in batches:
                limit.add_size(batch.size)
                yield batch

        def read_unit(read: _Read) -> list[RowSample]:
            whole = read.parts[0][0]._replace(end=read.parts[-1][0].end)
            cursor = readers[read.is_expensive].open_cursor(whole)
            samples = []
            for (file_index, start, end), is_probe in read.parts:
                deque(cursor.read_rows(start, start), 0)  # Text skips rows in parallel.
                with decoders:
                    batches = list(limit_batches(cursor.read_rows(start, end)))
                position = (self._offsets[file_index] + start) / self.size
                rows = collect_batches(batches, request.columns)
                samples.append(RowSample(file_index, position, 1, rows, end - start, is_probe))
            return samples

        results: dict[int, list[RowSample]] = {}
        for is_expensive in readers:
            chosen = {i: read for i, read in enumerate(reads) if read.is_expensive == is_expensive}
            samples = map_ahead(read_unit, chosen.values(), self._concurrency)
            results.update(zip(chosen, samples, strict=True))
        return [results[index] for index in range(len(reads))]


def _list_reads(units: list[Unit], effort: float) -> list[_Read]:
    """The deep units have as many samples as all expensive draws, and a probe at either end."""
    parts_per_draw = SAMPLE_COUNT * effort / sum(unit.draw_count for unit in units)
    head_count = sum(unit.draw_count for unit in units if unit.is_head)
    added_count = head_count / max(1, sum(unit.is_deep for unit in units))
    reads = []
    for index, unit in enumerate(units):
        bounds = unit.bounds
        size = math.ceil(SAMPLE_ROW_COUNT * unit.layout.row_size)
        reaches_end = unit.is_deep or (effort >= 1 and unit is units[-1])
        probe_size = size if bounds.size >= 3 * size else bounds.size // 3 * unit.is_expensive
        head = bounds._replace(end=bounds.start + probe_size * unit.is_deep)
        tail = bounds._replace(start=bounds.end - probe_size * reaches_end)
        inner = unit._replace(bounds=bounds._replace(start=head.end, end=tail.start))
        count = math.ceil(parts_per_draw * (unit.draw_count + unit.is_deep * added_count))
        parts = [(part, not count) for part in _list_parts(inner, max(1, count), size, index)]
        parts = [pair for pair in ((head, True), *parts, (tail, True)) if pair[0].size]
        reads.append(_Read(parts, reaches_end and unit.is_expensive))
    return reads


def _list_parts(unit: Unit, count: int, size: int, index: int) -> list[FileRange]:
    bounds = unit.bounds
    if unit.is_head or not (unit.draw_count or unit.is_deep):
        bounds = bounds._replace(end=min(bounds.end, bounds.start + count * size))
    return spread_parts(bounds, count, size, index)


def _average_layouts(typical: Layout, units: list[Unit], samples: list[list[RowSample]]) -> Layout:
    """Return the means over all stored bytes, to which the costs of reading are proportional."""
    size = math.fsum(unit.represented_size for unit in units)
    unit_size = math.fsum(unit.represented_size * unit.layout.unit_size for unit in units) / size
    row_counts = [math.fsum(s.scale * s.decoded_row_count for s in parts) for parts in samples]
    if not any(row_counts):
        return typical
    text_sizes = (
        count * unit.layout.row_size * unit.layout.expansion
        for unit, count in zip(units, row_counts, strict=True)
    )
    return replace(
        typical,
        unit_size=round(unit_size),
        row_size=size / math.fsum(row_counts),
        expansion=math.fsum(text_sizes) / size if typical.expansion != 1 else 1,
    )


def select_evenly(item_count: int, max_count: int) -> list[int]:
    """Return up to `max_count` evenly spaced indices, which include the first and the last."""
    count = min(item_count, max_count)
    return [index * (item_count - 1) // max(count - 1, 1) for index in range(count)]
