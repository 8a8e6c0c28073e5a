"""The order of rows in memory: within a window, or in all of a resident input.

`RandomState` is the generator whose output NumPy guarantees never to change.
"""

import dataclasses
import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileRange
from scatterfit.core.labels import POSITIVE
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.core.schedule import Interval
from scatterfit.data.batches import collect_batches, count_dropped_rows, select_rows
from scatterfit.data.order.label_ranges import LabelRange, count_block, get_rarer_label
from scatterfit.data.order.plan import WINDOW_SIZE
from scatterfit.data.order.runs import LabelRuns
from scatterfit.data.row_order import SPREAD_SUBGROUP, RowOrder

BATCH_ROW_COUNT = 1 << 15
BLOCK_ROW_COUNT = 1 << 12
MAX_WINDOW_SIZE = 2 * WINDOW_SIZE

StreamBatch = tuple[int, RowBatch]
"""Rows and the index of their stream."""


def shuffle_window(
    steps: Iterable[Iterable[StreamBatch]], columns: Columns, seeds: list[int]
) -> Iterator[RowBatch]:
    """Yield the rows of a window in an order that does not depend on their division into batches.

    The size of a window is an estimate. So rows are permuted as soon as whole steps have
    `WINDOW_SIZE` bytes, and within a step at the row that exceeds `MAX_WINDOW_SIZE`.
    """
    pending: list[StreamBatch] = []
    size = 0
    for step in steps:
        for stream_index, batch in step:
            while size + _measure_batch(batch, columns) > MAX_WINDOW_SIZE:
                count = 1 + _count_fitting_rows(batch, columns, MAX_WINDOW_SIZE - size)
                head = count_dropped_rows(select_rows(batch, slice(count)), batch)
                pending.append((stream_index, head))
                yield _drain_shuffled(pending, columns, seeds)
                batch = select_rows(batch, slice(count, None))
                size = 0
            if batch.row_count:
                pending.append((stream_index, batch))
                size += _measure_batch(batch, columns)
            else:
                yield batch
        if size >= WINDOW_SIZE:
            yield _drain_shuffled(pending, columns, seeds)
            size = 0
    yield _drain_shuffled(pending, columns, seeds)


def _list_looked_up_lists(columns: Columns) -> list[int]:
    """Their lengths must not affect the order, because a dropped row may not get its values."""
    return [index for index, field in enumerate(columns.features.list_fields) if field.is_looked_up]


def _measure_batch(batch: RowBatch, columns: Columns) -> int:
    if batch.list_lengths is None or not (indices := _list_looked_up_lists(columns)):
        return batch.size
    return batch.size - 4 * int(batch.list_lengths[:, indices].sum())


