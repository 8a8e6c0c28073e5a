"""Uploads of local files. obstore can neither repeat one part nor list uploads, so this is boto3.

Workers never import this module.
"""

import asyncio
import base64
import functools
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple
from urllib.parse import unquote_plus

from isal import isal_zlib

from scatterfit.config.platform import Credentials, StoreConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import ObjectNotFoundError, StoreError
from scatterfit.storage.boto_requests import BotoRequests
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MIN_PART_BYTES = 16 * 2**20
MAX_PART_COUNT = 10_000
PART_CONCURRENCY = 16
MIN_ATTEMPT_COUNT = 8
"""For each request. On a slow link, one attempt alone can take longer than the retry timeout."""

RangeReader = Callable[[int, int], Buffer]
"""Returns the bytes from a start offset to an end offset. It is called in a thread."""


class _UploadAbortedError(StoreError):
    """An upload was aborted, or it completed without a response and was replaced since."""


class IncompleteUpload(NamedTuple):
    location: Location
    upload_id: str
    start_time: float
    """Seconds since the Unix epoch, on the store's clock."""


class Uploader:
    """Sends every request with a checksum, and repeats only the request that failed."""

    def __init__(
        self, client: StoreClient, config: StoreConfig, credentials: Credentials | None
    ) -> None:
        self._client = client
        self._requests = BotoRequests(config, credentials, PART_CONCURRENCY)
        self._part_semaphore = asyncio.Semaphore(PART_CONCURRENCY)

    async def upload_object(self, location: Location, size: int, read_range: RangeReader) -> None:
        """Write `size` bytes unconditionally. A failure can leave an incomplete upload."""
        if size > MIN_PART_BYTES:
            await self._upload_parts(location, size, read_range)
            return
        data = await asyncio.to_thread(read_range, 0, size)
        # `StoreClient.put` would time out on a link that is much slower than a worker's.
        await self._client.retry(lambda: self._client.store.put(location, data), MIN_ATTEMPT_COUNT)

    async def replace_object(self, location: Location, size: int, read_range: RangeReader) -> None:
        """Implements `ObjectReplacer`: a multipart upload can be completed only once."""
        try:
            await self._upload_parts(location, size, read_range)
        except _UploadAbortedError:  # Another writer of the key may be the only cause.
            await self._upload_parts(location, size, read_range)

    async def list_incomplete_uploads(self, bucket: str, key: str = "") -> list[IncompleteUpload]:
        """List the bucket or one `key`, because MinIO matches a prefix only if it is a whole key.

        After a restart, MinIO lists its earlier uploads only by their keys.
        """
        uploads: list[IncompleteUpload] = []
        parameters = {"EncodingType": "url"}  # XML forbids some characters of keys.
        parameters |= {"Prefix": key} if key else {}
        while True:
            page = await self._send_request("list_multipart_uploads", bucket, **parameters)
            decode = unquote_plus if page.get("EncodingType") == "url" else str
            uploads += (
                IncompleteUpload(
                    Location(bucket, decode(item["Key"])),
                    item["UploadId"],
                    item["Initiated"].timestamp(),
                )
                for item in page.get("Uploads", [])
            )
            if not page["IsTruncated"]:
                return uploads
            parameters["KeyMarker"] = decode(page["NextKeyMarker"])
            parameters["UploadIdMarker"] = page["NextUploadIdMarker"]

    async def abort_upload(self, upload: IncompleteUpload) -> None:
        bucket, key = upload.location
        with suppress(ObjectNotFoundError):
            await self._send_request(
                "abort_multipart_upload", bucket, Key=key, UploadId=upload.upload_id
            )

    async def _upload_parts(self, location: Location, size: int, read_range: RangeReader) -> None:
        part_size = max(MIN_PART_BYTES, size // MAX_PART_COUNT + 1)
        send = functools.partial(self._send_request, bucket=location.bucket, Key=location.key)
        created = await send("create_multipart_upload", ChecksumAlgorithm="CRC32")
        send = functools.partial(send, UploadId=created["UploadId"])

        async def upload_part(start: int) -> dict[str, Any]:
            part = {"PartNumber": start // part_size + 1}
            async with self._part_semaphore:
                data = await asyncio.to_thread(read_range, start, min(start + part_size, size))
                checksum = {"ChecksumCRC32": _compute_checksum(data)}
                response = await send("upload_part", Body=bytes(data), **part, **checksum)
            return {"ETag": response["ETag"], **part, **checksum}

        parts = await map_concurrently(upload_part, range(0, size, part_size), PART_CONCURRENCY)
        try:
            await send("complete_multipart_upload", MultipartUpload={"Parts": parts})
        except ObjectNotFoundError:
            # An earlier attempt, whose response was lost, may have completed the upload.
            if not await self._has_content(location, size, read_range):
                raise _UploadAbortedError(
                    f"the multipart upload of s3://{location.bucket}/{location.key} was aborted"
                ) from None

    async def _has_content(self, location: Location, size: int, read_range: RangeReader) -> bool:
        """Compare the bytes: an ETag can be opaque, and the key may have an older object."""
        info = await self._client.head_confirmed(location)
        if info is None or info.size != size:
            return False
        for start in range(0, size, MIN_PART_BYTES):
            offsets = range(start, min(start + MIN_PART_BYTES, size))
            stored = await self._client.get_confirmed(location, offsets, if_match=info.etag)
            expected = await asyncio.to_thread(read_range, start, offsets.stop)
            if stored is None or bytes(stored) != bytes(expected):
                return False
        return True

    async def _send_request(self, operation: str, bucket: str, **parameters: Any) -> Any:
        send_once = functools.partial(self._requests.send_request, operation, bucket, **parameters)
        return await self._client.retry(send_once, MIN_ATTEMPT_COUNT)


def _compute_checksum(data: Buffer) -> str:
    return base64.b64encode(isal_zlib.crc32(data).to_bytes(4, "big")).decode()
