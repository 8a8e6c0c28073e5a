"""`ConvergenceRule` for the linear weights and the factors of type `deepfm`."""

from collections.abc import Sequence

import numpy as np

from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.vector import load_vector, store_vector
from scatterfit.models.families.fm.shape import FM_SHAPE, FM_WIDTH, RowShape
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
LATE_COLLINEARITY_RATIO = 0.5
EARLY_ROUND_FRACTION = 0.4
"""On large shards only the early rounds oscillate, and the collinearity falls during those."""
GROUP_COUNT = FM_SHAPE.group_count


class DeepFmRule(ConvergenceRule):
    """A local update ends with a sampling weight."""

    def __init__(
        self,
        shape: RowShape,
        steps: StepSettings,
        plans: Sequence[RoundPlan],
        field_count: int,
        has_large_shards: bool,
    ) -> None:
        width = shape.parameter_count
        linear = ParameterGroup(0, 1, *steps.linear[:2], LINEAR_COLLINEARITY * field_count)
        factors = ParameterGroup(1, width, *steps.factor[:2], FACTOR_COLLINEARITY * field_count)
        super().__init__((linear, factors), plans)
        self._late_ratio = LATE_COLLINEARITY_RATIO if has_large_shards else 1.0
        self.update_encodings: ColumnEncodings = (
            *shape.value_encodings[:GROUP_COUNT],
            ColumnGroup(Kind.NON_NEGATIVE, 2 * GROUP_COUNT),
        )
        self.squared_error_column: int | None = shape.value_count + GROUP_COUNT
        self.state_column_count = 0 if steps.is_sequential else width

    def derive_groups(self, plan: RoundPlan) -> tuple[ParameterGroup, ...]:
        linear, factors = self._groups
        progress = min(self._plans.index(plan) / len(self._plans) / EARLY_ROUND_FRACTION, 1)
        ratio = 1 + (self._late_ratio - 1) * progress
        return linear, factors._replace(collinearity=ratio * factors.collinearity)

    def compute_mean_scale(self, plan: RoundPlan) -> float:
        return compute_step_scale(plan, plan.step_count / 2)

    def compute_local_update(self, plan: RoundPlan, changes: LocalChanges) -> Floats:
        row_count, value_count = changes.old_values.shape
        local_update = np.empty((row_count, value_count + GROUP_COUNT + 1), np.float32)
        _fill_update(changes, self._groups[0], local_update)
        self.fill_fractions(plan, changes.old_values, local_update)
        if plan.shard_count == 1:  # No other shard averages out the noise of sampling.
            local_update[:, -1] = 1
        return local_update


@kernel
def _fill_update(changes: LocalChanges, linear: ParameterGroup, local_update: Floats) -> None:
    old_values, new_values, round_curvatures = changes
    width = np.uint32(old_values.shape[1] - GROUP_COUNT)
    for row in range(len(local_update)):
        if width == FM_WIDTH:
            change = load_vector(new_values, row, 0) - load_vector(old_values, row, 0)
            store_vector(local_update, row, 0, change)
        else:
            for column in range(width):
                local_update[row, column] = new_values[row, column] - old_values[row, column]
        for group in range(GROUP_COUNT):
            local_update[row, width + group] = round_curvatures[row, group]
        curvature = round_curvatures[row, 0]
        inverse_step = compute_inverse_step(linear, old_values[row, width], curvature)
        error_sum = local_update[row, 0] * inverse_step
        local_update[row, -1] = error_sum * error_sum + curvature * curvature
