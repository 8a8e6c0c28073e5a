"""Whole files for each shard, if a file can be decoded only from its start. Imports no kernel."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from fractions import Fraction
from itertools import accumulate

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.schedule import Interval, get_shard_span
from scatterfit.data.dataset import Dataset

MIN_LARGE_FILE_SIZE = 256 << 20
"""A worker skips the start of a smaller file while it waits at the barriers."""
MAX_SHARD_FILE_COUNT = 16
"""With more files for each shard, the jumps of the other schedules add little."""


def has_large_files(dataset: Dataset, shard_count: int) -> bool:
    """Return whether jumps into the files would be a large part of the job's time."""
    layout = dataset.layout
    min_size = max(MIN_LARGE_FILE_SIZE, dataset.size / shard_count / MAX_SHARD_FILE_COUNT)
    return shard_count > 1 and layout.is_streamed and layout.unit_size >= min_size


def list_file_offsets(dataset: Dataset) -> list[int]:
    """Return 0 and the end of each file that is not empty, or [] if shards need no whole files."""
    is_sequential = dataset.layout.is_streamed and dataset.layout.unit_size
    if not is_sequential or dataset.is_resident or dataset.order.is_mixed:
        return []
    return [0, *accumulate(file.size for file in dataset.files if file.size)]


def list_block_bounds(offsets: Sequence[int], training: ResolvedTraining) -> list[Fraction]:
    """Return 0 and the position at which each shard's last file ends, or [] without alignment.

    Each bound is the offset that is nearest to an equal division and leaves every shard a file.
    """
    shard_count = training.shard_count
    if training.schedule != "contiguous" or len(offsets) <= shard_count:
        return []
    indices = [0]
    for count in range(1, shard_count + 1):
        target = offsets[-1] * count // shard_count
        index = bisect_left(offsets, target)
        index -= target - offsets[index - 1] < offsets[index] - target
        indices.append(min(max(index, indices[-1] + 1), len(offsets) - 1 - shard_count + count))
    return [Fraction(offsets[index], offsets[-1]) for index in indices]


def align_task(
    dataset: Dataset, training: ResolvedTraining, interval: Interval, span: Interval
) -> tuple[Interval, Interval]:
    """Map the schedule's positions monotonically, so that every shard's block has whole files."""
    if not (bounds := list_block_bounds(list_file_offsets(dataset), training)):
        return interval, span
    shards = range(training.shard_count)
    ends = [Fraction(0), *(get_shard_span(training, training.round_count, i)[1] for i in shards)]

    def map_position(position: Fraction) -> Fraction:
        index = min(bisect_right(ends, position), len(shards)) - 1
        part = (position - ends[index]) / (ends[index + 1] - ends[index])
        return bounds[index] + part * (bounds[index + 1] - bounds[index])

    first, last, start, end = map(map_position, (*interval, *span))
    return (first, last), (start, end)
