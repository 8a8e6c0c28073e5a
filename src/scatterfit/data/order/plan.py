"""Which ranges of which files a task reads: a pure function of the spec. Imports no kernel."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Mapping, Sequence
from fractions import Fraction
from itertools import accumulate, groupby, pairwise
from typing import NamedTuple

from scatterfit.core.input_files import FileRange
from scatterfit.core.schedule import Interval
from scatterfit.data.dataset import Dataset, scale_range_size
from scatterfit.data.row_order import SPREAD_SUBGROUP

STREAM_COUNT = 8
"""The blocks of a shuffled input that a task reads side by side."""
WINDOW_SIZE = 16 << 20
"""The parsed bytes whose rows a mixed order permutes at a time."""
MIN_SEQUENTIAL_WINDOW_COUNT = 64
"""The rounds of one shard have whole windows, so that their number does not affect the order."""
WINDOW_PART_COUNT = 32
"""The streams of a window are read in turn, in this many parts together."""
MIN_WINDOW_STEP_COUNT = 4
BLOCK_SIZE = 12 << 20
"""A shuffled block has this size, or that of `BLOCK_UNIT_COUNT` units, and so adds no request."""
BLOCK_UNIT_COUNT = 4
MIN_BLOCK_COUNT = 4096
"""A modest input has smaller blocks, as far as `MAX_SKIPPED_SIZE` allows."""
MAX_SKIPPED_SIZE = 1 << 30
"""The bytes that all blocks together may download because they start inside a unit."""

_GOLDEN_RATIO_BITS = 0x9E3779B97F4A7C15


class Window(NamedTuple):
    """Rows that are mixed together."""

    streams: list[list[FileRange]]
    """The ranges of each stream. Those of the next window continue them."""
    seed: int


class Stream:
    """The concatenation of ranges."""

    def __init__(
        self,
        ranges: Sequence[FileRange],
        durations: Mapping[FileRange, int],
        file_scales: Sequence[int] = (),
    ) -> None:
        self.ranges = [file_range for file_range in ranges if file_range.size]
        sizes = [scale_range_size(file_range, file_scales) for file_range in self.ranges]
        self.size = sum(sizes)
        self._offsets = [0, *accumulate(map(durations.get, self.ranges, sizes))]

    def list_ranges(self, start: Fraction, end: Fraction) -> list[FileRange]:
        """Return the ranges between two positions from 0 to 1."""
        first, last = (math.ceil(position * self._offsets[-1]) for position in (start, end))
        ranges = []
        index = bisect_right(self._offsets, first) - 1
        while first < last:
            whole = self.ranges[index]
            low, high = self._offsets[index : index + 2]
            stop = min(last, high)
            bounds = (whole.start + (i - low) * whole.size // (high - low) for i in (first, stop))
            ranges.append(FileRange(whole.file_index, *bounds))
            first = stop
            index += 1
        return [file_range for file_range in ranges if file_range.size]


class ReadPlan:
    """Divides an input that is not resident. Positions run from 0 to 1 over its scaled bytes."""

    def __init__(self, dataset: Dataset, shard_count: int, kept_fraction: float = 1) -> None:
        """`kept_fraction` of the rows remain when they are mixed."""
        self._order = dataset.order
        self._durations = {file_range: duration for file_range, _, duration in self._order.ranges}
        self._file_scales = dataset.file_scales
        self._size = dataset.size
        self._shard_count = shard_count
        self._unit_size = dataset.layout.unit_size
        row_count = kept_fraction * self._size / dataset.layout.row_size
        self._window_count = Fraction(row_count * dataset.parsed_row_size / WINDOW_SIZE)
        self._periods = [list(map(self._create_group, g)) for g in _group_ranges(dataset)]
        spread_ranges = [r for r, subgroup, _ in self._order.ranges if subgroup == SPREAD_SUBGROUP]
        self._spread_streams = [Stream(spread_ranges, {}, self._file_scales)] * bool(spread_ranges)
        offsets = [0, *accumulate(sum(group.size for group in groups) for groups in self._periods)]
        self._positions = [Fraction(offset, offsets[-1]) for offset in offsets]

    def list_windows(self, interval: Interval, span: Interval) -> list[Window]:
        """Return the rows of `interval`, which is a part of `span`.

        Intervals that partition a span contain each of its rows once, as do spans that partition
        the input. Adjacent intervals of a span continue the same streams.
        """
        windows: list[Window] = []
        first_index = bisect_right(self._positions, interval[0]) - 1
        for index in range(first_index, len(self._periods)):
            period = (self._positions[index], self._positions[index + 1])
            if max(period[0], interval[0]) >= interval[1]:
                break
            # Only whole ranges have durations.
            is_whole = self._durations and not self._order.shuffles_blocks
            spanned = period if is_whole else _intersect(span, period)
            streams = self._create_streams(index, _locate_part(spanned, period))
            for window in pairwise(self._list_window_bounds(_intersect(interval, period), spanned)):
                ranges = [stream.list_ranges(*window) for stream in self._spread_streams]
                ranges += [stream.list_ranges(*_locate_part(window, spanned)) for stream in streams]
                windows.append(Window(ranges, math.floor(window[0] * 2**32)))
        return windows

    def count_groups(self) -> int:
        """Return the most groups that one period has."""
        return max(map(len, self._periods)) + len(self._spread_streams)

    def count_blocks(self) -> int:
        """Return the number of ranges that are each read without a jump."""
        return sum(len(group.ranges) for groups in self._periods for group in groups)

    def _create_streams(self, period_index: int, part: Interval) -> list[Stream]:
        groups = self._periods[period_index]
        count = max(1, STREAM_COUNT // len(groups)) if self._order.shuffles_blocks else 1
        blocks = [group.list_ranges(*part) for group in groups]
        return [
            Stream(r[index::count], self._durations, self._file_scales)
            for r in blocks
            for index in range(count)
        ]

    def _list_window_bounds(self, interval: Interval, span: Interval) -> Sequence[Fraction]:
        if not self._order.is_mixed:
            return interval
        start, end = interval
        total_count = self._window_count
        if self._shard_count == 1:
            start, end = span
            total_count = max(total_count, Fraction(MIN_SEQUENTIAL_WINDOW_COUNT))
        length = (end - start) / math.ceil((end - start) * total_count)
        first, last = (math.ceil((position - start) / length) for position in interval)
        return [start + length * index for index in range(first, last + 1)]

    def _create_group(self, ranges: list[FileRange]) -> Stream:
        blocks = self._permute_blocks(ranges) if self._order.shuffles_blocks else ranges
        return Stream(blocks, self._durations, self._file_scales)

    def _permute_blocks(self, ranges: list[FileRange]) -> list[FileRange]:
        """In the order of the golden ratio, any few consecutive blocks are evenly spread."""
        size = self._choose_block_size(sum(file_range.size for file_range in ranges))
        blocks = [
            block
            for file_range in ranges
            for block in split_range(file_range, max(1, round(file_range.size / size)))
        ]
        seed = self._order.seed
        keys = [(index + seed) * _GOLDEN_RATIO_BITS % 2**64 for index in range(len(blocks))]
        return [block for _, block in sorted(zip(keys, blocks, strict=True))]

    def _choose_block_size(self, group_size: int) -> float:
        free_size = max(BLOCK_SIZE, BLOCK_UNIT_COUNT * self._unit_size)
        affordable_size = self._size * self._unit_size / MAX_SKIPPED_SIZE
        stream_size = min(group_size, self._size / self._shard_count) / STREAM_COUNT
        return min(free_size, stream_size, max(affordable_size, self._size / MIN_BLOCK_COUNT))


def split_window(window: Window) -> list[Window]:
    """Return the steps in which `window` is read. Each has the same share of every stream."""
    count = max(MIN_WINDOW_STEP_COUNT, WINDOW_PART_COUNT // len(window.streams))
    streams = [Stream(ranges, {}) for ranges in window.streams]
    return [
        window._replace(streams=[stream.list_ranges(*step) for stream in streams])
        for step in pairwise(Fraction(index, count) for index in range(count + 1))
    ]


def split_range(file_range: FileRange, count: int) -> list[FileRange]:
    """Return up to `count` equal parts, none of them empty."""
    file_index, start, _ = file_range
    bounds = (start + file_range.size * index // count for index in range(count + 1))
    return [FileRange(file_index, first, last) for first, last in pairwise(bounds) if first < last]


def _group_ranges(dataset: Dataset) -> list[list[list[FileRange]]]:
    """Return the ranges of each group of each period."""
    order = dataset.order
    divided = {index: list(parts) for index, parts in groupby(order.ranges, lambda r: r[0][0])}
    periods = defaultdict[int, dict[object, list[FileRange]]](lambda: defaultdict(list))
    for index, file in enumerate(dataset.files):
        period, group = order.locate_file(index)
        label = order.file_labels[index] if order.file_labels else 0
        for part, subgroup, _ in divided.get(index, [(FileRange(index, 0, file.size), None, 0)]):
            if part.size and subgroup != SPREAD_SUBGROUP:
                periods[period][group, label, subgroup].append(part)
    return [list(periods[period].values()) for period in sorted(periods)]


def _intersect(first: Interval, second: Interval) -> Interval:
    return max(first[0], second[0]), min(first[1], second[1])


def _locate_part(part: Interval, whole: Interval) -> Interval:
    """Return the position of `part` within `whole`."""
    length = whole[1] - whole[0]
    return (part[0] - whole[0]) / length, (part[1] - whole[0]) / length
