"""Matrix products of int16 values, of which AVX2 multiplies twice as many at a time as of float32.

A *packed* matrix has two int16 values in each of its float32 elements. 8 elements hold 16 columns:
the first 8 in their lower halves, and the next 8 in their upper halves. The sums are integers, so
every CPU computes the same bits. `pack_rows` and `pack_factors` scale each row so that no sum can
overflow, whatever the magnitude of the values. See journal/deepfm-kernel.md.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel_without_refcounts
from scatterfit.kernels.product_tiles import (
    MASKED_TILE_WIDTH,
    Arithmetic,
    Tiling,
    emit_broadcast,
    emit_product,
    has_cpu_feature,
    unpack_matrices,
)
from scatterfit.kernels.vector import (
    LANE_COUNT,
    LLVM_VECTOR,
    LLVM_WORDS,
    VECTOR_TYPE,
    call_llvm,
    compute_magnitudes,
    fill_vector,
    load_vector,
    multiply_add,
    shuffle_lanes,
    store_vector,
    sum_lanes,
)

MAX_NORM = np.float32(32000)
"""Of a packed row before rounding, which adds less than 2**15 minus this to up to 1,024 factors."""
MIN_SQUARED_NORM = np.float32(1e-24)
MIN_FACTOR_SUM = np.float32(1e-30)
"""Both keep the scale of a row of zeros finite."""
ROUNDING_OFFSET = np.float32(1.5 * 2**23)
"""The lowest bits of its sum with a small value are the nearest integer, in two's complement."""
PACKED_BLOCK_ROW_COUNT = 4
"""Their square roots overlap, and they stay in the L1 cache between the passes."""

_HALVES = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)
_WIDE_WORDS = ir.VectorType(ir.IntType(32), 2 * LANE_COUNT)
_TILING = Tiling(LANE_COUNT, (16,), (4, 1), depths=(2,))
_MASKED_TILING = Tiling(LANE_COUNT, (MASKED_TILE_WIDTH, 56, 40, 24, 16, 8), (1,))


