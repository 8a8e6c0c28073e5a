"""Anonymous memory for large arrays. Imports neither NumPy nor a kernel."""

import ctypes
import mmap
from contextlib import suppress

MOVED_BLOCK_SIZE = 8 * 2**20


def map_pages(size: int) -> mmap.mmap:
    """Return at least `size` bytes of zeros, on huge pages where available."""
    memory = mmap.mmap(-1, max(1, size), flags=mmap.MAP_PRIVATE)
    with suppress(AttributeError, OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


def move_bytes(source: memoryview, target: memoryview) -> None:
    """Copy the writable `source` to `target`, after which its content is undefined.

    The pages of each copied block are released, so the two never take their memory at once.
    """
    for start in range(0, len(source), MOVED_BLOCK_SIZE):
        block = source[start : start + MOVED_BLOCK_SIZE]
        target[start : start + len(block)] = block
        if len(block) == MOVED_BLOCK_SIZE:
            _release_pages(block)


def _release_pages(block: memoryview) -> None:
    """Release only the pages that `block` covers completely."""
    address = ctypes.addressof(ctypes.c_char.from_buffer(block))
    start = address + -address % mmap.PAGESIZE
    size = (address + len(block) - start) // mmap.PAGESIZE * mmap.PAGESIZE
    ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(size), mmap.MADV_DONTNEED)
