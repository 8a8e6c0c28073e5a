"""The dotted paths of the members of parsed JSON."""

from collections.abc import Collection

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
