"""Counts the labels of consecutive rows in blocks, and locates the runs of the rarer label.

A run is a range in which the rarer label has several times its usual odds. It may be a sorted part,
late clicks or a burst. See journal/late-clicks.md.
"""

import dataclasses
import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.dropped_rows import LABEL_RUN
from scatterfit.core.input_files import FileRange
from scatterfit.core.label_counts import compute_unweighted_rate
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes, create_empty_batch, select_fields
from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import Cursor
from scatterfit.data.order.plan import split_range
from scatterfit.data.row_order import LabelCounting

MIN_ODDS_RATIO = 4
LOW_RUN_RATE = 1 / 8
MIN_LOW_RATE_RATIO = 8
"""Low rates vary more, as in a sale. A run below `LOW_RUN_RATE` needs this multiple of the mean."""
MIN_MEAN_RATE = 0.001
"""A sample cannot measure a lower one."""
MIN_EXCESS_COUNT = 16
"""The rows of the rarer label that a run has beyond its minimum rate. Chance gives under 1e-16."""
MAX_EDGE_COUNT = 8
"""A run extends to the edge of its block if it would have fewer rows of the rarer label there."""
BLOCK_COUNT = 256
MIN_BLOCK_ROW_COUNT = 1 << 16
"""The end of a block divides a batch, which costs up to a millisecond."""
COMPRESSED_BLOCK_RATIO = 4
"""The offsets of a compressed file are less proportional to its rows."""
FINE_BLOCK_COUNT = 8192
"""For a pass that only counts. A file with clicks alone is small, so files get blocks too."""
MAX_FILE_BLOCK_COUNT = 256
MIN_FINE_BLOCK_ROW_COUNT = 256
MAX_BLOCK_TIME_COUNT = 16


class LabelRange(NamedTuple):
    """Its counts are exact. Its offsets are interpolated within a block."""

    file_range: FileRange
    label: int | None
    """That of all rows, or the rarer label for a run, and otherwise None."""
    time_hash: int
    """Of `LabelCounting.time_field_names`, if `label` is not None."""
    row_count: int
    positive_count: int

    def count_label(self, label: int) -> int:
        """Return the number of rows that have `label`."""
        return self.positive_count if label else self.row_count - self.positive_count


def get_rarer_label(positive_rate: float) -> int:
    return int(positive_rate <= 0.5)


def compute_min_run_rate(rate: float) -> float:
    """Return the rate from which a label that usually has `rate` forms a run."""
    low_rate = min(LOW_RUN_RATE, MIN_LOW_RATE_RATIO * max(rate, MIN_MEAN_RATE))
    return max(low_rate, MIN_ODDS_RATIO * rate / (1 + (MIN_ODDS_RATIO - 1) * rate))


