"""The feature columns of a row."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from scatterfit.config.data import CRITEO_FIELD_COUNTS, DataConfig
from scatterfit.config.features import FeatureSpec, Field, create_released_spec
from scatterfit.core.rows import DEFAULT_OPTIONS, Columns, RowOptions
from scatterfit.data.schema import fold_name, list_source_names, name_criteo_columns
from scatterfit.errors import InvalidInputError

LIST_PATH = "LIST"
MISSING_PATH = "MISSING"
"""In `FeatureSpec.object_paths`, these follow a column that crosses or expressions read."""
JSON_OBJECT_PATH = "JSON.object"
"""This follows a column of JSON lines whose objects an expression reads."""
NESTED_ARRAY_PATH = "JSON.nested_array"
"""This follows such a column if one of its objects has an array of arrays."""
PARENT_PATH = "PARENT"
"""This is between each of `list_tracked_names` and each object from which training read it."""


class ListColumnError(InvalidInputError):
    """Columns have lists, and the feature spec expects one value per row.

    Inspection of the training input handles this by making those fields lists.
    """

    def __init__(self, file_name: str, column_names: Collection[str]) -> None:
        super().__init__(
            f"{file_name}: column {min(column_names)!r} has lists, "
            "but it has one value per row in the training input"
        )
        self.column_names = column_names


class UnknownLengthError(InvalidInputError):
    """A column has vectors, and the feature spec does not have their length yet.

    Inspection of the training input handles this by adopting `length`.
    """

    def __init__(self, file_name: str, column_name: str, length: int) -> None:
        super().__init__(f"{file_name}: the length of the vectors {column_name!r} is not resolved")
        self.column_name = column_name
        self.length = length


class ExpressionError(InvalidInputError):
    """An expression failed on `sample`, the array and the origin of each column of expressions.

    Inspection of the training input handles this by choosing other column types.
    """

    def __init__(self, message: str, sample: Mapping[str, Any]) -> None:
        super().__init__(message)
        self.sample = sample


def get_features(config: DataConfig) -> FeatureSpec:
    """Return the spec that inspection resolved, or else the one that release 0.1.0 implies."""
    if config.features:
        return config.features
    numeric_count, _ = config.get_field_counts()
    names = tuple(config.list_field_names())
    return create_released_spec(names, numeric_count, len(config.vectors))


def ends_with_map_key(config: DataConfig, name: str) -> bool:
    """Return whether training took all of `name` below a map for one key of nested values.

    It did before feature version 6, and stored the type of those values for `name`.
    """
    features = get_features(config)
    is_object = features.column_types.get(name, "").startswith(("MAP(", "STRUCT("))
    return is_object and features.version < 6


def list_tracked_names(config: DataConfig) -> list[str]:
    """Return the dotted names with a serving value, and those that may share a parent with one."""
    prefixes = tuple(f"{name.partition('.')[0]}." for name in config.serving_values if "." in name)
    names = list_source_names(config, has_label=True) if prefixes else ()
    return [name for name in names if name.startswith(prefixes)]


def list_parent_paths(config: DataConfig, name: str) -> set[str]:
    """Return the rest of `name` below each object from which training read that name.

    Only in such a parent does null, or a list, replace the serving value of `name`.
    """
    features = get_features(config)
    paths = features.object_paths
    rests = {name[:index]: name[index + 1 :] for index, text in enumerate(name) if text == "."}
    if features.version >= 6:
        prefix = f"{fold_name(name)}.{PARENT_PATH}."
        return {rest for key, rest in rests.items() if prefix + fold_name(key) in paths}
    # Earlier releases record no parents. A column whose values the model reads is none, and a
    # feature without missing values had no null one.
    value_names = {*config.list_feature_columns()}.difference(config.derived)
    value_names.update(
        key
        for key, kind in features.column_types.items()
        if not re.search(r"STRUCT\(|MAP\(", kind) and f"{fold_name(key)}.JSON" not in paths
    )
    is_dense = any(p.name == name and not p.missing_share for p in features.profiles)
    is_dense &= not is_list_column(features, name)
    return set(rests.values()) if value_names.isdisjoint(rests) and not is_dense else set()


def list_flat_members(config: DataConfig, parent: str, keys: Iterable[str]) -> list[str]:
    """Return the `keys` below `parent`, except for the names that training had as flat columns.

    `pandas.json_normalize` leaves a null `parent` beside them, which hides no serving value.
    """
    members = [key for key in keys if fold_name(key).startswith(f"{fold_name(parent)}.")]
    names = list_tracked_names(config) if members else ()
    flat_names = {fold_name(name) for name in names if not list_parent_paths(config, name)}
    return [key for key in members if fold_name(key) not in flat_names]


def is_sparse_column(config: DataConfig, name: str) -> bool:
    """Return whether the input column `name` is known to have had missing values in training."""
    features = get_features(config)
    if f"{fold_name(name)}.{MISSING_PATH}" in features.object_paths:
        return True
    profiles = () if name in config.derived else features.profiles
    return any(profile.name == name and profile.missing_share for profile in profiles)


def is_rarely_missing(config: DataConfig, name: str) -> bool:
    """Return whether an absent key `name` beside unread keys has more likely been renamed."""
    profiles = () if name in config.derived else get_features(config).profiles
    return any(profile.name == name and profile.missing_share < 0.001 for profile in profiles)


def is_list_column(features: FeatureSpec, name: str) -> bool:
    """Return whether the input column `name` is known to have had lists in training."""
    if name in features.column_types:
        return features.column_types[name].endswith("]")
    is_field = any(field.name == name for field in (*features.list_fields, *features.vector_fields))
    return is_field or f"{fold_name(name)}.{LIST_PATH}" in features.object_paths


def remove_fields(config: DataConfig) -> DataConfig:
    """Return a table that selects the same rows, and decodes no feature."""
    return replace(
        config,
        numeric=(),
        categorical=tuple(config.list_field_names()[:1]),  # None means Criteo's.
        vectors=(),
        crosses=(),
        segments=(),
        holdout_fraction=None,
        features=replace(get_features(config), fields=(), holdout_key=None),
    )


def remove_looked_up_fields(config: DataConfig) -> DataConfig:
    """Return a table that selects the same rows, and gives the other fields the same hashes."""
    fields = get_features(config).fields
    logged_fields = [field for field in fields if not field.is_looked_up]
    return config if len(logged_fields) == len(fields) else keep_fields(config, logged_fields)


def keep_fields(
    config: DataConfig, fields: Sequence[Field], further_names: Sequence[str] = ()
) -> DataConfig:
    """Return a table with only some of its `fields`, which also reads `further_names`."""
    numeric = tuple(field.name for field in fields if field.kind == "numeric")
    categorical = [field.name for field in fields if field.kind == "categorical"]
    vectors = tuple(field.name for field in fields if field.kind == "vector")
    categorical += (name for name in further_names if name not in (*categorical, *vectors))
    if not (numeric or categorical or vectors):  # None means Criteo's.
        categorical = config.list_field_names()[:1]
    return replace(
        name_criteo_columns(config),
        numeric=numeric,
        categorical=tuple(categorical),
        vectors=vectors,
        numeric_field_count=CRITEO_FIELD_COUNTS[0],
        categorical_field_count=CRITEO_FIELD_COUNTS[1],
        crosses=tuple(field.members for field in fields if field.kind == "cross"),
        segments=(),
        spellings={},
        features=replace(get_features(config), fields=tuple(fields), profiles=(), segments=()),
    )


def get_columns(config: DataConfig, options: RowOptions = DEFAULT_OPTIONS) -> Columns:
    """Return the columns that `config` declares."""
    features = get_features(config)
    numeric_count, _ = config.get_field_counts()
    return Columns(
        field_count=len(features.scalar_fields),
        numeric_count=numeric_count,
        options=options,
        list_count=len(features.list_fields),
        has_weights=config.weight is not None,
        segment_count=len(config.segments),
        declared_features=features,
        label_count=len(config.label_names),
    )
