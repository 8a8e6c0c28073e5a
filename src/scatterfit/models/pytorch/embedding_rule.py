"""The saturation rule for any table that row-wise AdaGrad trains. Does not import PyTorch.

A module's curvature is unknown. The squared gradient estimates it, so a shard's convergence
exponent, the sum of step size times curvature, follows from the growth of the accumulator.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.core.model import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind, count_columns
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel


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
        _merge_rows(values, state, totals, self._settings.momentum, self._settings.max_scale)
        if prior := self._settings.shrinkage_priors.get(len(history)):
            growth = np.maximum(values[:, -1:] - np.float32(self._settings.initial_accumulator), 0)
            values_per_row = self._settings.hash_buckets_per_row * float(np.mean(growth > 0))
            prior *= min(values_per_row * values_per_row, 1.0)
            shares = growth / (growth + np.float32(prior or 1))
            values[:, :-1] *= shares
            state *= shares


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
