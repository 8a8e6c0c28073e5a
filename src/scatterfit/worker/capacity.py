"""Fits the training fleet to what the concurrency quota admits. See journal/capacity.md.

A round lasts as long as the worker with the most shards needs. So if one worker is missing, half of
the fleet is as fast as the rest of it, at half the bill. A change is an ordinary launch with
another `Control.launched_count`, and the shards stay the same.
"""

import asyncio
import math
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.errors import FunctionError
from scatterfit.fleet.handover import estimate_load_seconds
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.meter import find_limit_refusal, read_remaining_budget
from scatterfit.protocol.control import get_launched_count
from scatterfit.protocol.failures import QUOTA_FAILURE
from scatterfit.protocol.stages import StageKind
from scatterfit.worker.budget import plan_memory_budget
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.timing import ROUND

TICK_SECONDS = 1.0
REPLACEMENT_TIMEOUT_SECONDS = 3.0
"""A replacement that takes longer to claim its index may be waiting for the quota."""
MIN_REMAINING_ROUND_COUNT = 8
"""Fewer rounds do not repay a launch."""
FIRST_GROWTH_CHECK_SECONDS = 30.0
MAX_CHECK_INTERVAL_SECONDS = 240.0
LAUNCH_SECONDS = 10.0
"""For the old workers to exit and the new ones to start."""
MAX_PEAK_FRACTION = 0.85


def count_even_workers(shard_count: int, capacity: int) -> int:
    """Return the fewest workers that are as fast as `capacity` allows. The watchdog needs one."""
    worker_shard_count = math.ceil(shard_count / max(1, capacity - 1))
    return math.ceil(shard_count / worker_shard_count)


async def shrink_fleet_at_quota(worker: WorkerContext) -> None:
    """Launch a smaller fleet if this worker serves an index whose replacement cannot start."""
    claim_manager = worker.claim_manager
    timeout_seconds = REPLACEMENT_TIMEOUT_SECONDS
    waited_seconds = 0.0
    while True:
        await asyncio.sleep(TICK_SECONDS)
        waited_seconds = waited_seconds + TICK_SECONDS if claim_manager.count_takeovers() else 0.0
        if waited_seconds < timeout_seconds or not _is_launch_worthwhile(worker):
            continue
        waited_seconds = 0.0
        await claim_manager.refresh()
        if not claim_manager.count_takeovers():
            continue
        timeout_seconds = min(2 * timeout_seconds, MAX_CHECK_INTERVAL_SECONDS)
        if await _count_free_environments(worker, max_count=1):
            continue
        launched_count = worker.supervisor.control.launched_count
        claims = await map_concurrently(claim_manager.claims.find_latest, range(launched_count))
        capacity = len({claim.invocation_id for claim in claims if claim is not None})
        if capacity < launched_count:
            await _resize_fleet(worker, capacity)


async def grow_fleet_with_quota(worker: WorkerContext) -> None:
    """Let the worker of index 0 launch more of the planned fleet once the quota has room for it."""
    control = worker.supervisor.control
    if worker.invocation.worker_index != 0 or control.launched_count >= control.fleet.worker_count:
        return
    interval_seconds = FIRST_GROWTH_CHECK_SECONDS
    while True:
        round_index = worker.run.get_open_round_index()
        await asyncio.sleep(interval_seconds)
        interval_seconds = min(2 * interval_seconds, MAX_CHECK_INTERVAL_SECONDS)
        # Without a commit in between, launches could alternate for ever.
        if worker.run.get_open_round_index() == round_index or not _is_launch_worthwhile(worker):
            continue
        budget_usd = await read_remaining_budget(worker.run, control)
        max_count = get_launched_count(worker.run, control.fleet, budget_usd)
        if not _is_growth_worthwhile(worker, max_count):
            continue
        free_count = await _count_free_environments(worker, max_count + 1 - control.launched_count)
        capacity = control.launched_count + free_count
        if _is_growth_worthwhile(worker, count_even_workers(worker.run.spec.shard_count, capacity)):
            await _resize_fleet(worker, capacity)


def _count_remaining_rounds(worker: WorkerContext) -> int:
    return worker.stage.rounds.stop - worker.run.get_open_round_index()


def _is_launch_worthwhile(worker: WorkerContext) -> bool:
    is_training = worker.stage.kind is StageKind.TRAINING and worker.invocation.replay is None
    has_rounds = _count_remaining_rounds(worker) >= MIN_REMAINING_ROUND_COUNT
    return is_training and has_rounds and worker.claim_manager.is_staying()


