"""Matrix products whose bits are the same on every CPU.

Each element is one chain of fused multiply-adds in index order, so neither the register tile nor
the vector width affects it. A CPU without the instruction calls the correctly rounded `fmaf`.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.vector import call_llvm, shuffle_lanes


class _Tiling(NamedTuple):
    """The sizes of register tiles. Each size covers what the larger ones leave over."""

    lane_count: int
    widths: tuple[int, ...]
    heights: tuple[int, ...]


_AVX512_TILING = _Tiling(16, (32, 16), (8, 1))
_DEFAULT_TILING = _Tiling(8, (16,), (6, 4, 1))
MASKED_TILE_WIDTH = 80
"""The columns of a tile with one row. 64 rows of that width stay in the L1 cache."""
_MASKED_WIDTHS = tuple(range(MASKED_TILE_WIDTH, 0, -16))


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


def _iterate_all_terms(builder: Any, depth: Any) -> Iterator[Any]:
    with cgutils.for_range(builder, depth) as loop:
        yield loop.index


def _iterate_masked_terms(builder: Any, masks: _Matrix, row: Any, depth: Any) -> Iterator[Any]:
    """Emit a loop over the bits of `masks[row]`. Inside it, yield the index of the bit."""
    with cgutils.for_range_slice(builder, depth.type(0), depth, depth.type(64)) as (start, _):
        column = builder.lshr(start, start.type(3))
        word = builder.load(masks.get_pointer(builder, row, column, depth.type), align=1)
        remaining = cgutils.alloca_once_value(builder, word)
        # With a counter, the mispredicted exit of the loop is resolved ahead of the arithmetic.
        with cgutils.for_range(builder, builder.ctpop(word)):
            bits = builder.load(remaining)
            builder.store(builder.and_(bits, builder.sub(bits, bits.type(1))), remaining)
            yield builder.add(start, builder.cttz(bits, cgutils.true_bit))


def _emit_tile(
    builder: Any,
    matrices: list[_Matrix],
    vector: Any,
    rows: list[Any],
    columns: list[Any],
    terms: Iterator[Any],
) -> None:
    left, right, result = matrices
    name = f"llvm.fma.v{vector.count}f32"
    totals = [[cgutils.alloca_once_value(builder, vector(None)) for _ in columns] for _ in rows]
    for term in terms:
        first = right.get_pointer(builder, term, columns[0], vector)
        pointers = [builder.gep(first, [term.type(index)]) for index in range(len(columns))]
        operands = [builder.load(pointer, align=4) for pointer in pointers]
        for row, row_totals in zip(rows, totals, strict=True):
            scalar = builder.load(left.get_pointer(builder, row, term, vector.element))
            factor = builder.insert_element(vector(None), scalar, cgutils.int32_t(0))
            factor = shuffle_lanes(builder, factor, factor, [0] * vector.count)
            for operand, total in zip(operands, row_totals, strict=True):
                value = call_llvm(builder, name, vector, factor, operand, builder.load(total))
                builder.store(value, total)
    for row, row_totals in zip(rows, totals, strict=True):
        for column, total in zip(columns, row_totals, strict=True):
            pointer = result.get_pointer(builder, row, column, vector)
            builder.store(builder.load(total), pointer, align=4)


def _unpack_matrices(
    context: Any, builder: Any, signature: Any, arguments: Any, is_left_transposed: bool
) -> tuple[list[_Matrix], list[Any]]:
    """Return the arguments and their shapes."""
    matrices, shapes = [], []
    for array_type, argument in zip(signature.args, arguments, strict=True):
        array = context.make_array(array_type)(context, builder, argument)
        shift = cgutils.intp_t((array_type.dtype.bitwidth // 8).bit_length() - 1)
        stride = builder.ashr(builder.extract_value(array.strides, 0), shift)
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
                terms = _iterate_all_terms(builder, depth)
                _emit_tile(builder, matrices, vector, rows, columns, terms)
        return context.get_dummy_value()

    def define_product(_context: Any, left: Any, right: Any, result: Any) -> Any:
        return types.void(left, right, result), generate_code

    return intrinsic(define_product)


def _define_masked_product(_context: Any, left: Any, right: Any, result: Any, masks: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        matrices, shapes = _unpack_matrices(context, builder, signature, values, False)
        _, (depth, _), (row_count, column_count), _ = shapes
        tiling, vector = _get_tiling(context)
        for columns in _emit_loops(builder, column_count, _MASKED_WIDTHS, tiling.lane_count):
            for rows in _emit_loops(builder, row_count, (1,), 1):
                terms = _iterate_masked_terms(builder, matrices[3], rows[0], depth)
                _emit_tile(builder, matrices[:3], vector, rows, columns, terms)
        return context.get_dummy_value()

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
