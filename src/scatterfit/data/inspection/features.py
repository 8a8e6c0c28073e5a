"""Resolves the feature spec from the rows that inspection reads anyway."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.data.features.bin_choice import choose_bins
from scatterfit.data.features.columns import ExpressionError, ListColumnError
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.inspection.counts import Counts, Inspection
from scatterfit.data.schema import list_job_steps

InspectionFactory = Callable[[DataConfig], Inspection]


def inspect_features(
    create_inspection: InspectionFactory, config: DataConfig, base: DataConfig | None
) -> tuple[Inspection, Counts]:
    """Return an inspection that has read its first samples, and whose `config` has `features`."""
    if config.features is not None:
        inspection = create_inspection(config)
        return inspection, inspection.count_rows()
    inspection, counts, numeric_values = _sample_with_lists(create_inspection, config, base)
    provisional = inspection.columns.features
    features = choose_bins(provisional, numeric_values)
    inspection.replace_features(features)
    if _list_boundaries(features) != _list_boundaries(provisional):
        counts = inspection.count_rows()  # The sampled hashes are compared with the holdout's.
    return inspection, counts


def _sample_with_lists(
    create_inspection: InspectionFactory, config: DataConfig, base: DataConfig | None
) -> tuple[Inspection, Counts, NDArray[np.float32]]:
    """Return an inspection, its counts, and the numeric values of the rows that it has read.

    Only decoding tells the type of a JSON or a derived column. So every field starts with one
    value per row, and inspection starts again whenever it finds lists in more columns. Likewise,
    it starts again whenever an expression fails on rows that suggest other column types.
    """
    list_names: set[str] = set()
    column_types: dict[str, str] = {}
    failures: list[ExpressionError] = []
    while True:
        features = replace(create_feature_spec(config, base, list_names), column_types=column_types)
        try:
            inspection = create_inspection(replace(config, features=features))
            return inspection, *inspection.sample_numeric_values()
        except ListColumnError as error:
            if list_names.issuperset(error.column_names):
                raise
            list_names.update(error.column_names)
        except ExpressionError as error:
            from scatterfit.data.arrow.expressions.inference import infer_column_types

            if not error.sample:
                raise
            failures.append(error)
            previous_types = column_types
            steps = list_job_steps(config, has_label=True)
            column_types = infer_column_types(steps, config.column_types, failures)
            if column_types == previous_types:
                raise


def _list_boundaries(features: FeatureSpec) -> list[tuple[float, ...]]:
    return [field.boundaries for field in features.fields]
