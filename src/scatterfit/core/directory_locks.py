"""Mutual exclusion of the processes that write to one directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path


@contextmanager
def lock_directory(path: str | os.PathLike[str]) -> Iterator[None]:
    """Hold an exclusive lock. It is released explicitly, because a fork shares the descriptor."""
    with ExitStack() as stack:
        descriptor = os.open(path, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
        yield


@contextmanager
def lock_temporary_file(path: Path) -> Iterator[None]:
    """Hold an exclusive lock on `path`, which exists only meanwhile, or after a kill."""
    while True:
        with ExitStack() as stack:
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)  # NFS needs write access.
            stack.callback(os.close, descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
            if os.fstat(descriptor).st_nlink:  # Otherwise the previous holder has deleted it.
                stack.callback(path.unlink, missing_ok=True)
                yield
                return
