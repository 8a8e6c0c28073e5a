"""The one as-of lookup, for training, evaluation and serving. See docs/design/lookups.md."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import Format
from scatterfit.core.input_files import TimeKind
from scatterfit.core.lookups import NO_ROW, UNKNOWN_ROW
from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.lookups.keys import (
    HIGH,
    HIGH_BIT_COUNT,
    LOW,
    MAX_TIME,
    MIN_TIME,
    TIME,
    Integers,
    Keys,
    compute_keys,
    convert_key_times,
)
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.decorators import inline_kernel, kernel

Versions = NDArray[np.int64]
"""Shape (version_count, 4), C order: `Keys`, and the `ROW` that has the values, or `NO_ROW`."""

ROW = 3
VERSION_SIZE = 40
"""The most bytes of the index for each version."""
MAX_INSERTION_COUNT = 32
MAX_DICTIONARY_SIZE = 1 << 15
PROBED_ROW_COUNT = 1 << 12
BLOCK_KEY_COUNT = 256


class LookupTable:
    """Implements `LookupRows`."""

    def __init__(
        self,
        name: str,
        versions: Versions,
        columns: Mapping[str, pa.Array],
        file_format: Format,
        time_kind: TimeKind | None,
        is_subset: bool = False,
    ) -> None:
        """`versions` are sorted, and each of `columns` has a further last row that is null.

        A subset has a version for each key and time that it was selected for, also for a miss.
        """
        self.name = name
        self.file_format = file_format
        self.time_kind = time_kind
        self.max_time = None if is_subset else int(versions[:, TIME].max(initial=MIN_TIME))
        self.versions = versions
        self._columns = {key: _encode_strings(array) for key, array in columns.items()}
        self._default_row = UNKNOWN_ROW if is_subset else NO_ROW
        self._shift = _choose_shift(len(versions))
        self._directory = _count_slots(versions, self._shift)

    @property
    def column_names(self) -> list[str]:
        """The table's own names, without that of the lookup."""
        return list(self._columns)

    @property
    def size(self) -> int:
        """The bytes in memory."""
        arrays = [self.versions, self._directory, *self._columns.values()]
        return sum(int(array.nbytes) for array in arrays)

    def find_rows(self, keys: Sequence[pa.Array], times: pa.Array | None = None) -> Integers:
        """Like `search_keys`, for the columns of the key. No `times` select the latest versions."""
        if times is None or self.time_kind is None:
            return self.search_keys(compute_keys(keys, MAX_TIME))
        return self.search_keys(compute_keys(keys, convert_key_times(times, self.time_kind)[0]))

    def search_keys(self, keys: Keys) -> Integers:
        """Return the row of each key's last version at or before its time, or a negative index."""
        return _search_keys(self.versions, self._directory, self._shift, keys, self._default_row)

    def take_columns(
        self, indices: Integers, names: Sequence[str] | None = None
    ) -> dict[str, pa.Array]:
        """See `LookupRows`. Strings with few distinct values are dictionaries."""
        names = self.column_names if names is None else names
        if missing_names := [name for name in names if name not in self._columns]:
            raise InvalidInputError(
                f"data.lookups.{self.name}: the column {missing_names[0]!r} has not been read from "
                f"the table, only {self.column_names}"
            )
        if not names:
            return {}
        null_index = len(self._columns[names[0]]) - 1
        rows = wrap_indices(np.where(indices < 0, null_index, indices))
        return {name: self._columns[name].take(rows) for name in names}


def wrap_indices(indices: Integers) -> pa.Array:
    """`pa.array` would import pandas."""
    return pa.Array.from_buffers(pa.int64(), len(indices), [None, pa.py_buffer(indices)])


def _encode_strings(array: pa.Array) -> pa.Array:
    """A batch then hashes each distinct string once, and gathers only its index."""
    if array.type not in STRING_TYPES:
        return array
    probe = array[:PROBED_ROW_COUNT]
    if len(array) > MAX_DICTIONARY_SIZE and 10 * len(probe.unique()) > 9 * len(probe):
        return array
    encoded = array.dictionary_encode(null_encoding="encode")
    return encoded if len(encoded.dictionary) <= MAX_DICTIONARY_SIZE else array


