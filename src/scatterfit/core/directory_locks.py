"""Mutual exclusion of the processes that write to one directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager


@contextmanager
def lock_directory(path: str | os.PathLike[str]) -> Iterator[None]:
    """Hold an exclusive lock. It is released explicitly, because a fork shares the descriptor."""
    with ExitStack() as stack:
        descriptor = os.open(path, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
        yield
