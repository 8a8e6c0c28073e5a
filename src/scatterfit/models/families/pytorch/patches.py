"""Finds the functions of PyTorch that a builder has replaced, and its global hooks."""

import site
from collections.abc import Mapping
from typing import Any

import torch
from torch import nn

Patches = dict[tuple[int, Any], Any]
"""By index in `_OWNERS` and attribute name or key."""

_ABSENT = object()
_OWNERS: list[Any] = [
    *(torch, torch.Tensor, nn, nn.functional, nn.init),
    *(value for value in vars(nn).values() if isinstance(value, type)),
    *(
        value
        for name, value in vars(nn.modules.module).items()
        if name.startswith("_global_") and isinstance(value, dict)
    ),
]


class PatchRegistry:
    """Knows the original of whatever a builder has replaced. Callers hold the settings lock."""

    def __init__(self) -> None:
        self._originals: Patches = {}
        self._snapshots: list[dict[Any, Any]] = []

    def set_recording(self, is_recording: bool) -> None:
        """While it is recording, `read_patches` also finds new patches."""
        self._snapshots = [dict(_get_items(owner)) for owner in _OWNERS] if is_recording else []

    def read_patches(self) -> Patches:
        for index, snapshot in enumerate(self._snapshots):
            for name, value in list(_get_items(_OWNERS[index]).items()):
                original = snapshot.get(name, _ABSENT)
                if value is not original and _is_patch(_OWNERS[index], name, original, value):
                    self._originals.setdefault((index, name), original)
        values = {key: _get_items(_OWNERS[key[0]]).get(key[1], _ABSENT) for key in self._originals}
        return {key: value for key, value in values.items() if value is not self._originals[key]}

    def write_patches(self, patches: Patches) -> None:
        """Apply `patches`, and undo all others."""
        for (index, name), value in (self._originals | patches).items():
            owner = _OWNERS[index]
            if _get_items(owner).get(name, _ABSENT) is value:
                continue
            if not isinstance(owner, dict):
                delattr(owner, name) if value is _ABSENT else setattr(owner, name, value)
            elif value is _ABSENT:
                del owner[name]
            else:
                owner[name] = value


def _get_items(owner: Any) -> Mapping[Any, Any]:
    return owner if isinstance(owner, dict) else vars(owner)


def _is_patch(owner: Any, name: Any, original: Any, value: Any) -> bool:
    """A new name replaces nothing. A library is imported only once, so its patches must stay."""
    is_override = any(hasattr(base, name) for base in getattr(owner, "__bases__", ()))
    if original is _ABSENT and not (isinstance(owner, dict) or is_override):
        return False
    path = getattr(getattr(value, "__code__", None), "co_filename", "")
    is_installed = path.startswith((*site.getsitepackages(), site.getusersitepackages()))
    return not is_installed or path.startswith(f"{torch.__path__[0]}/")
