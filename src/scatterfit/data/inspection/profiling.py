"""Completes the feature spec and the summary from the rows that inspection has read."""

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.profile_checks import ShiftDetector, note_constant_fields
from scatterfit.data.features.profiles import inherit_profiles, profile_fields
from scatterfit.data.features.segments import choose_segments
from scatterfit.data.features.trained_rows import sample_positive_rows
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.data.row_sampling import draw_row_indices

MAX_PROFILE_ROW_COUNT = 16_384


def add_profiles(
    train: Dataset, rows: RowBatch, holdout_rows: RowBatch | None, base: DataConfig | None = None
) -> Dataset:
    """Return `train` with profiles, segments and overlap, and note constant and shifted fields."""
    features = get_features(train.config)
    sample = subsample_rows(rows)
    profiles = profile_fields(features, sample)
    if any(profile.distinct_count <= 1 for profile in profiles):
        profiles = profile_fields(features, rows)  # A rare second value may be in the other rows.
    holdout_sample = [holdout_rows] if holdout_rows else []
    features = replace(
        features,
        profiles=profiles,
        positive_fingerprints=sample_positive_rows(sample, features),
        segments=choose_segments(train.config.segments, holdout_sample, features.fields),
    )
    features = inherit_profiles(features, get_features(base)) if base else features
    note_constant_fields(features, train.is_exact)
    if holdout_rows:
        ShiftDetector(features).note_shifts(subsample_rows(holdout_rows), "the holdout")
    config = replace(train.config, features=features)
    summary = replace(
        train.summary,
        conditional_label_indices=tuple(map(config.label_names.index, config.conditional_labels)),
        overlap=measure_overlap(sample),
        has_version_7_evaluation=True,
        has_version_8_merges=True,
    )
    return replace(train, config=config, summary=summary)


def subsample_rows(rows: RowBatch) -> RowBatch:
    """Return up to `MAX_PROFILE_ROW_COUNT` pseudorandom rows, in their order."""
    return select_rows(rows, draw_row_indices(rows.row_count, MAX_PROFILE_ROW_COUNT))
