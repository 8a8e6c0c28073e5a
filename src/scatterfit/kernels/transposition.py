"""Loads of adjacent columns from `LANE_COUNT` rows of a matrix, as one vector per column."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.intrinsics import prefetch_address
from scatterfit.kernels.vector import LANE_COUNT, VECTOR_TYPE, shuffle_lanes, store_vector

_HALF_LANE_COUNT = LANE_COUNT // 2
_PREFETCH_DISTANCE = 64
_MAX_CACHED_VALUE_COUNT = 1 << 17
_INTERLEAVINGS = [0, 8, 1, 9, 4, 12, 5, 13], [2, 10, 3, 11, 6, 14, 7, 15]
"""These shuffles stay within the halves of a vector, and are one instruction each."""


def _list_rows(context: Any, builder: Any, rows_type: Any, rows: Any) -> list[Any]:
    lanes = [cgutils.intp_t(lane) for lane in range(LANE_COUNT)]
    if isinstance(rows_type, types.Integer):
        return [builder.add(rows, lane) for lane in lanes]
    array, start = cgutils.unpack_tuple(builder, rows)
    data = builder.gep(context.make_array(rows_type[0])(context, builder, array).data, [start])
    return [builder.zext(builder.load(builder.gep(data, [lane])), lane.type) for lane in lanes]


def _transpose_rows(builder: Any, rows: list[Any], width: int) -> list[Any]:
    lanes = [half * width + lane % width for half in (0, 1) for lane in range(_HALF_LANE_COUNT)]
    pairs = zip(rows[:_HALF_LANE_COUNT], rows[_HALF_LANE_COUNT:], strict=True)
    vectors = [shuffle_lanes(builder, first, second, lanes) for first, second in pairs]
    for _ in range(2):
        vectors = [
            shuffle_lanes(builder, vectors[index], vectors[index + 2], lanes)
            for index in (0, 1)
            for lanes in _INTERLEAVINGS
        ]
    return vectors[:width]


def _create_gather(width: int) -> Any:
    pointer_type = ir.VectorType(ir.FloatType(), width).as_pointer()

    def define_gather(_context: Any, table: Any, rows: Any, _column: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            array = context.make_array(table)(context, builder, arguments[0])
            pointers = [
                cgutils.get_item_pointer(context, builder, table, array, [row, arguments[2]])
                for row in _list_rows(context, builder, rows, arguments[1])
            ]
            values = [builder.load(builder.bitcast(p, pointer_type), align=4) for p in pointers]
            columns = _transpose_rows(builder, values, width)
            return context.make_tuple(builder, signature.return_type, columns)

        return types.UniTuple(VECTOR_TYPE, width)(table, rows, types.intp), generate_code

    return intrinsic(define_gather)


gather_four_columns = _create_gather(4)
"""`gather_four_columns(table, rows, column)` returns the columns of `table[rows, column:][:, :4]`.

`rows` is the first of `LANE_COUNT` consecutive rows, or a tuple of a uint32 array and the index of
the first of its elements that are the rows.
"""
gather_two_columns = _create_gather(2)
"""Like `gather_four_columns`."""


@kernel
def transpose_matrix(source: Floats, target: Floats) -> None:
    """Copy the bits of `source.T` to `target`. `source` may have more columns than that needs."""
    row_count, column_count = target.shape
    source_address = int(np.int64(source.ctypes.data))
    target_address = int(np.int64(target.ctypes.data))
    is_large = target.size > _MAX_CACHED_VALUE_COUNT
    vector_row_count = row_count & -16 if column_count >= LANE_COUNT else 0
    for start in range(0, vector_row_count, 16):
        later_row = start + _PREFETCH_DISTANCE
        for group_start in range(0, column_count, LANE_COUNT):
            column = min(group_start, column_count - LANE_COUNT)
            for lane in range(column, column + LANE_COUNT if is_large else column):
                prefetch_address(source_address + 4 * (lane * source.shape[1] + later_row))
                prefetch_address(target_address + 4 * (later_row * column_count + 16 * lane))
            for row in range(start, start + 16, 4):
                first, second, third, fourth = gather_four_columns(source, column, row)
                store_vector(target, row, column, first)
                store_vector(target, row + 1, column, second)
                store_vector(target, row + 2, column, third)
                store_vector(target, row + 3, column, fourth)
    for row in range(vector_row_count, row_count):
        for column in range(column_count):
            target[row, column] = source[column, row]
