"""PutObject, and the steps that it shares with multipart uploads."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from xml.etree.ElementTree import Element

from scatterfit.emulator.http import Response
from scatterfit.emulator.link import Direction
from scatterfit.emulator.store.call import SLOW_LINK_CHUNK_BYTES, Call, sleep_until
from scatterfit.emulator.store.counters import Counter
from scatterfit.emulator.store.disk import StagedFile, SyncedFile
from scatterfit.emulator.store.history import Method
from scatterfit.emulator.store.payload import Payload
from scatterfit.emulator.store.wire import S3Error, parse_integer, parse_xml

MAX_UPLOAD_BYTES = 5 * 2**30


@contextlib.contextmanager
def stage_file(call: Call) -> Iterator[StagedFile]:
    """Yield a staging file, and discard it in the background afterwards."""
    # A run's spec has the ETags of its uploads, which an earlier release's emulator must reproduce.
    staged = StagedFile(call.bucket.directory, has_digest=not call.key.startswith("runs/"))
    try:
        yield staged
    finally:
        asyncio.get_running_loop().run_in_executor(None, staged.discard)


async def receive_body(call: Call, staged: StagedFile) -> SyncedFile:
    """Write the verified body to `staged` durably. The latency starts when the transfer ends."""
    headers = call.request.headers
    length = headers.get("x-amz-decoded-content-length", headers.get("content-length", ""))
    if not length:
        raise S3Error(411, "MissingContentLength", "the Content-Length header is required")
    size = parse_integer("Content-Length", length, range(2**63))
    if size > MAX_UPLOAD_BYTES:
        raise S3Error(400, "EntityTooLarge", f"{size} bytes exceed {MAX_UPLOAD_BYTES}")
    if call.has_slow_link:
        call.request.limit_buffers(SLOW_LINK_CHUNK_BYTES)
    transfer = asyncio.create_task(_wait_for_upload(call, 0 if call.has_slow_link else size))
    try:
        payload = Payload(headers)
        async for chunks in call.request.iterate_body():
            if call.has_slow_link:
                await _wait_for_upload(call, sum(map(len, chunks)))
            if call.alter_upload is not None:
                chunks = [call.alter_upload(b"".join(chunks))]
            await asyncio.to_thread(staged.append, payload.decode(chunks))
        payload.verify()
        synced = await asyncio.to_thread(staged.sync)
        await transfer
        return synced
    finally:
        transfer.cancel()


async def _wait_for_upload(call: Call, size: int) -> None:
    await call.wait_for_link(Direction.UPLOAD, size)
    call.response_time = time.monotonic() + call.latency_seconds


async def receive_xml(call: Call, headers: dict[str, str]) -> Element:
    """Return the XML body of the request, verified against the checksums in `headers`."""
    payload = Payload(headers)
    encoded_body = await call.request.read_body()
    await _wait_for_upload(call, len(encoded_body))
    body = b"".join(payload.decode([encoded_body]))
    payload.verify()
    return parse_xml(body)


async def publish_object(call: Call, staged: StagedFile, size: int) -> None:
    """Make the synced file the request's object, halfway through the request's latency."""
    is_exclusive = call.request.headers.get("if-none-match") == "*"

    def publish_file() -> None:
        method: Method = "create" if is_exclusive else "put"
        with call.record_writes(method, [call.key], staged.read_content):
            staged.publish(call.bucket.prepare_path(call.key), is_exclusive)

    await sleep_until(call.response_time - call.latency_seconds / 2)
    publication = asyncio.get_running_loop().run_in_executor(None, publish_file)

    def finish_write(future: asyncio.Future[None]) -> None:
        if future.exception() is None:
            call.counters[Counter.STORED_BYTES] += size
            for callback in call.write_callbacks:
                callback()

    # A write is applied and billed even if the client disconnects during its publication.
    publication.add_done_callback(finish_write)
    try:
        await asyncio.shield(publication)
    except FileExistsError:
        raise S3Error(412, "PreconditionFailed", "If-None-Match: the key exists") from None


async def put_object(call: Call) -> Response:
    """Write one object. Of concurrent writes with `If-None-Match: *`, exactly one succeeds."""
    with stage_file(call) as staged:
        synced = await receive_body(call, staged)
        await publish_object(call, staged, synced.size)
    return Response(headers={"ETag": synced.etag})
