"""Tells a fleet that waits in the platform's queue from one that has died."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from scatterfit.core.concurrency import TaskScope
from scatterfit.errors import FunctionError, StoreError
from scatterfit.fleet.invocation import Invocation, WorkerLauncher
from scatterfit.protocol.control import Control, read_control
from scatterfit.protocol.failures import QUOTA_FAILURE
from scatterfit.protocol.keys import ACTIVE_RUN_PREFIX, WATCHDOG_MARKER_KEY
from scatterfit.protocol.progress import read_round_start_time
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import list_usage_entries, read_snapshot
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MIN_QUEUE_SECONDS = 60.0
"""A shorter wait of a successor may be due to the watchdog's own invocation."""
MAX_QUEUE_SECONDS = 3600.0
"""A function whose reserved concurrency is 0 would be waited for forever."""
PROBE_TIMEOUT_SECONDS = 3.0
"""The platform rejects an invocation at once, so a longer probe has started."""
MARKER_TIMEOUT_SECONDS = 2.0
MAX_WATCHDOG_SECONDS = 300.0
"""The lifetime of the watchdog's function. An older marker is that of a killed invocation."""


@asynccontextmanager
async def mark_watchdog(client: StoreClient, bucket: str) -> AsyncIterator[None]:
    """Store `WATCHDOG_MARKER_KEY` during the block, which does not wait for that write."""
    location = Location(bucket, WATCHDOG_MARKER_KEY)
    async with TaskScope() as scope:
        write = scope.start(client.put(location, b""))
        yield
        await asyncio.wait([write], timeout=MARKER_TIMEOUT_SECONDS)
    with suppress(TimeoutError, StoreError):
        await asyncio.wait_for(client.delete([location]), MARKER_TIMEOUT_SECONDS)


async def is_waiting_for_quota(launcher: WorkerLauncher, run: Run, control: Control) -> bool:
    """Return whether other jobs than `run` fill the concurrency quota."""
    now = launcher.get_wall_time()
    min_start_time = now - control.fleet.lifetime_seconds - MIN_QUEUE_SECONDS
    if await _has_earlier_fleet(run, control, min_start_time):
        return False
    if await _may_have_worker(run, min_start_time):
        return False
    if now > await read_round_start_time(run, control) + MAX_QUEUE_SECONDS:
        return False
    probe = Invocation(
        run_id=run.spec.run_id,
        fleet=control.fleet,
        launch_epoch=control.launch_epoch,
        worker_index=0,
        budget_usd=control.get_budget_usd(),
        is_quota_probe=True,
    )
    with suppress(TimeoutError, FunctionError):
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            return await launcher.invoke_and_watch(probe) == QUOTA_FAILURE
    return False


async def _has_earlier_fleet(run: Run, control: Control, min_launch_time: float) -> bool:
    """No client watches the invocations before a resume, which may freeze before any write."""
    previous = await read_control(run, control.start_epoch - 1) if control.start_epoch else None
    return previous is not None and previous.launch_time > min_launch_time


async def is_alone_with_watchdog(run: Run, now: float) -> bool:
    """Return whether the watchdog is running, possibly frozen, and no other run is active."""
    markers = await run.client.list_objects(Location(run.keys.buckets[0], ACTIVE_RUN_PREFIX))
    others = [info for info in markers if not info.key.startswith(run.keys.active_prefix.key)]
    is_watchdog = [info.key for info in others] == [WATCHDOG_MARKER_KEY]
    return is_watchdog and now < others[0].modified_time + MAX_WATCHDOG_SECONDS


async def _may_have_worker(run: Run, min_start_time: float) -> bool:
    """A frozen worker occupies the quota, and so does one whose claim is blocked."""
    marker = await run.client.head(run.keys.silent_worker_marker)
    if marker is not None and marker.modified_time > min_start_time:
        return True
    listing = await run.client.list_objects(run.keys.liveness_prefix)
    if any("/claim-" in info.key and info.modified_time > min_start_time for info in listing):
        return True
    for entry in await list_usage_entries(run.client, run.keys):
        snapshot = None if entry.is_final else await read_snapshot(run, entry)
        if snapshot is not None and snapshot.launch_epoch is not None:
            return True
    return False
