"""The dotted paths of the members of parsed JSON."""

from collections.abc import Collection, Mapping
from typing import Any

from scatterfit.data.schema import format_names
from scatterfit.errors import InvalidInputError

MAX_KEY_COUNT = 256
ANY_KEY = "\0"
"""Stands for more than `MAX_KEY_COUNT` keys."""


def is_map(keys: Collection[str]) -> bool:
    """Return whether objects have so many `keys` that a new one means nothing."""
    return ANY_KEY in keys or len(keys) > MAX_KEY_COUNT


def list_paths(value: object) -> list[str]:
    """Return the dotted path of each member of a parsed JSON value."""
    has_content: dict[str, bool] = {}
    add_paths(value, has_content)
    return list(has_content)


def add_paths(row: object, has_content: dict[str, bool]) -> None:
    """Record each dotted path of `row`, and whether its value has ever been other than empty."""
    pending = [("", row)]
    for prefix, value in pending:
        if isinstance(value, list):
            pending += ((prefix, item) for item in value)
        elif isinstance(value, dict):
            for key, member in value.items():
                path = prefix + key
                is_filled = any(member) if isinstance(member, list) else bool(member)
                has_content[path] = has_content.get(path, False) or is_filled
                pending.append((f"{path}.", member))


def split_sibling_keys(values: Collection[Any], path: str) -> tuple[set[str], set[str]]:
    """Return the dotted keys of the objects on `path` that lack its next key, and of the others."""
    lacking: set[str] = set()
    having: set[str] = set()
    prefix = ""
    for key in path.split("."):
        items = (item for v in values for item in (v if isinstance(v, list) else (v,)))
        objects = [item for item in items if isinstance(item, dict | Mapping)]
        for keys in set(map(tuple, objects)):
            (having if key in keys else lacking).update(f"{prefix}{other}" for other in keys)
        values = [item.get(key) for item in objects]
        prefix += f"{key}."
    return lacking, having


def check_renamed_key(source_name: str, name: str, new_keys: Collection[str]) -> None:
    """Refuse rows to score that have any of `new_keys` instead of the nested column `name`."""
    if new_keys:
        raise InvalidInputError(
            f"{source_name}: no column is named {name!r} in rows whose parent has the keys "
            f"{format_names(sorted(new_keys))}, which the training rows lack. If it was "
            "not renamed, pass it as null in such a row, or train with it in data.optional_columns"
        )
