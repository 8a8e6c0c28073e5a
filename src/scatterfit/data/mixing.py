"""The order of rows in memory: within a window, or in all of a resident input.

`RandomState` is the generator whose output NumPy guarantees never to change.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import Columns, RowBatch
from scatterfit.core.schedule import Interval
from scatterfit.data.batches import collect_batches, count_dropped_rows, select_rows
from scatterfit.data.row_order import RowOrder

BATCH_ROW_COUNT = 1 << 15


def shuffle_window(batches: Sequence[RowBatch], columns: Columns, seeds: list[int]) -> RowBatch:
    """Return the rows of `batches` in an order that depends only on `seeds` and the row count."""
    rows = collect_batches(batches, columns)
    shuffled = select_rows(rows, _create_generator(seeds).permutation(rows.row_count))
    return count_dropped_rows(shuffled, rows)


class ResidentRows:
    """All rows of an input, of which row i of n is at position i / n."""

    def __init__(self, rows: RowBatch, file_row_counts: Sequence[int], order: RowOrder) -> None:
        self._rows = rows
        self._indices = order_rows(rows, file_row_counts, order) if order.is_mixed else None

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
    generator = _create_generator([order.seed])
    indices = np.argsort(periods, kind="stable").astype(np.uint32)
    for period in np.split(indices, np.bincount(periods).cumsum()):
        if order.shuffles_blocks:
            generator.shuffle(period)
        else:
            period[:] = period[_interleave_groups(groups[period])]
    return indices


def _interleave_groups(groups: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return a permutation that spreads each group evenly, and keeps the order within it."""
    positions = np.empty(len(groups))
    for group in np.unique(groups):
        is_member = groups == group
        count = np.count_nonzero(is_member)
        positions[is_member] = (np.arange(count) + 0.5) / count
    return np.argsort(positions, kind="stable")


def _create_generator(seeds: Sequence[int]) -> np.random.RandomState:
    return np.random.RandomState([seed % 2**32 for seed in seeds])
