"""`ConvergenceRule` for the linear weights and the factors of type `deepfm`."""

from collections.abc import Sequence

import numpy as np

from scatterfit.config.model import DEFAULT_RANK
from scatterfit.core.rows import InputSummary
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind
from scatterfit.kernels.arithmetic import ONE
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.vector import load_vector, store_vector
from scatterfit.models.families.deepfm.settings import has_many_shards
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
MIN_SHARED_FRACTION = 0.15
LINEAR_SHARED_SLOPE = 2.0
FACTOR_SHARED_SLOPE = 20.0
"""Both collinearities grow with the fraction of fields that two rows share, beyond that minimum."""
STABLE_LINEAR_COLLINEARITY = 2.5
STABLE_COLUMN_COLLINEARITY = 1.0
"""The minima for many small shards, per value and column. Even if all rows have parallel slopes,
the gain of a merge is then 1 / 2.5 + 1, below the 1.42 that the momentum allows."""
LATE_COLLINEARITY_RATIO = 0.5
EARLY_ROUND_FRACTION = 0.4
"""On large shards only the early rounds oscillate, and the collinearity falls during those."""
GROUP_COUNT = FM_SHAPE.group_count
FREQUENT_CURVATURE = 20_000.0
"""A hash bucket with this linear accumulator, about as many clicks, gets half the owner's decay."""


class DeepFmRule(ConvergenceRule):
    """A local update ends with a sampling weight."""

    def __init__(
        self,
        shape: RowShape,
        steps: StepSettings,
        plans: Sequence[RoundPlan],
        summary: InputSummary,
        has_large_shards: bool,
    ) -> None:
        width = shape.parameter_count
        is_amplified = has_many_shards(plans[-1].shard_count) and not has_large_shards
        collinearities = _derive_collinearities(summary, width - 1, is_amplified)
        linear = ParameterGroup(0, 1, *steps.linear[:2], collinearities[0])
        factors = ParameterGroup(1, width, *steps.factor[:2], collinearities[1])
        super().__init__((linear, factors), plans)
        self._limits_curvatures = has_large_shards and summary.has_version_8_merges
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

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        """Overwrites `totals`. journal/sampling-quality.md has the gains of both corrections."""
        plan = self._plans[len(history) - 1]
        # Each kernel tests whether it applies, so that the warm-up's small job compiles it.
        _decay_frequent_rows(values, totals, np.float32(plan.frequent_step_scale))
        super().merge_rows(values, state, totals, history)
        _limit_factor_curvatures(values, totals, self._limits_curvatures and plan.shard_count > 1)

    def compute_local_update(self, plan: RoundPlan, changes: LocalChanges) -> Floats:
        row_count, value_count = changes.old_values.shape
        local_update = np.empty((row_count, value_count + GROUP_COUNT + 1), np.float32)
        _fill_update(changes, self._groups[0], local_update)
        self.fill_fractions(plan, changes.old_values, local_update)
        if plan.shard_count == 1:  # No other shard averages out the noise of sampling.
            local_update[:, -1] = 1
        return local_update


def _derive_collinearities(
    summary: InputSummary, rank: int, is_amplified: bool = False
) -> tuple[float, float]:
    """Return those of the linear weights and of the factors. See journal/merge-stability.md.

    All hash buckets of a row correct its error together, also the elements of one list. Rows that
    share most fields have parallel slopes, along which all columns of the factors do so too.
    """
    field_count = summary.total_field_count
    if (overlap := summary.overlap) is None:
        return LINEAR_COLLINEARITY * field_count, FACTOR_COLLINEARITY * field_count
    mean_count = max(summary.mean_value_count, 1)
    # The size of the row that a random value is in, since a few long lists can oscillate alone.
    value_count = max(mean_count + overlap.value_count_variance / mean_count, field_count)
    excess = max(overlap.shared_field_count / field_count - MIN_SHARED_FRACTION, 0)
    linear = LINEAR_COLLINEARITY + LINEAR_SHARED_SLOPE * excess
    factor = (FACTOR_COLLINEARITY + FACTOR_SHARED_SLOPE * excess) * max(rank / DEFAULT_RANK, 1)
    if is_amplified:
        linear = max(linear, STABLE_LINEAR_COLLINEARITY)
        factor = max(factor, STABLE_COLUMN_COLLINEARITY * rank)
    return linear * value_count, factor * value_count


@kernel
def _decay_frequent_rows(values: Floats, totals: Floats, step_scale: np.float32) -> None:
    if step_scale == 1:
        return
    width = np.uint32(values.shape[1] - GROUP_COUNT)
    for row in range(len(values)):
        curvature = values[row, width]
        weight = curvature / (curvature + np.float32(FREQUENT_CURVATURE))
        for column in range(width):
            totals[row, column] *= ONE - weight * (ONE - step_scale)


@kernel
def _limit_factor_curvatures(values: Floats, totals: Floats, is_enabled: bool) -> None:
    """Divide the curvature that the merge has added by the sum of the convergence fractions.

    Factors that move by the mean of the shards' changes then keep the step size of one shard.
    """
    if not is_enabled:
        return
    column = np.uint32(values.shape[1] - 1)
    for row in range(len(values)):
        fraction_sum = max(totals[row, column + GROUP_COUNT], ONE)
        values[row, column] -= totals[row, column] * (ONE - ONE / fraction_sum)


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
