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
MEAN_VARIANCE = 100.0


class DayOffset(NamedTuple):
    """The offset with which the run's model fits the labels of one day."""

    offset: float
    variance: float


def forecast_offset(offsets: Mapping[int, DayOffset], day: int) -> float:
    """Return the expected offset of `day`. `offsets` is by day, and not empty."""
    days = np.array([*sorted(offsets), day])
    observations = [offsets[key] for key in sorted(offsets)]
    lags = np.subtract.outer(days, days)
    kernels = (lags % 7 == 0, np.minimum.outer(days, days) - days.min(), lags == 0)
    weights = []
    weighted_means = []
    for priors in product(WEEKDAY_PRIOR.items(), WALK_PRIOR.items(), INDEPENDENT_PRIOR.items()):
        covariances = np.full(lags.shape, MEAN_VARIANCE)
        for (deviation, _), kernel in zip(priors, kernels, strict=True):
            covariances += deviation * deviation * kernel
        mean, likelihood = _predict_last_mean(covariances, observations)
        weights.append(likelihood * math.prod(weight for _, weight in priors))
        weighted_means.append(weights[-1] * mean)
    total = math.fsum(weights)
    return math.fsum(weighted_means) / total if total else observations[-1].offset


def _predict_last_mean(covariances: Reals, observations: list[DayOffset]) -> tuple[float, float]:
    """Return the last variable's mean given all others, and the likelihood of `observations`."""
    means = np.zeros(len(covariances))
    likelihood = 1.0
    for index, (offset, variance) in enumerate(observations):
        error = float(offset - means[index])
        error_variance = float(covariances[index, index] + variance)
        likelihood *= compute_likelihood(error, error_variance)
        gains = covariances[index] / error_variance
        means += gains * error
        covariances = covariances - np.outer(gains, covariances[index])
    return float(means[-1]), likelihood
