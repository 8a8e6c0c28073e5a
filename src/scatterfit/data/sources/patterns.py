"""Matches and orders keys, with the same rules on disk and in a bucket."""

import re
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

_WILDCARD = re.compile(r"[*?\[]")
_NUMBER = re.compile(r"0*([0-9]+)")


def get_listing_prefix(key_pattern: str) -> str:
    """Return the prefix, empty or ending in "/", of all keys that `key_pattern` can select."""
    literal = _WILDCARD.split(key_pattern, maxsplit=1)[0]
    return literal[: literal.rfind("/") + 1]


def has_wildcard(pattern: str) -> bool:
    return bool(_WILDCARD.search(pattern))


def select_keys(key_pattern: str, keys: Iterable[str]) -> list[str]:
    """Return the keys for which `match_key` is true, in natural order."""
    return sorted({key for key in keys if match_key(key_pattern, key)}, key=get_natural_sort_key)


def match_key(key_pattern: str, key: str) -> bool:
    """Return whether `key` matches `key_pattern` or is under a match.

    `*`, `?` and `[...]` match within one path component, and `**` matches any number of
    components. A hidden component is selected only by a pattern with the same first character.
    """
    patterns = key_pattern.rstrip("/").split("/") if key_pattern else []
    rest = None if key.endswith("/") else strip_directory(patterns, key.split("/"))
    return rest is not None and rest.count("**") == len(rest)


def strip_directory(
    patterns: Sequence[str], components: Sequence[str], is_hidden_skipped: bool = True
) -> list[str] | None:
    """Return the shortest rest of `patterns` for the paths under `components`, if there is one."""
    if not (patterns and components):
        return None if is_hidden_skipped and any(map(is_hidden, components)) else list(patterns)
    pattern = patterns[0]
    component = components[0]
    rest = strip_directory(patterns[1:], components, is_hidden_skipped) if pattern == "**" else None
    if rest == [] or (is_hidden_skipped and is_hidden(component) and pattern[:1] != component[0]):
        return rest
    if pattern == "**":
        other = strip_directory(patterns, components[1:], is_hidden_skipped)
        return other if rest is None or (other is not None and len(other) < len(rest)) else rest
    if component == pattern or fnmatchcase(component, pattern):
        return strip_directory(patterns[1:], components[1:], is_hidden_skipped)
    return None


def is_hidden(component: str) -> bool:
    """Follow Spark: `_SUCCESS` is a marker, but `_date=1` is a partition directory."""
    return component.startswith(".") or (component.startswith("_") and "=" not in component)


def get_natural_sort_key(key: str) -> tuple[str, str]:
    """Order by component, and numbers by value. One string compares far faster than lists."""
    parts = _NUMBER.split(key.replace("/", "\0"))
    parts[1::2] = [f"\1{chr(len(digits))}{digits}" for digits in parts[1::2]]
    return "".join(parts), key
