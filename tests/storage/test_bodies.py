import numpy as np
import pytest

from scatterfit.storage.bodies import MIN_MAPPED_SIZE, BodyPool


def test_body_is_reused_only_after_its_last_view_is_released():
    pool = BodyPool()
    body = pool.allocate_body(MIN_MAPPED_SIZE + 1)
    body[:3] = b"abc"
    view = np.frombuffer(body[:3].toreadonly(), np.uint8)
    del body
    other = pool.allocate_body(MIN_MAPPED_SIZE + 1)
    other[:3] = b"xyz"
    assert view.tobytes() == b"abc"
    del view
    reused = pool.allocate_body(MIN_MAPPED_SIZE + 5)
    assert (len(reused), reused[:3]) == (MIN_MAPPED_SIZE + 5, b"abc")


@pytest.mark.parametrize(("max_idle_count", "expected"), [(0, {3}), (2, {2, 3}), (9, {1, 2, 3})])
def test_pool_keeps_the_latest_bodies_that_fit(max_idle_count, expected):
    pool = BodyPool()
    pool.max_idle_size = max_idle_count * MIN_MAPPED_SIZE
    bodies = [pool.allocate_body(MIN_MAPPED_SIZE) for _ in range(3)]
    for marker in (1, 2, 3):
        bodies.pop()[0] = marker
    bodies = [pool.allocate_body(MIN_MAPPED_SIZE) for _ in range(3)]
    assert {body[0] for body in bodies} - {0} == expected
