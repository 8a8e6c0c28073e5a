"""The merge rule of several shards. `journal/merge-rule.md` has the effect of each constant.

A learner whose step sizes times curvatures sum to `t` has covered `1 - exp(-collinearity * t)` of
the distance to its optimum: its *convergence fraction*. A shard divides its change by that
fraction, and its local update is this distance times its curvature. The owner moves toward the
curvature-weighted mean of these optima by the convergence fraction of one learner that sees the
rows of all shards. Momentum follows.

A linearization cannot grow the factors from near 0 in one step. So a *pilot round* can come first,
in which one shard descends the log loss itself, and the owner adds its changes as they are.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import is_pilot_round, list_round_positions
from scatterfit.core.statistics import Statistics
from scatterfit.kernels.arithmetic import compute_exp
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.vector import fill_vector, load_vector, store_vector
from scatterfit.models.embeddings.click_count_weights import (
    ClickCountWeights,
    derive_click_count_weights,
)
from scatterfit.models.embeddings.round_settings import (
    RoundSettings,
    average_rounds,
    derive_round_settings,
)
from scatterfit.models.families.fm.settings import FmSettings
from scatterfit.models.families.fm.shape import FM_WIDTH, LINEAR_WIDTH, RowShape
from scatterfit.models.families.fm.step_sizes import (
    LINEAR_PRIOR,
    StepSettings,
    StepSize,
    compute_amplification,
    compute_factor_prior,
    compute_step_divisor,
)
from scatterfit.models.families.fm.undo_log import LocalChanges

MAX_SHARED_STEP = 0.8
"""The factors of the fields that most rows share move alike. This bounds the sum of their steps,
half of whose square the linearization omits. See journal/merge-stability.md."""


class GroupSettings(NamedTuple):
    """The owner's settings for the linear weights or for the factors."""

    collinearity: float
    """The number of fields that are assumed to move a logit together."""
    learning_rate: float
    prior: float
    precision: float
    """Added to the inverse step size, like the precision of a Gaussian prior on the parameters."""
    momentum: float
    saturated_momentum: float
    """Added in proportion to the convergence fraction, since frequent features lag the most."""
    max_step: float
    """The radius of the trust region, outside of which the linearization is not valid."""
    max_step_growth: float
    """The radius grows by this times a round's share of all the curvature so far. A feature may
    have most of its rows in one round, and then no later step makes up for a limited one."""


class GaussNewtonRule:
    """A local update has each distance times its curvature, the curvatures, a sampling weight."""

    def __init__(self, shape: RowShape, training: ResolvedTraining, summary: InputSummary) -> None:
        self.update_encodings = shape.value_encodings
        self.squared_error_column: int | None = shape.value_count
        self.state_column_count = shape.parameter_count
        self._training = training
        self._is_shuffled = summary.is_shuffled
        # What a logit gains if every linear weight gains 1. A list of length `n` adds `sqrt(n)`.
        list_value_sum = math.sqrt(summary.list_count * summary.mean_list_value_count)
        self._value_sum = max(summary.field_count + list_value_sum, 1.0)
        self._positions = list_round_positions(training)
        self._click_weights = derive_click_count_weights(summary, training.round_count)
        self._groups = _derive_group_settings(training, summary, self._click_weights)
        # Their ratio to the owner's is the gain of the stiffest direction, and must stay below 1.
        self._local_collinearities = (
            self._click_weights.interpolate(0.186, 0.2, 0.31) * summary.total_field_count,
            self._click_weights.interpolate(0.57, 0.52, 0.52) * summary.total_field_count,
        )

    def compute_local_update(self, changes: LocalChanges, steps: StepSettings) -> Floats:
        row_count, value_count = changes.old_values.shape
        local_update = np.empty((row_count, value_count + 1), np.float32)
        kernels = {FM_WIDTH: _fill_fm_update, LINEAR_WIDTH: _fill_linear_update}
        fill_update = kernels.get(self.state_column_count, _fill_update_of_any_rank)
        fill_update(changes, steps, self._local_collinearities, local_update)
        return local_update

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        if len(history) == 1:  # A warm start must not inherit a velocity.
            state[:] = 0
        if is_pilot_round(self._training, len(history)):
            values += totals
            return
        settings = derive_round_settings(
            history, self._positions, self._click_weights, self._value_sum
        )
        if self._is_shuffled:
            settings = average_rounds(settings, history, len(self._positions))
        _merge_rows(values, state, totals, self._groups, settings)


