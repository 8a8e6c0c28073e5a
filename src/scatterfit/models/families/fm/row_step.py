"""The passes over the fields of one row that make up a step of `training.py`.

Sums over the fields run in field order, and the order of every operation is part of a model's bits.

Each element of a list has an entry like a field, with the gradient and the full curvature of its
list. Only its step is scaled by its value. So a list of any length moves a logit as far as one
field does, also if its elements always occur together.

A vector's dimension has such an entry too, but only its share of the curvature: the square of its
value. A one-hot vector then trains exactly like a categorical field.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices, allocate_aligned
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
from scatterfit.models.families.fm.flat_rows import Lists, count_dimensions
from scatterfit.models.families.fm.logits import (
    BLOCK_ROW_COUNT,
    add_lists,
    combine_sums,
    compute_element_value,
    load_parameters,
    pool_list,
    project_vector,
)
from scatterfit.models.families.fm.shape import (
    FM_VALUE_COUNT,
    FM_WIDTH,
    LINEAR_VALUE_COUNT,
    LINEAR_WIDTH,
)
from scatterfit.models.families.fm.step_sizes import (
    StepSettings,
    compute_amplification,
    compute_step_divisor,
)
from scatterfit.models.families.fm.undo_log import UndoLog, clear_saved_bits, load_saved_parameters


class RowScratch(NamedTuple):
    """Scratch space for the fields of one row, padded to a multiple of `LANE_COUNT` fields."""

    base_parameters: Floats
    """The parameters at which the loss is linearized, with one row per field of a block."""
    gradients: Floats
    """The gradient of the logit with respect to `base_parameters`."""
    norms: Floats
    """The mean squared gradient of the logit with respect to the factors."""
    linear_steps: Floats
    factor_steps: Floats
    logit_sensitivities: Floats
    """The logit's change by the field's step on an error of -1."""
    values: Floats
    """Only for rows with `Lists`: what multiplies the parameters of each field or element."""
    field_indices: Indices
    totals: Floats
    """Both are for `any_rank.py`: the rows of `base_parameters`, and the sums over them."""


class Row(NamedTuple):
    hash_buckets: Indices
    """Followed by `LANE_COUNT` valid ones."""
    field_count: int
    """The number of scalar fields. The other hash buckets belong to lists and vectors."""
    number: int
    """The index into the arrays of `Lists`."""


class StepTerms(NamedTuple):
    """Those of one row, multiplied by its weight."""

    error: np.float32
    curvature: np.float32
    penalty: np.float32
    """The L2 penalty."""
    penalty_curvature: np.float32
    """The same, except for a vector's dimension."""


