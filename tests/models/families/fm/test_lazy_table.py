"""A packed table must be indistinguishable from a filled one."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core.grid import create_grid
from scatterfit.core.rows import RowBatch
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm import lazy_table
from scatterfit.models.families.fm.lazy_table import LazyTable
from tests.models.helpers import SUMMARY, generate_batch, resolve_configs, split_batch

BATCH = generate_batch(200)


def write_indices(rows, hash_buckets):
    rows[:, 0] = hash_buckets


def list_hash_buckets(hashes, row_count):
    return hashes.astype(np.uint64) * row_count >> 32


@settings(deadline=None, derandomize=True, max_examples=40)
@given(st.integers(1, 3000), st.integers(0, 100), st.integers(0, 200))
def test_packed_hashes_select_the_values_of_their_hash_buckets(row_count, seed, bound):
    hashes = np.random.default_rng(seed).integers(0, 2**32, (200, 3), np.uint32)
    hashes[-1] = 0, 1, 2**32 - 1
    table = LazyTable((row_count, 1), write_indices)
    expected = list_hash_buckets(hashes, row_count)
    batches = split_batch(RowBatch(np.zeros(200, np.float32), hashes), [bound])
    packed = np.concatenate([table.pack_hashes(batch.hashes) for batch in batches])
    assert np.array_equal(table.rows[list_hash_buckets(packed, row_count), 0], expected)
    hash_buckets, rows = table.list_packed_rows(range(row_count))
    assert np.array_equal(hash_buckets, np.unique(expected))
    assert np.array_equal(table.rows[rows, 0], hash_buckets)
    assert sorted(rows) == list(range(len(rows)))
    assert np.array_equal(table.wait_until_filled()[:, 0], np.arange(row_count))


@pytest.mark.parametrize("negative_sampling_rate", [1.0, 0.3])
@pytest.mark.parametrize(("shard_count", "is_bfloat16"), [(1, False), (3, False), (3, True)])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_first_shard_equals_one_on_a_filled_table(
    model_type, shard_count, is_bfloat16, negative_sampling_rate, monkeypatch
):
    monkeypatch.setattr(lazy_table, "FILLED_BLOCK_SIZE", 1024)
    configs = resolve_configs(
        model_type, 8000, shard_count, negative_sampling_rate=negative_sampling_rate
    )
    encoding = EncodingSettings(shard_count > 1, has_bfloat16_values=is_bfloat16)
    model = create_model(*configs, SUMMARY, create_grid(shard_count), encoding)
    packed = model.create_replica()
    filled = model.create_replica()
    expected_table = filled.learner.arrays[0].tobytes()
    assert packed.train_shard(split_batch(BATCH, 4), 0, []) == filled.train_shard([BATCH], 0, [])
    assert packed.learner.arrays[0].tobytes() == expected_table


@pytest.mark.parametrize("is_filled", [False, True])
def test_training_on_a_packed_table_can_be_repeated_after_a_failure(is_filled):
    def iterate_batches():
        yield generate_batch(300)
        raise OSError("read failed")

    model = create_model(*resolve_configs("fm"), SUMMARY, create_grid(3))
    replica = model.create_replica()
    expected = model.create_replica()
    with pytest.raises(OSError, match="read failed"):
        replica.train_shard(iterate_batches(), 0, [])
    if is_filled:
        assert replica.compute_digest() == expected.compute_digest()
    assert replica.train_shard([BATCH], 0, []) == expected.train_shard([BATCH], 0, [])


def test_failure_to_fill_raises_on_every_access():
    def fail_to_write(_rows, _hash_buckets):
        raise MemoryError

    table = LazyTable((10, 1), fail_to_write)
    for _ in range(2):
        with pytest.raises(MemoryError):
            table.wait_until_filled()
