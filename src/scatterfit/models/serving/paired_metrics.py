"""The difference of two models' metrics on the same rows, with its 95% interval.

To first order, a metric's error is a weighted sum of one *influence* per row. The variance of a
difference follows from the differences of those, so the noise that both models share cancels. For
the AUC, this is the method of DeLong, DeLong and Clarke-Pearson (1988).
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Floats
from scatterfit.models.serving.exact_metrics import (
    MIN_PROBABILITY,
    Doubles,
    ScoredRows,
    compute_metrics,
)

NORMAL_QUANTILE = 1.959964
MIN_UNIT_COUNT = 10
"""An interval needs this many independent units, and for a binary label as many in each class."""


class PairedDifference(msgspec.Struct, frozen=True):
    """One metric of two models on the same rows."""

    a: float
    b: float
    difference: float
    """`b` minus `a`."""
    interval: tuple[float, float] | None
    """The 95% interval of `difference`. None if the rows, or those of one class, are too few."""

    @property
    def is_within_noise(self) -> bool:
        """Whether the rows do not show that the models differ."""
        return self.interval is None or self.interval[0] <= 0 <= self.interval[1]


class PairedMetrics(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A metric that the task or the rows do not define is None, and absent in JSON."""

    row_count: int
    log_loss: PairedDifference | None = None
    auc: PairedDifference | None = None
    calibration: PairedDifference | None = None
    accuracy: PairedDifference | None = None
    rmse: PairedDifference | None = None
    mae: PairedDifference | None = None

    def get_differences(self) -> dict[str, PairedDifference]:
        """Return the defined metrics by name."""
        values = msgspec.structs.asdict(self).items()
        return {name: value for name, value in values if isinstance(value, PairedDifference)}


class Units(NamedTuple):
    """Which rows are independent of each other."""

    groups: NDArray[np.int64] | None = None
    """A number for each row. Rows with different ones are independent. None means all rows."""
    are_weights_counts: bool = False
    """Whether a row without a group stands for as many independent rows as its weight."""


class IntervalEstimator:
    """Gives the intervals of any number of differences on the same rows."""

    def __init__(self, rows: ScoredRows, task: str, units: Units) -> None:
        """Reads only the labels and the weights of `rows`."""
        self.weights = weights = rows.weights.astype(np.float64)
        if units.groups is not None:  # Consecutive numbers keep each sum as short as the rows.
            units = units._replace(groups=np.unique(units.groups, return_inverse=True)[1])
        self._units = units
        self._unit_count = _count_units(weights, units)
        classes = [rows.labels > 0, rows.labels <= 0] if task == "binary" else []
        class_counts = (_count_units(weights * is_member, units) for is_member in classes)
        self.has_interval = min([self._unit_count, *class_counts]) >= MIN_UNIT_COUNT

    def estimate_interval(self, difference: float, influences: Doubles) -> tuple[float, float]:
        """`influences` are those of `difference`. Requires `has_interval`."""
        variance = _sum_squares(influences, self.weights, self._units)
        deviation = math.sqrt(variance * self._unit_count / (self._unit_count - 1))
        margin = _compute_t_quantile(self._unit_count - 1) * deviation
        return difference - margin, difference + margin


class Loss(NamedTuple):
    """The log loss, or for task `regression` the RMSE."""

    value: float
    influences: Doubles


def compare_rows(a: ScoredRows, b: ScoredRows, task: str, units: Units) -> PairedMetrics:
    """`a` and `b` differ only in their predictions."""
    a_metrics, b_metrics = compute_metrics(a, task), compute_metrics(b, task)
    estimator = IntervalEstimator(a, task, units)
    a_influences, b_influences = (
        dict(_iterate_influences(rows, estimator.weights, task)) if estimator.has_interval else {}
        for rows in (a, b)
    )
    differences = {}
    for name in PairedMetrics.__struct_fields__[1:]:
        a_value, b_value = getattr(a_metrics, name), getattr(b_metrics, name)
        if a_value is None or b_value is None:
            continue
        difference = b_value - a_value
        interval = None
        if estimator.has_interval:
            influences = b_influences[name] - a_influences[name]
            interval = estimator.estimate_interval(difference, influences)
        differences[name] = PairedDifference(a_value, b_value, difference, interval)
    return PairedMetrics(row_count=len(a.labels), **differences)


