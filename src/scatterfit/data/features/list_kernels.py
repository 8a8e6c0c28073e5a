"""Kernels that combine hashes into crosses and into the lists of a batch.

List i of a column is `hashes[offsets[i] : offsets[i + 1]]`. Indices are unsigned, which spares
Numba's check for a negative one.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import SPLITMIX_INCREMENT, mix_bits
from scatterfit.kernels.decorators import inline_kernel, kernel

Hashes = NDArray[np.uint32]
Offsets = NDArray[np.int64]


@inline_kernel
def _combine_hashes(state: np.uint32, member: np.uint32) -> uint64:
    pair = uint64(state) << uint64(32) | uint64(member)
    return mix_bits(pair + SPLITMIX_INCREMENT) >> uint64(32)


@kernel
def extend_cross(states: Hashes, member: Hashes) -> None:
    """Combine each of `states` with the member's hash of the same row, in place."""
    for row in range(len(states)):
        states[row] = _combine_hashes(states[row], member[row])


@kernel
def extend_list_cross(
    offsets: Offsets, states: Hashes, member_offsets: Offsets, member: Hashes, max_length: int
) -> tuple[Offsets, Hashes]:
    """Return the Cartesian product of each row's lists, up to `max_length` values of it."""
    result_offsets = np.zeros_like(offsets)
    for row in range(len(offsets) - 1):
        member_length = member_offsets[row + 1] - member_offsets[row]
        length = (offsets[row + 1] - offsets[row]) * member_length
        result_offsets[row + 1] = result_offsets[row] + min(length, max_length)
    result = np.empty(result_offsets[-1], np.uint32)
    for row in range(len(offsets) - 1):
        target = uint64(result_offsets[row])
        for left in range(offsets[row], offsets[row + 1]):
            stop = member_offsets[row] + result_offsets[row + 1] - np.int64(target)
            for right in range(member_offsets[row], min(member_offsets[row + 1], stop)):
                result[target] = _combine_hashes(states[uint64(left)], member[uint64(right)])
                target += uint64(1)
    return result_offsets, result


@kernel
def scatter_lists(offsets: Offsets, hashes: Hashes, targets: Offsets, output: Hashes) -> None:
    """Copy list i to `output` at `targets[i]`, and advance `targets[i]` past it."""
    for row in range(len(targets)):
        shift = targets[row] - offsets[row]
        for index in range(offsets[row], offsets[row + 1]):
            output[uint64(index + shift)] = hashes[uint64(index)]
        targets[row] = offsets[row + 1] + shift
