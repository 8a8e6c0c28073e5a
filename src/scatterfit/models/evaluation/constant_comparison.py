"""The part of the divergence guard that judges a head on all its rounds, and on its holdout.

The last training rows may have one class, or the model may have memorized them. Both checks give
the model and the constant their best intercepts, so that another click rate fails neither.
"""

from collections.abc import Sequence
from typing import Any

from numpy.typing import NDArray

from scatterfit.errors import ModelError
from scatterfit.models.evaluation.divergence import (
    MAX_FINAL_LOSS_RATIO,
    LossSums,
    beats_constant,
    describe_excess_loss,
)
from scatterfit.models.evaluation.intercept import solve_holdout_offset
from scatterfit.models.evaluation.logit_sums import LogitTotals, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.evaluation.sample_loss import SampleLoss
from scatterfit.models.evaluation.scored_rows import sum_scored_rows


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
    if comparison := _compare_with_constant(totals, last_rows, "training rows of all rounds"):
        raise ModelError(
            f"training diverged: {comparison}. If the rows are sorted by the label, remove "
            "data.shuffle = false. If only some of them have their labels, select those with "
            "data.train_range or data.label_delay_seconds"
        )


def check_holdout_loss(holdout: LogitTotals, last_rows: Sequence[SampleLoss]) -> None:
    """Raise `ModelError` if the model is clearly worse than a constant on `holdout`."""
    if comparison := _compare_with_constant(holdout, last_rows, "holdout rows"):
        raise ModelError(
            f"the model is worse than a constant: {comparison}. Lower training.epoch_count or the "
            "learning rates, and check that the labels of the training rows and of the holdout are "
            "complete. Set training.divergence_check_fraction = 0 to keep such a model"
        )


def _is_undertrained(last_rows: Sequence[SampleLoss], log_loss: float) -> bool:
    """Return whether a user's module has improved, but does not yet fit even its training rows."""
    losses = [(part.weight_sum, part.custom) for part in last_rows if part.custom]
    has_improved = log_loss < min((loss.initial for _, loss in losses), default=0)
    return (
        has_improved and sum(weight * (loss.final - loss.constant) for weight, loss in losses) > 0
    )


def _compare_with_constant(
    totals: LogitTotals, last_rows: Sequence[SampleLoss], row_description: str
) -> str | None:
    """Return None unless the loss is clearly too high."""
    metrics = derive_metrics(totals.shift_logits(solve_holdout_offset(totals)))
    if metrics.normalized_entropy is None or metrics.log_loss is None:
        return None
    if _is_undertrained(last_rows, metrics.log_loss):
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
        f"the log loss on {counts.sum()} {row_description}",
    )
