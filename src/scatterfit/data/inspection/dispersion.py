"""Bounds the noise of aggregated rows, with sequential sums and basic IEEE 754 operations."""

import math

import numpy as np

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes, select_rows
from scatterfit.data.fingerprints import compute_fingerprints

ITERATION_COUNT = 8


def measure_dispersion(rows: RowBatch, features: FeatureSpec) -> float:
    """Return Pearson's dispersion of the feature combinations around a model of main effects.

    It is the weight of one impression if the weights are counts. Sums of unequal weights raise it,
    and so do interactions.
    """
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
    prior = weights.min() / 2
    odds = np.full(len(totals), math.fsum(positives) / math.fsum(negatives))
    for values in columns * ITERATION_COUNT:  # Iterative proportional fitting.
        expected_negatives = totals / (1 + odds)
        parts = (positives, expected_negatives * odds, negatives, expected_negatives)
        sums = [np.bincount(values, part) + prior for part in parts]
        odds *= (sums[0] / sums[1] / (sums[2] / sums[3]))[values]
    expected = totals * odds / (1 + odds)
    errors = positives - expected
    return math.fsum(errors * errors * (1 + odds) / expected) / len(totals)
