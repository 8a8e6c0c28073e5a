"""Loads and stores of a `Vector` whose lanes are bfloat16 or int8 in memory.

Like those of `intrinsics.py`, they take raw addresses and check no bounds.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.vector import LANE_COUNT, VECTOR_TYPE

_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_WORDS = ir.VectorType(ir.IntType(32), LANE_COUNT)
_HALVES = ir.VectorType(ir.IntType(16), LANE_COUNT)
_BYTES = ir.VectorType(ir.IntType(8), LANE_COUNT)
MAX_LEVEL = 127

Conversion = Callable[[Any, Any], Any]
"""Takes the IR builder and a value, and emits its conversion."""


def _call_llvm(builder: Any, name: str, result_type: Any, operand: Any) -> Any:
    function_type = ir.FunctionType(result_type, [operand.type])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, [operand])


def _emit_load(builder: Any, address: Any, stored_type: Any) -> Any:
    return builder.load(builder.inttoptr(address, stored_type.as_pointer()), align=1)


def _create_load(stored_type: Any, convert: Conversion, result_type: Any = VECTOR_TYPE) -> Any:
    def define_load(_context: Any, _address: Any) -> Any:
        def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            return convert(builder, _emit_load(builder, arguments[0], stored_type))

        return result_type(types.int64), generate_code

    return intrinsic(define_load)


def _create_store(convert: Conversion) -> Any:
    def define_store(_context: Any, _address: Any, _vector: Any) -> Any:
        def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            value = convert(builder, arguments[1])
            builder.store(value, builder.inttoptr(arguments[0], value.type.as_pointer()), align=1)
            return context.get_dummy_value()

        return types.void(types.int64, VECTOR_TYPE), generate_code

    return intrinsic(define_store)


def _widen_bfloat16(builder: Any, halves: Any) -> Any:
    return builder.bitcast(builder.shl(builder.zext(halves, _WORDS), _WORDS(16)), _FLOATS)


def _round_to_bfloat16(builder: Any, vector: Any) -> Any:
    words = builder.add(builder.bitcast(vector, _WORDS), _WORDS(0x8000))
    return builder.trunc(builder.lshr(words, _WORDS(16)), _HALVES)


def _find_max_magnitude(builder: Any, halves: Any) -> Any:
    magnitudes = builder.and_(halves, _HALVES(0x7FFF))
    maximum = _call_llvm(builder, "llvm.vector.reduce.umax.v8i16", _HALVES.element, magnitudes)
    return builder.zext(maximum, ir.IntType(64))


def _round_to_int8(builder: Any, vector: Any) -> Any:
    for relation, limit in (("<", MAX_LEVEL), (">", -MAX_LEVEL)):
        limits = _FLOATS(float(limit))
        vector = builder.select(builder.fcmp_ordered(relation, vector, limits), vector, limits)
    levels = builder.fptosi(_call_llvm(builder, "llvm.rint.v8f32", _FLOATS, vector), _WORDS)
    return builder.trunc(levels, _BYTES)


load_bfloat16_vector = _create_load(_HALVES, _widen_bfloat16)
"""`load_bfloat16_vector(address)` returns 8 bfloat16 values."""
store_bfloat16_vector = _create_store(_round_to_bfloat16)
"""`store_bfloat16_vector(address, vector)` rounds the finite lanes, with ties away from 0."""
load_max_bfloat16_magnitude = _create_load(_HALVES, _find_max_magnitude, types.int64)
"""`load_max_bfloat16_magnitude(address)` returns the bits of the largest of 8 magnitudes."""
load_int8_vector = _create_load(_BYTES, lambda builder, levels: builder.sitofp(levels, _FLOATS))
"""`load_int8_vector(address)` returns 8 int8 values."""
store_int8_vector = _create_store(_round_to_int8)
"""`store_int8_vector(address, vector)` clips the lanes to `MAX_LEVEL`, and rounds ties to even."""
