"""One row's AdaGrad step on its hash buckets, whose accumulators sum curvatures as in type `fm`."""

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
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
from scatterfit.models.families.deepfm.logits import Minibatch
from scatterfit.models.families.deepfm.row_step import RowTerms, StepScratch, compute_implicit_error
from scatterfit.models.families.fm.flat_rows import Lists
from scatterfit.models.families.fm.logits import compute_element_value
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.shape import FM_VALUE_COUNT, FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings, StepSize

GROUP_SHARES = (ONE, np.float32(1 / (FM_WIDTH - 1)))


@inline_kernel_without_refcounts
def _sum_lanes(vector: Vector) -> np.float32:
    return np.float32(get_lane(vector, 0) + sum_rest(vector))


@inline_kernel_without_refcounts
def _compute_slope(
    minibatch: Minibatch, derivatives: Floats, index: int, field: int
) -> tuple[Vector, Vector]:
    """Return the slope of a field, and its product with the field's values."""
    values = load_vector(minibatch.activations, index, FM_WIDTH * field)
    others = load_vector(minibatch.field_sums, index, 0) - values
    slope = blend_vectors(fill_vector(ONE, ONE), others)
    slope = slope + load_vector(derivatives, index, FM_WIDTH * field)
    return slope, slope * values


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

    `index` is that of `row` within `minibatch`.
    """
    products = fill_vector(ZERO, ZERO)
    for field in range(row.field_count):
        slope, product = _compute_slope(minibatch, derivatives, index, field)
        store_vector(slopes, field, 0, slope)
        products = products + product
    if lists is not None:
        start = row.field_count
        for list_index, length in enumerate(lists.lengths[row.number]):
            field = row.field_count + list_index
            slope, product = _compute_slope(minibatch, derivatives, index, field)
            products = products + product
            slope = slope * compute_element_value(length)
            for element in range(start, start + length):
                store_vector(slopes, element, 0, slope)
            start += length
    return products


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

    `old_products` is the result of `fill_slopes`.
    """
    slopes, curvatures, step_sizes = scratch
    products = responses = fill_vector(ZERO, ZERO)
    for group in range(2):  # The last vector of `responses` reads this padding.
        store_vector(curvatures, group, len(hash_buckets), fill_vector(ZERO, ZERO))
    for index in range(np.uint32(len(hash_buckets))):
        hash_bucket = hash_buckets[index]
        slope = load_vector(slopes, index, 0)
        products = products + slope * load_vector(table, hash_bucket, 0)
        squares = slope * slope * terms.curvature
        sums = get_lane(squares, 0), sum_rest(squares)
        for group in range(2):
            total = table[hash_bucket, FM_VALUE_COUNT + group] + sums[group] * GROUP_SHARES[group]
            table[hash_bucket, FM_VALUE_COUNT + group] = total
            curvatures[group, index] = sums[group]
            step_sizes[group, index] = table[hash_bucket, FM_WIDTH + group] + total
    for group, size in enumerate((settings.linear, settings.factor)):
        for start in range(0, len(hash_buckets), LANE_COUNT):
            divisors = np.sqrt(size.scale * load_vector(step_sizes, group, start) + size.offset)
            sizes = terms.step_scale / divisors
            store_vector(step_sizes, group, start, sizes)
            responses = responses + sizes * load_vector(curvatures, group, start)
    logit_change = _sum_lanes(products - old_products)
    error = compute_implicit_error(terms, logit_change, _sum_lanes(responses))
    for index in range(np.uint32(len(hash_buckets))):
        hash_bucket = hash_buckets[index]
        sizes = fill_vector(step_sizes[0, index], step_sizes[1, index]) * error
        values = load_vector(table, hash_bucket, 0) - sizes * load_vector(slopes, index, 0)
        store_vector(table, hash_bucket, 0, values)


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
