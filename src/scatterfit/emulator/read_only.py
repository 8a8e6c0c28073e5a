"""Serves a directory that cannot be written, such as a mounted backup."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_BUCKET_PATTERN = "store/buckets/*"
_BILL_PATTERNS = ("store/usage/*/*", "functions/invocations.jsonl")


@contextmanager
def open_writable_directory(directory: Path) -> Iterator[Path]:
    """Yield `directory`, or if it is read-only, a temporary one with links to its buckets.

    An emulator writes its lock, socket and counters. The links need no lock on `directory`,
    because no object can be written through them.
    """
    buckets = [] if os.access(directory, os.W_OK) else list(directory.glob(_BUCKET_PATTERN))
    if not buckets or any(os.access(path, os.W_OK) for path in buckets):
        yield directory
        return
    bill_paths = [path for pattern in _BILL_PATTERNS for path in directory.glob(pattern)]
    with tempfile.TemporaryDirectory(prefix="scatterfit-", ignore_cleanup_errors=True) as name:
        for source in buckets + bill_paths:
            target = name / source.relative_to(directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            if source in buckets:
                target.symlink_to(source.absolute())
            else:
                shutil.copyfile(source, target)
        yield Path(name)
