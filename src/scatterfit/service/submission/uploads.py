"""Copies local input files to the store, under a lease that `prune --all` can revoke.

The client creates the lease, renews a heartbeat while it uploads, creates the completion marker,
and then checks the lease. `prune` deletes the lease, and then checks the completion marker. So at
least one of them sees the other, and no run starts on copies that `prune` deletes.
"""

import asyncio
import itertools
import logging
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from scatterfit.core.concurrency import TaskScope, gather, map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError, StoreError, StoreUnavailableError
from scatterfit.platforms.interface import FileUploader
from scatterfit.protocol.inputs import (
    Inputs,
    compute_file_digest,
    find_intact_copy,
    find_intact_etag,
)
from scatterfit.protocol.keys import FRAME_COPY_PREFIX, KeyLayout, get_replay_input
from scatterfit.protocol.records import wait_until_visible
from scatterfit.protocol.replay import Replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.service.connection import Connection
from scatterfit.service.submission.frames import FRAME_NAME_PREFIX
from scatterfit.service.submission.restored_logs import confirm_restored_logs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.multipart import IncompleteUpload

UPLOAD_CONCURRENCY = 16
SMALL_UPLOAD_CONCURRENCY = 64
SMALL_FILE_SIZE = 1 << 20
HEARTBEAT_INTERVAL_SECONDS = 2.0
CLEANUP_TIMEOUT_SECONDS = 10
LEASE_NAME = "lease"
HEARTBEAT_NAME = "heartbeat"
COMPLETION_NAME = "complete"
BUCKET_MARKER_NAME = "bucket-"
"""With the bucket's index. It tells another store that shares the bucket to leave the copies."""

_logger = logging.getLogger(__name__)


async def upload_inputs(connection: Connection, keys: KeyLayout, inputs: Inputs) -> Inputs | None:
    """Copy local files to the run's prefix. They are deleted when the run succeeds.

    Returns None if `prune` revoked the lease, for example while this process was suspended. The
    caller must then start again with another run id.
    """
    if not any(map(_is_local, inputs.list_files())):
        return inputs
    client = connection.client
    uploader = connection.platform.create_uploader(client)
    lease = keys.get_uploaded_input(LEASE_NAME)
    await gather(
        client.create(Location(prefix.bucket, f"{prefix.key}{BUCKET_MARKER_NAME}{index}"), b"")
        for index, prefix in enumerate(keys.list_striped_prefixes("inputs"))
    )
    await client.create(lease, b"")
    try:
        await wait_until_visible(client, lambda: client.head(lease), lease.key)
        try:
            copies = await _upload_datasets(client, uploader, keys, inputs)
        except StoreError:
            if await client.head(lease) is not None:
                raise
        else:
            await client.create(keys.get_uploaded_input(COMPLETION_NAME), b"")
            if await client.head(lease) is not None:
                return copies
    except BaseException:
        await _try_delete_uploads(client, uploader, keys)
        raise
    await _try_delete_uploads(client, uploader, keys)
    return None


async def restore_inputs(connection: Connection, run: Run, replay: Replay | None) -> None:
    """Accept restored logs, and upload the local files again whose copies are damaged or gone.

    After a success, the deletion of any earlier copy may be on its way. `replay` then gets copies
    of its own generation, which a sweep spares until it has seen the end of that replay.
    """
    await confirm_restored_logs(run)
    client = run.client
    uploader = connection.platform.create_uploader(client)
    storage = LocalStorage()

    async def restore_copy(file: InputFile) -> bool:
        location = Location(file.bucket, file.path)
        if replay is not None and replay.follows_success:
            location = get_replay_input(location, replay.generation)
        copy = replace(file, key=location.key)
        if await find_intact_etag(client, copy):
            return True
        # See `InputFile.name` for the suffix of a table's file.
        path = file.name.rsplit("#/", 1)[0] if file.table_key else file.name
        local_file = InputFile(path, file.size)
        with suppress(InvalidInputError):
            if await asyncio.to_thread(compute_file_digest, storage, local_file) == file.digest:
                read_range = partial(storage.read_file, local_file)
                await uploader.upload_object(location, file.size, read_range)
                return await wait_briefly(lambda: find_intact_etag(client, copy)) is not None
        return await find_intact_copy(client, file) is not None

    inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
    files = [file for file in inputs.list_files() if file.digest]
    results = await map_concurrently(restore_copy, files, UPLOAD_CONCURRENCY)
    if not all(results):
        _logger.warning(
            "note: the store has no intact copy of %s, and the local file is missing or changed",
            files[results.index(False)].name,
        )


async def list_incomplete_uploads(
    uploader: FileUploader, buckets: Sequence[str]
) -> list[IncompleteUpload]:
    listings = await gather(uploader.list_incomplete_uploads(bucket) for bucket in buckets)
    return [upload for listing in listings for upload in listing]


async def _upload_datasets(
    client: StoreClient, uploader: FileUploader, keys: KeyLayout, inputs: Inputs
) -> Inputs:
    storage = LocalStorage()

    async def upload_file(item: tuple[str, InputFile]) -> dict[str, str]:
        name, file = item
        prefix = FRAME_COPY_PREFIX if file.name.startswith(FRAME_NAME_PREFIX) else ""
        location = keys.get_uploaded_input(prefix + name)
        digest = await asyncio.to_thread(compute_file_digest, storage, file)
        await uploader.upload_object(location, file.size, partial(storage.read_file, file))
        info = await wait_until_visible(client, lambda: client.head(location), location.key)
        return {"bucket": location.bucket, "key": location.key, "etag": info.etag, "digest": digest}

    items: dict[str, tuple[str, InputFile]] = {}
    for role, files in inputs.index_files().items():
        for index, file in enumerate(files):
            if _is_local(file):
                items.setdefault(file.name, (f"{role}-{index}", file))
    is_small = all(file.size <= SMALL_FILE_SIZE for _, file in items.values())
    concurrency = SMALL_UPLOAD_CONCURRENCY if is_small else UPLOAD_CONCURRENCY
    async with TaskScope() as scope:
        scope.start(_send_heartbeats(client, keys.get_uploaded_input(HEARTBEAT_NAME)))
        results = await map_concurrently(upload_file, list(items.values()), concurrency)
    copies = dict(zip(items, results, strict=True))

    def locate_copy(file: InputFile) -> InputFile:
        return replace(file, **copies[file.name], local_status=()) if _is_local(file) else file

    return replace(inputs.replace_files(locate_copy), tuned=None)


def _is_local(file: InputFile) -> bool:
    return not file.bucket and file.size > 0


async def _send_heartbeats(client: StoreClient, location: Location) -> None:
    """Each heartbeat has a different body, and so a different ETag."""
    for number in itertools.count():
        await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
        with suppress(StoreUnavailableError):
            await client.put(location, str(number).encode())


async def _try_delete_uploads(client: StoreClient, uploader: FileUploader, keys: KeyLayout) -> None:
    """Undo an incomplete submission. If that fails, `prune --all` finds what remains."""
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(CLEANUP_TIMEOUT_SECONDS):
            for prefix in keys.list_striped_prefixes("inputs"):
                listing = await client.list_objects(prefix)
                await client.delete(Location(prefix.bucket, info.key) for info in listing)
            for upload in await list_incomplete_uploads(uploader, keys.buckets):
                if upload.location.key.startswith(keys.prefix):
                    await uploader.abort_upload(upload)
