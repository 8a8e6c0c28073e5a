"""Sets and applies `RowBatch.label_flags`, which decide the rows of each head."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.labels import OPEN, POSITIVE, TRAINED, UNMET, LabelCounts, OpenRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.labels.intervals import mark_trained_intervals, select_open_rows
from scatterfit.data.order.intervals import Intervals, select_times

Flags = NDArray[np.uint8]


def add_label_flags(
    batch: RowBatch, label_count: int, label_index: int, flags: NDArray[Any]
) -> RowBatch:
    """Return `batch` with the bits of `flags`, one value per row, set for one label."""
    label_flags = _copy_flags(batch, label_count)
    label_flags[:, label_index] |= flags.astype(np.uint8, copy=False)
    if label_index:
        return replace(batch, label_flags=label_flags)
    return _replace_flags(batch, label_flags)


def mark_trained_rows(batch: RowBatch, intervals: Sequence[Intervals]) -> RowBatch:
    """Return `batch` with `TRAINED` set for each label in the rows within its `intervals`."""
    flags = _copy_flags(batch, len(intervals))
    for index, times in enumerate(intervals):
        flags[:, index] |= np.uint8(TRAINED) * select_times(batch, times)
    return replace(batch, label_flags=flags)


def finish_labels(batch: RowBatch, config: DataConfig, open_start: int | None) -> RowBatch:
    """Apply the conditions, and leave out the rows that are `OPEN` or `TRAINED` for every label.

    Label columns are open from the time `open_start` on, and in a row without a time. A row stays
    if a head trains on one of its `RowBatch.label_intervals`, and that label's condition is closed.
    """
    names = config.label_names
    flags = _copy_flags(batch, len(names))
    if open_start is not None and batch.times is not None:
        for name in set(config.label_columns).difference(config.undelayed_labels):
            flags[:, names.index(name)] |= np.uint8(OPEN) * ~(batch.times < open_start)
    for name, condition_name in config.conditional_labels.items():
        index = names.index(name)
        condition = flags[:, names.index(condition_name)].copy()
        column = flags[:, index].copy() & (condition | ~np.uint8(POSITIVE))
        flags[:, index] = column | np.uint8(UNMET) * (condition & (POSITIVE | OPEN) != POSITIVE)
    is_conditional = names[0] in config.conditional_labels
    batch = _replace_flags(batch, flags) if is_conditional else replace(batch, label_flags=flags)
    batch = _drop_unused_rows(batch, flags, config)
    return batch if len(names) > 1 else replace(batch, label_flags=None)


def split_heads(batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
    """Yield the closed and open rows of each head of each batch, unless there are none."""
    for batch in batches:
        count = 1 if batch.label_flags is None else batch.label_flags.shape[1]
        heads = (select_head(batch, index, has_open_rows=True) for index in range(count))
        yield from (rows for rows in heads if rows.row_count)


def select_head(batch: RowBatch, label_index: int, has_open_rows: bool = False) -> RowBatch:
    """Return the closed rows of one head as a batch with a single label.

    With `has_open_rows`, it also has the others with one of `label_intervals`, and those.
    """
    if (flags := batch.label_flags) is None:
        return batch
    column = flags[:, label_index].copy()  # NumPy vectorizes only contiguous operands.
    if not has_open_rows:
        batch = replace(batch, label_intervals=None)
    if column.max(initial=0) > POSITIVE:
        is_selected = column <= POSITIVE
        is_selected[select_open_rows(batch, label_index, column, is_training=False)] = True
        rows = np.flatnonzero(is_selected)
        batch = select_rows(batch, rows)
        column = column.take(rows)
    if batch.negative_rates is not None and batch.row_indices is not None:
        rates = batch.negative_rates[:, label_index, None].copy()
        indices = batch.row_indices[:, label_index, None].copy()
        batch = replace(batch, negative_rates=rates, row_indices=indices)
    if batch.label_intervals is not None:
        batch = replace(batch, label_intervals=batch.label_intervals[:, label_index, None])
    return replace(batch, labels=_convert_labels(column), label_flags=None, label_index=label_index)


def get_head_flags(batch: RowBatch, label_index: int) -> Flags:
    """Return one label's flags as a contiguous array, also of a batch with a single label."""
    if batch.label_flags is None:
        return (batch.labels > 0).view(np.uint8)
    return batch.label_flags[:, label_index].copy()


def count_labels(flags: Flags) -> tuple[LabelCounts, ...]:
    def count_bit(column: Flags, bit: int) -> int:
        return int(np.count_nonzero(column & (bit | TRAINED) == bit))

    return tuple(LabelCounts(count_bit(c, OPEN), count_bit(c, POSITIVE)) for c in flags.T.copy())


def _drop_unused_rows(batch: RowBatch, flags: Flags, config: DataConfig) -> RowBatch:
    lowest_flags = flags.T.copy().min(axis=0)  # A reduction along the short axis is far slower.
    if (is_kept := lowest_flags < OPEN).all():
        return batch
    if (intervals := batch.label_intervals) is not None:
        for pair in config.conditional_labels.items():
            index, condition_index = map(config.label_names.index, pair)
            is_kept |= mark_trained_intervals(intervals[:, index]) & (
                flags[:, condition_index] & OPEN == 0
            )
    open_flags = flags[~is_kept & (lowest_flags < TRAINED)]
    counts = count_labels(open_flags)
    open_rows = OpenRows(len(open_flags), counts[0].positive_count, counts * (len(counts) > 1))
    kept = select_rows(batch, is_kept, batch.skipped_row_count)
    return replace(
        kept,
        excluded_row_count=batch.excluded_row_count + batch.row_count - kept.row_count,
        observations=(*batch.observations, open_rows),
    )


def _copy_flags(batch: RowBatch, label_count: int) -> Flags:
    if batch.label_flags is not None:
        return batch.label_flags.copy()
    flags = np.zeros((batch.row_count, label_count), np.uint8)
    flags[:, 0] = batch.labels > 0
    return flags


def _replace_flags(batch: RowBatch, flags: Flags) -> RowBatch:
    """A label whose sign is unchanged keeps its value, which may be any number."""
    is_positive = flags[:, 0].copy() & POSITIVE != 0
    labels = batch.labels
    if len(rows := np.flatnonzero(is_positive != (labels > 0))):
        labels = labels.copy()
        labels[rows] = is_positive[rows]
    return replace(batch, labels=labels, label_flags=flags)


def _convert_labels(flags: Flags) -> NDArray[np.float32]:
    return (flags & POSITIVE).astype(np.float32)
