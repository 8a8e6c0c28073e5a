"""Matrix products whose bits are the same on every CPU.

Each element is one chain of fused multiply-adds in index order, so neither the register tile nor
the vector width affects it. A CPU without the instruction calls the correctly rounded `fmaf`.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.vector import shuffle_lanes


class _Tiling(NamedTuple):
    """The sizes of register tiles. Each size covers what the larger ones leave over."""

    lane_count: int
    widths: tuple[int, ...]
    heights: tuple[int, ...]


_AVX512_TILING = _Tiling(16, (32, 16), (8, 1))
_DEFAULT_TILING = _Tiling(8, (16,), (6, 4, 1))
_SPARSE_WIDTHS = (80, 48, 16)
"""Of a tile with one row. 64 rows of 80 columns stay in the L1 cache."""


class _Matrix(NamedTuple):
    """LLVM values. The strides count elements."""

    data: Any
    row_stride: Any
    column_stride: Any

    def get_pointer(self, builder: Any, row: Any, column: Any, value_type: Any) -> Any:
        offsets = builder.mul(row, self.row_stride), builder.mul(column, self.column_stride)
        pointer = builder.gep(self.data, [builder.add(*offsets)], inbounds=True)
        return builder.bitcast(pointer, value_type.as_pointer())


def _emit_loops(builder: Any, count: Any, sizes: tuple[int, ...], step: int) -> Iterator[list[Any]]:
    """Emit one loop per tile size. Inside each, yield every `step`-th index of its tile."""
    start = count.type(0)
    for size in sizes:
        stop = builder.sub(count, builder.urem(builder.sub(count, start), count.type(size)))
        with cgutils.for_range_slice(builder, start, stop, count.type(size)) as (first, _):
            yield [builder.add(first, count.type(offset)) for offset in range(0, size, step)]
        start = stop


def _emit_tile(
    builder: Any,
    matrices: list[_Matrix],
    vector: Any,
    rows: list[Any],
    columns: list[Any],
    depth: Any,
    terms: _Matrix | None = None,
) -> None:
    """With `terms`, the only row sums the first `depth` terms that its row of `terms` lists."""
    left, right, result = matrices
    multiply_add = cgutils.get_or_insert_function(
        builder.module, ir.FunctionType(vector, [vector] * 3), f"llvm.fma.v{vector.count}f32"
    )
    totals = [[cgutils.alloca_once_value(builder, vector(None)) for _ in columns] for _ in rows]
    with cgutils.for_range(builder, depth) as loop:
        term = loop.index
        if terms is not None:
            pointer = terms.get_pointer(builder, rows[0], term, cgutils.int32_t)
            term = builder.zext(builder.load(pointer), term.type)
        pointers = [right.get_pointer(builder, term, column, vector) for column in columns]
        operands = [builder.load(pointer, align=4) for pointer in pointers]
        for row, row_totals in zip(rows, totals, strict=True):
            scalar = builder.load(left.get_pointer(builder, row, term, vector.element))
            factor = builder.insert_element(vector(None), scalar, cgutils.int32_t(0))
            factor = shuffle_lanes(builder, factor, factor, [0] * vector.count)
            for operand, total in zip(operands, row_totals, strict=True):
                value = builder.call(multiply_add, [factor, operand, builder.load(total)])
                builder.store(value, total)
    for row, row_totals in zip(rows, totals, strict=True):
        for column, total in zip(columns, row_totals, strict=True):
            pointer = result.get_pointer(builder, row, column, vector)
            builder.store(builder.load(total), pointer, align=4)


def _unpack_matrices(
    context: Any, builder: Any, signature: Any, arguments: Any, is_left_transposed: bool
) -> tuple[list[_Matrix], list[Any]]:
    """Return the arguments, whose elements have 4 bytes, and their shapes."""
    matrices, shapes = [], []
    for array_type, argument in zip(signature.args, arguments, strict=True):
        array = context.make_array(array_type)(context, builder, argument)
        stride = builder.ashr(builder.extract_value(array.strides, 0), cgutils.intp_t(2))
        matrices.append(_Matrix(array.data, stride, cgutils.intp_t(1)))
        shapes.append(cgutils.unpack_tuple(builder, array.shape))
    if is_left_transposed:
        data, row_stride, column_stride = matrices[0]
        matrices[0] = _Matrix(data, column_stride, row_stride)
    return matrices, shapes


def _get_tiling(context: Any) -> tuple[_Tiling, Any]:
    """Return the tiling of the target CPU, and its vector type."""
    has_avx512 = "+avx512f" in context.codegen().magic_tuple()[2]
    tiling = _AVX512_TILING if has_avx512 else _DEFAULT_TILING
    return tiling, ir.VectorType(ir.FloatType(), tiling.lane_count)


def _create_product(is_left_transposed: bool) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        matrices, shapes = _unpack_matrices(context, builder, signature, values, is_left_transposed)
        _, (depth, _), (row_count, column_count) = shapes
        tiling, vector = _get_tiling(context)
        for columns in _emit_loops(builder, column_count, tiling.widths, tiling.lane_count):
            for rows in _emit_loops(builder, row_count, tiling.heights, 1):
                _emit_tile(builder, matrices, vector, rows, columns, depth)
        return context.get_dummy_value()

    def define_product(_context: Any, left: Any, right: Any, result: Any) -> Any:
        return types.void(left, right, result), generate_code

    return intrinsic(define_product)


def _create_sparse_product(is_left_transposed: bool) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        matrices, shapes = _unpack_matrices(context, builder, signature, values, is_left_transposed)
        terms = matrices.pop()
        _, (depth, _), (row_count, column_count), _ = shapes
        tiling, vector = _get_tiling(context)
        for columns in _emit_loops(builder, column_count, _SPARSE_WIDTHS, tiling.lane_count):
            for rows in _emit_loops(builder, row_count, (1,), 1):
                count = builder.load(terms.get_pointer(builder, rows[0], depth, cgutils.int32_t))
                count = builder.zext(count, depth.type)
                _emit_tile(builder, matrices, vector, rows, columns, count, terms)
        return context.get_dummy_value()

    def define_product(_context: Any, left: Any, right: Any, result: Any, terms: Any) -> Any:
        return types.void(left, right, result, terms), generate_code

    return intrinsic(define_product)


@kernel
def list_nonzero_terms(matrix: Floats, terms: Indices) -> None:
    """Fill each row of `terms` with the columns in which that row of `matrix` is not 0.

    Their count goes into the column after those of `matrix`.
    """
    for row in range(len(matrix)):
        count = np.uint64(0)
        for column in range(matrix.shape[1]):
            terms[row, count] = column
            count += np.uint64(matrix[row, column] != 0)
        terms[row, matrix.shape[1]] = count


multiply_matrices = _create_product(is_left_transposed=False)
"""In a kernel, `multiply_matrices(left, right, result)` assigns `left @ right` to `result`.

All are float32 matrices with contiguous rows. The column count of `result` is a multiple of 16.
"""
multiply_transposed = _create_product(is_left_transposed=True)
"""Like `multiply_matrices`, for `left.T @ right`."""
multiply_sparse = _create_sparse_product(is_left_transposed=False)
"""Like `multiply_matrices`, with the `list_nonzero_terms` of `left` as a fourth argument.

Skipping the other terms does not change a result, provided that `right` is finite.
"""
multiply_sparse_transposed = _create_sparse_product(is_left_transposed=True)
"""Like `multiply_transposed`, with the terms of `left.T`."""
