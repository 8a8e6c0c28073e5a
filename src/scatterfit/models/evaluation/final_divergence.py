"""The divergence guard of the last version. A network needs further checks."""

import math
from collections.abc import Sequence
from functools import partial
from itertools import accumulate

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.models.evaluation.constant_comparison import has_log_loss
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
    fits_late_label: bool,
) -> None:
    """Raise `ModelError` if the last version, whose intercept gets `offset`, has diverged.

    With `fits_late_label`, it beats a constant on the holdout and on the rows since its label
    started. That replaces its loss on `parts`, which may have earlier rows.
    """
    totals = sum_first_epoch(history, training)
    parts = [part for part in parts if part.weight_sum]
    rate_keys = describe_rate_keys(training)
    scored_parts = [] if fits_late_label else parts
    if not parts or training.dense_learning_rate is None:
        check_final_loss(scored_parts, totals, rate_keys, offset)
        return
    late = _sum_late_rounds(history, (training.divergence_check_fraction or 0) * totals.row_count)
    is_lasting = _has_lasting_excess(parts, _sum_late_rounds(history, late.row_count / 3))
    # A user's loss function may miscalibrate a model on purpose, so the model must fail by it too.
    if custom := parts[0].custom:
        if (comparison := _describe_custom_excess(parts, history, late, is_lasting)) is None:
            return
        if custom.task != "binary":
            raise create_divergence_error(comparison, rate_keys)
    check_final_loss(scored_parts, totals, rate_keys, offset)
    # A diverged network can still memorize its last rows, which the progressive loss has not seen.
    if 0 < (rate := totals.positive_weight_sum / totals.weight_sum) < 1:
        sums = LossSums(late.loss_sum, late.weight_sum, late.positive_weight_sum)
        slack = max(part.max_weight for part in parts) * sum(part.row_count for part in parts)
        slack *= late.weight_sum / max(1, late.row_count) / sum(part.weight_sum for part in parts)
        description = f"the progressive loss of the last {late.row_count} training rows"
        max_ratio = 1.0 if is_lasting else MAX_FINAL_LOSS_RATIO
        check_loss(sums, rate, max_ratio, slack, description, rate_keys)


def _sum_late_rounds(history: Sequence[Statistics], row_count: float) -> Statistics:
    """Return the totals of the last rounds that have `row_count` rows, at most of the last half."""
    totals = Statistics()
    for statistics in history[::-1][: len(history) // 2]:
        if totals.row_count < row_count:
            totals = sum_statistics((totals, statistics))
    return totals


def _has_lasting_excess(parts: Sequence[SampleLoss], last: Statistics) -> bool:
    """Return whether a module's progressive log loss is too high even in the `last` rounds.

    The noise of a module that sums many fields lasts, unlike the errors after a drift. Its loss
    must then exceed the fixed margin and the sampling noise, but not their sum.
    """
    if not has_log_loss(parts):
        return False
    losses = [(part.weight_sum, part.custom) for part in parts if part.custom]
    constant = sum(w * loss.constant for w, loss in losses) / sum(w for w, _ in losses)
    return last.loss_sum > MAX_FINAL_LOSS_RATIO * constant * last.weight_sum


def _describe_custom_excess(
    parts: Sequence[SampleLoss], history: Sequence[Statistics], late: Statistics, is_lasting: bool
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
        exceeds = partial(
            _exceeds_loss, evidence / max(part.max_weight for part in parts), is_lasting
        )
        has_risen = exceeds(loss, min(initial, *means)) or exceeds(means[-1], initial)
        if has_risen and exceeds(loss, constant):
            return (
                f"the {name} on the last training rows is {loss:.4g}, and that of a constant is "
                f"{constant:.4g}"
            )
    return None


def _exceeds_loss(row_count: float, is_lasting: bool, loss: float, limit: float) -> bool:
    """Compare means of any scale, allowing for the noise of `row_count` equally weighted rows."""
    if row_count < 1:
        return False
    noise = DEVIATION_COUNT / math.sqrt(row_count) + MIN_EXCESS_LOSS / row_count
    margin = MAX_FINAL_LOSS_RATIO - 1
    return loss > limit + abs(limit) * (max(margin, noise) if is_lasting else margin + noise)
