"""Every operation that handles all columns of a `RowBatch`. A new column is added to each."""

from collections import ChainMap
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import Columns, RowBatch

RowSelection = slice | NDArray[np.integer[Any]] | NDArray[np.bool_]
"""A range of rows, row indices in any order, or a mask."""

_ROW_ARRAY_NAMES = (
    "labels",
    "label_flags",
    "label_intervals",
    "hashes",
    "numeric_values",
    "weights",
    "times",
    "list_lengths",
    "vector_values",
    "segment_hashes",
    "segment_indices",
    "has_members",
    "split_hashes",
    "value_hashes",
    "positions",
    "negative_rates",
    "row_indices",
    "row_keys",
    "time_ranks",
    "lookup_flags",
    "lookup_keys",
    "input_indices",
    "column_indices",
)
"""The arrays of a batch whose first axis is the row."""


def create_empty_batch(columns: Columns) -> RowBatch:
    """Return a batch without rows."""

    def create_array(dtype: type[np.generic], *shape: int) -> NDArray[Any]:
        return np.empty((0, *shape), dtype)

    label_count = columns.label_count
    list_count = columns.list_count
    segment_count = columns.segment_count
    member_count = len(columns.features.cross_only_names)
    has_values = columns.options.has_numeric_values
    has_vectors = bool(columns.features.vector_fields)
    return RowBatch(
        labels=create_array(np.float32),
        label_flags=create_array(np.uint8, label_count) if label_count > 1 else None,
        hashes=create_array(np.uint32, columns.field_count),
        numeric_values=create_array(np.float32, columns.value_count) if has_values else None,
        weights=create_array(np.float32) if columns.has_weights else None,
        times=create_array(np.float64) if columns.has_times else None,
        list_lengths=create_array(np.int32, list_count) if list_count else None,
        list_hashes=create_array(np.uint32) if list_count else None,
        vector_values=create_array(np.float32, columns.dimension_count) if has_vectors else None,
        segment_hashes=create_array(np.uint32, segment_count) if segment_count else None,
        has_members=create_array(np.bool_, member_count) if member_count else None,
    )


def assemble_hashes(batch: RowBatch) -> RowBatch:
    """Return `batch` with `hashes` instead of `hash_columns`."""
    if batch.hash_columns is None or batch.column_indices is None:
        return batch
    from scatterfit.data.hash_columns import assemble_rows  # Loads Numba.

    hashes = assemble_rows(batch.hash_columns, batch.column_indices)
    return replace(batch, hashes=hashes, hash_columns=None, column_indices=None)


def select_fields(batch: RowBatch, field_indices: Sequence[int]) -> NDArray[np.uint32]:
    """Return the hashes of some scalar fields, by row and field in C order."""
    if batch.hash_columns is None or not field_indices:
        return batch.hashes.take(np.array(field_indices, np.intp), axis=1)
    columns = tuple(batch.hash_columns[index] for index in field_indices)
    return assemble_hashes(replace(batch, hash_columns=columns)).hashes


def map_field(
    batch: RowBatch,
    field_index: int,
    function: Callable[[NDArray[np.uint32]], NDArray[np.float32]],
) -> NDArray[np.float32]:
    """Return an elementwise `function` of one field's hashes. It gets a dictionary only once."""
    column = batch.hash_columns[field_index] if batch.hash_columns else None
    if column is None or column.hash_integers:
        return function(select_fields(batch, [field_index])[:, 0])
    from scatterfit.data.hash_columns import look_up_hashes  # Loads Numba.

    assert batch.column_indices is not None
    bits = np.empty(batch.row_count, np.uint32)
    entries = function(column.entries).view(np.uint32)
    look_up_hashes(column._replace(entries=entries), batch.column_indices, bits)
    return bits.view(np.float32)


def compute_field_hashes(batch: RowBatch) -> NDArray[np.uint32]:
    """Return `hashes` with a further column for each list field: the sum of the list's hashes."""
    return append_list_sums(assemble_hashes(batch).hashes, batch)


