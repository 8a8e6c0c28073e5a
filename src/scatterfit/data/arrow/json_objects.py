"""Reads parsed JSON records as the decoder of JSON lines reads their text: each one alone."""

import json
from collections.abc import Mapping
from typing import Any

import numpy as np


def select_member(value: Any, path: str | None, is_list: bool) -> Any:
    """Return the member `path` of `value`, or without a path `value`, with objects as JSON text.

    The member of an array of objects is a list. That of `[]` is a list only if `is_list`.
    """
    if isinstance(value, list) and value and all(isinstance(item, tuple) for item in value):
        value = {item[0]: item[-1] for item in value}  # pandas has lists of pairs for maps.
    if isinstance(value, list | tuple | np.ndarray):
        members = [select_member(item, path, is_list=False) for item in value]
        return members if members or is_list or path is None else None
    if not isinstance(value, Mapping):
        return value if path is None else None
    if path is None:
        return json.dumps(value, ensure_ascii=False, separators=(",", ":"), default=_convert_value)
    key, dot, rest = path.partition(".")
    if dot and value.get(path) is None:
        return select_member(value.get(key), rest, is_list)
    return select_member(value.get(path), None, is_list)


def _convert_value(value: Any) -> Any:
    if isinstance(value, Mapping):
        return dict(value)
    return value.tolist() if isinstance(value, np.ndarray | np.generic) else str(value)
