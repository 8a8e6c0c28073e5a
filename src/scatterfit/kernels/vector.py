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
LLVM_VECTOR = ir.VectorType(ir.FloatType(), LANE_COUNT)
LLVM_WORDS = ir.VectorType(cgutils.int32_t, LANE_COUNT)
_LLVM_HALVES = ir.VectorType(ir.IntType(16), LANE_COUNT)
_INVERSE_ROOT_BITS = 0x5F37642F
"""Minus half the bits of a float32, this is the best such estimate of its inverse square root."""

Vector = Any
"""The annotation of a vector in a kernel."""


class _VectorType(types.Type):
    def __init__(self) -> None:
        super().__init__(name="float32x8")


VECTOR_TYPE = _VectorType()
register_model(_VectorType)(lambda manager, key: models.PrimitiveModel(manager, key, LLVM_VECTOR))


def shuffle_lanes(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    mask = ir.Constant(ir.VectorType(cgutils.int32_t, len(lanes)), lanes)
    return builder.shuffle_vector(first, second, mask)


def join_lanes(builder: Any, values: list[Any]) -> Any:
    vector = ir.Constant(LLVM_VECTOR, None)
    for lane, value in enumerate(values):
        vector = builder.insert_element(vector, value, cgutils.int32_t(lane))
    return vector


def _convert_to_vector(builder: Any, value: Any) -> Any:
    return value if value.type == LLVM_VECTOR else join_lanes(builder, [value] * LANE_COUNT)


def call_llvm(builder: Any, name: str, result_type: Any, *operands: Any) -> Any:
    """Emit a call of the LLVM intrinsic `name`."""
    function_type = ir.FunctionType(result_type, [operand.type for operand in operands])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, operands)


def get_element_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, target: Any = LLVM_VECTOR
) -> Any:
    """Return the address of `table[row, column]`, which are the first three arguments."""
    table = context.make_array(signature.args[0])(context, builder, arguments[0])
    indices = [context.cast(builder, arguments[i], signature.args[i], types.intp) for i in (1, 2)]
    # The rows are contiguous also in a view of some columns, whose type does not say so.
    column = indices.pop()
    indices.append(column.type(0))
    pointer = cgutils.get_item_pointer(context, builder, signature.args[0], table, indices)
    pointer = builder.gep(pointer, [column], inbounds=True)
    return builder.bitcast(pointer, target.as_pointer())


