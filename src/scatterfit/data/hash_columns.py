"""Kernels on `RowBatch.hash_columns`, the layout in which a columnar file yields its hashes.

Each pass over all rows reads whole columns, which vectorizes. Only the rows that remain after the
join, the holdout and negative sampling are assembled. See journal/negative-sampling.md.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.transposition import transpose_matrix

_BLOCK_ROW_COUNT = 256
"""The assembled rows of a block stay in the L1 cache while each column is added to them."""
_SUMMED_ROW_COUNT = 2048


def assemble_rows(columns: Indices, indices: Indices) -> Indices:
    """Return `columns[:, indices].T` in C order."""
    rows = np.empty((len(indices), len(columns)), np.uint32)
    if _is_identity(indices):
        transpose_matrix(columns.view(np.float32), rows.view(np.float32))
    else:
        _gather_rows(columns, indices, rows)
    return rows


@kernel
def _is_identity(indices: Indices) -> bool:
    differences = np.uint32(0)
    for row in range(len(indices)):
        differences |= indices[row] ^ np.uint32(row)
    return bool(differences == 0)


@kernel
def _gather_rows(columns: Indices, indices: Indices, rows: Indices) -> None:
    for start in range(0, len(indices), _BLOCK_ROW_COUNT):
        block_indices = indices[start : start + _BLOCK_ROW_COUNT]
        block = rows[start : start + _BLOCK_ROW_COUNT]
        for field_index in range(len(columns)):
            column = columns[field_index]
            for row in range(len(block_indices)):
                block[row, field_index] = column[block_indices[row]]


@kernel
def sum_columns(columns: Indices, indices: Indices, multipliers: Indices) -> NDArray[uint64]:
    """Return for each of `indices` the sum of its hashes times `multipliers`, modulo 2**64."""
    sums = np.zeros(columns.shape[1], uint64)
    for start in range(0, len(sums), _SUMMED_ROW_COUNT):
        block = sums[start : start + _SUMMED_ROW_COUNT]
        for field_index in range(len(columns)):
            multiplier = uint64(multipliers[field_index])
            hashes = columns[field_index, start : start + _SUMMED_ROW_COUNT]
            for row in range(len(block) if multiplier else 0):
                block[row] += uint64(hashes[row]) * multiplier
    selected_sums = np.empty(len(indices), uint64)
    for row in range(len(indices)):
        selected_sums[row] = sums[indices[row]]
    return selected_sums


@kernel
def count_matches(columns: Indices, indices: Indices, pairs: Indices) -> NDArray[np.int64]:
    """Return for each field how many of the distinct `indices` have one of its hashes.

    Each of `pairs` is the index of a field and a hash.
    """
    is_selected = np.zeros(columns.shape[1], np.uint8)
    for index in indices:
        is_selected[index] = 1
    counts = np.zeros(len(columns), np.int64)
    for pair in range(len(pairs)):
        hashes = columns[pairs[pair, 0]]
        value = pairs[pair, 1]
        count = np.uint32(0)
        for row in range(len(hashes)):
            count = np.uint32(count + (np.uint32(hashes[row] == value) & is_selected[row]))
        counts[pairs[pair, 0]] += count
    return counts
