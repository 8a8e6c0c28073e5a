"""The table's passes as loops over its `width` parameters, for a rank other than the default."""

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.models.families.deepfm.row_step import (
    RowTerms,
    StepScratch,
    compute_implicit_error,
)
from scatterfit.models.families.fm.any_rank import FIRST_FACTOR
from scatterfit.models.families.fm.flat_rows import Lists
from scatterfit.models.families.fm.logits import (
    count_pooled_fields,
    get_element_value,
    get_pooled_length,
)
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.step_sizes import StepSettings, StepSize


@inline_kernel_without_refcounts
def embed_row(
    table: Floats, row: Row, lists: Lists | None, inputs: Floats, sums: Floats
) -> np.float32:
    """Fill the network's `inputs` and the `sums` of the fields. Return the logit of type `fm`."""
    width = np.uint32(len(sums))
    sums[:] = 0
    logit = ZERO
    start = 0
    for field in range(_count_fields(row, lists)):
        length = _get_length(row, lists, field)
        values = inputs[field * width : (field + 1) * width]
        values[:] = 0
        for element in range(start, start + length):
            scale = _get_value(row, lists, field, element)
            hash_bucket = row.hash_buckets[element]
            for column in range(width):
                values[column] += scale * table[hash_bucket, column]
        logit += values[0]
        for column in range(FIRST_FACTOR, width):
            logit += sums[column] * values[column]
            sums[column] += values[column]
        start += length
    return logit


@inline_kernel_without_refcounts
def update_row(
    table: Floats,
    settings: StepSettings,
    row: Row,
    lists: Lists | None,
    arrays: tuple[Floats, Floats, Floats],
    terms: RowTerms,
    scratch: StepScratch,
) -> None:
    """Like `fill_slopes` and then `update_embeddings`.

    `arrays` are the results of `embed_row`, and the network's derivatives by its inputs.
    """
    width = np.uint32(scratch.slopes.shape[1])
    logit_change = -_fill_slopes(row, lists, arrays, scratch.slopes)
    response = ZERO
    for index, hash_bucket in enumerate(row.hash_buckets):
        target, slopes = table[hash_bucket], scratch.slopes[index]
        logit_change += slopes[0] * target[0]
        square_sum = ZERO
        for column in range(FIRST_FACTOR, width):
            logit_change += slopes[column] * target[column]
            square_sum += slopes[column] * slopes[column]
        target[width + 2] += terms.curvature * slopes[0] * slopes[0]
        target[width + 3] += terms.curvature * square_sum / np.float32(width - 1)
        linear_size = terms.step_scale / _compute_divisor(target, width, settings.linear)
        factor_size = terms.step_scale / _compute_divisor(target, width + 1, settings.factor)
        scratch.pairs[1, 2 * index] = linear_size
        scratch.pairs[1, 2 * index + 1] = factor_size
        response += linear_size * slopes[0] * slopes[0] + factor_size * square_sum
    error = compute_implicit_error(terms, logit_change, terms.curvature * response)
    for index, hash_bucket in enumerate(row.hash_buckets):
        target, slopes = table[hash_bucket], scratch.slopes[index]
        target[0] -= error * scratch.pairs[1, 2 * index] * slopes[0]
        step = error * scratch.pairs[1, 2 * index + 1]
        for column in range(FIRST_FACTOR, width):
            target[column] -= step * slopes[column]


@inline_kernel_without_refcounts
def _fill_slopes(
    row: Row, lists: Lists | None, arrays: tuple[Floats, Floats, Floats], slopes: Floats
) -> np.float32:
    inputs, sums, derivatives = arrays
    width = np.uint32(len(sums))
    product_sum = ZERO
    start = 0
    for field in range(_count_fields(row, lists)):
        length = _get_length(row, lists, field)
        values, network_slopes = inputs[field * width :], derivatives[field * width :]
        for column in range(width):
            slope = (sums[column] - values[column] if column else ONE) + network_slopes[column]
            product_sum += slope * values[column]
            slopes[start, column] = slope
        # The first element is last, because its row has the slopes of the field.
        for element in range(start + length - 1, start - 1, -1):
            scale = _get_value(row, lists, field, element)
            for column in range(width):
                slopes[element, column] = scale * slopes[start, column]
        start += length
    return product_sum


@inline_kernel_without_refcounts
def shrink_row(
    table: Floats, width: int, settings: StepSettings, hash_buckets: Indices, penalty: np.float32
) -> None:
    """Like `shrink_embeddings`."""
    for hash_bucket in hash_buckets.flat:
        target = table[hash_bucket]
        target[0] /= ONE + penalty / _compute_divisor(target, width, settings.linear)
        divisor = ONE + penalty / _compute_divisor(target, width + 1, settings.factor)
        for column in range(1, width):
            target[column] /= divisor


@inline_kernel_without_refcounts
def _count_fields(row: Row, lists: Lists | None) -> int:
    if lists is not None:
        return int(row.field_count + count_pooled_fields(lists))
    return row.field_count


@inline_kernel_without_refcounts
def _get_length(row: Row, lists: Lists | None, field: int) -> int:
    if lists is not None and field >= row.field_count:
        return get_pooled_length(lists, row.number, field - row.field_count)
    return 1


@inline_kernel_without_refcounts
def _get_value(row: Row, lists: Lists | None, field: int, element: int) -> np.float32:
    if lists is not None and field >= row.field_count:
        return get_element_value(lists, row.number, field - row.field_count, element)
    return ONE


@inline_kernel_without_refcounts
def _compute_divisor(
    values: Floats, accumulator_column: int | np.uint32, size: StepSize
) -> np.float32:
    accumulator = values[accumulator_column] + values[accumulator_column + 2]
    return np.float32(np.sqrt(size.scale * accumulator + size.offset))
