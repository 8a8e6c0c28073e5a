"""The divergence guard: a model must not predict its training rows worse than a constant does.

Both checks use integer sums, so a run fails in the same round on every fleet.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.kernels.arrays import Floats
from scatterfit.models.fm.step_sizes import StepSettings
from scatterfit.models.logit_sums import LogitSums, sum_totals
from scatterfit.models.metrics import compute_probabilities
from scatterfit.models.row_weights import compute_relative_weights, count_rows

MAX_ROUND_LOSS_RATIO = 3.0
"""Later rounds can repair a bad round, and unseen kinds of rows raise its loss too."""
MAX_FINAL_LOSS_RATIO = 1.05
DEVIATION_COUNT = 4
MIN_EXCESS_LOSS = 20


def check_progressive_loss(
    history: Sequence[Statistics], training: ResolvedTraining, settings: StepSettings
) -> None:
    """Raise `ModelError` if the loss of all rounds so far is far above the constant's."""
    if training.divergence_check_fraction:
        description = f"the progressive log loss up to round {len(history)}"
        slack = float(settings.high_weight) / training.negative_sampling_rate
        bias = float(settings.bias)
        _check_loss(sum_statistics(history), bias, MAX_ROUND_LOSS_RATIO, slack, description)


class FinalLossCheck:
    """Collects the last version's loss on a sample of the training rows."""

    def __init__(self, settings: StepSettings) -> None:
        self._settings = settings
        self._sums = LogitSums()
        self._rows = Statistics()
        self._max_weight = 1.0

    def add_rows(self, logits: Floats, batch: RowBatch) -> None:
        weights = compute_relative_weights(batch, self._settings.unit_weight)
        self._sums.add_rows(logits, batch.labels, weights)
        self._rows = sum_statistics((self._rows, count_rows(batch.labels, weights)))
        self._max_weight = float(weights.max(initial=self._max_weight))

    def check_loss(self) -> None:
        """Raise `ModelError` if the version fits the rows badly."""
        if not self._rows.weight_sum:
            return
        totals = sum_totals([self._sums.encode_sums()])
        loss = round(totals.scaled_loss_sum / totals.weights.sum() * self._rows.weight_sum)
        rows = msgspec.structs.replace(self._rows, scaled_loss_sum=loss)
        description = f"the final log loss on {rows.row_count} training rows"
        bias = float(self._settings.bias)
        _check_loss(rows, bias, MAX_FINAL_LOSS_RATIO, self._max_weight, description)


def _check_loss(
    rows: Statistics, bias: float, max_ratio: float, noise_scale: float, description: str
) -> None:
    """Allow for the sampling noise of few rows, which is multiplied by `noise_scale`."""
    rate = float(compute_probabilities(np.array([bias], np.float32))[0])
    # Rows without clicks make the constant look better than it is.
    losses = (
        -count * compute_log(rate) - (rows.weight_sum - count) * compute_log(1 - rate)
        for count in (rows.positive_weight_sum, rate * rows.weight_sum)
    )
    constant_loss = max(losses)
    loss = rows.scaled_loss_sum / LOSS_SCALE
    noise = DEVIATION_COUNT * math.sqrt(noise_scale * constant_loss) + noise_scale * MIN_EXCESS_LOSS
    if loss > max_ratio * constant_loss + noise:
        raise ModelError(
            f"training diverged: {description} is {loss / rows.weight_sum:.4g}, and that of a "
            f"constant is {constant_loss / rows.weight_sum:.4g}; lower "
            "training.linear_learning_rate and training.factor_learning_rate, or raise "
            "training.round_count"
        )
