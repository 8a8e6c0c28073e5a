"""Rows of 8 parameters and 2 accumulators in 10 bytes. journal/large-tables.md has the gain.

A row is an int8 per parameter and a uint16. Its low 4 bits select the parameters' step, a power of
two. Each accumulator has 6 bits: an exponent and one mantissa bit. Decoded values are bfloat16.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.exchange.columns import NARROW_ROW_SIZE, NARROW_VALUE_COUNT
from scatterfit.exchange.stored_matrix import StoredMatrix, get_row_address, prefetch_later_row
from scatterfit.kernels.arrays import Bytes, Floats, Indices, view_bytes, view_read_only
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_word, store_word
from scatterfit.kernels.narrow_vectors import (
    load_bfloat16_vector,
    load_int8_vector,
    load_max_bfloat16_magnitude,
    store_int8_vector,
)
from scatterfit.kernels.vector import store_vector

PARAMETER_COUNT = 8
MIN_STEP_EXPONENT = 127 - 13
"""As in a float32. Parameters are clipped to 127 times the largest step, which is 508."""
MIN_ACCUMULATOR_CODE = (127 - 4) << 1


@dataclass(frozen=True)
class NarrowRows:
    """Has the methods of a `StoredMatrix` that a response or a delta needs."""

    data: Bytes

    def get_bytes(self) -> Buffer:
        return view_bytes(self.data)

    def take_rows(self, indices: Indices) -> "NarrowRows":
        return NarrowRows(_copy_rows(view_read_only(self.data), view_read_only(indices)))

    def find_nonzero_first_values(self) -> NDArray[np.bool_]:
        return self.data[:, 0].astype(np.bool_)

    def compare_rows(self, indices: Indices, rows: Floats) -> NDArray[np.bool_]:
        values = StoredMatrix((len(indices), NARROW_VALUE_COUNT), False, None)
        row_indices = np.arange(len(indices), dtype=np.uint32)
        self.take_rows(indices).scatter_rows(values.bits.view(np.float32), row_indices)
        return values.compare_rows(row_indices, rows)

    def scatter_rows(self, table: Floats, indices: Indices) -> None:
        _decode_rows(view_read_only(self.data), view_read_only(indices), table)


def encode_narrow_rows(values: StoredMatrix, indices: Indices) -> NarrowRows:
    """Round the rows `indices` of the bfloat16 `values` to the nearest narrow rows."""
    data = np.empty((len(indices), NARROW_ROW_SIZE), np.uint8)
    _encode_rows(values.view_bits(), view_read_only(indices), data)
    return NarrowRows(data)


def round_initial_values(factors: Floats, accumulators: Floats) -> None:
    """Round in place, so that encoding leaves a row of such small values unchanged."""
    step = np.float32(2.0 ** (MIN_STEP_EXPONENT - 127))
    factors[:] = np.rint(factors / step).astype(np.int8) * step
    bits = accumulators.view(np.uint32)
    bits[:] = bits + (1 << 21) >> 22 << 22


@inline_kernel
def _create_float(bits: int) -> np.float32:
    return np.uint32(bits).view(np.float32)


@kernel
def _encode_rows(bits: NDArray[np.uint16], indices: Indices, data: Bytes) -> None:
    for entry, index in enumerate(indices):
        prefetch_later_row(bits, indices, entry)
        address = get_row_address(bits, index)
        exponent = load_max_bfloat16_magnitude(address) >> 7
        code = min(max(exponent - 6 - MIN_STEP_EXPONENT, 0), 15)
        inverse_step = _create_float(254 - MIN_STEP_EXPONENT - code << 23)
        levels = load_bfloat16_vector(address) * inverse_step
        row = np.uint32(entry)
        store_int8_vector(get_row_address(data, row), levels)
        for group in range(2):
            accumulator_code = (
                bits[index, PARAMETER_COUNT + group] + 32 >> 6
            ) - MIN_ACCUMULATOR_CODE
            code |= min(max(accumulator_code, 0), 63) << 4 + 6 * group
        data[row, PARAMETER_COUNT] = code
        data[row, PARAMETER_COUNT + 1] = code >> 8


@kernel
def _copy_rows(data: Bytes, indices: Indices) -> Bytes:
    rows = np.empty((len(indices), NARROW_ROW_SIZE), np.uint8)
    for entry, index in enumerate(indices):
        source = get_row_address(data, index)
        target = get_row_address(rows, np.uint32(entry))
        for offset in (0, NARROW_ROW_SIZE - 8):
            store_word(target + offset, load_word(source + offset))
    return rows


@kernel
def _decode_rows(data: Bytes, indices: Indices, table: Floats) -> None:
    for entry, index in enumerate(indices):
        prefetch_later_row(table, indices, entry)
        row = np.uint32(entry)
        code = data[row, PARAMETER_COUNT] | data[row, PARAMETER_COUNT + 1] << 8
        step = _create_float((code & 15) + MIN_STEP_EXPONENT << 23)
        store_vector(table, index, 0, load_int8_vector(get_row_address(data, row)) * step)
        for group in range(2):
            accumulator_code = (code >> 4 + 6 * group & 63) + MIN_ACCUMULATOR_CODE
            table[index, PARAMETER_COUNT + group] = _create_float(accumulator_code << 22)
