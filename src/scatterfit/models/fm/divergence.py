"""The divergence guard: a model must not predict its training rows worse than a constant does.

Both checks use integer sums, so a run fails in the same round on every fleet.
"""

import math
from collections.abc import Sequence

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.metrics import compute_probabilities

MAX_ROUND_LOSS_RATIO = 3.0
"""Later rounds can repair a bad round, and unseen kinds of rows raise its loss too."""
MAX_FINAL_LOSS_RATIO = 1.05
DEVIATION_COUNT = 4
MIN_EXCESS_LOSS = 20


def check_progressive_loss(
    history: Sequence[Statistics], training: ResolvedTraining, bias: float
) -> None:
    """Raise `ModelError` if the loss of all rounds so far is far above the constant's."""
    if training.divergence_check_fraction:
        description = f"the progressive log loss up to round {len(history)}"
        slack = 1 / training.negative_sampling_rate
        _check_loss(sum_statistics(history), bias, MAX_ROUND_LOSS_RATIO, slack, description)


def check_final_loss(sample: Statistics, bias: float) -> None:
    """Raise `ModelError` if the last version fits a `sample` of the training rows badly."""
    description = f"the final log loss on {sample.row_count} training rows"
    _check_loss(sample, bias, MAX_FINAL_LOSS_RATIO, 1.0, description)


def _check_loss(
    rows: Statistics, bias: float, max_ratio: float, noise_scale: float, description: str
) -> None:
    """Allow for the sampling noise of few rows, which is multiplied by `noise_scale`."""
    rate = float(compute_probabilities(np.array([bias], np.float32))[0])
    # Rows without clicks make the constant look better than it is.
    losses = (
        -count * compute_log(rate) - (rows.row_count - count) * compute_log(1 - rate)
        for count in (float(rows.positive_count), rate * rows.row_count)
    )
    constant_loss = max(losses)
    loss = rows.scaled_loss_sum / LOSS_SCALE
    noise = DEVIATION_COUNT * math.sqrt(noise_scale * constant_loss) + noise_scale * MIN_EXCESS_LOSS
    if loss > max_ratio * constant_loss + noise:
        raise ModelError(
            f"training diverged: {description} is {loss / rows.row_count:.4g}, and that of a "
            f"constant is {constant_loss / rows.row_count:.4g}; lower "
            "training.linear_learning_rate and training.factor_learning_rate, or raise "
            "training.round_count"
        )
