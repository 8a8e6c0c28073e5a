"""The saturation rule for any table that row-wise AdaGrad trains. Does not import PyTorch.

A module's curvature is unknown. The squared gradient estimates it, so a shard's progress, the sum
of step size times curvature, follows from the growth of the accumulator.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.core.model import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind, count_columns
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel


class EmbeddingSettings(NamedTuple):
    coverage_rate: float
    """A shard's progress is this times the growth of the accumulator's square root."""
    momentum: float
    max_scale: float
    initial_accumulator: float


class EmbeddingRule:
    """Reports the change of the weights and of the accumulator, the progress and the coverage."""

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
        report = np.empty((len(old_values), count_columns(self.update_encodings)), np.float32)
        _fill_report(old_values, new_values, self._settings.coverage_rate, report)
        return report

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        _merge_rows(values, state, totals, self._settings)


@kernel
def _fill_report(old_values: Floats, new_values: Floats, rate: float, report: Floats) -> None:
    width = old_values.shape[1] - 1
    for row in range(len(report)):
        for column in range(width + 1):
            report[row, column] = new_values[row, column] - old_values[row, column]
        root_sum = np.sqrt(new_values[row, width]) + np.sqrt(old_values[row, width])
        progress = max(rate * report[row, width] / root_sum, 1e-6)
        report[row, width + 1] = progress
        report[row, width + 2] = 1 - compute_exp(-progress)


@kernel
def _merge_rows(
    values: Floats, velocity: Floats, totals: Floats, settings: EmbeddingSettings
) -> None:
    width = values.shape[1] - 1
    for row in range(len(values)):
        if totals[row, width + 2] == 0:
            continue
        coverage = 1 - compute_exp(-np.float64(totals[row, width + 1]))
        scale = min(coverage / totals[row, width + 2], settings.max_scale)
        for column in range(width):
            values[row, column] += scale * totals[row, column]
        for column in range(velocity.shape[1]):
            velocity[row, column] *= settings.momentum
            velocity[row, column] += scale * totals[row, column]
            values[row, column] += settings.momentum * velocity[row, column]
        values[row, width] += scale * totals[row, width]
