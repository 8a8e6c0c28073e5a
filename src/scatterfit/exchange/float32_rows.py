"""Row operations of the float32 exchange. NumPy is several times slower on short rows."""

import numpy as np

from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import kernel


def compile_float32_kernels() -> None:
    """Compile both kernels, or load them from the cache."""
    rows = np.zeros((1, 1), np.float32)
    indices = list_changed_rows(rows.view(np.uint32), rows.view(np.uint32))
    scatter_rows(rows, indices, view_read_only(rows), False)


@kernel
def list_changed_rows(old_bits: Indices, new_bits: Indices) -> Indices:
    """Return the indices of the rows in which two matrices differ."""
    indices = np.empty(len(old_bits), np.uint32)
    count = 0
    for row in range(len(old_bits)):
        difference = 0
        for column in range(old_bits.shape[1]):
            difference |= old_bits[row, column] ^ new_bits[row, column]
        indices[count] = row
        count += difference != 0
    return indices[:count]


@kernel
def scatter_rows(table: Floats, indices: Indices, rows: Floats, is_addition: bool) -> None:
    """Assign or add `rows` to the first columns of `table[indices]`, which must exist."""
    for entry, index in enumerate(indices):
        for column in range(rows.shape[1]):
            value = rows[np.uint64(entry), column]
            table[index, column] = table[index, column] + value if is_addition else value
