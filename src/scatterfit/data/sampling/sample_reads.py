"""The ranges that are read of each sampled unit, and their decoding."""

import math
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from itertools import accumulate, compress
from typing import NamedTuple

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches, count_dropped_rows, select_rows
from scatterfit.data.dataset import scale_file_sizes, scale_range_size
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.reader import RangeReader, mark_small_files
from scatterfit.data.row_sampling import draw_row_fractions
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sampling.sample_units import Unit, spread_parts
from scatterfit.data.sources.reading import map_ahead


class UnitRead(NamedTuple):
    """What one cursor reads."""

    parts: list[tuple[FileRange, bool]]
    """Ascending ranges, and whether each one is a probe."""
    is_expensive: bool = False
    row_stride: int = 1
    """One of this many rows of each part is returned."""
    is_head: bool = True
    """Whether a cheap read needs only the first rows of its unit."""


class SizeLimitError(Exception):
    """The rows of an input are not small."""


class SizeLimit:
    """Thread-safe."""

    def __init__(self, max_size: float) -> None:
        self._free_size = max_size
        self._lock = threading.Lock()

    def add_size(self, size: int) -> None:
        with self._lock:
            self._free_size -= size
        if self._free_size < 0:
            raise SizeLimitError


class _DecoderSlots:
    """Limits the threads that decode. As a `FileSource`, it frees a slot during a download."""

    def __init__(self, source: FileSource, count: int) -> None:
        self.inner_source = source
        self._semaphore = threading.Semaphore(count)
        self._holder_ids: set[int] = set()

    @contextmanager
    def hold_slot(self) -> Iterator[None]:
        with self._semaphore:
            self._holder_ids.add(threading.get_ident())
            try:
                yield
            finally:
                self._holder_ids.remove(threading.get_ident())

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        if threading.get_ident() not in self._holder_ids:
            return self.inner_source.read_file(file, start, end)
        self._semaphore.release()
        try:
            return self.inner_source.read_file(file, start, end)
        finally:
            self._semaphore.acquire()


def list_reads(
    units: list[Unit], sample_count: float, row_count: int, probes_end: bool
) -> list[UnitRead]:
    """The deep units have as many samples as all expensive draws, and a probe at either end."""
    parts_per_draw = sample_count / sum(unit.draw_count for unit in units)
    head_count = sum(unit.draw_count for unit in units if unit.is_head)
    added_count = head_count / max(1, sum(unit.is_deep for unit in units))
    reads = []
    for index, unit in enumerate(units):
        bounds = unit.bounds
        size = math.ceil(row_count * unit.layout.row_size)
        reaches_end = unit.is_deep or (probes_end and unit is units[-1])
        probe_size = size if bounds.size >= 3 * size else bounds.size // 3 * unit.is_expensive
        head = bounds._replace(end=bounds.start + probe_size * unit.is_deep)
        tail = bounds._replace(start=bounds.end - probe_size * reaches_end)
        inner = unit._replace(bounds=bounds._replace(start=head.end, end=tail.start))
        count = math.ceil(parts_per_draw * (unit.draw_count + unit.is_deep * added_count))
        parts = [(part, not count) for part in list_parts(inner, max(1, count), size, index)]
        parts = [pair for pair in ((head, True), *parts, (tail, True)) if pair[0].size]
        is_head = unit.is_head or not (unit.draw_count or reaches_end)
        reads.append(UnitRead(parts, reaches_end and unit.is_expensive, is_head=is_head))
    return reads


def list_parts(unit: Unit, count: int, size: int, index: int) -> list[FileRange]:
    bounds = unit.bounds
    if unit.is_head or not (unit.draw_count or unit.is_deep):
        bounds = bounds._replace(end=min(bounds.end, bounds.start + count * size))
    return spread_parts(bounds, count, size, index)


def read_parts(
    files: Sequence[InputFile],
    source: FileSource,
    request: RowRequest,
    reads: Sequence[UnitRead],
    concurrency: int,
    max_size: float = math.inf,
    are_parts_short: bool = True,
    file_scales: Sequence[int] = (),
) -> list[list[RowSample]]:
    """Raises `SizeLimitError` if the parsed rows exceed `max_size` bytes.

    Cheap reads come first, because an error in them makes inspection start again.
    """
    offsets = [0, *accumulate(scale_file_sizes(files, file_scales))]
    limit = SizeLimit(max_size)
    # A short sample takes many short calls, for which threads would only contend for the GIL.
    slots = _DecoderSlots(source, 1 if are_parts_short else concurrency)
    readers = {
        is_head: RangeReader(files, request._replace(reads_heads=is_head), slots)
        for is_head in (False, True)
    }

    def limit_batches(batches: Iterator[RowBatch], stride: int) -> Iterator[RowBatch]:
        for batch in _subsample_rows(batches, stride) if stride > 1 else batches:
            limit.add_size(batch.size)
            is_excluded = batch.excluded_row_count and not batch.row_count
            yield replace(batch, value_samples=()) if is_excluded else batch

    def create_sample(
        batches: Iterator[RowBatch], part: FileRange, stride: int = 1, is_probe: bool = False
    ) -> RowSample:
        rows = collect_batches(list(limit_batches(batches, stride)), request.columns)
        offset = scale_range_size(FileRange(part.file_index, 0, part.start), file_scales)
        position = (offsets[part.file_index] + offset) / offsets[-1]
        return RowSample(part.file_index, position, stride, rows, part.size, is_probe)

    def read_unit(read: UnitRead) -> list[RowSample]:
        whole = read.parts[0][0]._replace(end=read.parts[-1][0].end)
        cursor = readers[read.is_head and not read.is_expensive].open_cursor(whole)
        samples = []
        for part, is_probe in read.parts:
            deque(cursor.read_rows(part.start, part.start), 0)  # Text skips rows in parallel.
            with slots.hold_slot():
                batches = cursor.read_rows(part.start, part.end)
                samples.append(create_sample(batches, part, read.row_stride, is_probe))
        return samples

    results: dict[int, list[RowSample]] = {}
    if not are_parts_short:
        ranges = [read.parts[0][0] for read in reads]
        small = dict(compress(enumerate(ranges), mark_small_files(files, ranges)))
        contents = readers[False].iterate_small_files(list(small.values()))
        for (index, part), batches in zip(small.items(), contents, strict=True):
            results[index] = [create_sample(batches, part, reads[index].row_stride)]
    others = {index: read for index, read in enumerate(reads) if index not in results}
    for is_expensive in (False, True):
        chosen = {i: read for i, read in others.items() if read.is_expensive == is_expensive}
        samples = map_ahead(read_unit, chosen.values(), concurrency)
        results.update(zip(chosen, samples, strict=True))
    return [results[index] for index in range(len(reads))]


def _subsample_rows(batches: Iterator[RowBatch], stride: int) -> Iterator[RowBatch]:
    """Keep a pseudorandom one of every `stride` rows."""
    row_count = 0
    for batch in batches:
        strata, offsets = np.divmod(row_count + np.arange(batch.row_count), stride)
        fractions = draw_row_fractions(row_count // stride, batch.row_count // stride + 2)
        is_kept = offsets == (fractions * stride).astype(np.int64)[strata - row_count // stride]
        row_count += batch.row_count
        yield count_dropped_rows(select_rows(batch, is_kept), batch)
