"""`ConvergenceRule` for the linear weights and the factors of type `deepfm`."""

from collections.abc import Sequence

import numpy as np

from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.vector import load_vector, store_vector
from scatterfit.models.families.fm.shape import FM_SHAPE, FM_VALUE_COUNT, FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.undo_log import LocalChanges
from scatterfit.models.network.rounds import RoundPlan, compute_step_scale
from scatterfit.models.network.table_rule import (
    ConvergenceRule,
    ParameterGroup,
    compute_inverse_step,
)

LINEAR_COLLINEARITY = 1.25
FACTOR_COLLINEARITY = 3.0
"""Per field. The factors' accumulator is only the mean over their columns, so 1 can oscillate."""
GROUP_COUNT = FM_SHAPE.group_count
SAMPLING_COLUMN = FM_VALUE_COUNT + GROUP_COUNT


class DeepFmRule(ConvergenceRule):
    """A local update ends with a sampling weight."""

    def __init__(self, steps: StepSettings, plans: Sequence[RoundPlan], field_count: int) -> None:
        linear = ParameterGroup(0, 1, *steps.linear[:2], LINEAR_COLLINEARITY * field_count)
        factors = ParameterGroup(1, FM_WIDTH, *steps.factor[:2], FACTOR_COLLINEARITY * field_count)
        super().__init__((linear, factors), plans)
        self.update_encodings: ColumnEncodings = (
            *FM_SHAPE.value_encodings[:GROUP_COUNT],
            ColumnGroup(Kind.NON_NEGATIVE, 2 * GROUP_COUNT),
        )
        self.squared_error_column: int | None = SAMPLING_COLUMN
        self.state_column_count = 0 if steps.is_sequential else FM_WIDTH

    def compute_mean_scale(self, plan: RoundPlan) -> float:
        return compute_step_scale(plan, plan.step_count / 2)

    def compute_local_update(self, plan: RoundPlan, changes: LocalChanges) -> Floats:
        local_update = np.empty((len(changes.old_values), SAMPLING_COLUMN + 1), np.float32)
        _fill_update(changes, self._groups[0], local_update)
        self.fill_fractions(self.compute_mean_scale(plan), changes.old_values, local_update)
        if plan.shard_count == 1:  # No other shard averages out the noise of sampling.
            local_update[:, SAMPLING_COLUMN] = 1
        return local_update


@kernel
def _fill_update(changes: LocalChanges, linear: ParameterGroup, local_update: Floats) -> None:
    old_values, new_values, round_curvatures = changes
    for row in range(len(local_update)):
        change = load_vector(new_values, row, 0) - load_vector(old_values, row, 0)
        store_vector(local_update, row, 0, change)
        for group in range(GROUP_COUNT):
            local_update[row, FM_WIDTH + group] = round_curvatures[row, group]
        curvature = round_curvatures[row, 0]
        inverse_step = compute_inverse_step(linear, old_values[row, FM_WIDTH], curvature)
        error_sum = local_update[row, 0] * inverse_step
        local_update[row, SAMPLING_COLUMN] = error_sum * error_sum + curvature * curvature
