"""The dense matrices of a `SliceState`, as float32 or as bfloat16 (the upper half of a float32)."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import prefetch_row
from scatterfit.kernels.arrays import Floats, Indices, view_bytes, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.narrow_vectors import load_bfloat16_vector, store_bfloat16_vector
from scatterfit.kernels.vector import LANE_COUNT, load_vector, store_vector

Bits = NDArray[Any]
"""A matrix of uint16 or uint32."""

PREFETCH_DISTANCE = 48


def round_to_bfloat16(matrix: Floats) -> None:
    """Round `matrix`, which is finite, in place."""
    bits = matrix.view(np.uint32)
    bits += 0x8000
    bits &= 0xFFFF0000


class StoredMatrix:
    """A matrix that is read and written in blocks of float32 rows."""

    def __init__(self, shape: tuple[int, int], is_bfloat16: bool, data: Buffer | None) -> None:
        """View `data`, or allocate zeros. Raises `ModelError` if the size of `data` differs."""
        self.is_bfloat16 = is_bfloat16
        dtype = np.dtype(np.uint16 if is_bfloat16 else np.uint32)
        if data is not None and len(data) != dtype.itemsize * shape[0] * shape[1]:
            raise ModelError(f"{len(data)} bytes are not {shape[0]} x {shape[1]} values of {dtype}")
        self.bits = (
            np.zeros(shape, dtype) if data is None else np.frombuffer(data, dtype).reshape(shape)
        )

    def get_bytes(self) -> Buffer:
        return view_bytes(self.bits)

    def read_block(self, rows: slice) -> Floats:
        """Return a writable copy of `rows`."""
        bits = self.bits[rows].astype(np.uint32)
        if self.is_bfloat16:
            bits <<= 16
        return bits.view(np.float32)

    def write_block(self, rows: slice, block: Floats) -> None:
        """Store `block`, which is finite, and overwrite it."""
        bits = block.view(np.uint32)
        if self.is_bfloat16:
            bits += 0x8000
            bits >>= 16
        self.bits[rows] = bits

    def read_rows(self, indices: Indices, first_column: int, column_count: int) -> Floats:
        """Return a copy of some columns of the rows `indices`, which must exist."""
        rows = np.empty((len(indices), column_count), np.float32)
        _read_rows(self.view_bits(), view_read_only(indices), first_column, rows)
        return rows

    def write_rows(self, indices: Indices, first_column: int, rows: Floats) -> None:
        """Invert `read_rows` for finite `rows`, with rounding."""
        _write_rows(self.bits, view_read_only(indices), first_column, rows)

    def take_rows(self, indices: Indices) -> "StoredMatrix":
        """Return a copy of the rows `indices`."""
        rows = StoredMatrix((len(indices), self.bits.shape[1]), self.is_bfloat16, None)
        _copy_rows(self.view_bits(), view_read_only(indices), rows.bits)
        return rows

    def scatter_rows(self, table: Floats, indices: Indices) -> None:
        """Write this matrix into the first columns of `table[indices]`, which must exist."""
        _scatter_rows(self.view_bits(), view_read_only(indices), table.view(np.uint32))

    def compare_rows(self, indices: Indices, rows: Floats) -> NDArray[np.bool_]:
        """Return whether the bits of each of the rows `indices` differ from its row of `rows`."""
        return _compare_rows(self.view_bits(), view_read_only(indices), rows.view(np.uint32))

    def find_nonzero_first_values(self) -> NDArray[np.bool_]:
        return self.bits[:, 0].astype(np.bool_)

    def find_nonzero(self) -> NDArray[np.bool_]:
        """Return whether each row has a set bit."""
        return _find_nonzero(self.view_bits())

    def view_bits(self) -> Bits:
        """Unlike `view_read_only`, this never copies. The kernels need no alignment."""
        view = self.bits.view()
        view.flags.writeable = False
        return view


@inline_kernel_without_refcounts
def _load_value(bits: Bits, row: np.uint32, column: int) -> np.uint32:
    return np.uint32(np.uint32(bits[row, np.uint32(column)]) << np.uint32(32 - 8 * bits.itemsize))


@inline_kernel_without_refcounts
def get_row_address(matrix: NDArray[Any], row: np.uint32) -> int:
    return int(np.int64(matrix.ctypes.data) + np.int64(row) * matrix.strides[0])


@inline_kernel_without_refcounts
def prefetch_later_row(bits: Bits, indices: Indices, entry: int) -> None:
    index = indices[min(entry + PREFETCH_DISTANCE, len(indices) - 1)]
    prefetch_row(bits, index)
    prefetch_row(bits, index + 1)  # A row can end in the next cache line.


@kernel
def _read_rows(bits: Bits, indices: Indices, first_column: int, rows: Floats) -> None:
    """The last vector of a row may overlap the one before it."""
    last_column = rows.shape[1] - LANE_COUNT
    row_bits = rows.view(np.uint32)
    for entry, index in enumerate(indices):
        prefetch_later_row(bits, indices, entry)
        row = np.uint32(entry)
        if bits.itemsize != 2 or last_column < 0:
            for column in range(rows.shape[1]):
                row_bits[row, column] = _load_value(bits, index, first_column + column)
            continue
        address = get_row_address(bits, index) + 2 * first_column
        for column in range(0, last_column, LANE_COUNT):
            store_vector(rows, row, column, load_bfloat16_vector(address + 2 * column))
        store_vector(rows, row, last_column, load_bfloat16_vector(address + 2 * last_column))


@kernel
def _copy_rows(bits: Bits, indices: Indices, rows: Bits) -> None:
    for entry, index in enumerate(indices):
        prefetch_later_row(bits, indices, entry)
        for column in range(rows.shape[1]):
            rows[np.uint64(entry), column] = bits[index, column]


@kernel
def _write_rows(bits: Bits, indices: Indices, first_column: int, rows: Floats) -> None:
    shift = np.uint32(32 - 8 * bits.itemsize)
    half = np.uint32(1 << shift >> 1)
    last_column = rows.shape[1] - LANE_COUNT
    row_bits = rows.view(np.uint32)
    for entry, index in enumerate(indices):
        row = np.uint32(entry)
        if bits.itemsize != 2 or last_column < 0:
            for column in range(rows.shape[1]):
                value = np.uint32(row_bits[row, column] + half)
                bits[index, np.uint32(first_column + column)] = value >> shift
            continue
        address = get_row_address(bits, index) + 2 * first_column
        for column in range(0, last_column, LANE_COUNT):
            store_bfloat16_vector(address + 2 * column, load_vector(rows, row, column))
        store_bfloat16_vector(address + 2 * last_column, load_vector(rows, row, last_column))


@kernel
def _scatter_rows(bits: Bits, indices: Indices, table: Indices) -> None:
    for entry, index in enumerate(indices):
        prefetch_row(table, indices[min(entry + PREFETCH_DISTANCE, len(indices) - 1)])
        for column in range(bits.shape[1]):
            table[index, column] = _load_value(bits, np.uint32(entry), column)


@kernel
def _compare_rows(bits: Bits, indices: Indices, rows: Indices) -> NDArray[np.bool_]:
    is_different = np.empty(len(indices), np.bool_)
    for entry, index in enumerate(indices):
        prefetch_later_row(bits, indices, entry)
        difference = np.uint32(0)
        for column in range(bits.shape[1]):
            difference |= _load_value(bits, index, column) ^ rows[np.uint64(entry), column]
        is_different[entry] = difference != 0
    return is_different


@kernel
def _find_nonzero(bits: Bits) -> NDArray[np.bool_]:
    is_nonzero = np.empty(len(bits), np.bool_)
    for row in range(len(bits)):
        row_bits = np.uint32(0)
        for column in range(bits.shape[1]):
            row_bits |= np.uint32(bits[row, column])
        is_nonzero[row] = row_bits != 0
    return is_nonzero
