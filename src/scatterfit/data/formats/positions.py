"""Makes `RowBatch.positions` relative to a larger part of their file, or to the whole input."""

from dataclasses import replace

from scatterfit.core.rows import RowBatch

FILE_POSITION_STRIDE = 0x278DDE6E5FD29F05
"""The golden ratio's share of 2**62, whose multiples stay far apart for any number of files."""


def get_file_position(file_index: int) -> int:
    """Return the offset that makes the positions of one file differ from those of the others."""
    return file_index * FILE_POSITION_STRIDE % 2**62


def shift_positions(batch: RowBatch, offset: int) -> RowBatch:
    """Return `batch` with `offset` added to its positions, if it has any."""
    return batch if batch.positions is None else replace(batch, positions=batch.positions + offset)
