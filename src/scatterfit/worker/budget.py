"""How a worker divides the memory that its replica leaves. No choice here affects a result."""

from typing import NamedTuple

from scatterfit.config.job import ResolvedJob
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.models.interface.family import load_family
from scatterfit.worker.prefetch import MIN_BUFFER_BYTES

STEP_CONCURRENCY = 8
"""Bounds the memory of a worker with many shards. A task waits only for earlier steps."""
WORKING_SET_CONCURRENCY = 3
"""With working sets: one task downloads its rows, one trains and one uploads."""
WORKING_SET_ROUND_COUNT = 2
"""With working sets, the parsed rows of at most this many rounds are in memory."""
WORKING_SET_FRACTION = 0.25
"""Of the memory beyond `RESERVED_BYTES`, for the working set and the payloads of a round."""
OWNER_FRACTION = 0.6
"""Of that memory, for the slices and then for the retained rows."""
BARRIER_SECONDS = 4
"""The prefetch buffer holds at most what the link carries during the barriers of a round."""
RESERVED_BYTES = 400 << 20
"""The libraries, the downloads that have not been parsed, and the smallest payloads."""
PREFETCH_FRACTION = 0.3
"""Of the memory that the replica and `RESERVED_BYTES` leave. Payloads need the rest."""
IDLE_BODY_FRACTION = 0.4
"""Of the prefetch buffer, for the memory of parsed downloads, which the next ones reuse."""
MIN_SLICE_BYTES_PER_MEMORY_MB = 100_000
MODEL_BYTES_PER_MEMORY_MB = 310_000
"""For the replica and the slices together."""
QUANTIZED_MERGE_FACTOR = 0.5
FLOAT32_MERGE_FACTOR = 2.0
"""What a merge holds besides its slice, relative to that: its sections and its delta, or the
packed copy of a checkpoint."""


class MemoryBudget(NamedTuple):
    prefetch_bytes: int
    """The parsed rows that are buffered."""
    merge_count: int
    """The number of slices that are read, merged or written at a time."""
    cached_count: int
    """The number of slices that are kept for the next round. The others are restored again."""
    takeover_cached_count: int = 0
    """How many slices of other workers fit in addition."""
    retained_bytes: int = 0
    """The parsed rows that are kept after their keys were listed. Others are read twice."""
    max_slice_count: int = 1
    """The most slices that are in memory at a time, however many the worker has taken over."""


class ReadAheadPlan(NamedTuple):
    distance: int
    """The stored bytes that are downloaded ahead of the parser."""
    peak_bytes: int


PREPARATION_BUDGET = MemoryBudget(prefetch_bytes=MIN_BUFFER_BYTES, merge_count=1, cached_count=0)
"""For a fleet without a model, whose memory is planned for the records of its keyed exchanges."""


def plan_memory_budget(job: ResolvedJob, owned_count: int, memory_mb: int) -> MemoryBudget:
    """Return the budget of a worker that owns `owned_count` slices of a resolved `job`.

    The second half of the largest prefetch buffer gets only what the slices leave of their share of
    the memory, and so do retained rows. If even one merge exceeds that share, the buffer shrinks by
    the excess.
    """
    replica_bytes, slice_bytes, merge_bytes = estimate_model_sizes(job)
    free_bytes = max((memory_mb << 20) - RESERVED_BYTES, 0)
    if job.workers.has_working_sets:
        replica_bytes = int(WORKING_SET_FRACTION * free_bytes)
        available_bytes = int(OWNER_FRACTION * free_bytes)
    else:
        available_bytes = max(
            memory_mb * MODEL_BYTES_PER_MEMORY_MB - replica_bytes,
            memory_mb * MIN_SLICE_BYTES_PER_MEMORY_MB,
        )
    is_all_cached = owned_count <= 1 or owned_count * slice_bytes + merge_bytes <= available_bytes
    reserved_bytes = owned_count * slice_bytes if is_all_cached else 0
    task_bytes = merge_bytes if is_all_cached else slice_bytes + merge_bytes
    max_count = WORKING_SET_CONCURRENCY if job.workers.has_working_sets else STEP_CONCURRENCY
    merge_count = min(max((available_bytes - reserved_bytes) // task_bytes, 1), max_count)
    spare_bytes = available_bytes - min(merge_count, owned_count) * task_bytes
    cached_count = owned_count if is_all_cached else max(spare_bytes, 0) // slice_bytes
    max_bytes = int(BARRIER_SECONDS * WORKER_BYTES_PER_SECOND)
    share_bytes = int(PREFETCH_FRACTION * (free_bytes - replica_bytes))
    unused_bytes = spare_bytes - cached_count * slice_bytes
    retained_bytes = min(max(unused_bytes, 0), share_bytes) * job.workers.has_working_sets
    unused_bytes -= retained_bytes
    prefetch_bytes = min(share_bytes, max_bytes, min(share_bytes, max_bytes // 2) + unused_bytes)
    unused_bytes -= max(0, prefetch_bytes - max_bytes // 2)
    unused_bytes = max(unused_bytes, 0)
    own_merge_count = min(merge_count, max(owned_count, 1))
    added_count = min(merge_count - own_merge_count, unused_bytes // (slice_bytes + merge_bytes))
    takeover_count = (unused_bytes - added_count * merge_bytes) // slice_bytes
    return MemoryBudget(
        prefetch_bytes=max(prefetch_bytes, MIN_BUFFER_BYTES),
        merge_count=own_merge_count + added_count,
        cached_count=cached_count,
        takeover_cached_count=takeover_count,
        retained_bytes=retained_bytes,
        max_slice_count=min(cached_count + own_merge_count, max(owned_count, 1)) + takeover_count,
    )


def plan_read_ahead(
    budget: MemoryBudget, task_row_bytes: float, task_read_bytes: float
) -> ReadAheadPlan:
    """Plan the downloads of logs for a worker with working sets and one shard.

    It parses rows only during the barriers, which are too short for their download. With a whole
    task ahead, the link works during the training instead. The downloads get the memory that the
    parsed rows leave. The arguments are the parsed and the stored bytes of the largest task.
    """
    free_bytes = budget.prefetch_bytes + budget.retained_bytes
    free_bytes = max(0, free_bytes - round(WORKING_SET_ROUND_COUNT * task_row_bytes))
    # A reader schedules no more than the task that it parses and the next one.
    if free_bytes >= 2 * task_read_bytes:
        return ReadAheadPlan(round(task_read_bytes), round(2 * task_read_bytes))
    # The file that it parses, the later ones, and the last of those each hold up to the distance.
    return ReadAheadPlan(free_bytes // 3, free_bytes)


def estimate_model_sizes(job: ResolvedJob) -> tuple[int, int, int]:
    """Return the bytes of the replica, of a slice, and of the rest of a merge."""
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    slice_bytes = sizes.hash_bucket_count * sizes.version_size // job.training.shard_count
    factor = QUANTIZED_MERGE_FACTOR if sizes.is_quantized else FLOAT32_MERGE_FACTOR
    factor += sizes.has_copying_merge
    replica_bytes = sizes.hash_bucket_count * sizes.resident_size
    return replica_bytes, max(1, slice_bytes), max(1, int(factor * slice_bytes))
