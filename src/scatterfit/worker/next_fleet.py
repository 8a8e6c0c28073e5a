"""How the fleet of one stage starts that of the next. See journal/stage-fleets.md.

A change of fleets is an ordinary launch, so only one fleet is current at any time, and the watchdog
or a `resume` makes the same launch if this one fails. It follows the commit, so no worker is billed
for waiting. Its cold starts precede the commit: see warm_ups.py.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

from scatterfit.core.concurrency import gather
from scatterfit.errors import FunctionError, StoreError
from scatterfit.fleet.launch import launch_fleet, relaunch_fleet
from scatterfit.protocol.control import Control, find_latest_control
from scatterfit.protocol.failures import Failure, write_failure
from scatterfit.protocol.garbage import RETAINED_ROUND_COUNT, delete_intermediate_outputs
from scatterfit.protocol.phases import Phase
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import StagesComplete

LAUNCH_TIMEOUT_SECONDS = (1.0, 2.0)
"""The bounds of a random timeout, so that few workers repeat a launch that is late."""
POLL_SECONDS = 0.4
CLAIM_TIMEOUT_SECONDS = 6.0
"""For the cold start and the first claim of a fleet whose launcher may have died."""
BACKUP_LAUNCHER_INDEX = 1
DELETION_TIMEOUT_SECONDS = 5.0


async def start_next_fleet(worker: WorkerContext) -> NoReturn:
    """Exit once the fleet of the open stage is launched."""
    reason = f"round {worker.run.get_open_round_index()} has a fleet of its own"
    if await _replace_launch(worker, reason):
        await _delete_intermediate_outputs(worker)
    raise StagesComplete


async def start_next_phase(worker: WorkerContext, phase: Phase | None) -> NoReturn:
    """Exit once `phase` is launched. The round's stall timeout and generation limit continue."""
    index = phase.index if phase else 0
    reason = f"round {worker.run.get_open_round_index()} continues with phase {index + 1}"
    start_epoch = worker.supervisor.control.start_epoch
    await _replace_launch(worker, reason, phase=phase, start_epoch=start_epoch)
    raise StagesComplete


async def follow_next_phase(worker: WorkerContext) -> None:
    """Exit like `start_next_phase` if this worker has seen its launch before the last output."""
    control = worker.supervisor.control
    is_next_launch = control.start_epoch <= worker.invocation.launch_epoch < control.launch_epoch
    if control.phase and is_next_launch and not control.restart_count:
        await start_next_phase(worker, control.phase)


async def _replace_launch(worker: WorkerContext, reason: str, **changes: object) -> bool:
    """Return whether this worker has made the launch that follows its own.

    The holder of index 0 makes it at once, and any other worker if that is late.
    """
    runtime = worker.runtime
    control = worker.supervisor.control
    worker.supervisor.is_replacing_launch = True
    if 0 not in worker.claim_manager.held:
        control = await _wait_for_launch(worker, control)
    try:
        while _is_own_launch(worker, control):
            # The launch needs a root: a platform reports a death only to the invoker, which exits.
            control = await relaunch_fleet(
                runtime, worker.run, control, reason, None, True, None, **changes
            )
        if control.author == runtime.launcher_id:
            return True
        if worker.claim_manager.own_index == BACKUP_LAUNCHER_INDEX:
            await _repeat_lost_launch(worker, control)
    except FunctionError as error:  # The workers that have started take over, or the watchdog does.
        await write_failure(worker.run.client, worker.run.keys, Failure("invocation", str(error)))
    return False


def _is_own_launch(worker: WorkerContext, control: Control) -> bool:
    return control.state == "running" and control.launch_epoch == worker.invocation.launch_epoch


async def _wait_for_launch(worker: WorkerContext, control: Control) -> Control:
    """Return the record that ends this worker's launch, or the last one after a timeout."""
    with suppress(TimeoutError):
        async with asyncio.timeout(worker.runtime.random.uniform(*LAUNCH_TIMEOUT_SECONDS)):
            while _is_own_launch(worker, control):
                await asyncio.sleep(POLL_SECONDS)
                control = await find_latest_control(worker.run, control)
    return control


async def _repeat_lost_launch(worker: WorkerContext, control: Control) -> None:
    """Invoke the fleet of `control` again unless its last worker starts. A duplicate exits."""
    run = worker.run
    # Behind a full quota, this worker would only delay the fleet and lengthen its queue.
    if control.state != "running" or await run.client.head(run.keys.get_failure("quota")):
        return
    claim = run.keys.get_claim(control.launch_epoch, control.launched_count - 1, attempt=0)
    with suppress(TimeoutError):
        async with asyncio.timeout(CLAIM_TIMEOUT_SECONDS):
            while await run.client.head(claim) is None:
                await asyncio.sleep(POLL_SECONDS)
            return
    if await find_latest_control(run, control) == control:
        await launch_fleet(worker.runtime, run, control)


async def _delete_intermediate_outputs(worker: WorkerContext) -> None:
    """The workers of this fleet have metered those as short-lived. The final sweep repeats this."""
    last_stage = worker.run.topology.list_fleet_stages(worker.invocation.fleet_index)[-1]
    indices = worker.run.topology.list_rounds(last_stage.rounds.stop)[-RETAINED_ROUND_COUNT:]
    with suppress(TimeoutError, StoreError):
        async with asyncio.timeout(DELETION_TIMEOUT_SECONDS):
            await gather(delete_intermediate_outputs(worker.run, index) for index in indices)
