from fractions import Fraction
from itertools import accumulate, pairwise

from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.model import ResolvedTraining
from scatterfit.data.order.alignment import locate_task


@settings(deadline=None, derandomize=True, max_examples=60)
@given(
    st.lists(st.integers(1, 10**10), min_size=1, max_size=30),
    st.integers(1, 12),
    st.integers(1, 12),
    st.sampled_from([0, 0.001]),
)
def test_aligned_tasks_partition_the_input_and_keep_the_segment_of_each_round(
    sizes, shard_count, round_count, pilot_fraction
):
    file_ends = [Fraction(offset, sum(sizes)) for offset in accumulate(sizes)]
    training = ResolvedTraining(
        shard_count=shard_count,
        round_count=round_count,
        schedule="strided",
        pilot_fraction=pilot_fraction,
    )
    intervals = []
    for round_index in range(1, round_count + 1):
        aligned, plain = (
            [locate_task(ends, training, round_index, index) for index in range(shard_count)]
            for ends in (file_ends, ())
        )
        assert (aligned[0][1][0], aligned[-1][1][1]) == (plain[0][1][0], plain[-1][1][1])
        intervals += [interval for interval, _ in aligned]
    intervals.sort()
    assert (intervals[0][0], intervals[-1][1]) == (0, 1)
    assert all(first[1] == second[0] for first, second in pairwise(intervals))


def test_no_block_crosses_the_end_of_a_file_if_there_are_enough_shards():
    file_ends = [Fraction(index + 1, 24) for index in range(24)]
    training = ResolvedTraining(shard_count=16, round_count=12, schedule="strided")
    for round_index in range(1, 13):
        for shard_index in range(16):
            _, (start, end) = locate_task(file_ends, training, round_index, shard_index)
            assert not any(start < position < end for position in file_ends)
