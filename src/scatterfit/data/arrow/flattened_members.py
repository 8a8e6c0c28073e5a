"""Refuses input that has the members of an object in flat columns, if an expression reads it whole.

`pandas.json_normalize` gives such columns, and keeps the object's own column for its nulls alone.
The object cannot be rebuilt, because a null one and an empty one have the same flat values.
"""

import re
from collections.abc import Iterable
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.features import FeatureSpec
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values, replace_views
from scatterfit.data.features.columns import JSON_OBJECT_PATH
from scatterfit.data.json_paths import add_paths
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError


def find_flattened_members(names: Iterable[str], features: FeatureSpec) -> dict[str, list[str]]:
    """Return for each object that an expression reads those of `names` that name its members.

    A member with a serving value is left out, because it has that value without its parent.
    """
    dotted_names = [name for name in names if "." in name and name not in features.default_values]
    members: dict[str, list[str]] = {}
    for parent in features.column_types if dotted_names else ():
        prefix = f"{fold_name(parent)}."
        for name in dotted_names:
            path = fold_name(name)
            if path.startswith(prefix) and _has_member(features, parent, path[len(prefix) :]):
                members.setdefault(parent, []).append(name)
    return members


def _has_member(features: FeatureSpec, name: str, path: str) -> bool:
    """A string such as `ad` is not the parent of the flat column `ad.size`."""
    type_names = [types[name].name for types in features.expression_types.values() if name in types]
    type_names.append(features.column_types[name])
    if struct_names := [kind for kind in type_names if kind.startswith("STRUCT(")]:
        field_pattern = rf'[( ]"?{re.escape(path.partition(".")[0])}[". ]'
        return any(re.search(field_pattern, kind.casefold()) for kind in struct_names)
    is_map = any(kind.startswith("MAP(") for kind in type_names)
    return is_map or f"{fold_name(name)}.{JSON_OBJECT_PATH}" in features.object_paths


def check_flattened_member(
    objects: pa.Array, name: str, member_name: str, batch: pa.RecordBatch, file_name: str
) -> None:
    """Raise `InvalidInputError` if the column `member_name` has a value where `objects` has none.

    A file's unread column is not in `batch`. The type of `objects` then shows that all are null.
    """
    if member_name in batch.schema.names:
        members = replace_views(batch.column(member_name))
        members = get_plain_values(members.filter(objects.is_null(nan_is_null=True)))
        if members.type in STRING_TYPES:
            members = members.filter(pc.not_equal(members.cast(pa.large_binary()), b""))
        is_lost = bool(members.is_null(nan_is_null=True).false_count)
    else:
        is_lost = pa.types.is_null(objects.type) or pa.types.is_floating(objects.type)
    if is_lost:
        raise _create_error(file_name, name, member_name)


def check_flattened_record(record: dict[str, Any], features: FeatureSpec, file_name: str) -> None:
    """Like `check_flattened_member`, for all objects of one record of JSON lines."""
    keys = [key for key, value in record.items() if value not in (None, "")]
    for name, member_names in find_flattened_members(keys, features).items():
        has_content: dict[str, bool] = {}
        add_paths(record, has_content)
        if not has_content.get(name):
            raise _create_error(file_name, name, member_names[0])


def _create_error(file_name: str, name: str, member_name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{file_name}: an expression reads the objects of the column {name!r}, which is null "
        f"beside the flattened column {member_name!r}; pass the nested objects in {name!r}"
    )
