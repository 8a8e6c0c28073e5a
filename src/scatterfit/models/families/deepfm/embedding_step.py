"""One row's AdaGrad step on its hash buckets, whose accumulators sum curvatures as in type `fm`."""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE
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
from scatterfit.models.families.fm.flat_rows import Lists
from scatterfit.models.families.fm.logits import compute_element_value
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.shape import FM_VALUE_COUNT, FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings, StepSize

FACTOR_SHARE = np.float32(1 / (FM_WIDTH - 1))


class StepScratch(NamedTuple):
    slopes: Floats
    """Per hash bucket of a row, the derivatives of the logit by its parameters."""
    step_sizes: Floats
    """One row per parameter group, and one column per hash bucket."""


def allocate_step_scratch(max_value_count: int) -> StepScratch:
    count = max_value_count + LANE_COUNT
    return StepScratch(np.zeros((count, FM_WIDTH), np.float32), np.ones((2, count), np.float32))


@inline_kernel_without_refcounts
def _compute_slope(minibatch: Minibatch, derivatives: Floats, index: int, field: int) -> Vector:
    values = load_vector(minibatch.activations, index, FM_WIDTH * field)
    others = load_vector(minibatch.field_sums, index, 0) - values
    slope = blend_vectors(fill_vector(ONE, ONE), others)
    return slope + load_vector(derivatives, index, FM_WIDTH * field)


@inline_kernel_without_refcounts
def fill_slopes(
    minibatch: Minibatch,
    derivatives: Floats,
    index: int,
    row: Row,
    lists: Lists | None,
    slopes: Floats,
) -> None:
    """`index` is that of `row` within `minibatch`."""
    for field in range(row.field_count):
        store_vector(slopes, field, 0, _compute_slope(minibatch, derivatives, index, field))
    if lists is not None:
        start = row.field_count
        for list_index, length in enumerate(lists.lengths[row.number]):
            slope = _compute_slope(minibatch, derivatives, index, row.field_count + list_index)
            slope = slope * compute_element_value(length)
            for element in range(start, start + length):
                store_vector(slopes, element, 0, slope)
            start += length


@inline_kernel_without_refcounts
def update_embeddings(
    table: Floats,
    settings: StepSettings,
    hash_buckets: Indices,
    error: np.float32,
    curvature: np.float32,
    scratch: StepScratch,
) -> None:
    """Add to the round curvatures, and then step along `scratch.slopes`."""
    slopes, step_sizes = scratch
    for index in range(np.uint32(len(hash_buckets))):
        hash_bucket = hash_buckets[index]
        slope = load_vector(slopes, index, 0)
        squares = slope * slope * curvature
        increments = get_lane(squares, 0), sum_rest(squares) * FACTOR_SHARE
        for group in range(2):
            total = table[hash_bucket, FM_VALUE_COUNT + group] + increments[group]
            table[hash_bucket, FM_VALUE_COUNT + group] = total
            step_sizes[group, index] = table[hash_bucket, FM_WIDTH + group] + total
    for group, size in enumerate((settings.linear, settings.factor)):
        for start in range(0, len(hash_buckets), LANE_COUNT):
            divisors = np.sqrt(size.scale * load_vector(step_sizes, group, start) + size.offset)
            store_vector(step_sizes, group, start, error / divisors)
    for index in range(np.uint32(len(hash_buckets))):
        hash_bucket = hash_buckets[index]
        sizes = fill_vector(step_sizes[0, index], step_sizes[1, index])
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
