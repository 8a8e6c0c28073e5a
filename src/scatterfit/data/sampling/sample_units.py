"""Chooses the units that a sample reads, and the bytes of the input that each one stands for.

The first rows of a compressed file or a row group, its *head*, are cheap to read, but in daily
files they all have the same time of day. Whole units are expensive, and a few hourly files have
only a few hours. So a sample has the heads of many units, and parts of a few *deep* ones.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate
from random import Random
from typing import NamedTuple

from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.data.dataset import scale_file_sizes
from scatterfit.data.formats.interface import Layout
from scatterfit.data.order.plan import split_range
from scatterfit.data.sampling.strata import sum_by_key
from scatterfit.data.sources.content import FIRST_READ_SIZE, READ_SIZE

MIN_DEEP_COUNT = 2
MAX_DEEP_SIZE = 8 << 30
"""What a function decodes in two minutes. It overrides `MIN_DEEP_COUNT`, and truncates a unit."""

_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2

Position = tuple[int, float]
"""The index of a file, and a position from 0 to 1 in it."""


class Unit(NamedTuple):
    """A compressed file, a row group, or a range of plain text, which one cursor reads."""

    bounds: FileRange
    layout: Layout
    """That of its file."""
    draw_count: int = 0
    is_deep: bool = False
    """Whether it is sampled from its start to its end, although that is expensive."""
    represented_size: float = 0
    """The stored bytes of the input that it stands for."""

    @property
    def download_size(self) -> float:
        """The bytes that reading it to its end downloads."""
        return self.bounds.size * self.layout.read_fraction

    @property
    def is_expensive(self) -> bool:
        """Whether its end costs much more than its head."""
        unit_size = self.layout.unit_size * self.layout.read_fraction
        return unit_size > estimate_head_size(self.layout)

    @property
    def is_head(self) -> bool:
        """Whether only its first rows stand for it."""
        return self.is_expensive and not self.is_deep


def estimate_head_size(layout: Layout) -> float:
    """Return the bytes that reading the first rows of a unit downloads."""
    max_size = 2 * FIRST_READ_SIZE if layout.is_streamed else READ_SIZE
    return min(max_size, layout.unit_size * layout.read_fraction)


def draw_positions(sizes: Sequence[int], count: int) -> list[Position]:
    """Return positions by the files' `sizes`. With jitter, no periodic input can alias."""
    offsets = [0, *accumulate(sizes)]
    generator = Random(0)
    positions = []
    for index in range(count):
        offset = int(offsets[-1] * (index + generator.random()) / count)
        file_index = bisect_right(offsets, offset) - 1
        positions.append((file_index, (offset - offsets[file_index]) / sizes[file_index]))
    return positions