def compute_loss(predictions: Doubles, labels: Floats, weights: Doubles, task: str) -> Loss:
    """Unlike `compute_metrics`, this sorts nothing. The sum of `weights` must be positive."""
    if task == "regression":
        losses = (predictions - labels) ** 2
    elif task == "multiclass":
        likelihoods = predictions[np.arange(len(labels)), labels.astype(np.intp)]
        losses = -np.log(likelihoods.clip(MIN_PROBABILITY))
    else:
        losses = -np.log(np.where(labels > 0, predictions, 1 - predictions))
    mean = float(np.average(losses, weights=weights))
    influences = (losses - mean) / weights.sum()
    if task == "regression":
        return Loss(math.sqrt(mean), influences / (2 * math.sqrt(mean) or 1))
    return Loss(mean, influences)


def _count_units(weights: Doubles, units: Units) -> float:
    if units.groups is not None:
        return int(np.count_nonzero(np.bincount(units.groups, weights)))
    return float(weights.sum()) if units.are_weights_counts else int(np.count_nonzero(weights))


def _sum_squares(influences: Doubles, weights: Doubles, units: Units) -> float:
    if units.groups is not None:
        return float(np.square(np.bincount(units.groups, weights * influences)).sum())
    return float(((weights if units.are_weights_counts else weights**2) * influences**2).sum())


def _compute_t_quantile(degree_count: float) -> float:
    """Return the 97.5% quantile of Student's t, within 0.02% from 9 degrees of freedom."""
    z = NORMAL_QUANTILE
    terms = (
        z,
        (z**3 + z) / 4,
        (5 * z**5 + 16 * z**3 + 3 * z) / 96,
        (3 * z**7 + 19 * z**5 + 17 * z**3 - 15 * z) / 384,
    )
    return sum(term / degree_count**power for power, term in enumerate(terms))


def _iterate_influences(
    rows: ScoredRows, weights: Doubles, task: str
) -> Iterator[tuple[str, Doubles]]:
    """Yield the derivative of each metric with respect to each row's weight."""

    def center_values(values: Doubles) -> Doubles:
        return np.asarray((values - np.average(values, weights=weights)) / weights.sum())

    predictions, labels, _ = rows
    loss = compute_loss(predictions, labels, weights, task)
    yield "rmse" if task == "regression" else "log_loss", loss.influences
    if task == "regression":
        yield "mae", center_values(np.abs(predictions - labels))
    elif task == "multiclass":
        yield "accuracy", center_values((predictions.argmax(axis=1) == labels).astype(np.float64))
    else:
        is_positive = labels > 0
        positive_weight = weights @ is_positive
        calibration = weights @ predictions / positive_weight
        yield "calibration", (predictions - calibration * is_positive) / positive_weight
        yield "auc", _compute_auc_influences(predictions, is_positive, weights)


def _compute_auc_influences(
    predictions: Doubles, is_positive: NDArray[np.bool_], weights: Doubles
) -> Doubles:
    """A row's placement is the share of the other class that it is ordered rightly against."""
    ranks = np.unique(predictions, return_inverse=True)[1]
    positives = np.bincount(ranks, weights * is_positive)
    negatives = np.bincount(ranks, weights * ~is_positive)
    positive_weight, negative_weight = positives.sum(), negatives.sum()
    positive_placements = (negatives.cumsum() - negatives / 2) / negative_weight
    negative_placements = 1 - (positives.cumsum() - positives / 2) / positive_weight
    auc = positives @ positive_placements / positive_weight
    placements = np.where(is_positive, positive_placements[ranks], negative_placements[ranks])
    return np.asarray((placements - auc) / np.where(is_positive, positive_weight, negative_weight))
