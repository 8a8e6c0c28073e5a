"""Refuses input that has the members of an object in flat columns, if an expression reads it whole.

`pandas.json_normalize` gives such columns, and keeps the object's own column for its nulls alone.
The object cannot be rebuilt, because a null one and an empty one have the same flat values.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values, replace_views
from scatterfit.data.features.columns import JSON_OBJECT_PATH
from scatterfit.data.schema import fold_name, get_serving_values, list_job_steps, list_source_names
from scatterfit.errors import InvalidInputError


class FlattenedRowsError(InvalidInputError):
    """The job may select a row whose object is null beside a flat column with its member."""


class FlattenedRows(NamedTuple):
    """The rows of a batch whose object `name` is null beside a value in `member_name`."""

    name: str
    member_name: str
    indices: NDArray[np.int64]


def find_flattened_members(names: Iterable[str], config: DataConfig) -> dict[str, list[str]]:
    """Return for each object that an expression reads those of `names` that name its members.

    A member with a serving value is left out, because it has that value without its parent. So
    is one that an expression reads together with its object.
    """
    defaults = get_serving_values(config)
    dotted_names = [name for name in names if "." in name and name not in defaults]
    if not dotted_names:
        return {}
    steps = list_steps(config, config.derived, has_filter=True)
    inputs = [set(map(fold_name, step.input_names)) for step in steps]
    members: dict[str, list[str]] = {}
    for parent in list_input_names(steps):
        prefix = f"{fold_name(parent)}."
        for name in dotted_names:
            if (
                fold_name(name).startswith(prefix)
                and not any({fold_name(parent), fold_name(name)} <= keys for keys in inputs)
                and _is_member(config, parent, fold_name(name)[len(prefix) :])
            ):
                members.setdefault(parent, []).append(name)
    return members


def list_object_names(config: DataConfig) -> list[str]:
    """Return the inputs of expressions that can have flattened members."""
    steps = list_job_steps(config, has_label=True)
    return [
        name
        for name in list_input_names(steps)
        if any(_list_read_paths(steps, name)) or _is_object_column(config, name)
    ]


def _list_read_paths(steps: Iterable[Step], name: str) -> list[str]:
    """Return the member of the input `name` for each use of it, or "" for the whole value."""
    from scatterfit.config.sql.analysis import list_field_reads  # Loads DuckDB.

    return [
        fold_name(suffix[1:])
        for step in steps
        for index, suffix in list_field_reads(step.expression.sql)
        if step.expression.column_names[index] == name and not step.derived_names[index]
    ]


def _is_member(config: DataConfig, name: str, path: str) -> bool:
    """Return whether the flat column `name.path` has a part of what expressions read of `name`."""
    read_paths = _list_read_paths(list_job_steps(config, has_label=True), name)
    if any(f"{path}.".startswith(f"{key}.") or key.startswith(f"{path}.") for key in read_paths):
        return True
    if all(read_paths):
        return False
    if struct_names := [k for k in _list_type_names(config, name) if k.startswith("STRUCT(")]:
        field_pattern = rf'[( ]"?{re.escape(path.partition(".")[0])}[". ]'
        return any(re.search(field_pattern, kind.casefold()) for kind in struct_names)
    # No type lists the members, so a flat column of training is one of its own.
    is_scored = config.features is not None and config.features.accepts_any_format
    source_names = map(fold_name, list_source_names(config, has_label=True))
    is_unread = f"{fold_name(name)}.{path}" not in source_names
    return is_scored and is_unread and _is_object_column(config, name)


def _list_type_names(config: DataConfig, name: str) -> list[str]:
    if (features := config.features) is None:
        return []
    type_names = [types[name].name for types in features.expression_types.values() if name in types]
    return [*type_names, features.column_types.get(name, "")]


def _is_object_column(config: DataConfig, name: str) -> bool:
    """A string such as `ad` is not the parent of the flat column `ad.size`."""
    is_typed = any(kind.startswith(("STRUCT(", "MAP(")) for kind in _list_type_names(config, name))
    paths = config.features.object_paths if config.features else ()
    return is_typed or f"{fold_name(name)}.{JSON_OBJECT_PATH}" in paths


def find_flattened_rows(objects: pa.Array, members: pa.Array) -> NDArray[np.int64]:
    """Return the indices of the rows in which `members` has a value and `objects` has none."""
    indices = np.flatnonzero(objects.is_null(nan_is_null=True))
    members = get_plain_values(replace_views(members).take(indices))
    has_value = pc.invert(members.is_null(nan_is_null=True))
    if members.type in STRING_TYPES:
        has_value = pc.not_equal(members.cast(pa.large_binary()), b"").fill_null(False)
    return indices[np.flatnonzero(has_value)]


def create_flattened_error(file_name: str, name: str, member_name: str) -> FlattenedRowsError:
    return FlattenedRowsError(
        f"{file_name}: an expression reads the objects of the column {name!r}, which is null "
        f"beside the flattened column {member_name!r}; pass the nested objects in {name!r}, or "
        "read both columns in one expression"
    )
