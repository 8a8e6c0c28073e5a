"""Anonymous memory for large arrays. Imports neither NumPy nor a kernel."""

import mmap
from contextlib import suppress


def map_pages(size: int) -> mmap.mmap:
    """Return at least `size` bytes of zeros, on huge pages where available."""
    memory = mmap.mmap(-1, max(1, size), flags=mmap.MAP_PRIVATE)
    with suppress(AttributeError, OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory
