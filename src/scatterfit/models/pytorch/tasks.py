"""The holdout metrics and the predictions of each `model.task`."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.model import Metrics
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.metrics import combine_evaluations, compute_probabilities, evaluate_logits

OutputBatches = Iterable[tuple[Floats, Floats]]
"""Pairs of a module's outputs and their labels."""


class Task(NamedTuple):
    evaluate_outputs: Callable[[OutputBatches], Buffer]
    combine_evaluations: Callable[[Sequence[Buffer]], Metrics]
    compute_predictions: Callable[[Floats], NDArray[np.float64]]


def _evaluate_regression(batches: OutputBatches) -> Buffer:
    """Return sums per minibatch, with the labels' squares centered to avoid cancellation."""
    sums = []
    for outputs, labels in batches:
        targets = labels.astype(np.float64)
        errors = outputs - targets
        means = (np.square(errors).mean(), np.abs(errors).mean(), targets.mean(), targets.var())
        sums.append((len(labels), *means))
    return _encode_means(_combine_regression_means(np.array(sums)) if sums else [])


def _combine_regression_means(rows: NDArray[np.float64]) -> list[float]:
    """The columns are the row count, the MSE, the MAE and the labels' mean and variance."""
    means = np.average(rows[:, 1:], axis=0, weights=rows[:, 0])
    means[3] += np.average(np.square(rows[:, 3] - means[2]), weights=rows[:, 0])
    return [float(rows[:, 0].sum()), *means.tolist()]


def _combine_regression(evaluations: Sequence[Buffer]) -> Metrics:
    rows = _decode_means(evaluations)
    if not len(rows):
        return Metrics()
    _, mse, mae, _, variance = _combine_regression_means(rows)
    return Metrics(rmse=math.sqrt(mse), mae=mae, r2=1 - mse / variance if variance else None)


def _compute_log_softmax(logits: Floats) -> NDArray[np.float64]:
    shifted = logits.astype(np.float64) - logits.max(axis=1, keepdims=True)
    return np.asarray(shifted - np.log(np.exp(shifted).sum(axis=1, keepdims=True)))


def _evaluate_multiclass(batches: OutputBatches) -> Buffer:
    row_count = 0
    loss_sum = 0.0
    correct_count = 0
    for logits, labels in batches:
        classes = convert_class_labels(labels, logits.shape[1])
        row_count += len(labels)
        loss_sum -= float(_compute_log_softmax(logits)[np.arange(len(labels)), classes].sum())
        correct_count += int(np.count_nonzero(logits.argmax(axis=1) == classes))
    if not row_count:
        return _encode_means([])
    return _encode_means([row_count, loss_sum / row_count, correct_count / row_count])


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


def _encode_means(values: list[float]) -> Buffer:
    return msgspec.msgpack.encode(values)


def _decode_means(evaluations: Sequence[Buffer]) -> NDArray[np.float64]:
    """Return one row per shard that had rows."""
    rows = (msgspec.msgpack.decode(data, type=list[float]) for data in evaluations)
    return np.array([row for row in rows if row])


TASKS = {
    "binary": Task(evaluate_logits, combine_evaluations, compute_probabilities),
    "multiclass": Task(
        _evaluate_multiclass,
        _combine_multiclass,
        lambda logits: np.exp(_compute_log_softmax(logits)),
    ),
    "regression": Task(
        _evaluate_regression, _combine_regression, lambda outputs: outputs.astype(np.float64)
    ),
}