def compute_pilot_update(changes: LocalChanges) -> Floats:
    """Return the change of each value, and a sampling weight at which every row is reported."""
    old_values, new_values, round_curvatures = changes
    row_count, group_count = round_curvatures.shape
    distances = (new_values - old_values)[:, :-group_count]
    return np.hstack([distances, round_curvatures, np.ones((row_count, 1), np.float32)])


def _derive_group_settings(
    training: ResolvedTraining, summary: InputSummary, click_weights: ClickCountWeights
) -> tuple[GroupSettings, GroupSettings]:
    """Return the settings of the linear weights and of the factors."""
    rates = FmSettings.read(training)
    interpolate = click_weights.interpolate
    field_count = summary.total_field_count
    root = math.sqrt(field_count)
    # Under label noise, the best learning rates fall faster with the field count than the defaults.
    ratio = math.sqrt(math.sqrt(4 / root))
    cube = ratio * ratio * ratio
    shared_count = summary.overlap.shared_field_count if summary.overlap else 0
    linear = GroupSettings(
        collinearity=interpolate(0.21, 0.226, 0.35) * field_count,
        learning_rate=interpolate(1.16 * ratio, 1.16 * ratio, 0.8) * rates.linear_learning_rate,
        prior=LINEAR_PRIOR,
        precision=interpolate(0.36, 0.41, 0.0) * field_count,
        momentum=interpolate(0.16, 0.12, 0.2),
        saturated_momentum=interpolate(0.2, 0.24, 0.2),
        max_step=interpolate(0.6, 0.8, 1.3) / root,
        max_step_growth=2.0,
    )
    factor = GroupSettings(
        collinearity=interpolate(0.66, 0.6, 0.6) * field_count,
        learning_rate=interpolate(1.3 * cube, 0.85 * cube, 0.8) * rates.factor_learning_rate,
        prior=compute_factor_prior(summary),
        precision=0.0,
        momentum=interpolate(0.07, 0.21, 0.25),
        saturated_momentum=interpolate(0.26, 0.38, 0.3),
        max_step=min(interpolate(0.25, 0.33, 0.4) / root, MAX_SHARED_STEP / max(shared_count, 1)),
        max_step_growth=0.0,
    )
    return linear, factor


@inline_kernel
def _compute_convergence_ratio(exponent: float) -> float:
    """Return `(1 - exp(-exponent)) / exponent`, which is 1 at 0."""
    return 1 - 0.5 * exponent if exponent < 1e-3 else (1 - compute_exp(-exponent)) / exponent


@kernel
def _fill_update_scales(
    size: StepSize,
    amplifications: Floats,
    collinearity: float,
    accumulators: Floats,
    curvatures: Floats,
    scales: Floats,
) -> None:
    """Compute curvature times collinearity over convergence fraction. The loop is vectorized."""
    for row in range(len(curvatures)):
        start = accumulators[row]
        curvature = curvatures[row]
        amplification = amplifications[row]
        start_divisor = compute_step_divisor(size, start, amplification)
        end_divisor = compute_step_divisor(size, start + amplification * curvature, amplification)
        inverse_step = 0.5 * ((start_divisor + end_divisor) / amplification)
        scales[row] = inverse_step / _compute_convergence_ratio(
            collinearity * curvature / inverse_step
        )


