"""Finds the extent of runs with many rows of the rarer label, such as appended late clicks.

A run is read beside the other rows with both of its labels. That is also right if it is a placement
with a high click rate. See journal/late-clicks.md.
"""

import math
from collections.abc import Sequence
from fractions import Fraction
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.schedule import Interval
from scatterfit.data.dataset import Dataset
from scatterfit.data.inspection.label_scan import (
    MAX_SCANNED_SIZE,
    MIN_FILE_PART_COUNT,
    SCANNER_COUNT,
)
from scatterfit.data.inspection.sortedness import BLOCK_ROW_COUNT
from scatterfit.data.order.plan import Stream, split_range
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.row_order import FILE_ORDER, RowOrder
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sources.reading import map_ahead

MIN_ODDS_RATIO = 6
MIN_RUN_RATE = 1 / 8
"""With `MIN_ODDS_RATIO`, this is over 8 standard deviations above the mean of a random block."""
MAX_HARMLESS_RUN_LENGTH = 1024
MAX_HARMLESS_SHARE = 0.05
FINAL_ROW_COUNT = 4 * BLOCK_ROW_COUNT
FIRST_MARGIN_ROW_COUNT = 1 << 16
MARGIN_FACTOR = 4


class _Part(NamedTuple):
    file_range: FileRange
    rarer_count: int
    row_count: int


class RunSeparator:
    """Returns orders that read runs beside the other rows, or file order if they are harmless."""

    def __init__(self, dataset: Dataset, source: FileSource) -> None:
        self._reader = RangeReader(dataset.files, dataset.request, source)
        self._stream = Stream(list_whole_ranges(dataset.files), {})
        self._dataset = dataset
        rate = dataset.summary.positive_rate
        rate /= rate + (1 - rate) * dataset.summary.class_weight_ratio
        self._rarer_label = int(rate < 0.5)
        self._rarer_rate = min(rate, 1 - rate)

    def separate_runs(self, samples: Sequence[RowSample], checks_all_samples: bool) -> RowOrder:
        """Measure the run that ends the input, and optionally that of each other sample."""
        labels = np.concatenate([sample.rows.labels for sample in samples])
        if self._dataset.is_exact:
            return self._separate_final_rows(labels)
        positions = {
            s.position for s in samples if checks_all_samples and self._has_run(s.rows.labels)
        }
        if self._has_run(labels[-FINAL_ROW_COUNT:]):
            positions.add(max(sample.position for sample in samples if sample.rows.row_count))
        return self._create_order(self._scan_runs(sorted(positions))) if positions else FILE_ORDER

    def _separate_final_rows(self, labels: NDArray[np.float32]) -> RowOrder:
        """The run is the suffix in which the blocks of a run outnumber the others the most."""
        counts = self._count_blocks(labels)[::-1]
        block_count = int(np.cumsum([0, *(2 * self._is_run(c) - 1 for c in counts)]).argmax())
        if self._is_harmless(sum(counts[:block_count])):
            return FILE_ORDER
        return RowOrder(final_run_length=block_count * BLOCK_ROW_COUNT)

    def _scan_runs(self, positions: Sequence[float]) -> list[_Part]:
        """Read ever more rows around the ascending `positions`, until few of them are in runs."""
        max_margin = min(1, MAX_SCANNED_SIZE / (2 * len(positions) * self._stream.size))
        margin = FIRST_MARGIN_ROW_COUNT / self._dataset.summary.row_count
        while True:
            ranges = self._list_ranges(positions, min(margin, max_margin))
            parts = self._count_parts(ranges, MIN_FILE_PART_COUNT * len(positions))
            runs = [part for part in parts if self._is_run(part.rarer_count, part.row_count)]
            margin_length = sum(part.row_count for part in parts) / len(positions)
            is_complete = MARGIN_FACTOR * sum(run.row_count for run in runs) <= margin_length
            if is_complete or margin >= max_margin:
                return runs
            margin *= MARGIN_FACTOR

    def _list_ranges(self, positions: Sequence[float], margin: float) -> list[FileRange]:
        intervals: list[Interval] = []
        for position in positions:
            start = Fraction(max(0, position - margin))
            if intervals and start <= intervals[-1][1]:
                start = intervals.pop()[0]
            intervals.append((start, Fraction(min(1, position + margin))))
        return [r for interval in intervals for r in self._stream.list_ranges(*interval)]

    def _count_parts(self, ranges: Sequence[FileRange], part_count: int) -> list[_Part]:
        size = sum(file_range.size for file_range in ranges)

        def count_range(whole: FileRange) -> list[_Part]:
            cursor = self._reader.open_cursor(whole)
            parts = []
            for part in split_range(whole, math.ceil(part_count * whole.size / size)):
                rarer_count = row_count = 0
                for batch in cursor.read_rows(part.start, part.end):
                    rarer_count += int(np.count_nonzero(batch.labels == self._rarer_label))
                    row_count += batch.row_count
                parts.append(_Part(part, rarer_count, row_count))
            return parts

        concurrency = self._dataset.layout.limit_concurrency(SCANNER_COUNT)
        return list(chain.from_iterable(map_ahead(count_range, ranges, concurrency)))

    def _create_order(self, runs: Sequence[_Part]) -> RowOrder:
        if self._is_harmless(sum(run.rarer_count for run in runs)):
            return FILE_ORDER
        starts = {(index, start) for (index, start, _), _, _ in runs}
        ends = {(index, end) for (index, _, end), _, _ in runs}
        bounds = starts ^ ends  # Joins adjacent parts.
        for index, _ in starts:
            bounds |= {(index, 0), (index, self._dataset.files[index].size)}
        ranges = (FileRange(*a, b[1]) for a, b in pairwise(sorted(bounds)) if a[0] == b[0])
        label = self._rarer_label
        return RowOrder(
            ranges=tuple((r, label if r[:2] in starts else None, r.size) for r in ranges)
        )

    def _count_blocks(self, labels: NDArray[np.float32]) -> list[int]:
        """Count the rarer label in each block. The last block ends with `labels`."""
        blocks = labels[len(labels) % BLOCK_ROW_COUNT :].reshape(-1, BLOCK_ROW_COUNT)
        return list((blocks == self._rarer_label).sum(axis=1).tolist())

    def _has_run(self, labels: NDArray[np.float32]) -> bool:
        return any(map(self._is_run, self._count_blocks(labels)))

    def _is_run(self, rarer_count: int, row_count: int = BLOCK_ROW_COUNT) -> bool:
        odds = MIN_ODDS_RATIO * self._rarer_rate / (1 - self._rarer_rate)
        min_rate = max(MIN_RUN_RATE, odds / (1 + odds))
        return rarer_count > min_rate * max(row_count, BLOCK_ROW_COUNT)

    def _is_harmless(self, rarer_count: int) -> bool:
        total_count = self._rarer_rate * self._dataset.summary.row_count
        return rarer_count <= min(MAX_HARMLESS_RUN_LENGTH, MAX_HARMLESS_SHARE * total_count)
