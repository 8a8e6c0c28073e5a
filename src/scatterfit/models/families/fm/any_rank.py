"""The passes of `row_step.py` as loops over the columns, for a rank other than the default."""

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO, prefetch_row
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.models.families.fm.flat_rows import Lists
from scatterfit.models.families.fm.logits import (
    compute_logit_of_any_rank,
    count_pooled_fields,
    get_element_value,
    get_pooled_length,
)
from scatterfit.models.families.fm.row_step import Row, RowScratch, StepTerms, scale_terms
from scatterfit.models.families.fm.shape import CACHE_LINE_COLUMN_COUNT
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.undo_log import UndoLog

FIRST_FACTOR = np.uint32(1)
"""Unsigned indices need no wraparound check, so the compiler can vectorize their loops."""


@inline_kernel_without_refcounts
def prefetch_later_lines(table: Floats, hash_buckets: Indices) -> None:
    """Start loading every cache line of `hash_buckets` but the first."""
    for hash_bucket in hash_buckets.flat:
        for column in range(CACHE_LINE_COLUMN_COUNT, table.shape[1], CACHE_LINE_COLUMN_COUNT):
            prefetch_row(table[hash_bucket], column)


@inline_kernel_without_refcounts
def load_parents(
    table: Floats,
    settings: StepSettings,
    log: UndoLog,
    row: Row,
    lists: Lists | None,
    fields: RowScratch,
) -> np.float32:
    """Fill what `prepare_steps` needs in `fields`. Return the logit without the bias."""
    parents = fields.base_parameters
    width = np.uint32(parents.shape[1])
    source = log.values if settings.is_linearized else table
    for field in range(len(row.hash_buckets)):
        index = row.hash_buckets[field]
        if settings.is_linearized:
            index = np.uint32(log.entry_numbers[index, -1] - 1)
        for column in range(width):
            parents[field, column] = source[index, column]
    logit = compute_logit_of_any_rank(
        parents, fields.field_indices, row.field_count, lists, row.number, fields.totals
    )
    _fill_gradients(row, lists, fields)
    for field in range(len(row.hash_buckets)):
        fields.gradients[field, 0] = ONE
        square_sum = ZERO
        for column in range(FIRST_FACTOR, width):
            square_sum += fields.gradients[field, column] * fields.gradients[field, column]
        fields.norms[0, field] = square_sum / np.float32(width - 1)
    return logit


@inline_kernel_without_refcounts
def _fill_gradients(row: Row, lists: Lists | None, fields: RowScratch) -> None:
    """Fill the factors' gradients and `fields.values`."""
    parents, gradients, totals = fields.base_parameters, fields.gradients, fields.totals
    width = np.uint32(parents.shape[1])
    for field in range(row.field_count):
        for column in range(width):
            gradients[field, column] = totals[0, column] - parents[field, column]
    if lists is not None:
        start = row.field_count
        for index in range(count_pooled_fields(lists)):
            length = get_pooled_length(lists, row.number, index)
            elements = fields.field_indices[start : start + length]
            totals[2] = 0
            for element in elements.flat:
                value = get_element_value(lists, row.number, index, int(element))
                fields.values[0, element] = value
                for column in range(width):
                    totals[2, column] += value * parents[element, column]
            for element in elements.flat:
                for column in range(width):
                    gradients[element, column] = totals[0, column] - totals[2, column]
            start += length


@inline_kernel_without_refcounts
def sum_fields(
    table: Floats, settings: StepSettings, hash_buckets: Indices, fields: RowScratch
) -> tuple[np.float32, np.float32]:
    """Return the sum of the responses, and the linearized logit's change by a shard's steps."""
    response = ZERO
    changes = fields.totals[2]
    changes[:] = 0
    for field in range(len(hash_buckets)):
        response += fields.logit_sensitivities[0, field]
        hash_bucket, value = hash_buckets[field], fields.values[0, field]
        for column in range(np.uint32(len(changes) if settings.is_linearized else 0)):
            distance = table[hash_bucket, column] - fields.base_parameters[field, column]
            changes[column] += value * fields.gradients[field, column] * distance
    change = ZERO
    for term in changes.flat:
        change += term
    return response, change


@inline_kernel_without_refcounts
def apply_steps(
    table: Floats,
    settings: StepSettings,
    terms: StepTerms,
    hash_buckets: Indices,
    dimension_count: int,
    fields: RowScratch,
) -> None:
    """The last `dimension_count` of `hash_buckets` are the dimensions of vectors."""
    width = np.uint32(fields.gradients.shape[1])
    curvature_column = width if settings.is_sequential else width + 2
    for field in range(len(hash_buckets)):
        is_dimension = field >= len(hash_buckets) - dimension_count
        error, curvature, penalty, penalty_curvature = scale_terms(
            terms, fields.values[0, field] if is_dimension else ONE
        )
        values = table[hash_buckets[field]]
        weight = values[0] - fields.linear_steps[0, field] * (error + penalty * values[0])
        step = fields.factor_steps[0, field]
        for column in range(width):
            gradient = error * fields.gradients[field, column] + penalty * values[column]
            values[column] -= step * gradient
        values[0] = weight
        values[curvature_column] += curvature + penalty_curvature
        values[curvature_column + 1] += curvature * fields.norms[0, field] + penalty_curvature
