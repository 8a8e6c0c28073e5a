"""The code of times and entries is lossless, and near the entropy of their differences."""

import numpy as np
import pytest

from scatterfit.preparation.join.integer_codes import decode_integers, encode_integers

EXTREMES = np.array([-(2**63), -(2**63) + 1, -1, 0, 1, 2**32, 2**62, 2**63 - 1])


def generate_values(random):
    count = random.choice([1, 2, 3, 70, 3000])
    limit = 2 ** int(random.integers(1, 63))
    differences = random.integers(random.choice([0, -limit]), limit, count)
    differences >>= random.integers(random.choice([1, 64]), size=count)
    divisor = random.choice([0, 1, 2, 7, 1000, 2**31, 2**32 - 1, 2**32, 3 * 2**40, -(2**63)])
    values = random.choice(EXTREMES) + np.cumsum(differences * divisor)
    is_extreme = random.random(count) < random.choice([0, 0.01, 1])
    return np.where(is_extreme, random.choice(EXTREMES, count), values)


@pytest.mark.parametrize("seed", range(5))
def test_any_values_are_restored(seed):
    random = np.random.default_rng(seed)
    for _ in range(400):
        parts = [generate_values(random), np.empty(0, np.int64), generate_values(random)]
        decoded = decode_integers([bytes(encode_integers(part)) for part in parts])
        assert np.array_equal(decoded, np.concatenate(parts))


def test_values_beyond_one_column_are_restored():
    values = np.random.default_rng(0).integers(100, size=2**21 + 1)
    assert np.array_equal(decode_integers([encode_integers(values)]), values)


@pytest.mark.parametrize("mean", [10, 200, 10**6])
@pytest.mark.parametrize("divisor", [1, 32, 1000])
def test_geometric_differences_take_under_a_bit_more_than_their_entropy(mean, divisor):
    values = 17 + divisor * np.random.default_rng(0).geometric(1 / mean, 10_000).cumsum()
    assert 8 * len(encode_integers(values)) / len(values) < np.log2(np.e * mean) + 1
