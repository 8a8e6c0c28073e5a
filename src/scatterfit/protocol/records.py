"""Records: small JSON objects with a format version and a checksum."""

from collections.abc import Awaitable, Callable
from functools import singledispatch
from typing import TypeVar

import msgspec
import xxhash

from scatterfit.core.buffers import Buffer
from scatterfit.errors import CorruptObjectError, ObjectMissingError, StoreError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

Record = TypeVar("Record", bound=msgspec.Struct)
Result = TypeVar("Result")

FORMAT_VERSION = 1
CORRUPT_READ_ATTEMPT_COUNT = 6


class Envelope(msgspec.Struct):
    format_version: int
    checksum: str
    """XXH3-128 of the bytes of `body`, seeded with `format_version`."""
    body: msgspec.Raw


@singledispatch
def encode_body(record: msgspec.Struct) -> bytes:
    """Return the JSON of `record`. A type whose bytes must stay compatible registers its own."""
    return msgspec.json.encode(record)


def encode_record(record: msgspec.Struct) -> bytes:
    body = encode_body(record)
    checksum = xxhash.xxh3_128_hexdigest(body, FORMAT_VERSION)
    return msgspec.json.encode(Envelope(FORMAT_VERSION, checksum, msgspec.Raw(body)))


def decode_record(data: Buffer, record_type: type[Record], key: str) -> tuple[Record, str]:
    """Return the record and its checksum, which is also its digest."""
    try:
        envelope = msgspec.json.decode(data, type=Envelope)
        checksum = xxhash.xxh3_128_hexdigest(bytes(envelope.body), envelope.format_version)
        if checksum != envelope.checksum:
            raise CorruptObjectError(f"{key} does not match its checksum")
        if envelope.format_version != FORMAT_VERSION:
            raise StoreError(
                f"{key} has format version {envelope.format_version}, "
                f"and this release reads {FORMAT_VERSION}"
            )
        return msgspec.json.decode(envelope.body, type=record_type), checksum
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptObjectError(f"{key} is not a valid record: {error}") from None


async def retry_corrupt_read(read: Callable[[], Awaitable[Result]]) -> Result:
    """Repeat `read`, so that `CorruptObjectError` means corruption at rest, not in transit."""
    for _ in range(CORRUPT_READ_ATTEMPT_COUNT - 1):
        try:
            return await read()
        except CorruptObjectError:
            continue
    return await read()


async def wait_until_visible(
    client: StoreClient, read: Callable[[], Awaitable[Result | None]], key: str
) -> Result:
    """Repeat `read` of an object that is known to exist until it returns the object."""

    async def read_once() -> Result:
        result = await read()
        if result is None:
            raise ObjectMissingError(f"{key} was written, but the store does not return it")
        return result

    # `read` has retries of its own, whose timeout a second attempt would double.
    return await client.retry(read_once, min_attempt_count=1)


async def read_record(
    client: StoreClient, location: Location, record_type: type[Record]
) -> Record | None:
    async def read_once() -> Record | None:
        data = await client.get(location)
        return None if data is None else decode_record(data, record_type, location.key)[0]

    return await retry_corrupt_read(read_once)


async def create_record(client: StoreClient, location: Location, record: Record) -> Record:
    """Write `record` unless the key exists, and return the record that the key holds."""
    if await client.create(location, encode_record(record)):
        return record
    return await wait_until_visible(
        client, lambda: read_record(client, location, type(record)), location.key
    )


async def list_record_indices(client: StoreClient, prefix: Location, digit_count: int) -> set[int]:
    """Return the indices of the keys `INDEX.json` under `prefix`, padded to `digit_count` digits.

    A listing costs more than `find_last_record`, but it sees past a deleted record.
    """
    keys = {info.key.removeprefix(prefix.key) for info in await client.list_objects(prefix)}
    stems = (key.removesuffix(".json") for key in keys)
    indices = (int(stem) for stem in stems if stem.removeprefix("-").isdecimal())
    return {index for index in indices if f"{index:0{digit_count}}.json" in keys}


async def find_last_record(
    read: Callable[[int], Awaitable[Result | None]], first_index: int
) -> Result | None:
    """Return the last record of a gapless sequence, or None if `first_index` does not exist.

    The search is deterministic and records are never deleted, so a later call never returns an
    earlier record.
    """
    last = None
    last_index = first_index - 1
    step = 1
    while (record := await read(last_index + step)) is not None:
        last = record
        last_index = last_index + step
        step = max(1, last_index - first_index)
    missing_index = last_index + step
    while missing_index - last_index > 1:
        index = (last_index + missing_index) // 2
        if (record := await read(index)) is None:
            missing_index = index
        else:
            last = record
            last_index = index
    return last
