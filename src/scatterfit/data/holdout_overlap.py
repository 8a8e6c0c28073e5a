"""Refuses a separate holdout that repeats training rows.

Both inputs are sampled by fingerprint, so a sampled row is counted wherever it occurs. Equal rows
alone prove nothing where features have few values. Copies also match rare training rows more often
than those match each other, and they have the same labels. See journal/holdout-fraction.md.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import compute_fingerprints, select_lowest
from scatterfit.errors import InvalidInputError

ROW_GROUP = np.dtype([("fingerprint", "<u8"), ("row_count", "<i8"), ("max_label", "<f4")])
"""The rows that have the same features."""
MAX_COPY_COUNT = 8
MAX_COPIED_SHARE = 0.05
DEVIATION_COUNT = 4
MIN_EXPECTED_CONFLICT_COUNT = 10
MAX_CONFLICT_RATIO = 0.1

RowGroups = NDArray[np.void]


def sample_row_groups(batch: RowBatch, features: FeatureSpec, fraction: float) -> RowGroups:
    """Return the rows of `batch` whose fingerprints are in the sampled `fraction`."""
    fingerprints = compute_fingerprints(batch, features)
    rows = np.flatnonzero(select_lowest(fingerprints, fraction))
    groups = np.ones(len(rows), ROW_GROUP)
    groups["fingerprint"] = fingerprints[rows]
    groups["max_label"] = batch.labels[rows]
    return merge_row_groups([groups])


def merge_row_groups(parts: Iterable[RowGroups]) -> RowGroups:
    """Return one group per fingerprint, in ascending order."""
    groups = np.concatenate([np.empty(0, ROW_GROUP), *parts])
    if len(groups) <= 1:
        return groups
    groups = groups.take(np.argsort(groups["fingerprint"], kind="stable"))
    starts = np.flatnonzero(np.append(True, np.diff(groups["fingerprint"])))
    merged = groups.take(starts)
    merged["row_count"] = np.add.reduceat(groups["row_count"], starts)
    merged["max_label"] = np.maximum.reduceat(groups["max_label"], starts)
    return merged


def check_overlap(train: RowGroups, holdout: RowGroups, size_ratio: float) -> None:
    """Raise `InvalidInputError` if the holdout, with `size_ratio` times the rows, has copies."""
    indices = np.searchsorted(train["fingerprint"], holdout["fingerprint"])
    rows = np.flatnonzero(indices < len(train))
    matches = train[indices[rows]]
    is_match = matches["fingerprint"] == holdout["fingerprint"][rows]
    is_match &= matches["row_count"] <= MAX_COPY_COUNT
    matches = matches[is_match]
    excess_count = _count_excess_matches(train["row_count"], matches["row_count"], size_ratio)
    labels = holdout["max_label"][rows[is_match]]
    conflict_count = np.count_nonzero(labels != matches["max_label"])
    expected_conflict_count = np.count_nonzero(labels != np.roll(matches["max_label"], 1))
    if (
        excess_count > MAX_COPIED_SHARE * holdout["row_count"].sum()
        and expected_conflict_count >= MIN_EXPECTED_CONFLICT_COUNT
        and conflict_count <= MAX_CONFLICT_RATIO * expected_conflict_count
    ):
        raise InvalidInputError(
            f"data.holdout repeats rows of data.train: {len(matches) - conflict_count} of "
            f"{len(holdout)} distinct rows that were compared have the features and the label of a "
            "training row, so the metrics would overstate the model; remove those rows from one "
            "of the inputs, or use data.holdout_fraction"
        )


def _count_excess_matches(
    train_counts: NDArray[np.int64], matched_counts: NDArray[np.int64], size_ratio: float
) -> int:
    """Return the matches beyond those of independent rows, where that difference is significant.

    By the Good-Turing estimate, a new row matches a group of k training rows as often as a training
    row is in a group of k + 1.
    """
    excess_count = 0
    for size in range(1, MAX_COPY_COUNT + 1):
        scale = size_ratio * (size + 1)
        expected = scale * np.count_nonzero(train_counts == size + 1)
        excess = np.count_nonzero(matched_counts == size) - expected
        if excess > DEVIATION_COUNT * math.sqrt((1 + scale) * (1 + expected)):
            excess_count += int(excess)
    return excess_count
