"""Which part of the input a shard reads. Positions run from 0 to 1. Imports no kernel."""

from bisect import bisect_right
from collections.abc import Sequence
from fractions import Fraction
from functools import cache
from itertools import accumulate

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.statistics import Statistics, sum_statistics

Interval = tuple[Fraction, Fraction]

STRIDED_SCHEDULES = ("strided", "ramped")
MAX_STRIDED_FRACTION = Fraction(2, 3)
"""The rest of the input is read in order, which keeps recency under drift."""
RAMP_FRACTION = Fraction(1, 4)
FIRST_RAMPED_SIZE = Fraction(1, 4)
"""That fraction of the `ramped` rounds grows linearly, from this size relative to all others."""


def get_shard_interval(training: ResolvedTraining, round_index: int, shard_index: int) -> Interval:
    """Return the half-open interval that a shard trains on in round 1 to `round_count`.

    Each epoch has whole rounds, which cover the input once. In the `equal` schedule, round `r`
    covers the `r`-th segment. In the `strided` one, rounds grow, and the earlier ones each take
    their share of every shard's block. So sorted input still gives them similar rows. The `ramped`
    schedule differs only in its round sizes. A pilot round comes before any schedule, and gives
    every shard but the first an empty interval.
    """
    _, part = _locate_round(training, round_index)
    return _select_part(_get_shard_block(training, round_index, shard_index), part)


def is_pilot_round(training: ResolvedTraining, round_index: int) -> bool:
    """Return whether shard 0 trains alone in a round, like the sequential learner."""
    return round_index == 1 and get_pilot_fraction(training) > 0


def get_pilot_fraction(training: ResolvedTraining) -> Fraction:
    """Return the share of the pilot round, or 0. Several epochs must all have the same rounds."""
    is_possible = min(training.shard_count, training.round_count) > 1 and training.epoch_count == 1
    return Fraction((is_possible and training.pilot_fraction) or 0)


def get_shard_span(training: ResolvedTraining, round_index: int, shard_index: int) -> Interval:
    """Return the interval that a shard reads without a jump, in this round and adjacent ones."""
    if training.shard_count == 1:
        return _get_part(1, 0)
    return _get_shard_block(training, round_index, shard_index)


def get_round_fraction(training: ResolvedTraining, round_index: int) -> Fraction:
    """Return the share of the input that all shards together train on in a round."""
    start, end = _select_part(*_locate_round(training, round_index))
    return end - start


def list_round_positions(training: ResolvedTraining) -> list[float]:
    """Return the middle of the segment over which each round's rows are spread."""
    segments = (_locate_round(training, index + 1)[0] for index in range(training.round_count))
    return [float(start + end) / 2 for start, end in segments]


def get_holdout_interval(shard_count: int, shard_index: int) -> Interval:
    """Return the half-open interval of the holdout that a shard evaluates."""
    return _get_part(shard_count, shard_index)


def get_epoch_index(training: ResolvedTraining, round_index: int) -> int:
    """Return the epoch of a round, counted from 0."""
    return (round_index - 1) * training.epoch_count // training.round_count


def sum_first_epoch(history: Sequence[Statistics], training: ResolvedTraining) -> Statistics:
    """Return totals that count each input row at most once."""
    return sum_statistics(history[: count_rounds(training, 1)])


def _get_shard_block(training: ResolvedTraining, round_index: int, shard_index: int) -> Interval:
    """Return a shard's part of the segment of a round."""
    segment, _ = _locate_round(training, round_index)
    if is_pilot_round(training, round_index):
        return (segment[1], segment[1]) if shard_index else segment
    return _select_part(segment, _get_part(training.shard_count, shard_index))


def _locate_round(training: ResolvedTraining, round_index: int) -> tuple[Interval, Interval]:
    """Return the segment that the shards divide, and the part of its block that each one reads."""
    if pilot_end := get_pilot_fraction(training):
        if round_index == 1:
            return (Fraction(0), pilot_end), _get_part(1, 0)
        segment, part = _locate_in_epoch(training, training.round_count - 1, round_index - 2)
        return _select_part((pilot_end, Fraction(1)), segment), part
    epoch_index = get_epoch_index(training, round_index)
    first, end = (count_rounds(training, count) for count in (epoch_index, epoch_index + 1))
    return _locate_in_epoch(training, end - first, round_index - 1 - first)


def _locate_in_epoch(
    training: ResolvedTraining, round_count: int, index: int
) -> tuple[Interval, Interval]:
    """Like `_locate_round`, for the `index` from 0 among `round_count` rounds."""
    whole = _get_part(1, 0)
    if training.schedule not in STRIDED_SCHEDULES:
        return _get_part(round_count, index), whole
    is_ramped = training.schedule == "ramped"
    bounds = (_list_ramped_bounds if is_ramped else _list_round_bounds)(round_count)
    strided_end = bounds[bisect_right(bounds, MAX_STRIDED_FRACTION) - 1]
    if bounds[index] >= strided_end:
        return (bounds[index], bounds[index + 1]), whole
    return (bounds[0], strided_end), (bounds[index] / strided_end, bounds[index + 1] / strided_end)


def count_rounds(training: ResolvedTraining, epoch_count: int) -> int:
    """Return the number of rounds in the first `epoch_count` epochs."""
    return -(-epoch_count * training.round_count // training.epoch_count)


@cache
def _list_round_bounds(round_count: int) -> list[Fraction]:
    """Sizes grow linearly by a factor of about 7. The last round is halved, to a small step."""
    sums = [index * (4 * index + round_count) for index in range(round_count + 1)]
    sums[-1] = (sums[-2] + sums[-1] + 1) // 2
    return [Fraction(value, sums[-1]) for value in sums]


@cache
def _list_ramped_bounds(round_count: int) -> list[Fraction]:
    """The largest round, which sets a worker's memory, is little larger than the mean one."""
    growth = (1 - FIRST_RAMPED_SIZE) / (RAMP_FRACTION * round_count)
    sizes = (min(FIRST_RAMPED_SIZE + growth * index, Fraction(1)) for index in range(round_count))
    sums = list(accumulate(sizes, initial=Fraction(0)))
    return [value / sums[-1] for value in sums]


def _get_part(part_count: int, part_index: int) -> Interval:
    return Fraction(part_index, part_count), Fraction(part_index + 1, part_count)


def _select_part(whole: Interval, part: Interval) -> Interval:
    """Return the interval that has the position `part` within `whole`."""
    start, end = whole
    return start + (end - start) * part[0], start + (end - start) * part[1]
