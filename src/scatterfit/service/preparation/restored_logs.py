"""Recognizes `s3://` logs that a restore has given another ETag.

An ETag of S3 is the MD5 of the object or, after a multipart upload, that of its parts' MD5s with
the part count appended. Bytes that reproduce the ETag in the spec are therefore the original ones.
"""

import hashlib
import math
import re
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.errors import InputUnavailableError, StoreError
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, Inputs, list_ranges, read_input_range
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

PART_SIZES = [size << 20 for size in (8, 16, 5, 10, 15, 25, 32, 50, 64, 100, 128, 256, 512, 1024)]
"""The usual part sizes of S3 clients. An ETag records only the part count."""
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

    datasets = msgspec.json.decode(run.spec.inputs, type=Inputs).list_datasets()
    files = [
        file for dataset in datasets for file in dataset.files if file.etag and not file.digest
    ]
    # The client may lack access to the logs. The workers report a log that they cannot read.
    with suppress(StoreError, InputUnavailableError):
        await map_concurrently(confirm_log, files, LOG_CONCURRENCY)


async def matches_etag(client: StoreClient, file: InputFile, etag: str) -> bool:
    """Return whether the bytes of `file` reproduce `etag`."""
    if not (match := re.fullmatch(r'"?([0-9a-f]{32})(?:-([0-9]+))?"?', etag)):
        return False
    if match[2] is None:
        return (await _compute_md5(client, file, 0, file.size)).hex() == match[1]
    for part_size in dict.fromkeys(min(size, file.size) for size in [*PART_SIZES, file.size]):
        if part_size and math.ceil(file.size / part_size) == int(match[2]):
            digest = hashlib.md5(usedforsecurity=False)
            for start, end in list_ranges(0, file.size, part_size):
                digest.update(await _compute_md5(client, file, start, end))
            if digest.hexdigest() == match[1]:
                return True
    return False


async def _compute_md5(client: StoreClient, file: InputFile, start: int, end: int) -> bytes:
    digest = hashlib.md5(usedforsecurity=False)
    for byte_range in list_ranges(start, end, DIGEST_RANGE_SIZE):
        digest.update(await read_input_range(client, file, *byte_range))
    return digest.digest()
