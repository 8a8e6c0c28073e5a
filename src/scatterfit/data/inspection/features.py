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
    features = replace(choose_bins(provisional, numeric_values), has_provisional_types=False)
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
            has_provisional_types=True,
        )
        try:
            inspection = create_inspection(replace(config, features=features))
            return inspection, *inspection.sample_numeric_values()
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
