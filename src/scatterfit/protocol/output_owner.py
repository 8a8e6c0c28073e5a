"""Keeps a scoring run from writing to an output URL that another run owns.

A user may empty the prefix at any time and give it to another run, so every write checks the owner.
A part is checked within its multipart upload, which the next owner aborts, so none arrives late.
A marker in the store names the key of that upload, because MinIO may list it only by its key.
"""

import uuid
from contextlib import suppress

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.output_paths import parse_output_url
from scatterfit.errors import InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.protocol.scoring import (
    OWNER_NAME,
    SUCCESS_NAME,
    OutputIndex,
    ScoringSpec,
    is_part_of_run,
    list_output,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MAX_OWNER_SIZE = 1024


async def reserve_output(client: StoreClient, scoring: ScoringSpec, run_id: str) -> None:
    """Make `run_id` the owner of its output URL, or raise `InvalidJobError`. This may be repeated.

    The parts for a local directory are under the run's own prefix, which needs no owner.
    """
    if not parse_output_url(scoring.output):
        return
    if scoring.is_outside_copy:
        raise InvalidJobError(
            f"run {run_id} is in a copy of its store, and its output {scoring.output} is outside "
            "store.buckets: resume it in the original store, or run `score` again"
        )
    marker = scoring.locate_file(OWNER_NAME)

    async def read_owner() -> Buffer | None:
        return await client.get_confirmed(marker, range(MAX_OWNER_SIZE))

    if (owner := await read_owner()) is None:
        await _check_unowned_output(client, scoring, run_id)
        if await client.create(marker, run_id.encode()):
            return
        owner = await wait_briefly(read_owner)
    if (owner_id := bytes(owner or b"").decode(errors="replace")) != run_id:
        raise InvalidJobError(
            f"the output {scoring.output} must be empty, but its {OWNER_NAME} reserves it for run "
            f"{owner_id!r} instead of {run_id}"
        )


async def create_output_file(
    client: StoreClient,
    scoring: ScoringSpec,
    run_id: str,
    name: str,
    content: Buffer,
    store_bucket: str,
) -> None:
    """Create a part or the index, or raise `InvalidJobError` and leave nothing in the output."""
    await reserve_output(client, scoring, run_id)
    location = scoring.locate_file(name)

    async def delete_file() -> None:
        if name != SUCCESS_NAME or await read_own_index(client, scoring, run_id):
            await client.delete([location])

    if name != SUCCESS_NAME and parse_output_url(scoring.output):
        await _upload_part(client, scoring, run_id, name, content, store_bucket)
    elif not await client.create(location, content) and name == SUCCESS_NAME:
        index = await wait_briefly(lambda: read_own_index(client, scoring, run_id))
        if index is None:
            raise _describe_foreign_file(scoring, name)
    try:  # The write may have been delayed.
        if name == SUCCESS_NAME:
            await _check_indexed_parts(client, scoring, run_id)
        await reserve_output(client, scoring, run_id)
    except InvalidJobError:
        with suppress(StoreError):
            await wait_briefly(delete_file)  # After a pause, an earlier attempt is still in flight.
        raise


async def _upload_part(
    client: StoreClient,
    scoring: ScoringSpec,
    run_id: str,
    name: str,
    content: Buffer,
    store_bucket: str,
) -> None:
    location = scoring.locate_file(name)
    marker_prefix = scoring.locate_upload_markers(store_bucket).key
    markers: list[Location] = []

    async def is_owner() -> bool:
        markers.append(Location(store_bucket, f"{marker_prefix}{name}/{uuid.uuid4().hex}"))
        await client.put(markers[-1], b"")  # First, so that a later owner finds it.
        owner = await client.get_confirmed(scoring.locate_file(OWNER_NAME), range(MAX_OWNER_SIZE))
        return bytes(owner or b"") == run_id.encode()

    async def upload_once() -> bool | None:
        if await client.head(location) or await client.put_revocably(location, content, is_owner):
            return True
        await reserve_output(client, scoring, run_id)
        return None

    if not await wait_briefly(upload_once):
        raise StoreUnavailableError(f"every multipart upload of {location.key} was aborted")
    if len(markers) == 1:  # Otherwise the completion of another attempt may be in flight.
        with suppress(StoreError):
            await client.delete(markers)


async def _check_indexed_parts(client: StoreClient, scoring: ScoringSpec, run_id: str) -> None:
    """Raise `InvalidJobError` if the output lacks a part that the index of `run_id` names."""
    index = await read_own_index(client, scoring, run_id)
    if index and not index.files.keys() <= (await list_output(client, scoring.prefix)).keys():
        if await client.head(scoring.locate_file(OWNER_NAME)):
            await reserve_output(client, scoring, run_id)  # A new owner is the better reason.
        raise InvalidJobError(f"a part of {scoring.output} was deleted during run {run_id}")


async def read_own_index(
    client: StoreClient, scoring: ScoringSpec, run_id: str
) -> OutputIndex | None:
    """Return the content of `SUCCESS_NAME`, provided that `run_id` has written it."""
    location = scoring.locate_file(SUCCESS_NAME)
    if (info := await client.head_confirmed(location)) is None or not info.size:
        return None
    content = await client.get_confirmed(location, range(info.size))
    with suppress(msgspec.DecodeError, UnicodeDecodeError):
        index = msgspec.json.decode(content or b"", type=OutputIndex)
        return index if index.run_id == run_id else None
    return None


async def _check_unowned_output(client: StoreClient, scoring: ScoringSpec, run_id: str) -> None:
    for name in await list_output(client, scoring.prefix):
        if name == OWNER_NAME or is_part_of_run(name, run_id):
            continue
        if name != SUCCESS_NAME or not await read_own_index(client, scoring, run_id):
            raise _describe_foreign_file(scoring, name)


def _describe_foreign_file(scoring: ScoringSpec, name: str) -> InvalidJobError:
    return InvalidJobError(f"the output {scoring.output} must be empty, but has {name}")
