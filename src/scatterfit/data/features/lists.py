"""The hashes of list fields and of crosses, which follow from the hashes of their values."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.data.features import list_kernels
from scatterfit.data.schema import fold_name

SHARED_HASH_KEY = 0
"""The key of segments and of a cross's members, which need not be features themselves."""


class HashLists(NamedTuple):
    """One list of hashes per row. List i is `hashes[offsets[i] : offsets[i + 1]]`."""

    offsets: NDArray[np.int64]
    hashes: NDArray[np.uint32]

    @property
    def lengths(self) -> NDArray[np.int64]:
        """The length of each list."""
        return self.offsets[1:] - self.offsets[:-1]

    def remove_hash(self, removed_hash: int) -> "HashLists":
        """Return the lists without the elements that equal `removed_hash`."""
        return self._remove_elements(np.flatnonzero(self.hashes == removed_hash))

    def remove_repeats(self, rows: NDArray[np.intp]) -> "HashLists":
        """Return the lists with only the first occurrence of each element in `rows`."""
        is_repeat = np.zeros(len(self.hashes), np.bool_)
        for start, end in zip(self.offsets[rows], self.offsets[rows + 1], strict=True):
            is_repeat[start:end] = True
            is_repeat[start + np.unique(self.hashes[start:end], return_index=True)[1]] = False
        return self._remove_elements(np.flatnonzero(is_repeat))

    def _remove_elements(self, removed_indices: NDArray[np.intp]) -> "HashLists":
        if not len(removed_indices):
            return self
        offsets = self.offsets - np.searchsorted(removed_indices, self.offsets)
        return HashLists(offsets, np.delete(self.hashes, removed_indices))


def wrap_in_lists(hashes: NDArray[np.uint32]) -> HashLists:
    """Return a list of length 1 for each of `hashes`."""
    return HashLists(np.arange(len(hashes) + 1), hashes)


def sort_members(cross: Field) -> list[str]:
    """Return the members in the order in which they are combined."""
    return sorted(cross.members, key=fold_name)


def cross_hashes(hash_key: int, members: Sequence[NDArray[np.uint32]]) -> NDArray[np.uint32]:
    """Return the hash of each row's combination of `members`, whose order matters."""
    states = np.full(len(members[0]), hash_key, np.uint32)
    for member in members:
        list_kernels.extend_cross(states, member)
    return states


def count_combinations(members: Sequence[HashLists]) -> NDArray[np.float64]:
    """Return the number of each row's combinations, which may exceed any integer type."""
    return np.asarray(np.prod([member.lengths for member in members], axis=0, dtype=np.float64))


def cross_lists(hash_key: int, members: Sequence[HashLists], max_length: int) -> HashLists:
    """Like `cross_hashes`, for the first `max_length` combinations of each row."""
    result = wrap_in_lists(np.full(len(members[0].offsets) - 1, hash_key, np.uint32))
    for member in members:
        result = HashLists(*list_kernels.extend_list_cross(*result, *member, max_length))
    return result


def interleave_lists(fields: Sequence[HashLists]) -> tuple[NDArray[np.int32], NDArray[np.uint32]]:
    """Return the `list_lengths` and the `list_hashes` of a batch with these list fields."""
    lengths = np.stack([field.lengths for field in fields], axis=1, dtype=np.int32)
    targets = np.sum([field.offsets[:-1] for field in fields], axis=0)
    hashes = np.empty(sum(len(field.hashes) for field in fields), np.uint32)
    for field in fields:
        list_kernels.scatter_lists(*field, targets, hashes)
    return lengths, hashes
