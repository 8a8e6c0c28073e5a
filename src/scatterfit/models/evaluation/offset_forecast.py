"""Forecasts the offset of a day from noisy earlier ones. See journal/chains-on-raw-streams.md.

An offset is taken to be the sum of a weekday's effect, a random walk and an independent effect. One
Gaussian process runs for each combination of their variances, and the forecasts are averaged by how
well each process has predicted the days. Only basic IEEE 754 operations are used.
"""

import math
from collections.abc import Mapping
from itertools import product
from typing import NamedTuple

import numpy as np

from scatterfit.models.embeddings.click_rate import compute_likelihood
from scatterfit.models.evaluation.cells import Reals

WEEKDAY_PRIOR = {0.015: 2, 0.05: 4, 0.15: 2, 0.4: 1}
WALK_PRIOR = {0.005: 20, 0.03: 4, 0.12: 1}
INDEPENDENT_PRIOR = {0.005: 20, 0.1: 1}
"""The prior weight of each standard deviation, in logits."""
SPURIOUS_FRACTIONS = (0.0, 0.5, 1.0)
"""The share of the model's own differences between weekdays that the labels do not have."""
MEAN_VARIANCE = 100.0


class DayOffset(NamedTuple):
    """The offset with which the run's model fits the labels of one day."""

    offset: float
    variance: float
    log_odds: float
    """Of the day's positive rate."""


def forecast_offset(offsets: Mapping[int, DayOffset], day: int) -> float:
    """Return the expected offset of `day`. `offsets` is by day, and not empty."""
    days = np.array([*sorted(offsets), day])
    values, variances, _ = np.array([offsets[key] for key in sorted(offsets)]).T
    levels = _compute_model_levels(offsets)[days % 7]
    lags = np.subtract.outer(days, days)
    kernels = (lags % 7 == 0, np.minimum.outer(days, days) - days.min(), lags == 0)
    weights = []
    weighted_means = []
    for priors in product(WEEKDAY_PRIOR.items(), WALK_PRIOR.items(), INDEPENDENT_PRIOR.items()):
        covariances = np.full(lags.shape, MEAN_VARIANCE)
        for (deviation, _), kernel in zip(priors, kernels, strict=True):
            covariances += deviation * deviation * kernel
        for fraction in SPURIOUS_FRACTIONS:
            shifts = fraction * levels
            mean, likelihood = _predict_last_mean(covariances, values + shifts[:-1], variances)
            weights.append(likelihood * math.prod(weight for _, weight in priors))
            weighted_means.append(weights[-1] * (mean - shifts[-1]))
    total = math.fsum(weights)
    return math.fsum(weighted_means) / total if total else float(values[-1])


def _compute_model_levels(offsets: Mapping[int, DayOffset]) -> Reals:
    """Return the log odds that the model predicts for each weekday, relative to all days."""

    def average_days(days: list[int]) -> float:
        items = [offsets[day] for day in days or offsets]
        total = math.fsum((item.log_odds - item.offset) / item.variance for item in items)
        return total / math.fsum(1 / item.variance for item in items)

    levels = [average_days([day for day in offsets if day % 7 == index]) for index in range(7)]
    return np.asarray(np.subtract(levels, average_days(list(offsets))))


def _predict_last_mean(covariances: Reals, values: Reals, variances: Reals) -> tuple[float, float]:
    """Return the last variable's mean given all others, and the likelihood of `values`."""
    means = np.zeros(len(covariances))
    likelihood = 1.0
    for index, (value, variance) in enumerate(zip(values, variances, strict=True)):
        error = float(value - means[index])
        error_variance = float(covariances[index, index] + variance)
        likelihood *= compute_likelihood(error, error_variance)
        gains = covariances[index] / error_variance
        means += gains * error
        covariances = covariances - np.outer(gains, covariances[index])
    return float(means[-1]), likelihood
