"""Memory that every round needs again. Faulting in new pages takes longer than filling them."""

import mmap
import weakref
from contextlib import suppress

import numpy as np

from scatterfit.kernels.arrays import Bytes
from scatterfit.kernels.pages import map_pages


class PagePool:
    """Thread-safe. Retains as many mappings as were in use at one time."""

    def __init__(self) -> None:
        self._idle: list[mmap.mmap] = []

    def allocate_bytes(self, size: int) -> Bytes:
        """Return page-aligned bytes of any value, which the pool reuses once no view remains."""
        memory = None
        with suppress(IndexError):
            memory = self._idle.pop()
        if memory is None or len(memory) < size:
            memory = map_pages(size)
        array = np.frombuffer(memory, np.uint8, size)
        weakref.finalize(array, self._idle.append, memory)
        return array