def sort_versions(keys: Keys) -> Versions:
    """Return the rows that have a key, sorted by key and time, and then in the order of `keys`."""
    shift = _choose_shift(len(keys))
    directory = _count_slots(keys, shift)
    versions = _distribute_keys(keys, directory, shift)
    # A key with many versions would make the insertion sort quadratic.
    for slot in np.flatnonzero(np.diff(directory) > MAX_INSERTION_COUNT).tolist():
        part = versions[directory[slot] : directory[slot + 1]]
        part[:] = part[np.lexsort((part[:, TIME], part[:, LOW], part[:, HIGH]))]
    return versions


def mark_successors(versions: Versions) -> NDArray[np.bool_]:
    """Return whether the next of the sorted `versions` has the same key."""
    has_successor = np.zeros(len(versions), np.bool_)
    has_successor[:-1] = versions[1:, HIGH] == versions[:-1, HIGH]
    has_successor[:-1] &= versions[1:, LOW] == versions[:-1, LOW]
    return has_successor


def mark_ties(versions: Versions) -> NDArray[np.bool_]:
    """Return whether the next of the sorted `versions` has the same key and time, and so counts."""
    is_tied = mark_successors(versions)
    is_tied[:-1] &= versions[1:, TIME] == versions[:-1, TIME]
    return is_tied


def _choose_shift(row_count: int) -> int:
    """The directory has a slot for every one or two rows, which the first bits of a key select."""
    return HIGH_BIT_COUNT - max(1, row_count.bit_length() - 1)


@kernel
def _count_slots(keys: Keys, shift: int) -> Integers:
    """Return the number of valid keys before each slot, and then that of all."""
    directory = np.zeros((1 << (HIGH_BIT_COUNT - shift)) + 1, np.int64)
    for row in range(len(keys)):
        directory[(keys[row, HIGH] >> shift) + 1] += keys[row, HIGH] != 0
    for slot in range(1, len(directory)):
        directory[slot] += directory[slot - 1]
    return directory


@inline_kernel
def _follows_key(versions: Versions, index: int, high: int, low: int, time: int) -> bool:
    if versions[index, HIGH] != high:
        return bool(versions[index, HIGH] > high)
    if versions[index, LOW] != low:
        return bool(versions[index, LOW] > low)
    return bool(versions[index, TIME] > time)


@kernel
def _distribute_keys(keys: Keys, directory: Integers, shift: int) -> Versions:
    """A stable counting sort by slot, with an insertion sort within each small slot."""
    versions = np.empty((directory[-1], 4), np.int64)
    ends = directory[:-1].copy()
    for row in range(len(keys)):
        high, low, time = keys[row, HIGH], keys[row, LOW], keys[row, TIME]
        if high == 0:
            continue
        slot = high >> shift
        index = ends[slot]
        ends[slot] += 1
        if directory[slot + 1] - directory[slot] <= MAX_INSERTION_COUNT:
            while index > directory[slot] and _follows_key(versions, index - 1, high, low, time):
                for column in range(4):
                    versions[index, column] = versions[index - 1, column]
                index -= 1
        versions[index, HIGH] = high
        versions[index, LOW] = low
        versions[index, TIME] = time
        versions[index, ROW] = row
    return versions


@kernel
def _search_keys(
    versions: Versions, directory: Integers, shift: int, keys: Keys, default_row: int
) -> Integers:
    """The first loop of a block has no branches, so that its cache misses overlap."""
    rows = np.full(len(keys), NO_ROW, np.int64)
    bounds = np.empty((BLOCK_KEY_COUNT, 3), np.int64)
    for block_start in range(0, len(keys), BLOCK_KEY_COUNT):
        block = keys[block_start : block_start + BLOCK_KEY_COUNT]
        for row in range(len(block) if len(versions) else 0):
            slot = block[row, HIGH] >> shift
            bounds[row, 0] = directory[slot]
            bounds[row, 1] = directory[slot + 1]
            bounds[row, 2] = versions[min(directory[slot], len(versions) - 1), HIGH]
        for row in range(len(block)):
            high, low, time = block[row, HIGH], block[row, LOW], block[row, TIME]
            if high == 0:
                continue
            rows[block_start + row] = default_row
            if not len(versions) or bounds[row, 2] > high:
                continue
            start, end = bounds[row, 0], bounds[row, 1]
            while start < end:
                middle = (start + end) >> 1
                if _follows_key(versions, middle, high, low, time):
                    end = middle
                else:
                    start = middle + 1
            if start and versions[start - 1, HIGH] == high and versions[start - 1, LOW] == low:
                rows[block_start + row] = versions[start - 1, ROW]
    return rows
