"""Short blocks of consecutive rows, which are the evidence about the order of an input."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes, concatenate_batches, select_rows
from scatterfit.data.inspection.sampling import RowSample, select_evenly

BLOCK_ROW_COUNT = 128
MAX_BLOCK_COUNT = 128


class RowBlock(NamedTuple):
    """`BLOCK_ROW_COUNT` consecutive rows."""

    file_index: int
    position: float
    """From 0 to 1 in the input."""
    labels: NDArray[np.float32]
    hashes: NDArray[np.uint32]
    """A column for each field of the feature spec, including the lists."""


def cut_blocks(samples: Sequence[RowSample], is_exact: bool) -> list[RowBlock]:
    """Return evenly spaced blocks. Those of a whole input do not depend on its files."""
    if not is_exact:
        long_samples = [sample for sample in samples if sample.rows.row_count >= BLOCK_ROW_COUNT]
        chosen = (long_samples[i] for i in select_evenly(len(long_samples), MAX_BLOCK_COUNT))
        return [_cut_block(s.rows, 0, s.file_index, s.position) for s in chosen]
    rows = concatenate_batches([sample.rows for sample in samples])
    sample_ends = np.cumsum([sample.rows.row_count for sample in samples])
    blocks = []
    for index in select_evenly(rows.row_count // BLOCK_ROW_COUNT, MAX_BLOCK_COUNT):
        start = index * BLOCK_ROW_COUNT
        sample = samples[int(np.searchsorted(sample_ends, start, side="right"))]
        blocks.append(_cut_block(rows, start, sample.file_index, start / rows.row_count))
    return blocks


def _cut_block(rows: RowBatch, start: int, file_index: int, position: float) -> RowBlock:
    block = select_rows(rows, slice(start, start + BLOCK_ROW_COUNT))
    return RowBlock(file_index, position, block.labels, compute_field_hashes(block))
