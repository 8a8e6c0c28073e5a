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
    PEER_TIMEOUT_SECONDS,
    REVISIONS_PATH,
    UNCONFIRMED_FILE_NAME,
    Announcement,
    MachineIdentity,
    Revisions,
    accept_revision,
    add_revision,
    read_revisions,
    record_announcement,
)
from scatterfit.errors import EmulatorError

EXCHANGE_INTERVAL_SECONDS = 0.5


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
        urls = tuple(sorted(set(peer_endpoints.values())))
        self.identity = MachineIdentity(secrets.token_hex(8), buckets, urls)
        self._confirmations: dict[str, Revisions] = {}
        """By URL, the last answer in which a peer has confirmed the directory."""
        self._modification_times: list[int] | None = None
        self._change_count = 0
        """The highest one of this start that the directory has had."""
        self.pending_urls = set(peer_endpoints.values())
        """The peers that have not answered since this machine started."""

    async def check_directory(self) -> dict[str, Revisions]:
        """Return the revisions of the reachable peers by URL, or raise `EmulatorError`."""
        urls = self.identity.peer_urls
        responses = await asyncio.gather(*(asyncio.to_thread(self._fetch_peer, u) for u in urls))
        peers = {url: peer for url, peer in zip(urls, responses, strict=True) if peer is not None}
        own = await asyncio.to_thread(read_revisions, self._directory)
        change_count = dict(own.history).get(self.identity.start_id, 0)
        if change_count < self._change_count:  # Further writes would overtake the lost count.
            raise EmulatorError(
                f"{self._directory} lacks writes of its running server: restore the current "
                "directory while the machine is stopped"
            )
        self._change_count = change_count
        confirmations = dict(peers)
        for url, peer in peers.items():
            for bucket in sorted(peer.peers.keys() & self._buckets):
                if own.has_revision(peer.peers[bucket]):
                    continue
                is_earlier_start = peer.peers[bucket].start_id != self.identity.start_id
                if is_earlier_start and self._is_restored_since_confirmation(url, peer):
                    confirmations.pop(url, None)
                    with suppress(OSError):
                        await asyncio.to_thread(
                            accept_revision, self._directory, peer.peers[bucket]
                        )
                else:
                    raise EmulatorError(
                        f"{self._directory} lacks writes to bucket {bucket} that {url} has seen: "
                        "restore the current directory, or accept the loss by deleting "
                        f"{self._directory.name}/{PEER_DIRECTORY_NAME}/{bucket} on the other "
                        "store machines"
                    )
        self.pending_urls -= peers.keys()
        self._confirmations |= confirmations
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

    def _is_restored_since_confirmation(self, url: str, peer: Revisions) -> bool:
        """Return whether a later state of the directory of `peer` has confirmed this start.

        A revision that only the earlier state names was deleted there, to accept its loss.
        """
        later = self._confirmations.get(url)
        if later is None or later.start_id == peer.start_id:  # Only this directory has changed.
            return False
        restored = (revision for revision in peer.history if revision.start_id != peer.start_id)
        return all(map(later.has_revision, restored))

    def _fetch_peer(self, url: str) -> Revisions | None:
        try:
            return fetch_report(
                url + REVISIONS_PATH, self._credentials, None, Revisions, PEER_TIMEOUT_SECONDS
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
            add_revision(self._directory, self.identity.start_id, self._change_count)
        self._modification_times = times

    def _record_peers(self, peers: dict[str, Revisions]) -> None:
        for url, peer in peers.items():
            if peer.history:
                buckets = tuple(name for name, u in self._peer_endpoints.items() if u == url)
                record_announcement(self._directory, Announcement(buckets, peer.history))
