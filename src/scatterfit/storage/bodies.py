"""The memory of response bodies. Faulting in new pages takes longer than receiving their bytes."""

import ctypes
import mmap
import weakref
from contextlib import suppress

from scatterfit.core.memory import MIN_MAPPED_SIZE
from scatterfit.kernels.pages import map_pages

HUGE_PAGE_SIZE = 2 * 2**20
MAX_REUSED_SIZE = 32 * 2**20


class BodyPool:
    """Keeps the latest released mapping, and earlier ones up to `max_idle_size` bytes in all.

    One suffices for a sequential read, which releases a block just before it requests another.
    A read that runs far ahead releases its blocks faster than the link refills them.
    """

    def __init__(self) -> None:
        self.max_idle_size = 0
        self._idle: list[mmap.mmap] = []

    def allocate_body(self, size: int) -> memoryview:
        """Return `size` writable bytes of any value, which may be reused once no view remains."""
        if size < MIN_MAPPED_SIZE:
            return memoryview(bytearray(size))
        if size > MAX_REUSED_SIZE:
            return memoryview(map_pages(size))
        memory = self._take_mapping(size) or map_pages(size + -size % HUGE_PAGE_SIZE)
        owner = (ctypes.c_ubyte * len(memory)).from_buffer(memory)
        weakref.finalize(owner, self._add_mapping, memory).atexit = False
        return memoryview(owner).cast("B")[:size]

    def release_memory(self) -> None:
        self.max_idle_size = 0
        self._idle.clear()

    def _take_mapping(self, size: int) -> mmap.mmap | None:
        for memory in sorted(self._idle, key=len):
            if size <= len(memory) < size + 2 * HUGE_PAGE_SIZE:
                with suppress(ValueError):  # Another thread has removed it.
                    self._idle.remove(memory)
                    return memory
        return None

    def _add_mapping(self, memory: mmap.mmap) -> None:
        """The garbage collector may call this in any thread at any time, so it takes no lock."""
        self._idle.append(memory)
        while len(self._idle) > 1 and sum(map(len, self._idle)) > self.max_idle_size:
            del self._idle[:1]


BODY_POOL = BodyPool()
