"""Refuses a `data.holdout_fraction` that cannot divide the result of a GROUP BY with the label.

See journal/bugs/holdout-fraction-splits-grouped-counts.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import Fingerprints
from scatterfit.errors import InvalidInputError

MIN_DEVIATION_COUNT = 5
MIN_SEPARATION = 0.1
"""Below this, a group has so many rows of each class that no single one changes its rate."""
MIN_MEAN_COUNT = 3
"""Of the row that a random impression is in. Below this, rows are almost single impressions."""


def measure_separation(fingerprints: Fingerprints, labels: NDArray[np.float32]) -> float:
    """Return the relative excess of rows with equal features whose classes differ, or 0 if it is
    not significant. Independent rows have no excess, and one row for each class gives 1.

    Groups are compared with those of the same row count, whose rates differ only by chance.
    """
    _, indices, sizes = np.unique(fingerprints, return_inverse=True, return_counts=True)
    positives = np.bincount(indices, labels > 0)[sizes > 1]
    sizes = sizes[sizes > 1]
    row_counts = np.bincount(sizes, sizes)[sizes]
    rates = np.bincount(sizes, positives)[sizes] / row_counts
    variances = rates * (1 - rates) * row_counts / (row_counts - 1)
    expected = float((sizes * variances).sum())
    excess = float((positives * (sizes - positives) / (sizes - 1)).sum()) - expected
    deviation = math.sqrt((2 * variances**2 * sizes / (sizes - 1)).sum())
    return excess / expected if excess > MIN_DEVIATION_COUNT * deviation > 0 else 0


def check_row_id_split(rows: RowBatch, fingerprints: Fingerprints) -> None:
    """Raise `InvalidInputError` if a hash of `data.row_id` would separate a group's classes."""
    counts = np.ones(1) if rows.weights is None else rows.weights.astype(np.float64)
    if np.square(counts).sum() < MIN_MEAN_COUNT * counts.sum():
        return
    if measure_separation(fingerprints, rows.labels) >= MIN_SEPARATION:
        raise InvalidInputError(
            "the rows are counts that are grouped by their features and label, and with "
            "data.row_id, data.holdout_fraction would hold out the positive row of a group apart "
            "from its negative row, which makes the model and its metrics wrong. Remove "
            "data.row_id to hold out whole groups, or use data.holdout or data.holdout_range"
        )


def check_single_field_split(rows: RowBatch, fingerprints: Fingerprints, name: str) -> None:
    """Raise `InvalidInputError` if `rows` are grouped by the label and the only field `name`."""
    if measure_separation(fingerprints, rows.labels):
        raise InvalidInputError(
            f"the rows are counts that are grouped by the label and the only feature {name!r}, so "
            "data.holdout_fraction would hold out whole values of that feature, which the model "
            "would then lack. Use data.holdout or data.holdout_range"
        )
