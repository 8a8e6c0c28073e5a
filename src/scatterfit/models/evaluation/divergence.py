"""The divergence guard: a model must not predict its training rows worse than a constant does.

Both checks use exact sums, so a run fails in the same round on every fleet.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.statistics import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.evaluation.logit_sums import LogitTotals, sum_totals
from scatterfit.models.evaluation.metrics import compute_probabilities, derive_metrics
from scatterfit.models.evaluation.sample_loss import SampleLoss

MAX_ROUND_LOSS_RATIO = 3.0
"""Later rounds can repair a bad round, and unseen kinds of rows raise its loss too."""
MAX_FINAL_LOSS_RATIO = 1.05
DEVIATION_COUNT = 4
MIN_EXCESS_LOSS = 20
HASHED_RATE_KEYS = "training.linear_learning_rate and training.factor_learning_rate"
NETWORK_RATE_KEYS = "training.dense_learning_rate and training.embedding_learning_rate"


class LossSums(NamedTuple):
    loss_sum: float
    weight_sum: float
    positive_weight_sum: float


def describe_rate_keys(training: ResolvedTraining) -> str:
    """Return the keys of the learning rates that the model's type has."""
    if training.dense_learning_rate is None:
        return HASHED_RATE_KEYS
    if training.embedding_learning_rate is None:
        return f"training.dense_learning_rate, {HASHED_RATE_KEYS}"
    return NETWORK_RATE_KEYS


def check_progressive_loss(
    history: Sequence[Statistics],
    training: ResolvedTraining,
    bias: float,
    high_weight: float,
    subject: str = "",
) -> None:
    """Raise `ModelError` if the loss of all rounds so far is far above the constant's.

    After a run of one label, the evaluation round decides between a restart and the error.
    """
    if training.divergence_check_fraction and not any(part.run_task_count for part in history):
        description = f"the progressive log loss{subject} up to round {len(history)}"
        slack = high_weight / training.negative_sampling_rate
        totals = sum_statistics(history)
        rate = float(compute_probabilities(np.array([bias], np.float32))[0])
        sums = LossSums(
            totals.scaled_loss_sum / LOSS_SCALE, totals.weight_sum, totals.positive_weight_sum
        )
        rate_keys = describe_rate_keys(training)
        check_loss(sums, rate, MAX_ROUND_LOSS_RATIO, slack, description, rate_keys)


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
    if beats_constant(sample, offset):
        return
    weight_sum = math.fsum(part.weight_sum for part in parts)
    positive_sum = math.fsum(part.positive_weight_sum for part in parts)
    check_loss(
        LossSums(loss * weight_sum, weight_sum, positive_sum),
        totals.positive_weight_sum / totals.weight_sum,
        MAX_FINAL_LOSS_RATIO,
        max(part.max_weight for part in parts),
        f"the final log loss on {sum(part.row_count for part in parts)} training rows",
        rate_keys,
    )


def beats_constant(totals: LogitTotals, offset: float) -> bool:
    """Return whether the rows have both classes, and with `offset` a lower loss than a constant."""
    return (derive_metrics(totals.shift_logits(offset)).normalized_entropy or 1) < 1


def check_loss(
    rows: LossSums,
    rate: float,
    max_ratio: float,
    noise_scale: float,
    description: str,
    rate_keys: str,
) -> None:
    """Raise `ModelError` with the result of `describe_excess_loss`, if it has one."""
    if comparison := describe_excess_loss(rows, rate, max_ratio, noise_scale, description):
        raise create_divergence_error(comparison, rate_keys)


def describe_excess_loss(
    rows: LossSums, rate: float, max_ratio: float, noise_scale: float, description: str
) -> str | None:
    """Allow for the sampling noise of few rows, which is multiplied by `noise_scale`."""
    # Rows without clicks make the constant look better than it is.
    losses = (
        -count * compute_log(rate) - (rows.weight_sum - count) * compute_log(1 - rate)
        for count in (rows.positive_weight_sum, rate * rows.weight_sum)
    )
    constant_loss = max(losses)
    loss = rows.loss_sum
    noise = DEVIATION_COUNT * math.sqrt(noise_scale * constant_loss) + noise_scale * MIN_EXCESS_LOSS
    if loss <= max_ratio * constant_loss + noise:
        return None
    return (
        f"{description} is {loss / rows.weight_sum:.4g}, and that of a constant is "
        f"{constant_loss / rows.weight_sum:.4g}"
    )


def create_divergence_error(comparison: str, rate_keys: str) -> ModelError:
    return ModelError(
        f"training diverged: {comparison}; lower {rate_keys}, or raise training.round_count. "
        "If the newest labels are incomplete, set data.label_delay_seconds, and if the logs have "
        "copies of rows, set data.row_id"
    )
