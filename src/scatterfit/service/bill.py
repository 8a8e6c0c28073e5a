"""The usage of a run: metered by the emulator, or else reported by the workers."""

import asyncio

from msgspec.structs import replace

from scatterfit.config.platform import PlatformConfig
from scatterfit.core.billing import Usage, sum_usage
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.emulator.client import RunUsage, get_run_usage
from scatterfit.protocol.reports import read_reports
from scatterfit.protocol.run import Run
from scatterfit.service.liveness import fetch_fleet_report

EXIT_TIMEOUT_SECONDS = 30.0
UNMETERED_EXIT_SECONDS = 2.0


async def read_usage(platform: PlatformConfig, run: Run) -> Usage:
    """Return the usage so far. Reports lack the invocations that are running or were killed."""
    metered: RunUsage | None = None
    if platform.is_emulated:
        metered = await asyncio.to_thread(get_run_usage, platform, run.spec.run_id)
        if metered.is_store_metered:
            return metered.usage
    reported = sum_usage([report.usage for report in await read_reports(run)])
    if metered is None:
        return reported
    usage = metered.usage
    return replace(reported, gb_seconds=usage.gb_seconds, invocation_count=usage.invocation_count)


async def wait_for_workers(platform: PlatformConfig, run_id: str) -> None:
    """Wait for the invocations of a run that has ended, so that its bill is complete."""
    deadline = get_monotonic_time() + EXIT_TIMEOUT_SECONDS
    while get_monotonic_time() < deadline:
        fleet = await fetch_fleet_report(platform, run_id)
        if fleet is None:
            await asyncio.sleep(UNMETERED_EXIT_SECONDS)
        if fleet is None or not fleet.invocation_count:
            return
        await asyncio.sleep(0.1)
