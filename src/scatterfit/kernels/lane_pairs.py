"""Operations on 4 vectors whose lane 0 is one parameter group and whose other lanes are another.

A *vector of pairs* has one value for each of the two groups of those 4 vectors, in their order.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.vector import LLVM_VECTOR, VECTOR_TYPE, join_lanes, shuffle_lanes

PAIR_COUNT = 4
_HALF_VECTOR = ir.VectorType(ir.FloatType(), 4)


def _shuffle_halves(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    """Apply one shuffle of 4 lanes to both halves, which is a single fast instruction on x86."""
    low_lanes = [lane if lane < 4 else lane + 4 for lane in lanes]
    return shuffle_lanes(builder, first, second, low_lanes + [lane + 4 for lane in low_lanes])


def _define_group_sums(_context: Any, _first: Any, _second: Any, _third: Any, _fourth: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, vectors: Any) -> Any:
        lows, rests = [], []
        for left, right in ((vectors[0], vectors[2]), (vectors[1], vectors[3])):
            low = shuffle_lanes(builder, left, right, [0, 1, 2, 3, 8, 9, 10, 11])
            high = shuffle_lanes(builder, left, right, [4, 5, 6, 7, 12, 13, 14, 15])
            lows.append(low)
            rests.append(_shuffle_halves(builder, builder.fadd(low, high), high, [4, 1, 2, 3]))
        sums = builder.fadd(
            _shuffle_halves(builder, rests[0], rests[1], [0, 1, 4, 5]),
            _shuffle_halves(builder, rests[0], rests[1], [2, 3, 6, 7]),
        )
        sums = builder.fadd(sums, _shuffle_halves(builder, sums, sums, [1, 0, 3, 2]))
        firsts = _shuffle_halves(builder, lows[0], lows[1], [0, 0, 4, 4])
        return _shuffle_halves(builder, firsts, sums, [0, 5, 2, 7])

    return VECTOR_TYPE(*[VECTOR_TYPE] * PAIR_COUNT), generate_code


def _define_fill_pairs(_context: Any, _first: Any, _second: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return join_lanes(builder, list(arguments) * PAIR_COUNT)

    return VECTOR_TYPE(types.float32, types.float32), generate_code


def _define_expand_pair(_context: Any, _pairs: Any, index: Any) -> Any:
    if not isinstance(index, types.IntegerLiteral):
        return None

    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        first = 2 * index.literal_value
        return shuffle_lanes(builder, arguments[0], arguments[0], [first] + [first + 1] * 7)

    return VECTOR_TYPE(VECTOR_TYPE, index), generate_code


def _define_accumulate_pairs(
    _context: Any, table: Any, rows: Any, _column: Any, _pairs: Any
) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        array = context.make_array(table)(context, builder, arguments[0])
        indices = cgutils.unpack_tuple(builder, arguments[1])
        column, pairs = arguments[2:]
        results = []
        for index, row in enumerate(indices):
            row = context.cast(builder, row, rows.dtype, types.intp)
            pointer = cgutils.get_item_pointer(context, builder, table, array, [row, column])
            pointer = builder.bitcast(pointer, _HALF_VECTOR.as_pointer())
            lanes = [8, 9, 2 * index, 2 * index + 1]
            increment = shuffle_lanes(builder, pairs, LLVM_VECTOR(None), lanes)
            results.append(builder.fadd(builder.load(pointer, align=4), increment))
            builder.store(results[-1], pointer, align=4)
        even = shuffle_lanes(builder, results[0], results[2], list(range(8)))
        odd = shuffle_lanes(builder, results[1], results[3], list(range(8)))
        return builder.fadd(
            _shuffle_halves(builder, even, odd, [0, 1, 4, 5]),
            _shuffle_halves(builder, even, odd, [2, 3, 6, 7]),
        )

    return VECTOR_TYPE(table, rows, types.intp, VECTOR_TYPE), generate_code


fill_pairs = intrinsic(_define_fill_pairs)
"""`fill_pairs(first, second)` repeats one pair of float32 values."""
sum_groups = intrinsic(_define_group_sums)
"""`sum_groups(a, b, c, d)` returns the pairs of lane 0 and the sum of the other lanes."""
expand_pair = intrinsic(prefer_literal=True)(_define_expand_pair)
"""`expand_pair(pairs, index)` has each value of that pair in the lanes of its group."""
accumulate_pairs = intrinsic(_define_accumulate_pairs)
"""`accumulate_pairs(table, rows, column, pairs)` adds to `table[row, column + 2 : column + 4]`.

`rows` is a tuple of 4, which may repeat and are updated in order. The result has the sums of each
new pair and the pair that precedes it in the table.
"""
