"""Finds the copies of rows in logs whose independent rows have equal features too.

Equal features and labels then prove nothing. Two patterns do, because independent rows almost
never have them: a long sequence of rows that recurs, and counts that share a divisor.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import Fingerprints, compute_fingerprints
from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.decorators import kernel

SEQUENCE_ANCHOR_COUNT = 24
"""Independent labels give the same distance between two anchors in at most a third of the cases."""
DEVIATION_COUNT = 4

RowIndices = NDArray[np.intp]


def count_copies(rows: RowBatch, fingerprints: Fingerprints) -> int:
    """Return the largest number that divides the counts of most distinct rows of each class.

    Of the counts of independent rows, fewer than half have a given divisor above 1. Only features
    with both labels count, because logs with one row per user and day have equal totals.
    """
    order = np.argsort(fingerprints)
    is_positive = rows.labels[order] > 0
    groups = np.cumsum(np.diff(fingerprints[order], prepend=np.uint64(0)) != 0)
    positive_counts = np.bincount(groups, is_positive)
    has_both_labels = ((positive_counts > 0) & (positive_counts < np.bincount(groups)))[groups]
    keys = _hash_whole_rows(rows, fingerprints)[order]
    divisors = (_list_divisors(keys[has_both_labels & (is_positive == label)]) for label in (0, 1))
    return max(set.intersection(*divisors), default=1)


class CopyHasher:
    """Gives each `copy_count` successive occurrences of equal features and labels one hash."""

    def __init__(self, copy_count: int) -> None:
        self._copy_count = copy_count
        self._sorted_keys = np.empty(0, np.uint64)

    def hash_rows(self, rows: RowBatch, fingerprints: Fingerprints) -> Fingerprints:
        """The result does not depend on the division of a sequence of rows into calls."""
        keys = _combine_hashes(fingerprints, (rows.labels > 0).astype(np.uint64))
        all_keys = np.concatenate((self._sorted_keys, keys))
        order = np.argsort(all_keys, kind="stable")
        self._sorted_keys = all_keys[order]
        ordinals = np.empty(len(order), np.uint64)
        ordinals[order] = np.arange(len(order)) - self._sorted_keys.searchsorted(self._sorted_keys)
        ordinals //= np.uint64(self._copy_count)
        return _combine_hashes(keys, ordinals[len(order) - len(keys) :])


def find_original_rows(rows: RowBatch, features: FeatureSpec) -> RowIndices:
    """Return each row's index, or if it is in a recurring sequence, its index in the first one.

    The sequences may differ in fields that are constant within them, such as partition values.
    """
    originals = np.arange(rows.row_count)
    anchors = _find_anchors(rows, compute_fingerprints(rows, features))
    if len(anchors) <= SEQUENCE_ANCHOR_COUNT:
        return originals
    changes = replace(rows, hashes=np.diff(rows.hashes, axis=0, prepend=rows.hashes[:1]))
    keys = _hash_whole_rows(rows, compute_fingerprints(changes, features))
    distances = _measure_copy_distances(_hash_sequences(keys, anchors), anchors)
    originals[anchors[0] : anchors[-1]] -= np.repeat(distances, np.diff(anchors))
    while not np.array_equal(originals[originals], originals):
        originals = originals[originals]
    return originals


def _list_divisors(keys: Fingerprints) -> set[int]:
    """Return the counts of `keys` that divide significantly more than half of all counts."""
    _, counts = np.unique(keys, return_counts=True)
    values, frequencies = np.unique(counts, return_counts=True)
    limit = (len(counts) + DEVIATION_COUNT * math.sqrt(len(counts))) / 2
    return {int(value) for value in values if frequencies[values % value == 0].sum() > limit}


def _find_anchors(rows: RowBatch, fingerprints: Fingerprints) -> RowIndices:
    """Return the rows that differ from their predecessor, and have their features' rarer label."""
    is_positive = rows.labels > 0
    _, groups, counts = np.unique(fingerprints, return_inverse=True, return_counts=True)
    is_anchor = is_positive == (2 * np.bincount(groups, is_positive) <= counts)[groups]
    is_anchor[1:] &= (np.diff(fingerprints) != 0) | np.diff(is_positive)
    return np.flatnonzero(is_anchor)


def _hash_sequences(keys: Fingerprints, anchors: RowIndices) -> Fingerprints:
    """Hash the rows from each anchor to the one that is `SEQUENCE_ANCHOR_COUNT` anchors later."""
    sums = np.add.reduceat(keys | np.uint64(1), anchors)[:-1]  # A key of 0 must count too.
    hashes: Fingerprints = np.zeros(len(anchors) - SEQUENCE_ANCHOR_COUNT, np.uint64)
    for offset in range(SEQUENCE_ANCHOR_COUNT):
        hashes = _combine_hashes(hashes, sums[offset : offset + len(hashes)])
    return hashes


def _measure_copy_distances(hashes: Fingerprints, anchors: RowIndices) -> RowIndices:
    """Return by how many rows each interval between anchors follows its original, or 0."""
    order = np.argsort(hashes, kind="stable")
    is_repeat = np.diff(hashes[order]) == 0
    originals = order[:-1][is_repeat]
    copies = order[1:][is_repeat]
    # A sequence that overlaps its repetition is a periodic pattern.
    periodic_hashes = hashes[copies[copies - originals < SEQUENCE_ANCHOR_COUNT]]
    is_copy = ~np.isin(hashes[copies], periodic_hashes)
    copy_distances = (anchors[copies] - anchors[originals])[is_copy]
    distances = np.zeros(len(anchors) - 1, np.intp)
    for offset in range(SEQUENCE_ANCHOR_COUNT):
        distances[copies[is_copy] + offset] = copy_distances
    return distances


def _hash_whole_rows(rows: RowBatch, fingerprints: Fingerprints) -> Fingerprints:
    """Add each row's label and weight to the hash of its features."""
    for values in (rows.labels, rows.weights):
        if values is not None:
            fingerprints = _combine_hashes(fingerprints, values.view(np.uint32).astype(np.uint64))
    return fingerprints


@kernel
def _combine_hashes(hashes: Fingerprints, values: NDArray[np.uint64]) -> Fingerprints:
    result = np.empty(len(hashes), np.uint64)
    for row in range(len(hashes)):
        result[row] = hash_key(values[row], hashes[row])
    return result
