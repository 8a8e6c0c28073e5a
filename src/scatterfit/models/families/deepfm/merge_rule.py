"""The merge rule of the table. journal/deepfm.md has the measurements.

A learner whose step sizes times curvatures sum to `t` has covered `1 - exp(-collinearity * t)` of
the distance to its optimum: its *convergence fraction*. The owner scales the sum of the shards'
changes by the fraction of one learner that sees all rows, over the sum of the shards' fractions.
That gives the sum for a rare hash bucket and the mean for a frequent one. Nesterov momentum, in
proportion to that learner's fraction, makes up for the progress that a mean loses.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.vector import load_vector, store_vector
from scatterfit.models.families.deepfm.rounds import RoundPlan, compute_step_scale
from scatterfit.models.families.fm.shape import FM_SHAPE, FM_VALUE_COUNT, FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings, StepSize
from scatterfit.models.families.fm.undo_log import LocalChanges

COLLINEARITY_PER_FIELD = 1.0
GROUP_COUNT = FM_SHAPE.group_count
SAMPLING_COLUMN = FM_VALUE_COUNT + GROUP_COUNT


class _Convergence(NamedTuple):
    sizes: tuple[StepSize, StepSize]
    rate: float
    """The collinearity times the round's factor on the step sizes."""


class ConvergenceRule:
    """A local update has the changes, the curvatures, the fractions and a sampling weight."""

    def __init__(self, steps: StepSettings, plans: Sequence[RoundPlan], field_count: int) -> None:
        self.update_encodings: ColumnEncodings = (
            *FM_SHAPE.value_encodings[:GROUP_COUNT],
            ColumnGroup(Kind.NON_NEGATIVE, 2 * GROUP_COUNT),
        )
        self.squared_error_column: int | None = SAMPLING_COLUMN
        self.state_column_count = 0 if steps.is_sequential else FM_WIDTH
        self._sizes = steps.linear, steps.factor
        self._plans = plans
        self._collinearity = COLLINEARITY_PER_FIELD * field_count

    def compute_local_update(self, plan: RoundPlan, changes: LocalChanges) -> Floats:
        local_update = np.empty((len(changes.old_values), SAMPLING_COLUMN + 1), np.float32)
        _fill_update(changes, self._derive_convergence(plan), local_update)
        if plan.shard_count == 1:  # No other shard averages out the noise of sampling.
            local_update[:, SAMPLING_COLUMN] = 1
        return local_update

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        plan = self._plans[len(history) - 1]
        if plan.shard_count == 1:
            values += totals[:, :FM_VALUE_COUNT]
        else:
            _merge_rows(values, state, totals, self._derive_convergence(plan), plan.momentum)
        if not plan.momentum:
            state[:] = 0

    def _derive_convergence(self, plan: RoundPlan) -> _Convergence:
        scale = compute_step_scale(plan, plan.step_count / 2)
        return _Convergence(self._sizes, self._collinearity * scale)


@inline_kernel
def _compute_inverse_step(size: StepSize, accumulator: float, curvature: float) -> float:
    """Return 1 over the step size in the middle of a round that adds `curvature`."""
    midpoint = accumulator + np.float32(0.5) * curvature
    return float(np.sqrt(size.scale * midpoint + size.offset))


@inline_kernel
def _compute_fraction(size: StepSize, rate: float, accumulator: float, curvature: float) -> float:
    exponent = rate * curvature / _compute_inverse_step(size, accumulator, curvature)
    return exponent * (1 - 0.5 * exponent) if exponent < 1e-3 else 1 - compute_exp(-exponent)


@kernel
def _fill_update(changes: LocalChanges, convergence: _Convergence, local_update: Floats) -> None:
    old_values, new_values, round_curvatures = changes
    sizes, rate = convergence
    for group in range(GROUP_COUNT):
        # With contiguous copies of the columns, the loop over the fractions is vectorized.
        fractions = old_values[:, FM_WIDTH + group].copy()
        curvatures = round_curvatures[:, group].copy()
        size = sizes[group]
        for row in range(len(fractions)):
            fractions[row] = _compute_fraction(size, rate, fractions[row], curvatures[row])
        for row in range(len(fractions)):
            local_update[row, FM_WIDTH + group] = curvatures[row]
            local_update[row, FM_VALUE_COUNT + group] = fractions[row]
    for row in range(len(local_update)):
        change = load_vector(new_values, row, 0) - load_vector(old_values, row, 0)
        store_vector(local_update, row, 0, change)
        curvature = round_curvatures[row, 0]
        inverse_step = _compute_inverse_step(sizes[0], old_values[row, FM_WIDTH], curvature)
        error_sum = local_update[row, 0] * inverse_step
        local_update[row, SAMPLING_COLUMN] = error_sum * error_sum + curvature * curvature


@kernel
def _merge_rows(
    values: Floats, velocity: Floats, totals: Floats, convergence: _Convergence, momentum: float
) -> None:
    sizes, rate = convergence
    for row in range(len(values)):
        for group in range(GROUP_COUNT):
            curvature = totals[row, FM_WIDTH + group]
            if curvature == 0:
                continue
            accumulator = values[row, FM_WIDTH + group]
            fraction = _compute_fraction(sizes[group], rate, accumulator, curvature)
            # Only quantization makes the sum of the shards' fractions the smaller one.
            scale = fraction / max(totals[row, FM_VALUE_COUNT + group], fraction)
            for column in range(group, FM_WIDTH if group else 1):
                update = scale * totals[row, column]
                velocity[row, column] = momentum * fraction * velocity[row, column] + update
                values[row, column] += update + momentum * fraction * velocity[row, column]
            values[row, FM_WIDTH + group] += curvature