def _define_join_halves(_context: Any, low: Any, high: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        low, high = (builder.bitcast(vector, LLVM_WORDS) for vector in arguments)
        halves = [
            builder.bitcast(words, _HALVES) for words in (low, builder.shl(high, LLVM_WORDS(16)))
        ]
        lanes = [lane + 16 * (lane % 2) for lane in range(16)]
        return builder.bitcast(shuffle_lanes(builder, halves[0], halves[1], lanes), LLVM_VECTOR)

    return VECTOR_TYPE(low, high), generate_code


_join_halves = intrinsic(_define_join_halves)
"""`_join_halves(low, high)` has the lower 16 bits of both vectors in each lane."""


@kernel_without_refcounts
def pack_rows(values: Floats, packed: Floats, scales: Floats) -> None:
    """Round `values`, whose column count is a multiple of 16, to multiples of `scales[0, row]`.

    Each packed row has a Euclidean norm below 2**15. So has each of its elements, and by the
    Cauchy-Schwarz inequality the product of two rows is below 2**30.
    """
    for start in range(0, len(values), PACKED_BLOCK_ROW_COUNT):
        block = values[start : start + PACKED_BLOCK_ROW_COUNT]
        _pack_block(block, packed[start:], scales[:, start:])


@inline_kernel_without_refcounts
def _pack_block(values: Floats, packed: Floats, scales: Floats) -> None:
    for row in range(len(values)):
        low_sums = high_sums = fill_vector(ZERO, ZERO)
        for column in range(0, values.shape[1], 2 * LANE_COUNT):
            low, high = load_vector(values, row, column), load_vector(values, row, column + 8)
            low_sums = multiply_add(low, low, low_sums)
            high_sums = multiply_add(high, high, high_sums)
        scales[0, row] = sum_lanes(low_sums + high_sums)
    for row in range(len(values)):
        scales[0, row] = np.sqrt(scales[0, row] + MIN_SQUARED_NORM) * (ONE / MAX_NORM)
    for row in range(len(values)):
        inverse = ONE / scales[0, row]
        for column in range(0, values.shape[1] >> 1, LANE_COUNT):
            low = multiply_add(load_vector(values, row, 2 * column), inverse, ROUNDING_OFFSET)
            high = multiply_add(load_vector(values, row, 2 * column + 8), inverse, ROUNDING_OFFSET)
            store_vector(packed, row, column, _join_halves(low, high))


@kernel_without_refcounts
def pack_factors(values: Floats, term_scales: Floats, factors: Floats, scales: Floats) -> None:
    """Prepare `values` as the left operand of `multiply_packed_masked`.

    `term_scales` are those of the right operand's rows. An element of `factors` has the same value
    in both halves. The magnitudes of a row sum to less than 2**15, which then bounds the result.
    """
    for row in range(len(values)):
        total = fill_vector(ZERO, ZERO)
        for column in range(0, values.shape[1], LANE_COUNT):
            terms = load_vector(values, row, column) * load_vector(term_scales, 0, column)
            store_vector(factors, row, column, terms)
            total = total + compute_magnitudes(terms)
        scales[0, row] = (sum_lanes(total) + MIN_FACTOR_SUM) * (np.float32(2**15) / MAX_NORM)
    for row in range(len(values)):
        inverse = np.float32(2**15) / scales[0, row]
        for column in range(0, values.shape[1], LANE_COUNT):
            terms = multiply_add(load_vector(factors, row, column), inverse, ROUNDING_OFFSET)
            store_vector(factors, row, column, _join_halves(terms, terms))


def _emit_wide_products(builder: Any, left: Any, right: Any) -> Any:
    return builder.mul(builder.sext(left, _WIDE_WORDS), builder.sext(right, _WIDE_WORDS))


def _emit_pair_sums(context: Any, builder: Any, left: Any, right: Any) -> Any:
    """Return the int32 sums of the products of adjacent int16 lanes."""
    if has_cpu_feature(context, "avx2"):
        return call_llvm(builder, "llvm.x86.avx2.pmadd.wd", LLVM_WORDS, left, right)
    products = _emit_wide_products(builder, left, right)
    even = shuffle_lanes(builder, products, products, list(range(0, 16, 2)))
    return builder.add(even, shuffle_lanes(builder, products, products, list(range(1, 16, 2))))


def _emit_rounded_products(context: Any, builder: Any, left: Any, right: Any) -> Any:
    """Return `(left * right + 2**14) >> 15` in each int16 lane."""
    if has_cpu_feature(context, "avx2"):
        return call_llvm(builder, "llvm.x86.avx2.pmul.hr.sw", _HALVES, left, right)
    sums = builder.add(_emit_wide_products(builder, left, right), _WIDE_WORDS(2**14))
    return builder.trunc(builder.ashr(sums, _WIDE_WORDS(15)), _HALVES)


def _define_product(
    _context: Any, left: Any, right: Any, result: Any, row_scales: Any, column_scales: Any
) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        matrices = unpack_matrices(context, builder, signature, arguments)
        left, right, result, row_scales, column_scales = matrices

        def add_product(factor: Any, operand: Any, total: Any) -> Any:
            halves = builder.bitcast(factor, _HALVES), builder.bitcast(operand, _HALVES)
            return builder.add(total, _emit_pair_sums(context, builder, *halves))

        def store_total(total: Any, row: Any, column: Any) -> None:
            scales = emit_broadcast(builder, row_scales, row.type(0), row, LANE_COUNT)
            values = builder.fmul(builder.sitofp(total, LLVM_VECTOR), scales)
            pointer = column_scales.get_pointer(builder, row.type(0), column, LLVM_VECTOR)
            values = builder.fmul(values, builder.load(pointer, align=4))
            builder.store(values, result.get_pointer(builder, row, column, LLVM_VECTOR), align=4)

        shape = result.row_count, result.column_count
        arithmetic = Arithmetic(LLVM_WORDS, add_product, store_total)
        emit_product(builder, left, right, shape, _TILING, arithmetic)
        return context.get_dummy_value()

    return types.void(left, right, result, row_scales, column_scales), generate_code


def _define_masked_product(
    _context: Any, factors: Any, right: Any, result: Any, masks: Any, scales: Any
) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right, result, masks, scales = unpack_matrices(context, builder, signature, arguments)

        def add_product(factor: Any, operand: Any, total: Any) -> Any:
            return builder.add(total, _emit_rounded_products(context, builder, factor, operand))

        def store_total(total: Any, row: Any, column: Any) -> None:
            scale = emit_broadcast(builder, scales, row.type(0), row, LANE_COUNT)
            words, shift = builder.bitcast(total, LLVM_WORDS), LLVM_WORDS(16)
            first = result.get_pointer(builder, row, builder.add(column, column), LLVM_VECTOR)
            for index, upper_half in enumerate((builder.shl(words, shift), words)):
                values = builder.sitofp(builder.ashr(upper_half, shift), LLVM_VECTOR)
                pointer = builder.gep(first, [row.type(index)])
                builder.store(builder.fmul(values, scale), pointer, align=4)

        shape = result.row_count, builder.lshr(result.column_count, result.column_count.type(1))
        arithmetic = Arithmetic(_HALVES, add_product, store_total)
        emit_product(builder, left, right, shape, _MASKED_TILING, arithmetic, masks)
        return context.get_dummy_value()

    return types.void(factors, right, result, masks, scales), generate_code


multiply_packed = intrinsic(_define_product)
"""`multiply_packed(left, right, result, row_scales, column_scales)` is like `multiply_matrices`.

`left` is a result of `pack_rows`, and `right` is the transposition of another one.
"""
multiply_packed_masked = intrinsic(_define_masked_product)
"""`multiply_packed_masked(factors, right, result, masks, scales)` is like `multiply_masked`.

`factors` and `scales` are from `pack_factors`, and `right` from `pack_rows`. Each term is rounded.
"""
