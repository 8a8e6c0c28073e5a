"""The JSON text of Python objects, and their keys."""

import json
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from scatterfit.data.formats.frames.members import is_map_entry, is_pair_list
from scatterfit.data.json_paths import list_paths


def format_objects(value: Any) -> Any:
    """Return `value` with JSON text for its objects, as the decoder of JSON lines reads them."""
    value = value.tolist() if np.ma.isMaskedArray(value) else value
    value = dict(value) if is_pair_list(value) else value
    if isinstance(value, list | tuple | np.ndarray):
        return list(map(format_objects, value))
    if not isinstance(value, Mapping):
        return value
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), default=_convert_value)


def convert_map_entries(value: Any) -> Any:
    """Return a dict for the list of entries that Polars has for a map, and for an empty list.

    With further entries inside, which may be a map or an array in JSON, it stays a list.
    """
    if not (isinstance(value, list) and all(map(is_map_entry, value))):
        return value
    members = {entry["key"]: entry["value"] for entry in value}
    return value if any(map(_has_entries, members.values())) else members


def _has_entries(value: Any) -> bool:
    if isinstance(value, Mapping):
        return any(map(_has_entries, value.values()))
    return isinstance(value, list) and any(is_map_entry(v) or _has_entries(v) for v in value)


def convert_pair_lists(
    value: Any,
    fields: Mapping[str, Any] | str,
    may_be_array: bool,
    parent_suffixes: tuple[str, ...],
    path: str,
    is_parent: bool = False,
) -> Any:
    """Return `value` with a dict for each map that pandas has as a list of pairs.

    If such a list `may_be_array`, it is a map only where `fields`, an `ObjectFields`, has members,
    or if it `is_parent`, as a member is whose `path` ends with one of `parent_suffixes`.
    """
    members = fields if isinstance(fields, Mapping) else {}
    is_map = (members or is_parent or not may_be_array) and is_pair_list(value)
    value = dict(value) if is_map and all(np.isscalar(key) for key, _ in value) else value
    if isinstance(value, Mapping):
        return {
            key: convert_pair_lists(
                member,
                members.get(key, {}),
                may_be_array,
                parent_suffixes,
                member_path := f"{path}.{key}",
                member_path.endswith(parent_suffixes),
            )
            for key, member in value.items()
        }
    value = value.tolist() if isinstance(value, np.ndarray) else value
    if isinstance(value, list):
        return [
            convert_pair_lists(item, fields, may_be_array, parent_suffixes, path) for item in value
        ]
    return value


def list_object_keys(values: Collection[Any]) -> list[set[str]]:
    """Return the dotted keys of each distinct value. A request repeats one for its candidates."""
    objects = {id(value): value for value in values if isinstance(value, Mapping | list | tuple)}
    try:
        texts = {format_objects({"": value}) for value in objects.values()}
    except (TypeError, ValueError, RecursionError):  # An unread member may be any object.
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


def _convert_value(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    return value.tolist() if isinstance(value, np.ndarray | np.generic) else str(value)
