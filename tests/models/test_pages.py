import numpy as np

from scatterfit.models import pages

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
