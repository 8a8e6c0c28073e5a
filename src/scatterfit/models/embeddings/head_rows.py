"""Each head has its own hash buckets, which are spread over the one table. See journal/heads.md."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.labels.flags import split_heads

HEAD_MULTIPLIER = 0x9E3779B1
"""Odd, so a product with it permutes the hashes. Exports depend on this value."""


def remix_hashes(batch: RowBatch) -> RowBatch:
    """Return `batch` with the hashes that select the hash buckets of `batch.label_index`."""
    if not batch.label_index:
        return batch
    index = batch.label_index
    list_hashes = None if batch.list_hashes is None else remix_array(batch.list_hashes, index)
    return replace(batch, hashes=remix_array(batch.hashes, index), list_hashes=list_hashes)


def remix_array(hashes: NDArray[np.uint32], label_index: int) -> NDArray[np.uint32]:
    """Return a copy of `hashes` that selects the hash buckets of `label_index`."""
    return hashes * np.uint32(pow(HEAD_MULTIPLIER, label_index, 2**32))


def iterate_table_batches(batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
    """Yield the rows of each head of each batch, with the hashes of that head."""
    return map(remix_hashes, split_heads(batches))


def get_tensor_prefix(label_index: int) -> str:
    """Return what precedes the names of a head's dense tensors in an export."""
    return f"heads.{label_index}." if label_index else ""
