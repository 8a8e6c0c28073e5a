"""Recognizes `s3://` logs that a restore has given another ETag.

An ETag of S3 is the MD5 of the object or, after a multipart upload, that of its parts' MD5s with
the part count appended. That of the emulator contains an XXH3 digest. Bytes that reproduce the ETag
in the spec are therefore the original ones.
"""

import asyncio
import hashlib
import math
import re
from collections.abc import Sequence
from contextlib import suppress
from typing import Protocol

import msgspec
import xxhash
from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.errors import InputUnavailableError, StoreError
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, Inputs, list_ranges, read_input_range
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import DIGEST_ETAG_PREFIX, Location

PART_SIZES = [size << 20 for size in (8, 16, 5, 10, 15, 25, 32, 50, 64, 100, 128, 256, 512, 1024)]
"""The usual part sizes of S3 clients. An ETag records only the part count."""
PART_SIZE_UNITS = (10 << 20, 16 << 20, 10**7, 1 << 20, 10**6)
"""The multiples of these are tried too, in this order."""
MAX_PART_SIZE_COUNT = 32
"""Each costs one MD5 of the whole log."""
LOG_CONCURRENCY = 32


async def confirm_restored_logs(run: Run) -> None:
    """Create the marker of each log that has its original bytes under another ETag."""

    async def confirm_log(file: InputFile) -> None:
        info = await run.client.head(Location(file.bucket, file.path))
        if info is None or info.size != file.size or info.etag == file.etag:
            return
        restored = replace(file, etag=info.etag)
        marker = run.keys.get_log_marker(file.name, info.etag)
        if not await run.client.head(marker) and await matches_etag(
            run.client, restored, file.etag
        ):
            await run.client.create(marker, b"")

    inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
    files = [file for file in inputs.list_files() if file.etag and not file.digest]
    # The client may lack access to the logs. The workers report a log that they cannot read.
    with suppress(StoreError, InputUnavailableError):
        await map_concurrently(confirm_log, files, LOG_CONCURRENCY)


async def matches_etag(client: StoreClient, file: InputFile, etag: str) -> bool:
    """Return whether the bytes of `file` reproduce `etag`. They are read at most once."""
    hashes: Sequence[_Hash]
    if match := re.match(f'"?{DIGEST_ETAG_PREFIX}([0-9a-f]{{16}})', etag):
        hashes = [xxhash.xxh3_64()]
    elif match := re.fullmatch(r'"?([0-9a-f]{32})"?', etag):
        hashes = [hashlib.md5(usedforsecurity=False)]
    elif match := re.fullmatch(r'"?([0-9a-f]{32})-([1-9][0-9]*)"?', etag):
        hashes = [_MultipartHash(size) for size in list_part_sizes(file.size, int(match[2]))]
    else:
        return False
    for byte_range in list_ranges(0, file.size, DIGEST_RANGE_SIZE):
        data = await read_input_range(client, file, *byte_range)
        await gather(asyncio.to_thread(item.update, data) for item in hashes)
    return any(item.hexdigest() == match[1] for item in hashes)


def list_part_sizes(size: int, part_count: int) -> list[int]:
    """Return the likeliest part sizes that split `size` bytes into `part_count` parts."""
    if part_count == 1 or not size:
        return [max(size, 1)]
    valid_sizes = range(math.ceil(size / part_count), math.ceil(size / (part_count - 1)))
    sizes = [item for item in PART_SIZES if item in valid_sizes] + [valid_sizes.start]
    for unit in PART_SIZE_UNITS:
        sizes += valid_sizes[-valid_sizes.start % unit :: unit]
    return list(dict.fromkeys(sizes))[:MAX_PART_SIZE_COUNT]


class _Hash(Protocol):
    def update(self, data: Buffer, /) -> None: ...

    def hexdigest(self) -> str: ...


class _MultipartHash:
    """The MD5 of the MD5s of consecutive parts of `part_size` bytes."""

    def __init__(self, part_size: int) -> None:
        self._part_size = part_size
        self._part_offset = 0
        self._part_hash = hashlib.md5(usedforsecurity=False)
        self._total_hash = hashlib.md5(usedforsecurity=False)

    def update(self, data: Buffer, /) -> None:
        view = memoryview(data)
        while view:
            if self._part_offset == self._part_size:
                self._total_hash.update(self._part_hash.digest())
                self._part_hash = hashlib.md5(usedforsecurity=False)
                self._part_offset = 0
            chunk = view[: self._part_size - self._part_offset]
            self._part_hash.update(chunk)
            self._part_offset += len(chunk)
            view = view[len(chunk) :]

    def hexdigest(self) -> str:
        total_hash = self._total_hash.copy()
        total_hash.update(self._part_hash.digest())
        return total_hash.hexdigest()
