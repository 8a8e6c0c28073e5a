"""Pseudorandom numbers that depend only on `RowBatch.positions`, and so on no task or batch."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.decorators import kernel

_SALT = np.uint64(0xC2B2AE3D27D4EB4F)
"""Without it, seed 0 would repeat the draws of whatever else has hashed the rows' indices."""
OVERLAP_SEED = np.uint64(2**32 - 1)
TRAINING_SAMPLE_SEED = np.uint64(2**32 - 2)
"""Unlike the seeds of negative sampling, whose low half is an epoch's index."""


@kernel
def draw_integers(positions: NDArray[np.int64], seed: np.uint64, bound: int) -> NDArray[np.uint32]:
    """Return a uniform integer below `bound`, which is at most 2**32, for each position.

    The draws of different seeds are independent.
    """
    key = hash_key(seed, _SALT)
    draws = np.empty(len(positions), np.uint32)
    for row in range(len(positions)):
        bits = hash_key(np.uint64(positions[row]), key) >> np.uint64(32)
        draws[row] = bits * np.uint64(bound) >> np.uint64(32)
    return draws
