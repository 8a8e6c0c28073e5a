import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.errors import ModelError
from scatterfit.exchange.keys import KeySet, encode_keys, read_keys
from scatterfit.exchange.sparse_rows import PayloadReader
from scatterfit.kernels.digests import sum_row_hashes
from tests.models.helpers import misalign


@settings(deadline=None, derandomize=True)
@given(st.lists(st.integers(0, 2**32 - 1), max_size=300), st.integers(1, 10**7))
def test_key_set_numbers_and_encodes_the_distinct_hash_buckets(hashes, row_count):
    expected, positions = np.unique(
        [item * row_count >> 32 for item in hashes], return_inverse=True
    )
    hashes = np.array(hashes, np.uint32)
    key_set = KeySet(row_count)
    key_set.add_hashes(hashes)
    keys = key_set.sort_keys()
    assert keys.tolist() == expected.tolist()
    assert key_set.find_hashes(hashes, 3).tolist() == (positions << 3).tolist()
    reader = PayloadReader(misalign(encode_keys(keys)))
    assert read_keys(reader, row_count).tolist() == expected.tolist()
    assert reader.is_consumed


def test_malformed_keys_are_refused():
    data = encode_keys(np.array([3, 700], np.uint32))
    for payload, row_count in [(data, 700), (data[:-1], 701), (data[:8] + b"\xff" + data[9:], 701)]:
        with pytest.raises(ModelError):
            read_keys(PayloadReader(payload), row_count)


def test_row_checksum_depends_on_positions_and_not_on_boundaries():
    rows = np.random.default_rng(0).random((40_000, 3), np.float32)
    expected = sum_row_hashes(rows, 0)
    assert (sum_row_hashes(rows[:777], 0) + sum_row_hashes(rows[777:], 777)) % 2**64 == expected
    assert sum_row_hashes(rows[::-1], 0) != expected
    assert sum_row_hashes(rows[:, ::-1], 0) != expected
