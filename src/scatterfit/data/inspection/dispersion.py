"""Bounds the noise of aggregated rows, with sequential sums and basic IEEE 754 operations."""

import math
from typing import NamedTuple

import numpy as np

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes, select_rows
from scatterfit.data.fingerprints import compute_fingerprints

ITERATION_COUNT = 8
MIN_COMBINATIONS_PER_VALUE = 4
"""The main effect of a field with fewer, such as an identifier, would fit the noise too."""


class Dispersion(NamedTuple):
    """The squared error of the feature combinations over their binomial variance.

    It is the weight of one impression if the weights are counts. Sums of unequal weights raise it,
    and so do interactions.
    """

    mean: float
    """The mean of the ratios, which a few large combinations hardly affect."""
    pooled: float
    """The ratio of the sums, which includes all the noise of rare, large weights."""


def measure_dispersion(rows: RowBatch, features: FeatureSpec) -> Dispersion:
    """Return the dispersion around a logistic model of main effects."""
    assert rows.weights is not None
    indices = np.flatnonzero(rows.weights)
    weights = rows.weights[indices].astype(np.float64)
    rows = select_rows(rows, indices)
    fingerprints = compute_fingerprints(rows, features)
    _, first_rows, combinations = np.unique(fingerprints, return_index=True, return_inverse=True)
    positives = np.bincount(combinations, weights * (rows.labels > 0))
    negatives = np.bincount(combinations, weights * (rows.labels <= 0))
    totals = positives + negatives
    columns = [
        np.unique(hashes, return_inverse=True)[1]
        for field, hashes in zip(
            features.fields, compute_field_hashes(rows)[first_rows].T, strict=True
        )
        if not field.members
    ]
    max_value_count = len(totals) // MIN_COMBINATIONS_PER_VALUE
    columns = [values for values in columns if values.max() < max_value_count]
    prior = weights.min() / 2
    odds = np.full(len(totals), math.fsum(positives) / math.fsum(negatives))
    for values in columns * ITERATION_COUNT:  # Iterative proportional fitting.
        expected_negatives = totals / (1 + odds)
        parts = (positives, expected_negatives * odds, negatives, expected_negatives)
        sums = [np.bincount(values, part) + prior for part in parts]
        odds *= (sums[0] / sums[1] / (sums[2] / sums[3]))[values]
    expected = totals * odds / (1 + odds)
    squares = (positives - expected) * (positives - expected)
    variances = expected / (1 + odds)
    mean = math.fsum(squares / variances) / len(totals)
    return Dispersion(mean, math.fsum(squares) / math.fsum(variances))
