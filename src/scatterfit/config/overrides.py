"""Values that replace keys of a job before it is validated."""

import tomllib
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from scatterfit.errors import InvalidJobError

Overrides = Mapping[str, Any]
"""The value for each dotted TOML key, such as `{"training.round_count": 8}`."""


def parse_override(text: str) -> tuple[str, Any]:
    """Return the key and the value of `table.key=value`. A value that is not TOML is a string."""
    key, separator, value = map(str.strip, text.partition("="))
    if not separator:
        raise InvalidJobError(f"--set {text}: expected table.key=value")
    with suppress(ValueError, RecursionError):
        # As a table's only key, the value cannot be followed by a comment or by another line.
        (parsed,) = tomllib.loads(f"table = {{ value = {value} }}")["table"].values()
        return key, parsed
    return key, value


def apply_overrides(tables: dict[str, Any], overrides: Overrides) -> None:
    """Set each key in `tables`, and create the tables that are missing."""
    for key, value in overrides.items():
        *table_names, name = _split_key(key)
        table = tables
        for table_name in table_names:
            if table.get(table_name) is None:
                table[table_name] = {}
            table = table[table_name]
            if not isinstance(table, dict):
                raise InvalidJobError(f"cannot override `{key}`: `{table_name}` is not a table")
        table[name] = value


def _split_key(key: str) -> list[str]:
    names = []
    try:
        table = tomllib.loads(f"{key} = 0")
        while isinstance(table, dict):
            ((name, table),) = table.items()
            names.append(name)
    except ValueError:
        raise InvalidJobError(f"cannot override `{key}`: expected a key like table.key") from None
    return names
