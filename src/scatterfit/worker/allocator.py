"""Process-wide memory settings of a worker. `journal/worker-memory.md` has the measurements."""

import ctypes
import gc
import threading
import time

from scatterfit.core.memory import MIN_MAPPED_SIZE, trim_heap

M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_ARENA_MAX = -8
"""Parameters of glibc's `mallopt`."""
MAX_RETAINED_SIZE = 512 * 2**20
THREAD_NAME_PREFIX = "invocation"
THREAD_TIMEOUT_SECONDS = 5.0


def retain_freed_memory() -> None:
    """Make `malloc` reuse one heap, instead of faulting in new pages for every batch.

    Call this before starting threads. It has no effect without glibc.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(M_ARENA_MAX, 1)
        set_option(M_MMAP_THRESHOLD, MIN_MAPPED_SIZE)
        set_option(M_TRIM_THRESHOLD, MAX_RETAINED_SIZE)


def release_previous_invocation() -> None:
    """Free the replica, the sockets and the heap pages that a warm process still holds.

    A thread that was frozen in an abandoned merge refers to the replica, as do reference cycles.
    """
    deadline = time.monotonic() + THREAD_TIMEOUT_SECONDS
    for thread in threading.enumerate():
        if thread.name.startswith(THREAD_NAME_PREFIX):
            thread.join(max(0.0, deadline - time.monotonic()))
    gc.collect()
    trim_heap()
