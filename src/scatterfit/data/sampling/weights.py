"""What training needs to know about the distribution of the row weights."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Floats

HIGH_WEIGHT_QUANTILE = 0.9


class WeightProfile(NamedTuple):
    """`InputSummary` describes these values."""

    unit_weight: float = 1.0
    high_weight: float = 1.0
    class_weight_ratio: float = 1.0


def profile_weights(
    labels: Floats, weights: Floats, scales: NDArray[np.float64] | float = 1.0
) -> WeightProfile:
    """Return the profile of a sample of rows, each of which stands for `scales` rows.

    A gradient has the variance `weight**2 * error**2` and the curvature `weight * error**2`.
    These are equal for unweighted rows, and `unit_weight` makes their sums equal. If the
    negative rows are downsampled, it is close to the weight of a positive row.
    """
    order = np.argsort(weights, kind="stable")
    values = weights[order].astype(np.float64)
    counts = np.broadcast_to(scales, len(order))[order]
    masses = counts * values
    totals = np.cumsum(masses)
    if not values.any():
        return WeightProfile()
    errors = labels[order].astype(np.float64) - math.fsum(masses * labels[order]) / totals[-1]
    curvatures = masses * errors * errors
    if not curvatures.any():  # All labels of the sample are equal.
        curvatures = masses
    return WeightProfile(
        unit_weight=math.fsum(values * curvatures) / math.fsum(curvatures),
        high_weight=float(values[np.searchsorted(totals, HIGH_WEIGHT_QUANTILE * totals[-1])]),
        class_weight_ratio=_compute_class_weight_ratio(labels[order] > 0, values, counts),
    )


def _compute_class_weight_ratio(
    is_positive: NDArray[np.bool_], weights: NDArray[np.float64], counts: NDArray[np.float64]
) -> float:
    classes = [rows & (weights > 0) for rows in (is_positive, ~is_positive)]
    if not all(rows.any() for rows in classes):
        return 1.0
    means = [math.fsum((counts * weights)[rows]) / math.fsum(counts[rows]) for rows in classes]
    return means[0] / means[1]
