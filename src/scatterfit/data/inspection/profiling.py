"""Adds field profiles and segments to the feature spec, from the rows that inspection has read."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.profile_checks import ShiftDetector, note_constant_fields
from scatterfit.data.features.profiles import profile_fields
from scatterfit.data.features.segments import choose_segments
from scatterfit.data.inspection.copies import RowSample

MAX_PROFILE_ROW_COUNT = 16_384


def add_profiles(
    train: Dataset, train_samples: Sequence[RowSample], holdout_samples: Sequence[RowSample]
) -> Dataset:
    """Return `train` with `profiles` and `segments`, and note constant and shifted fields."""
    features = train.config.features
    if features is None:
        return train
    train_batches = _list_batches(train_samples)
    holdout_batches = _list_batches(holdout_samples)
    profiles = profile_fields(features, _thin_rows(train_batches, train.columns))
    if any(profile.distinct_count <= 1 for profile in profiles):
        # A rare second value may be among the other rows.
        profiles = profile_fields(features, collect_batches(train_batches, train.columns))
    segments = choose_segments(train.config.segments, holdout_batches)
    features = replace(features, profiles=profiles, segments=segments)
    note_constant_fields(features, train.is_exact)
    ShiftDetector(features).note_shifts(_thin_rows(holdout_batches, train.columns), "the holdout")
    return replace(train, config=replace(train.config, features=features))


def _list_batches(samples: Sequence[RowSample]) -> list[RowBatch]:
    """Drop the numeric values, which only the samples that chose the bins have."""
    batches = (batch for sample in samples for batch in sample.batches)
    return [dataclasses.replace(batch, numeric_values=None) for batch in batches]


def _thin_rows(batches: Sequence[RowBatch], columns: Columns) -> RowBatch:
    """Return about `MAX_PROFILE_ROW_COUNT` rows or fewer. They are random, to avoid aliasing."""
    row_count = sum(batch.row_count for batch in batches)
    generator = np.random.default_rng(0)
    masks = (generator.random(b.row_count) * row_count < MAX_PROFILE_ROW_COUNT for b in batches)
    return collect_batches(list(map(select_rows, batches, masks)), columns)
