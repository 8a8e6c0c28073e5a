"""Bounds the list values of hashed rows, which a cross can make far larger than their input."""

from dataclasses import replace

import numpy as np

from scatterfit.core.rows import RowBatch


def sample_list_values(batch: RowBatch, max_length: int) -> RowBatch:
    """Return `batch` with at most `max_length` evenly spaced values of each list."""
    if batch.list_lengths is None or batch.list_hashes is None:
        return batch
    lengths = batch.list_lengths.ravel().astype(np.int64)
    counts = np.minimum(lengths, max_length)
    lists = np.arange(len(counts)).repeat(counts)
    ranks = np.arange(len(lists)) - (counts.cumsum() - counts)[lists]
    indices = (lengths.cumsum() - lengths)[lists] + ranks * lengths[lists] // counts[lists]
    sampled_lengths = np.minimum(batch.list_lengths, max_length)
    return replace(batch, list_lengths=sampled_lengths, list_hashes=batch.list_hashes[indices])
