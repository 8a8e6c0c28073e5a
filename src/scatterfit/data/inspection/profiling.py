"""Adds field profiles and segments to the feature spec, from the rows that inspection has read."""

from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.profile_checks import note_constant_fields, note_shifted_fields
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
    train_batches = [batch for sample in train_samples for batch in sample.batches]
    holdout_batches = [batch for sample in holdout_samples for batch in sample.batches]
    train_rows = collect_batches(train_batches, train.columns)
    features = replace(
        features,
        profiles=profile_fields(features, train_rows),
        segments=choose_segments(train.config.segments, holdout_batches),
    )
    note_constant_fields(features, train_rows, train.is_exact)
    note_shifted_fields(features, collect_batches(holdout_batches, train.columns), "the holdout")
    return replace(train, config=replace(train.config, features=features))
