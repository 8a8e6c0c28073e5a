"""The rows of a table that each slice and slice group covers. Imports no kernel."""

from collections.abc import Sequence
from dataclasses import dataclass

from scatterfit.core.grid import Grid, split_evenly


@dataclass(frozen=True)
class TablePartition:
    """Ranges of row indices. A table with fewer rows than slices has empty ranges."""

    row_count: int
    slices: tuple[range, ...]
    slice_groups: tuple[range, ...]


def partition_table(row_count: int, grid: Grid) -> TablePartition:
    return group_slices(split_evenly(row_count, grid.shard_count), grid)


def group_slices(slices: Sequence[range], grid: Grid) -> TablePartition:
    """`slices` are consecutive, and start at row 0."""
    groups = (range(slices[group[0]].start, slices[group[-1]].stop) for group in grid.slice_groups)
    return TablePartition(slices[-1].stop, tuple(slices), tuple(groups))


def split_into_blocks(rows: range, max_row_count: int) -> list[range]:
    """Split `rows` evenly into the fewest ranges of at most `max_row_count` rows, or none."""
    block_count = -(-len(rows) // max_row_count)
    return [
        rows[part.start : part.stop] for part in split_evenly(len(rows), block_count or 1) if part
    ]
