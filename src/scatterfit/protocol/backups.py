"""Records with further copies, which stand in for one that is damaged or deleted at rest.

Every copy is written once. The primary decides a race between writers, and the backup is created
after it with the same bytes. A spare is created only in place of a corrupt copy or spare.

Everybody reads by one rule: the backup counts, and without an intact backup a spare or else the
primary. So a late writer that finds the primary deleted changes nothing.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from typing import Generic

from scatterfit.core.concurrency import gather
from scatterfit.errors import CorruptObjectError, StoreError, StoreUnavailableError
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.records import (
    Record,
    decode_record,
    encode_record,
    retry_corrupt_read,
    wait_until_visible,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

BACKUP_TIMEOUT_SECONDS = 2.0
MAX_SPARE_COUNT = 32
"""Each spare follows the corruption of the previous one, so only a faulty store has that many."""


@dataclass(frozen=True)
class StoredRecord(Generic[Record]):
    record: Record
    checksum: str
    data: bytes
    """The stored bytes. Encoding `record` again would drop the fields of other releases."""


async def read_copy(
    client: StoreClient, location: Location, record_type: type[Record]
) -> StoredRecord[Record] | None:
    """Return the record in one key, or None after a 404."""

    async def read_once() -> StoredRecord[Record] | None:
        data = await client.get(location)
        if data is None:
            return None
        return StoredRecord(*decode_record(data, record_type, location.key), bytes(data))

    return await retry_corrupt_read(read_once)


async def read_intact_copy(
    client: StoreClient, location: Location, record_type: type[Record]
) -> StoredRecord[Record] | None:
    """Like `read_copy`, but return None for a corrupt record too."""
    with suppress(CorruptObjectError):
        return await read_copy(client, location, record_type)
    return None


async def read_either_copy(
    client: StoreClient, copies: RecordCopies, record_type: type[Record], is_poll: bool = False
) -> StoredRecord[Record] | None:
    """Return the copy that counts, or None if the record does not exist.

    Raises `CorruptObjectError` if a copy exists and none is intact. With `is_poll`, a 404 of the
    primary is final, which saves a request and does not detect a deletion.
    """
    if is_poll and await client.get(copies.primary) is None:
        return None
    try:
        if backup := await read_copy(client, copies.backup, record_type):
            return backup
        primary = await read_copy(client, copies.primary, record_type)
        # The first request may have preceded the backup, a deletion and a late write.
        return primary and (await read_copy(client, copies.backup, record_type) or primary)
    except CorruptObjectError:
        # The writer may be between its two requests.
        if stored := await wait_briefly(lambda: find_intact_copy(client, copies, record_type)):
            return stored
        raise


async def create_both_copies(
    client: StoreClient, copies: RecordCopies, record: Record, marker: Location | None = None
) -> StoredRecord[Record]:
    """Write `record` unless another writer was first, and return the record that counts.

    The empty object `marker` is created together with the backup.
    """
    record_type = type(record)
    data = encode_record(record)
    key = copies.primary.key
    if await client.create(copies.primary, data):
        stored = StoredRecord(*decode_record(data, record_type, key), data)
    else:
        stored = await wait_until_visible(
            client, lambda: read_either_copy(client, copies, record_type), key
        )
    objects = {copies.backup: stored.data} | ({} if marker is None else {marker: b""})
    if (await gather(client.create(*item) for item in objects.items()))[0]:
        return stored
    return await find_intact_copy(client, copies, record_type) or stored


async def try_create_object(client: StoreClient, location: Location, data: bytes) -> None:
    """Create an object for a reader, which goes on if the store refuses or delays the write."""
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(BACKUP_TIMEOUT_SECONDS):
            if await client.head(location) is None:
                await client.create(location, data)


async def restore_copies(
    client: StoreClient, copies: RecordCopies, record_type: type[Record]
) -> StoredRecord[Record] | None:
    """Give the record two intact copies again, and return it. None if no copy is intact."""
    if stored := await find_intact_copy(client, copies, record_type):
        await create_missing_copies(client, copies, record_type, stored.data)
    return stored


async def recreate_record(
    client: StoreClient, copies: RecordCopies, record: Record
) -> StoredRecord[Record]:
    """Store `record` in place of one that has no intact copy, and return the record that counts."""
    await create_missing_copies(client, copies, type(record), encode_record(record))
    return await wait_until_visible(
        client, lambda: read_either_copy(client, copies, type(record)), copies.primary.key
    )


async def find_spare(
    client: StoreClient, copies: RecordCopies, copy: Location, record_type: type[Record]
) -> tuple[Location, StoredRecord[Record] | None]:
    """Return the first spare key of `copy` that is not corrupt, and its record if it exists."""
    for index in range(MAX_SPARE_COUNT):
        location = copies.get_spare(copy, index)
        with suppress(CorruptObjectError):
            return location, await read_copy(client, location, record_type)
    raise StoreUnavailableError(
        f"the store returns invalid data for {MAX_SPARE_COUNT} spare keys of {copy.key}, so it "
        "answers requests for absent keys with status 200: let proxies pass the status on"
    )


async def find_intact_copy(
    client: StoreClient, copies: RecordCopies, record_type: type[Record]
) -> StoredRecord[Record] | None:
    """Return the copy that counts, or None if none is intact. This does not wait for a writer."""
    return (
        await read_intact_copy(client, copies.backup, record_type)
        or (await find_spare(client, copies, copies.backup, record_type))[1]
        or (await find_spare(client, copies, copies.primary, record_type))[1]
        or await read_intact_copy(client, copies.primary, record_type)
    )


async def create_missing_copies(
    client: StoreClient, copies: RecordCopies, record_type: type[Record], data: bytes
) -> None:
    """Store `data` in place of each copy that is deleted or corrupt, and the primary last."""
    for location in (copies.backup, copies.primary):
        try:
            if await read_copy(client, location, record_type) is None:
                await client.create(location, data)
        except CorruptObjectError:
            spare_location, spare = await find_spare(client, copies, location, record_type)
            if spare is None:
                await client.create(spare_location, data)
