import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from scatterfit.kernels import pages

SIZE = pages.MIN_RESERVED_SIZE


def test_reserved_pages_are_zeros_and_serve_one_matching_request():
    pages.reserve_pages(SIZE, 2 * SIZE)
    sizes = (SIZE - 1, 2 * SIZE + 1, SIZE + 1, SIZE + 1)
    mappings = [pages.map_pages(size) for size in sizes]
    assert list(map(len, mappings)) == [SIZE - 1, 2 * SIZE + 1, 2 * SIZE, SIZE + 1]
    assert not np.frombuffer(mappings[2], np.uint8).any()


def test_released_pages_are_not_returned():
    pages.reserve_pages(SIZE, 2 * SIZE)
    pages.release_reserved_pages()
    assert len(pages.map_pages(SIZE)) == SIZE


def test_concurrent_requests_do_not_share_reserved_pages():
    """The replica, a merge and a large download map their pages on different threads."""

    class SlowSizes:
        def __contains__(self, size):
            time.sleep(0.05)
            return True

    pages.reserve_pages(SIZE, 2 * SIZE)
    pages._reservations[0] = pages._reservations[0]._replace(sizes=SlowSizes())
    with ThreadPoolExecutor(2) as executor:
        mappings = list(executor.map(pages.map_pages, [SIZE, SIZE]))
    assert sorted(map(len, mappings)) == [SIZE, 2 * SIZE]
