"""Uses what the platform knows about the workers of a run."""

import asyncio
import math
import time

from msgspec.structs import replace

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.platforms.interface import FleetReport, Platform
from scatterfit.protocol.control import Control, find_last_control_record, find_latest_control
from scatterfit.protocol.failures import list_latest_messages
from scatterfit.protocol.progress import read_round_start_time
from scatterfit.protocol.run import Run
from scatterfit.service.runs.status import RunResult

EXIT_TIMEOUT_SECONDS = 30.0
UNMETERED_EXIT_SECONDS = 2.0


async def wait_for_workers(platform: Platform, run_id: str, deadline: float = math.inf) -> None:
    """Wait for the invocations of a run that has ended, so that its bill is complete."""
    deadline = min(deadline, get_monotonic_time() + EXIT_TIMEOUT_SECONDS)
    while get_monotonic_time() < deadline:
        fleet = await platform.fetch_fleet_report(run_id)
        if fleet is None:
            await asyncio.sleep(UNMETERED_EXIT_SECONDS)
        if fleet is None or not fleet.invocation_count:
            return
        await asyncio.sleep(0.1)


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
    if fleet is None or result.state != "stalled":
        return result
    start_time = await read_round_start_time(run, await find_latest_control(run))
    messages = list_latest_messages(fleet.failures, start_time)
    if not (new_messages := [message for message in messages if message not in reason]):
        return result
    return replace(result, reason=f"{reason}; the platform reports: {'; '.join(new_messages)}")
