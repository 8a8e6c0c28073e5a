"""Tests on samples of an input: whether it is sorted by the label or by a field.

The agreement of two sets of rows in a field is the probability that a row of each has the same
value. Drift lowers it gradually with distance. Sorting makes it fall abruptly. All figures derive
from integer counts, so every machine reaches the same result. See journal/input-order.md.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.order.runs import MIN_EXPECTED_GAP_COUNT

Mask = NDArray[np.bool_]

BLOCK_ROW_COUNT = 128
MAX_LABEL_CHANGE_RATIO = 0.5
"""Labels are sorted if they change less often than this fraction of what random order gives."""
MIN_EXPECTED_CHANGE_COUNT = 8
MIN_STREAK_LENGTH = BLOCK_ROW_COUNT
"""A click rate that only drifts does not give this many consecutive rows of the rarer label."""
LAG = BLOCK_ROW_COUNT // 2
"""Rows this far apart count as neighbors. Most requests and sessions have fewer rows."""
NEAR_DISTANCE = 1 / 8
FAR_DISTANCE = 1 / 2
MIN_SORT_KEY_KAPPA = 0.75
"""The fraction of the disagreement between distant rows that is absent between neighbors."""
MIN_ABRUPTNESS = 0.8
"""Groups that share no values have 1. Values with overlapping lifetimes have 1/2 to 2/3."""
MAX_STRAY_ABRUPTNESS = 0.35
MAX_STRAY_FRACTION = 0.1
"""Matches that are this rare and scattered come from a shared default, such as a missing value."""
MIN_AGREEMENT_DIFFERENCE = 0.05
MIN_Z_SCORE = 5
MIN_PAIR_COUNT = 16
MAX_SORTED_STEP_RATIO = 1 / 4
"""Sorted values rise, or fall, at most this fraction as often as in random order."""
MIN_EXPECTED_STEP_COUNT = 16


def are_labels_sorted(labels: NDArray[np.float32]) -> bool:
    """Return whether equal binary labels follow each other far more often than by chance.

    Either all labels do, or each label has a long part of the input to itself. A burst of the
    rarer label alone is left to the exact counts.
    """
    is_rarer = _mark_rarer_labels(labels)
    has_streak = _find_longest_streak(is_rarer) >= MIN_STREAK_LENGTH
    if has_streak and _find_longest_streak(~is_rarer) * is_rarer.mean() >= MIN_EXPECTED_GAP_COUNT:
        return True
    positive_count = np.count_nonzero(labels)
    expected_count = 2 * positive_count * (len(labels) - positive_count) / max(len(labels), 1)
    change_count = np.count_nonzero(labels[1:] != labels[:-1])
    is_measurable = expected_count >= MIN_EXPECTED_CHANGE_COUNT
    return bool(is_measurable and change_count < MAX_LABEL_CHANGE_RATIO * expected_count)


def are_values_sorted(values: NDArray[np.float32]) -> bool:
    """Return whether weights or real labels are sorted, as a whole or in long parts."""
    counts = np.unique(values, return_counts=True)[1]
    expected_count = (len(values) - int(counts @ counts) / max(len(values), 1)) / 2
    steps = np.diff(values)
    count = min(np.count_nonzero(steps > 0), np.count_nonzero(steps < 0))
    is_measurable = expected_count >= MIN_EXPECTED_STEP_COUNT
    return bool(is_measurable and count < MAX_SORTED_STEP_RATIO * expected_count)


class Agreements:
    """The agreement of each pair of blocks in each field. A `Mask` selects pairs or fields."""

    def __init__(self, hashes: NDArray[np.uint32], positions: NDArray[np.float64]) -> None:
        """Compare the first half of each block with the second half of each one, row by row."""
        matches = (block[:LAG] == hashes[:, LAG:] for block in hashes)
        self._counts = np.stack([is_match.sum(axis=1, dtype=np.uint8) for is_match in matches])
        self._distances = abs(positions[:, None] - positions)
        self.distinct_pairs: Mask = self._distances > 0

    def find_clustered_fields(self, pairs: Mask) -> Mask:
        """Return the fields in which neighbors agree far more than `pairs` do.

        Either neighbors nearly always agree, as in a sort key, or the values are replaced soon and
        all at once, as are the ads in logs that are sorted by a campaign that is no feature.
        """
        local, across, is_significant = self._compare(pairs & self.distinct_pairs)
        is_key = is_significant & (local - across >= MIN_SORT_KEY_KAPPA * (1 - across))
        near_pairs = pairs & self.distinct_pairs & (self._distances < NEAR_DISTANCE)
        local, across, is_significant = self._compare(near_pairs)
        abruptness = self._compute_abruptness(near_pairs)
        is_stray = (abruptness < MAX_STRAY_ABRUPTNESS) & (across < MAX_STRAY_FRACTION * local)
        is_abrupt = is_stray | (abruptness >= MIN_ABRUPTNESS)
        return np.asarray(is_key | (is_significant & is_abrupt & (2 * across <= local)))

    def find_recurring_fields(self) -> Mask:
        """Return the fields whose values come back in distant parts of the input."""
        far = self.compute_mean(self._distances >= FAR_DISTANCE)
        return np.asarray(far * 2 > self.compute_mean(self.distinct_pairs))

    def count_occurrences(self, field_index: int, pairs: Mask) -> float:
        """Return the median number of separate ranges of `pairs` that have a block's values."""
        counts = self._counts[:, :, field_index]
        is_match = pairs & (counts > np.diagonal(counts)[:, None] / 4)
        is_range_start = np.diff(is_match.astype(np.int8), prepend=0) == 1
        return float(np.median(is_range_start.sum(axis=1)))

    def compute_mean(self, pairs: Mask) -> NDArray[np.float64]:
        """Return the agreement of `pairs` in each field, or zeros if there is no pair."""
        total = self._counts[pairs].sum(axis=0, dtype=np.int64)
        return np.asarray(total / (LAG * max(int(pairs.sum()), 1)))

    def _compute_abruptness(self, pairs: Mask) -> NDArray[np.float64]:
        """Return the agreement of the pairs that agree at all, relative to that of neighbors."""
        counts = self._counts[pairs].astype(np.int32)
        local_counts = np.diagonal(self._counts).T[np.nonzero(pairs)[0]]
        # Given one matching row, these are the other matches, and those that neighbors would have.
        other_counts = (counts * (counts - 1)).sum(axis=0, dtype=np.int64)
        expected_counts = (counts * local_counts).sum(axis=0, dtype=np.int64) * (LAG - 1) / LAG
        return np.asarray(other_counts / np.maximum(expected_counts, 1))

    def _compare(self, pairs: Mask) -> tuple[NDArray[np.float64], NDArray[np.float64], Mask]:
        """Return the agreement within the blocks of `pairs`, across them, and where they differ."""
        weights = pairs.sum(axis=1)
        pair_count = int(weights.sum())
        local = np.diagonal(self._counts).astype(np.int64) @ weights / (LAG * max(pair_count, 1))
        across = self.compute_mean(pairs)
        mean = (local + across) / 2
        error = np.sqrt(2 * mean * (1 - mean) / (LAG * max(int((weights > 0).sum()), 1)))
        threshold = np.maximum(MIN_AGREEMENT_DIFFERENCE, MIN_Z_SCORE * error)
        return local, across, (local - across >= threshold) & (pair_count >= MIN_PAIR_COUNT)


def _mark_rarer_labels(labels: NDArray[np.float32]) -> Mask:
    is_positive: Mask = labels != 0
    return is_positive if 2 * np.count_nonzero(is_positive) <= len(labels) else ~is_positive


def _find_longest_streak(mask: Mask) -> int:
    """Return the largest number of consecutive true values."""
    boundaries = np.flatnonzero(np.diff(mask, prepend=False, append=False))
    return int((boundaries[1::2] - boundaries[::2]).max(initial=0))
