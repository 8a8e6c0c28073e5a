# mypy: allow-subclassing-any
"""A vector of 8 float32 lanes for kernels. It lives in a register and has `+ - * /` and `np.sqrt`.

The other operand may be a float32, and that of `np.minimum` must be. Every operation is an IEEE 754
basic operation per lane, in a fixed order, so the bits do not depend on the instruction set.
"""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

LANE_COUNT = 8
_LLVM_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
_LLVM_WORDS = ir.VectorType(cgutils.int32_t, LANE_COUNT)
_LLVM_HALVES = ir.VectorType(ir.IntType(16), LANE_COUNT)

Vector = Any
"""The annotation of a vector in a kernel."""


class _VectorType(types.Type):
    def __init__(self) -> None:
        super().__init__(name="float32x8")


VECTOR_TYPE = _VectorType()
register_model(_VectorType)(lambda manager, key: models.PrimitiveModel(manager, key, _LLVM_VECTOR))


def shuffle_lanes(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    mask = ir.Constant(ir.VectorType(cgutils.int32_t, len(lanes)), lanes)
    return builder.shuffle_vector(first, second, mask)


def _join_lanes(builder: Any, values: list[Any]) -> Any:
    vector = ir.Constant(_LLVM_VECTOR, None)
    for lane, value in enumerate(values):
        vector = builder.insert_element(vector, value, cgutils.int32_t(lane))
    return vector


def _get_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, target: Any = _LLVM_VECTOR
) -> Any:
    """Return the address of `table[row, column]`, which are the first three arguments."""
    table = context.make_array(signature.args[0])(context, builder, arguments[0])
    indices = [context.cast(builder, arguments[i], signature.args[i], types.intp) for i in (1, 2)]
    pointer = cgutils.get_item_pointer(context, builder, signature.args[0], table, indices)
    return builder.bitcast(pointer, target.as_pointer())


def _define_load(_context: Any, table: Any, row: Any, column: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_get_pointer(context, builder, signature, arguments), align=4)

    return VECTOR_TYPE(table, row, column), generate_code


