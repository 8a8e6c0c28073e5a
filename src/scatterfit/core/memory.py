"""The heap's settings, and checks that an allocation fits into a function. Imports no kernel.

The platform kills a process that exceeds its memory, and every successor would repeat the task.
"""

import ctypes
import math
import mmap
import os
from contextlib import suppress
from pathlib import Path

from scatterfit.errors import MemoryLimitError

MIN_CHECKED_SIZE = 8 << 20
"""The planned memory covers smaller allocations."""
MIN_MAPPED_SIZE = 6 * 2**20
"""A worker's heap retains smaller buffers. Larger ones, such as slices, would fragment it."""
M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_ARENA_MAX = -8
"""Parameters of glibc's `mallopt`."""
MAX_RETAINED_SIZE = 512 * 2**20
CGROUP_LIMIT_PATHS = (
    Path("/sys/fs/cgroup/memory.max"),
    Path("/sys/fs/cgroup/memory/memory.limit_in_bytes"),
)


def retain_freed_memory() -> None:
    """Make `malloc` reuse one heap, instead of faulting in new pages for every batch.

    Call this before starting threads. It has no effect without glibc.
    """
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        set_option(M_ARENA_MAX, 1)
        set_option(M_MMAP_THRESHOLD, MIN_MAPPED_SIZE)
        set_option(M_TRIM_THRESHOLD, MAX_RETAINED_SIZE)


def trim_heap() -> None:
    """Return the heap's free pages to the system. This has no effect without glibc."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


def read_memory_limit() -> int:
    """Return the bytes of the machine's memory, or the container's limit if that is lower."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for path in CGROUP_LIMIT_PATHS:
        with suppress(OSError, ValueError):  # Without a limit, version 2 has the text "max".
            limits.append(int(path.read_text()))
    return min(limits)


def read_resident_size() -> int:
    return int(Path("/proc/self/statm").read_bytes().split()[1]) * mmap.PAGESIZE


def has_free_memory(size: int) -> bool:
    """Return whether `size` more bytes fit. Outside a function, they always do."""
    if size < MIN_CHECKED_SIZE or (memory_mb := _get_memory_mb()) is None:
        return True
    return read_resident_size() + size <= memory_mb << 20


def check_free_memory(size: int, subject: str, later_size: int = 0) -> None:
    """Raise `MemoryLimitError` unless `size` more bytes fit.

    The advice also covers the `later_size` bytes that `subject` may need afterwards.
    """
    if has_free_memory(size):
        return
    trim_heap()
    if has_free_memory(size):
        return
    memory_mb = _get_memory_mb() or 0
    added_mb = math.ceil((size + later_size) / 2**20)
    raise MemoryLimitError(
        f"{subject} needs up to {added_mb} MB more, which is not free in workers.memory_mb = "
        f"{memory_mb}; resume with --memory-mb {memory_mb + added_mb}",
        memory_mb + added_mb,
    )


def _get_memory_mb() -> int | None:
    text = os.environ.get("AWS_LAMBDA_FUNCTION_MEMORY_SIZE")
    return int(text) if text else None
