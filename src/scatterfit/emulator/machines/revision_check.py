"""Stops a store machine whose directory is older than another store machine has seen it.

Any one peer may be the only witness of a write, so a machine serves only once each has answered.
"""

import asyncio
import secrets
from contextlib import suppress
from pathlib import Path

from scatterfit.config.platform import Credentials
from scatterfit.emulator.admin import fetch_report
from scatterfit.emulator.store.disk import Bucket
from scatterfit.emulator.store.revisions import (
    PEER_DIRECTORY_NAME,
    REVISIONS_PATH,
    UNCONFIRMED_FILE_NAME,
    Revisions,
    add_revision,
    read_revisions,
    write_peer_revision,
)
from scatterfit.errors import EmulatorError

EXCHANGE_INTERVAL_SECONDS = 0.5
FETCH_TIMEOUT_SECONDS = 4.0


class RevisionCheck:
    """Checks the `buckets` in `directory`. `peer_endpoints` has the URL of each other bucket."""

    def __init__(
        self,
        directory: Path,
        buckets: tuple[str, ...],
        peer_endpoints: dict[str, str],
        credentials: Credentials,
    ) -> None:
        self._directory = directory
        self._buckets = buckets
        self._peer_endpoints = peer_endpoints
        self._credentials = credentials
        self._start_id = secrets.token_hex(8)
        self._modification_times: list[int] | None = None
        self.pending_urls = set(peer_endpoints.values())
        """The peers that have not answered since this machine started."""

    async def check_directory(self) -> dict[str, Revisions]:
        """Return the revisions of the reachable peers by URL, or raise `EmulatorError`."""
        urls = sorted(set(self._peer_endpoints.values()))
        responses = await asyncio.gather(*(asyncio.to_thread(self._fetch_peer, u) for u in urls))
        peers = {url: peer for url, peer in zip(urls, responses, strict=True) if peer is not None}
        own = await asyncio.to_thread(read_revisions, self._directory)
        for url, peer in peers.items():
            for bucket in sorted(peer.peers.keys() & self._buckets):
                if not own.has_revision(peer.peers[bucket]):
                    raise EmulatorError(
                        f"{self._directory} lacks writes to bucket {bucket} that {url} has seen: "
                        "restore the current directory, or accept the loss by deleting "
                        f"{self._directory.name}/{PEER_DIRECTORY_NAME}/{bucket} on the other "
                        "store machines"
                    )
        self.pending_urls -= peers.keys()
        return peers

    async def exchange_revisions(self, stop_event: asyncio.Event) -> None:
        """Repeat the check until `stop_event`, since a peer may have been down at the start."""
        while not stop_event.is_set():
            with suppress(OSError):  # On a full disk, the next exchange tries again.
                await asyncio.to_thread(self._record_changes)
            peers = await self.check_directory()
            if not self.pending_urls:
                (self._directory / UNCONFIRMED_FILE_NAME).unlink(missing_ok=True)
            with suppress(OSError):
                await asyncio.to_thread(self._record_peers, peers)
            with suppress(TimeoutError):
                await asyncio.wait_for(stop_event.wait(), EXCHANGE_INTERVAL_SECONDS)

    def _fetch_peer(self, url: str) -> Revisions | None:
        try:
            return fetch_report(
                url + REVISIONS_PATH, self._credentials, None, Revisions, FETCH_TIMEOUT_SECONDS
            )
        except EmulatorError:
            return None

    def _record_changes(self) -> None:
        """Objects at the start count as a change, since a crash may have prevented its record."""
        paths = [Bucket(self._directory, name).path for name in self._buckets]
        times = [path.stat().st_mtime_ns for path in paths]
        if self._modification_times is None:
            has_changed = any(any(path.iterdir()) for path in paths)
        else:
            has_changed = times != self._modification_times
        if has_changed:
            add_revision(self._directory, self._start_id)
        self._modification_times = times

    def _record_peers(self, peers: dict[str, Revisions]) -> None:
        known = read_revisions(self._directory).peers
        for bucket, url in self._peer_endpoints.items():
            peer = peers.get(url)
            if peer is None or not peer.history or peer.history[-1] == known.get(bucket):
                continue
            if bucket not in known or peer.has_revision(known[bucket]):
                write_peer_revision(self._directory, bucket, peer.history[-1])
