"""Resolves the feature spec from the rows that inspection reads anyway."""

from collections.abc import Callable

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.features.columns import ListColumnError
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.inspection.counts import Counts, Inspection

InspectionFactory = Callable[[DataConfig], Inspection]


def inspect_features(
    create_inspection: InspectionFactory, config: DataConfig, base: DataConfig | None
) -> tuple[Inspection, Counts]:
    """Return an inspection that has read its first samples, and whose `config` has `features`.

    Only decoding tells the type of a JSON or a derived column. So every field starts with one
    value per row, and inspection starts again whenever it finds lists in more columns.
    """
    if config.features is not None:
        return _count_rows(create_inspection(config))
    list_names: set[str] = set()
    while True:
        features = create_feature_spec(config, base, list_names)
        try:
            return _count_rows(create_inspection(replace(config, features=features)))
        except ListColumnError as error:
            if list_names.issuperset(error.column_names):
                raise
            list_names.update(error.column_names)


def _count_rows(inspection: Inspection) -> tuple[Inspection, Counts]:
    return inspection, inspection.count_small_input() or inspection.estimate_large_input()
