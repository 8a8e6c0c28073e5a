"""What rows with equal features say about how the logs were written."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import Fingerprints, compute_fingerprints
from scatterfit.data.holdout.copies import CopyHasher, count_copies, find_original_rows
from scatterfit.data.holdout.split import (
    MAX_INDEPENDENT_REPEAT_SHARE,
    count_expected_conflicts,
    has_independent_repeats,
)

MIN_NEAR_COPY_SHARE = 0.05


def identify_copies(rows: RowBatch, features: FeatureSpec) -> Fingerprints | None:
    """Return a hash that the copies of a row share, or None if there are none.

    Copies may differ in one field, such as the server that has logged them.
    """
    fingerprints = compute_fingerprints(rows, features)
    if has_independent_repeats(fingerprints, rows.labels):
        return None
    repeat_count = count_repeats(fingerprints)
    result = fingerprints if repeat_count else None
    conflict_rate = count_expected_conflicts(rows.labels) / rows.row_count
    hash_keys = [field.hash_key for field in features.fields]
    min_count = repeat_count + MIN_NEAR_COPY_SHARE * rows.row_count
    for fingerprints, count in _omit_each_field(rows, features, hash_keys, min_count):
        if count < repeat_count + MIN_NEAR_COPY_SHARE * rows.row_count:
            continue
        order = np.argsort(fingerprints, kind="stable")
        conflict_count = np.count_nonzero(_find_conflicts(fingerprints[order], rows.labels[order]))
        has_same_labels = conflict_count <= MAX_INDEPENDENT_REPEAT_SHARE * conflict_rate * count
        if has_same_labels and not has_independent_repeats(fingerprints, rows.labels):
            result = fingerprints
            repeat_count = count
    return result


def _omit_each_field(
    rows: RowBatch, features: FeatureSpec, hash_keys: list[int], min_count: float
) -> Iterator[tuple[Fingerprints, int]]:
    """Yield the hashes without one of `hash_keys` that have `min_count` repeats, and their count.

    Omitting more fields only adds repeats, so one test can rule out all of `hash_keys`.
    """
    kept_keys = {field.hash_key for field in features.fields}.difference(hash_keys)
    fingerprints = compute_fingerprints(rows, features, kept_keys)
    if not hash_keys or (count := count_repeats(fingerprints)) < min_count:
        return
    if middle := len(hash_keys) // 2:
        for half in (hash_keys[:middle], hash_keys[middle:]):
            yield from _omit_each_field(rows, features, half, min_count)
    else:
        yield fingerprints, count


def identify_copies_among_repeats(rows: RowBatch, features: FeatureSpec) -> Fingerprints:
    """Return a number that the copies of a row share, but no independent row with its features.

    `rows` are in file order.
    """
    originals = find_original_rows(rows, features).astype(np.uint64)
    fingerprints = compute_fingerprints(rows, features)
    if (copy_count := count_copies(rows, fingerprints)) == 1:
        return originals
    return max(originals, CopyHasher(copy_count).hash_rows(rows, fingerprints), key=count_repeats)


def count_repeats(fingerprints: Fingerprints) -> int:
    """Return the number of `fingerprints` that equal an earlier one."""
    return int(np.count_nonzero(np.diff(np.sort(fingerprints)) == 0))


def _find_conflicts(fingerprints: Fingerprints, labels: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return which rows have the features of the next row, and another label."""
    return np.asarray((np.diff(fingerprints) == 0) & (np.diff(labels) != 0))
