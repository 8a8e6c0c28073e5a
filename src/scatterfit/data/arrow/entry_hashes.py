"""Hashes the entries of a dictionary once for all batches that share it."""

from collections.abc import Callable, Hashable

import pyarrow as pa

from scatterfit.data.arrow.columns import ColumnTypeError, HashedValues, view_numbers

MAX_ENTRY_COUNT_PER_ROW = 64
"""Of a larger dictionary, only the entries that occur are hashed."""


class EntryCache:
    """Has the hashes of each column's latest dictionary."""

    def __init__(self, is_sample: bool = False) -> None:
        """A sample has few rows of each dictionary."""
        self._max_entry_ratio = 1 if is_sample else MAX_ENTRY_COUNT_PER_ROW
        self._results: dict[Hashable, tuple[object, pa.Array, HashedValues]] = {}

    def hash_array(
        self, key: Hashable, function: Callable[[pa.Array], HashedValues], array: pa.Array
    ) -> HashedValues:
        """Return `function(array)`. Calls with equal `key` have equivalent functions."""
        if not pa.types.is_dictionary(array.type) or array.null_count:
            return function(array)
        # The cache references `entries`, so that no other array can get the same addresses.
        entries = array.dictionary
        addresses = [buffer and buffer.address for buffer in entries.buffers()]
        identity = (entries.offset, len(entries), addresses)
        if self._results.get(key, (None,))[0] != identity:
            if len(entries) > self._max_entry_ratio * len(array):
                return function(array)
            try:
                self._results[key] = (identity, entries, function(entries))
            except ColumnTypeError:  # The refused entry may be in no row, or in a filtered one.
                return function(array.dictionary_decode())
        hashes, is_valid = self._results[key][2]
        indices = view_numbers(array.indices)
        return hashes.take(indices), None if is_valid is None else is_valid.take(indices)
