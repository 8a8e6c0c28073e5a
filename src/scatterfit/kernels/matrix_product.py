"""Matrix products whose bits are the same on every CPU.

Each element is one chain of fused multiply-adds in index order, so neither the register tile nor
the vector width affects it. A CPU without the instruction calls the correctly rounded `fmaf`.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.product_tiles import (
    MASKED_TILE_WIDTH,
    Arithmetic,
    Matrix,
    Tiling,
    emit_product,
    has_cpu_feature,
    unpack_matrices,
)
from scatterfit.kernels.vector import call_llvm

_AVX512_TILING = Tiling(16, (32, 16), (8, 1))
_DEFAULT_TILING = Tiling(8, (16,), (6, 4, 1))
_MASKED_WIDTHS = tuple(range(MASKED_TILE_WIDTH, 0, -16))


def _emit_float_product(
    context: Any,
    builder: Any,
    left: Matrix,
    right: Matrix,
    result: Matrix,
    masks: Matrix | None = None,
) -> Any:
    tiling = _AVX512_TILING if has_cpu_feature(context, "avx512f") else _DEFAULT_TILING
    if masks is not None:
        tiling = tiling._replace(widths=_MASKED_WIDTHS, heights=(1,))
    vector = ir.VectorType(ir.FloatType(), tiling.lane_count)

    def add_product(factor: Any, operand: Any, total: Any) -> Any:
        return call_llvm(builder, f"llvm.fma.v{vector.count}f32", vector, factor, operand, total)

    def store_total(total: Any, row: Any, column: Any) -> None:
        builder.store(total, result.get_pointer(builder, row, column, vector), align=4)

    shape = result.row_count, result.column_count
    arithmetic = Arithmetic(vector, add_product, store_total)
    emit_product(builder, left, right, shape, tiling, arithmetic, masks)
    return context.get_dummy_value()


def _create_product(is_left_transposed: bool) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        left, right, result = unpack_matrices(context, builder, signature, arguments)
        left = left.transpose() if is_left_transposed else left
        return _emit_float_product(context, builder, left, right, result)

    def define_product(_context: Any, left: Any, right: Any, result: Any) -> Any:
        return types.void(left, right, result), generate_code

    return intrinsic(define_product)


def _define_masked_product(_context: Any, left: Any, right: Any, result: Any, masks: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        matrices = unpack_matrices(context, builder, signature, arguments)
        return _emit_float_product(context, builder, *matrices)

    return types.void(left, right, result, masks), generate_code


def _define_view(_context: Any, values: Any, location: Any) -> Any:
    matrix_type = values.copy(ndim=2)

    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        source = context.make_array(values)(context, builder, arguments[0])
        start, *shape = cgutils.unpack_tuple(builder, arguments[1])
        item_size = cgutils.intp_t(values.dtype.bitwidth // 8)
        matrix = context.make_array(matrix_type)(context, builder)
        strides = [builder.mul(shape[1], item_size), item_size]
        data = builder.gep(source.data, [start])
        context.populate_array(
            matrix, data=data, shape=shape, strides=strides, itemsize=item_size, meminfo=None
        )
        return matrix._getvalue()

    return matrix_type(values, types.UniTuple(types.intp, 3)), generate_code


view_matrix = intrinsic(_define_view)
"""In a kernel, `view_matrix(values, (start, row_count, column_count))` views a part of a vector.

Unlike `reshape`, it calls no function. The result does not keep `values` alive.
"""
multiply_matrices = _create_product(is_left_transposed=False)
"""In a kernel, `multiply_matrices(left, right, result)` assigns `left @ right` to `result`.

All are float32 matrices with contiguous rows. The column count of `result` is a multiple of 16.
"""
multiply_transposed = _create_product(is_left_transposed=True)
"""Like `multiply_matrices`, for `left.T @ right`."""
multiply_masked = intrinsic(_define_masked_product)
"""Like `multiply_matrices`, with only the terms that the fourth argument `masks` selects.

That is a uint8 matrix with one bit for each element of `left`, in little-endian order. Its rows are
padded with zeros to whole 64-bit words.
"""
