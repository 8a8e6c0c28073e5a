"""Shows the watchdog whether a scheduled submission is still running, or when it was killed."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

import msgspec

from scatterfit.core.concurrency import run_in_new_loop, start_daemon_thread
from scatterfit.errors import StoreError
from scatterfit.protocol.backups import read_intact_copy
from scatterfit.protocol.records import encode_record
from scatterfit.service.connection import Connection
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

HEARTBEAT_INTERVAL_SECONDS = 10.0
HEARTBEAT_TIMEOUT_SECONDS = 60.0


class SubmissionHeartbeat(msgspec.Struct, frozen=True):
    elapsed_seconds: float
    has_ended: bool = False


class OpenAttempt(NamedTuple):
    """An attempt that has neither started its run nor stored its error."""

    elapsed_seconds: float
    is_running: bool

    def describe_death(self, lifetime_seconds: float, memory_mb: int) -> str:
        prefix = f"the last submission was killed after about {self.elapsed_seconds:.0f} s"
        if self.elapsed_seconds + 3 * HEARTBEAT_INTERVAL_SECONDS < lifetime_seconds:
            return (
                f"{prefix}, before its lifetime of {lifetime_seconds:g} s. If that repeats, check "
                f"whether it needs more than {memory_mb} MB, or use `scatterfit train --date`"
            )
        return (
            f"{prefix}, at its lifetime of {lifetime_seconds:g} s. Compact the input into fewer "
            "files, or use `scatterfit train --date`, whose submission has no time limit"
        )


@asynccontextmanager
async def write_heartbeats(connection: Connection, location: Location) -> AsyncIterator[None]:
    """Overwrite `location` from a thread, because a submission can block its event loop."""
    start_time = time.monotonic()
    stop_event = threading.Event()

    async def write_until_stopped() -> None:
        client = Connection(connection.platform).client
        while True:
            heartbeat = SubmissionHeartbeat(time.monotonic() - start_time, stop_event.is_set())
            with suppress(StoreError):
                await client.put(location, encode_record(heartbeat))
            if heartbeat.has_ended:
                return
            stop_event.wait(HEARTBEAT_INTERVAL_SECONDS)

    writer = start_daemon_thread(run_in_new_loop, write_until_stopped())
    try:
        yield
    finally:
        stop_event.set()
        await asyncio.wrap_future(writer)


async def find_open_attempt(
    client: StoreClient, location: Location, now: float
) -> OpenAttempt | None:
    stored = await read_intact_copy(client, location, SubmissionHeartbeat)
    if stored is None or stored.record.has_ended or not (info := await client.head(location)):
        return None
    is_running = now < info.modified_time + HEARTBEAT_TIMEOUT_SECONDS
    return OpenAttempt(stored.record.elapsed_seconds, is_running)
