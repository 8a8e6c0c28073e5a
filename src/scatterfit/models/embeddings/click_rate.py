"""Estimates the click rate at the end of the input from the noisy rates of the rounds.

The log odds are taken to be a random walk along the input. One Kalman filter runs for each
candidate variance of that walk, and the filters are averaged by how well they predicted the rounds.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.core.statistics import Statistics, sum_statistics

DRIFT_VARIANCES = (0.0, 0.004, 0.03, 0.24)
"""Of the change in the log odds over the whole input."""
PRIOR_WEIGHTS = (9.0, 1.0, 1.0, 1.0)
DEGREES_OF_FREEDOM = 15
"""Of the Student's t likelihood, whose power of 8 needs no `exp`."""
HALF_STATIONARY_RATIO = 150.0
"""The drift variance, in units of the input's sampling variance, at a stationarity of 0.5."""


class ClickRateEstimate(NamedTuple):
    rate: float
    stationarity: float
    """1 if the rate is constant, and toward 0 as its drift outgrows the sampling noise."""


def estimate_click_rate(
    history: Sequence[Statistics], positions: Sequence[float]
) -> ClickRateEstimate | None:
    """Return the estimate for the last round, or None if all labels are equal.

    `positions` has the mean position of each round's rows in the input, from 0 to 1.
    """
    totals = sum_statistics(history)
    if not 0 < totals.positive_weight_sum < totals.weight_sum:
        return None
    rate = totals.positive_weight_sum / totals.weight_sum
    curvature = rate * (1 - rate)
    count = len(DRIFT_VARIANCES)
    weights = list(PRIOR_WEIGHTS)
    means = [0.0] * count
    variances = [1.0] * count
    previous_position = positions[0]
    for part, position in zip(history, positions, strict=False):
        if part.weight_sum == 0:
            continue
        observation = (part.positive_weight_sum / part.weight_sum - rate) / curvature
        for index, drift_variance in enumerate(DRIFT_VARIANCES):
            variance = variances[index] + drift_variance * abs(position - previous_position)
            error = observation - means[index]
            error_variance = variance + 1 / (curvature * part.weight_sum)
            weights[index] *= compute_likelihood(error, error_variance)
            means[index] += variance / error_variance * error
            variances[index] = variance - variance * variance / error_variance
        previous_position = position
        total = math.fsum(weights)
        weights = [weight / total for weight in weights]
    shift = math.fsum(weight * mean for weight, mean in zip(weights, means, strict=True))
    stationarity = math.fsum(
        weight / (1 + drift_variance * curvature * totals.weight_sum / HALF_STATIONARY_RATIO)
        for weight, drift_variance in zip(weights, DRIFT_VARIANCES, strict=True)
    )
    return ClickRateEstimate(rate + curvature * shift, stationarity)


def compute_likelihood(error: float, variance: float) -> float:
    """Return the density of `error` up to a constant factor."""
    ratio = 1 + error * error / (DEGREES_OF_FREEDOM * variance)
    return 1 / (math.sqrt(variance) * math.prod([ratio] * ((DEGREES_OF_FREEDOM + 1) // 2)))
