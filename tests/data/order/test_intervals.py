"""Operations on intervals equal those on the sets of their integers."""

from random import Random

from scatterfit.data.order.intervals import intersect_intervals, subtract_intervals
from scatterfit.data.order.times import merge_intervals


def create_intervals(times):
    return merge_intervals((time, time + 1) for time in times)


def test_intersection_and_difference_equal_those_of_sets():
    random = Random(0)
    for _ in range(500):
        first, second = (set(random.sample(range(20), random.randint(0, 20))) for _ in range(2))
        intervals = create_intervals(first), create_intervals(second)
        assert intersect_intervals(*intervals) == create_intervals(first & second)
        assert subtract_intervals(*intervals) == create_intervals(first - second)
