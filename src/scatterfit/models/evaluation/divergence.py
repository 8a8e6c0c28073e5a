"""The divergence guard: a model must not predict its training rows worse than a constant does.

Both checks use exact sums, so a run fails in the same round on every fleet.
"""

import math
from collections.abc import Sequence
from functools import partial
from itertools import accumulate, compress
from typing import NamedTuple, Protocol, runtime_checkable

import msgspec
import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import Replica
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import count_rounds, sum_first_epoch
from scatterfit.core.statistics import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.data.batches import concatenate_batches
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.evaluation.logit_sums import sum_totals
from scatterfit.models.evaluation.metrics import compute_probabilities, derive_metrics
from scatterfit.models.interface.composite import CompositeReplica

MAX_ROUND_LOSS_RATIO = 3.0
"""Later rounds can repair a bad round, and unseen kinds of rows raise its loss too."""
MAX_FINAL_LOSS_RATIO = 1.05
DEVIATION_COUNT = 4
MIN_EXCESS_LOSS = 20
HASHED_RATE_KEYS = "training.linear_learning_rate and training.factor_learning_rate"
NETWORK_RATE_KEYS = "training.dense_learning_rate and training.embedding_learning_rate"


class CustomLoss(msgspec.Struct, frozen=True, array_like=True):
    """The weighted means of the loss function that a user's module is trained with."""

    final: float
    initial: float
    """Of the untrained module."""
    constant: float
    task: str


class SampleLoss(msgspec.Struct, frozen=True, array_like=True):
    """The last version's result on one shard's sample of training rows."""

    sums: bytes
    row_count: int
    weight_sum: float
    positive_weight_sum: float
    max_weight: float
    custom: CustomLoss | None = None


@runtime_checkable
class CustomLossLearner(Protocol):
    """A `Learner` whose loss function need not be the log loss."""

    def measure_custom_loss(self, rows: RowBatch) -> CustomLoss | None: ...


class _LossSums(NamedTuple):
    loss_sum: float
    weight_sum: float
    positive_weight_sum: float


def check_progressive_loss(
    history: Sequence[Statistics], training: ResolvedTraining, bias: float, high_weight: float
) -> None:
    """Raise `ModelError` if the loss of all rounds so far is far above the constant's.

    After a run of one label, the evaluation round decides between a restart and the error.
    """
    if training.divergence_check_fraction and not any(part.run_task_count for part in history):
        description = f"the progressive log loss up to round {len(history)}"
        slack = high_weight / training.negative_sampling_rate
        totals = sum_statistics(history)
        rate = float(compute_probabilities(np.array([bias], np.float32))[0])
        sums = _LossSums(
            totals.scaled_loss_sum / LOSS_SCALE, totals.weight_sum, totals.positive_weight_sum
        )
        _check_loss(sums, rate, MAX_ROUND_LOSS_RATIO, slack, description, HASHED_RATE_KEYS)


def find_first_checked_round(history: Sequence[Statistics], training: ResolvedTraining) -> int:
    """Return the first of the last rounds of epoch 1 that have `divergence_check_fraction` of it.

    If the check is disabled, that is the round after the epoch.
    """
    row_counts = [totals.row_count for totals in history[: count_rounds(training, 1)]]
    remaining_count = (training.divergence_check_fraction or 0) * sum(row_counts)
    while row_counts and remaining_count > 0:
        remaining_count -= row_counts.pop()
    return len(row_counts) + 1


def measure_sample_loss(replica: Replica, batches: Sequence[RowBatch]) -> SampleLoss:
    """Evaluate one or more batches of training rows."""
    rows = concatenate_batches(batches)
    weights = [1.0] * rows.row_count if rows.weights is None else rows.weights.tolist()
    learner = replica.learner if isinstance(replica, CompositeReplica) else None
    return SampleLoss(
        bytes(replica.evaluate_shard([rows])),
        rows.row_count,
        math.fsum(weights),
        math.fsum(compress(weights, rows.labels.tolist())),
        max(weights),
        learner.measure_custom_loss(rows) if isinstance(learner, CustomLossLearner) else None,
    )


