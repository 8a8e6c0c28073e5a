"""The weights of rows, as training and its statistics use them."""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import LOSS_SCALE, MAX_RELATIVE_WEIGHT, Statistics
from scatterfit.kernels.arrays import Floats


def compute_relative_weights(batch: RowBatch, unit_weight: float) -> Floats:
    """Return each row's weight in units of `InputSummary.unit_weight`, or 1 without weights."""
    if batch.weights is None:
        return np.ones(batch.row_count, np.float32)
    weights = batch.weights.astype(np.float64) / unit_weight
    return np.minimum(weights, MAX_RELATIVE_WEIGHT).astype(np.float32)


def count_rows(labels: Floats, relative_weights: Floats | None) -> Statistics:
    """Return the counts and the weight sums of rows. None gives each row the weight 1."""
    is_positive = labels > 0
    positive_count = int(np.count_nonzero(is_positive))
    if relative_weights is None:
        return Statistics(len(labels), positive_count)
    excesses = np.rint(relative_weights * np.float32(LOSS_SCALE)).astype(np.int64) - LOSS_SCALE
    return Statistics(
        row_count=len(labels),
        positive_count=positive_count,
        weight_excess=int(excesses.sum()),
        positive_excess=int(excesses[is_positive].sum()),
    )
