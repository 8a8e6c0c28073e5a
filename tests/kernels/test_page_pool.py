import numpy as np

from scatterfit.kernels.page_pool import PagePool


def test_pages_are_reused_only_after_the_last_view_is_released():
    pool = PagePool()
    view = pool.allocate_bytes(8192).view(np.float32).reshape(-1, 16)[3:]
    view[:] = 1
    other = pool.allocate_bytes(8192)
    assert not np.shares_memory(view, other)
    del view
    assert pool.allocate_bytes(4096).any()
    assert len(pool.allocate_bytes(20_000)) == 20_000