def _define_store(_context: Any, table: Any, row: Any, column: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        builder.store(arguments[3], _get_pointer(context, builder, signature, arguments), align=4)
        return context.get_dummy_value()

    return types.void(table, row, column, vector), generate_code


def _define_load_halves(_context: Any, halves: Any, row: Any, column: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments, _LLVM_HALVES)
        words = builder.zext(builder.not_(builder.load(pointer, align=2)), _LLVM_WORDS)
        return builder.bitcast(builder.shl(words, _LLVM_WORDS([16] * LANE_COUNT)), _LLVM_VECTOR)

    return VECTOR_TYPE(halves, row, column), generate_code


def _define_store_halves(_context: Any, halves: Any, row: Any, column: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments, _LLVM_HALVES)
        words = builder.bitcast(arguments[3], _LLVM_WORDS)
        upper = builder.trunc(builder.lshr(words, _LLVM_WORDS([16] * LANE_COUNT)), _LLVM_HALVES)
        builder.store(builder.not_(upper), pointer, align=2)
        return context.get_dummy_value()

    return types.void(halves, row, column, vector), generate_code


def _define_sqrt(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        function_type = ir.FunctionType(_LLVM_VECTOR, [_LLVM_VECTOR])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.sqrt.v8f32")
        return builder.call(function, arguments)

    return VECTOR_TYPE(vector), generate_code


def _define_minimum(_context: Any, first: Any, second: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.select(builder.fcmp_ordered("<", *arguments), *arguments)

    return VECTOR_TYPE(first, second), generate_code


def _define_mask(_context: Any, vector: Any, condition: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        zeros = _LLVM_VECTOR(None)
        return builder.select(builder.fcmp_ordered("<=", arguments[1], zeros), zeros, arguments[0])

    return VECTOR_TYPE(vector, condition), generate_code


def _define_truncate(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        words = builder.bitcast(arguments[0], _LLVM_WORDS)
        return builder.bitcast(
            builder.and_(words, _LLVM_WORDS([-1 << 16] * LANE_COUNT)), _LLVM_VECTOR
        )

    return VECTOR_TYPE(vector), generate_code


def _define_fill(_context: Any, _first: Any, _rest: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return _join_lanes(builder, [arguments[min(lane, 1)] for lane in range(LANE_COUNT)])

    return VECTOR_TYPE(types.float32, types.float32), generate_code


def _define_blend(_context: Any, first: Any, rest: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return shuffle_lanes(builder, arguments[1], arguments[0], [8, 1, 2, 3, 4, 5, 6, 7])

    return VECTOR_TYPE(first, rest), generate_code


def _define_get_lane(_context: Any, vector: Any, lane: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.extract_element(*arguments)

    return types.float32(vector, lane), generate_code


def _define_sum_rest(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        total = builder.insert_element(arguments[0], ir.FloatType()(0), cgutils.int32_t(0))
        for distance in (4, 2, 1):
            lanes = [lane ^ distance for lane in range(LANE_COUNT)]
            total = builder.fadd(total, shuffle_lanes(builder, total, total, lanes))
        return builder.extract_element(total, cgutils.int32_t(0))

    return types.float32(vector), generate_code


def _select_minimum(vector: Any, limit: Any) -> Any:
    if (vector, limit) != (VECTOR_TYPE, types.float32):
        return None
    return lambda vector, limit: _compute_minimum(vector, fill_vector(limit, limit))


def _overload_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    def define_operation(_context: Any, left: Any, right: Any) -> Any:
        def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            operands = [
                value if value.type == _LLVM_VECTOR else _join_lanes(builder, [value] * LANE_COUNT)
                for value in arguments
            ]
            return getattr(builder, instruction)(*operands)

        return VECTOR_TYPE(left, right), generate_code

    operation = intrinsic(define_operation)

    def select_implementation(left: Any, right: Any) -> Any:
        is_vector = {left, right} - {types.float32} == {VECTOR_TYPE}
        return (lambda left, right: operation(left, right)) if is_vector else None

    overload(function, strict=False, jit_options={"forceinline": True})(select_implementation)


_overload_operator(operator.add, "fadd")
_overload_operator(operator.sub, "fsub")
_overload_operator(operator.mul, "fmul")
_overload_operator(operator.truediv, "fdiv")
_compute_sqrt = intrinsic(_define_sqrt)
overload(np.sqrt, strict=False, jit_options={"forceinline": True})(
    lambda vector: (lambda vector: _compute_sqrt(vector)) if vector == VECTOR_TYPE else None
)
_compute_minimum = intrinsic(_define_minimum)
overload(np.minimum, strict=False, jit_options={"forceinline": True})(_select_minimum)

load_vector = intrinsic(_define_load)
"""`load_vector(table, row, column)` returns `table[row, column : column + 8]`."""
store_vector = intrinsic(_define_store)
"""`store_vector(table, row, column, vector)` assigns to `table[row, column : column + 8]`."""
load_inverted_bfloat16 = intrinsic(_define_load_halves)
"""Like `load_vector`, from a uint16 matrix that `store_inverted_bfloat16` wrote."""
store_inverted_bfloat16 = intrinsic(_define_store_halves)
"""Like `store_vector`, but stores each lane's upper 16 bits, inverted, in a uint16 matrix."""
truncate_to_bfloat16 = intrinsic(_define_truncate)
"""`truncate_to_bfloat16(vector)` clears the lower 16 bits of each lane."""
fill_vector = intrinsic(_define_fill)
"""`fill_vector(first, rest)` has the scalar `first` in lane 0 and `rest` in lanes 1 to 7."""
blend_vectors = intrinsic(_define_blend)
"""`blend_vectors(first, rest)` has lane 0 of `first` and lanes 1 to 7 of `rest`."""
mask_vector = intrinsic(_define_mask)
"""`mask_vector(vector, condition)` is `vector` with 0 in the lanes where `condition <= 0`."""
get_lane = intrinsic(_define_get_lane)
"""`get_lane(vector, lane)` returns one lane."""
sum_rest = intrinsic(_define_sum_rest)
"""`sum_rest(vector)` returns the pairwise sum of lanes 1 to 7."""