@inline_kernel
def _fill_update(
    changes: LocalChanges,
    steps: StepSettings,
    collinearities: tuple[float, float],
    local_update: Floats,
    width: int,
) -> None:
    old_values, new_values, round_curvatures = changes
    has_factors = width > LINEAR_WIDTH
    group_count = 2 if has_factors else 1
    # Contiguous copies of the columns let `_fill_update_scales` use vector instructions.
    columns = np.empty((3, group_count, len(local_update)), np.float32)
    accumulators = columns[0]
    curvatures = columns[1]
    scales = columns[2]
    amplifications = np.empty(len(local_update), np.float32)
    for row in range(len(local_update)):
        amplifications[row] = compute_amplification(steps, old_values[row, width])
        for group in range(group_count):
            accumulators[group, row] = old_values[row, width + group]
            curvatures[group, row] = round_curvatures[row, group]
    for group in range(group_count):
        _fill_update_scales(
            (steps.linear, steps.factor)[group],
            amplifications,
            collinearities[group],
            accumulators[group],
            curvatures[group],
            scales[group],
        )
    for row in range(len(local_update)):
        if width == FM_WIDTH:
            distances = load_vector(new_values, row, 0) - load_vector(old_values, row, 0)
            distances = fill_vector(scales[0, row], scales[1, row]) * distances
            store_vector(local_update, row, 0, distances)
        else:
            for column in range(width):
                distance = new_values[row, column] - old_values[row, column]
                local_update[row, column] = scales[min(column, 1), row] * distance
        for group in range(group_count):
            local_update[row, width + group] = curvatures[group, row]
        # The first column is about the sum of the errors. A frequent row must always be reported.
        error = local_update[row, 0]
        curvature = curvatures[0, row]
        local_update[row, width + group_count] = error * error + curvature * curvature


@kernel
def _fill_fm_update(
    changes: LocalChanges,
    steps: StepSettings,
    collinearities: tuple[float, float],
    local_update: Floats,
) -> None:
    _fill_update(changes, steps, collinearities, local_update, FM_WIDTH)


@kernel
def _fill_linear_update(
    changes: LocalChanges,
    steps: StepSettings,
    collinearities: tuple[float, float],
    local_update: Floats,
) -> None:
    _fill_update(changes, steps, collinearities, local_update, LINEAR_WIDTH)


@kernel
def _fill_update_of_any_rank(
    changes: LocalChanges,
    steps: StepSettings,
    collinearities: tuple[float, float],
    local_update: Floats,
) -> None:
    _fill_update(changes, steps, collinearities, local_update, changes.old_values.shape[1] - 2)


@inline_kernel
def _compute_step_size(settings: GroupSettings, is_factor: bool, accumulator: float) -> float:
    """Return AdaGrad's step size. That of the factors falls with the power 3/8 instead of 1/2."""
    step_size = settings.learning_rate / math.sqrt(settings.prior + accumulator)
    if is_factor:
        step_size *= math.sqrt(math.sqrt(math.sqrt(1 + accumulator / settings.prior)))
    return step_size / (1 + settings.precision * step_size)


@kernel
def _merge_rows(
    values: Floats,
    velocity: Floats,
    totals: Floats,
    groups: tuple[GroupSettings, GroupSettings],
    round_settings: RoundSettings,
) -> None:
    parameter_count = velocity.shape[1]
    step_scale, momentum_scale, lookahead, factor_scale, damping, row_ratio, shift = round_settings
    for row in range(len(values)):
        for group in range(values.shape[1] - parameter_count):
            settings = groups[group]
            accumulator = parameter_count + group
            curvature = totals[row, accumulator]
            if curvature == 0:
                continue
            midpoint = values[row, accumulator] + 0.5 * curvature
            scale = step_scale * _compute_step_size(settings, group > 0, midpoint)
            scale *= factor_scale if group else 1.0
            # The accumulator can include the curvature of a warm start's base, which is older.
            run_curvature = min(midpoint, row_ratio * curvature)
            scale /= 1 + damping * settings.collinearity * scale * run_curvature
            exponent = settings.collinearity * scale * curvature
            ratio = _compute_convergence_ratio(exponent)
            momentum = settings.momentum + settings.saturated_momentum * ratio * exponent
            momentum *= momentum_scale
            columns = range(group, parameter_count if group else 1)
            square_sum = 0.0
            for column in columns:
                square_sum += np.float64(totals[row, column]) * totals[row, column]
            scale *= ratio
            # A smooth limit: the norm of the group's step approaches the radius from below.
            share = curvature / (settings.prior + values[row, accumulator] + curvature)
            relative_scale = scale / (settings.max_step * (1 + settings.max_step_growth * share))
            scale /= math.sqrt(1 + square_sum * relative_scale * relative_scale)
            for column in columns:
                step = momentum * velocity[row, column] + scale * totals[row, column]
                values[row, column] += step + lookahead * (step - velocity[row, column])
                velocity[row, column] = step
            if shift and group == 0:
                values[row, 0] += shift
            values[row, accumulator] += curvature
