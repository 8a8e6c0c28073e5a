"""One row's AdaGrad step on its hash buckets, whose accumulators sum curvatures as in type `fm`."""

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.kernels.lane_pairs import (
    PAIR_COUNT,
    accumulate_pairs,
    expand_pair,
    fill_pairs,
    sum_groups,
)
from scatterfit.kernels.vector import (
    Vector,
    blend_vectors,
    fill_vector,
    load_vector,
    multiply_add,
    store_vector,
    sum_lanes,
)
from scatterfit.models.families.deepfm.logits import Minibatch
from scatterfit.models.families.deepfm.row_step import RowTerms, StepScratch, compute_implicit_error
from scatterfit.models.families.fm.flat_rows import Lists
from scatterfit.models.families.fm.logits import compute_element_value
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.shape import FM_VALUE_COUNT, FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings, StepSize

FACTOR_SHARE = np.float32(1 / (FM_WIDTH - 1))
"""The accumulator of the factors has the mean of their curvatures."""


@inline_kernel_without_refcounts
def _compute_slope(
    minibatch: Minibatch, derivatives: Floats, index: int, field: int, sums: Vector
) -> tuple[Vector, Vector]:
    """Return the slope of a field, and the field's values."""
    values = load_vector(minibatch.activations, index, FM_WIDTH * field)
    # The slope of type `fm` is 1 for the linear weight, and the other fields' sum for a factor.
    slope = multiply_add(fill_vector(ZERO, -ONE), values, sums)
    return slope + load_vector(derivatives, 0, FM_WIDTH * field), values


@inline_kernel_without_refcounts
def fill_slopes(
    minibatch: Minibatch,
    derivatives: Floats,
    index: int,
    row: Row,
    lists: Lists | None,
    slopes: Floats,
) -> Vector:
    """Return the sum of the slopes times the parameters that the forward pass has read.

    `index` is that of `row` within `minibatch`, and `derivatives` starts with that row. Pads
    `slopes` with zeros to whole groups of pairs.
    """
    sums = blend_vectors(fill_vector(ONE, ONE), load_vector(minibatch.field_sums, index, 0))
    products = fill_vector(ZERO, ZERO)
    for field in range(row.field_count):
        slope, values = _compute_slope(minibatch, derivatives, index, field, sums)
        store_vector(slopes, field, 0, slope)
        products = products + slope * values
    if lists is not None:
        start = row.field_count
        for list_index, length in enumerate(lists.lengths[row.number]):
            field = row.field_count + list_index
            slope, values = _compute_slope(minibatch, derivatives, index, field, sums)
            products = products + slope * values
            slope = slope * compute_element_value(length)
            for element in range(start, start + length):
                store_vector(slopes, element, 0, slope)
            start += length
        first = 0
        for vector_index, length in enumerate(lists.vector_lengths):
            field = row.field_count + lists.lengths.shape[1] + vector_index
            slope, values = _compute_slope(minibatch, derivatives, index, field, sums)
            products = products + slope * values
            for dimension in range(np.uint32(first), np.uint32(first + length)):
                value = lists.vector_values[row.number, dimension]
                store_vector(slopes, start + dimension, 0, slope * value)
            first += length
    for offset in range(PAIR_COUNT - 1):
        store_vector(slopes, len(row.hash_buckets) + offset, 0, fill_vector(ZERO, ZERO))
    return products


@inline_kernel_without_refcounts
def _add_curvatures(
    table: Floats, hash_buckets: Indices, curvature: np.float32, scratch: StepScratch
) -> Vector:
    """Fill `scratch.pairs`. Return the sum of the slopes times the current parameters."""
    slopes, indices = scratch.slopes, hash_buckets.flat
    shares = fill_pairs(ONE, FACTOR_SHARE) * curvature
    total = fill_vector(ZERO, ZERO)
    for start in range(0, len(hash_buckets), PAIR_COUNT):
        rows = indices[start], indices[start + 1], indices[start + 2], indices[start + 3]
        first, second = load_vector(slopes, start, 0), load_vector(slopes, start + 1, 0)
        third, fourth = load_vector(slopes, start + 2, 0), load_vector(slopes, start + 3, 0)
        products = first * load_vector(table, rows[0], 0)
        products = multiply_add(second, load_vector(table, rows[1], 0), products)
        products = multiply_add(third, load_vector(table, rows[2], 0), products)
        total = total + multiply_add(fourth, load_vector(table, rows[3], 0), products)
        squares = sum_groups(first * first, second * second, third * third, fourth * fourth)
        accumulators = accumulate_pairs(table, rows, FM_WIDTH, squares * shares)
        store_vector(scratch.pairs, 0, 2 * start, squares)
        store_vector(scratch.pairs, 1, 2 * start, accumulators)
    return total


