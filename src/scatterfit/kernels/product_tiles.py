"""Emits the LLVM loops of a matrix product, whose totals stay in registers one tile at a time.

Each total adds its terms in index order, so the shape of a tile does not affect the result.
"""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils

from scatterfit.kernels.vector import shuffle_lanes

MASK_WORD_BIT_COUNT = 64
MASKED_TILE_WIDTH = 80
"""The columns of a tile with one row. 64 rows of that width stay in the L1 cache."""


class Tiling(NamedTuple):
    """The sizes of register tiles. Each size covers what the larger ones leave over."""

    lane_count: int
    widths: tuple[int, ...]
    heights: tuple[int, ...]
    depths: tuple[int, ...] = (1,)
    """The terms in one iteration, which share its address arithmetic."""


class Matrix(NamedTuple):
    """LLVM values. The strides count elements."""

    data: Any
    row_stride: Any
    column_stride: Any
    row_count: Any
    column_count: Any

    def get_pointer(self, builder: Any, row: Any, column: Any, value_type: Any) -> Any:
        offsets = builder.mul(row, self.row_stride), builder.mul(column, self.column_stride)
        pointer = builder.gep(self.data, [builder.add(*offsets)], inbounds=True)
        return builder.bitcast(pointer, value_type.as_pointer())

    def transpose(self) -> "Matrix":
        return Matrix(
            self.data, self.column_stride, self.row_stride, self.column_count, self.row_count
        )


class Arithmetic(NamedTuple):
    total_type: Any
    """An LLVM vector with 32 bits for each column. Both factors are cast to it."""
    add_product: Callable[[Any, Any, Any], Any]
    """Takes a broadcast element of the left matrix, a vector of the right one, and a total."""
    store_total: Callable[[Any, Any, Any], None]
    """Takes a total, its row and its first column."""


def unpack_matrices(context: Any, builder: Any, signature: Any, arguments: Any) -> list[Matrix]:
    """Return the arguments of an intrinsic, all of which are matrices with contiguous rows."""
    matrices = []
    for array_type, argument in zip(signature.args, arguments, strict=True):
        array = context.make_array(array_type)(context, builder, argument)
        shift = cgutils.intp_t((array_type.dtype.bitwidth // 8).bit_length() - 1)
        stride = builder.ashr(builder.extract_value(array.strides, 0), shift)
        shape = cgutils.unpack_tuple(builder, array.shape)
        matrices.append(Matrix(array.data, stride, cgutils.intp_t(1), *shape))
    return matrices


def has_cpu_feature(context: Any, name: str) -> bool:
    return f"+{name}" in context.codegen().magic_tuple()[2].split(",")


def emit_broadcast(builder: Any, matrix: Matrix, row: Any, column: Any, lane_count: int) -> Any:
    """Return a float32 vector with one element of `matrix` in every lane."""
    scalar = builder.load(matrix.get_pointer(builder, row, column, ir.FloatType()))
    vector = ir.VectorType(scalar.type, lane_count)(None)
    vector = builder.insert_element(vector, scalar, cgutils.int32_t(0))
    return shuffle_lanes(builder, vector, vector, [0] * lane_count)


def emit_product(
    builder: Any,
    left: Matrix,
    right: Matrix,
    shape: tuple[Any, Any],
    tiling: Tiling,
    arithmetic: Arithmetic,
    masks: Matrix | None = None,
) -> None:
    """Emit `left @ right` with the result's `shape`. With `masks`, the tiles must have one row."""
    for columns in _emit_loops(builder, shape[1], tiling.widths, tiling.lane_count):
        for rows in _emit_loops(builder, shape[0], tiling.heights, 1):
            zeros = arithmetic.total_type(None)
            totals = [[cgutils.alloca_once_value(builder, zeros) for _ in columns] for _ in rows]
            for term, left_part, right_part in _emit_terms(
                builder, left, right, tiling, masks, rows[0]
            ):
                first = right_part.get_pointer(builder, term, columns[0], zeros.type)
                pointers = [builder.gep(first, [term.type(index)]) for index in range(len(columns))]
                operands = [builder.load(pointer, align=4) for pointer in pointers]
                for row, row_totals in zip(rows, totals, strict=True):
                    factor = emit_broadcast(builder, left_part, row, term, tiling.lane_count)
                    factor = builder.bitcast(factor, zeros.type)
                    for operand, total in zip(operands, row_totals, strict=True):
                        value = arithmetic.add_product(factor, operand, builder.load(total))
                        builder.store(value, total)
            for row, row_totals in zip(rows, totals, strict=True):
                for column, total in zip(columns, row_totals, strict=True):
                    arithmetic.store_total(builder.load(total), row, column)


def _emit_loops(builder: Any, count: Any, sizes: tuple[int, ...], step: int) -> Iterator[list[Any]]:
    """Emit one loop per tile size. Inside each, yield every `step`-th index of its tile."""
    start = count.type(0)
    for size in sizes:
        stop = builder.sub(count, builder.urem(builder.sub(count, start), count.type(size)))
        with cgutils.for_range_slice(builder, start, stop, count.type(size)) as (first, _):
            yield [builder.add(first, count.type(offset)) for offset in range(0, size, step)]
        start = stop


def _emit_terms(
    builder: Any, left: Matrix, right: Matrix, tiling: Tiling, masks: Matrix | None, row: Any
) -> Iterator[tuple[Any, Matrix, Matrix]]:
    """Emit a loop over all terms, or over the bits of `masks[row]`.

    Inside it, yield the index of a term, and the parts of both matrices that it refers to.
    """
    depth = right.row_count
    if masks is None:
        for terms in _emit_loops(builder, depth, tiling.depths, 1):
            yield from ((term, left, right) for term in terms)
        return
    zero, word_size = depth.type(0), depth.type(MASK_WORD_BIT_COUNT)
    with cgutils.for_range_slice(builder, zero, depth, word_size) as (start, _):
        left = left._replace(data=left.get_pointer(builder, zero, start, ir.FloatType()))
        right = right._replace(data=right.get_pointer(builder, start, zero, ir.FloatType()))
        column = builder.lshr(start, start.type(3))
        word = builder.load(masks.get_pointer(builder, row, column, depth.type), align=1)
        remaining = cgutils.alloca_once_value(builder, word)
        # With a counter, the mispredicted exit of the loop is resolved ahead of the arithmetic.
        with cgutils.for_range(builder, builder.ctpop(word)):
            bits = builder.load(remaining)
            builder.store(builder.and_(bits, builder.sub(bits, bits.type(1))), remaining)
            yield builder.cttz(bits, cgutils.true_bit), left, right
