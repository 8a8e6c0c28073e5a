"""Divides a round's rows at the ends of large compressed files. Imports no kernel.

A shard that enters such a file must decode it from its start. If no block crosses the end of a file
needlessly, a span takes about as long as one file. Each round keeps the rows that the schedule
gives it, and so the order in time. See journal/large-files.md.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from fractions import Fraction
from itertools import accumulate, pairwise

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.schedule import (
    STRIDED_SCHEDULES,
    Interval,
    get_shard_interval,
    get_shard_span,
    is_pilot_round,
)
from scatterfit.data.dataset import Dataset, scale_file_sizes

MIN_LARGE_FILE_SIZE = 256 << 20
"""A worker skips the start of a smaller file while it waits at the barriers."""


def list_file_ends(dataset: Dataset) -> tuple[Fraction, ...]:
    """Return the position at which each file ends, or nothing if the files need no alignment."""
    layout = dataset.layout
    is_large = layout.is_streamed and layout.unit_size >= MIN_LARGE_FILE_SIZE
    if not is_large or dataset.order.is_mixed:
        return ()
    offsets = list(accumulate(filter(None, scale_file_sizes(dataset.files, dataset.file_scales))))
    return tuple(Fraction(offset, offsets[-1]) for offset in offsets)


def locate_task(
    file_ends: Sequence[Fraction], training: ResolvedTraining, round_index: int, shard_index: int
) -> tuple[Interval, Interval]:
    """Return a shard's interval in a round and its span, aligned with `file_ends` if possible."""
    if tasks := list_aligned_tasks(file_ends, training, round_index):
        return tasks[shard_index]
    arguments = (training, round_index, shard_index)
    return get_shard_interval(*arguments), get_shard_span(*arguments)


def list_aligned_tasks(
    file_ends: Sequence[Fraction], training: ResolvedTraining, round_index: int
) -> list[tuple[Interval, Interval]]:
    """Return each shard's interval and span, or [] if the round is not aligned.

    The `equal` schedule is not. It is that of one shard, or of models whose training takes far
    longer than decoding, and so needs equal blocks.
    """
    is_strided = training.schedule in STRIDED_SCHEDULES and training.shard_count > 1
    if not file_ends or not is_strided or is_pilot_round(training, round_index):
        return []
    start, end = get_shard_span(training, round_index, 0)
    interval = get_shard_interval(training, round_index, 0)
    low, high = ((position - start) / (end - start) for position in interval)
    segment = start, start + training.shard_count * (end - start)
    return [
        ((first + (last - first) * low, first + (last - first) * high), (first, last))
        for first, last in _divide_segment(file_ends, segment, training.shard_count)
    ]


def _divide_segment(
    file_ends: Sequence[Fraction], segment: Interval, shard_count: int
) -> list[Interval]:
    """Give each shard whole files, or each file equally many shards. The others get no rows."""
    start, end = segment
    bounds = [start, *file_ends[bisect_right(file_ends, start) : bisect_left(file_ends, end)], end]
    file_count = len(bounds) - 1
    if part_count := shard_count // file_count:
        starts = [
            first + (last - first) * index / part_count
            for first, last in pairwise(bounds)
            for index in range(part_count)
        ]
        return list(pairwise(starts + [end] * (shard_count + 1 - len(starts))))
    indices = [0]
    for count in range(1, shard_count + 1):  # The nearest bound that leaves every shard a file.
        target = start + (end - start) * count / shard_count
        index = bisect_left(bounds, target)
        index -= target - bounds[index - 1] < bounds[index] - target
        indices.append(min(max(index, indices[-1] + 1), file_count - shard_count + count))
    return list(pairwise(bounds[index] for index in indices))
