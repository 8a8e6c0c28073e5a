"""Makes `RowBatch.positions` relative to a larger part of their file."""

from dataclasses import replace

from scatterfit.core.rows import RowBatch


def shift_positions(batch: RowBatch, offset: int) -> RowBatch:
    """Return `batch` with `offset` added to its positions, if it has any."""
    return batch if batch.positions is None else replace(batch, positions=batch.positions + offset)
