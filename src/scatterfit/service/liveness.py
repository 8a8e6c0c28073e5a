"""What the platform knows about the workers of a run. Only the emulator reports anything."""

import asyncio
import time
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.client import fetch_function_usage
from scatterfit.fleet.diagnosis import LAST_ERROR_LABEL
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.failures import (
    QUOTA_FAILURE,
    TimedFailure,
    create_invocation_failure,
    list_latest_messages,
)
from scatterfit.protocol.progress import read_round_start_time
from scatterfit.protocol.run import Run
from scatterfit.service.status import RunResult

LAUNCH_SECONDS = 5.0


class FleetReport(NamedTuple):
    invocation_count: int
    """The invocations of the run that are running or queued."""
    last_start_time: float
    platform_start_time: float
    failures: list[TimedFailure]
    """The failed invocations, and the quota if an invocation is waiting for it."""

    def is_alive(self, launch_time: float, now: float) -> bool:
        """Return whether workers run, or the launch at `launch_time` is about to start them."""
        is_launching = max(self.last_start_time, self.platform_start_time) < launch_time
        return self.invocation_count > 0 or (is_launching and now < launch_time + LAUNCH_SECONDS)


async def fetch_fleet_report(platform: PlatformConfig, run_id: str) -> FleetReport | None:
    endpoint = platform.function.endpoint
    credentials = platform.credentials
    if not (platform.is_emulated and endpoint and credentials):
        return None
    usage = await asyncio.to_thread(fetch_function_usage, endpoint, credentials, run_id)
    failures = [
        TimedFailure(record.end_time, create_invocation_failure(error, record.memory_mb))
        for record in usage.invocations
        if record.end_time and (error := record.error_message)
    ]
    if usage.queued_count:
        failures.append(TimedFailure(time.time(), QUOTA_FAILURE))
    return FleetReport(
        usage.running_count + usage.queued_count,
        max((record.start_time for record in usage.invocations), default=0.0),
        time.time() - usage.uptime_seconds,
        failures,
    )


async def add_platform_failures(
    run: Run, result: RunResult, fleet: FleetReport | None
) -> RunResult:
    """Complete the diagnosis of a stall with the failures that only the platform has seen."""
    reason = result.reason or ""
    if fleet is None or LAST_ERROR_LABEL not in reason:
        return result
    start_time = await read_round_start_time(run, await find_latest_control(run))
    messages = list_latest_messages(fleet.failures, start_time)
    if not (new_messages := [message for message in messages if message not in reason]):
        return result
    return replace(result, reason=f"{reason}; the platform reports: {'; '.join(new_messages)}")
