"""Compares rows with the field profiles, and describes the fields that carry no signal."""

import logging
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from scatterfit.config.features import FeatureSpec, Field, FieldProfile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.profiles import FieldValues, hash_flag, iterate_field_values

MIN_ROW_COUNT = 100
"""Fewer rows or values give no note."""
MIN_COMPLETE_SHARE = 0.99
"""If the frequent values have this share, a profile lists practically all values of its field."""
MIN_FREQUENT_SHARE = 0.2
"""Below this share, as for a user id, a profile cannot tell new values from rare ones."""
MIN_DISTINCT_COUNT = 30
"""The rows of one request repeat a value. Only so many distinct values are a sample of a field."""
SAMPLE_ROW_COUNT = 256
"""The least rows of a prediction that are compared, if it has that many."""
MAX_NOTED_FIELD_COUNT = 10

_logger = logging.getLogger(__name__)


class FieldShift(NamedTuple):
    """How the values of a field in some rows differ from those in training."""

    name: str
    description: str


def note_constant_fields(features: FeatureSpec, sample: RowBatch, is_exact: bool) -> None:
    """Log the fields with one value in `sample`, which has all training rows if `is_exact`."""
    if sample.row_count < MIN_ROW_COUNT:
        return
    names = [
        repr(field.name) + (" (always missing)" if profile.missing_share == 1 else "")
        for field, profile in zip(features.fields, features.profiles, strict=True)
        if _is_constant(field, profile, is_exact) and not _is_redundant(field, features)
    ]
    if names:
        rows = f"all {sample.row_count:,}" if is_exact else f"a sample of {sample.row_count:,}"
        _logger.warning("note: constant in %s training rows: %s", rows, _join_items(names))


def note_shifted_fields(features: FeatureSpec, rows: RowBatch, input_name: str) -> None:
    """Log one note about all fields whose values in `rows` are mostly unseen or missing."""
    if shifts := list_field_shifts(features, rows):
        items = [f"{shift.name!r} {shift.description}" for shift in shifts]
        _logger.warning("note: unlike in training, in %s %s", input_name, _join_items(items))


def list_field_shifts(features: FeatureSpec, rows: RowBatch) -> list[FieldShift]:
    """Return the fields whose values in `rows` are mostly unseen or missing."""
    if not features.profiles or rows.row_count < MIN_ROW_COUNT:
        return []
    columns = iterate_field_values(features, rows)
    return [
        FieldShift(field.name, description)
        for field, profile, values in zip(features.fields, features.profiles, columns, strict=True)
        if (description := _describe_shift(profile, values)) and not _is_redundant(field, features)
    ]


def check_prediction_rows(batches: Iterable[RowBatch], features: FeatureSpec) -> Iterator[RowBatch]:
    """Yield `batches`, and then note the shifted fields of evenly spaced rows among them."""
    kept: list[RowBatch] = []
    stride = 1
    row_count = 0
    for batch in batches:
        first_row = row_count
        row_count += batch.row_count
        while row_count > 2 * SAMPLE_ROW_COUNT * stride:
            stride *= 2
            kept = [select_rows(concatenate_batches(kept), slice(None, None, 2))] if kept else []
        rows = np.arange(-first_row % stride, batch.row_count, stride)
        if features.profiles and len(rows):
            kept.append(select_rows(batch, rows))
        yield batch
    if kept:
        note_shifted_fields(features, concatenate_batches(kept), "the rows to predict")


def _is_constant(field: Field, profile: FieldProfile, is_exact: bool) -> bool:
    if profile.missing_share == 1:
        return True
    if profile.missing_share or profile.distinct_count > 1:
        return False
    if is_exact:
        return True
    # A sample can miss every row in which a rare flag has its other value.
    flags = [] if field.kind == "cross" else [hash_flag(field, flag) for flag in (0, 1)]
    return int.from_bytes(profile.frequent_hashes, "little") not in flags


def _is_redundant(field: Field, features: FeatureSpec) -> bool:
    """A cross of fields would only repeat the notes about those fields."""
    return bool(field.members) and set(field.members) <= {other.name for other in features.fields}


def _describe_shift(profile: FieldProfile, values: FieldValues) -> str | None:
    missing_share = values.missing_count / values.row_count
    if missing_share > 0.95 and profile.missing_share < 0.5:
        return f"is {missing_share:.0%} missing"
    if len(values.hashes) < MIN_ROW_COUNT or profile.frequent_share < MIN_FREQUENT_SHARE:
        return None
    frequent = np.sort(np.frombuffer(profile.frequent_hashes, "<u4"))
    nearest = frequent.take(frequent.searchsorted(values.hashes), mode="clip")
    share = np.count_nonzero(nearest == values.hashes) / len(values.hashes)
    if profile.frequent_share >= MIN_COMPLETE_SHARE:
        return f"has {1 - share:.0%} unseen values" if share < 0.5 else None
    if share < profile.frequent_share / 10 and len(np.unique(values.hashes)) >= MIN_DISTINCT_COUNT:
        return (
            f"has mostly unseen values (its frequent ones fall from {profile.frequent_share:.0%} "
            f"to {share:.0%})"
        )
    return None


def _join_items(items: list[str]) -> str:
    omitted_count = len(items) - MAX_NOTED_FIELD_COUNT
    suffix = f", and {omitted_count} more fields" if omitted_count > 0 else ""
    return ", ".join(items[:MAX_NOTED_FIELD_COUNT]) + suffix
