"""Refuses a separate holdout that repeats training rows.

Both inputs are sampled by fingerprint, so a sampled row is counted wherever it occurs. Equal rows
alone prove nothing where features have few values. Copies also match rare training rows more often
than those match each other, and they have the same labels. See journal/holdout-fraction.md.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import RowSelection, select_rows
from scatterfit.data.fingerprints import Fingerprints, identify_rows, select_lowest
from scatterfit.data.position_draws import OVERLAP_SEED, draw_integers
from scatterfit.errors import InvalidInputError

ROW_GROUP = np.dtype([("fingerprint", "<u8"), ("row_count", "<i8"), ("max_label", "<f4")])
"""The rows that have the same features."""
MAX_COPY_COUNT = 8
MAX_COPIED_SHARE = 0.05
DEVIATION_COUNT = 4
MIN_EXPECTED_CONFLICT_COUNT = 10
MAX_CONFLICT_RATIO = 0.1
MIN_POSITIVE_MATCH_RATIO = 0.5
"""Copied clicks match a training click as often as any row matches. Independent ones hardly do."""

RowGroups = NDArray[np.void]


class _EncodedGroups(msgspec.Struct, frozen=True, array_like=True):
    groups: bytes
    fraction: float


class EncodedSample(msgspec.Struct, frozen=True, array_like=True):
    """The stored form of an `OverlapSample`."""

    rows: _EncodedGroups
    positives: _EncodedGroups


class _GroupSample:
    """The groups in the lowest `fraction`, which is halved until at most `max_count` remain."""

    def __init__(self, fraction: float, max_count: int) -> None:
        self.fraction = fraction
        self._max_count = max_count
        self._parts = [np.empty(0, ROW_GROUP)]
        self._count = 0

    def add_rows(self, fingerprints: Fingerprints, labels: NDArray[np.float32]) -> None:
        rows = np.flatnonzero(select_lowest(fingerprints, self.fraction))
        groups = np.ones(len(rows), ROW_GROUP)
        groups["fingerprint"] = fingerprints[rows]
        groups["max_label"] = labels[rows]
        self._add_groups(groups)

    def add_encoded(self, other: _EncodedGroups) -> None:
        self.fraction = min(self.fraction, other.fraction)
        self._add_groups(np.frombuffer(other.groups, ROW_GROUP))

    def encode_groups(self) -> _EncodedGroups:
        return _EncodedGroups(self.merge_groups().tobytes(), self.fraction)

    def merge_groups(self) -> RowGroups:
        """Return one group per fingerprint, in ascending order."""
        groups = _select_groups(_merge_row_groups(np.concatenate(self._parts)), self.fraction)
        while len(groups) > self._max_count:
            self.fraction /= 2
            groups = _select_groups(groups, self.fraction)
        self._parts = [groups]
        self._count = len(groups)
        return groups

    def _add_groups(self, groups: RowGroups) -> None:
        if len(groups):
            self._parts.append(groups)
            self._count += len(groups)
        if self._count > 1.5 * self._max_count:
            self.merge_groups()


class OverlapSample:
    """Up to `max_count` distinct rows of an input, and a further sample of its positive rows.

    It depends only on the rows, and not on their order or their division into batches.
    """

    def __init__(self, fraction: float, max_count: int) -> None:
        """At most `fraction` of the distinct rows are sampled. With 0, the sample stays empty."""
        self.rows = _GroupSample(fraction, max_count)
        self.positives = _GroupSample(float(fraction > 0), max_count // 2)
        self._row_count = 0

    def add_rows(self, batch: RowBatch, features: FeatureSpec, stride: int = 1) -> None:
        """`stride` is the `SetAsidePlan.overlap_stride` of training rows."""
        if not self.rows.fraction:
            return
        drawn_rows: RowSelection = slice(None)
        if stride > 1:
            positions = batch.positions
            if positions is None:
                positions = self._row_count + np.arange(batch.row_count)
            is_drawn = draw_integers(positions, OVERLAP_SEED, stride) == 0
            self._row_count += batch.row_count
            rows = np.flatnonzero(is_drawn | (batch.labels > 0))
            batch = select_rows(batch, rows)
            drawn_rows = is_drawn[rows]
        fingerprints = identify_rows(batch, features)
        self.rows.add_rows(fingerprints[drawn_rows], batch.labels[drawn_rows])
        is_positive = batch.labels > 0
        self.positives.add_rows(fingerprints[is_positive], batch.labels[is_positive])

    def add_encoded(self, other: EncodedSample) -> None:
        """Add the sample of other rows of the same input."""
        self.rows.add_encoded(other.rows)
        self.positives.add_encoded(other.positives)

    def encode_sample(self) -> EncodedSample:
        return EncodedSample(self.rows.encode_groups(), self.positives.encode_groups())


class _Matches(NamedTuple):
    """The distinct holdout rows that have the features of a rare training row."""

    train_groups: RowGroups
    holdout_labels: NDArray[np.float32]
    compared_count: int
    excess_share: float
    """The share of the holdout rows that match, beyond that of independent rows."""


def check_overlap(
    train: OverlapSample, holdout: OverlapSample, size_ratio: float, stride: int = 1
) -> None:
    """Raise `InvalidInputError` if the holdout, with `size_ratio` times the rows, has copies.

    `train` has one of `stride` rows, and so matches only that share of the copies.
    """
    matches = _match_groups(train.rows, holdout.rows, stride * size_ratio)
    matches = matches._replace(excess_share=stride * matches.excess_share)
    labels = matches.holdout_labels
    conflict_count = _count_conflicts(matches.train_groups, labels)
    expected_count = _count_conflicts(np.roll(matches.train_groups, 1), labels)
    if stride > 1:
        conflict_count, expected_count = _count_positive_conflicts(matches, train.positives)
    has_same_labels = conflict_count <= MAX_CONFLICT_RATIO * expected_count
    if stride > 1 or expected_count < MIN_EXPECTED_CONFLICT_COUNT:
        positives = _match_groups(train.positives, holdout.positives, size_ratio)
        has_same_labels &= positives.excess_share >= MIN_POSITIVE_MATCH_RATIO * matches.excess_share
    if matches.excess_share > MAX_COPIED_SHARE and has_same_labels:
        compared_count = max(matches.compared_count // stride, len(labels))
        raise InvalidInputError(
            f"data.holdout repeats rows of data.train: {len(labels) - conflict_count} of "
            f"{compared_count} distinct rows that were compared have the label and the id "
            "or features of a training row, so the metrics would overstate the model; remove those "
            "rows from one of the inputs, or use data.holdout_fraction. If they are independent "
            "rows, set data.row_id to a column of both inputs"
        )


def _count_conflicts(groups: RowGroups, labels: NDArray[np.float32]) -> int:
    """Count the `labels` that no row of their group can have. Only its highest one is known."""
    is_lower = (labels < groups["max_label"]) & (groups["row_count"] == 1)
    return int(np.count_nonzero(is_lower | (labels > groups["max_label"])))


def _count_positive_conflicts(matches: _Matches, positives: _GroupSample) -> tuple[int, int]:
    """Count the positive matches without a positive training row, and those of unrelated labels.

    With a stride, the match of a copy may be another row with its features, whose label says
    nothing. The stride skips no positive row, though.
    """
    known = positives.merge_groups()["fingerprint"]
    fingerprints = matches.train_groups["fingerprint"]
    is_sampled = select_lowest(fingerprints, positives.fraction)
    is_negative = ~np.isin(fingerprints[is_sampled], known)
    is_positive = matches.holdout_labels[is_sampled] > 0
    conflict_count = int(np.count_nonzero(is_positive & is_negative))
    return conflict_count, int(np.count_nonzero(is_positive & np.roll(is_negative, 1)))


def _match_groups(train: _GroupSample, holdout: _GroupSample, size_ratio: float) -> _Matches:
    merged = train.merge_groups(), holdout.merge_groups()
    fraction = min(train.fraction, holdout.fraction)
    trained, held = (_select_groups(groups, fraction) for groups in merged)
    indices = np.searchsorted(trained["fingerprint"], held["fingerprint"])
    rows = np.flatnonzero(indices < len(trained))
    matches = trained[indices[rows]]
    is_match = matches["fingerprint"] == held["fingerprint"][rows]
    is_match &= matches["row_count"] <= MAX_COPY_COUNT
    matches = matches[is_match]
    excess_count = _count_excess_matches(trained["row_count"], matches["row_count"], size_ratio)
    share = excess_count / max(int(held["row_count"].sum()), 1)
    return _Matches(matches, held["max_label"][rows[is_match]], len(held), share)


def _select_groups(groups: RowGroups, fraction: float) -> RowGroups:
    return groups[select_lowest(groups["fingerprint"], fraction)]


def _merge_row_groups(groups: RowGroups) -> RowGroups:
    if len(groups) <= 1:
        return groups
    groups = groups.take(np.argsort(groups["fingerprint"], kind="stable"))
    starts = np.flatnonzero(np.append(True, np.diff(groups["fingerprint"])))
    merged = groups.take(starts)
    merged["row_count"] = np.add.reduceat(groups["row_count"], starts)
    merged["max_label"] = np.maximum.reduceat(groups["max_label"], starts)
    return merged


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