class UnitLocator(NamedTuple):
    """Divides the files of `layouts` into units of at least `row_count` rows."""

    files: Sequence[InputFile]
    layouts: Mapping[int, Layout]
    row_count: float

    def locate_unit(self, file_index: int, position: float) -> Unit:
        """Return the unit at a `position` from 0 to 1 in a file."""
        layout = self.layouts[file_index]
        size = self.files[file_index].size
        sample_size = max(1, self.row_count * layout.row_size)
        count = max(1, round(size / max(layout.unit_size, sample_size)))
        index = min(int(position * count), count - 1)
        start, end = (size * (index + shift) // count for shift in (0, 1))
        if (offsets := layout.unit_offsets) and layout.unit_size >= sample_size:
            index = bisect_right(offsets, min(position * size, size - 1)) - 1
            start, end = offsets[index : index + 2]
        end = min(end, start + int(MAX_DEEP_SIZE / layout.read_fraction))
        return Unit(FileRange(file_index, start, end), layout)

    def choose_units(
        self, positions: Sequence[Position], ends: Sequence[Position], max_download_size: float
    ) -> list[Unit]:
        """Return the units at the drawn `positions`, and the first one of each other file.

        With the `ends` of the input, their units and deep ones are added.
        """
        counts = Counter(self.locate_unit(*position) for position in positions)
        other_indices = set(self.layouts) - {file_index for file_index, _ in positions}
        units = {*counts, *(self.locate_unit(file_index, 0) for file_index in other_indices)}
        deep_units: Sequence[Unit] = ()
        if ends:
            first, last = (self.locate_unit(*end) for end in ends)
            expensive_units = [unit for unit in counts if unit.is_expensive]
            deep_units = self._choose_deep_units(expensive_units, last, max_download_size)
            units |= {*deep_units, first, last}
        return [
            unit._replace(draw_count=counts[unit], is_deep=unit in deep_units)
            for unit in sorted(units, key=lambda unit: unit.bounds)
        ]

    def _choose_deep_units(self, units: list[Unit], last: Unit, max_size: float) -> list[Unit]:
        total_size = sum(unit.download_size for unit in units)
        if total_size <= max_size:
            return units
        count = min(len(units), max(MIN_DEEP_COUNT, int(len(units) * max_size / total_size)))
        # Daily files repeat the same hours, so few units must cover the positions in a file evenly.
        order = sorted(range(count), key=lambda index: index * _GOLDEN_RATIO % 1)
        file_indices = [units[len(units) * (2 * i + 1) // (2 * count)].bounds[0] for i in order]
        chosen = [self.locate_unit(i, (rank + 0.5) / count) for rank, i in enumerate(file_indices)]
        if sum(unit.download_size for unit in {*chosen, last}) <= MAX_DEEP_SIZE:
            return chosen
        return [last if 2 * last.download_size >= chosen[0].download_size else chosen[0]]


def weigh_units(
    units: list[Unit], files: Sequence[InputFile], strata: Sequence[int], file_scales: Sequence[int]
) -> list[Unit]:
    """Set `represented_size`, so that the units of a stratum stand for exactly its bytes.

    A draw stands for an equal share of the input, and a file without a draw for itself.
    """
    sizes = sum_by_key(strata, [file.size for file in files])
    draw_size = sum(scale_file_sizes(files, file_scales)) / sum(unit.draw_count for unit in units)
    drawn_indices = {unit.bounds.file_index for unit in units if unit.draw_count}
    unit_counts = Counter(unit.bounds.file_index for unit in units)
    own_sizes = []
    weights = []
    for unit in units:
        index = unit.bounds.file_index
        size = (
            unit.bounds.size if index in drawn_indices else files[index].size / unit_counts[index]
        )
        own_sizes.append(size)
        scale = file_scales[index] if file_scales else 1
        weights.append(max(1, unit.draw_count * draw_size / scale - size))
    keys = [strata[unit.bounds.file_index] for unit in units]
    own_totals = sum_by_key(keys, own_sizes)
    totals = sum_by_key(keys, weights)
    return [
        unit._replace(represented_size=size + (sizes[key] - own_totals[key]) * weight / totals[key])
        for unit, key, size, weight in zip(units, keys, own_sizes, weights, strict=True)
    ]


def discount_heads(units: list[Unit], partitions: Sequence[int]) -> list[Unit]:
    """Let the deep units of each partition stand for its heads too."""
    keys = [partitions[unit.bounds.file_index] for unit in units]
    deep_sizes = sum_by_key(keys, [unit.is_deep * unit.represented_size for unit in units])
    sizes = sum_by_key(keys, [unit.is_expensive * unit.represented_size for unit in units])
    result = []
    for unit, key in zip(units, keys, strict=True):
        factor = 1.0
        if unit.is_expensive and deep_sizes[key]:
            factor = unit.is_deep * sizes[key] / deep_sizes[key]
        result.append(unit._replace(represented_size=factor * unit.represented_size))
    return result


def spread_parts(bounds: FileRange, count: int, size: int, unit_index: int) -> list[FileRange]:
    """Return a range of up to `size` bytes in each of `count` equal parts of `bounds`.

    Each has another offset in its part, so the ranges alias with no period of the rows, and those
    of all units interleave.
    """
    ranges = []
    for index, part in enumerate(split_range(bounds, count), unit_index):
        phase = (0.5 + index * _GOLDEN_RATIO) % 1
        start = part.start + int(phase * max(0, part.size - size))
        ranges.append(part._replace(start=start, end=min(part.end, start + size)))
    return ranges
