"""Deletes what interrupted submissions and deleted runs left. uploads.py describes the lease."""

import asyncio
import re
import time
from collections import defaultdict

from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.protocol.keys import (
    RUN_ID_PATTERN,
    RUN_INDEX_PREFIX,
    UPLOAD_MARKER_PREFIX,
    KeyLayout,
    parse_input_generation,
)
from scatterfit.protocol.run import list_index_markers
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance.pruning import PruneResult
from scatterfit.service.submission.uploads import (
    BUCKET_MARKER_NAME,
    COMPLETION_NAME,
    HEARTBEAT_INTERVAL_SECONDS,
    HEARTBEAT_NAME,
    LEASE_NAME,
    list_incomplete_uploads,
)
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo
from scatterfit.storage.multipart import IncompleteUpload

MISSED_HEARTBEAT_COUNT = 7
UNLEASED_TIMEOUT_SECONDS = 24 * 3600
"""Applies once an upload is complete, and to those of a repair or version 0.1.0, with no lease."""

_RUN_KEY = re.compile(rf"runs/({RUN_ID_PATTERN})/(.+)")
_SUBMISSION_KEY = re.compile(
    r"runs/[^/]+/(inputs/[^/]+|rounds/write-probe|chain\.json|backups/chain)"
)
"""All that a submission writes before its spec."""
_FIRST_RECORD_KEY = re.compile(
    r"runs/[^/]+/(spec\.json|manifests/0000\.json|backups/(run|commit-0000))"
)
"""All that it may write from then until its first control record."""
_UPLOAD_MARKER_KEY = re.compile(rf"{UPLOAD_MARKER_PREFIX}[0-9a-f]{{32}}/[^/]+/[0-9a-f]{{32}}")

Objects = dict[Location, ObjectInfo]


async def prune_orphans(connection: Connection) -> list[PruneResult]:
    """Delete the objects and incomplete uploads of every submission that started no run."""
    client = connection.client
    uploader = connection.platform.create_uploader(client)
    markers = await list_index_markers(client, connection.buckets[0])
    indexed_run_ids = {info.key.removeprefix(RUN_INDEX_PREFIX) for info in markers}
    buckets = await connection.platform.list_all_buckets(client)
    # Listed first, so that the lease of each of these uploads is among the objects.
    uploads = await list_incomplete_uploads(uploader, buckets)
    objects_by_run = await _list_objects_by_run(client, buckets)
    # A marker follows its spec, so one without any data belongs to a run that was deleted.
    # Such a run may have left empty objects, such as directory markers.
    unlisted = [
        KeyLayout(run_id, buckets)
        for run_id in indexed_run_ids
        if not any(info.size for info in objects_by_run.get(run_id, {}).values())
    ]
    specs = await map_concurrently(lambda keys: client.head(keys.spec), unlisted)
    await client.delete(
        keys.index_marker for keys, spec in zip(unlisted, specs, strict=True) if spec is None
    )
    uploads_by_run = defaultdict(list)
    for upload in uploads:
        if _SUBMISSION_KEY.fullmatch(key := upload.location.key) and (match := _RUN_KEY.match(key)):
            uploads_by_run[match[1]].append(upload)
        elif _RUN_KEY.match(key) and parse_input_generation(key) and _has_expired(upload):
            await uploader.abort_upload(upload)

    async def prune_orphan(run_id: str) -> PruneResult | None:
        objects = objects_by_run[run_id]
        if _belongs_to_other_store(objects, buckets):
            return None
        run_uploads = uploads_by_run[run_id]
        has_started = _has_started(objects)
        keys = KeyLayout(run_id, buckets)
        if keys.get_control(0) in objects and run_id not in indexed_run_ids:
            await client.create(keys.index_marker, b"")  # Without it, no listing finds the run.
            indexed_run_ids.add(run_id)
        is_revoked = not has_started and await _revoke_submission(
            client, keys, objects, run_uploads
        )
        # A run with a spec can own a second upload, whose creation lost its response.
        if is_revoked or keys.spec in objects:
            await map_concurrently(uploader.abort_upload, run_uploads)
        if not is_revoked:
            return None
        index_markers = [keys.index_marker] if run_id in indexed_run_ids else []
        await client.delete([*index_markers, keys.get_active_marker(0), *objects])
        return PruneResult(
            run_id=run_id,
            pruned_versions=[],
            deleted_bytes=sum(info.size for info in objects.values()),
            remaining_bytes=0,
            is_resumable=False,
        )

    results = await map_concurrently(prune_orphan, sorted({*objects_by_run, *uploads_by_run}))
    await _delete_expired_upload_markers(client, connection.buckets[0])
    return [result for result in results if result is not None]


async def _delete_expired_upload_markers(client: StoreClient, bucket: str) -> None:
    """A scoring run that did not succeed leaves them, unless another run uses its URL."""
    markers = await client.list_objects(Location(bucket, UPLOAD_MARKER_PREFIX))
    await client.delete(
        Location(bucket, info.key)
        for info in markers
        if _UPLOAD_MARKER_KEY.fullmatch(info.key)
        and time.time() > info.modified_time + UNLEASED_TIMEOUT_SECONDS
    )


def _has_expired(upload: IncompleteUpload) -> bool:
    return time.time() > upload.start_time + UNLEASED_TIMEOUT_SECONDS


def _belongs_to_other_store(objects: Objects, buckets: tuple[str, ...]) -> bool:
    """Return whether a bucket had another index, so that the run's records may be elsewhere."""
    prefix = f"/inputs/{BUCKET_MARKER_NAME}"
    return any(
        prefix in key and not key.endswith(f"{prefix}{buckets.index(bucket)}")
        for bucket, key in objects
    )


def _has_started(objects: Objects) -> bool:
    """A spec without uploads counts as started, because a schedule may activate it at any time."""
    other_keys = [location.key for location in objects]
    has_uploads = any("/inputs/" in key for key in other_keys)
    if has_uploads:
        other_keys = [key for key in other_keys if not _FIRST_RECORD_KEY.fullmatch(key)]
    return not all(map(_SUBMISSION_KEY.fullmatch, other_keys))


async def _list_objects_by_run(client: StoreClient, buckets: tuple[str, ...]) -> dict[str, Objects]:
    listings = await gather(client.list_objects(Location(bucket, "runs/")) for bucket in buckets)
    objects_by_run: dict[str, Objects] = defaultdict(dict)
    for bucket, listing in zip(buckets, listings, strict=True):
        for info in listing:
            if match := _RUN_KEY.match(info.key):
                objects_by_run[match[1]][Location(bucket, info.key)] = info
    return objects_by_run


async def _revoke_submission(
    client: StoreClient, keys: KeyLayout, objects: Objects, uploads: list[IncompleteUpload]
) -> bool:
    """Return whether the submission that wrote `objects` can no longer start a run."""
    leases = _select_inputs(keys, objects, LEASE_NAME)
    if not leases or _select_inputs(keys, objects, COMPLETION_NAME) or keys.spec in objects:
        write_times = [info.modified_time for info in objects.values()]
        write_times += (upload.start_time for upload in uploads)
        has_expired = time.time() > max(write_times) + UNLEASED_TIMEOUT_SECONDS
        # A listing alone must not delete the inputs of a run.
        return has_expired and await client.head(keys.get_control(0)) is None

    async def read_input(name: str) -> list[ObjectInfo]:
        infos = await map_concurrently(client.head, _list_input_locations(keys, name))
        return list(filter(None, infos))

    # Watching the heartbeat needs no agreement between this clock and the store's.
    first_heartbeat = await read_input(HEARTBEAT_NAME)
    for _ in range(MISSED_HEARTBEAT_COUNT):
        await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
        if await read_input(HEARTBEAT_NAME) != first_heartbeat or await read_input(COMPLETION_NAME):
            return False
    await client.delete(leases)
    return not await read_input(COMPLETION_NAME) and await client.head(keys.spec) is None


def _select_inputs(keys: KeyLayout, objects: Objects, name: str) -> list[Location]:
    return [location for location in _list_input_locations(keys, name) if location in objects]


def _list_input_locations(keys: KeyLayout, name: str) -> list[Location]:
    """Without a spec, the bucket count of a submission is unknown, and so is a key's bucket."""
    return [Location(bucket, keys.get_uploaded_input(name).key) for bucket in keys.buckets]
