"""Adds crosses of its fields to an inspected input, without reading it again."""

import dataclasses
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.lists import cross_hashes
from scatterfit.data.features.profiles import profile_fields
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.inspection.profiling import subsample_rows
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.data.sampling.summary import measure_skew


def append_crosses(rows: RowBatch, crosses: Sequence[Sequence[int]]) -> RowBatch:
    """Return `rows` with a scalar field for each of `crosses`, which are indices of such fields.

    The hashes differ from those of declared crosses, but they are equal for the same rows.
    """
    if not crosses:
        return rows
    columns = {index: rows.hashes[:, index].copy() for cross in crosses for index in cross}
    added = [cross_hashes(0, [columns[index] for index in cross]) for cross in crosses]
    return dataclasses.replace(rows, hashes=np.column_stack([rows.hashes, *added]))


def add_crosses(dataset: Dataset, crosses: tuple[tuple[str, ...], ...], rows: RowBatch) -> Dataset:
    """Return `dataset`, which has no crosses, as if its job had declared `crosses`.

    `rows` are a sample of the training input. The order and the holdout's key stay as they are.
    """
    if not crosses:
        return dataset
    features = get_features(dataset.config)
    names = [field.name for field in features.scalar_fields]
    rows = append_crosses(subsample_rows(rows), [list(map(names.index, c)) for c in crosses])
    config = replace(dataset.config, crosses=crosses)
    extended = create_feature_spec(config, dataset.config)
    features = replace(features, fields=extended.fields, hash_key_count=extended.hash_key_count)
    if features.profiles:
        added = profile_fields(features, rows)[len(names) : len(features.scalar_fields)]
        profiles = list(features.profiles)
        profiles[len(names) : len(names)] = (
            replace(profile, frequent_hashes=b"", frequent_share=0.0) for profile in added
        )
        features = replace(features, profiles=tuple(profiles))
    return replace(
        dataset,
        config=replace(config, features=features),
        summary=replace(
            dataset.summary, field_count=len(features.scalar_fields), overlap=measure_overlap(rows)
        ),
        skew=dataset.skew and measure_skew(rows),
    )
