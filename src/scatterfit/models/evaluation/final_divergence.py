"""The divergence guard of the last version. A network needs further checks."""

import math
from collections.abc import Sequence
from functools import partial
from itertools import accumulate

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.models.evaluation.divergence import (
    DEVIATION_COUNT,
    MAX_FINAL_LOSS_RATIO,
    MIN_EXCESS_LOSS,
    LossSums,
    check_final_loss,
    check_loss,
    create_divergence_error,
    describe_rate_keys,
)
from scatterfit.models.evaluation.sample_loss import SampleLoss


def check_final_model(
    parts: Sequence[SampleLoss],
    history: Sequence[Statistics],
    training: ResolvedTraining,
    offset: float,
) -> None:
    """Raise `ModelError` if the last version, whose intercept gets `offset`, has diverged."""
    totals = sum_first_epoch(history, training)
    parts = [part for part in parts if part.weight_sum]
    rate_keys = describe_rate_keys(training)
    if not parts or training.dense_learning_rate is None:
        check_final_loss(parts, totals, rate_keys, offset)
        return
    late = _sum_late_rounds(history, (training.divergence_check_fraction or 0) * totals.row_count)
    # A user's loss function may miscalibrate a model on purpose, so the model must fail by it too.
    if custom := parts[0].custom:
        if (comparison := _describe_custom_excess(parts, history, late)) is None:
            return
        if custom.task != "binary":
            raise create_divergence_error(comparison, rate_keys)
    check_final_loss(parts, totals, rate_keys, offset)
    # A diverged network can still memorize its last rows, which the progressive loss has not seen.
    if 0 < (rate := totals.positive_weight_sum / totals.weight_sum) < 1:
        sums = LossSums(late.loss_sum, late.weight_sum, late.positive_weight_sum)
        slack = max(part.max_weight for part in parts) * sum(part.row_count for part in parts)
        slack *= late.weight_sum / max(1, late.row_count) / sum(part.weight_sum for part in parts)
        description = f"the progressive loss of the last {late.row_count} training rows"
        check_loss(sums, rate, MAX_FINAL_LOSS_RATIO, slack, description, rate_keys)


def _sum_late_rounds(history: Sequence[Statistics], row_count: float) -> Statistics:
    """Return the totals of the last rounds that have `row_count` rows, at most of the last half."""
    totals = Statistics()
    for statistics in history[::-1][: len(history) // 2]:
        if totals.row_count < row_count:
            totals = sum_statistics((totals, statistics))
    return totals


def _describe_custom_excess(
    parts: Sequence[SampleLoss], history: Sequence[Statistics], late: Statistics
) -> str | None:
    """Return None if the module is as good as a constant, or is merely undertrained."""
    weighted = [(part.weight_sum, part.custom) for part in parts if part.custom]
    weight_sum = sum(weight for weight, _ in weighted)
    final = sum(weight * loss.final for weight, loss in weighted) / weight_sum
    initial = sum(weight * loss.initial for weight, loss in weighted) / weight_sum
    constant = sum(weight * loss.constant for weight, loss in weighted) / weight_sum
    prefixes = accumulate(history, lambda *pair: sum_statistics(pair))
    means = [prefix.loss_sum / prefix.weight_sum for prefix in prefixes if prefix.weight_sum]
    candidates = [("final loss", final, weight_sum)]
    # The progressive loss is that of other rows, so one outlier of a regression could decide.
    if late.weight_sum and weighted[0][1].task != "regression":
        positive_sum = sum(part.positive_weight_sum for part in parts)
        rare_sum = min(positive_sum, weight_sum - positive_sum)
        candidates.append(("progressive loss", late.loss_sum / late.weight_sum, rare_sum))
    for name, loss, evidence in candidates:
        exceeds = partial(_exceeds_loss, evidence / max(part.max_weight for part in parts))
        has_risen = exceeds(loss, min(initial, *means)) or exceeds(means[-1], initial)
        if has_risen and exceeds(loss, constant):
            return (
                f"the {name} on the last training rows is {loss:.4g}, and that of a constant is "
                f"{constant:.4g}"
            )
    return None


def _exceeds_loss(row_count: float, loss: float, limit: float) -> bool:
    """Compare means of any scale, allowing for the noise of `row_count` equally weighted rows."""
    if row_count < 1:
        return False
    noise = DEVIATION_COUNT / math.sqrt(row_count) + MIN_EXCESS_LOSS / row_count
    return loss > limit + abs(limit) * (MAX_FINAL_LOSS_RATIO - 1 + noise)
