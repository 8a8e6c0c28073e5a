"""Adds field profiles and segments to the feature spec, from the rows that inspection has read."""

import dataclasses
from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.profile_checks import ShiftDetector, note_constant_fields
from scatterfit.data.features.profiles import profile_fields
from scatterfit.data.features.segments import choose_segments
from scatterfit.data.inspection.copies import RowSample


def add_profiles(
    train: Dataset, train_samples: Sequence[RowSample], holdout_samples: Sequence[RowSample]
) -> Dataset:
    """Return `train` with `profiles` and `segments`, and note constant and shifted fields."""
    features = train.config.features
    if features is None:
        return train
    holdout_batches = _list_batches(holdout_samples)
    train_rows = collect_batches(_list_batches(train_samples), train.columns)
    features = replace(
        features,
        profiles=profile_fields(features, train_rows),
        segments=choose_segments(train.config.segments, holdout_batches),
    )
    note_constant_fields(features, train_rows, train.is_exact)
    holdout_rows = collect_batches(holdout_batches, train.columns)
    ShiftDetector(features).note_shifts(holdout_rows, "the holdout")
    return replace(train, config=replace(train.config, features=features))


def _list_batches(samples: Sequence[RowSample]) -> list[RowBatch]:
    """Drop the numeric values, which only the samples that chose the bins have."""
    batches = (batch for sample in samples for batch in sample.batches)
    return [dataclasses.replace(batch, numeric_values=None) for batch in batches]
