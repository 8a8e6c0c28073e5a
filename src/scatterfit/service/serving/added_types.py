"""Chooses the types of the derived columns that training has not evaluated."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.features.columns import get_features
from scatterfit.data.sampling.features import sample_types
from scatterfit.data.times.values import isolate_time


def add_expression_types(
    config: DataConfig,
    names: Iterable[str],
    files: Sequence[InputFile],
    source: FileSource,
    row_filter: str | None = None,
) -> DataConfig:
    """Return the table of an export with types for the columns `names`, from a sample of `files`.

    The types of training stay. `row_filter` selects the rows on which those columns are evaluated.
    """
    features = get_features(config)
    for name in names:
        steps = list_steps(config, [name], has_filter=False)
        if not (keys := [step.key for step in steps if not _has_types(step, features)]):
            continue
        isolated = isolate_time(replace(config, time=name), row_filter)
        isolated = replace(isolated, time=None, features=replace(get_features(isolated), fields=()))
        sampled = get_features(sample_types(files, isolated, source))
        added_types = {key: types for key, types in sampled.expression_types.items() if key in keys}
        features = replace(
            features,
            column_types=sampled.column_types | features.column_types,
            object_structures=sampled.object_structures | features.object_structures,
            expression_types=added_types | features.expression_types,
        )
    return replace(config, features=features)


def _has_types(step: Step, features: FeatureSpec) -> bool:
    """Feature version 2 has one type for each column instead of types for each expression."""
    has_columns = features.version == 2 and features.column_types.keys() >= {*step.input_names}
    return step.key in features.expression_types or has_columns
