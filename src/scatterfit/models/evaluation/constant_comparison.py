"""The part of the divergence guard that judges a head on all its rounds, and on its holdout.

The last training rows may have one class, or the model may have memorized them. Both checks give
the model and the constant their best intercepts, so that another click rate fails neither.
journal/bugs/holdout-check-accepts-worse-than-constant.md has the measurements.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.evaluation.cells import sum_values
from scatterfit.models.evaluation.divergence import (
    MAX_FINAL_LOSS_RATIO,
    LossSums,
    beats_constant,
    describe_excess_loss,
)
from scatterfit.models.evaluation.intercept import solve_holdout_offset
from scatterfit.models.evaluation.logit_sums import LogitTotals, compute_losses, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.evaluation.sample_loss import SampleLoss
from scatterfit.models.evaluation.scored_rows import sum_scored_rows

MAX_CENTERED_LOSS_RATIO = 1.02
"""With the best intercept. `MAX_FINAL_LOSS_RATIO` applies to the loss with the model's own."""
STANDARD_ERROR_COUNT = 3
NEWEST_ROW_FRACTION = 0.1
DISABLING_HINT = "Set training.divergence_check_fraction = 0 to keep such a model"


def check_all_rounds(
    rows: NDArray[Any], last_rows: Sequence[SampleLoss], holdout: LogitTotals, offset: float
) -> None:
    """Raise `ModelError` if the model is worse than a constant on these `SCORED_ROW` rows.

    After a drift, a good model is too. It then beats a constant on its last rows or its holdout.
    """
    last_totals = sum_totals([part.sums for part in last_rows])
    if beats_constant(last_totals, offset) or beats_constant(holdout, offset):
        return
    totals = sum_scored_rows(rows)
    if _is_undertrained(last_rows):
        # A small input has all rows in `last_rows`, so a drift looks like undertraining there.
        newest_totals = sum_scored_rows(rows[int((1 - NEWEST_ROW_FRACTION) * len(rows)) :])
        comparison = _compare_paired_losses(totals, offset, rows, "training rows")
        if comparison and not beats_constant(newest_totals, solve_holdout_offset(newest_totals)):
            raise _create_undertraining_error(comparison)
    elif comparison := _compare_training_loss(totals):
        raise ModelError(
            f"training diverged: {comparison}. If the rows are sorted by the label, remove "
            "data.shuffle = false. If only some of them have their labels, select those with "
            "data.train_range or data.label_delay_seconds"
        )


def check_holdout_loss(
    rows: NDArray[Any], last_rows: Sequence[SampleLoss], holdout: LogitTotals, offset: float
) -> None:
    """Raise `ModelError` if the model is clearly worse than a constant on `holdout`."""
    if comparison := _compare_paired_losses(holdout, offset, rows, "holdout rows"):
        if _is_undertrained(last_rows):
            raise _create_undertraining_error(comparison)
        raise ModelError(
            f"the model is worse than a constant: {comparison}. Lower training.epoch_count or the "
            "learning rates, and check that the labels of the training rows and of the holdout are "
            f"complete. {DISABLING_HINT}"
        )


def has_log_loss(last_rows: Sequence[SampleLoss]) -> bool:
    """Return whether a user's binary module is trained with the log loss, as its values show."""
    for part in last_rows:
        if part.weight_sum and part.custom and part.custom.task == "binary":
            log_loss = derive_metrics(sum_totals([part.sums])).log_loss
            return math.isclose(log_loss or 0, part.custom.final, rel_tol=0.01)
    return False


def _is_undertrained(last_rows: Sequence[SampleLoss]) -> bool:
    """Return whether a user's module has improved, but does not yet fit even its training rows."""
    losses = [(part.weight_sum, part.custom) for part in last_rows if part.custom]
    improvement = sum(weight * (loss.initial - loss.final) for weight, loss in losses)
    excess = sum(weight * (loss.final - loss.constant) for weight, loss in losses)
    return improvement >= 0 and excess > 0


def _create_undertraining_error(comparison: str) -> ModelError:
    return ModelError(
        f"the model is worse than a constant: {comparison}. The module does not fit its training "
        "rows yet. Initialize its embeddings with smaller values, or raise training.epoch_count or "
        f"the learning rates. {DISABLING_HINT}"
    )


def _compare_training_loss(totals: LogitTotals) -> str | None:
    """Return None unless the loss exceeds a wide margin, since a drift outdates earlier rows."""
    metrics = derive_metrics(totals.shift_logits(solve_holdout_offset(totals)))
    if metrics.normalized_entropy is None or metrics.log_loss is None:
        return None
    counts = totals.counts[:, totals.counts.any(axis=0)]
    _, weights = totals.list_bins()
    negative_weight, positive_weight = (float(part.sum()) for part in totals.weights)
    weight_sum = negative_weight + positive_weight
    return describe_excess_loss(
        LossSums(metrics.log_loss * weight_sum, weight_sum, positive_weight),
        positive_weight / weight_sum,
        MAX_FINAL_LOSS_RATIO,
        float((weights / counts.clip(1)).max()),
        f"the log loss on {counts.sum()} training rows of all rounds",
    )


def _compare_paired_losses(
    totals: LogitTotals, offset: float, rows: NDArray[Any], row_description: str
) -> str | None:
    """Return None unless the loss is clearly too high. `rows` are the sampled training rows."""
    centered = totals.shift_logits(solve_holdout_offset(totals))
    metrics = derive_metrics(centered)
    ratio = metrics.normalized_entropy
    if ratio is None or metrics.log_loss is None or ratio <= MAX_CENTERED_LOSS_RATIO:
        return None
    if (
        derive_metrics(totals.shift_logits(offset)).normalized_entropy or 0
    ) <= MAX_FINAL_LOSS_RATIO:
        return None
    constant_loss = metrics.log_loss / ratio
    standard_error = _estimate_standard_error(centered, rows["weight"].astype(np.float64))
    if metrics.log_loss - constant_loss <= STANDARD_ERROR_COUNT * standard_error:
        return None
    return (
        f"the log loss on {totals.counts.sum()} {row_description} is {metrics.log_loss:.4g}, and "
        f"that of a constant is {constant_loss:.4g}"
    )


def _estimate_standard_error(totals: LogitTotals, training_weights: NDArray[np.float64]) -> float:
    """Return that of the weighted mean of each row's loss minus its loss under the constant.

    A histogram bin hides the variance of its rows' weights, which `training_weights` replace.
    """
    logits, weights = totals.list_bins()
    weights /= sum_values(weights.ravel())
    negative_share, positive_share = map(sum_values, weights)
    constant_losses = [[-compute_log(negative_share)], [-compute_log(positive_share)]]
    differences = compute_losses(logits) - constant_losses
    counts = totals.counts[:, totals.counts.any(axis=0)]
    squared_weights = weights * weights / counts.clip(1)
    variance = sum_values((squared_weights * differences * differences).ravel())
    if weight_sum := sum_values(training_weights):
        shares = training_weights / weight_sum
        expected_square_sum = sum_values(shares * shares) * len(shares) / int(counts.sum())
        variance *= max(1.0, expected_square_sum / sum_values(squared_weights.ravel()))
    return math.sqrt(variance)
