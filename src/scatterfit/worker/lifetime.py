"""The end of an invocation's lifetime: the handover to its successor, and its exit."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from scatterfit.core.concurrency import gather
from scatterfit.fleet.handover import (
    EXIT_MARGIN_SECONDS,
    compute_handover_lead,
    estimate_load_seconds,
)
from scatterfit.fleet.meter import UsageMeter
from scatterfit.protocol.failures import create_lifetime_failure, write_failure
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import WorkerExit
from scatterfit.worker.liveness.spares import MAX_SPARE_ROUND_COUNT
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import ROUND, STARTUP


async def exit_before_lifetime(runtime: Runtime) -> NoReturn:
    """Raise `WorkerExit` while there is still time to store the report."""
    await asyncio.sleep(runtime.get_remaining_seconds() - EXIT_MARGIN_SECONDS)
    raise WorkerExit("the lifetime ended")


async def hand_over_in_time(worker: WorkerContext, meter: UsageMeter) -> None:
    """Start the successor, or stall the run if successive lifetimes finish no task."""
    load_seconds = _estimate_load_seconds(worker)
    await _wait_for_handover_time(worker, load_seconds)
    is_slow = worker.speed.is_slow.is_set()
    await meter.record_before_handover()
    invocation = worker.invocation
    claim_manager = worker.claim_manager
    has_progressed = worker.progress.is_advancing(invocation.has_predecessor_progressed)
    claim = claim_manager.held.get(claim_manager.own_index)
    attempt_count = claim_manager.get_attempt_count(claim)
    max_attempt_count = worker.supervisor.control.limits.max_attempt_count
    if (
        claim is not None
        and not has_progressed
        and attempt_count >= max_attempt_count
        and not await claim_manager.has_advanced_since(
            claim.worker_index, claim.attempt - max_attempt_count + 1
        )
    ):
        await worker.supervisor.stall_run(
            f"worker {claim_manager.own_index} finished no task within workers.lifetime_seconds = "
            f"{invocation.fleet.lifetime_seconds} in {attempt_count} attempts"
        )
    round_seconds = worker.durations.get_typical(ROUND, default=1.0)
    spare_seconds = load_seconds + MAX_SPARE_ROUND_COUNT * round_seconds
    # Near the end of this lifetime, the successor has no time to get ready as a spare.
    is_spare = is_slow and worker.runtime.get_remaining_seconds() > 2 * spare_seconds
    handover = claim_manager.hand_over(has_progressed, spare_seconds if is_spare else 0.0)
    await gather([handover, _store_lifetime_failure(worker)])


async def _store_lifetime_failure(worker: WorkerContext) -> None:
    """Record the cause of a stall timeout that may expire before the attempts are used up."""
    is_blocked = worker.run.client.get_retried_error() is not None  # A longer lifetime is no help.
    if worker.progress.busy_count and not (worker.progress.finished_task_count or is_blocked):
        failure = create_lifetime_failure(worker.invocation.fleet.lifetime_seconds)
        await write_failure(worker.run.client, worker.run.keys, failure)


def _estimate_load_seconds(worker: WorkerContext) -> float:
    if not worker.run.topology.is_model_fleet(worker.invocation.fleet_index):
        return 0.0
    spec = worker.run.spec
    interval = max(stage.checkpoint_interval for stage in spec.list_stages())
    return estimate_load_seconds(spec.job, worker.invocation.fleet, interval)


async def _wait_for_handover_time(worker: WorkerContext, load_seconds: float) -> None:
    while True:
        lead_seconds = compute_handover_lead(
            startup_seconds=worker.durations.get_typical(STARTUP, default=0.0),
            round_seconds=worker.durations.get_typical(ROUND, default=1.0),
            load_seconds=load_seconds,
            lifetime_seconds=worker.invocation.fleet.lifetime_seconds,
        )
        spare_seconds = worker.runtime.get_remaining_seconds() - lead_seconds
        if spare_seconds <= 0 and worker.claim_manager.has_joined:
            return
        with suppress(TimeoutError):
            async with asyncio.timeout(max(0.1, spare_seconds / 2)):
                await worker.speed.is_slow.wait()
            return