def _define_load(_context: Any, table: Any, row: Any, column: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(get_element_pointer(context, builder, signature, arguments), align=4)

    return VECTOR_TYPE(table, row, column), generate_code


def _define_store(_context: Any, table: Any, row: Any, column: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        builder.store(
            arguments[3], get_element_pointer(context, builder, signature, arguments), align=4
        )
        return context.get_dummy_value()

    return types.void(table, row, column, vector), generate_code


def _define_load_halves(_context: Any, halves: Any, row: Any, column: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = get_element_pointer(context, builder, signature, arguments, _LLVM_HALVES)
        words = builder.zext(builder.not_(builder.load(pointer, align=2)), LLVM_WORDS)
        return builder.bitcast(builder.shl(words, LLVM_WORDS([16] * LANE_COUNT)), LLVM_VECTOR)

    return VECTOR_TYPE(halves, row, column), generate_code


def _define_store_halves(_context: Any, halves: Any, row: Any, column: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = get_element_pointer(context, builder, signature, arguments, _LLVM_HALVES)
        words = builder.bitcast(arguments[3], LLVM_WORDS)
        upper = builder.trunc(builder.lshr(words, LLVM_WORDS([16] * LANE_COUNT)), _LLVM_HALVES)
        builder.store(builder.not_(upper), pointer, align=2)
        return context.get_dummy_value()

    return types.void(halves, row, column, vector), generate_code


def _define_sqrt(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return call_llvm(builder, "llvm.sqrt.v8f32", LLVM_VECTOR, *arguments)

    return VECTOR_TYPE(vector), generate_code


def _define_magnitudes(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return call_llvm(builder, "llvm.fabs.v8f32", LLVM_VECTOR, *arguments)

    return VECTOR_TYPE(vector), generate_code


def _define_multiply_add(_context: Any, left: Any, right: Any, addend: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        operands = [_convert_to_vector(builder, value) for value in arguments]
        return call_llvm(builder, "llvm.fma.v8f32", LLVM_VECTOR, *operands)

    if {left, right, addend} - {types.float32} != {VECTOR_TYPE}:
        return None
    return VECTOR_TYPE(left, right, addend), generate_code


def _define_inverse_root(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        halved = builder.lshr(builder.bitcast(arguments[0], LLVM_WORDS), LLVM_WORDS(1))
        return builder.bitcast(builder.sub(LLVM_WORDS(_INVERSE_ROOT_BITS), halved), LLVM_VECTOR)

    return VECTOR_TYPE(vector), generate_code


def _define_nonzero_bits(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        is_nonzero = builder.fcmp_unordered("!=", arguments[0], LLVM_VECTOR(None))
        return builder.bitcast(is_nonzero, ir.IntType(LANE_COUNT))

    return types.uint8(vector), generate_code


def _define_minimum(_context: Any, first: Any, second: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.select(builder.fcmp_ordered("<", *arguments), *arguments)

    return VECTOR_TYPE(first, second), generate_code


def _define_mask(_context: Any, vector: Any, condition: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        zeros = LLVM_VECTOR(None)
        return builder.select(builder.fcmp_ordered("<=", arguments[1], zeros), zeros, arguments[0])

    return VECTOR_TYPE(vector, condition), generate_code


def _define_truncate(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        words = builder.bitcast(arguments[0], LLVM_WORDS)
        return builder.bitcast(
            builder.and_(words, LLVM_WORDS([-1 << 16] * LANE_COUNT)), LLVM_VECTOR
        )

    return VECTOR_TYPE(vector), generate_code


def _define_fill(_context: Any, _first: Any, _rest: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return join_lanes(builder, [arguments[min(lane, 1)] for lane in range(LANE_COUNT)])

    return VECTOR_TYPE(types.float32, types.float32), generate_code


def _define_blend(_context: Any, first: Any, rest: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return shuffle_lanes(builder, arguments[1], arguments[0], [8, 1, 2, 3, 4, 5, 6, 7])

    return VECTOR_TYPE(first, rest), generate_code


def _define_get_lane(_context: Any, vector: Any, lane: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.extract_element(*arguments)

    return types.float32(vector, lane), generate_code


def _emit_sum(builder: Any, total: Any) -> Any:
    for distance in (4, 2, 1):
        lanes = [lane ^ distance for lane in range(LANE_COUNT)]
        total = builder.fadd(total, shuffle_lanes(builder, total, total, lanes))
    return builder.extract_element(total, cgutils.int32_t(0))


def _define_sum_lanes(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return _emit_sum(builder, arguments[0])

    return types.float32(vector), generate_code


def _define_sum_rest(_context: Any, vector: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        zero = ir.FloatType()(0)
        return _emit_sum(builder, builder.insert_element(arguments[0], zero, cgutils.int32_t(0)))

    return types.float32(vector), generate_code


def _select_minimum(vector: Any, limit: Any) -> Any:
    if (vector, limit) != (VECTOR_TYPE, types.float32):
        return None
    return lambda vector, limit: _compute_minimum(vector, fill_vector(limit, limit))


def _overload_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    def define_operation(_context: Any, left: Any, right: Any) -> Any:
        def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            operands = [_convert_to_vector(builder, value) for value in arguments]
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
sum_lanes = intrinsic(_define_sum_lanes)
"""`sum_lanes(vector)` returns the pairwise sum of all lanes."""
sum_rest = intrinsic(_define_sum_rest)
"""`sum_rest(vector)` returns the pairwise sum of lanes 1 to 7."""
compute_magnitudes = intrinsic(_define_magnitudes)
"""`compute_magnitudes(vector)` returns the absolute value of each lane."""
multiply_add = intrinsic(_define_multiply_add)
"""`multiply_add(left, right, addend)` rounds only once. Two of the operands may be float32."""
estimate_inverse_root = intrinsic(_define_inverse_root)
"""`estimate_inverse_root(vector)` is `vector ** -0.5` within 3.5%, for positive normal lanes.

It takes two integer operations. The estimates of the CPUs themselves differ from each other.
"""
get_nonzero_bits = intrinsic(_define_nonzero_bits)
"""`get_nonzero_bits(vector)` returns a uint8 with one bit for each lane that is not 0."""
