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
    return RowBatch(
        batch.labels[rows],
        np.ascontiguousarray(batch.hashes[rows]),
        None if batch.numeric_values is None else batch.numeric_values[rows],
        skipped_row_count,
    )


def concatenate_batches(batches: Sequence[RowBatch]) -> RowBatch:
    """Return the rows of one or more batches with the same columns as one batch."""
    if len(batches) == 1:
        return batches[0]
    values = [batch.numeric_values for batch in batches if batch.numeric_values is not None]
    return RowBatch(
        np.concatenate([batch.labels for batch in batches]),
        np.concatenate([batch.hashes for batch in batches]),
        np.concatenate(values) if values else None,
        sum(batch.skipped_row_count for batch in batches),
    )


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
