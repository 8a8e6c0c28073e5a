"""The final evaluation sums the row counts of all shards without decoding them all at once."""

import tracemalloc

import msgspec
import numpy as np
import pytest

from scatterfit.core.row_counts import PROFILE_KEY, HashSample, RowCount, RowCounts
from scatterfit.data.holdout.overlap import OverlapSample
from scatterfit.data.profile.members import merge_profiles
from scatterfit.models.evaluation.final_evaluation import ShardEvaluation, decode_shards


def encode_shard(seed, hour_count, day_count):
    """Every seventh shard has no rows. The keys and hashes of the others overlap."""
    random = np.random.default_rng(seed)
    hours = {
        hour: RowCount(1, *random.integers(2**52, size=2).tolist())
        for hour in random.integers(20_000, size=hour_count).tolist()
    }
    samples = {
        day: HashSample(300, tuple(sorted(random.choice(3000, 256, replace=False).tolist())))
        for day in random.integers(50, size=day_count).tolist()
    }
    counts = RowCounts(hours, {seed % 3: RowCount(1, 2, 3)}, samples, samples)
    profile = {PROFILE_KEY: msgspec.to_builtins(counts, str_keys=True)} if seed % 7 else {}
    sample = OverlapSample(0.0, 1).encode_sample()
    return msgspec.msgpack.encode(ShardEvaluation(b"", seed, sample, sample, profile, []))


@pytest.mark.parametrize("shard_count", [1, 2, 16, 17, 50])
def test_row_counts_equal_those_of_a_single_merge(shard_count):
    payloads = [encode_shard(seed, 400, 8) for seed in range(shard_count)]
    expected = [msgspec.msgpack.decode(payload, type=ShardEvaluation) for payload in payloads]
    shards = decode_shards(payloads)
    assert [shard.holdout_row_count for shard in shards] == list(range(shard_count))
    profiles = (merge_profiles([s.profile for s in group]) for group in (shards, expected))
    assert len(set(map(msgspec.json.encode, profiles))) == 1


def test_memory_does_not_grow_with_the_shard_count():
    def measure_peak_size(shard_count):
        payloads = [encode_shard(1, 100, 4)] * shard_count
        tracemalloc.start()
        try:
            merge_profiles([shard.profile for shard in decode_shards(payloads)])
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert measure_peak_size(160) < 1.5 * measure_peak_size(32)
