"""The holdout metrics and the predictions of each `model.task`."""

import math
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.metrics import (
    combine_evaluations,
    compute_probabilities,
    evaluate_logits,
)
from scatterfit.models.evaluation.shard_sums import MetricSums, OutputBatches, sum_outputs

MIN_RELATIVE_DEVIATION = 2.0**-44


class Task(NamedTuple):
    evaluate_outputs: Callable[[OutputBatches], Buffer]
    combine_evaluations: Callable[[Sequence[Buffer]], Metrics]
    compute_predictions: Callable[[Floats], NDArray[np.float64]]


class _RegressionSums:
    """Keeps means per minibatch, with the labels' squares centered to avoid cancellation."""

    def __init__(self) -> None:
        self._rows: list[tuple[float, ...]] = []

    def add_rows(self, outputs: Floats, labels: Floats, weights: Floats | None) -> None:
        factors = _widen_weights(weights, len(labels))
        if not factors.any():
            return
        average = partial(np.average, weights=factors)
        targets = labels.astype(np.float64)
        errors = outputs - targets
        mean = average(targets)
        means = average(np.square(errors)), average(np.abs(errors)), mean
        self._rows.append((factors.sum(), *means, average(np.square(targets - mean))))

    def encode_sums(self) -> bytes:
        return _encode_means(_combine_regression_means(np.array(self._rows)) if self._rows else [])


def _combine_regression_means(rows: NDArray[np.float64]) -> list[float]:
    """The columns are the weight, the MSE, the MAE and the labels' mean and variance."""
    means = np.average(rows[:, 1:], axis=0, weights=rows[:, 0])
    means[3] += np.average(np.square(rows[:, 3] - means[2]), weights=rows[:, 0])
    return [float(rows[:, 0].sum()), *means.tolist()]


def _combine_regression(evaluations: Sequence[Buffer]) -> Metrics:
    rows = _decode_means(evaluations)
    if not len(rows):
        return Metrics()
    _, mse, mae, mean, variance = _combine_regression_means(rows)
    # Weighted means of equal labels differ by rounding errors. Labels have only 24 bits.
    has_variance = variance > (MIN_RELATIVE_DEVIATION * mean) ** 2
    return Metrics(rmse=math.sqrt(mse), mae=mae, r2=1 - mse / variance if has_variance else None)


def _compute_log_softmax(logits: Floats) -> NDArray[np.float64]:
    shifted = logits.astype(np.float64) - logits.max(axis=1, keepdims=True)
    return np.asarray(shifted - np.log(np.exp(shifted).sum(axis=1, keepdims=True)))


class _MulticlassSums:
    def __init__(self) -> None:
        self._sums = np.zeros(3)
        """The weight of all rows, their weighted loss, and the weight of the correct ones."""

    def add_rows(self, outputs: Floats, labels: Floats, weights: Floats | None) -> None:
        factors = _widen_weights(weights, len(labels))
        classes = convert_class_labels(labels, outputs.shape[1])
        losses = -_compute_log_softmax(outputs)[np.arange(len(labels)), classes]
        is_correct = outputs.argmax(axis=1) == classes
        self._sums += (factors.sum(), (factors * losses).sum(), factors[is_correct].sum())

    def encode_sums(self) -> bytes:
        weight, loss, correct = self._sums.tolist()
        return _encode_means([weight, loss / weight, correct / weight] if weight else [])


def _combine_multiclass(evaluations: Sequence[Buffer]) -> Metrics:
    rows = _decode_means(evaluations)
    if not len(rows):
        return Metrics()
    log_loss, accuracy = np.average(rows[:, 1:], axis=0, weights=rows[:, 0]).tolist()
    return Metrics(log_loss=log_loss, accuracy=accuracy)


def convert_class_labels(labels: Floats, class_count: int) -> NDArray[np.int64]:
    """Return `labels` as class indices. Raises `ModelError` for any other value."""
    is_valid = (labels >= 0) & (labels < class_count) & (labels == np.floor(labels))
    if not is_valid.all():
        raise ModelError(
            f"label {labels[~is_valid][0]:g} is not a class index from 0 to {class_count - 1}"
        )
    return labels.astype(np.int64)


def _widen_weights(weights: Floats | None, row_count: int) -> NDArray[np.float64]:
    return np.ones(row_count) if weights is None else weights.astype(np.float64)


def _evaluate_with(create_sums: Callable[[], MetricSums]) -> Callable[[OutputBatches], Buffer]:
    return lambda batches: sum_outputs(batches, create_sums(), create_sums)


def _encode_means(values: list[float]) -> bytes:
    return msgspec.msgpack.encode(values)


def _decode_means(evaluations: Sequence[Buffer]) -> NDArray[np.float64]:
    """Return one row per shard that had rows with weight."""
    rows = (msgspec.msgpack.decode(data, type=list[float]) for data in evaluations)
    return np.array([row for row in rows if row])


TASKS = {
    "binary": Task(evaluate_logits, combine_evaluations, compute_probabilities),
    "multiclass": Task(
        _evaluate_with(_MulticlassSums),
        _combine_multiclass,
        lambda logits: np.exp(_compute_log_softmax(logits)),
    ),
    "regression": Task(
        _evaluate_with(_RegressionSums),
        _combine_regression,
        lambda outputs: outputs.astype(np.float64),
    ),
}
