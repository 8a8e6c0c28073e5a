"""Compares rows with the field profiles, and describes the fields that carry no signal."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field, FieldProfile
from scatterfit.core.notes import log_note
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.profiles import hash_flag, index_list_values, list_known_hashes
from scatterfit.data.list_limits import sample_list_values
from scatterfit.data.row_sampling import draw_row_fractions

MIN_ROW_COUNT = 100
"""Fewer rows or values give no note."""
MIN_MISSING_SHARE_INCREASE = 0.45
"""The share of the rows that must have lost a field's value."""
MIN_COMPLETE_SHARE = 0.99
"""If the frequent values have this share, a profile lists practically all values of its field."""
MIN_FREQUENT_SHARE = 0.2
"""Below this share, as for a user id, a profile cannot tell new values from rare ones."""
MIN_DISTINCT_COUNT = 30
"""The rows of one request repeat a value. Only so many distinct values are a sample of a field."""
SAMPLE_ROW_COUNT = 512
"""The most rows of a prediction that are compared."""
SAMPLE_LIST_LENGTH = 64
"""The most values of one list that are compared. A cross can have a million in each row."""
MAX_NOTED_FIELD_COUNT = 10
FIRST_CHECK_COUNT = 10
REQUEST_CHECK_INTERVAL = 1009
"""A check takes several times as long as a request, so after the first ones it is this rare. A
prime reaches each of several clients that take turns."""


class FieldShift(NamedTuple):
    """How the values of a field in some rows differ from those in training."""

    name: str
    description: str


class _ValueCounts(NamedTuple):
    """One field of some rows."""

    keys: NDArray[np.int64]
    """One per value that is not missing."""
    present_row_count: int
    frequent_count: float


def note_constant_fields(features: FeatureSpec, is_exact: bool) -> None:
    """Log the fields whose profile has one value. `is_exact` means that it covers all rows."""
    row_count = features.profiles[0].row_count
    if row_count < MIN_ROW_COUNT:
        return
    names = [
        _describe_constant(field, profile)
        for field, profile in zip(features.fields, features.profiles, strict=True)
        if _is_constant(field, profile, is_exact) and not _is_redundant(field, features)
    ]
    if names:
        rows = f"all {row_count:,}" if is_exact else f"a sample of {row_count:,}"
        log_note(f"constant in {rows} training rows: {_join_items(names)}")


def _describe_constant(field: Field, profile: FieldProfile) -> str:
    if profile.missing_share == 1:
        return f"{field.name!r} (always missing)"
    return repr(field.name) + (
        " (after binning: its values share one bin)" if field.boundaries else ""
    )


