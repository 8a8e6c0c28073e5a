"""Weighted holdout metrics of logits, which do not depend on how the rows are divided."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.statistics import LOSS_SCALE
from scatterfit.kernels.arithmetic import compute_log, compute_probability
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.models.evaluation.logit_sums import (
    BINS_PER_LOGIT,
    PROBABILITY_SCALE,
    LogitSums,
    LogitTotals,
    sum_totals,
)
from scatterfit.models.evaluation.shard_sums import OutputBatches, sum_outputs

RELIABILITY_BIN_COUNT = 10
SEGMENT_BIN_STEP = 16
"""A segment's AUC comes from 64 bins per logit, which bounds its payload."""


def evaluate_logits(batches: OutputBatches) -> Buffer:
    """Return the encoded sums over pairs of finite logits and their rows.

    Each batch has the rows of one head. Segments describe the first label.
    """
    totals = LogitSums()

    def iterate_first_head() -> OutputBatches:
        for logits, rows in batches:
            if rows.label_index:
                totals.further_heads[rows.label_index].add_rows(logits, rows.labels, rows.weights)
            else:
                yield logits, rows

    return sum_outputs(iterate_first_head(), totals, lambda: LogitSums(SEGMENT_BIN_STEP))


def combine_evaluations(evaluations: Sequence[Buffer]) -> Metrics:
    """Return the metrics over all rows behind these results of `evaluate_logits`."""
    return derive_metrics(sum_totals(evaluations))


def derive_metrics(totals: LogitTotals) -> Metrics:
    negative_weights, positive_weights = totals.weights[:, totals.counts.any(axis=0)].tolist()
    positive_weight = sum(positive_weights)
    weight = positive_weight + sum(negative_weights)
    if weight == 0:
        return Metrics()
    log_loss = totals.scaled_loss_sum / (LOSS_SCALE * weight)
    calibration = None
    if positive_weight:
        calibration = totals.scaled_probability_sum / (PROBABILITY_SCALE * positive_weight)
    rate = positive_weight / weight
    if rate in (0, 1):
        return Metrics(log_loss=log_loss, calibration=calibration)
    entropy = -rate * compute_log(rate) - (1 - rate) * compute_log(1 - rate)
    auc = _compute_auc(negative_weights, positive_weights)
    return Metrics(log_loss, log_loss / entropy, auc, calibration)


def compute_reliability(evaluations: Sequence[Buffer]) -> tuple[ReliabilityBin, ...]:
    return derive_reliability(sum_totals(evaluations))


def derive_reliability(totals: LogitTotals) -> tuple[ReliabilityBin, ...]:
    """Return the weighted deciles of the predictions. Rows with equal logits stay in one bin."""
    has_rows = totals.counts.any(axis=0)
    counts, label_weights = totals.counts[:, has_rows], totals.weights[:, has_rows]
    weights = label_weights.sum(axis=0)
    if not weights.any():
        return ()
    deciles = (weights.cumsum() - weights) * RELIABILITY_BIN_COUNT // weights.sum()
    deciles = np.minimum(deciles.astype(np.int64), deciles[weights > 0].max())
    centers = (np.floor(totals.logits * BINS_PER_LOGIT) + 0.5) / BINS_PER_LOGIT
    predictions = weights * compute_probabilities(centers.astype(np.float32))
    columns = counts.sum(axis=0), counts[1], weights, label_weights[1], predictions
    sums = (np.bincount(deciles, column.astype(np.float64)).tolist() for column in columns)
    return tuple(
        ReliabilityBin(int(count), int(positive_count), prediction / weight, positive / weight)
        for count, positive_count, weight, positive, prediction in zip(*sums, strict=True)
        if weight
    )


def compute_probabilities(logits: Floats) -> NDArray[np.float64]:
    """Return the click probabilities that the metrics are based on, strictly between 0 and 1."""
    probabilities = logits.astype(np.float64)
    _apply_sigmoid(probabilities)
    return probabilities


def _compute_auc(negative_weights: list[int], positive_weights: list[int]) -> float:
    """A positive and a negative row in the same bin count as half a correctly ordered pair."""
    doubled_pair_weight = lower_negative_weight = 0
    for negative_weight, positive_weight in zip(negative_weights, positive_weights, strict=True):
        doubled_pair_weight += positive_weight * (2 * lower_negative_weight + negative_weight)
        lower_negative_weight += negative_weight
    return doubled_pair_weight / (2 * lower_negative_weight * sum(positive_weights))


@kernel
def _apply_sigmoid(values: NDArray[np.float64]) -> None:
    for row in range(len(values)):
        values[row] = compute_probability(values[row])
