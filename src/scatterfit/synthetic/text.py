"""Formatting of synthetic rows as tab-separated text, one little-endian word per field."""

import functools

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.synthetic.distribution import NUMERIC_CARDINALITIES
from scatterfit.synthetic.sampling import MISSING

MAX_FIELD_BYTES = 9
"""The size of the longest field with its separator."""
TAB, NEWLINE, DIGIT_ZERO = b"\t\n0"
NEGATIVE_OFFSET = 2
"""Subtracted from the values of every fourth numeric field, starting with the second."""
EACH_BYTE = np.uint64(0x0101010101010101)


def format_rows(
    labels: NDArray[np.bool_],
    values: NDArray[np.uint64],
    numeric_field_count: int,
    output: NDArray[np.uint8],
) -> int:
    """Write the rows to `output` and return their size in bytes.

    `output` must hold `MAX_FIELD_BYTES` for each field and each label.
    """
    words = np.ndarray((len(output) - 7,), np.uint64, output, strides=(1,))
    return _write_rows(labels, values, numeric_field_count, _build_decimal_table(), output, words)


@functools.cache
def _build_decimal_table() -> NDArray[np.uint64]:
    """Return the text of each rank, with its length in the last byte, without and with offset."""
    numbers = np.arange(-NEGATIVE_OFFSET - 1, max(NUMERIC_CARDINALITIES) + 1).astype("S8")
    words = numbers.view(np.uint64) | np.strings.str_len(numbers).astype(np.uint64) << np.uint64(56)
    table = np.array([words[NEGATIVE_OFFSET:], words[:-NEGATIVE_OFFSET]])
    table[:, MISSING] = 0
    return table


@inline_kernel
def _format_hexadecimal(value: np.uint64) -> np.uint64:
    """Return 8 hexadecimal digits that depend on all bits of `value`."""
    digits = (value ^ (value >> np.uint64(4))) & (EACH_BYTE * np.uint64(15))
    is_letter = ((digits + EACH_BYTE * np.uint64(6)) >> np.uint64(4)) & EACH_BYTE
    return digits + EACH_BYTE * np.uint64(DIGIT_ZERO) + is_letter * np.uint64(39)


@kernel
def _write_rows(
    labels: NDArray[np.bool_],
    values: NDArray[np.uint64],
    numeric_field_count: int,
    decimals: NDArray[np.uint64],
    output: NDArray[np.uint8],
    words: NDArray[np.uint64],
) -> int:
    """`words[offset]` aliases `output[offset : offset + 8]`. Unsigned offsets need no wrapping."""
    offset = np.uint64(0)
    one = np.uint64(1)
    for row in range(len(labels)):
        output[offset] = DIGIT_ZERO + labels[row]
        offset += one
        for field in range(numeric_field_count):
            word = decimals[np.uint64(field % 4 == 1), values[field, row]]
            words[offset] = (word << np.uint64(8)) | np.uint64(TAB)
            offset += (word >> np.uint64(56)) + one
        for field in range(numeric_field_count, len(values)):
            value = values[np.uint64(field), row]
            output[offset] = TAB
            words[offset + one] = _format_hexadecimal(value)
            offset += np.uint64(value != MISSING) * np.uint64(8) + one
        output[offset] = NEWLINE
        offset += one
    return int(np.int64(offset))
