"""The JSON text of Python objects, and their keys."""

import json
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from scatterfit.data.formats.frames.members import is_pair_list
from scatterfit.data.json_paths import list_paths


def format_objects(value: Any) -> Any:
    """Return `value` with JSON text for its objects, as the decoder of JSON lines reads them."""
    value = dict(value) if is_pair_list(value) else value
    if isinstance(value, list | tuple | np.ndarray):
        return list(map(format_objects, value))
    if not isinstance(value, Mapping):
        return value
    return json.dumps(value, ensure_ascii=False, separators=(",", ":"), default=_convert_value)


def list_object_keys(values: Collection[Any]) -> list[set[str]]:
    """Return the dotted keys of each distinct value. A request repeats one for its candidates."""
    objects = {id(value): value for value in values if isinstance(value, Mapping | list | tuple)}
    try:
        texts = {format_objects({"": value}) for value in objects.values()}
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


def _convert_value(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    return value.tolist() if isinstance(value, np.ndarray | np.generic) else str(value)
