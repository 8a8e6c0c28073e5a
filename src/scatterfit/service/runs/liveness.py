"""Uses what the platform knows about the workers of a run."""

import asyncio
import math
import time
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.platforms.interface import FleetReport, Platform
from scatterfit.protocol.control import Control, find_last_control_record, find_latest_control
from scatterfit.protocol.failures import list_latest_messages
from scatterfit.protocol.progress import read_round_start_time
from scatterfit.protocol.run import Run
from scatterfit.service.status import RunResult

EXIT_TIMEOUT_SECONDS = 30.0
UNMETERED_EXIT_SECONDS = 2.0


async def wait_for_workers(platform: Platform, run: Run, deadline: float = math.inf) -> None:
    """Wait for the invocations of a run that has ended, so that its bill is complete."""
    deadline = min(deadline, get_monotonic_time() + EXIT_TIMEOUT_SECONDS)
    while get_monotonic_time() < deadline:
        try:
            async with asyncio.timeout_at(deadline):
                fleet = await platform.fetch_fleet_report(run.spec.run_id)
        except TimeoutError:
            return
        if fleet is None or not fleet.invocation_count:
            await _wait_for_unknown_workers(run, fleet)
            return
        await asyncio.sleep(0.1)


async def _wait_for_unknown_workers(run: Run, fleet: FleetReport | None) -> None:
    """Wait `UNMETERED_EXIT_SECONDS`, unless `fleet` covers the run's current launch."""
    if fleet is not None and fleet.launch_epochs is None:
        return
    with suppress(TimeoutError, StoreError):
        async with asyncio.timeout(UNMETERED_EXIT_SECONDS):
            if not await is_known_dead(run, fleet):
                await asyncio.sleep(UNMETERED_EXIT_SECONDS)


async def is_known_dead(run: Run, fleet: FleetReport | None) -> bool:
    """Return whether `fleet` shows that no worker of the run's current launch is alive."""
    if fleet is None or fleet.invocation_count:
        return False
    return fleet.is_conclusive((await find_last_control_record(run)).launch_epoch)


async def find_dead_launch(platform: Platform, run: Run, control: Control) -> int | None:
    """Return `control.launch_epoch` if its workers are dead. This sends no store request."""
    fleet = await platform.fetch_fleet_report(run.spec.run_id)
    if fleet is None or fleet.invocation_count:
        return None
    is_alive = fleet.is_alive(control.launch_time, time.time())
    is_conclusive = fleet.is_conclusive(control.launch_epoch)
    # A platform that has restarted may not have learned of the surviving workers yet.
    has_restarted = fleet.platform_start_time > control.launch_time
    return None if is_alive or has_restarted or not is_conclusive else control.launch_epoch


async def add_platform_failures(
    run: Run, result: RunResult, fleet: FleetReport | None
) -> RunResult:
    """Complete the diagnosis of a stall with the failures that only the platform has seen."""
    reason = result.reason or ""
    if fleet is None or not result.lacks_progress:
        return result
    start_time = await read_round_start_time(run, await find_latest_control(run))
    messages = list_latest_messages(fleet.failures, start_time)
    if not (new_messages := [message for message in messages if message not in reason]):
        return result
    return replace(result, reason=f"{reason}; the platform reports: {'; '.join(new_messages)}")
