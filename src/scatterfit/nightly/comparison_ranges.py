"""Which ranges of a holdout the gate reads. Its time is bounded, whatever the holdout's size."""

import math
from collections.abc import Iterator, Sequence
from fractions import Fraction
from itertools import groupby
from random import Random

from scatterfit.core.input_files import FileRange
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.plan import Stream
from scatterfit.data.reader import list_whole_ranges

MAX_SKIPPED_SIZE = 4 << 30
"""The stored bytes that are downloaded or decompressed only to reach a range."""
MIN_PART_COUNT = 24
MAX_PART_COUNT = 256


def sample_ranges(dataset: Dataset, fraction: float) -> list[list[FileRange]]:
    """Return `fraction` of the stored bytes in spaced parts, as the ascending ranges of files.

    Unless there are more files than parts, each file has its share: it may hold all clicks.
    """
    files = [file_range for file_range in list_whole_ranges(dataset.files) if file_range.size]
    if fraction >= 1:
        return [[file_range] for file_range in files]
    layout = dataset.layout
    unit_size = 0 if layout.is_streamed else layout.unit_size * layout.read_fraction
    part_count = min(MAX_PART_COUNT, max(MIN_PART_COUNT, MAX_SKIPPED_SIZE // max(unit_size, 1)))
    generator = Random(0)
    ranges: list[FileRange] = []
    for stratum in [[file] for file in files] if len(files) <= part_count else [files]:
        stream = Stream(stratum, {})
        count = math.ceil(part_count * stream.size / dataset.size)
        for interval in _iterate_intervals(count, Fraction(fraction), generator):
            ranges += stream.list_ranges(*interval)
    return [list(parts) for _, parts in groupby(ranges, lambda part: part.file_index)]


def limit_gaps(ranges: Sequence[FileRange], max_size: int) -> list[FileRange]:
    """Move the `ranges` of a file toward its start until they skip at most `max_size` bytes."""
    skipped_size = ranges[-1].end - sum(part.size for part in ranges)
    if skipped_size <= max_size:
        return list(ranges)
    moved = []
    read_size = 0
    for part in ranges:
        start = read_size + (part.start - read_size) * max_size // skipped_size
        moved.append(part._replace(start=start, end=start + part.size))
        read_size += part.size
    return moved


def _iterate_intervals(
    count: int, fraction: Fraction, generator: Random
) -> Iterator[tuple[Fraction, Fraction]]:
    """Sorted labels have the rare class at one end. Evenly spaced starts could alias with days."""
    for index in range(count):
        is_outermost = count > 1 and index in (0, count - 1)
        shift = Fraction(index > 0 if is_outermost else generator.random())
        start = index + shift * (1 - fraction)
        yield start / count, (start + fraction) / count