class ShiftDetector:
    """Finds the fields whose values are mostly unseen or missing, unlike in training.

    It counts all fields in a few array operations.
    """

    def __init__(self, features: FeatureSpec) -> None:
        self._features = features
        self._unchecked_rows: list[RowBatch] = []
        """Those of earlier calls, which were too few. Concurrent calls may drop some of them."""
        self._request_count = 0
        self._first_row_count = 0
        arrays = list(map(list_known_hashes, features.profiles))
        self._frequent_indices = np.arange(len(arrays)).repeat(list(map(len, arrays)))
        hashes = np.concatenate([np.empty(0, np.uint32), *arrays])
        self._frequent_keys = _create_keys(self._frequent_indices, hashes)
        self._missing_hashes = np.array(
            [-1 if f.kind == "cross" else hash_flag(f, None) for f in features.scalar_fields]
        )

    def list_shifts(self, rows: RowBatch) -> list[FieldShift]:
        """Return the shifted fields of `rows`."""
        features = self._features
        if not features.profiles or rows.row_count < MIN_ROW_COUNT:
            return []
        return [
            FieldShift(field.name, description)
            for field, profile, counts in zip(
                features.fields, features.profiles, self._count_values(rows), strict=True
            )
            if (description := _describe_shift(profile, counts, rows.row_count))
            and not _is_redundant(field, features)
        ]

    def note_shifts(self, rows: RowBatch, input_name: str) -> None:
        """Log one note about all shifted fields of `rows`."""
        if shifts := self.list_shifts(rows):
            items = [f"{shift.name!r} {shift.description}" for shift in shifts]
            log_note(f"unlike in training, in {input_name} {_join_items(items)}")

    def count_request(self, row_count: int) -> bool:
        """Return whether to observe a request: one of the first, or one of few later ones."""
        self._request_count += 1
        if self._first_row_count >= FIRST_CHECK_COUNT * MIN_ROW_COUNT:
            return self._request_count % REQUEST_CHECK_INTERVAL == 0
        self._first_row_count += min(row_count, MIN_ROW_COUNT)
        return True

    def observe_batches(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield the rows to predict, and then note the shifts of a pseudorandom sample of them.

        Calls with fewer than `MIN_ROW_COUNT` rows are checked together once they have that many.
        """
        kept: list[RowBatch] = []
        fractions = np.empty(0)
        row_count = 0
        for batch in batches:
            if batch.row_count:
                kept, fractions = _update_reservoir(kept, fractions, batch, row_count)
            row_count += batch.row_count
            yield batch
        if 0 < row_count < MIN_ROW_COUNT:
            kept = [concatenate_batches([*self._unchecked_rows, *kept])]
            self._unchecked_rows = kept if kept[0].row_count < MIN_ROW_COUNT else []
        if kept:
            self.note_shifts(concatenate_batches(kept), "the rows to predict")

    def _count_values(self, rows: RowBatch) -> Iterator[_ValueCounts]:
        scalar_count = rows.hashes.shape[1]
        field_count = len(self._features.fields)
        is_present = rows.hashes != self._missing_hashes
        keys = _create_keys(np.arange(scalar_count), rows.hashes)[is_present]
        present_counts = is_present.sum(axis=0)
        if rows.list_lengths is not None and rows.list_hashes is not None:
            list_keys = _create_keys(scalar_count + index_list_values(rows), rows.list_hashes)
            keys = np.append(keys, list_keys)
            present_counts = np.append(present_counts, np.count_nonzero(rows.list_lengths, axis=0))
        keys.sort()
        bounds = keys.searchsorted(np.arange(field_count + 1) << 32).tolist()
        frequent = self._frequent_keys
        occurrences = keys.searchsorted(frequent, "right") - keys.searchsorted(frequent)
        frequent_counts = np.bincount(self._frequent_indices, occurrences, field_count).tolist()
        field_keys = (keys[start:end] for start, end in pairwise(bounds))
        return map(_ValueCounts, field_keys, present_counts.tolist(), frequent_counts)


def _update_reservoir(
    kept: list[RowBatch], fractions: NDArray[np.float64], batch: RowBatch, first_row: int
) -> tuple[list[RowBatch], NDArray[np.float64]]:
    """Return the rows of `kept` and `batch` that have the lowest draws, and those draws."""
    fractions = np.append(fractions, draw_row_fractions(first_row, batch.row_count))
    if len(fractions) <= SAMPLE_ROW_COUNT:
        return [*kept, _sample_hashes(batch)], fractions
    is_kept = fractions < np.partition(fractions, SAMPLE_ROW_COUNT)[SAMPLE_ROW_COUNT]
    is_earlier_kept, is_new_kept = np.split(is_kept, [-batch.row_count])
    earlier = kept and [select_rows(concatenate_batches(kept), is_earlier_kept)]
    return [*earlier, _sample_hashes(select_rows(batch, is_new_kept))], fractions[is_kept]


def _sample_hashes(rows: RowBatch) -> RowBatch:
    """Return only the arrays that every reader fills, in a size that the lists do not affect."""
    rows = sample_list_values(rows, SAMPLE_LIST_LENGTH)
    return RowBatch(
        rows.labels, rows.hashes, list_lengths=rows.list_lengths, list_hashes=rows.list_hashes
    )


def _create_keys(field_indices: NDArray[np.intp], hashes: NDArray[np.uint32]) -> NDArray[np.int64]:
    """Return keys that sort by field, and then by hash."""
    return field_indices << 32 | hashes


def _is_constant(field: Field, profile: FieldProfile, is_exact: bool) -> bool:
    if profile.missing_share == 1:
        return True
    if profile.missing_share or profile.distinct_count > 1 or field.kind == "vector":
        return False
    if is_exact:
        return True
    # A sample can miss every row in which a rare flag has its other value.
    flags = [] if field.kind == "cross" else [hash_flag(field, flag) for flag in (0, 1)]
    return int.from_bytes(profile.frequent_hashes, "little") not in flags


def _is_redundant(field: Field, features: FeatureSpec) -> bool:
    """A cross of fields would only repeat the notes about those fields."""
    return bool(field.members) and set(field.members) <= {other.name for other in features.fields}


def _describe_shift(profile: FieldProfile, counts: _ValueCounts, row_count: int) -> str | None:
    missing_share = 1 - counts.present_row_count / row_count
    if missing_share - profile.missing_share > MIN_MISSING_SHARE_INCREASE:
        return f"is {missing_share:.0%} missing"
    if len(counts.keys) < MIN_ROW_COUNT or profile.frequent_share < MIN_FREQUENT_SHARE:
        return None
    share = counts.frequent_count / len(counts.keys)
    if profile.frequent_share >= MIN_COMPLETE_SHARE:
        return f"has {1 - share:.0%} unseen values" if share < 0.5 else None
    if share < profile.frequent_share / 10 and len(np.unique(counts.keys)) >= MIN_DISTINCT_COUNT:
        return (
            f"has mostly unseen values (its frequent ones fall from {profile.frequent_share:.0%} "
            f"to {share:.0%})"
        )
    return None


def _join_items(items: list[str]) -> str:
    omitted_count = len(items) - MAX_NOTED_FIELD_COUNT
    suffix = f", and {omitted_count} more fields" if omitted_count > 0 else ""
    return ", ".join(items[:MAX_NOTED_FIELD_COUNT]) + suffix
