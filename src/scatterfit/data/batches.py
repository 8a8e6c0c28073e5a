"""Every operation that handles all columns of a `RowBatch`. A new column is added to each.

A record, in which staged parts store a row, is the label (float32), the hashes (uint32) and any
numeric values (float32), little-endian. Its size is `Columns.record_size`.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import Columns, RowBatch

RowSelection = slice | NDArray[np.integer[Any]] | NDArray[np.bool_]
"""A range of rows, row indices in any order, or a mask."""

_ROW_ARRAY_NAMES = (
    "labels",
    "hashes",
    "numeric_values",
    "weights",
    "list_lengths",
    "segment_hashes",
    "segment_indices",
)
"""The arrays of a batch whose first axis is the row."""


def build_batch(
    columns: Columns,
    labels: NDArray[np.float32],
    hashes: NDArray[np.uint32],
    numeric_values: NDArray[np.float32],
) -> RowBatch:
    """Return a batch of these arrays, without those that `columns.options` does not ask for."""
    return RowBatch(labels, hashes, numeric_values if columns.options.has_numeric_values else None)


def create_empty_batch(columns: Columns) -> RowBatch:
    """Return a batch without rows."""
    return decode_records([np.empty((0, columns.record_size // 4), np.uint32)], columns)


def select_rows(batch: RowBatch, rows: RowSelection, skipped_row_count: int = 0) -> RowBatch:
    """Return some rows of `batch` in C order. A slice of a batch in C order is not copied.

    The count of skipped rows is not inherited, because exactly one batch must carry it.
    """
    selected: dict[str, Any] = {
        name: np.ascontiguousarray(array[rows])
        for name in _ROW_ARRAY_NAMES
        if (array := getattr(batch, name)) is not None
    }
    if batch.list_hashes is not None:
        selected["list_hashes"] = batch.list_hashes[_select_list_values(batch, rows)]
    return RowBatch(**selected, skipped_row_count=skipped_row_count)


def compute_list_offsets(batch: RowBatch) -> NDArray[np.int64]:
    """Return where the values of each row start in `list_hashes`, and where the last ones end."""
    assert batch.list_lengths is not None
    offsets = np.zeros(batch.row_count + 1, np.int64)
    np.cumsum(batch.list_lengths.sum(axis=1), out=offsets[1:])
    return offsets


def _select_list_values(batch: RowBatch, rows: RowSelection) -> slice | NDArray[np.int64]:
    offsets = compute_list_offsets(batch)
    if isinstance(rows, slice) and rows.step is None:
        start, stop, _ = rows.indices(batch.row_count)
        return slice(offsets[start], offsets[stop])
    starts = offsets[:-1][rows]
    counts = offsets[1:][rows] - starts
    shifts = np.repeat(starts - (np.cumsum(counts) - counts), counts)
    indices: NDArray[np.int64] = shifts + np.arange(len(shifts))
    return indices


def concatenate_batches(batches: Sequence[RowBatch]) -> RowBatch:
    """Return the rows of one or more batches with the same columns as one batch."""
    if len(batches) == 1:
        return batches[0]
    arrays: dict[str, Any] = {
        name: np.concatenate([getattr(batch, name) for batch in batches])
        for name in (*_ROW_ARRAY_NAMES, "list_hashes")
        if getattr(batches[0], name) is not None
    }
    return RowBatch(**arrays, skipped_row_count=sum(batch.skipped_row_count for batch in batches))


def collect_batches(batches: Sequence[RowBatch], columns: Columns) -> RowBatch:
    """Like `concatenate_batches`, for a sequence that may be empty."""
    return concatenate_batches(batches) if batches else create_empty_batch(columns)


def encode_records(batch: RowBatch) -> NDArray[np.uint32]:
    """Return one record per row."""
    values = () if batch.numeric_values is None else (batch.numeric_values.view(np.uint32),)
    return np.column_stack((batch.labels.view(np.uint32), batch.hashes, *values))


def get_record_labels(records: NDArray[np.uint32]) -> NDArray[np.float32]:
    """Return a view of the label of each record."""
    return records[:, 0].view(np.float32)


def decode_records(blocks: Sequence[NDArray[np.uint32]], columns: Columns) -> RowBatch:
    """Return the rows of one or more blocks of records, with one copy of each value."""
    hash_end = 1 + columns.field_count
    return build_batch(
        columns,
        np.concatenate([get_record_labels(records) for records in blocks]),
        np.concatenate([records[:, 1:hash_end] for records in blocks]),
        np.concatenate([records[:, hash_end:] for records in blocks]).view(np.float32),
    )
