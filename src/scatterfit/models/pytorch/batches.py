"""Minibatches that do not depend on how the data layer divides the rows."""

from collections.abc import Iterable, Iterator

import numpy as np

from scatterfit.core.rows import RowBatch


def iterate_minibatches(batches: Iterable[RowBatch], size: int) -> Iterator[RowBatch]:
    """Yield `size` rows at a time, and append the remainder to the last minibatch.

    A minibatch of a few rows would be a noisy step, and batch normalization rejects a single row.
    """
    pending: RowBatch | None = None
    for batch in batches:
        pending = batch if pending is None else _concatenate_rows(pending, batch)
        end = max(0, len(pending.labels) // size - 1) * size
        for start in range(0, end, size):
            yield _select_rows(pending, slice(start, start + size))
        pending = _select_rows(pending, slice(end, None))
    if pending is not None and len(pending.labels):
        yield pending


def _select_rows(batch: RowBatch, rows: slice) -> RowBatch:
    values = None if batch.numeric_values is None else batch.numeric_values[rows]
    return RowBatch(batch.labels[rows], batch.hashes[rows], values)


def _concatenate_rows(*batches: RowBatch) -> RowBatch:
    values = [batch.numeric_values for batch in batches if batch.numeric_values is not None]
    return RowBatch(
        np.concatenate([batch.labels for batch in batches]),
        np.concatenate([batch.hashes for batch in batches]),
        np.concatenate(values) if values else None,
    )
