"""Uploads of local files. obstore can neither repeat one part nor list uploads, so this is boto3.

Workers never import this module.
"""

import asyncio
import base64
import functools
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from isal import isal_zlib
from msgspec import structs

from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import ObjectNotFoundError, StoreError, StoreUnavailableError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.credentials import read_environment_credentials
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import TRANSIENT_CODES

MIN_PART_BYTES = 16 * 2**20
MAX_PART_COUNT = 10_000
PART_CONCURRENCY = 16
MIN_ATTEMPT_COUNT = 8
"""For each request. On a slow link, one attempt alone can take longer than the retry timeout."""

RangeReader = Callable[[int, int], Buffer]
"""Returns the bytes from a start offset to an end offset. It is called in a thread."""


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
        self._config = config
        self._credentials = credentials or read_environment_credentials()
        self._get_boto_client = functools.cache(self._create_boto_client)
        self._part_semaphore = asyncio.Semaphore(PART_CONCURRENCY)

    async def upload_object(self, location: Location, size: int, read_range: RangeReader) -> None:
        """Write `size` bytes unconditionally. A failure can leave an incomplete upload."""
        if size > MIN_PART_BYTES:
            await self._upload_parts(location, size, read_range)
            return
        data = await asyncio.to_thread(read_range, 0, size)
        # `StoreClient.put` would time out on a link that is much slower than a worker's.
        await self._client.retry(lambda: self._client.store.put(location, data), MIN_ATTEMPT_COUNT)

    async def list_incomplete_uploads(self, bucket: str) -> list[IncompleteUpload]:
        """List the whole bucket, because MinIO matches a prefix only if it is a whole key."""
        uploads: list[IncompleteUpload] = []
        markers: dict[str, str] = {}
        while True:
            page = await self._send_request("list_multipart_uploads", bucket, **markers)
            uploads += (
                IncompleteUpload(
                    Location(bucket, item["Key"]), item["UploadId"], item["Initiated"].timestamp()
                )
                for item in page.get("Uploads", [])
            )
            if not page["IsTruncated"]:
                return uploads
            markers["KeyMarker"] = page["NextKeyMarker"]
            markers["UploadIdMarker"] = page["NextUploadIdMarker"]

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
            if await self._client.head(location) is None:
                raise

    async def _send_request(self, operation: str, bucket: str, **parameters: Any) -> Any:
        from botocore import exceptions

        method = getattr(self._get_boto_client(self._config.get_endpoint(bucket)), operation)
        context = f"s3://{bucket}/{parameters.get('Key', '')}"

        async def send_once() -> Any:
            try:
                return await asyncio.to_thread(method, Bucket=bucket, **parameters)
            except exceptions.ClientError as error:
                raise _classify_response(error.response)(f"{context}: {error}") from None
            except (exceptions.HTTPClientError, exceptions.ConnectionError) as error:
                raise StoreUnavailableError(f"{context}: {error}") from None
            except exceptions.BotoCoreError as error:
                raise StoreError(f"{context}: {error}") from None

        return await self._client.retry(send_once, MIN_ATTEMPT_COUNT)

    def _create_boto_client(self, endpoint: str | None) -> Any:
        import boto3  # This takes 0.2 s, which a job with small files does not spend.
        from botocore.config import Config

        config = Config(
            retries={"total_max_attempts": 1},
            max_pool_connections=PART_CONCURRENCY,
            proxies={} if is_loopback_endpoint(endpoint) else None,
            ignore_configured_endpoint_urls=True,
            # A signed payload would add a SHA-256 of each part to its CRC-32.
            s3={
                "addressing_style": "path" if endpoint else "auto",
                "payload_signing_enabled": False,
            },
        )
        keys = structs.asdict(self._credentials) if self._credentials else {}
        session = boto3.Session(**{f"aws_{name}": value for name, value in keys.items()})
        return session.client("s3", self._config.region, endpoint_url=endpoint, config=config)


def _compute_checksum(data: Buffer) -> str:
    return base64.b64encode(isal_zlib.crc32(data).to_bytes(4, "big")).decode()


def _classify_response(response: dict[str, Any]) -> type[StoreError]:
    status = response["ResponseMetadata"]["HTTPStatusCode"]
    code = response["Error"].get("Code")
    if code == "NoSuchUpload":
        return ObjectNotFoundError
    is_transient = status >= 500 or status in (408, 409, 429) or code in TRANSIENT_CODES
    return StoreUnavailableError if is_transient else StoreError
