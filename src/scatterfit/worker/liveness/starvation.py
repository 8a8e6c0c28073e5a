"""Replaces an invocation that lacks CPU time or a bucket, if no other worker could evict it."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.errors import FunctionError, StoreUnavailableError
from scatterfit.fleet.invocation import Invocation
from scatterfit.storage.client import MAX_BACKOFF_SECONDS, StoreClient
from scatterfit.storage.hedging import ATTEMPT_TIMEOUT_SECONDS
from scatterfit.worker.exceptions import WorkerExit
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Progress

MIN_CPU_FRACTION = 0.05
"""Of the function's CPU share. A machine needs over 20 busy workers per core to give less."""
MAX_STARVED_SECONDS = 10.0
IDLE_DECAY_FRACTION = 0.25
"""The short waits of a starved worker undo little, and the long ones of a healthy worker all."""
ENVIRONMENT_TIMEOUT_SECONDS = 15.0
TICK_SECONDS = 0.5
MAX_TIMER_DELAY_SECONDS = 0.05
"""A process that uses almost no CPU time wakes up later only if it is not being scheduled."""


async def hand_over_when_starved(
    runtime: Runtime,
    client: StoreClient,
    progress: Progress,
    claim_manager: ClaimManager,
    row_lock: asyncio.Lock,
    memory_mb: int,
) -> NoReturn:
    """Start a successor and exit, since the successor may be queued behind this invocation.

    A busy worker needs the CPU if no request is pending, it wakes up late or a thread is runnable.
    A tick counts as two at most, so that a pause of the process is not starvation. During the
    startup a thread must also be runnable, because imports wait for the container image.
    """
    min_cpu_share = MIN_CPU_FRACTION * min(1.0, memory_mb / MEMORY_MB_PER_VCPU)
    starved_seconds = 0.0
    while starved_seconds < MAX_STARVED_SECONDS or not claim_manager.has_joined:
        start_cpu_seconds = runtime.get_cpu_seconds()
        start_time = get_monotonic_time()
        await asyncio.sleep(TICK_SECONDS)
        seconds = min(get_monotonic_time() - start_time, 2 * TICK_SECONDS)
        is_late = seconds > TICK_SECONDS + MAX_TIMER_DELAY_SECONDS
        cpu_ratio = (runtime.get_cpu_seconds() - start_cpu_seconds) / (min_cpu_share * seconds)
        if cpu_ratio > 1:
            starved_seconds = max(0.0, starved_seconds - cpu_ratio * seconds)
        elif not progress.busy_count:
            starved_seconds = max(0.0, starved_seconds - IDLE_DECAY_FRACTION * seconds)
        elif not (progress.is_past_startup() or runtime.is_waiting_for_cpu()):
            continue
        elif is_late or not client.pending_request_count or runtime.is_waiting_for_cpu():
            starved_seconds += seconds
    async with TaskScope() as scope:
        scope.start(row_lock.acquire())  # Invoking needs CPU time, so no further task starts.
        await claim_manager.start_successor(is_predecessor_starved=True)
    raise WorkerExit("starved of CPU time")


async def hand_over_when_partitioned(
    supervisor: Supervisor, claim_manager: ClaimManager
) -> NoReturn:
    """Start a successor and exit if this worker reaches only a part of the store.

    Its peers get the time to evict it first. They may all be queued, or partitioned too.
    """
    while True:
        await asyncio.sleep(TICK_SECONDS)
        is_only_worker = len(claim_manager.held) == supervisor.control.launched_count
        delay_seconds = 0 if is_only_worker else 2 * supervisor.control.get_heartbeat_interval()
        if supervisor.is_partitioned(delay_seconds):
            await supervisor.refresh()  # This lasts as long as an outage of the whole store.
            await asyncio.sleep(2 * MAX_BACKOFF_SECONDS)
            if supervisor.is_partitioned():
                await claim_manager.start_successor(is_predecessor_starved=True)
                raise WorkerExit("cannot reach a part of the store")


async def free_quota_when_blocked(
    runtime: Runtime,
    client: StoreClient,
    progress: Progress,
    supervisor: Supervisor,
    claim_manager: ClaimManager,
) -> NoReturn:
    """Start a successor and exit if the store blocks this worker and the quota is used up.

    Only another host can tell a partition from an outage, and not even the watchdog could start.
    If it is an outage, the successor waits for the rest of the stall timeout.
    """
    control = supervisor.control
    # An eviction and `hand_over_when_partitioned` come first, since they keep the worker's usage.
    timeout_seconds = supervisor.get_partition_timeout() + 3 * control.get_heartbeat_interval()
    blocked_seconds = 0.0
    while True:
        await asyncio.sleep(TICK_SECONDS)
        blocked_seconds += TICK_SECONDS
        idle_seconds = progress.get_seconds_since_advance()
        if idle_seconds is not None:
            blocked_seconds = min(blocked_seconds, idle_seconds)
        if (error := client.get_retried_error()) is None:  # A hang has none until its timeout.
            blocked_seconds = min(blocked_seconds, ATTEMPT_TIMEOUT_SECONDS)
        elif blocked_seconds > timeout_seconds:
            if await claim_manager.probe_quota():
                await claim_manager.start_successor(
                    store_timeout_seconds=control.limits.stall_timeout_seconds
                    - supervisor.get_partition_timeout(),
                    blocked_environment_id=runtime.read_environment_id(),
                )
                # After an error, the successor is more likely to get another execution environment.
                raise StoreUnavailableError(f"a blocked worker freed the quota: {error}")
            blocked_seconds = 0.0


async def leave_blocked_environment(
    runtime: Runtime, client: StoreClient, invocation: Invocation
) -> None:
    """Repeat `invocation` and exit if it is blocked in the same environment as its predecessor.

    The repetitions share `store_timeout_seconds`.
    """
    remaining_seconds = (invocation.store_timeout_seconds or 0.0) - ENVIRONMENT_TIMEOUT_SECONDS
    if remaining_seconds <= 0 or runtime.read_environment_id() != invocation.blocked_environment_id:
        return
    await asyncio.sleep(ENVIRONMENT_TIMEOUT_SECONDS)
    if client.usage.downloaded_bytes == 0 and (error := client.get_retried_error()):
        elapsed_seconds = invocation.elapsed_seconds + ENVIRONMENT_TIMEOUT_SECONDS
        with suppress(FunctionError):
            await runtime.invoke(
                replace(
                    invocation,
                    store_timeout_seconds=remaining_seconds,
                    elapsed_seconds=elapsed_seconds,
                )
            )
            raise StoreUnavailableError(f"a blocked worker freed the quota: {error}")
