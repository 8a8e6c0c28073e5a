"""Rows of 8 parameters and 2 accumulators in 10 bytes. journal/large-tables.md has the gain.

A row is an int8 per parameter and a uint16. Its low 4 bits select the parameters' step, a power of
two. Each accumulator has 6 bits: an exponent and one mantissa bit. Decoded values are bfloat16.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.exchange.columns import NARROW_ROW_SIZE, NARROW_VALUE_COUNT
from scatterfit.exchange.stored_matrix import StoredMatrix, prefetch_later_row
from scatterfit.kernels.arrays import Bytes, Floats, Indices, view_bytes, view_read_only
from scatterfit.kernels.decorators import inline_kernel, kernel

PARAMETER_COUNT = 8
TILE_SIZE = 64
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
        return NarrowRows(self.data.take(indices, axis=0))

    def scatter_rows(self, table: Floats, indices: Indices) -> None:
        _decode_rows(view_read_only(self.data), view_read_only(indices), table)


def encode_narrow_rows(values: StoredMatrix, indices: Indices) -> NarrowRows:
    """Round the rows `indices` of the bfloat16 `values` to the nearest narrow rows."""
    data = np.empty((len(indices), NARROW_ROW_SIZE), np.uint8)
    _encode_rows(values.view_bits(), view_read_only(indices), data.view(np.uint16))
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


@inline_kernel
def _encode_level(bfloat16_bits: int, inverse_step: np.float32) -> np.int32:
    level = np.rint(_create_float(bfloat16_bits << 16) * inverse_step)
    return np.int32(min(max(level, np.float32(-127)), np.float32(127)))


@kernel
def _encode_rows(bits: NDArray[np.uint16], indices: Indices, pairs: NDArray[np.uint16]) -> None:
    """Transpose each tile of rows, so that `_encode_tile` vectorizes over the rows."""
    columns = np.zeros((NARROW_VALUE_COUNT, TILE_SIZE), np.uint16)
    encoded = np.empty((NARROW_ROW_SIZE // 2, TILE_SIZE), np.uint16)
    inverse_steps = np.empty(TILE_SIZE, np.float32)
    for start in range(0, len(indices), TILE_SIZE):
        count = np.uint64(min(TILE_SIZE, len(indices) - start))
        for entry in range(count):
            prefetch_later_row(bits, indices, start + int(np.int64(entry)))
            index = indices[np.uint64(start) + entry]
            for column in range(NARROW_VALUE_COUNT):
                columns[column, entry] = bits[index, column]
        _encode_tile(columns, inverse_steps, encoded)
        for entry in range(count):
            for column in range(NARROW_ROW_SIZE // 2):
                pairs[np.uint64(start) + entry, column] = encoded[column, entry]


@kernel
def _encode_tile(
    columns: NDArray[np.uint16], inverse_steps: Floats, encoded: NDArray[np.uint16]
) -> None:
    for entry in range(TILE_SIZE):
        maximum = np.int32(0)
        for column in range(PARAMETER_COUNT):
            maximum = max(maximum, np.int32(columns[column, entry] & 0x7FFF))
        code = np.int32((maximum >> 7) - 6 - MIN_STEP_EXPONENT)
        code = min(max(code, np.int32(0)), np.int32(15))
        inverse_steps[entry] = _create_float(254 - MIN_STEP_EXPONENT - int(code) << 23)
        encoded[PARAMETER_COUNT // 2, entry] = code
    for group in range(2):
        for entry in range(TILE_SIZE):
            value = columns[PARAMETER_COUNT + group, entry]
            code = np.int32((value + 32 >> 6) - MIN_ACCUMULATOR_CODE)
            code = min(max(code, np.int32(0)), np.int32(63))
            encoded[PARAMETER_COUNT // 2, entry] |= np.uint16(code << 4 + 6 * group)
    for column in range(PARAMETER_COUNT // 2):
        for entry in range(TILE_SIZE):
            low = _encode_level(columns[2 * column, entry], inverse_steps[entry])
            high = _encode_level(columns[2 * column + 1, entry], inverse_steps[entry])
            encoded[column, entry] = low & 255 | high << 8


@kernel
def _decode_rows(data: Bytes, indices: Indices, table: Floats) -> None:
    for entry, index in enumerate(indices):
        prefetch_later_row(table, indices, entry)
        row = np.uint64(entry)
        code = data[row, PARAMETER_COUNT] | data[row, PARAMETER_COUNT + 1] << 8
        step = _create_float((code & 15) + MIN_STEP_EXPONENT << 23)
        for column in range(PARAMETER_COUNT):
            table[index, column] = np.float32(np.int8(data[row, column])) * step
        for group in range(2):
            accumulator_code = (code >> 4 + 6 * group & 63) + MIN_ACCUMULATOR_CODE
            table[index, PARAMETER_COUNT + group] = _create_float(accumulator_code << 22)
