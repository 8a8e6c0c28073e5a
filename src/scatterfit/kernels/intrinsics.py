# mypy: allow-untyped-defs, allow-untyped-decorators, allow-untyped-calls
"""Machine operations that Numba does not expose, in portable LLVM IR. All are little-endian.

The loads and stores take raw addresses and check no bounds.
"""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_BYTE = ir.IntType(8)
_WORD = ir.IntType(64)
_VECTOR = ir.VectorType(_BYTE, 64)


def _emit_load(builder, address, value_type):
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _define_load(value_type):
    def define_load(_typing_context, address):
        def generate_code(_context, builder, _signature, arguments):
            return builder.zext(_emit_load(builder, arguments[0], value_type), _WORD)

        return types.int64(types.int64), generate_code

    return intrinsic(define_load)


load_byte = _define_load(_BYTE)
load_uint32 = _define_load(ir.IntType(32))
"""`load_byte(address)` returns 1 byte as an int64, and `load_uint32(address)` returns 4."""


@intrinsic
def load_word(_typing_context, address):
    """Return the 8 bytes at `address`."""

    def generate_code(_context, builder, _signature, arguments):
        return _emit_load(builder, arguments[0], _WORD)

    return types.uint64(types.int64), generate_code


def _define_store(value_type):
    def define_store(_typing_context, address, value):
        def generate_code(context, builder, _signature, arguments):
            pointer = builder.inttoptr(arguments[0], value_type.as_pointer())
            builder.store(builder.trunc(arguments[1], value_type), pointer, align=1)
            return context.get_dummy_value()

        return types.void(types.int64, types.int64), generate_code

    return intrinsic(define_store)


store_byte = _define_store(_BYTE)
store_word = _define_store(_WORD)
"""`store_byte(address, value)` writes 1 byte, and `store_word(address, value)` writes 8."""


@intrinsic
def copy_bytes(_typing_context, target, source, size):
    """Copy `size` bytes between two addresses whose ranges do not overlap."""

    def generate_code(context, builder, _signature, arguments):
        pointers = [builder.inttoptr(address, cgutils.voidptr_t) for address in arguments[:2]]
        cgutils.raw_memcpy(builder, *pointers, arguments[2], 1)
        return context.get_dummy_value()

    return types.void(types.int64, types.int64, types.int64), generate_code


@intrinsic(prefer_literal=True)
def allocate_stack(_typing_context, size):
    """Return the address of a constant number of bytes, valid until the calling kernel returns."""

    def generate_code(_context, builder, _signature, _arguments):
        return builder.ptrtoint(cgutils.alloca_once(builder, _BYTE, size.literal_value), _WORD)

    return types.int64(size), generate_code


def emit_prefetch(builder: ir.IRBuilder, pointer: ir.Value) -> None:
    """Emit a prefetch of the byte at `pointer`."""
    function_type = ir.FunctionType(ir.VoidType(), [pointer.type] + [cgutils.int32_t] * 3)
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    # A read, into every cache level, of data.
    builder.call(function, [pointer, *map(cgutils.int32_t, (0, 3, 1))])


@intrinsic
def prefetch_address(_typing_context, address):
    """Start loading the cache line at `address`, which need not be valid."""

    def generate_code(context, builder, _signature, arguments):
        emit_prefetch(builder, builder.inttoptr(arguments[0], cgutils.voidptr_t))
        return context.get_dummy_value()

    return types.void(types.int64), generate_code


@intrinsic
def match_bytes(_typing_context, address, value):
    """Return a 64-bit mask whose bit i is set if the byte at `address + i` equals `value`."""

    def generate_code(_context, builder, _signature, arguments):
        zero = ir.Constant(_VECTOR, None)
        first = builder.insert_element(zero, builder.trunc(arguments[1], _BYTE), ir.IntType(32)(0))
        indices = ir.Constant(ir.VectorType(ir.IntType(32), 64), None)
        repeated = builder.shuffle_vector(first, zero, indices)
        matches = builder.icmp_unsigned("==", _emit_load(builder, arguments[0], _VECTOR), repeated)
        return builder.bitcast(matches, _WORD)

    return types.uint64(types.int64, types.int64), generate_code


@intrinsic
def count_trailing_zeros(_typing_context, word):
    """Return the index of the lowest set bit, or 64 for zero."""

    def generate_code(_context, builder, _signature, arguments):
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return types.int64(types.uint64), generate_code


@intrinsic
def count_leading_zeros(_typing_context, word):
    """Return the number of bits above the highest set bit, or 64 for zero."""

    def generate_code(_context, builder, _signature, arguments):
        return builder.ctlz(arguments[0], ir.IntType(1)(0))

    return types.int64(types.uint64), generate_code


@intrinsic
def count_set_bits(_typing_context, word):
    """Return the number of set bits."""

    def generate_code(_context, builder, _signature, arguments):
        return builder.ctpop(arguments[0])

    return types.int64(types.uint64), generate_code


@intrinsic
def get_float_bits(_typing_context, value):
    """Return the IEEE 754 representation of a float64."""

    def generate_code(_context, builder, _signature, arguments):
        return builder.bitcast(arguments[0], _WORD)

    return types.uint64(types.float64), generate_code
