"""Opens process descriptors. Some builds of Python, such as conda-forge's, lack `os.pidfd_open`."""

import ctypes
import os

_SYS_PIDFD_OPEN = 434
"""The same number on x86-64 and ARM64."""


def open_pidfd(pid: int) -> int:
    """Return a descriptor that becomes readable when the process `pid` has exited."""
    arguments = map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))
    descriptor: int = ctypes.CDLL(None, use_errno=True).syscall(*arguments)
    if descriptor < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))
    return descriptor