def create_row_scratch(max_value_count: int, width: int) -> RowScratch:
    size = (max_value_count // LANE_COUNT + 1) * LANE_COUNT
    norms, linear_steps, factor_steps, sensitivities = allocate_aligned(4, 1, size)
    return RowScratch(
        base_parameters=allocate_aligned(BLOCK_ROW_COUNT * size, width),
        gradients=allocate_aligned(size, width),
        norms=norms,
        linear_steps=linear_steps,
        factor_steps=factor_steps,
        logit_sensitivities=sensitivities,
        values=np.ones((1, size), np.float32),
        field_indices=np.arange(size, dtype=np.uint32),
        totals=np.empty((3, width), np.float32),
    )


@inline_kernel_without_refcounts
def load_parents(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    log: UndoLog,
    row: Row,
    lists: Lists | None,
    fields: RowScratch,
) -> tuple[np.float32, Vector]:
    """Fill `fields.base_parameters`. Return their logit without the bias, and their sum."""
    sums = squares = fill_vector(ZERO, ZERO)
    for field in range(len(row.hash_buckets)):
        hash_bucket = row.hash_buckets[field]
        if settings.is_linearized:
            parent = load_saved_parameters(has_factors, log, hash_bucket)
        else:
            parent = load_parameters(table, has_factors, hash_bucket)
        store_vector(fields.base_parameters, field, 0, parent)
        if lists is None or field < row.field_count:
            sums = sums + parent
            squares = squares + parent * parent
    sums, squares = add_lists(
        sums, squares, fields.base_parameters, row.field_count, lists, row.number
    )
    return combine_sums(sums, squares), sums


@inline_kernel_without_refcounts
def fill_gradients(
    has_factors: bool, sums: Vector, row: Row, lists: Lists | None, fields: RowScratch
) -> None:
    """Also fill `fields.values` and `fields.norms`."""
    ones = fill_vector(ONE, ONE)
    for field in range(row.field_count if has_factors else 0):
        rest = sums - load_vector(fields.base_parameters, field, 0)
        store_vector(fields.gradients, field, 0, blend_vectors(ones, rest))
    if lists is not None:
        start = row.field_count
        for length in lists.lengths[row.number]:
            gradient = blend_vectors(ones, sums - pool_list(fields.base_parameters, start, length))
            value = compute_element_value(length)
            for element in range(np.uint32(start), np.uint32(start + length)):
                store_vector(fields.gradients, element, 0, gradient)
                fields.values[0, element] = value
            start += length
        first = 0
        for length in lists.vector_lengths:
            values = lists.vector_values[row.number, first : first + length]
            projected = project_vector(fields.base_parameters, start, values)
            gradient = blend_vectors(ones, sums - projected)
            for index in range(length):
                store_vector(fields.gradients, np.uint32(start + index), 0, gradient)
                fields.values[0, np.uint32(start + index)] = values.flat[index]
            start += length
            first += length
    group_count = (len(row.hash_buckets) + LANE_COUNT - 1) // LANE_COUNT
    for group in range(group_count if has_factors else 0):
        norms = _compute_norms(fields.gradients, group * LANE_COUNT)
        store_vector(fields.norms, 0, group * LANE_COUNT, norms)


@inline_kernel_without_refcounts
def _compute_norms(gradients: Floats, first_field: int) -> Vector:
    """Return the norms of `LANE_COUNT` fields. The additions have the order of `sum_rest`."""
    _, first, second, third = gather_four_columns(gradients, first_field, 0)
    fourth, fifth, sixth, seventh = gather_four_columns(gradients, first_field, 4)
    even = fourth * fourth + (second * second + sixth * sixth)
    odd = (first * first + fifth * fifth) + (third * third + seventh * seventh)
    return (even + odd) * np.float32(1 / (FM_WIDTH - 1))


@inline_kernel_without_refcounts
def prepare_steps(
    table: Floats,
    width: int,
    settings: StepSettings,
    log: UndoLog,
    curvature: np.float32,
    row: Row,
    lists: Lists | None,
    fields: RowScratch,
) -> None:
    """Fill the steps and the sensitivities of `fields`. `width` is the parameter count."""
    hash_buckets = row.hash_buckets
    group_count = (len(hash_buckets) + LANE_COUNT - 1) // LANE_COUNT
    has_factors = width > LINEAR_WIDTH
    for group in range(group_count):
        field = group * LANE_COUNT
        if has_factors:
            linear_sums, factor_sums, linear_round_curvature, factor_round_curvature = (
                gather_four_columns(table, (hash_buckets, field), width)
            )
        else:
            linear_sums, linear_round_curvature = gather_two_columns(
                table, (hash_buckets, field), LINEAR_WIDTH
            )
            linear_sums = clear_saved_bits(log, linear_sums)
            if settings.is_sequential:  # The undo log may use this column.
                linear_round_curvature = fill_vector(ZERO, ZERO)
        amplification = compute_amplification(settings, linear_sums)
        linear_sums = linear_sums + amplification * (linear_round_curvature + curvature)
        values = fill_vector(ONE, ONE) if lists is None else load_vector(fields.values, 0, field)
        scales = values * amplification
        responses = scales / compute_step_divisor(settings.linear, linear_sums, amplification)
        store_vector(fields.linear_steps, 0, field, responses)
        if has_factors:
            norms = load_vector(fields.norms, 0, field)
            factor_sums = factor_sums + amplification * (factor_round_curvature + curvature * norms)
            steps = scales / compute_step_divisor(settings.factor, factor_sums, amplification)
            store_vector(fields.factor_steps, 0, field, steps)
            responses = responses + np.float32(width - 1) * steps * norms
        store_vector(fields.logit_sensitivities, 0, field, values * responses)


@inline_kernel_without_refcounts
def sum_fields(
    table: Floats,
    has_factors: bool,
    settings: StepSettings,
    hash_buckets: Indices,
    lists: Lists | None,
    fields: RowScratch,
) -> tuple[np.float32, np.float32]:
    """Return the sum of the responses, and the linearized logit's change by a shard's steps.

    In one loop, the latencies of the two sums overlap.
    """
    response = ZERO
    changes = fill_vector(ZERO, ZERO)
    for field in range(len(hash_buckets)):
        response += fields.logit_sensitivities[0, field]
        if settings.is_linearized:
            parameters = load_parameters(table, has_factors, hash_buckets[field])
            change = parameters - load_vector(fields.base_parameters, field, 0)
            if has_factors:
                change = load_vector(fields.gradients, field, 0) * change
            if lists is not None:
                change = fields.values[0, field] * change
            changes = changes + change
    return response, np.float32(get_lane(changes, 0) + sum_rest(changes))


@inline_kernel_without_refcounts
def scale_terms(terms: StepTerms, value: np.float32) -> StepTerms:
    """Return the terms of a vector's dimension, whose step sizes already include its `value`."""
    share = value * value
    penalty = terms.penalty
    return StepTerms(terms.error, share * terms.curvature, value * penalty, share * penalty)


@inline_kernel_without_refcounts
def apply_steps(
    table: Floats,
    has_factors: bool,
    has_penalty: bool,
    settings: StepSettings,
    terms: StepTerms,
    hash_buckets: Indices,
    lists: Lists | None,
    fields: RowScratch,
) -> None:
    column = FM_WIDTH if has_factors else LINEAR_WIDTH
    if not settings.is_sequential:
        column = FM_VALUE_COUNT if has_factors else LINEAR_VALUE_COUNT
    first_dimension = len(hash_buckets) - count_dimensions(lists)
    for field in range(first_dimension):
        _apply_step(table, has_factors, has_penalty, column, terms, hash_buckets, field, fields)
    if lists is not None:
        for field in range(first_dimension, len(hash_buckets)):
            own = scale_terms(terms, fields.values[0, field])
            _apply_step(table, has_factors, has_penalty, column, own, hash_buckets, field, fields)


@inline_kernel_without_refcounts
def _apply_step(
    table: Floats,
    has_factors: bool,
    has_penalty: bool,
    curvature_column: int,
    terms: StepTerms,
    hash_buckets: Indices,
    field: int,
    fields: RowScratch,
) -> None:
    error, curvature, penalty, penalty_curvature = terms
    hash_bucket = hash_buckets[field]
    linear_step = fields.linear_steps[0, field]
    if has_factors:
        steps = fill_vector(linear_step, fields.factor_steps[0, field])
        increment = curvature * fields.norms[0, field]
        parameters = load_vector(table, hash_bucket, 0)
        gradient = error * load_vector(fields.gradients, field, 0)
        if has_penalty:
            increment = increment + penalty_curvature
            gradient = gradient + penalty * parameters
        store_vector(table, hash_bucket, 0, parameters - steps * gradient)
        table[hash_bucket, curvature_column + 1] += increment
    else:
        table[hash_bucket, 0] -= linear_step * (error + penalty * table[hash_bucket, 0])
    table[hash_bucket, curvature_column] += curvature + penalty_curvature
