"""Reads all claims of a run, for its log and its report."""

from typing import NamedTuple

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.records import read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location, ObjectInfo


class StoredClaims(NamedTuple):
    claims: list[tuple[int, Claim]]
    """Each readable claim with its launch epoch."""
    errors: list[tuple[float, str]]
    """The modification time and the error of each corrupt claim."""


async def read_claims(run: Run) -> StoredClaims:
    prefix = run.keys.liveness_prefix
    stored = StoredClaims([], [])

    async def read_claim(info: ObjectInfo) -> None:
        launch_epoch = int(info.key.removeprefix(prefix.key).partition("/")[0])
        try:
            if claim := await read_record(run.client, Location(prefix.bucket, info.key), Claim):
                stored.claims.append((launch_epoch, claim))
        except CorruptObjectError as error:
            stored.errors.append((info.modified_time, str(error)))

    listing = await run.client.list_objects(prefix)
    await map_concurrently(read_claim, (info for info in listing if "/claim-" in info.key))
    return stored
