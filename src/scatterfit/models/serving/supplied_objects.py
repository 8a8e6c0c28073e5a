"""Refuses Python objects that have only a part of a lookup's columns.

Other absent keys of a dict are missing values. Here, they would silently replace a table's values.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup
from scatterfit.data.formats.frames.object_columns import TABLE_NAME
from scatterfit.data.schema import fold_name, format_names, is_optional, list_lookup_columns
from scatterfit.errors import InvalidInputError


def check_supplied_objects(
    source: Any, config: DataConfig, table_names: Collection[str], has_label: bool
) -> None:
    """`source` is a list of dicts, a mapping of columns or a pandas frame.

    Rows that name a lookup need each of its columns if it has a table, and otherwise any of them.
    """
    rows = source if isinstance(source, list | tuple) else [source]
    keys = dict.fromkeys(key for row in rows if hasattr(row, "keys") for key in row)
    for name, column_names in list_lookup_columns(config, has_label).items():
        own_keys = [key for key in keys if find_lookup(config, str(key)) == name]
        present_names = {fold_name(key).split(".")[1] for key in own_keys if "." in key}
        parents = [row[key] for key in own_keys if "." not in key for row in rows if key in row]
        members = {fold_name(str(key)) for parent in parents for key in _list_members(parent)}
        read_names = {column: fold_name(column).partition(".")[0] for column in column_names}
        if not members and (parents or present_names.isdisjoint(read_names.values())):
            continue  # A null struct is an unknown key, and an unread flat column is ignored.
        absent_names = [
            f"{name}.{column}"
            for column, member in read_names.items()
            if member not in present_names | members
        ]
        required_names = [
            absent_name
            for absent_name in absent_names
            if absent_name not in config.serving_values and not is_optional(absent_name, config)
        ]
        if required_names and (name in table_names or len(absent_names) == len(read_names)):
            raise InvalidInputError(
                f"{TABLE_NAME}: the rows have {own_keys[0]!r}, so they supply the lookup {name!r} "
                f"instead of a table, but they lack {format_names(required_names)}. Add those, "
                f"with None for a missing value, or remove {format_names(own_keys)}"
            )


def _list_members(column: Any) -> Iterable[Any]:
    """Return the keys of a dict, or of all dicts in a column of Python objects."""
    if isinstance(column, Mapping):
        return column
    if isinstance(column, Sequence) or getattr(column, "dtype", None) == "O":
        return {key for value in column if isinstance(value, Mapping) for key in value}
    return ()
