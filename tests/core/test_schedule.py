from fractions import Fraction

from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.schedule import (
    get_holdout_interval,
    get_round_fraction,
    get_shard_interval,
    sum_first_epoch,
)
from scatterfit.core.statistics import Statistics


def assert_partition(intervals):
    starts, ends = zip(*intervals, strict=True)
    assert (*starts, 1) == (0, *ends)


def list_round_intervals(training, round_index):
    shards = range(training.shard_count)
    return [get_shard_interval(training, round_index, shard) for shard in shards]


@settings(deadline=None, derandomize=True)
@given(
    st.integers(1, 9),
    st.integers(0, 20),
    st.integers(1, 4),
    st.sampled_from(["equal", "strided", "ramped"]),
    st.sampled_from([None, 0.0, 1e-9, 0.1, 0.5]),
)
def test_each_epoch_covers_the_input_once(
    shard_count, extra_count, epoch_count, schedule, pilot_fraction
):
    training = ResolvedTraining(
        shard_count=shard_count,
        round_count=epoch_count + extra_count,
        epoch_count=epoch_count,
        schedule=schedule,
        pilot_fraction=pilot_fraction,
    )
    epochs = []
    intervals = []
    for round_index in range(1, training.round_count + 1):
        intervals += list_round_intervals(training, round_index)
        if sum(end - start for start, end in intervals) == 1:
            assert_partition(intervals if schedule == "equal" else sorted(intervals))
            epochs = [*epochs, round_index]
            intervals = []
    assert (len(epochs), intervals) == (epoch_count, [])
    history = [Statistics(row_count=1)] * training.round_count
    assert sum_first_epoch(history, training).row_count == epochs[0]


def test_ramped_rounds_start_small_and_stay_close_to_the_mean():
    training = ResolvedTraining(shard_count=4, round_count=64, schedule="ramped")
    sizes = [64 * get_round_fraction(training, index + 1) for index in range(64)]
    assert sizes == sorted(sizes)
    assert sizes[0] < 0.3
    assert sizes[-1] < 1.12


def test_strided_rounds_sample_the_start_and_end_with_the_latest_rows():
    training = ResolvedTraining(shard_count=10, round_count=12, schedule="strided")
    first, last = (list_round_intervals(training, index) for index in (1, 12))
    assert first[0][0] == 0
    assert first[-1][0] > Fraction(1, 2)
    assert last[0][0] > Fraction(9, 10)
    assert last[-1][1] == 1


def test_only_the_first_shard_has_rows_in_the_pilot_round():
    training = ResolvedTraining(shard_count=3, round_count=4, pilot_fraction=0.25)
    assert list_round_intervals(training, 1) == [(0, 0.25), (0.25, 0.25), (0.25, 0.25)]


def test_holdout_is_covered_once():
    assert_partition([get_holdout_interval(3, index) for index in range(3)])
