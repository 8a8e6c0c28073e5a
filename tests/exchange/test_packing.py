import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.exchange.packing import pack_planes, unpack_planes


def create_planes(seed, shape, deviation):
    return (np.random.default_rng(seed).normal(100, deviation, shape) % 256).astype(np.uint8)


def unpack_like(data, expected):
    planes = np.empty_like(expected)
    return unpack_planes(np.frombuffer(bytes(data), np.uint8), planes), planes


@settings(deadline=None, derandomize=True, max_examples=300)
@given(
    seed=st.integers(0, 99),
    length=st.integers(0, 70) | st.sampled_from([1000, 4099, 70_000]),
    deviation=st.sampled_from([0, 0.3, 2, 10, 40, 1000]),
    outlier_count=st.sampled_from([0, 1, 254, 255, 256]),
)
def test_planes_are_restored_and_a_truncation_is_rejected(seed, length, deviation, outlier_count):
    expected = create_planes(seed, (3, length), deviation)
    expected[:, :outlier_count] = np.arange(outlier_count)[:length]
    data = pack_planes(expected).tobytes()
    size, planes = unpack_like(data + b"next block", expected)
    assert size == len(data) <= expected.size + 3
    assert (planes == expected).all()
    assert unpack_like(data[:-1], expected)[0] == -1


@pytest.mark.parametrize("deviation", [2, 5, 10, 20])
def test_size_is_within_half_a_bit_of_the_entropy(deviation):
    planes = create_planes(0, (1, 50_000), deviation)
    probabilities = np.unique(planes, return_counts=True)[1] / planes.size
    entropy = -(probabilities * np.log2(probabilities)).sum()
    assert 8 * len(pack_planes(planes)) / planes.size < entropy + 0.5


def test_altered_bytes_never_give_a_size_beyond_the_data():
    expected = create_planes(0, (2, 300), 4)
    data = pack_planes(expected).tobytes()
    sizes = {
        unpack_like(data[:index] + bytes([value]) + data[index + 1 :], expected)[0]
        for index in range(len(data))
        for value in (0, 1, 8, 255)
    }
    assert min(sizes) == -1
    assert max(sizes) == len(data)
