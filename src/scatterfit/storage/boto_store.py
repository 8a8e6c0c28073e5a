"""The `Store` of a forked process, which lacks the threads that obstore has started before."""

import asyncio
import contextvars
from collections.abc import Sequence
from contextlib import closing
from typing import Any

from scatterfit import errors
from scatterfit.core.buffers import Buffer
from scatterfit.storage.boto_requests import (
    BotoRequests,
    call_in_thread,
    raise_head_error,
    translate_errors,
)
from scatterfit.storage.hedging import IS_RETRY, ON_TRANSFER_PROGRESS, RETRY_CHUNK_BYTES
from scatterfit.storage.interface import (
    Body,
    Location,
    ObjectInfo,
    RangeOutsideObjectError,
    list_body_parts,
)
from scatterfit.storage.send_queues import report_upload_progress

CHUNK_BYTES = 2**16
MAX_DELETED_KEY_COUNT = 1000


class BotoStore(BotoRequests):
    """Behaves like `S3Store`, with more CPU time for each request."""

    def needs_confirmation(self, bucket: str) -> bool:
        return self._config.is_plain_http(bucket)

    async def get(
        self, location: Location, byte_range: range | None = None, if_match: str | None = None
    ) -> Buffer:
        parameters = {"Key": location.key}
        if byte_range is not None:
            parameters["Range"] = f"bytes={byte_range.start}-{byte_range.stop - 1}"
        if if_match is not None:
            parameters["IfMatch"] = if_match
        try:
            response = await self.send_request("get_object", location.bucket, **parameters)
        except RangeOutsideObjectError:
            return b""
        return await _receive_body(location, response["Body"])

    async def head(self, location: Location) -> ObjectInfo:
        try:
            response = await self.send_request("head_object", location.bucket, Key=location.key)
        except errors.StoreError as error:
            await raise_head_error(self, location, error)
        with translate_errors(location):
            time = response["LastModified"].timestamp()
            return ObjectInfo(location.key, response["ContentLength"], response["ETag"], time)

    async def create(self, location: Location, data: Body) -> None:
        try:
            await self._write_object(location, data, IfNoneMatch="*")
        except errors.ObjectChangedError as error:
            raise errors.ObjectExistsError(str(error)) from None

    async def put(self, location: Location, data: Buffer) -> None:
        await self._write_object(location, data)

    async def delete(self, bucket: str, keys: Sequence[str]) -> None:
        for start in range(0, len(keys), MAX_DELETED_KEY_COUNT):
            objects = [{"Key": key} for key in keys[start : start + MAX_DELETED_KEY_COUNT]]
            request = {"Objects": objects, "Quiet": True}
            response = await self.send_request("delete_objects", bucket, Delete=request)
            for error in response.get("Errors", ()):
                is_denied = error["Code"] == "AccessDenied"
                error_type = errors.StoreError if is_denied else errors.StoreUnavailableError
                raise error_type(f"s3://{bucket}/{error['Key']}: cannot delete: {error['Code']}")

    async def _write_object(self, location: Location, data: Body, **parameters: str) -> None:
        body = b"".join(list_body_parts(data))
        parameters.update(Key=location.key, ChecksumAlgorithm="CRC32")
        with report_upload_progress(len(body)):
            await self.send_request("put_object", location.bucket, Body=body, **parameters)


async def _receive_body(location: Location, stream: Any) -> Buffer:
    loop = asyncio.get_running_loop()
    context = contextvars.copy_context()
    record_progress = ON_TRANSFER_PROGRESS.get()
    chunk_size = RETRY_CHUNK_BYTES if IS_RETRY.get() else CHUNK_BYTES
    is_awaited = True

    def read_chunks() -> Buffer:
        body = bytearray()
        with closing(stream):
            while is_awaited and (chunk := stream.read(chunk_size)):
                body += chunk
                loop.call_soon_threadsafe(record_progress, context=context)
        return memoryview(body).toreadonly()

    try:
        return await call_in_thread(location, read_chunks)
    finally:
        is_awaited = False
