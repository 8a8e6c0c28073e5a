"""Seeded permutations of blocks and of rows.

`RandomState` is the generator whose output NumPy guarantees never to change.
"""

from array import array
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.dataset import Dataset

BLOCK_SIZE = 256 << 10
"""The bytes of text in a block of a large input, which takes one request."""
MIN_BLOCK_COUNT = 4096
"""Of the whole input, so that the contributions of a modest one still have several blocks each."""
INTERLEAVED_BLOCK_ROW_COUNT = 128
"""If labels are interleaved too, a block gives its campaign rows of one label only. The model
overreacts to more of them: see journal/input-order.md."""
STRATUM_ORDER = tuple(int(f"{index:05b}"[::-1], 2) for index in range(32))
"""Bit reversal, in which any few consecutive strata are far apart."""
LEGACY_BLOCK_SIZE = 512 << 10
LEGACY_MIN_BLOCK_COUNT = 1024


def count_blocks(dataset: Dataset) -> int:
    """Return the approximate number of shuffled blocks in all periods, or 0 if there are none."""
    if dataset.is_resident or not dataset.order.shuffles_blocks:
        return 0
    block_size = BLOCK_SIZE
    if dataset.order.interleaves_labels:
        block_size = INTERLEAVED_BLOCK_ROW_COUNT * dataset.row_size
    return max(MIN_BLOCK_COUNT, dataset.summary.row_count * dataset.row_size // block_size)


def shuffle_blocks(block_count: int, seeds: Sequence[int]) -> Sequence[int]:
    """Return a permutation of about `block_count` blocks, and of at least one for each stratum.

    The blocks come from consecutive strata in turn, so that every stretch of the permutation is a
    stratified sample. Within a stratum they are random, which no periodic input can alias with.
    """
    stratum_size = max(1, block_count // len(STRATUM_ORDER))
    generator = _create_generator(seeds)
    strata = [index * stratum_size + generator.permutation(stratum_size) for index in STRATUM_ORDER]
    return array("I", np.column_stack(strata).astype(np.uint32).tobytes())


def shuffle_legacy_blocks(input_size: int, seed: int) -> list[int]:
    """Return the block permutation of a stored run that has `Dataset.shuffle_seed`."""
    block_count = max(LEGACY_MIN_BLOCK_COUNT, input_size // LEGACY_BLOCK_SIZE)
    order: list[int] = np.random.RandomState(seed).permutation(block_count).tolist()
    return order


def shuffle_rows(batch: RowBatch, seeds: Sequence[int]) -> RowBatch:
    """Return the rows of `batch` in an order that depends only on `seeds` and the row count."""
    order = _create_generator(seeds).permutation(batch.row_count)
    return select_rows(batch, order, batch.skipped_row_count)


class ShuffledRows:
    """All rows of an input, permuted within each period."""

    def __init__(self, batch: RowBatch, period_row_counts: Sequence[int], seed: int) -> None:
        self._batch = batch
        self._order = np.arange(batch.row_count, dtype=np.uint32)
        generator = _create_generator([seed])
        for start, end in pairwise([0, *accumulate(period_row_counts)]):
            generator.shuffle(self._order[start:end])

    def read_rows(self, start: int, end: int) -> RowBatch:
        """Return the rows `start` to `end`. The first range reports the skipped rows."""
        skipped_row_count = 0 if start else self._batch.skipped_row_count
        return select_rows(self._batch, self._order[start:end], skipped_row_count)


def _create_generator(seeds: Sequence[int]) -> np.random.RandomState:
    return np.random.RandomState([seed % 2**32 for seed in seeds])
