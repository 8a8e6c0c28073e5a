"""How a worker divides the memory that its replica leaves. No choice here affects a result."""

from typing import NamedTuple

from scatterfit.billing import WORKER_BYTES_PER_SECOND
from scatterfit.config.model import ModelConfig
from scatterfit.grid import create_grid
from scatterfit.worker.prefetch import MAX_PENDING_BYTES

STEP_CONCURRENCY = 8
"""Bounds the memory of a worker with many shards. A task waits only for earlier steps."""
ONE_LEVEL_BARRIER_SECONDS, TWO_LEVEL_BARRIER_SECONDS = 2, 4
"""The prefetch buffer holds what the link carries during the barriers of a round."""
PREFETCH_BYTES_PER_MEMORY_MB = 100_000
MIN_SLICE_BYTES_PER_MEMORY_MB = 100_000
MODEL_BYTES_PER_MEMORY_MB = 310_000
"""For the replica and the slices together."""
FM_PARAMETER_SIZES, OTHER_PARAMETER_SIZES = (8, 7), (12, 10)
"""The bytes per parameter of a replica, and of all slices of a quantized version."""


class MemoryBudget(NamedTuple):
    prefetch_bytes: int
    """Downloaded bytes. Parsed text takes less."""
    merge_count: int
    """The number of slices that are read, merged or written at a time."""
    cached_count: int
    """The number of slices that are kept for the next round. The others are downloaded again."""


def plan_memory_budget(
    model: ModelConfig, shard_count: int, owned_count: int, memory_mb: int
) -> MemoryBudget:
    """Return the budget of a worker that owns `owned_count` slices.

    A merge holds two copies of its slice, one of which is the cached one. If even one merge
    exceeds the slices' share of the memory, the prefetch buffer shrinks by the excess.
    """
    sizes = FM_PARAMETER_SIZES if model.type == "fm" else OTHER_PARAMETER_SIZES
    replica_bytes, version_bytes = (size * (model.parameter_count or 0) for size in sizes)
    slice_bytes = max(1, version_bytes // shard_count)
    available_bytes = max(
        memory_mb * MODEL_BYTES_PER_MEMORY_MB - replica_bytes,
        memory_mb * MIN_SLICE_BYTES_PER_MEMORY_MB,
    )
    is_two_level = create_grid(shard_count).is_two_level
    seconds = TWO_LEVEL_BARRIER_SECONDS if is_two_level else ONE_LEVEL_BARRIER_SECONDS
    prefetch_bytes = min(
        memory_mb * PREFETCH_BYTES_PER_MEMORY_MB, int(seconds * WORKER_BYTES_PER_SECOND)
    )
    excess_bytes = max(0, 2 * slice_bytes - available_bytes)
    prefetch_bytes = max(prefetch_bytes - excess_bytes, min(prefetch_bytes, MAX_PENDING_BYTES))
    copy_count = available_bytes // slice_bytes
    is_all_cached = owned_count == 1 or copy_count > owned_count
    merge_count = copy_count - owned_count if is_all_cached else copy_count // 2
    merge_count = min(max(merge_count, 1), STEP_CONCURRENCY)
    cached_count = owned_count if is_all_cached else max(copy_count - 2 * merge_count, 0)
    return MemoryBudget(prefetch_bytes, merge_count, cached_count)
