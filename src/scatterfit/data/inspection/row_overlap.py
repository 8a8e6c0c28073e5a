"""How far the rows of an input move the same parameters, which the merge rules must allow for."""

import math

import numpy as np

from scatterfit.core.rows import RowBatch, RowOverlap
from scatterfit.data.features.profiles import list_field_hashes


def measure_overlap(rows: RowBatch) -> RowOverlap:
    """Measure one or more sampled rows. The counts are integers, so every CPU agrees."""
    shares = []
    for hashes in list_field_hashes(rows):
        counts = np.unique(hashes, return_counts=True)[1]
        shares.append(int(counts @ (counts - 1)) / max(len(hashes) * (rows.row_count - 1), 1))
    variance = 0.0
    if rows.list_lengths is not None:
        lengths = rows.list_lengths.sum(axis=1, dtype=np.int64)
        variance = int(lengths @ lengths) * rows.row_count - int(lengths.sum()) ** 2
        variance /= rows.row_count**2
    return RowOverlap(math.fsum(shares), variance)
