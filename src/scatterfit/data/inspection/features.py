"""Resolves the feature spec from the rows that inspection reads anyway."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowOptions
from scatterfit.data.features.bin_choice import choose_bins
from scatterfit.data.features.columns import (
    ExpressionError,
    ListColumnError,
    get_columns,
    get_features,
)
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.features.rule_choice import choose_value_rules
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.inspection.sampling import RowSample, Sampler


def inspect_features(
    sampler: Sampler, config: DataConfig, options: RowOptions, base: DataConfig | None
) -> tuple[DataConfig, list[RowSample]]:
    """Return `config` with `features`, and the samples as those hash them."""
    if config.features is not None:
        return config, _read_samples(sampler, config, options)
    numeric_options = replace(options, has_numeric_values=True)
    config, samples = _sample_with_lists(sampler, config, numeric_options, base)
    provisional = get_features(config)
    arrays = [s.rows.numeric_values for s in samples if s.rows.numeric_values is not None]
    empty = np.empty((0, config.get_field_counts()[0]), np.float32)
    numeric_values = np.concatenate([empty, *arrays])
    batches = [sample.rows for sample in samples]
    features, is_affected = choose_value_rules(provisional, batches, numeric_values)
    features = choose_bins(features, numeric_values)
    config = replace(config, features=features)
    if is_affected or _list_boundaries(features) != _list_boundaries(provisional):
        return config, _read_samples(sampler, config, options)
    return config, [s._replace(rows=dataclasses.replace(s.rows, value_samples=())) for s in samples]


def _read_samples(sampler: Sampler, config: DataConfig, options: RowOptions) -> list[RowSample]:
    columns = get_columns(config, options)._replace(has_segment_names=True)
    return sampler.read_samples(RowRequest(config, columns))


def _sample_with_lists(
    sampler: Sampler, config: DataConfig, options: RowOptions, base: DataConfig | None
) -> tuple[DataConfig, list[RowSample]]:
    """Return `config` with provisional features, and the samples.

    Only decoding tells the type of a JSON or a derived column. So every field starts with one
    value per row, and inspection starts again whenever it finds lists in more columns. Likewise,
    it starts again whenever rows suggest other types for the columns of expressions.
    """
    list_names: set[str] = set()
    typed = FeatureSpec(fields=())
    failures: list[ExpressionError] = []
    while True:
        features = replace(
            create_feature_spec(config, base, list_names),
            column_types=typed.column_types,
            expression_types=typed.expression_types,
            is_provisional=True,
        )
        try:
            provisional = replace(config, features=features)
            return provisional, _read_samples(sampler, provisional, options)
        except ListColumnError as error:
            if list_names.issuperset(error.column_names):
                raise
            list_names.update(error.column_names)
        except ExpressionError as error:
            from scatterfit.data.arrow.expressions.inference import infer_types

            failures.append(error)
            typed = infer_types(features, config, base, failures)
            if typed == features:
                raise


def _list_boundaries(features: FeatureSpec) -> list[tuple[float, ...]]:
    return [field.boundaries for field in features.fields]
