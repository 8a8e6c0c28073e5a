"""The logit of a hashed model. `RowShape` has the columns.

A list is one field. Its parameters are the sum of those of its `n` distinct hash buckets over
`sqrt(n)`, so the elements of one list do not interact (`journal/lists-and-weights.md`). The
dimensions of a vector are one field too, and each is multiplied by its value (`vectors.py`).
"""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import ONE, ZERO, prefetch_row
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.vector import (
    Vector,
    fill_vector,
    get_lane,
    load_vector,
    store_vector,
    sum_rest,
)
from scatterfit.models.families.fm.flat_rows import (
    FlatRows,
    Lists,
    compute_hash_bucket,
    flatten_rows,
    get_offset,
)
from scatterfit.models.families.fm.shape import FM_WIDTH, LINEAR_SHAPE, RowShape

BLOCK_ROW_COUNT = 16
"""The rows whose hash buckets are prefetched together."""
_UNALIGNED_COLUMN_COUNT = LINEAR_SHAPE.min_column_count
"""A row of this size can end in the next cache line."""

Index = int | np.uint32


def compute_logits(table: Floats, shape: RowShape, bias: float, batch: RowBatch) -> Floats:
    """Return the logit of each row. Only the parameter columns of `table` need to exist."""
    logits = np.empty(len(batch.hashes), np.float32)
    rows, lists = flatten_rows(batch, len(table))
    table, width = view_read_only(table), shape.parameter_count
    if shape.is_specialized:
        fill_logits(table, shape.group_count > 1, np.float32(bias), rows, lists, logits)
    else:
        _fill_logits_of_any_rank(table, width, np.float32(bias), rows, lists, logits)
    if not np.isfinite(logits).all():
        raise ModelError("the model computes a non-finite logit")
    return logits


@inline_kernel_without_refcounts
def prefetch_block(table: Floats | Indices, hashes: Indices, block: Indices) -> None:
    """Fill the start of `block` with the hash buckets of `hashes`, and start loading them.

    A prefetch that misses the TLB stalls the instructions after it. In a loop of their own, many
    such misses overlap (`journal/training-kernel.md`).
    """
    for index in range(len(hashes)):
        block.flat[index] = compute_hash_bucket(hashes.flat[index], len(table))
    for hash_bucket in block[: len(hashes)].flat:
        prefetch_row(table, hash_bucket)
        if table.shape[1] == _UNALIGNED_COLUMN_COUNT:
            prefetch_row(table, hash_bucket + 1)


@inline_kernel
def load_parameters(table: Floats, has_factors: bool, index: Index) -> Vector:
    """Return the linear weight and the factors, which are 0 in a linear model."""
    return load_vector(table, index, 0) if has_factors else fill_vector(table[index, 0], ZERO)


@inline_kernel_without_refcounts
def store_parameters(table: Floats, has_factors: bool, index: Index, values: Vector) -> None:
    """Invert `load_parameters`."""
    if has_factors:
        store_vector(table, index, 0, values)
    else:
        table[index, 0] = get_lane(values, 0)


@inline_kernel
def combine_sums(sums: Vector, squares: Vector) -> np.float32:
    """Return the logit without the bias from the sums of a row's parameters and their squares."""
    return np.float32(get_lane(sums, 0) + np.float32(0.5) * sum_rest(sums * sums - squares))


@inline_kernel
def compute_element_value(length: int) -> np.float32:
    """Return what multiplies the parameters of each element of a list."""
    return ONE / np.float32(np.sqrt(np.float32(max(length, 1))))


@inline_kernel_without_refcounts
def pool_list(parameters: Floats, start: int, length: int) -> Vector:
    """Return the parameters of the list whose elements have these rows of `parameters`."""
    total = fill_vector(ZERO, ZERO)
    for element in range(np.uint32(start), np.uint32(start + length)):
        total = total + load_vector(parameters, element, 0)
    return total * compute_element_value(length)


@inline_kernel_without_refcounts
def project_vector(parameters: Floats, start: int, values: Floats) -> Vector:
    """Return the parameters of the vector `values`, whose dimensions have `parameters[start:]`."""
    total = fill_vector(ZERO, ZERO)
    for index in range(len(values)):
        total = total + load_vector(parameters, np.uint32(start + index), 0) * values.flat[index]
    return total


@inline_kernel_without_refcounts
def add_lists(
    sums: Vector, squares: Vector, parameters: Floats, start: int, lists: Lists | None, row: int
) -> tuple[Vector, Vector]:
    """Add the lists and vectors of `row` to both sums. They have `parameters[start:]`."""
    if lists is not None:
        for length in lists.lengths[row]:
            pooled = pool_list(parameters, start, length)
            sums = sums + pooled
            squares = squares + pooled * pooled
            start += length
        first = 0
        for length in lists.vector_lengths:
            values = lists.vector_values[row, first : first + length]
            projected = project_vector(parameters, start + first, values)
            sums = sums + projected
            squares = squares + projected * projected
            first += length
    return sums, squares


