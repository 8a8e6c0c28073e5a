"""The merge rule of embedding tables. journal/network-merge-rule.md has the measurements.

A learner whose step sizes times curvatures sum to `t` has covered `1 - exp(-collinearity * t)` of
the distance to its optimum: its *convergence fraction*. The owner scales the sum of the shards'
changes by the fraction of one learner that sees all rows, over the sum of the shards' fractions.
That gives the sum for a rare row and the mean for a frequent one. Nesterov momentum, in proportion
to that learner's fraction, makes up for the progress that a mean loses. A row without an update
stays unchanged.

A row's values are its parameters, and then one AdaGrad accumulator per parameter group. Its update
has the changes of all values, and then one convergence fraction per group.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.core.statistics import Statistics
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.models.network.rounds import RoundPlan


class ParameterGroup(NamedTuple):
    """Columns whose step size is `(scale * accumulator + offset) ** -0.5`."""

    start: int
    stop: int
    scale: np.float32
    offset: np.float32
    collinearity: float
    """An upper bound on the number of parameters that correct one error together."""
    min_fraction: float = 0.0
    """For a loss whose curvature the accumulator may underestimate. A row then moves at most the
    mean of the shards that updated it, divided by this."""


class ConvergenceRule:
    """A subclass completes `TableRule`."""

    def __init__(self, groups: tuple[ParameterGroup, ...], plans: Sequence[RoundPlan]) -> None:
        self._groups = groups
        self._plans = plans

    def compute_mean_scale(self, plan: RoundPlan) -> float:
        """Return the mean factor on the step sizes of a round."""
        return 1.0

    def derive_groups(self, plan: RoundPlan) -> tuple[ParameterGroup, ...]:
        """Return the parameter groups with the collinearities of a round."""
        return self._groups

    def fill_fractions(self, plan: RoundPlan, old_values: Floats, local_update: Floats) -> None:
        """Complete a local update that has the changes of all values."""
        step_scale = self.compute_mean_scale(plan)
        _fill_fractions(self.derive_groups(plan), step_scale, old_values, local_update)

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        plan = self._plans[len(history) - 1]
        if plan.shard_count == 1:
            values += totals[:, : values.shape[1]]
        else:
            step_scale = self.compute_mean_scale(plan)
            _merge_rows(self.derive_groups(plan), step_scale, plan.momentum, values, state, totals)
        if not plan.momentum:
            state[:] = 0


@inline_kernel
def compute_inverse_step(group: ParameterGroup, accumulator: float, curvature: float) -> float:
    """Return 1 over the step size in the middle of a round that adds `curvature`."""
    midpoint = accumulator + np.float32(0.5) * curvature
    return float(np.sqrt(group.scale * midpoint + group.offset))


@inline_kernel
def _compute_fraction(
    group: ParameterGroup, step_scale: float, accumulator: float, curvature: float
) -> float:
    exponent = group.collinearity * step_scale * curvature
    exponent /= compute_inverse_step(group, accumulator, curvature)
    return exponent * (1 - 0.5 * exponent) if exponent < 1e-3 else 1 - compute_exp(-exponent)


@kernel
def _fill_fractions(
    groups: tuple[ParameterGroup, ...], step_scale: float, old_values: Floats, local_update: Floats
) -> None:
    for index, group in enumerate(groups):
        column = groups[-1].stop + index
        # With contiguous copies of the columns, the loop over the fractions is vectorized.
        fractions = old_values[:, column].copy()
        curvatures = local_update[:, column].copy()
        for row in range(len(fractions)):
            fractions[row] = _compute_fraction(group, step_scale, fractions[row], curvatures[row])
        for row in range(len(fractions)):
            local_update[row, column + len(groups)] = max(fractions[row], group.min_fraction)


@kernel
def _merge_rows(
    groups: tuple[ParameterGroup, ...],
    step_scale: float,
    momentum: float,
    values: Floats,
    velocity: Floats,
    totals: Floats,
) -> None:
    fractions = np.empty(len(values))
    scales = np.empty(len(values))
    for index, group in enumerate(groups):
        accumulator_column = groups[-1].stop + index
        # With contiguous copies of the columns, the loop over the fractions is vectorized.
        accumulators = values[:, accumulator_column].copy()
        curvatures = totals[:, accumulator_column].copy()
        fraction_sums = totals[:, accumulator_column + len(groups)].copy()
        for row in range(len(values)):
            fraction_sum = fraction_sums[row]
            fraction = _compute_fraction(group, step_scale, accumulators[row], curvatures[row])
            if group.min_fraction:
                fraction = max(fraction, fraction_sum / (1 + fraction_sum - group.min_fraction))
            fractions[row] = fraction
            # Only quantization makes the sum of the shards' fractions the smaller one.
            scales[row] = fraction / max(fraction_sum, fraction)
        for row in range(len(values)):
            if fractions[row] == 0:
                continue
            scale = scales[row]
            decay = momentum * fractions[row]
            for column in range(np.uint32(group.start), np.uint32(group.stop)):
                update = scale * totals[row, column]
                speed = np.float32(decay * velocity[row, column] + update)
                velocity[row, column] = speed
                values[row, column] += update + decay * speed
            values[row, accumulator_column] += curvatures[row]
