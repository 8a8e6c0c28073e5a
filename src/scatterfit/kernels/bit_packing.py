"""Unpacks little-endian bit-packed integers with vector shifts."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

MAX_BIT_WIDTH = 28
"""Two values of this width fit in a word at any bit offset."""

_WORD = ir.IntType(64)
_VECTOR = ir.VectorType(_WORD, 4)


def _generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
    def join_lanes(words: list[Any]) -> Any:
        vector = _VECTOR(None)
        for lane, word in enumerate(words):
            vector = builder.insert_element(vector, word, _WORD(lane))
        return vector

    source, first_bit, width, target = arguments
    bits = [builder.add(first_bit, builder.mul(width, _WORD(2 * lane))) for lane in range(4)]
    addresses = [builder.add(source, builder.lshr(bit, _WORD(3))) for bit in bits]
    words = [builder.load(builder.inttoptr(a, _WORD.as_pointer()), align=1) for a in addresses]
    pairs = builder.lshr(join_lanes(words), builder.and_(join_lanes(bits), _VECTOR([7] * 4)))
    mask = join_lanes([builder.sub(builder.shl(_WORD(1), width), _WORD(1))] * 4)
    odd = builder.and_(builder.lshr(pairs, join_lanes([width] * 4)), mask)
    values = builder.or_(builder.and_(pairs, mask), builder.shl(odd, _VECTOR([32] * 4)))
    builder.store(values, builder.inttoptr(target, _VECTOR.as_pointer()), align=1)
    return context.get_dummy_value()


def _define_unpack(_context: Any, _source: Any, _bit: Any, _width: Any, _target: Any) -> Any:
    return types.void(*[types.int64] * 4), _generate_code


unpack_values = intrinsic(_define_unpack)
"""`unpack_values(source, first_bit, bit_width, target)` writes 8 uint32 at the address `target`.

It reads up to 32 bytes at the address `source`. `first_bit` is below 8.
"""
