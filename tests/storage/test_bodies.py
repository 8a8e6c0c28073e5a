import numpy as np

from scatterfit.storage.bodies import MIN_MAPPED_SIZE, allocate_body


def test_body_is_reused_only_after_its_last_view_is_released():
    body = allocate_body(MIN_MAPPED_SIZE + 1)
    body[:3] = b"abc"
    view = np.frombuffer(body[:3].toreadonly(), np.uint8)
    del body
    other = allocate_body(MIN_MAPPED_SIZE + 1)
    other[:3] = b"xyz"
    assert view.tobytes() == b"abc"
    del view
    reused = allocate_body(MIN_MAPPED_SIZE + 5)
    assert (len(reused), reused[:3]) == (MIN_MAPPED_SIZE + 5, b"abc")
