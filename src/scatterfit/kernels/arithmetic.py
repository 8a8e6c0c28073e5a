"""Scalar functions built from IEEE 754 basic operations, so their bits do not depend on libm."""

from typing import Any

import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import emit_prefetch

LN_2 = 0.6931471805599453
SPLITMIX_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
SQRT_2 = 1.4142135623730951
MAX_LOGIT = 20.0
ZERO = np.float32(0)
ONE = np.float32(1)


@inline_kernel
def compute_exp(x: float) -> float:
    """Return e**x with a relative error below 1e-9. `x` is clamped to [-700, 700]."""
    x = min(x, 700.0) if x > -700.0 else -700.0
    biased_exponent = np.int32(x * (1 / LN_2) + 1023.5)  # AVX2 has no conversion to int64.
    r = x - (np.float64(biased_exponent) - 1023) * LN_2
    r2 = r * r
    low = (1 + r) + r2 * (1 / 2 + r * (1 / 6))
    high = (1 / 24 + r * (1 / 120)) + r2 * ((1 / 720 + r * (1 / 5040)) + r2 * (1 / 40320))
    power_of_two = np.int64(np.int64(biased_exponent) << 52).view(np.float64)
    return float((low + r2 * r2 * high) * power_of_two)


@kernel
def compute_log(x: float) -> float:
    """Return ln(x) with an absolute error below 1e-10, for a positive normal `x`."""
    bits = np.float64(x).view(np.int64)
    exponent = (bits >> 52) - 1023
    mantissa = np.int64(bits - (exponent << 52)).view(np.float64)
    if mantissa > SQRT_2:
        mantissa *= 0.5
        exponent += 1
    s = (mantissa - 1) / (mantissa + 1)
    t = s * s
    series = 1 + t * (1 / 3 + t * (1 / 5 + t * (1 / 7 + t * (1 / 9 + t * (1 / 11)))))
    return float(exponent * LN_2 + 2 * s * series)


@inline_kernel
def clamp_logit(logit: float) -> float:
    return min(max(logit, -MAX_LOGIT), MAX_LOGIT)


@inline_kernel
def compute_probability(logit: float) -> float:
    """Return the sigmoid of the clamped `logit`, which is never 0 or 1."""
    return 1 / (1 + compute_exp(-clamp_logit(logit)))


@inline_kernel
def compute_loss(probability: float, label: float) -> float:
    return -compute_log(probability if label > 0 else 1 - probability)


@inline_kernel
def mix_bits(bits: np.uint64) -> np.uint64:
    """The finalizer of SplitMix64."""
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@inline_kernel
def hash_key(key: np.uint64, salt: np.uint64) -> np.uint64:
    """Return output number `key` of the SplitMix64 generator with the state `salt`."""
    return mix_bits(np.uint64(key) * SPLITMIX_INCREMENT + np.uint64(salt))


def _define_hash_counter(_context: Any, _seed: Any, _counter: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word = cgutils.int32_t
        bits = builder.add(arguments[0], builder.mul(arguments[1], word(0x9E3779B1)))
        for shift, multiplier in ((16, 0x21F0AAAD), (15, 0x735A2D97)):
            bits = builder.mul(builder.xor(bits, builder.lshr(bits, word(shift))), word(multiplier))
        return builder.lshr(bits, word(12))

    return types.uint32(types.uint32, types.uint32), generate_code


hash_counter = intrinsic(_define_hash_counter)
"""`hash_counter(seed, counter)` returns 20 pseudorandom bits, from the lower 32 bits of both.

Numba would widen each product to 64 bits, which makes a vectorized loop several times slower.
"""


def _define_prefetch(_context: Any, table_type: Any, index_type: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        table = context.make_array(table_type)(context, builder, arguments[0])
        index = context.cast(builder, arguments[1], index_type, types.intp)
        indices = [index, *[index.type(0)] * (table_type.ndim - 1)]
        pointer = cgutils.get_item_pointer(context, builder, table_type, table, indices)
        emit_prefetch(builder, builder.bitcast(pointer, cgutils.voidptr_t))
        return context.get_dummy_value()

    return types.void(table_type, index_type), generate_code


prefetch_row = intrinsic(_define_prefetch)
"""In a kernel, `prefetch_row(table, index)` starts loading the cache line of `table[index]`."""


def _define_count_set_bits(_context: Any, _bits: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.ctpop(arguments[0])

    return types.uint64(types.uint64), generate_code


count_set_bits = intrinsic(_define_count_set_bits)
"""In a kernel, `count_set_bits(bits)` returns the population count of a uint64."""
