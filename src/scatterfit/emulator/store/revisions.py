"""The revisions of a data directory, and those that it has seen on other store machines."""

import asyncio
import os
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from scatterfit.core.directory_locks import lock_directory
from scatterfit.emulator.admin import CHECKSUM_HEADER, compute_checksum
from scatterfit.emulator.auth import WorkerIdentity
from scatterfit.emulator.http import Request, Response
from scatterfit.emulator.store.disk import StagedFile, create_directory
from scatterfit.emulator.store.wire import S3Error

REVISIONS_PATH = "/_scatterfit/revisions"
PEER_DIRECTORY_NAME = "peers"
UNCONFIRMED_FILE_NAME = "unconfirmed"
"""While it exists, the directory may be an old one, and the server answers S3 requests with 503."""
PEER_TIMEOUT_SECONDS = 4.0
_HISTORY_FILE_NAME = "revisions.json"
_MIN_FILE_BYTES = 64


class Revision(NamedTuple):
    """A state of a directory. A restored copy continues under a new `start_id`."""

    start_id: str
    change_count: int


class Revisions(msgspec.Struct, frozen=True):
    history: list[Revision]
    """The last revision of each start of a server that has changed the directory, in order."""
    peers: dict[str, Revision]
    """By bucket, the latest known revision of the other machines' directories."""
    start_id: str | None = None
    """That of the server which has answered."""

    def has_revision(self, revision: Revision) -> bool:
        return dict(self.history).get(revision.start_id, 0) >= revision.change_count


class MachineIdentity(msgspec.Struct, frozen=True):
    """One start of a store machine."""

    start_id: str
    buckets: tuple[str, ...]
    peer_urls: tuple[str, ...]


class Announcement(msgspec.Struct, frozen=True):
    """The history of the directory that holds `buckets`."""

    buckets: tuple[str, ...]
    history: list[Revision]


def read_revisions(directory: Path) -> Revisions:
    peers = {}
    if (peer_directory := directory / PEER_DIRECTORY_NAME).is_dir():
        with lock_directory(peer_directory):
            peers = _read_peer_revisions(peer_directory.glob("*"))
    return Revisions(_read_history(directory), peers)


def add_revision(directory: Path, start_id: str, min_count: int = 0) -> list[Revision]:
    """Return the new history. Raises `OSError` if `start_id` has under `min_count` changes.

    Otherwise the count of a directory restored under its server could overtake the lost one.
    """
    with lock_directory(directory):
        change_counts = dict(_read_history(directory))
        if change_counts.get(start_id, 0) < min_count:
            raise OSError(f"{directory} was replaced by an older copy while it was served")
        change_counts[start_id] = change_counts.get(start_id, 0) + 1
        _write_json(directory, directory / _HISTORY_FILE_NAME, list(change_counts.items()))
    return [Revision(*item) for item in change_counts.items()]


def accept_revision(directory: Path, lost: Revision) -> None:
    """Add a revision whose loss was accepted to the history, before its last revision."""
    with lock_directory(directory):
        history = _read_history(directory)
        change_counts = dict([lost, *history]) | dict([lost])
        _write_json(directory, directory / _HISTORY_FILE_NAME, list(change_counts.items()))


def record_announcement(directory: Path, announcement: Announcement) -> bool:
    """Store its last revision. Return False if its directory lacks a revision that was seen."""
    peer_directory = directory / PEER_DIRECTORY_NAME
    if not peer_directory.is_dir():
        create_directory(peer_directory)
    peer = Revisions(announcement.history, {})
    latest = announcement.history[-1]
    with lock_directory(peer_directory):
        known = _read_peer_revisions(peer_directory / bucket for bucket in announcement.buckets)
        # The announcements of one start can arrive in any order.
        if not all(r.start_id == latest.start_id or peer.has_revision(r) for r in known.values()):
            return False
        for bucket in announcement.buckets:
            if bucket not in known:
                _write_json(directory, peer_directory / bucket, latest)
            elif known[bucket] != latest and peer.has_revision(known[bucket]):
                _overwrite_revision(peer_directory / bucket, latest)
    return True


async def serve_revisions(
    request: Request, worker: WorkerIdentity | None, directory: Path, start_id: str | None
) -> Response:
    """Answer the admin route, to which a POST sends an `Announcement`. The request is free."""
    result: object
    if request.method != "POST":
        revisions = await asyncio.to_thread(read_revisions, directory)
        result = msgspec.structs.replace(revisions, start_id=start_id)
    elif worker is not None:
        raise S3Error(403, "AccessDenied", "an announcement needs the root credentials")
    else:
        announcement = msgspec.json.decode(await request.read_body(), type=Announcement)
        try:
            result = await asyncio.to_thread(record_announcement, directory, announcement)
        except OSError as error:
            raise S3Error(500, "InternalError", str(error)) from error
    content = msgspec.json.encode(result)
    headers = {"Content-Type": "application/json", CHECKSUM_HEADER: compute_checksum(content)}
    return Response(200, content, headers)


def _read_history(directory: Path) -> list[Revision]:
    path = directory / _HISTORY_FILE_NAME
    return msgspec.json.decode(path.read_bytes(), type=list[Revision]) if path.exists() else []


def _read_peer_revisions(paths: Iterable[Path]) -> dict[str, Revision]:
    return {
        path.name: msgspec.json.decode(path.read_bytes(), type=Revision)
        for path in paths
        if path.exists()
    }


def _overwrite_revision(path: Path, revision: Revision) -> None:
    """Write one sector in place, so that a full disk does not stop the other machines' writes."""
    with path.open("r+b", buffering=0) as file:
        file.write(msgspec.json.encode(revision).ljust(_MIN_FILE_BYTES))
        os.fdatasync(file.fileno())


def _write_json(directory: Path, path: Path, value: object) -> None:
    staged = StagedFile(directory)
    try:
        staged.append([msgspec.json.encode(value).ljust(_MIN_FILE_BYTES)])
        staged.sync()
        staged.publish(path, is_exclusive=False)
    finally:
        staged.discard()
