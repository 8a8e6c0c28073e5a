"""The grouping of shards and slices in a round. It is part of the computation."""

import math
from dataclasses import dataclass
from itertools import pairwise

MAX_ONE_LEVEL_SHARD_COUNT = 32
MAX_DEEPFM_ONE_LEVEL_SHARD_COUNT = 64
"""Its many rounds of large payloads lose more time to a second level than that saves requests."""


@dataclass(frozen=True)
class Grid:
    """A model has as many slices as the job has shards.

    A contribution has one section per slice group. With one level, every slice is its own group
    and its owner sums the sections of all shards in shard order. With two levels, the sections of
    each shard group are summed first, and the owner sums these partial sums in group order.
    """

    shard_count: int
    shard_groups: tuple[range, ...]
    slice_groups: tuple[range, ...]

    @property
    def is_two_level(self) -> bool:
        return len(self.shard_groups) > 1


def get_max_one_level_shard_count(model_type: str) -> int:
    return MAX_DEEPFM_ONE_LEVEL_SHARD_COUNT if model_type == "deepfm" else MAX_ONE_LEVEL_SHARD_COUNT


def split_evenly(item_count: int, part_count: int) -> tuple[range, ...]:
    """Split `range(item_count)` into consecutive ranges whose lengths differ by at most 1."""
    bounds = (item_count * index // part_count for index in range(part_count + 1))
    return tuple(range(start, end) for start, end in pairwise(bounds))


def create_grid(
    shard_count: int, max_one_level_shard_count: int = MAX_ONE_LEVEL_SHARD_COUNT
) -> Grid:
    """Return the grid of a job. Two levels have at most one partial sum per shard.

    A shard group costs a request per shard and round, and a slice group costs two: one for the
    contribution's section and one for the bundle. So there are fewer slice groups.
    """
    slice_group_count = math.ceil(math.sqrt(shard_count / 2))
    shard_group_count = math.isqrt(shard_count)
    if shard_count <= max_one_level_shard_count or shard_group_count == 1:
        shard_group_count = 1
        slice_group_count = shard_count
    return Grid(
        shard_count,
        split_evenly(shard_count, shard_group_count),
        split_evenly(shard_count, slice_group_count),
    )
