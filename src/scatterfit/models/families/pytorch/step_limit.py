"""Limits the embedding rate of a user's module by the measured slopes of its logit.

All embeddings of a row correct the same error, so their steps add up over the fields and over the
epochs, by an amount that depends on how the module pools them. See
journal/bugs/module-diverges-on-hundreds-of-fields.md and dcn-overfits-in-several-epochs.md.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from torch import Tensor, nn

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import count_rounds
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.merge_rule import INITIAL_ACCUMULATOR
from scatterfit.models.families.pytorch.type_settings import (
    DEFAULT_EMBEDDING_LEARNING_RATE,
    NetworkSettings,
)

MAX_LOGIT_STEP = 2.0
"""The change of a row's logit by the first AdaGrad step of all its embeddings, in one epoch."""
MAX_UNLIMITED_FIELD_COUNT = 100
"""With fewer fields, the limit slows the learning of a few ids beside many small fields."""
MAX_EPOCH_SLOPE = 4
"""Per field, where a sum of scalars has 1. Memorizing raises the slopes of other modules."""
MIN_WEAK_ENTROPY = 0.99
NORMALIZATION_TYPES = (nn.BatchNorm1d, nn.GroupNorm, nn.InstanceNorm1d, nn.LayerNorm)


class StepLimit(NamedTuple):
    """The tables `table_indices` together change a row's logit by at most `max_logit_step`."""

    table_indices: Sequence[int]
    max_logit_step: float
    max_slope_sum: float
    """A higher sum does not lower the rate further. A module that normalizes its embeddings has
    very high slopes, but only until the steps have enlarged them."""


@dataclass(frozen=True)
class StepLimiter:
    training: ResolvedTraining
    summary: InputSummary
    undamped_indices: Sequence[int]
    """The tables whose merge rule does not limit what further epochs memorize."""
    has_log_loss: bool

    def list_limits(
        self, tables: Sequence[Floats], history: Sequence[Statistics]
    ) -> list[StepLimit]:
        """Return the limits of the task that follows `history`, whose version has `tables`."""
        summary = self.summary
        limits = []
        if summary.total_field_count > MAX_UNLIMITED_FIELD_COUNT:
            limits.append(StepLimit(range(len(tables)), MAX_LOGIT_STEP, summary.total_field_count))
        # The epochs of counts only replace the steps that grouping has removed.
        step_count = self.training.epoch_count * min(summary.mean_weight / summary.unit_weight, 1)
        indices = self.undamped_indices if step_count > 1 else ()
        # Tables can memorize the labels only if they have about as many values as there are rows.
        if value_count := sum(_count_trained_rows(tables[index]) for index in indices):
            divisor = step_count if self._has_weak_signal(history) else math.sqrt(step_count)
            divisor *= min(value_count / summary.row_count, 1)
            max_slope_sum = MAX_EPOCH_SLOPE * summary.total_field_count
            limits.append(StepLimit(indices, MAX_LOGIT_STEP / divisor, max_slope_sum))
        return limits

    def _has_weak_signal(self, history: Sequence[Statistics]) -> bool:
        """Return whether the second half of a finished first epoch has barely beaten a constant."""
        count = count_rounds(self.training, 1)
        totals = sum_statistics(history[count // 2 : count])
        rate = totals.positive_weight_sum / (totals.weight_sum or 1)
        if not (self.has_log_loss and 2 <= count <= len(history) and 0 < rate < 1):
            return False
        entropy = -rate * compute_log(rate) - (1 - rate) * compute_log(1 - rate)
        return totals.loss_sum > MIN_WEAK_ENTROPY * entropy * totals.weight_sum


def allows_limits(
    module: nn.Module, model: ModelConfig, training: ResolvedTraining, summary: InputSummary
) -> bool:
    """A job that raises the rate gets that rate, and a normalization layer bounds the steps itself.

    A run of kernel version 6 has no overlap.
    """
    if any(isinstance(layer, NORMALIZATION_TYPES) for layer in module.modules()):
        return False
    rate = NetworkSettings.read(training).embedding_learning_rate
    is_default = rate <= DEFAULT_EMBEDDING_LEARNING_RATE
    return is_default and model.task == "binary" and summary.overlap is not None


def compute_max_rates(
    limits: Iterable[StepLimit], gradients: Sequence[Tensor | None], errors: Tensor | None
) -> Mapping[int, float]:
    """Return rates by table index, given a minibatch's gradients of the tables and the logits."""
    error_sum = 0.0 if errors is None else errors.abs().sum().item()
    rates: dict[int, float] = {}
    for indices, max_logit_step, max_slope_sum in limits if error_sum else ():
        if step_sum := math.fsum(_sum_step_lengths(gradients[index]) for index in indices):
            rate = max_logit_step / min(step_sum / error_sum, max_slope_sum)
            rates |= {index: min(rate, rates.get(index, rate)) for index in indices}
    return rates


def _sum_step_lengths(gradient: Tensor | None) -> float:
    """A dense gradient does not count, since it may include a penalty on the whole table."""
    if gradient is None or not gradient.is_sparse:
        return 0.0
    rows = gradient._values().numpy()
    return float(np.sqrt(rows.shape[1] * np.square(rows).sum(axis=1)).sum())


def _count_trained_rows(table: Floats) -> int:
    return int(np.count_nonzero(table[:, -1] > np.float32(INITIAL_ACCUMULATOR)))
