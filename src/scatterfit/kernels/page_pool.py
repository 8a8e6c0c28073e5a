"""Memory that every round needs again. Faulting in new pages takes longer than filling them."""

import mmap
import weakref
from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.memory import MIN_MAPPED_SIZE
from scatterfit.kernels.arrays import Bytes
from scatterfit.kernels.pages import map_pages

MAX_JOINED_SIZE = 32 * 2**20
"""A larger result of `join_buffers` is not worth its memory between the rounds."""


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

    def join_buffers(self, parts: Sequence[Buffer]) -> memoryview:
        """Return the writable concatenation of `parts`, which are bytes."""
        arrays = [np.frombuffer(part, np.uint8) for part in parts]
        size = sum(map(len, arrays))
        if MIN_MAPPED_SIZE <= size <= MAX_JOINED_SIZE:  # The heap reuses smaller buffers itself.
            joined = self.allocate_bytes(MAX_JOINED_SIZE)[:size]
        else:
            joined = np.empty(size, np.uint8)  # NumPy asks for huge pages.
        return (np.concatenate(arrays, out=joined) if arrays else joined).data
