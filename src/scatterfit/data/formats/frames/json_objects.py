"""Reads parsed JSON records as the decoder of JSON lines reads their text: each one alone."""

import json
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np

from scatterfit.data.json_paths import list_paths
from scatterfit.data.schema import fold_name


def select_members(
    values: Collection[Any], path: str | None, is_list: bool, known_keys: Collection[str]
) -> list[Any]:
    """Return each value's member. Letter case is ignored if no value has it exactly.

    It is not if `known_keys`, those of training, have another spelling, which was no member there.
    """
    members = [_select_member(value, path, is_list, str) for value in values]
    other_keys = (fold_name(key) for key in known_keys if key != path)
    if has_value(members) or fold_name(path or "") in other_keys:
        return members
    return [_select_member(value, path, is_list, fold_name) for value in values]


def list_object_keys(values: Collection[Any]) -> list[set[str]]:
    """Return the dotted keys of each distinct value. A request repeats one for its candidates."""
    objects = {id(value): value for value in values if isinstance(value, Mapping | list | tuple)}
    try:
        texts = {_select_member({"": value}, None, False, str) for value in objects.values()}
    except (TypeError, ValueError):  # Members that the job does not read may be any object.
        return []
    return [set(list_paths(json.loads(text)[""])) for text in texts]


def find_replacing_keys(paths: list[set[str]], path: str, known_keys: Collection[str]) -> list[str]:
    """Return the keys outside `known_keys` that may replace `path`, if none of `paths` has it.

    Such a key is in the object that lacks the rest of `path`, or has its last component.
    """
    if any(path in keys for keys in paths):
        return []
    new_keys = {
        key
        for keys in paths
        for key in keys.difference(known_keys)
        if _find_parent(key, keys) == _find_parent(path, keys)
        or key.rpartition(".")[2] == path.rpartition(".")[2]
    }
    return sorted(new_keys)


def _find_parent(path: str, keys: Collection[str]) -> str:
    """Return the longest of `keys` that contains the member `path`, or an empty string."""
    parent = path.rpartition(".")[0]
    return parent if not parent or parent in keys else _find_parent(parent, keys)


def has_value(member: Any) -> bool:
    """Return whether `member` is or contains something other than None."""
    return any(map(has_value, member)) if isinstance(member, list) else member is not None


def _select_member(
    value: Any, path: str | None, is_list: bool, normalize_key: Callable[[str], str]
) -> Any:
    """Return the member `path` of `value`, or without a path `value`, with objects as JSON text.

    The member of an array of objects is a list. That of `[]` is a list only if `is_list`.
    """
    if isinstance(value, list) and value and all(isinstance(item, tuple) for item in value):
        value = {item[0]: item[-1] for item in value}  # pandas has lists of pairs for maps.
    if isinstance(value, list | tuple | np.ndarray):
        members = [_select_member(item, path, False, normalize_key) for item in value]
        return members if members or is_list or path is None else None
    if not isinstance(value, Mapping):
        return value if path is None else None
    if path is None:
        return json.dumps(value, ensure_ascii=False, separators=(",", ":"), default=_convert_value)
    key, dot, rest = path.partition(".")
    member = _get_member(value, path, normalize_key)
    if dot and member is None:
        return _select_member(_get_member(value, key, normalize_key), rest, is_list, normalize_key)
    return _select_member(member, None, is_list, normalize_key)


def _get_member(value: Mapping[Any, Any], name: str, normalize_key: Callable[[str], str]) -> Any:
    """A key such as `1` or `True` has the name that `json.dumps` gives it."""
    if name in value:
        return value[name]
    name = normalize_key(name)
    for key, member in value.items():
        text = json.dumps(key) if key is None or isinstance(key, bool) else str(key)
        if normalize_key(text) == name:
            return member
    return None


def _convert_value(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    return value.tolist() if isinstance(value, np.ndarray | np.generic) else str(value)
