"""Version 0. Each value is a function of the seed and its own position."""

import numpy as np

from scatterfit.exchange.narrow_rows import round_initial_values
from scatterfit.exchange.stored_matrix import round_to_bfloat16
from scatterfit.kernels.arithmetic import compute_log, hash_key, mix_bits
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.models.families.fm.shape import FM_WIDTH, RowShape

MAX_INITIAL_FACTOR = 0.014
INITIAL_LINEAR_ACCUMULATOR = 1.0
INITIAL_FACTOR_ACCUMULATOR = 0.1
MIN_BASE_RATE = 1e-4


def compute_bias(positive_rate: float) -> float:
    """Return the constant term of every logit: the log odds of `positive_rate`, as a float32."""
    rate = min(max(positive_rate, MIN_BASE_RATE), 1 - MIN_BASE_RATE)
    return float(np.float32(compute_log(rate / (1 - rate))))


def initialize_values(
    rows: Floats,
    hash_buckets: Indices | range,
    shape: RowShape,
    seed: int,
    is_bfloat16: bool = False,
    has_narrow_rows: bool = False,
) -> None:
    """Write version 0 of `hash_buckets` into `rows`, whose linear weights must be 0."""
    factors = (np.arange(256, dtype=np.float32) - 127.5) * np.float32(MAX_INITIAL_FACTOR / 127.5)
    accumulators = np.array([INITIAL_LINEAR_ACCUMULATOR, INITIAL_FACTOR_ACCUMULATOR], np.float32)
    if is_bfloat16 and has_narrow_rows:
        round_initial_values(factors, accumulators)
    elif is_bfloat16:
        round_to_bfloat16(factors)
        round_to_bfloat16(accumulators)
    if shape.group_count == 1:
        rows[:, shape.parameter_count] = accumulators[0]
        return
    if isinstance(hash_buckets, range):
        hash_buckets = np.arange(hash_buckets.start, hash_buckets.stop, dtype=np.uint32)
    width = shape.parameter_count
    _initialize_fm_rows(rows, hash_buckets, width, np.uint64(seed), factors, accumulators)


@inline_kernel
def _draw_rows(
    rows: Floats,
    hash_buckets: Indices,
    width: int,
    seed: np.uint64,
    factors: Floats,
    accumulators: Floats,
) -> None:
    """Draw each factor from `factors`, by one byte of a 64-bit hash of its hash bucket."""
    key = mix_bits(seed + np.uint64(1))
    for row in range(len(rows)):
        bits = hash_key(hash_buckets[row], key)
        for column in range(1, width):
            if column % 8 == 0:
                bits = mix_bits(bits)
            rows[row, column] = factors[np.uint8(bits >> np.uint64(8 * (column % 8)))]
        rows[row, width] = accumulators[0]
        rows[row, width + 1] = accumulators[1]


@kernel
def _initialize_fm_rows(
    rows: Floats,
    hash_buckets: Indices,
    width: int,
    seed: np.uint64,
    factors: Floats,
    accumulators: Floats,
) -> None:
    if width == FM_WIDTH:  # A constant lets the compiler unroll the loop over the columns.
        _draw_rows(rows, hash_buckets, FM_WIDTH, seed, factors, accumulators)
    else:
        _draw_rows(rows, hash_buckets, width, seed, factors, accumulators)