@kernel
def fill_logits(
    table: Floats,
    has_factors: bool,
    bias: np.float32,
    rows: FlatRows,
    lists: Lists | None,
    logits: Floats,
) -> None:
    block = np.empty(BLOCK_ROW_COUNT * rows.max_value_count, np.uint32)
    elements = np.empty((rows.max_value_count, FM_WIDTH), np.float32)
    for first_row in range(0, rows.row_count, BLOCK_ROW_COUNT):
        block_start = get_offset(rows, lists, first_row)
        block_end = get_offset(rows, lists, first_row + BLOCK_ROW_COUNT)
        prefetch_block(table, rows.hashes[block_start:block_end], block)
        for row in range(first_row, min(first_row + BLOCK_ROW_COUNT, rows.row_count)):
            start = get_offset(rows, lists, row) - block_start
            end = get_offset(rows, lists, row + 1) - block_start
            logit = _compute_logit(
                table, has_factors, block[start:end], rows.field_count, elements, lists, row
            )
            logits[row] = bias + logit


@inline_kernel_without_refcounts
def _compute_logit(
    table: Floats,
    has_factors: bool,
    hash_buckets: Indices,
    field_count: int,
    elements: Floats,
    lists: Lists | None,
    row: int,
) -> np.float32:
    """`elements` is scratch space."""
    sums = squares = fill_vector(ZERO, ZERO)
    for hash_bucket in hash_buckets[:field_count].flat:
        parameters = load_parameters(table, has_factors, hash_bucket)
        sums = sums + parameters
        squares = squares + parameters * parameters
    if lists is not None:
        for element, hash_bucket in enumerate(hash_buckets[field_count:]):
            store_vector(elements, element, 0, load_parameters(table, has_factors, hash_bucket))
    sums, squares = add_lists(sums, squares, elements, 0, lists, row)
    return combine_sums(sums, squares)


@inline_kernel_without_refcounts
def count_pooled_fields(lists: Lists) -> int:
    """Return the number of lists and vectors, which the kernels for any rank treat alike."""
    return int(lists.lengths.shape[1] + len(lists.vector_lengths))


@inline_kernel_without_refcounts
def get_pooled_length(lists: Lists, row: int, index: int) -> int:
    """Return the number of hash buckets of a list or a vector."""
    list_count = lists.lengths.shape[1]
    if index < list_count:
        return int(lists.lengths[row, index])
    return int(lists.vector_lengths[index - list_count])


@inline_kernel_without_refcounts
def get_element_value(lists: Lists, row: int, index: int, element: int) -> np.float32:
    """Return what multiplies the hash bucket `element` of `row`, of the list or vector `index`."""
    if index < lists.lengths.shape[1]:
        return compute_element_value(lists.lengths[row, index])
    first_dimension = lists.offsets[row + 1] - lists.offsets[row] - lists.vector_values.shape[1]
    return np.float32(lists.vector_values[row, element - first_dimension])


@inline_kernel_without_refcounts
def compute_logit_of_any_rank(
    table: Floats,
    hash_buckets: Indices,
    field_count: int,
    lists: Lists | None,
    row: int,
    totals: Floats,
) -> np.float32:
    """`totals` gets the sum of the fields' parameters, that of their squares, and scratch space."""
    width = np.uint32(totals.shape[1])
    totals[:] = 0
    for hash_bucket in hash_buckets[:field_count].flat:
        for column in range(width):
            parameter = table[hash_bucket, column]
            totals[0, column] += parameter
            totals[1, column] += parameter * parameter
    if lists is not None:
        start = field_count
        for index in range(count_pooled_fields(lists)):
            length = get_pooled_length(lists, row, index)
            totals[2] = 0
            for element in range(start, start + length):
                value = get_element_value(lists, row, index, element)
                for column in range(width):
                    totals[2, column] += value * table[hash_buckets[element], column]
            for column in range(width):
                totals[0, column] += totals[2, column]
                totals[1, column] += totals[2, column] * totals[2, column]
            start += length
    interactions = ZERO
    for column in range(np.uint32(1), width):
        interactions += totals[0, column] * totals[0, column] - totals[1, column]
    return np.float32(totals[0, 0] + np.float32(0.5) * interactions)


@kernel
def _fill_logits_of_any_rank(
    table: Floats, width: int, bias: np.float32, rows: FlatRows, lists: Lists | None, logits: Floats
) -> None:
    block = np.empty(rows.max_value_count, np.uint32)
    totals = np.empty((3, width), np.float32)
    for row in range(rows.row_count):
        hashes = rows.hashes[get_offset(rows, lists, row) : get_offset(rows, lists, row + 1)]
        prefetch_block(table, hashes, block)
        logit = compute_logit_of_any_rank(table, block, rows.field_count, lists, row, totals)
        logits[row] = bias + logit
