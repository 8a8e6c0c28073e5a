"""The divergence guard: a model must not predict its training rows worse than a constant does.

Both checks use exact sums, so a run fails in the same round on every fleet.
"""

import math
from collections.abc import Sequence
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import LOSS_SCALE, Replica, Statistics, sum_statistics
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import count_rounds
from scatterfit.data.batches import concatenate_batches
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.fm.step_sizes import StepSettings
from scatterfit.models.metrics import combine_evaluations, compute_probabilities

MAX_ROUND_LOSS_RATIO = 3.0
"""Later rounds can repair a bad round, and unseen kinds of rows raise its loss too."""
MAX_FINAL_LOSS_RATIO = 1.05
DEVIATION_COUNT = 4
MIN_EXCESS_LOSS = 20


class SampleLoss(msgspec.Struct, frozen=True, array_like=True):
    """The last version's result on one shard's sample of training rows."""

    sums: bytes
    row_count: int
    weight_sum: float
    positive_weight_sum: float
    max_weight: float


class _LossSums(NamedTuple):
    loss_sum: float
    weight_sum: float
    positive_weight_sum: float


def check_progressive_loss(
    history: Sequence[Statistics], training: ResolvedTraining, settings: StepSettings
) -> None:
    """Raise `ModelError` if the loss of all rounds so far is far above the constant's."""
    if training.divergence_check_fraction:
        description = f"the progressive log loss up to round {len(history)}"
        slack = float(settings.high_weight) / training.negative_sampling_rate
        totals = sum_statistics(history)
        rate = float(compute_probabilities(np.array([settings.bias], np.float32))[0])
        sums = _LossSums(
            totals.scaled_loss_sum / LOSS_SCALE, totals.weight_sum, totals.positive_weight_sum
        )
        _check_loss(sums, rate, MAX_ROUND_LOSS_RATIO, slack, description)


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
    return SampleLoss(
        bytes(replica.evaluate_shard([rows])),
        rows.row_count,
        math.fsum(weights),
        math.fsum(compress(weights, rows.labels.tolist())),
        max(weights),
    )


def check_final_loss(parts: Sequence[SampleLoss], totals: Statistics) -> None:
    """Raise `ModelError` if the sample's loss is above that of the click rate of `totals`."""
    loss = combine_evaluations([part.sums for part in parts]).log_loss if parts else None
    if loss is None or not 0 < totals.positive_weight_sum < totals.weight_sum:
        return
    weight_sum = math.fsum(part.weight_sum for part in parts)
    positive_sum = math.fsum(part.positive_weight_sum for part in parts)
    _check_loss(
        _LossSums(loss * weight_sum, weight_sum, positive_sum),
        totals.positive_weight_sum / totals.weight_sum,
        MAX_FINAL_LOSS_RATIO,
        max(part.max_weight for part in parts),
        f"the final log loss on {sum(part.row_count for part in parts)} training rows",
    )


def _check_loss(
    rows: _LossSums, rate: float, max_ratio: float, noise_scale: float, description: str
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
        raise ModelError(
            f"training diverged: {description} is {loss / rows.weight_sum:.4g}, and that of a "
            f"constant is {constant_loss / rows.weight_sum:.4g}; lower "
            "training.linear_learning_rate and training.factor_learning_rate, or raise "
            "training.round_count"
        )
