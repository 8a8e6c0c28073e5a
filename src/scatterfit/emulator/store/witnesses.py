"""Acknowledges a write only after another store machine has recorded a revision that contains it.

That machine then refuses to confirm any earlier copy of this directory.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.emulator.admin import fetch_report
from scatterfit.emulator.store.revisions import (
    PEER_TIMEOUT_SECONDS,
    REVISIONS_PATH,
    Announcement,
    MachineIdentity,
    add_revision,
)
from scatterfit.emulator.store.wire import S3Error
from scatterfit.errors import EmulatorError


class Witnesses:
    """The other store machines, as one server process sees them."""

    def __init__(
        self, directory: Path, identity: MachineIdentity, credentials: Credentials
    ) -> None:
        self._directory = directory
        self._identity = identity
        self._credentials = credentials
        self._urls = list(identity.peer_urls)
        self._change_count = 0
        self._is_available = True
        self._lock = asyncio.Lock()
        self._next_batch: asyncio.Task[None] | None = None

    async def check_availability(self) -> None:
        """Raise `S3Error` before a write is applied if the witnesses are still unavailable."""
        if not self._is_available:
            await self.record_writes()

    async def record_writes(self) -> None:
        """Return once a witness has all earlier writes, or raise `S3Error` or `OSError`."""
        if self._next_batch is None:
            self._next_batch = asyncio.create_task(self._record_batch())
        await asyncio.shield(self._next_batch)
        if not self._is_available:
            message = "another store machine must record each write: start one of them"
            raise S3Error(503, "ServiceUnavailable", message)

    async def _record_batch(self) -> None:
        async with self._lock:
            self._next_batch = None
            self._is_available = await asyncio.to_thread(self._announce_revision)

    def _announce_revision(self) -> bool:
        history = add_revision(self._directory, self._identity.start_id, self._change_count)
        self._change_count = dict(history)[self._identity.start_id]
        body = msgspec.json.encode(Announcement(self._identity.buckets, history))
        for _ in self._identity.peer_urls:
            url = self._urls[0] + REVISIONS_PATH
            with suppress(EmulatorError):
                if fetch_report(url, self._credentials, None, bool, PEER_TIMEOUT_SECONDS, body):
                    return True
            self._urls.append(self._urls.pop(0))
        return False
