"""Finds the files whose row counts have a given sum. See journal/chain-record.md."""

from collections.abc import Mapping
from functools import cached_property
from itertools import islice, product
from math import comb

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.row_counts import CHECKSUM_MODULUS, RowCount, subtract_count, sum_counts

MAX_COMPLETE_KEY_COUNT = 32
"""Up to this many keys, all subsets are searched."""
MAX_TABLE_SIZE = 1 << 15
"""Of more keys, the unions of two small subsets are searched, and this limits their number."""
MAX_CANDIDATE_COUNT = 256

_MASK = np.uint64(CHECKSUM_MODULUS - 1)

_Sums = NDArray[np.uint64]


class SubsetIndex:
    """Searches the subsets of `counts` by meeting in the middle.

    Of more than `MAX_COMPLETE_KEY_COUNT` keys, it finds the subsets of a few keys, those of
    consecutive keys, and the complements of both.
    """

    def __init__(self, counts: Mapping[int, RowCount]) -> None:
        self._counts = counts
        self._keys = list(counts)
        self._total = sum_counts(counts.values())
        self._values = np.array([sum(count) for count in counts.values()], np.uint64)

    def find_subsets(self, total: RowCount) -> list[set[int]]:
        """Return sets of keys whose counts have the sum `total`.

        Without a checksum, many sets have that sum by chance, so only all keys or none can match.
        """
        if total == self._total:
            return [set(self._keys)]
        if total == RowCount():
            return [set()]
        if not (0 < total.row_count < self._total.row_count and total.has_checksum):
            return []
        if len(self._keys) <= MAX_COMPLETE_KEY_COUNT:
            return self._select_exact(self._search_all(total), total)
        rest = subtract_count(self._total, total)
        complements = self._select_exact(self._search_some(rest), rest)
        subsets = self._select_exact(self._search_some(total), total)
        return subsets + [set(self._keys) - complement for complement in complements]

    def _select_exact(self, candidates: list[frozenset[int]], total: RowCount) -> list[set[int]]:
        subsets = ({self._keys[index] for index in part} for part in dict.fromkeys(candidates))
        return [keys for keys in subsets if sum_counts(self._counts[k] for k in keys) == total]

    def _search_all(self, total: RowCount) -> list[frozenset[int]]:
        half = len(self._keys) // 2
        tables = self._half_tables
        masks = (first | second << half for first, second in _find_pairs(*tables, total))
        return [frozenset(i for i in range(len(self._keys)) if mask >> i & 1) for mask in masks]

    def _search_some(self, total: RowCount) -> list[frozenset[int]]:
        members, table = self._small_subsets
        pairs = _find_pairs(table, table, total)
        unions = [frozenset(members[list(pair)].ravel().tolist()) - {-1} for pair in pairs]
        prefixes = np.concatenate([np.zeros(1, np.uint64), self._values.cumsum()])
        ranges = _find_pairs(-prefixes, prefixes, total)
        return unions + [frozenset(range(*ends)) for ends in ranges]

    @cached_property
    def _half_tables(self) -> tuple[_Sums, _Sums]:
        half = len(self._keys) // 2
        return _sum_subsets(self._values[:half]), _sum_subsets(self._values[half:])

    @cached_property
    def _small_subsets(self) -> tuple[NDArray[np.int64], _Sums]:
        """The key indices of each small subset, padded with -1, and its sum."""
        key_count = len(self._keys)
        indices = np.arange(-1, key_count)
        members = indices[:, None]
        while comb(key_count, members.shape[1] + 1) <= MAX_TABLE_SIZE:
            last = members[:, -1:]
            rows, columns = np.nonzero((last < indices) | (last < 0))
            members = np.column_stack([members[rows], indices[columns]])
        return members, np.append(self._values, np.uint64(0))[members].sum(axis=1)


def _sum_subsets(values: _Sums) -> _Sums:
    """Return the sum of each subset, indexed by its bit mask."""
    sums = np.zeros(1, np.uint64)
    for value in values:
        sums = np.concatenate([sums, sums + value])
    return sums


def _find_pairs(first: _Sums, second: _Sums, total: RowCount) -> list[tuple[int, int]]:
    """Return pairs of indices whose values have the sum of the three numbers of `total`."""
    needed = (np.uint64(sum(total)) - first) & _MASK
    second = second & _MASK
    ordered = np.sort(second)
    is_found = ordered[ordered.searchsorted(needed) % len(ordered)] == needed
    pairs = (
        pair
        for value in np.unique(needed[is_found])
        for pair in product(*(np.flatnonzero(sums == value).tolist() for sums in (needed, second)))
    )
    return [(i, j) for i, j in islice(pairs, MAX_CANDIDATE_COUNT)]
