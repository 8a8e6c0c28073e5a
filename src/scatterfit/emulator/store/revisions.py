"""The revisions of a data directory, and those that it has seen on other store machines."""

import asyncio
from pathlib import Path
from typing import NamedTuple

import msgspec

from scatterfit.emulator.http import Response
from scatterfit.emulator.store.disk import StagedFile, create_directory

REVISIONS_PATH = "/_scatterfit/revisions"
PEER_DIRECTORY_NAME = "peers"
UNCONFIRMED_FILE_NAME = "unconfirmed"
"""While it exists, the directory may be an old one, and the server answers S3 requests with 503."""
_HISTORY_FILE_NAME = "revisions.json"


class Revision(NamedTuple):
    """A state of a directory. A restored copy continues under a new `start_id`."""

    start_id: str
    change_count: int


class Revisions(msgspec.Struct, frozen=True):
    history: list[Revision]
    """The last revision of each start of a server that has changed the directory, in order."""
    peers: dict[str, Revision]
    """By bucket, the latest known revision of the other machines' directories."""

    def has_revision(self, revision: Revision) -> bool:
        return dict(self.history).get(revision.start_id, 0) >= revision.change_count


def read_revisions(directory: Path) -> Revisions:
    path = directory / _HISTORY_FILE_NAME
    history = msgspec.json.decode(path.read_bytes(), type=list[Revision]) if path.exists() else []
    peers = {
        path.name: msgspec.json.decode(path.read_bytes(), type=Revision)
        for path in directory.glob(f"{PEER_DIRECTORY_NAME}/*")
    }
    return Revisions(history, peers)


def add_revision(directory: Path, start_id: str) -> None:
    change_counts = dict(read_revisions(directory).history)
    change_counts[start_id] = change_counts.get(start_id, 0) + 1
    _write_json(directory, directory / _HISTORY_FILE_NAME, list(change_counts.items()))


def write_peer_revision(directory: Path, bucket: str, revision: Revision) -> None:
    create_directory(directory / PEER_DIRECTORY_NAME)
    _write_json(directory, directory / PEER_DIRECTORY_NAME / bucket, revision)


async def serve_revisions(directory: Path) -> Response:
    """Answer the admin route. The request is free."""
    revisions = await asyncio.to_thread(read_revisions, directory)
    return Response(200, msgspec.json.encode(revisions), {"Content-Type": "application/json"})


def _write_json(directory: Path, path: Path, value: object) -> None:
    staged = StagedFile(directory)
    try:
        staged.append([msgspec.json.encode(value)])
        staged.sync()
        staged.publish(path, is_exclusive=False)
    finally:
        staged.discard()
