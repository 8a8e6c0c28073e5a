"""Minibatches that do not depend on how the data layer divides the rows."""

from collections.abc import Iterable, Iterator

from scatterfit.core.advances import report_advance
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows


def iterate_minibatches(batches: Iterable[RowBatch], size: int) -> Iterator[RowBatch]:
    """Yield `size` rows at a time, and append the remainder to the last minibatch.

    A minibatch of a few rows would be a noisy step, and batch normalization rejects a single row.
    """
    pending: RowBatch | None = None
    for batch in batches:
        pending = batch if pending is None else concatenate_batches([pending, batch])
        end = max(0, pending.row_count // size - 1) * size
        for start in range(0, end, size):
            yield select_rows(pending, slice(start, start + size))
            report_advance()
        pending = select_rows(pending, slice(end, None))
    if pending is not None and pending.row_count:
        yield pending
