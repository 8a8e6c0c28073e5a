"""The dense matrices of a `SliceState`, as float32 or as bfloat16 (the upper half of a float32)."""

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats, view_bytes


def round_to_bfloat16(matrix: Floats) -> None:
    """Round `matrix`, which is finite, in place."""
    bits = matrix.view(np.uint32)
    bits += 0x8000
    bits &= 0xFFFF0000


class StoredMatrix:
    """A matrix that is read and written in blocks of float32 rows."""

    def __init__(self, shape: tuple[int, int], is_bfloat16: bool, data: Buffer | None) -> None:
        """View `data`, or allocate zeros. Raises `ModelError` if the size of `data` differs."""
        self._is_bfloat16 = is_bfloat16
        dtype = np.dtype(np.uint16 if is_bfloat16 else np.uint32)
        if data is not None and len(data) != dtype.itemsize * shape[0] * shape[1]:
            raise ModelError(f"{len(data)} bytes are not {shape[0]} x {shape[1]} values of {dtype}")
        self._bits = (
            np.zeros(shape, dtype) if data is None else np.frombuffer(data, dtype).reshape(shape)
        )

    def get_bytes(self) -> Buffer:
        return view_bytes(self._bits)

    def read_block(self, rows: slice) -> Floats:
        """Return a writable copy of `rows`."""
        bits = self._bits[rows].astype(np.uint32)
        if self._is_bfloat16:
            bits <<= 16
        return bits.view(np.float32)

    def write_block(self, rows: slice, block: Floats) -> None:
        """Store `block`, which is finite, and overwrite it."""
        bits = block.view(np.uint32)
        if self._is_bfloat16:
            bits += 0x8000
            bits >>= 16
        self._bits[rows] = bits
