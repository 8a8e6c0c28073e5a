"""The digest of a model whose table no process holds.

Its table is replaced by the sum of one hash per row, which parts with any boundaries add up to.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.arrays import (
    DIGEST_BLOCK_ROW_COUNT,
    Floats,
    Indices,
    compute_tensor_digest,
    view_read_only,
)
from scatterfit.kernels.decorators import kernel

TABLE_NAME = "parameters"
MAX_SERIAL_PARAMETER_COUNT = 2**26
"""The digest of a table up to this size is `compute_tensor_digest` of the table itself."""


def sum_row_hashes(rows: Floats, first_row: int) -> int:
    """Return the checksum of the table's rows from `first_row` onward."""
    checksum = 0
    for start in range(0, len(rows), DIGEST_BLOCK_ROW_COUNT):
        block = view_read_only(rows[start : start + DIGEST_BLOCK_ROW_COUNT])
        checksum += int(_sum_row_hashes(block.view(np.uint32), first_row + start))
    return checksum % 2**64


def compute_checksum_digest(tensors: dict[str, NDArray[Any]], checksum: int) -> str:
    """Return the digest of `tensors` with a table whose `sum_row_hashes` add up to `checksum`."""
    return compute_tensor_digest(tensors | {TABLE_NAME: np.array([checksum % 2**64], np.uint64)})


@kernel
def _sum_row_hashes(bits: Indices, first_row: int) -> np.uint64:
    checksum = np.uint64(0)
    for row in range(len(bits)):
        row_hash = hash_key(np.uint64(first_row + row), np.uint64(1))
        for column in range(bits.shape[1]):
            row_hash = hash_key(np.uint64(bits[row, column]), row_hash)
        checksum += row_hash
    return checksum