def _count_fitting_rows(batch: RowBatch, columns: Columns, max_size: int) -> int:
    """Return how many of the first rows have at most `max_size` bytes together."""
    sizes = np.full(batch.row_count, (batch.size - 4 * batch.list_value_count) // batch.row_count)
    if batch.list_lengths is not None:
        sizes += 4 * np.delete(batch.list_lengths, _list_looked_up_lists(columns), 1).sum(axis=1)
    return int(np.searchsorted(sizes.cumsum(), max_size, side="right"))


def _drain_shuffled(pending: list[StreamBatch], columns: Columns, seeds: list[int]) -> RowBatch:
    """Empty `pending`, and return its rows in the order of `seeds`."""
    rows = collect_batches([batch for _, batch in sorted(pending, key=itemgetter(0))], columns)
    pending.clear()
    shuffled = select_rows(rows, _create_generator(seeds).permutation(rows.row_count))
    if rows.row_indices is not None:  # They measure the progress of the training.
        shuffled = dataclasses.replace(shuffled, row_indices=np.sort(rows.row_indices, axis=0))
    return count_dropped_rows(shuffled, rows)


class ResidentRows:
    """All rows of an input, of which row i of n is at position i / n."""

    def __init__(
        self,
        rows: RowBatch,
        file_row_counts: Sequence[int],
        order: RowOrder,
        has_times: bool = True,
    ) -> None:
        """Without `has_times`, the times of `rows` only order them."""
        self._rows = rows if has_times else dataclasses.replace(rows, times=None)
        is_reordered = order.is_mixed or order.sorts_by_time
        self._indices = order_rows(rows, file_row_counts, order) if is_reordered else None

    def read_rows(self, interval: Interval) -> Iterator[RowBatch]:
        """Yield the rows of `interval`. The one at position 0 reports the dropped rows."""
        first, last = (math.ceil(position * self._rows.row_count) for position in interval)
        if interval[0] == 0:
            yield count_dropped_rows(select_rows(self._rows, slice(0)), self._rows)
        for start in range(first, last, BATCH_ROW_COUNT):
            rows = slice(start, min(start + BATCH_ROW_COUNT, last))
            yield select_rows(self._rows, rows if self._indices is None else self._indices[rows])


def order_rows(
    rows: RowBatch, file_row_counts: Sequence[int], order: RowOrder
) -> NDArray[np.uint32]:
    """Return the index of each row in training order."""
    periods, groups = (
        np.repeat(values or [0] * len(file_row_counts), file_row_counts)
        for values in (order.file_periods, order.file_groups)
    )
    if order.interleaves_labels:
        groups = 2 * groups + (rows.labels != 0)
    if order.interleaves_further_labels and rows.label_flags is not None:
        for flags in rows.label_flags.T[1:]:
            groups = 2 * groups + (flags & POSITIVE)
    is_spread = np.zeros(rows.row_count, np.bool_)
    for run, subgroup in list_moved_runs(rows.labels, file_row_counts, order):
        groups[run] = -1 - groups[run]
        is_spread[run] = subgroup == SPREAD_SUBGROUP
    periods[is_spread] = periods.max(initial=0) + 1
    generator = _create_generator([order.seed])
    indices = np.argsort(periods, kind="stable").astype(np.uint32)
    for period in np.split(indices, np.bincount(periods).cumsum()):
        if order.shuffles_blocks:
            generator.shuffle(period)
        else:
            period[:] = period[_interleave_groups(groups[period])]
    if order.sorts_by_time and rows.times is not None:
        indices = indices[_sort_times(rows.times[indices])]
    return indices[_interleave_groups(is_spread[indices])] if is_spread.any() else indices


def list_moved_runs(
    labels: NDArray[np.float32], file_row_counts: Sequence[int], order: RowOrder
) -> list[tuple[slice, int]]:
    """Return the rows and the subgroup of each run that `order.spreads_runs` moves."""
    if not order.spreads_runs or not len(labels):
        return []
    rate = np.count_nonzero(labels) / len(labels)
    ranges: list[LabelRange] = []
    end = 0
    for _, files in groupby(range(len(file_row_counts)), order.locate_file):
        indices = list(files)
        first = end
        end += sum(file_row_counts[index] for index in indices)
        for start in range(first, end, BLOCK_ROW_COUNT):  # These offsets are row indices.
            block = FileRange(indices[0], start, min(start + BLOCK_ROW_COUNT, end))
            ranges += count_block(block, labels[start : block.end] != 0, rate)
    runs = LabelRuns(ranges, get_rarer_label(rate), order)
    if not (order.interleaves_labels or runs.is_harmful()):
        return []
    return [
        (slice(r.file_range.start, r.file_range.end), subgroup)
        for r, subgroup in zip(ranges, runs.list_subgroups(len(ranges)), strict=True)
        if subgroup is not None and (subgroup == SPREAD_SUBGROUP or not order.interleaves_labels)
    ]


def _sort_times(times: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return a stable permutation, in which a row without a time follows its predecessor."""
    last_valid_indices = np.maximum.accumulate(np.arange(len(times)) * ~np.isnan(times))
    return np.argsort(np.nan_to_num(times[last_valid_indices], nan=-np.inf), kind="stable")


def _interleave_groups(groups: NDArray[np.int64 | np.bool_]) -> NDArray[np.intp]:
    """Return a permutation that spreads each group evenly, and keeps the order within it."""
    positions = np.empty(len(groups))
    for group in np.unique(groups):
        is_member = groups == group
        count = np.count_nonzero(is_member)
        positions[is_member] = (np.arange(count) + 0.5) / count
    return np.argsort(positions, kind="stable")


def _create_generator(seeds: Sequence[int]) -> np.random.RandomState:
    return np.random.RandomState([seed % 2**32 for seed in seeds])
