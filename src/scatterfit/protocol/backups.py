"""Records with a second copy, which stands in for a record that is damaged or deleted at rest.

The backup is created after the record and has the same bytes. It never decides a race between
writers. If the two differ, the record's key was reopened by a deletion, and the backup counts.
"""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from typing import Generic

from scatterfit.errors import CorruptObjectError, StoreError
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
    """Return the record or its backup, or None if neither exists.

    Raises `CorruptObjectError` if a copy exists and none is intact. With `is_poll`, a 404 of the
    record is final, which saves a request and does not detect a deletion.
    """
    try:
        stored = await read_copy(client, copies.primary, record_type)
    except CorruptObjectError:
        # The writer may be between its two requests.
        if stored := await wait_briefly(lambda: read_copy(client, copies.backup, record_type)):
            return stored
        raise
    if stored is not None or is_poll:
        return stored
    return await read_copy(client, copies.backup, record_type)


async def create_both_copies(
    client: StoreClient, copies: RecordCopies, record: Record
) -> StoredRecord[Record]:
    """Write `record` unless another writer was first, and return the record that counts."""
    record_type = type(record)
    data = encode_record(record)
    key = copies.primary.key
    if await client.create(copies.primary, data):
        stored = StoredRecord(*decode_record(data, record_type, key), data)
    else:
        stored = await wait_until_visible(
            client, lambda: read_either_copy(client, copies, record_type), key
        )
    if await client.create(copies.backup, stored.data):
        return stored
    backup = await prefer_backup(client, copies, stored)
    if backup.checksum != stored.checksum:
        await client.put(copies.primary, backup.data)
    return backup


async def prefer_backup(
    client: StoreClient, copies: RecordCopies, stored: StoredRecord[Record]
) -> StoredRecord[Record]:
    """Return the backup of `stored`, if any. It differs if a late writer reused a deleted key."""
    return await read_intact_copy(client, copies.backup, type(stored.record)) or stored


async def complete_backup(client: StoreClient, copies: RecordCopies, data: bytes) -> None:
    """Create the backup that the writer of `data` did not, unless the store refuses the write."""
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(BACKUP_TIMEOUT_SECONDS):
            if await client.head(copies.backup) is None:
                await client.create(copies.backup, data)


async def restore_copies(
    client: StoreClient, copies: RecordCopies, record_type: type[Record]
) -> StoredRecord[Record] | None:
    """Make both copies equal to the one that counts, and return it. None if neither is intact."""
    backup = await read_intact_copy(client, copies.backup, record_type)
    primary = await read_intact_copy(client, copies.primary, record_type)
    if backup is not None and backup != primary:
        await client.put(copies.primary, backup.data)
    elif backup is None and primary is not None:
        await client.put(copies.backup, primary.data)
    return backup or primary


async def replace_copies(client: StoreClient, copies: RecordCopies, record: Record) -> None:
    """Store `record` as the substitute for a record of which no copy is intact."""
    data = encode_record(record)
    await client.put(copies.backup, data)
    await client.put(copies.primary, data)
