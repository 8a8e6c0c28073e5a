"""Minibatches that do not depend on how the data layer divides the rows."""

from collections.abc import Iterable, Iterator

import numpy as np

from scatterfit.core.advances import report_advance
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.list_limits import sample_list_values


def iterate_minibatches(batches: Iterable[RowBatch], size: int) -> Iterator[RowBatch]:
    """Yield `size` rows at a time, and append the remainder to the last minibatch.

    A minibatch of a few rows would be a noisy step, and batch normalization rejects a single row.
    """
    previous = None
    for block in _iterate_blocks(batches, size):
        if previous is not None and block.row_count < size:
            block = concatenate_batches([previous, block])
        elif previous is not None:
            yield previous
            report_advance()
        previous = block
    if previous is not None:
        yield previous


def iterate_padded_blocks(batches: Iterable[RowBatch], size: int) -> Iterator[tuple[RowBatch, int]]:
    """Yield exactly `size` rows at a time, with the number of those that are not padding."""
    for block in _iterate_blocks(batches, size):
        row_count = block.row_count
        if row_count < size:
            padding = select_rows(
                sample_list_values(select_rows(block, slice(0, 1)), 1),
                np.zeros(size - row_count, np.int64),
            )
            block = concatenate_batches([block, padding])
        yield block, row_count


def _iterate_blocks(batches: Iterable[RowBatch], size: int) -> Iterator[RowBatch]:
    """Yield `size` rows at a time, and then any others. Only a block of two batches is a copy."""
    parts: list[RowBatch] = []
    missing_count = size
    for batch in batches:
        start = 0
        while count := min(missing_count, batch.row_count - start):
            parts.append(select_rows(batch, slice(start, start + count)))
            start += count
            missing_count -= count
            if not missing_count:
                yield concatenate_batches(parts)
                parts = []
                missing_count = size
    if parts:
        yield concatenate_batches(parts)