def _is_growth_worthwhile(worker: WorkerContext, worker_count: int) -> bool:
    """Return whether `worker_count` workers save more than twice the time that they need to start.

    The new workers restore all slices, and a round has latencies that more workers do not shorten.
    """
    control = worker.supervisor.control
    spec = worker.run.spec
    old_shard_count = math.ceil(spec.shard_count / control.launched_count)
    saved_fraction = 1 - math.ceil(spec.shard_count / worker_count) / old_shard_count
    remaining_seconds = _count_remaining_rounds(worker) * worker.durations.get_typical(ROUND, 0.0)
    fleet = replace(control.fleet, worker_count=worker_count)
    load_seconds = estimate_load_seconds(spec.job, fleet, worker.stage.spec.checkpoint_interval)
    return saved_fraction * remaining_seconds > 2 * LAUNCH_SECONDS + load_seconds


async def _count_free_environments(worker: WorkerContext, max_count: int) -> int:
    """Return how many simultaneous warm-ups the platform admits."""
    invocation = worker.invocation

    async def try_warm_up(index: int) -> bool:
        warm_up = Invocation(
            run_id=invocation.run_id,
            fleet=replace(invocation.fleet, warm_up_count=0),
            fleet_index=invocation.fleet_index,
            launch_epoch=invocation.launch_epoch,
            worker_index=index,
            budget_usd=invocation.budget_usd,
            is_warm_up=True,
        )
        with suppress(FunctionError):
            return await worker.runtime.invoke_and_watch(warm_up) != QUOTA_FAILURE
        return False

    return sum(await gather(map(try_warm_up, range(max_count))))


async def _resize_fleet(worker: WorkerContext, capacity: int) -> None:
    worker_count = count_even_workers(worker.run.spec.shard_count, capacity)
    reason = f"the concurrency quota admits {capacity} invocations"
    memory_mb = _choose_memory_size(worker, worker_count)
    if memory_mb is not None and _is_launch_worthwhile(worker):
        await worker.supervisor.resize_fleet(worker_count, memory_mb, reason)


def _choose_memory_size(worker: WorkerContext, worker_count: int) -> int | None:
    """Return the smallest size that suits the shards of each of `worker_count` workers, if any.

    The quota counts invocations of any size. A worker with too little memory reads its rows twice,
    or restores its slices in every round. Up to one vCPU, a larger one is as much faster as dearer.
    """
    job = worker.run.spec.job
    fleet = worker.supervisor.control.fleet
    planned_shard_count = math.ceil(worker.run.spec.shard_count / fleet.worker_count)
    shard_count = math.ceil(worker.run.spec.shard_count / worker_count)
    planned = plan_memory_budget(job, planned_shard_count, job.workers.memory_mb)
    cpu_mb = min(job.workers.memory_mb * shard_count / planned_shard_count, MEMORY_MB_PER_VCPU)

    def is_suitable(memory_mb: int) -> bool:
        budget = plan_memory_budget(job, shard_count, memory_mb)
        has_slices = budget.cached_count >= shard_count or not planned.cached_count
        has_rows = budget.retained_bytes >= planned.retained_bytes
        return has_slices and has_rows and memory_mb >= cpu_mb

    sizes = _list_memory_sizes(worker, worker_count)
    return next(filter(is_suitable, sizes), sizes[-1] if sizes else None)


def _list_memory_sizes(worker: WorkerContext, worker_count: int) -> list[int]:
    """Return the sizes that the run allows, and at which the workers will probably survive."""
    control = worker.supervisor.control
    sizes = [control.fleet.memory_mb]
    larger_sizes = control.list_larger_memory_sizes(worker.run)
    # A whole fleet has more than the planned size only if it has run out of memory.
    if larger_sizes and control.launched_count < control.fleet.worker_count:
        sizes = [worker.run.spec.job.workers.memory_mb]
    sizes += [
        size
        for size in larger_sizes
        if size > sizes[0] and not find_limit_refusal(control.limits.max_cost_usd, size)
    ]
    if worker_count > control.launched_count:
        return sizes
    # This worker has taken over an index, so its peak is about that of the smaller fleet.
    return [
        size for size in sizes if MAX_PEAK_FRACTION * size > worker.runtime.get_peak_memory_mb()
    ]
