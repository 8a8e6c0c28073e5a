"""Clears the times in the objects of rows to score that no expression can read.

JSON has a time as a string. A typed time cannot become that string, whose notation is unknown.
"""

from collections.abc import Collection, Sequence
from typing import Any

import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from scatterfit.config.features import InputType
from scatterfit.config.sql.program import Step
from scatterfit.config.sql.subscripts import ReadPath, Selection, list_read_paths
from scatterfit.data.arrow.lists import flatten_lists, is_list_type
from scatterfit.data.arrow.maps import is_map_type
from scatterfit.data.expressions.queries import parse_type


def clear_unread_times(
    array: pa.Array, name: str, input_type: InputType, steps: Sequence[Step]
) -> pa.Array:
    """Return the column `name` with null for each time that `steps` take as a string and ignore."""
    if not (input_type.name.startswith("STRUCT") and _has_times(array.type)):
        return array
    paths = {
        path
        for step in steps
        for index, column_name in enumerate(step.expression.column_names)
        if column_name == name and step.derived_names[index] is None
        for path in list_read_paths(step.expression.sql, index)
    }
    return _clear_times(array, parse_type(input_type.name), paths)


def _has_times(kind: pa.DataType) -> bool:
    children = (kind.field(index).type for index in range(kind.num_fields))
    return pa.types.is_temporal(kind) or any(map(_has_times, children))


def _clear_times(array: pa.Array, target: DuckDBPyType, paths: Collection[ReadPath]) -> pa.Array:
    """`paths` are the reads of `array` and of its parts."""
    if () in paths or not _has_times(array.type) or is_map_type(array.type):
        return array
    if target.id == "varchar" and not paths:
        return pa.nulls(len(array))
    paths = [path for path in paths if path[0] is not Selection.SHAPE]
    mask = array.is_null() if array.null_count else None
    children: dict[str, Any] = dict(target.children) if target.id in ("list", "struct") else {}
    if target.id == "list" and is_list_type(array.type):
        offsets, elements = flatten_lists(array)
        elements = _clear_times(elements, children["child"], [p[1:] for p in paths])
        return pa.LargeListArray.from_arrays(offsets, elements, mask=mask)
    has_literal_keys = all(isinstance(path[0], str) for path in paths)
    if not (target.id == "struct" and pa.types.is_struct(array.type) and has_literal_keys):
        return array
    targets = {name.casefold(): kind for name, kind in children.items()}
    names = [field.name for field in array.type]
    members = [
        _clear_times(member, targets[key], [path[1:] for path in paths if path[0] == key])
        if (key := name.casefold()) in targets
        else member
        for name, member in zip(names, array.flatten(), strict=True)
    ]
    return pa.StructArray.from_arrays(members, names, mask=mask)
