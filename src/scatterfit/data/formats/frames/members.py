"""Selects a nested column from Python objects. No row affects the member of another one."""

import json
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from scatterfit.data.schema import fold_name

ABSENT = object()
"""The member of a key that an object lacks."""

_ENTRY_KEYS = ("key", "value")


@dataclass
class MemberSelector:
    """Selects one column, and records what the caller needs to tell whether its key is valid."""

    default: str | None
    """The member of an object that lacks the key, and of a scalar."""
    map_paths: Collection[str]
    """The suffixes of the column's name that start with a key of a map, whose case matters."""
    is_json: bool
    """Whether training read JSON, in which a list of entries is no map."""
    ignores_case: bool = True
    ends_with_map_key: bool = False
    """Whether the rest of the name is one key at the first map."""
    parent_paths: Collection[str] = ()
    """With `default`, the result of `list_parent_paths`."""
    has_key: bool = False
    """Whether any object had the key, even with None."""
    has_value: bool = False
    lacking_object: Mapping[Any, Any] | None = None
    """An object that has other keys, but not this one."""
    sibling_keys: set[tuple[str, Any]] = field(default_factory=set)
    """The keys of all such objects, each after the rest of the path that its object lacks."""
    scalar_parent: Any = None
    """A value that is neither missing nor an object. Unparsed JSON takes precedence."""

    def select_member(self, value: Any, path: str, is_list: bool = False) -> Any:
        """Return the member `path` of `value`, which is None if a parent is missing.

        The member of an array of objects is a list. That of `[]` is a list only if `is_list`.
        """
        member = self._find_member(value, path, is_list)
        return self.default if member is ABSENT else member

    def _find_member(self, value: Any, path: str, is_list: bool) -> Any:
        """Like `select_member`, with `ABSENT` for a value that needs `default`."""
        is_parent = self.default is None or path in self.parent_paths
        if isinstance(value, list | tuple | np.ndarray):
            items = value.tolist() if isinstance(value, np.ndarray) else value
            if (value := self._convert_entries(items, path)) is None:
                members = [self._find_member(item, path, False) for item in items]
                if not is_parent and all(member is ABSENT for member in members):
                    return ABSENT
                members = [self.default if member is ABSENT else member for member in members]
                return members if members or is_list else None
        if isinstance(value, dict | Mapping):
            return self._select_from_object(value, path, is_list)
        if not is_parent:
            return ABSENT
        if is_missing(value):
            return None
        is_blank = isinstance(value, str | bytes) and not value
        if not is_blank and (self.scalar_parent is None or is_json_text(value)):
            self.scalar_parent = value
        return ABSENT

    def _select_from_object(self, value: Mapping[Any, Any], path: str, is_list: bool) -> Any:
        """A key that contains dots takes precedence over the path that it spells."""
        is_map = path in self.map_paths
        ignores_case = self.ignores_case and not is_map
        member = get_member(value, path, ignores_case)
        self.has_key |= member is not ABSENT
        if member is not ABSENT and (member is not None or self.default is not None):
            self.has_value = self.has_value or _has_value(member)
            return member
        key = "" if is_map and self.ends_with_map_key else path
        while key := key.rpartition(".")[0]:
            parent = get_member(value, key, ignores_case)
            if parent is not ABSENT and not (is_map and np.isscalar(parent)):
                nested = self._find_member(parent, path[len(key) + 1 :], is_list)
                if nested is not ABSENT or self.default is None:
                    return nested
        if member is ABSENT and value and not is_map:
            self.lacking_object = value
            self.sibling_keys.update((path, sibling) for sibling in value)
        return ABSENT

    def _convert_entries(self, items: Any, path: str) -> dict[Any, Any] | None:
        """Return the map of the pairs that pandas has for it, or of the entries of Polars."""
        if is_pair_list(items):
            return dict(items)
        if self.is_json or path.lower() in _ENTRY_KEYS or not (items or path in self.map_paths):
            return None
        if not all(map(is_map_entry, items)):
            return None
        entries = {_format_key(item["key"]): item["value"] for item in items}
        has_objects = any(isinstance(value, Mapping | list) for value in entries.values())
        return None if has_objects and path.lower().startswith("value.") else entries


def get_member(value: Mapping[Any, Any], name: str, ignores_case: bool) -> Any:
    """Return the member `name` or `ABSENT`. An exact key takes precedence."""
    if name in value:
        return value[name]
    normalize_key = fold_name if ignores_case else str
    name = normalize_key(name)
    for key, member in value.items():
        if normalize_key(_format_key(key)) == name:
            return member
    return ABSENT


def _format_key(key: Any) -> str:
    """A key such as `1` or `True` has the name that `json.dumps` gives it."""
    if isinstance(key, bytes):
        return key.decode(errors="replace")
    return json.dumps(key) if key is None or isinstance(key, bool) else str(key)


def is_map_entry(value: Any) -> bool:
    """Return whether `value` is an element of the list that Polars has for a map."""
    return isinstance(value, Mapping) and value.keys() == {*_ENTRY_KEYS}


def is_pair_list(value: Any) -> bool:
    """Return whether `value` is what pandas has for a map with entries."""
    is_filled = isinstance(value, list) and bool(value)
    return is_filled and all(isinstance(pair, tuple) and len(pair) == 2 for pair in value)


def is_missing(value: Any, is_nan_null: bool = True) -> bool:
    """Return whether `value` is None, or another notation of it in pandas or NumPy."""
    is_nan = is_nan_null and isinstance(value, float | np.floating) and value != value
    return bool(value is None or is_nan or type(value).__name__ in ("NAType", "NaTType"))


def replace_flattened_parent(parent: Any, members: Iterable[Any]) -> Any:
    """Return an empty object for a missing `parent` if one of its flat `members` has a value."""
    values = (member for member in members if not isinstance(member, str | bytes) or member)
    return {} if is_missing(parent) and not all(map(is_missing, values)) else parent


def is_json_text(value: Any) -> bool:
    """Return whether `value` is text that starts like a JSON object or array."""
    return isinstance(value, str | bytes) and value.lstrip()[:1] in ("{", "[", b"{", b"[")


def _has_value(member: Any) -> bool:
    return any(map(_has_value, member)) if isinstance(member, list) else member is not None