def append_list_sums(hashes: NDArray[np.uint32], batch: RowBatch) -> NDArray[np.uint32]:
    """Like `compute_field_hashes`, with any `hashes` as the first columns."""
    if batch.list_lengths is None or batch.list_hashes is None:
        return hashes
    totals = np.zeros(len(batch.list_hashes) + 1, np.uint32)
    np.cumsum(batch.list_hashes, out=totals[1:], dtype=np.uint32)
    ends = np.cumsum(batch.list_lengths).reshape(batch.list_lengths.shape)
    return np.column_stack((hashes, totals[ends] - totals[ends - batch.list_lengths]))


def select_rows(batch: RowBatch, rows: RowSelection, skipped_row_count: int = 0) -> RowBatch:
    """Return some rows of `batch` in C order. A slice of a batch in C order is not copied.

    Counts of dropped rows and observations are not inherited: exactly one batch must carry them.
    """
    if isinstance(rows, np.ndarray) and rows.dtype == np.bool_:
        rows = np.flatnonzero(rows)
    selected: dict[str, Any] = {
        name: _select_array_rows(array, rows)
        for name in _ROW_ARRAY_NAMES
        if (array := getattr(batch, name)) is not None
    }
    if batch.list_hashes is not None:
        selected["list_hashes"] = batch.list_hashes[_select_list_values(batch, rows)]
    selected["hash_columns"] = batch.hash_columns
    selected["vector_dimensions"] = batch.vector_dimensions
    selected["segment_names"] = batch.segment_names
    selected["value_samples"] = batch.value_samples
    return RowBatch(**selected, skipped_row_count=skipped_row_count, label_index=batch.label_index)


def count_dropped_rows(batch: RowBatch, source: RowBatch) -> RowBatch:
    """Return `batch` with the counts of dropped rows and the observations of `source`."""
    return replace(
        batch,
        skipped_row_count=source.skipped_row_count,
        excluded_row_count=source.excluded_row_count,
        observations=source.observations,
    )


def _select_array_rows(array: NDArray[Any], rows: RowSelection) -> NDArray[Any]:
    if isinstance(rows, slice):
        return np.ascontiguousarray(array[rows])
    if 0 in array.shape[1:]:  # `take` needs five times as long for an empty row as for a number.
        return np.empty((len(rows), *array.shape[1:]), array.dtype)
    return array.take(rows, 0)  # This copies a short row several times faster than an index.


def _select_list_values(batch: RowBatch, rows: RowSelection) -> slice | NDArray[np.int64]:
    assert batch.list_lengths is not None
    if isinstance(rows, slice) and rows.step in (None, 1):
        start = int(batch.list_lengths[: rows.start or 0].sum())
        return slice(start, start + int(batch.list_lengths[rows].sum()))
    row_lengths = batch.list_lengths.sum(axis=1)
    counts = row_lengths[rows]
    indices: NDArray[np.int64] = np.repeat(np.cumsum(row_lengths)[rows] - np.cumsum(counts), counts)
    indices += np.arange(len(indices))
    return indices


def concatenate_batches(batches: Sequence[RowBatch]) -> RowBatch:
    """Return the rows of one or more batches with the same columns as one batch."""
    if len(batches) == 1:
        return batches[0]
    # A batch without rows lacks the arrays that are added after parsing, such as `split_hashes`.
    parts = [batch for batch in batches if batch.row_count] or batches[:1]
    parts = list(map(assemble_hashes, parts))
    arrays: dict[str, Any] = {
        name: np.concatenate([getattr(batch, name) for batch in parts])
        for name in (*_ROW_ARRAY_NAMES, "list_hashes")
        if getattr(parts[0], name) is not None
    }
    if names := [batch.segment_names for batch in batches if batch.segment_names]:
        arrays["segment_names"] = dict(ChainMap(*names))
    return RowBatch(
        **arrays,
        label_index=parts[0].label_index,
        value_samples=tuple(sample for batch in batches for sample in batch.value_samples),
        observations=tuple(item for batch in batches for item in batch.observations),
        skipped_row_count=sum(batch.skipped_row_count for batch in batches),
        excluded_row_count=sum(batch.excluded_row_count for batch in batches),
    )


def collect_batches(batches: Sequence[RowBatch], columns: Columns) -> RowBatch:
    """Like `concatenate_batches`, for a sequence that may be empty."""
    return concatenate_batches(batches) if batches else create_empty_batch(columns)
