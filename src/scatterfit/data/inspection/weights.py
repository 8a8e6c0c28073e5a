"""What the sampled weights refuse. See journal/weight-kinds.md."""

import math

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.fingerprints import compute_fingerprints
from scatterfit.data.profile.weights import WeightCounter, check_dominance
from scatterfit.errors import InvalidInputError

MIN_DISTINCT_COUNT = 8
"""Sampling rates and the two weights of a soft label have fewer distinct values or ratios."""
MAX_COUNT = 2**53
MIN_CLASS_RATIO = 1.5


def check_weights(train: Dataset, rows: RowBatch) -> None:
    """Raise `InvalidInputError` if the sampled `rows` show that their weights cannot be used."""
    config = train.config
    if rows.weights is None:
        return
    is_open = config.weight_kind is None and not train.options.has_real_labels
    if is_open and _is_aggregated(rows, train.columns.features):
        raise InvalidInputError(
            f"the rows are grouped by their features and label, so the meaning of data.weight "
            f'({config.weight!r}) decides how they are trained; set data.weight_kind = "count" if '
            'it counts impressions, or "importance" if it is a sampling weight or a sum of those'
        )
    if train.is_exact:  # Otherwise the tasks decide, since a sample misses the heaviest rows.
        counter = WeightCounter()
        counter.add_rows(rows)
        check_dominance(counter.get_value(), config)


def _is_aggregated(rows: RowBatch, features: FeatureSpec) -> bool:
    assert rows.weights is not None
    if (rows.weights % 1).any() or rows.weights.max() > MAX_COUNT:
        return False
    weights = rows.weights.astype(np.int64)
    return _has_class_counts(weights, rows.labels > 0) or _has_paired_counts(
        weights, rows, features
    )


def _has_class_counts(weights: NDArray[np.int64], is_positive: NDArray[np.bool_]) -> bool:
    """A group has fewer clicks than other rows. A sampling rate would be a common factor."""
    positives, negatives = weights[is_positive], weights[~is_positive]
    return bool(
        min(len(np.unique(positives)), len(np.unique(negatives))) >= MIN_DISTINCT_COUNT
        and np.gcd.reduce(negatives) == 1
        and math.fsum(negatives) / len(negatives)
        > MIN_CLASS_RATIO * math.fsum(positives) / len(positives)
    )


def _has_paired_counts(weights: NDArray[np.int64], rows: RowBatch, features: FeatureSpec) -> bool:
    """Return whether most weight is in combinations of features with one row for each label."""
    if len(np.unique(weights)) < MIN_DISTINCT_COUNT:
        return False
    groups = np.unique(compute_fingerprints(rows, features), return_inverse=True)[1]
    totals = np.bincount(groups, weights)
    is_pair = (np.bincount(groups) == 2) & (np.bincount(groups, rows.labels) == 1)
    positives = np.bincount(groups, weights * rows.labels)
    shares = np.minimum(positives, totals - positives) / totals.clip(1)
    distinct_count = min(len(np.unique(values[is_pair])) for values in (totals, shares))
    return (
        2 * math.fsum(totals[is_pair]) > math.fsum(totals) and distinct_count >= MIN_DISTINCT_COUNT
    )