def check_final_model(
    parts: Sequence[SampleLoss],
    history: Sequence[Statistics],
    training: ResolvedTraining,
    offset: float,
) -> None:
    """Raise `ModelError` if the last version, whose intercept gets `offset`, has diverged."""
    totals = sum_first_epoch(history, training)
    parts = [part for part in parts if part.weight_sum]
    if not parts or training.dense_learning_rate is None:
        check_final_loss(parts, totals, HASHED_RATE_KEYS, offset)
        return
    late = _sum_late_rounds(history, (training.divergence_check_fraction or 0) * totals.row_count)
    # A user's loss function may miscalibrate a model on purpose, so the model must fail by it too.
    if custom := parts[0].custom:
        if (comparison := _describe_custom_excess(parts, history, late)) is None:
            return
        if custom.task != "binary":
            raise _create_divergence_error(comparison, NETWORK_RATE_KEYS)
    check_final_loss(parts, totals, NETWORK_RATE_KEYS, offset)
    # A diverged network can still memorize its last rows, which the progressive loss has not seen.
    if 0 < (rate := totals.positive_weight_sum / totals.weight_sum) < 1:
        sums = _LossSums(late.loss_sum, late.weight_sum, late.positive_weight_sum)
        slack = max(part.max_weight for part in parts) * sum(part.row_count for part in parts)
        slack *= late.weight_sum / max(1, late.row_count) / sum(part.weight_sum for part in parts)
        description = f"the progressive loss of the last {late.row_count} training rows"
        _check_loss(sums, rate, MAX_FINAL_LOSS_RATIO, slack, description, NETWORK_RATE_KEYS)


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


def check_final_loss(
    parts: Sequence[SampleLoss],
    totals: Statistics,
    rate_keys: str = HASHED_RATE_KEYS,
    offset: float = 0.0,
) -> None:
    """Raise `ModelError` if the sample's loss is above that of the click rate of `totals`."""
    sample = sum_totals([part.sums for part in parts])
    loss = derive_metrics(sample).log_loss
    if loss is None or not 0 < totals.positive_weight_sum < totals.weight_sum:
        return
    # The last version has the level of the last hours, which the fitted intercept replaces.
    fitted = derive_metrics(sample.shift_logits(offset))
    if (fitted.normalized_entropy or 1) < 1:
        return
    weight_sum = math.fsum(part.weight_sum for part in parts)
    positive_sum = math.fsum(part.positive_weight_sum for part in parts)
    _check_loss(
        _LossSums(loss * weight_sum, weight_sum, positive_sum),
        totals.positive_weight_sum / totals.weight_sum,
        MAX_FINAL_LOSS_RATIO,
        max(part.max_weight for part in parts),
        f"the final log loss on {sum(part.row_count for part in parts)} training rows",
        rate_keys,
    )


def _check_loss(
    rows: _LossSums,
    rate: float,
    max_ratio: float,
    noise_scale: float,
    description: str,
    rate_keys: str,
) -> None:
    """Allow for the sampling noise of few rows, which is multiplied by `noise_scale`."""
    # Rows without clicks make the constant look better than it is.
    losses = (
        -count * compute_log(rate) - (rows.weight_sum - count) * compute_log(1 - rate)
        for count in (rows.positive_weight_sum, rate * rows.weight_sum)
    )
    constant_loss = max(losses)
    loss = rows.loss_sum
    noise = DEVIATION_COUNT * math.sqrt(noise_scale * constant_loss) + noise_scale * MIN_EXCESS_LOSS
    if loss > max_ratio * constant_loss + noise:
        raise _create_divergence_error(
            f"{description} is {loss / rows.weight_sum:.4g}, and that of a constant is "
            f"{constant_loss / rows.weight_sum:.4g}",
            rate_keys,
        )


def _create_divergence_error(comparison: str, rate_keys: str) -> ModelError:
    return ModelError(
        f"training diverged: {comparison}; lower {rate_keys}, or raise training.round_count"
    )
