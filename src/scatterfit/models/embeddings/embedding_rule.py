"""The saturation rule for any table that row-wise AdaGrad trains. Does not import PyTorch.

A module's curvature is unknown. The squared gradient estimates it, so a shard's convergence
exponent, the sum of step size times curvature, follows from the growth of the accumulator.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind, count_columns
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel

WARM_START_PRIOR_RATIO = 4
"""The damped updates of all epochs add up, whereas shrinking also reduces the earlier ones."""


class EmbeddingSettings(NamedTuple):
    convergence_rate: float
    """A shard's convergence exponent is this times the growth of the accumulator's square root."""
    momentum: float
    max_scale: float
    initial_accumulator: float
    shrinkage_priors: Mapping[int, float] = {}
    """By round, the growth of the accumulator at which a row keeps half of its weights."""
    hash_buckets_per_row: float = 0.0
    """The table's size over the input's. With fewer values than rows, the priors are lower."""
    is_warm_start: bool = False
    """If so, the priors damp the updates of their epochs, since shrinking would erase the base."""


class EmbeddingRule:
    """A local update has the changes of a row, and its convergence exponent and fraction."""

    def __init__(self, width: int, settings: EmbeddingSettings) -> None:
        self.update_encodings: ColumnEncodings = (
            ColumnGroup(Kind.VECTOR, width),
            ColumnGroup(Kind.NON_NEGATIVE, 3),
        )
        self.squared_error_column: int | None = None
        # Also without momentum, since a warm start may continue with other settings.
        self.state_column_count = width
        self._settings = settings

    def compute_local_update(self, old_values: Floats, new_values: Floats) -> Floats:
        local_update = np.empty((len(old_values), count_columns(self.update_encodings)), np.float32)
        _fill_update(old_values, new_values, self._settings.convergence_rate, local_update)
        return local_update

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        settings = self._settings
        if settings.is_warm_start:
            totals = self._damp_updates(values, totals, len(history))
        _merge_rows(values, state, totals, settings.momentum, settings.max_scale)
        if not settings.is_warm_start and (prior := settings.shrinkage_priors.get(len(history))):
            shares = self._compute_shares(values[:, -1:], prior)
            values[:, :-1] *= shares
            state *= shares

    def _damp_updates(self, values: Floats, totals: Floats, round_index: int) -> Floats:
        priors = self._settings.shrinkage_priors
        if not (epoch_ends := [end for end in priors if end >= round_index]):
            return totals
        changes, growth, others = np.hsplit(totals, [values.shape[1] - 1, values.shape[1]])
        accumulators = values[:, -1:] + np.float32(self._settings.max_scale) * growth
        # The base may have trained many more hash buckets than the rounds of one epoch update.
        max_trained_share = min(priors) * float(np.mean(growth > 0))
        prior = WARM_START_PRIOR_RATIO * priors[min(epoch_ends)]
        shares = self._compute_shares(accumulators, prior, max_trained_share)
        return np.hstack((changes * shares, growth, others))

    def _compute_shares(
        self, accumulators: Floats, prior: float, max_trained_share: float = 1.0
    ) -> Floats:
        growth = np.maximum(accumulators - np.float32(self._settings.initial_accumulator), 0)
        trained_share = min(float(np.mean(growth > 0)), max_trained_share)
        values_per_row = self._settings.hash_buckets_per_row * trained_share
        prior *= min(values_per_row * values_per_row, 1.0)
        shares: Floats = growth / (growth + np.float32(prior or 1))
        return shares


@kernel
def _fill_update(old_values: Floats, new_values: Floats, rate: float, local_update: Floats) -> None:
    width = old_values.shape[1] - 1
    for row in range(len(local_update)):
        for column in range(width + 1):
            local_update[row, column] = new_values[row, column] - old_values[row, column]
        root_sum = np.sqrt(new_values[row, width]) + np.sqrt(old_values[row, width])
        exponent = max(rate * local_update[row, width] / root_sum, 1e-6)
        local_update[row, width + 1] = exponent
        local_update[row, width + 2] = 1 - compute_exp(-exponent)


@kernel
def _merge_rows(
    values: Floats, velocity: Floats, totals: Floats, momentum: float, max_scale: float
) -> None:
    width = values.shape[1] - 1
    for row in range(len(values)):
        if totals[row, width + 2] == 0:
            continue
        convergence_fraction = 1 - compute_exp(-np.float64(totals[row, width + 1]))
        scale = min(convergence_fraction / totals[row, width + 2], max_scale)
        for column in range(width):
            values[row, column] += scale * totals[row, column]
        for column in range(velocity.shape[1]):
            velocity[row, column] *= momentum
            velocity[row, column] += scale * totals[row, column]
            values[row, column] += momentum * velocity[row, column]
        values[row, width] += scale * totals[row, width]
