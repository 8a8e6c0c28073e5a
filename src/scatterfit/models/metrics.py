"""Holdout metrics from integer sums, which do not depend on how the rows are divided."""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.model import LOSS_SCALE, Metrics, ReliabilityBin, Statistics
from scatterfit.kernels.arithmetic import (
    MAX_LOGIT,
    clamp_logit,
    compute_log,
    compute_loss,
    compute_probability,
)
from scatterfit.kernels.arrays import Floats, view_read_only
from scatterfit.kernels.decorators import kernel

PROBABILITY_SCALE = 2**30
BINS_PER_LOGIT = 1024
BIN_COUNT = int(2 * MAX_LOGIT * BINS_PER_LOGIT) + 1
RELIABILITY_BIN_COUNT = 10


class _Evaluation(msgspec.Struct, array_like=True):
    scaled_loss_sum: int
    scaled_probability_sum: int
    cells: list[int]
    """The non-empty cells of the logit histogram, each as `label * BIN_COUNT + bin`."""
    counts: list[int]


def evaluate_logits(batches: Iterable[tuple[Floats, Floats]]) -> Buffer:
    """Return the encoded sums over pairs of finite logits and their labels."""
    histogram = np.zeros(2 * BIN_COUNT, np.int64)
    sums = np.zeros(2, np.int64)
    for logits, labels in batches:
        _add_rows(view_read_only(logits), view_read_only(labels), histogram, sums)
    cells = np.flatnonzero(histogram)
    evaluation = _Evaluation(int(sums[0]), int(sums[1]), cells.tolist(), histogram[cells].tolist())
    return msgspec.msgpack.encode(evaluation)


def sum_losses(logits: Floats, labels: Floats) -> Statistics:
    """Return the counts and the loss of these rows."""
    evaluation = msgspec.msgpack.decode(evaluate_logits([(logits, labels)]), type=_Evaluation)
    return Statistics(len(labels), int(np.count_nonzero(labels)), evaluation.scaled_loss_sum)


def combine_evaluations(evaluations: Sequence[Buffer]) -> Metrics:
    """Return the metrics over all rows behind these results of `evaluate_logits`."""
    histogram = np.zeros(2 * BIN_COUNT, np.int64)
    loss_sum = probability_sum = 0
    for data in evaluations:
        evaluation = msgspec.msgpack.decode(data, type=_Evaluation)
        histogram[evaluation.cells] += np.array(evaluation.counts, np.int64)
        loss_sum += evaluation.scaled_loss_sum
        probability_sum += evaluation.scaled_probability_sum
    row_count = int(histogram.sum())
    positive_count = int(histogram[BIN_COUNT:].sum())
    if row_count == 0:
        return Metrics()
    log_loss = loss_sum / (LOSS_SCALE * row_count)
    calibration = probability_sum / (PROBABILITY_SCALE * positive_count) if positive_count else None
    if positive_count in (0, row_count):
        return Metrics(log_loss=log_loss, calibration=calibration)
    rate = positive_count / row_count
    entropy = -rate * compute_log(rate) - (1 - rate) * compute_log(1 - rate)
    auc = _compute_auc(histogram[:BIN_COUNT].tolist(), histogram[BIN_COUNT:].tolist())
    return Metrics(log_loss, log_loss / entropy, auc, calibration)


def compute_reliability(evaluations: Sequence[Buffer]) -> tuple[ReliabilityBin, ...]:
    """Return the deciles of the predictions. Rows with equal logits stay in one bin."""
    histogram = np.zeros((2, BIN_COUNT), np.int64)
    for data in evaluations:
        evaluation = msgspec.msgpack.decode(data, type=_Evaluation)
        histogram.reshape(-1)[evaluation.cells] += np.array(evaluation.counts, np.int64)
    counts = histogram.sum(axis=0)
    centers = (np.arange(BIN_COUNT) + 0.5) / BINS_PER_LOGIT - MAX_LOGIT
    weights = counts, histogram[1], counts * compute_probabilities(centers.astype(np.float32))
    deciles = (counts.cumsum() - counts) * RELIABILITY_BIN_COUNT // max(1, counts.sum())
    sums = zip(*(np.bincount(deciles, column) for column in weights), strict=True)
    return tuple(
        ReliabilityBin(int(row_count), int(positive_count), float(prediction_sum / row_count))
        for row_count, positive_count, prediction_sum in sums
        if row_count
    )


def compute_probabilities(logits: Floats) -> NDArray[np.float64]:
    """Return the click probabilities that the metrics are based on, strictly between 0 and 1."""
    probabilities = logits.astype(np.float64)
    _apply_sigmoid(probabilities)
    return probabilities


def _compute_auc(negative_counts: list[int], positive_counts: list[int]) -> float:
    """A positive and a negative row in the same bin count as half a correctly ordered pair."""
    doubled_pair_count = lower_negative_count = 0
    for negative_count, positive_count in zip(negative_counts, positive_counts, strict=True):
        doubled_pair_count += positive_count * (2 * lower_negative_count + negative_count)
        lower_negative_count += negative_count
    return doubled_pair_count / (2 * lower_negative_count * sum(positive_counts))


@kernel
def _apply_sigmoid(values: NDArray[np.float64]) -> None:
    for row in range(len(values)):
        values[row] = compute_probability(values[row])


@kernel
def _add_rows(
    logits: Floats, labels: Floats, histogram: NDArray[np.int64], sums: NDArray[np.int64]
) -> None:
    for row in range(len(logits)):
        logit = clamp_logit(np.float64(logits[row]))
        probability = compute_probability(logit)
        sums[0] += int(compute_loss(probability, labels[row]) * LOSS_SCALE + 0.5)
        sums[1] += int(probability * PROBABILITY_SCALE + 0.5)
        first_cell = BIN_COUNT if labels[row] > 0 else 0
        histogram[first_cell + int((logit + MAX_LOGIT) * BINS_PER_LOGIT)] += 1
