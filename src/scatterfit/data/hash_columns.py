"""Operations on `RowBatch.hash_columns`, the form in which Parquet yields its fields.

A field stays a column of dictionary indices until it is known which rows remain after the join,
the holdout and negative sampling. Only those are looked up, hashed and assembled into rows. See
journal/negative-sampling.md.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.core.rows import HashColumn
from scatterfit.kernels.arrays import Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.intrinsics import prefetch_address
from scatterfit.kernels.transposition import transpose_matrix

BLOCK_VALUE_COUNT = 1 << 19
"""The hashes that are looked up before they are transposed or summed, while they are in a cache."""
MAX_COMPARED_ENTRY_COUNT = 4
"""Comparing all indices with this many entries is faster than looking them up."""
_PREFETCH_SIZE = 2048
_SUMMED_ROW_COUNT = 2048


def assemble_rows(columns: Sequence[HashColumn], rows: Indices) -> Indices:
    """Return the hashes of `rows`, by row and column in C order."""
    hashes = np.empty((len(rows), len(columns)), np.uint32)
    for part, block in _iterate_blocks(columns, rows):
        transpose_matrix(block.view(np.float32), hashes[part].view(np.float32))
    return hashes


def sum_columns(
    columns: Sequence[HashColumn], rows: Indices, multipliers: Indices
) -> NDArray[uint64]:
    """Return for each of `rows` the sum of its hashes times `multipliers`, modulo 2**64."""
    sums = np.zeros(len(rows), uint64)
    used_indices = np.flatnonzero(multipliers[: len(columns)])
    for part, block in _iterate_blocks([columns[index] for index in used_indices.tolist()], rows):
        _add_products(block, multipliers[used_indices], sums[part])
    return sums


def count_missing(
    columns: Sequence[HashColumn], rows: Indices, missing_hashes: Sequence[Sequence[int]]
) -> list[int]:
    """Return for each column how many of the distinct `rows` have one of its `missing_hashes`."""
    is_selected = None
    counts = []
    for column, values in zip(columns, missing_hashes, strict=True):
        # Of integers, only the null entry is missing.
        is_missing = (
            np.ones(1, np.bool_) if column.hash_integers else _match_any(column.entries, values)
        )
        entries = np.flatnonzero(is_missing)
        if len(entries) > MAX_COMPARED_ENTRY_COUNT:
            counts.append(int(np.count_nonzero(is_missing.take(column.indices.take(rows)))))
            continue
        count = 0
        min_index = column.indices.min(initial=1)  # Usually, no row is null.
        for entry in entries[entries >= min_index].tolist():
            if is_selected is None:
                is_selected = np.zeros(len(column.indices), np.bool_)
                is_selected[rows] = True
            count += int(np.count_nonzero((column.indices == entry) & is_selected))
        counts.append(count)
    return counts


def _match_any(hashes: Indices, values: Sequence[int]) -> NDArray[np.bool_]:
    """Like `np.isin`, whose own overhead is larger for so few `values`."""
    is_match = np.zeros(len(hashes), np.bool_)
    for value in values:
        is_match |= hashes == value
    return is_match


def _iterate_blocks(
    columns: Sequence[HashColumn], rows: Indices
) -> Iterator[tuple[slice, Indices]]:
    """Yield parts of `rows`, each with its hashes by column. The next part overwrites those."""
    row_count = max(1, min(len(rows), BLOCK_VALUE_COUNT // max(len(columns), 1)))
    # With a power of two as their stride, the columns would compete for cache sets.
    block = np.empty((len(columns), row_count | 16), np.uint32)
    for start in range(0, len(rows), row_count):
        part = slice(start, start + row_count)
        part_rows = rows[part]
        for column, hashes in zip(columns, block[:, : len(part_rows)], strict=True):
            look_up_hashes(column, part_rows, hashes)
        yield part, block


def look_up_hashes(column: HashColumn, rows: Indices, hashes: Indices) -> None:
    """Fill `hashes` with those of `rows`."""
    if column.hash_integers is None:
        _gather_entries(column.indices, column.entries, rows, hashes)
        return
    integers = np.empty(len(rows), np.int64)
    has_nulls = _gather_entries(column.indices, column.entries, rows, integers)
    hashes[:] = column.hash_integers(integers)
    if has_nulls:
        hashes[column.indices.take(rows) == 0] = column.null_hash


@kernel
def _gather_entries(
    indices: NDArray[Any], entries: NDArray[Any], rows: Indices, output: NDArray[Any]
) -> bool:
    """Return whether any of `rows` has entry 0."""
    has_first_entry = False
    address = int(np.int64(indices.ctypes.data))
    for index in range(len(rows)):
        # The other columns have evicted these indices since they were decoded.
        prefetch_address(address + indices.itemsize * np.int64(rows[index]) + _PREFETCH_SIZE)
        entry = indices[rows[index]]
        has_first_entry |= entry == 0
        output[index] = entries[entry]
    return has_first_entry


@kernel
def mark_entries(indices: NDArray[Any], rows: Indices, is_used: NDArray[np.bool_]) -> None:
    """Set `is_used` for the entries of `rows`."""
    for row in rows:
        is_used[indices[row]] = True


@kernel
def _add_products(block: Indices, multipliers: Indices, sums: NDArray[uint64]) -> None:
    for start in range(0, len(sums), _SUMMED_ROW_COUNT):
        part = sums[start : start + _SUMMED_ROW_COUNT]
        for column_index in range(len(block)):
            multiplier = uint64(multipliers[column_index])
            hashes = block[column_index, start : start + _SUMMED_ROW_COUNT]
            for row in range(len(part)):
                part[row] += uint64(hashes[row]) * multiplier


def compile_column_kernels() -> None:
    rows = np.zeros(1, np.uint32)
    columns = [HashColumn(rows.astype(kind), rows) for kind in (np.uint16, np.uint32)]
    for column in columns:
        mark_entries(column.indices, rows, np.zeros(1, np.bool_))
    columns.append(HashColumn(rows, np.zeros(1, np.int64), None, lambda _: rows))
    assemble_rows(columns, rows)
    sum_columns(columns, rows, np.ones(len(columns), np.uint32))
