"""Reads a local path that a user has written."""

import os
from pathlib import Path


def expand_local_path(path: str | os.PathLike[str]) -> Path:
    """Replace a leading `~` or `~USER` as a shell does: that of an unknown user stays literal."""
    return Path(os.path.expanduser(path))  # noqa: PTH111 (`Path.expanduser` raises for that user)
