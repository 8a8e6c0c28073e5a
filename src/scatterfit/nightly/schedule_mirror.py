"""Mirrors schedules and their start markers in the second bucket, so that either may be lost.

A schedule is overwritten, so each write has a revision, and a removal is a write too. The copy with
the higher revision counts. The watchdog synchronizes both copies, and then uses the first bucket's.

The first bucket also has a write-once receipt of each revision, which a late write cannot undo. An
earlier release writes no revision, and deletes the record. Unlike a loss of the bucket, that leaves
the receipts. The receipt of revision 0 tells a restored record of such a release from a new edit.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager, suppress

from msgspec.structs import replace

from scatterfit.core.concurrency import gather
from scatterfit.errors import BucketNotFoundError, CorruptObjectError, StoreError
from scatterfit.nightly.schedules import (
    SCHEDULE_PREFIX,
    Schedule,
    ScheduleRevision,
    decode_schedule,
    get_schedule_location,
    list_schedule_names,
)
from scatterfit.protocol.backups import StoredRecord, read_copy, read_intact_copy
from scatterfit.protocol.records import encode_record
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Body, Location

MIRROR_TIMEOUT_SECONDS = 10.0
RECEIPT_PREFIX = f"{SCHEDULE_PREFIX}_revisions/"

Copy = StoredRecord[ScheduleRevision]

_logger = logging.getLogger(__name__)


def _list_locations(buckets: Sequence[str], key: str) -> list[Location]:
    """A mirror's key names the first bucket, because stores may share their second bucket."""
    mirror_key = key.replace("/", f"/_mirror/{buckets[0]}/", 1)
    return list(map(Location, buckets, (key, mirror_key)))


def _list_schedule_locations(buckets: Sequence[str], name: str) -> list[Location]:
    return _list_locations(buckets, get_schedule_location(buckets[0], name).key)


@asynccontextmanager
async def _tolerate_outage() -> AsyncIterator[None]:
    """Leave the block after a `StoreError` or `MIRROR_TIMEOUT_SECONDS`, and log a warning."""
    try:
        async with asyncio.timeout(MIRROR_TIMEOUT_SECONDS):
            yield
    except (StoreError, TimeoutError) as error:
        _logger.warning("note: the mirror of the schedules is skipped: %s", str(error) or "timeout")


async def _read_copies(
    client: StoreClient, locations: Sequence[Location]
) -> dict[Location, Copy | None]:
    """Return the copies of the buckets that answer, with None for a missing or corrupt one.

    Raises `CorruptObjectError` if a copy is corrupt and none is intact.
    """
    copies: dict[Location, Copy | None] = {}
    errors = []

    async def add_copy(location: Location) -> None:
        try:
            copies[location] = await read_copy(client, location, ScheduleRevision)
        except CorruptObjectError as error:
            copies[location] = None
            errors.append(error)

    await add_copy(locations[0])
    for location in locations[1:]:
        async with _tolerate_outage():
            await add_copy(location)
    if errors and not any(copies.values()):
        raise errors[0]
    return copies


def _select_latest(copies: Iterable[Copy | None]) -> Copy | None:
    """Of equal revisions, the first counts."""
    return max(filter(None, copies), key=lambda copy: copy.record.revision, default=None)


async def _read_last_receipt(client: StoreClient, bucket: str, name: str) -> Copy | None:
    listing = await client.list_objects(Location(bucket, f"{RECEIPT_PREFIX}{name}/"))
    if not listing:
        return None
    return await read_intact_copy(client, Location(bucket, listing[-1].key), ScheduleRevision)


def _get_receipt_location(bucket: str, name: str, revision: int) -> Location:
    return Location(bucket, f"{RECEIPT_PREFIX}{name}/{revision:020}")


async def _create_receipt(
    client: StoreClient, bucket: str, name: str, revision: int, data: Body
) -> None:
    await client.create(_get_receipt_location(bucket, name, revision), data)