def count_block(
    block: FileRange,
    is_positive: NDArray[np.bool_],
    positive_rate: float,
    time_hashes: NDArray[np.uint32] | None = None,
) -> Iterator[LabelRange]:
    """Yield ranges that partition `block`, of which at most one sequence is a run."""
    row_count = len(is_positive)
    rarer_label = get_rarer_label(positive_rate)
    is_rarer = is_positive if rarer_label else ~is_positive
    run = _find_run(is_rarer, compute_min_run_rate(min(positive_rate, 1 - positive_rate)))
    for first, last in pairwise(sorted({0, *run, row_count})):
        count = np.count_nonzero(is_rarer[first:last])
        label = None if count else 1 - rarer_label
        label = rarer_label if (first, last) == run or count == last - first else label
        times = [(0, last - first)]
        if time_hashes is not None and label is not None:
            times = _list_time_ends(time_hashes[first:last])
        start = first
        for time_hash, length in times:
            end = first + length
            offsets = (block.start + block.size * row // row_count for row in (start, end))
            counts = (end - start, int(np.count_nonzero(is_positive[start:end])))
            yield LabelRange(FileRange(block.file_index, *offsets), label, time_hash, *counts)
            start = end


def merge_ranges(ranges: Iterable[LabelRange]) -> list[LabelRange]:
    """Return `ranges` in file order. Those that differ only in their counts are joined."""
    merged: list[LabelRange] = []
    for current in sorted(ranges, key=lambda r: r.file_range):
        if merged and _is_joinable(last := merged[-1], current):
            merged[-1] = (last if last.row_count else current)._replace(
                file_range=last.file_range._replace(end=current.file_range.end),
                row_count=last.row_count + current.row_count,
                positive_count=last.positive_count + current.positive_count,
            )
        else:
            merged.append(current)
    return merged


class CountingCursor:
    """Reads the consecutive parts of a range. The last batch has all its `LabelRange`s."""

    def __init__(
        self, dataset: Dataset, counting: LabelCounting, cursor: Cursor, whole: FileRange
    ) -> None:
        self._dataset = dataset
        self._cursor = cursor
        self._rate = compute_unweighted_rate(dataset.summary)
        self._blocks = split_range(whole, _count_blocks(dataset, counting, whole))[::-1]
        self._time_indices = _list_field_indices(dataset, counting.time_field_names)
        self._labels = [np.empty(0, np.bool_)]
        self._time_hashes = [np.empty(0, np.uint32)]
        self._ranges: list[LabelRange] = []

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        """See `Cursor`."""
        last = None
        for batch in self._read_blocks(start, end):
            if last:
                yield last
            last = batch
        if not self._blocks:
            last = self._add_observations(last or create_empty_batch(self._dataset.columns))
        if last:
            yield last

    def _read_blocks(self, start: int, end: int) -> Iterator[RowBatch]:
        while start < end:
            stop = min(end, self._blocks[-1].end)
            for batch in self._cursor.read_rows(start, stop):
                self._labels.append(batch.labels != 0)
                if self._time_indices:
                    self._time_hashes.append(hash_times(batch, self._time_indices))
                yield batch
            if stop == self._blocks[-1].end:
                self._finish_block()
            start = stop

    def _finish_block(self) -> None:
        block = self._blocks.pop()
        hashes = np.concatenate(self._time_hashes) if self._time_indices else None
        ranges = list(count_block(block, np.concatenate(self._labels), self._rate, hashes))
        self._ranges += ranges or [LabelRange(block, None, 0, 0, 0)]
        del self._labels[1:], self._time_hashes[1:]

    def _add_observations(self, batch: RowBatch) -> RowBatch:
        label = get_rarer_label(self._rate)
        markers = [LABEL_RUN] * any(r.label == label for r in self._ranges)
        observations = (*batch.observations, *merge_ranges(self._ranges), *markers)
        return dataclasses.replace(batch, observations=observations)


def hash_times(rows: RowBatch, time_indices: Sequence[int]) -> NDArray[np.uint32]:
    """Return one hash of the fields with `time_indices` for each row."""
    if rows.list_lengths is None:
        return np.asarray(select_fields(rows, time_indices).sum(1, np.uint32))
    return np.asarray(compute_field_hashes(rows)[:, list(time_indices)].sum(1, np.uint32))


def _is_joinable(first: LabelRange, second: LabelRange) -> bool:
    is_adjacent = (first.file_range.file_index, first.file_range.end) == second.file_range[:2]
    is_equal = (first.label, first.time_hash) == (second.label, second.time_hash)
    return is_adjacent and (is_equal or not first.row_count or not second.row_count)


def _list_field_indices(dataset: Dataset, names: Sequence[str]) -> list[int]:
    fields = dataset.columns.features.fields if names else ()
    return [index for index, field in enumerate(fields) if field.name in names]


def _count_blocks(dataset: Dataset, counting: LabelCounting, whole: FileRange) -> int:
    row_size = dataset.layout.row_size
    row_count = max(dataset.summary.row_count / BLOCK_COUNT, MIN_BLOCK_ROW_COUNT)
    if dataset.layout.expansion != 1:
        row_count /= COMPRESSED_BLOCK_RATIO
    if counting.skips_training:
        file_block_count = min(MAX_FILE_BLOCK_COUNT, 2 * FINE_BLOCK_COUNT / len(dataset.files))
        row_count = dataset.files[whole.file_index].size / row_size / file_block_count
        row_count = min(row_count, dataset.summary.row_count / FINE_BLOCK_COUNT)
        row_count = max(row_count, MIN_FINE_BLOCK_ROW_COUNT)
    return max(1, math.floor(whole.size / row_size / row_count))


def _find_run(is_rarer: NDArray[np.bool_], min_rate: float) -> tuple[int, ...]:
    """Return the bounds of the rows that exceed `min_rate` by the most, or () if too few do."""
    rows = np.flatnonzero(is_rarer)
    excesses = np.arange(len(rows)) - min_rate * rows
    gains = excesses - np.minimum.accumulate(excesses)
    if gains.max(initial=0) < MIN_EXCESS_COUNT:
        return ()
    last = int(gains.argmax())
    first = int(excesses[:last].argmin())
    start = int(rows[first])
    end = int(rows[last]) + 1
    max_gap = MAX_EDGE_COUNT * ((end - start) / (last + 1 - first) - 1)
    return start * (start > max_gap), end if len(is_rarer) - end > max_gap else len(is_rarer)


def _list_time_ends(hashes: NDArray[np.uint32]) -> list[tuple[int, int]]:
    """Return the main values in their order, each with the row at which it would end if sorted."""
    values, inverse, counts = np.unique(hashes, return_inverse=True, return_counts=True)
    positions = np.bincount(inverse, np.arange(len(hashes))) / counts
    indices = np.argsort(-counts, kind="stable")[:MAX_BLOCK_TIME_COUNT]
    indices = indices[4 * counts[indices] >= counts.max()]  # The others arrived out of order.
    indices = indices[np.argsort(positions[indices], kind="stable")]
    ends = len(hashes) * np.cumsum(counts[indices]) // counts[indices].sum()
    return list(zip(values[indices].tolist(), ends.tolist(), strict=True))
