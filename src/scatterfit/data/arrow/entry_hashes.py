"""Hashes the entries of a dictionary once, and looks the rows up when a batch is assembled."""

from collections.abc import Callable, Hashable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.data.arrow.columns import ColumnTypeError, HashedValues, Validity, view_numbers
from scatterfit.data.features.column_kernels import gather_hashes

MAX_ENTRY_COUNT_PER_ROW = 64
"""Of a larger dictionary, only the entries that occur are hashed."""


class ColumnHashes(NamedTuple):
    """The hashes of a column's rows, which are `table[indices]`, or `table` itself."""

    table: NDArray[np.uint32]
    indices: NDArray[np.uint32] | None = None

    def expand_hashes(self) -> NDArray[np.uint32]:
        """Return the hash of each row."""
        return self.table if self.indices is None else self.table.take(self.indices)


def write_columns(columns: Mapping[int, ColumnHashes], rows: NDArray[np.uint32]) -> None:
    """Write each of `columns`, whose arrays are contiguous, to `rows` at its column index."""
    addresses = [
        (index, table.ctypes.data, len(table) - 1, 0 if indices is None else indices.ctypes.data)
        for index, (table, indices) in columns.items()
    ]
    gather_hashes(np.array(addresses, np.int64).reshape(-1, 4), rows)


class EntryCache:
    """Has the hashes of each column's latest dictionary."""

    def __init__(self) -> None:
        self._results: dict[Hashable, tuple[object, pa.Array, HashedValues]] = {}

    def hash_array(
        self, key: Hashable, function: Callable[[pa.Array], HashedValues], array: pa.Array
    ) -> tuple[ColumnHashes, Validity]:
        """Return `function(array)`. Calls with equal `key` have equivalent functions."""
        if pa.types.is_dictionary(array.type) and not array.null_count:
            try:
                hashed = self._hash_entries(key, function, array.dictionary, len(array))
            except ColumnTypeError:  # The refused entry may be in no row, or in a filtered one.
                return self.hash_array(key, function, array.dictionary_decode())
            if hashed is not None:
                table, is_valid = hashed
                indices = view_numbers(array.indices).astype(np.uint32, copy=False)
                return ColumnHashes(table, indices), None if is_valid is None else is_valid[indices]
        hashes, is_valid = function(array)
        return ColumnHashes(hashes), is_valid

    def _hash_entries(
        self,
        key: Hashable,
        function: Callable[[pa.Array], HashedValues],
        entries: pa.Array,
        row_count: int,
    ) -> HashedValues | None:
        # The cache references `entries`, so that no other array can get the same addresses.
        addresses = [buffer and buffer.address for buffer in entries.buffers()]
        identity = (entries.offset, len(entries), addresses)
        if self._results.get(key, (None,))[0] != identity:
            if len(entries) > MAX_ENTRY_COUNT_PER_ROW * row_count:
                return None
            hashes, is_valid = function(entries)
            is_valid = None if is_valid is None or is_valid.all() else is_valid
            self._results[key] = (identity, entries, (hashes, is_valid))
        return self._results[key][2]
