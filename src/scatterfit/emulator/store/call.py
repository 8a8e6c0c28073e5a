"""The state of one admitted request."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from scatterfit.core.billing import SHORT_LIFETIME_SECONDS
from scatterfit.emulator.auth import WorkerIdentity
from scatterfit.emulator.http import Request
from scatterfit.emulator.link import Direction, LinkClient
from scatterfit.emulator.store.counters import Counter
from scatterfit.emulator.store.disk import Bucket
from scatterfit.emulator.store.history import Method, record_writes

SLOW_LINK_BYTES_PER_SECOND = 10e6
SLOW_LINK_CHUNK_BYTES = 128 * 1024


async def sleep_until(deadline: float) -> None:
    """Return at the monotonic time `deadline`, without yielding if it has passed."""
    if (seconds := deadline - time.monotonic()) > 0:
        await asyncio.sleep(seconds)


@dataclass(slots=True)
class Call:
    """What an operation needs to serve a request. `key` is empty for a bucket operation."""

    request: Request
    bucket: Bucket
    key: str
    counters: memoryview
    latency_seconds: float
    response_time: float
    """The monotonic time before which the response is withheld."""
    worker: WorkerIdentity | None
    links: LinkClient | None
    """None if this request has no bandwidth limit."""
    run_id: str
    """The run that is billed, or an empty string."""
    records_history: bool
    needs_inline_body: bool = False
    """Whether the body of a response must be `bytes`, whatever its size."""
    is_body_intact: bool = True
    """False if a fault rule inverts bits in responses. Clients then confirm their reads."""
    alter_upload: Callable[[bytes], bytes] | None = None
    """An injected fault, which is applied to the whole buffered body before its verification."""
    get_hidden_keys: Callable[[], dict[str, float]] = dict
    """Reads do not see the object of such a key if it was written after the given time."""
    write_callbacks: list[Callable[[], None]] = field(default_factory=list)
    """Called when the object is published, also if the client has disconnected."""

    @property
    def has_slow_link(self) -> bool:
        """Whether each chunk waits for the link, since one long wait would look like a hang."""
        return self.links is not None and self.links.bytes_per_second < SLOW_LINK_BYTES_PER_SECOND

    def record_writes(
        self, method: Method, keys: list[str], read_body: Callable[[], bytes | None] = lambda: None
    ) -> contextlib.AbstractContextManager[None]:
        """Return the context in which a thread must apply the writes."""
        if not self.records_history:
            return contextlib.nullcontext()
        agent = "" if self.worker is None else f"{self.worker.environment_id:x}"
        return record_writes(agent, method, self.bucket, keys, read_body())

    async def delete_objects(self, keys: list[str]) -> None:
        """Count the short-lived objects of the billed run's rounds. It may not have paid others."""

        def delete_files() -> dict[str, os.stat_result]:
            with self.record_writes("delete", keys):
                return self.bucket.delete_objects(keys)

        for key, status in (await asyncio.to_thread(delete_files)).items():
            is_short_lived = time.time() - status.st_mtime < SHORT_LIFETIME_SECONDS
            if is_short_lived and f"/{self.run_id}/rounds/" in key:
                self.counters[Counter.SHORT_LIVED_BYTES] += status.st_size

    async def wait_for_link(self, direction: Direction, byte_count: int) -> None:
        """Return when the caller's link has carried `byte_count` bytes."""
        if self.links is not None and self.worker is not None:
            await self.links.wait_for_transfer(self.worker, direction, byte_count)