@inline_kernel_without_refcounts
def _fill_step_sizes(settings: StepSettings, value_count: int, pairs: Floats) -> np.float32:
    """Replace the accumulators by step sizes. Return their sum times the squared slopes."""
    scales = fill_pairs(settings.linear.scale, settings.factor.scale)
    offsets = fill_pairs(settings.linear.offset, settings.factor.offset)
    responses = fill_vector(ZERO, ZERO)
    for start in range(0, value_count, PAIR_COUNT):
        sizes = ONE / np.sqrt(multiply_add(scales, load_vector(pairs, 1, 2 * start), offsets))
        store_vector(pairs, 1, 2 * start, sizes)
        responses = multiply_add(sizes, load_vector(pairs, 0, 2 * start), responses)
    return np.float32(sum_lanes(responses))


@inline_kernel_without_refcounts
def _add_step(
    table: Floats, hash_buckets: Indices, slopes: Floats, index: int, sizes: Vector
) -> None:
    hash_bucket = hash_buckets.flat[index]
    values = multiply_add(sizes, load_vector(slopes, index, 0), load_vector(table, hash_bucket, 0))
    store_vector(table, hash_bucket, 0, values)


@inline_kernel_without_refcounts
def update_embeddings(
    table: Floats,
    settings: StepSettings,
    hash_buckets: Indices,
    terms: RowTerms,
    old_products: Vector,
    scratch: StepScratch,
) -> None:
    """Add to the round curvatures, and then step along `scratch.slopes`.

    `old_products` is the result of `fill_slopes`. Valid hash buckets must follow `hash_buckets`:
    the last group of pairs reads them, and their slopes of 0 leave their accumulators unchanged.
    """
    slopes, pairs = scratch
    # In one loop, the long dependency chains of these two passes would fill the scheduler.
    products = _add_curvatures(table, hash_buckets, terms.curvature, scratch)
    response = _fill_step_sizes(settings, len(hash_buckets), pairs)
    response *= terms.step_scale * terms.curvature
    error = compute_implicit_error(terms, sum_lanes(products - old_products), response)
    step = -terms.step_scale * error
    grouped_count = len(hash_buckets) & -PAIR_COUNT
    for start in range(0, grouped_count, PAIR_COUNT):
        sizes = load_vector(pairs, 1, 2 * start) * step
        _add_step(table, hash_buckets, slopes, start, expand_pair(sizes, 0))
        _add_step(table, hash_buckets, slopes, start + 1, expand_pair(sizes, 1))
        _add_step(table, hash_buckets, slopes, start + 2, expand_pair(sizes, 2))
        _add_step(table, hash_buckets, slopes, start + 3, expand_pair(sizes, 3))
    for index in range(grouped_count, len(hash_buckets)):
        sizes = fill_vector(pairs[1, 2 * index], pairs[1, 2 * index + 1]) * step
        _add_step(table, hash_buckets, slopes, index, sizes)


@inline_kernel_without_refcounts
def _compute_shrinkage(
    table: Floats, hash_bucket: np.uint32, group: int, size: StepSize, penalty: np.float32
) -> np.float32:
    accumulator = table[hash_bucket, FM_WIDTH + group] + table[hash_bucket, FM_VALUE_COUNT + group]
    return np.float32(ONE / (ONE + penalty / np.sqrt(size.scale * accumulator + size.offset)))


@inline_kernel_without_refcounts
def shrink_embeddings(
    table: Floats, settings: StepSettings, hash_buckets: Indices, penalty: np.float32
) -> None:
    """Take an implicit step on `penalty` times half the squared parameters."""
    for hash_bucket in hash_buckets.flat:
        linear = _compute_shrinkage(table, hash_bucket, 0, settings.linear, penalty)
        factor = _compute_shrinkage(table, hash_bucket, 1, settings.factor, penalty)
        values = load_vector(table, hash_bucket, 0) * fill_vector(linear, factor)
        store_vector(table, hash_bucket, 0, values)
