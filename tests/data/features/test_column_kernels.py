import struct

import numpy as np
import pyarrow as pa

from scatterfit.config.features import Field
from scatterfit.data.arrow.columns import hash_categories
from scatterfit.data.features.bins import hash_numeric_field
from tests.data.helpers import hash_token


def test_integers_of_every_length_are_hashed_as_their_digits():
    powers = [10**exponent + step for exponent in range(19) for step in (-1, 0, 1)]
    drawn = (10 ** np.random.default_rng(0).uniform(0, 9, 5000)).astype(int).tolist()
    values = [*powers, *drawn, *range(-20, 10_100)]
    hashes, _ = hash_categories(3, pa.array(values))
    assert hashes.tolist() == [hash_token(3, b"%d" % value) for value in values]


def test_boundary_between_adjacent_floats_separates_them():
    values = 1 + np.arange(2100) % 6 * 2.0**-23
    boundaries = tuple((values[:5] + 2.0**-24).tolist())
    field = Field(name="x", kind="numeric", hash_key=3, boundaries=boundaries)
    hashes = hash_numeric_field(field, np.append(values, [np.nan, np.inf, -np.inf]))
    tokens = [struct.pack("<I", index % 6) for index in range(2100)]
    tokens += [b"", struct.pack("<I", 5), struct.pack("<I", 0)]
    assert hashes.tolist() == [hash_token(3, token) for token in tokens]
