"""Resolves the feature spec from the rows that inspection reads anyway."""

import dataclasses
from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowOptions
from scatterfit.data.expressions.typed_calls import call_with_types
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.columns import (
    ExpressionError,
    ListColumnError,
    UnknownLengthError,
    get_columns,
    get_features,
)
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.profile.observed_values import apply_profile, profile_sample
from scatterfit.data.sampling.bin_choice import choose_bins
from scatterfit.data.sampling.rule_choice import choose_value_rules, list_watched_notations
from scatterfit.data.sampling.sample_scales import RowSample, exclude_probes
from scatterfit.data.sampling.sampler import MAX_DOWNLOAD_SIZE, Sampler
from scatterfit.data.sampling.vector_scales import choose_vector_scales
from scatterfit.data.sources.caching import CachingSource


def inspect_features(
    sampler: Sampler, config: DataConfig, options: RowOptions, base: DataConfig | None
) -> tuple[DataConfig, list[RowSample]]:
    """Return `config` with `features`, and the samples as those hash them."""
    numeric_options = replace(options, has_numeric_values=True)
    if config.holdout_fraction:  # Its hash reads the values.
        options = numeric_options
    if config.features is not None:
        return config, _read_samples(sampler, config, options)
    config, samples = _sample_with_lists(sampler, config, numeric_options, base)
    batches = [sample.rows for sample in samples]
    config = apply_profile(config, profile_sample(batches))
    provisional = get_features(config)
    features, is_affected = choose_value_rules(config, batches, _join_values(samples, config))
    features = choose_bins(
        features, _join_values(exclude_probes(samples), config), 1 + sampler.has_heads
    )
    features = choose_vector_scales(features, [sample.rows for sample in samples])
    if not sampler.is_exact:
        watched_notations = list_watched_notations(config, features, batches)
        features = replace(features, watched_notations=watched_notations)
    if config.quoting in ("none", "backslash"):
        features = replace(features, delimiters=sampler.list_delimiters())
    config = replace(config, features=features)
    pairs = enumerate(zip(provisional.fields, features.fields, strict=True))
    rebinned = {index: new for index, (old, new) in pairs if new.boundaries != old.boundaries}
    # `numeric_values` are float32, which is too coarse for the hour of a timestamp.
    is_affected |= any(field.cycle_hour_count for field in rebinned.values())
    if is_affected or (rebinned and config.crosses):
        return config, _read_samples(sampler, config, options)
    for index, field in rebinned.items():
        for rows in batches:
            assert rows.numeric_values is not None
            values = rows.numeric_values[:, index].astype(np.float64)
            rows.hashes[:, index] = hash_numeric_field(field, values)
    return config, [s._replace(rows=dataclasses.replace(s.rows, value_samples=())) for s in samples]


def sample_types(files: Sequence[InputFile], config: DataConfig, source: FileSource) -> DataConfig:
    """Return `config`, which has no fields, with types that hold a sample of all `files`."""
    read_sample = partial(_read_first_sample, files, CachingSource(source, MAX_DOWNLOAD_SIZE))
    provisional = replace(config, features=replace(get_features(config), is_provisional=True))
    features = get_features(call_with_types(read_sample, provisional))
    return replace(config, features=replace(features, is_provisional=False))


def _read_first_sample(
    files: Sequence[InputFile], source: FileSource, config: DataConfig
) -> DataConfig:
    """Evaluate the expressions of `config` on a sample, which need not keep a row."""
    Sampler(files, source).read_samples(RowRequest(config, get_columns(config)), needs_rows=False)
    return config


def _join_values(samples: list[RowSample], config: DataConfig) -> NDArray[np.float32]:
    arrays = [s.rows.numeric_values for s in samples if s.rows.numeric_values is not None]
    return np.concatenate([np.empty((0, config.get_field_counts()[0]), np.float32), *arrays])


def _read_samples(sampler: Sampler, config: DataConfig, options: RowOptions) -> list[RowSample]:
    columns = get_columns(config, options)._replace(has_segment_names=True)
    return sampler.read_samples(RowRequest(config, columns))


def _sample_with_lists(
    sampler: Sampler, config: DataConfig, options: RowOptions, base: DataConfig | None
) -> tuple[DataConfig, list[RowSample]]:
    """Return `config` with provisional features, and the samples.

    Only decoding tells the type of a JSON or a derived column. So every field starts with one
    value per row, and inspection starts again whenever it finds lists in more columns. Likewise,
    it starts again whenever rows suggest other types for the columns of expressions, and when it
    finds the first vectors of a column.
    """
    list_names: set[str] = set()
    vector_lengths: dict[str, int] = {}
    typed = FeatureSpec(fields=())
    failures: list[ExpressionError] = []
    while True:
        features = replace(
            create_feature_spec(config, base, list_names, vector_lengths),
            column_types=typed.column_types,
            object_structures=typed.object_structures,
            expression_types=typed.expression_types,
            is_provisional=True,
        )
        provisional = replace(config, features=features)
        try:
            return provisional, _read_samples(sampler, provisional, options)
        except ListColumnError as error:
            if list_names.issuperset(error.column_names):
                raise
            list_names.update(error.column_names)
        except UnknownLengthError as error:
            vector_lengths[error.column_name] = error.length
        except ExpressionError as error:
            from scatterfit.data.expressions.inference import revise_types

            failures.append(error)
            read_sample = partial(_read_first_sample, sampler.files, sampler.source)
            typed = revise_types(provisional, base, failures, read_sample)
