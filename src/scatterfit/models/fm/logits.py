"""The logit of a hashed model. `RowShape` has the columns."""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import ZERO, prefetch_row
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
from scatterfit.models.fm.shape import LINEAR_SHAPE, RowShape

BLOCK_ROW_COUNT = 16
"""The rows whose hash buckets are prefetched together."""
_UNALIGNED_COLUMN_COUNT = LINEAR_SHAPE.min_column_count
"""A row of this size can end in the next cache line."""

Index = int | np.uint32


def compute_logits(table: Floats, shape: RowShape, bias: float, batch: RowBatch) -> Floats:
    """Return the logit of each row. Only the parameter columns of `table` need to exist."""
    logits = np.empty(len(batch.hashes), np.float32)
    hashes = view_read_only(batch.hashes)
    _fill_logits(view_read_only(table), shape.group_count > 1, np.float32(bias), hashes, logits)
    if not np.isfinite(logits).all():
        raise ModelError("the model computes a non-finite logit")
    return logits


@inline_kernel_without_refcounts
def compute_hash_bucket(hash_value: np.uint32, hash_bucket_count: int) -> np.uint32:
    return np.uint32(np.uint64(hash_value) * np.uint64(np.uint32(hash_bucket_count)) >> 32)


@inline_kernel_without_refcounts
def prefetch_block(table: Floats | Indices, hashes: Indices, block: Indices) -> None:
    """Fill the first rows of `block` with the hash buckets of `hashes`, and start loading them.

    A prefetch that misses the TLB stalls the instructions after it. In a loop of their own, many
    such misses overlap (`journal/training-kernel.md`).
    """
    for index in range(hashes.size):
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


@kernel
def _fill_logits(
    table: Floats, has_factors: bool, bias: np.float32, hashes: Indices, logits: Floats
) -> None:
    block = np.empty((BLOCK_ROW_COUNT, hashes.shape[1]), np.uint32)
    for start in range(0, len(hashes), BLOCK_ROW_COUNT):
        rows = range(start, min(start + BLOCK_ROW_COUNT, len(hashes)))
        prefetch_block(table, hashes[start : start + BLOCK_ROW_COUNT], block)
        for index, row in enumerate(rows):
            sums = squares = fill_vector(ZERO, ZERO)
            for field in range(hashes.shape[1]):
                parameters = load_parameters(table, has_factors, block[index, field])
                sums = sums + parameters
                squares = squares + parameters * parameters
            logits[row] = bias + combine_sums(sums, squares)