async def _find_current_copy(
    client: StoreClient, bucket: str, name: str, copies: dict[Location, Copy | None]
) -> Copy | None:
    """Return the latest copy, unless an earlier release has since changed or deleted the first."""
    location = get_schedule_location(bucket, name)
    first = copies[location]
    receipt = await _read_last_receipt(client, bucket, name)
    latest = _select_latest([*copies.values(), receipt])
    if latest is None or receipt is None or receipt.record.revision < latest.record.revision:
        return latest
    if first is None:
        return latest if await client.head(location) else None  # A corrupt record exists.
    if first.record.revision:
        return latest
    original_location = _get_receipt_location(bucket, name, 0)
    original = await read_intact_copy(client, original_location, ScheduleRevision)
    return latest if original and original.data == first.data else first


async def read_latest_schedule(
    client: StoreClient, buckets: Sequence[str], name: str
) -> Schedule | None:
    locations = _list_schedule_locations(buckets, name)
    copies = await _read_copies(client, locations)
    current = await _find_current_copy(client, buckets[0], name, copies)
    return decode_schedule(current, locations[0].key)


async def list_mirrored_names(client: StoreClient, buckets: Sequence[str]) -> list[str]:
    """Return the names that have a record in either bucket, including removed schedules."""
    names = set(await list_schedule_names(client, buckets[0]))
    for mirror in _list_locations(buckets, SCHEDULE_PREFIX)[1:]:
        async with _tolerate_outage():
            names.update(await list_schedule_names(client, mirror.bucket, mirror.key))
    return sorted(names)


async def write_revision(
    client: StoreClient, buckets: Sequence[str], name: str, schedule: Schedule | None, now: float
) -> None:
    """Replace the schedule in both buckets. None removes it."""
    locations = _list_schedule_locations(buckets, name)
    revision = int(now * 1000)  # The time orders this write after a copy that cannot be read.
    copies = [await _read_last_receipt(client, buckets[0], name)]
    with suppress(CorruptObjectError):
        copies += (await _read_copies(client, locations)).values()
    if latest := _select_latest(copies):
        revision = max(revision, latest.record.revision + 1)
    if original := next((copy for copy in copies if copy and not copy.record.revision), None):
        await _create_receipt(client, buckets[0], name, 0, original.data)
    record = replace(schedule or ScheduleRevision(is_removed=True), revision=revision)
    data = encode_record(record)
    await client.put(locations[0], data)
    await _create_receipt(client, buckets[0], name, revision, data)
    for location in locations[1:]:
        try:
            with suppress(BucketNotFoundError):
                await client.put(location, data)
        except StoreError as error:
            raise StoreError(
                f"the change of the schedule of {name} is in effect, but has no mirror until the "
                f"watchdog can write to the bucket {location.bucket}: {error}"
            ) from error


async def synchronize_schedule(client: StoreClient, buckets: Sequence[str], name: str) -> None:
    """Overwrite a missing, corrupt or outdated copy of the schedule with the current one."""
    copies = await _read_copies(client, _list_schedule_locations(buckets, name))
    if (latest := await _find_current_copy(client, buckets[0], name, copies)) is None:
        return
    for location, copy in copies.items():
        if copy is not None and copy.data == latest.data:
            continue
        if location.bucket == buckets[0]:
            await client.put(location, latest.data)
        else:
            async with _tolerate_outage():
                await client.put(location, latest.data)
        await _create_receipt(client, buckets[0], name, latest.record.revision, latest.data)


async def synchronize_marker(client: StoreClient, buckets: Sequence[str], marker: Location) -> None:
    """Create the empty `marker` in both buckets if either has it."""
    if len(buckets) == 1:
        return
    locations = _list_locations(buckets, marker.key)
    async with _tolerate_outage():
        infos = await gather(map(client.head, locations))
        missing = [location for location, info in zip(locations, infos, strict=True) if not info]
        if len(missing) == 1:
            await client.create(missing[0], b"")
