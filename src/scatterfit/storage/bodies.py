"""The memory of response bodies. Faulting in new pages takes longer than receiving their bytes."""

import ctypes
import mmap
import weakref
from collections import deque
from contextlib import suppress

from scatterfit.core.memory import MIN_MAPPED_SIZE
from scatterfit.kernels.pages import map_pages

HUGE_PAGE_SIZE = 2 * 2**20
MAX_REUSED_SIZE = 32 * 2**20

_idle_mappings = deque[mmap.mmap](maxlen=1)
"""One suffices, because a sequential read releases a block just before it requests another."""


def allocate_body(size: int) -> memoryview:
    """Return `size` writable bytes of any value, which may be reused once no view remains."""
    if size < MIN_MAPPED_SIZE:
        return memoryview(bytearray(size))
    if size > MAX_REUSED_SIZE:
        return memoryview(map_pages(size))
    memory = None
    with suppress(IndexError):
        memory = _idle_mappings.pop()
    if memory is None or not size <= len(memory) < size + 2 * HUGE_PAGE_SIZE:
        memory = map_pages(size + -size % HUGE_PAGE_SIZE)
    owner = (ctypes.c_ubyte * len(memory)).from_buffer(memory)
    weakref.finalize(owner, _idle_mappings.append, memory).atexit = False
    return memoryview(owner).cast("B")[:size]
