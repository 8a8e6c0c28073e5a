from fractions import Fraction
from itertools import accumulate, pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.model import ResolvedTraining
from scatterfit.data.alignment import list_block_bounds


@settings(derandomize=True)
@given(st.lists(st.integers(1, 10**10), min_size=1, max_size=40), st.integers(1, 40))
def test_every_shard_gets_whole_files_and_at_most_one_file_more_than_its_share(sizes, shard_count):
    offsets = [0, *accumulate(sizes)]
    training = ResolvedTraining(shard_count=shard_count, round_count=3, schedule="contiguous")
    ends = [bound * sum(sizes) for bound in list_block_bounds(offsets, training)]
    if shard_count > len(sizes):
        assert not ends
        return
    assert (len(ends), ends[0], ends[-1]) == (shard_count + 1, 0, sum(sizes))
    assert set(ends) <= set(offsets)
    max_size = Fraction(sum(sizes), shard_count) + max(sizes)
    assert all(0 < end - start <= max_size for start, end in pairwise(ends))
