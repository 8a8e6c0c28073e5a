import numpy as np

from scatterfit.core.memory import MIN_MAPPED_SIZE
from scatterfit.kernels.page_pool import MAX_JOINED_SIZE, PagePool


def test_pages_are_reused_only_after_the_last_view_is_released():
    pool = PagePool()
    view = pool.allocate_bytes(8192).view(np.float32).reshape(-1, 16)[3:]
    view[:] = 1
    other = pool.allocate_bytes(8192)
    assert not np.shares_memory(view, other)
    del view
    assert pool.allocate_bytes(4096).any()
    assert len(pool.allocate_bytes(20_000)) == 20_000


def test_a_joined_buffer_stays_intact_while_later_ones_are_joined():
    pool = PagePool()
    assert bytes(pool.join_buffers([])) == b""
    for size in (3, MIN_MAPPED_SIZE, MAX_JOINED_SIZE):
        first, second = (pool.join_buffers([value * size, b"end"]) for value in (b"a", b"b"))
        assert (bytes(first), bytes(second)) == (b"a" * size + b"end", b"b" * size + b"end")
