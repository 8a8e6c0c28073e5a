"""Anonymous memory for large arrays. Imports neither NumPy nor a kernel."""

import ctypes
import mmap
import threading
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import NamedTuple

from scatterfit.core.grid import split_evenly

FAULT_THREAD_COUNT = 4
"""Threads take page faults in parallel."""
MIN_RESERVED_SIZE = 16 * 2**20


class _Reservation(NamedTuple):
    sizes: range
    memory: mmap.mmap
    writes: list[Future[None]]


_reservations: list[_Reservation] = []
"""At most one."""
_lock = threading.Lock()


def map_pages(size: int) -> mmap.mmap:
    """Return at least `size` bytes of zeros, on huge pages where available. Thread-safe."""
    if (reserved_memory := _take_reserved_pages(size)) is not None:
        return reserved_memory
    memory = mmap.mmap(-1, max(1, size), flags=mmap.MAP_PRIVATE)
    with suppress(AttributeError, OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def reserve_pages(min_size: int, max_size: int) -> None:
    """Fault in `min_size` bytes in the background, for the next `map_pages` within these sizes."""
    release_reserved_pages()
    if min_size < MIN_RESERVED_SIZE:
        return
    memory = map_pages(max_size)

    def write_zeros(part: range) -> None:
        ctypes.memset((ctypes.c_char * len(part)).from_buffer(memory, part.start), 0, len(part))

    executor = ThreadPoolExecutor(FAULT_THREAD_COUNT)
    writes = [executor.submit(write_zeros, p) for p in split_evenly(min_size, FAULT_THREAD_COUNT)]
    executor.shutdown(wait=False)
    _reservations[:] = [_Reservation(range(min_size, max_size + 1), memory, writes)]


def release_reserved_pages() -> None:
    """Wait for the background writes, which would otherwise keep their memory in use."""
    _take_reserved_pages(None)


def _take_reserved_pages(size: int | None) -> mmap.mmap | None:
    """Remove the reservation if it fits `size`, or if `size` is None, and wait for its writes."""
    with _lock:
        if not _reservations or (size is not None and size not in _reservations[0].sizes):
            return None
        reservation = _reservations.pop()
    wait(reservation.writes)
    return reservation.memory
