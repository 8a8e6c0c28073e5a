"""The passes over the fields of one row that make up a step of `training.py`.

Sums over the fields run in field order, and the order of every operation is part of a model's bits.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices, allocate_rows
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.kernels.transposition import gather_four_columns, gather_two_columns
from scatterfit.kernels.vector import (
    LANE_COUNT,
    Vector,
    blend_vectors,
    fill_vector,
    get_lane,
    load_vector,
    store_vector,
    sum_rest,
)
from scatterfit.models.fm.logits import combine_sums, load_parameters
from scatterfit.models.fm.shape import (
    FACTOR_COUNT,
    FM_VALUE_COUNT,
    FM_WIDTH,
    LINEAR_VALUE_COUNT,
    LINEAR_WIDTH,
)
from scatterfit.models.fm.step_sizes import StepSettings, compute_inverse_step
from scatterfit.models.fm.undo_log import UndoLog, clear_saved_bits, load_saved_parameters


class RowScratch(NamedTuple):
    """Scratch space for the fields of one row, padded to a multiple of `LANE_COUNT` fields."""

    base_parameters: Floats
    """The parameters at which the loss is linearized, with one row per field."""
    gradients: Floats
    """The gradient of the logit with respect to `base_parameters`."""
    norms: Floats
    """The mean squared gradient of the logit with respect to the factors."""
    linear_steps: Floats
    factor_steps: Floats
    logit_sensitivities: Floats
    """The logit's change by the field's step on an error of -1."""


def create_row_scratch(field_count: int) -> RowScratch:
    size = field_count + -field_count % LANE_COUNT
    matrices, vectors = np.split(allocate_rows(2 * FM_WIDTH + 4, size), [2 * FM_WIDTH])
    return RowScratch(*matrices.reshape(2, size, FM_WIDTH), *vectors[:, np.newaxis])


@inline_kernel_without_refcounts
def load_parents(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    log: UndoLog,
    hash_buckets: Indices,
    fields: RowScratch,
) -> tuple[np.float32, Vector]:
    """Fill `fields.base_parameters`. Return their logit without the bias, and their sum."""
    sums = squares = fill_vector(ZERO, ZERO)
    for field in range(len(hash_buckets)):
        if settings.is_sequential:
            parent = load_parameters(table, has_factors, hash_buckets[field])
        else:
            parent = load_saved_parameters(has_factors, log, hash_buckets[field])
        store_vector(fields.base_parameters, field, 0, parent)
        sums = sums + parent
        squares = squares + parent * parent
    return combine_sums(sums, squares), sums


@inline_kernel_without_refcounts
def _fill_gradients(sums: Vector, field_count: int, fields: RowScratch) -> None:
    for field in range(field_count):
        rest = sums - load_vector(fields.base_parameters, field, 0)
        store_vector(fields.gradients, field, 0, blend_vectors(fill_vector(ONE, ONE), rest))


@inline_kernel_without_refcounts
def _compute_norms(gradients: Floats, first_field: int) -> Vector:
    """Return the norms of `LANE_COUNT` fields. The additions have the order of `sum_rest`."""
    _, first, second, third = gather_four_columns(gradients, first_field, 0)
    fourth, fifth, sixth, seventh = gather_four_columns(gradients, first_field, 4)
    even = fourth * fourth + (second * second + sixth * sixth)
    odd = (first * first + fifth * fifth) + (third * third + seventh * seventh)
    return (even + odd) * np.float32(1 / FACTOR_COUNT)


@inline_kernel_without_refcounts
def prepare_steps(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    log: UndoLog,
    sums: Vector,
    curvature: np.float32,
    hash_buckets: Indices,
    fields: RowScratch,
) -> None:
    """Fill the rest of `fields`.

    `hash_buckets` must be followed by `LANE_COUNT` valid ones.
    """
    group_count = (len(hash_buckets) + LANE_COUNT - 1) // LANE_COUNT
    _fill_gradients(sums, len(hash_buckets) if has_factors else 0, fields)
    for group in range(group_count if has_factors else 0):
        norms = _compute_norms(fields.gradients, group * LANE_COUNT)
        store_vector(fields.norms, 0, group * LANE_COUNT, norms)
    for group in range(group_count):
        field = group * LANE_COUNT
        if has_factors:
            linear_sums, factor_sums, linear_round_curvature, factor_round_curvature = (
                gather_four_columns(table, (hash_buckets, field), FM_WIDTH)
            )
        else:
            linear_sums, linear_round_curvature = gather_two_columns(
                table, (hash_buckets, field), LINEAR_WIDTH
            )
            linear_sums = clear_saved_bits(log, linear_sums)
            if settings.is_sequential:  # The undo log may use this column.
                linear_round_curvature = fill_vector(ZERO, ZERO)
        linear_sums = linear_sums + settings.amplification * (linear_round_curvature + curvature)
        responses = ONE / compute_inverse_step(settings.linear, linear_sums)
        store_vector(fields.linear_steps, 0, field, responses)
        if has_factors:
            norms = load_vector(fields.norms, 0, field)
            factor_sums = factor_sums + settings.amplification * (
                factor_round_curvature + curvature * norms
            )
            steps = ONE / compute_inverse_step(settings.factor, factor_sums)
            store_vector(fields.factor_steps, 0, field, steps)
            responses = responses + np.float32(FACTOR_COUNT) * steps * norms
        store_vector(fields.logit_sensitivities, 0, field, responses)


@inline_kernel_without_refcounts
def sum_fields(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    hash_buckets: Indices,
    fields: RowScratch,
) -> tuple[np.float32, np.float32]:
    """Return the sum of the responses, and the linearized logit's change by a shard's steps.

    In one loop, the latencies of the two sums overlap.
    """
    response = ZERO
    changes = fill_vector(ZERO, ZERO)
    for field in range(len(hash_buckets)):
        response += fields.logit_sensitivities[0, field]
        if not settings.is_sequential:
            parameters = load_parameters(table, has_factors, hash_buckets[field])
            change = parameters - load_vector(fields.base_parameters, field, 0)
            if has_factors:
                change = load_vector(fields.gradients, field, 0) * change
            changes = changes + change
    return response, np.float32(get_lane(changes, 0) + sum_rest(changes))


@inline_kernel_without_refcounts
def apply_steps(
    table: Floats,
    has_factors: bool,
    has_penalty: bool,
    settings: StepSettings,
    terms: tuple[np.float32, np.float32, np.float32],
    hash_buckets: Indices,
    fields: RowScratch,
) -> None:
    """`terms` are the row's weighted error, curvature and L2 penalty."""
    error, curvature, penalty = terms
    _, gradients, norms, linear_steps, factor_steps, _ = fields
    column = FM_WIDTH if has_factors else LINEAR_WIDTH
    if not settings.is_sequential:
        column = FM_VALUE_COUNT if has_factors else LINEAR_VALUE_COUNT
    for field in range(len(hash_buckets)):
        hash_bucket = hash_buckets[field]
        linear_step = linear_steps[0, field]
        if has_factors:
            steps = fill_vector(linear_step, factor_steps[0, field])
            increment = curvature * norms[0, field]
            parameters = load_vector(table, hash_bucket, 0)
            gradient = error * load_vector(gradients, field, 0)
            if has_penalty:
                increment = increment + penalty
                gradient = gradient + penalty * parameters
            store_vector(table, hash_bucket, 0, parameters - steps * gradient)
            table[hash_bucket, column + 1] += increment
        else:
            table[hash_bucket, 0] -= linear_step * (error + penalty * table[hash_bucket, 0])
        table[hash_bucket, column] += curvature + penalty
