"""GetObject and HeadObject."""

import asyncio
import math
import os
import re
import time
from dataclasses import dataclass
from wsgiref.handlers import format_date_time

from scatterfit.emulator.http import Response
from scatterfit.emulator.link import Direction
from scatterfit.emulator.store.call import SLOW_LINK_CHUNK_BYTES, Call, sleep_until
from scatterfit.emulator.store.counters import Counter
from scatterfit.emulator.store.disk import has_etag, is_being_published, read_etag, sync_directory
from scatterfit.emulator.store.wire import S3Error
from scatterfit.storage.interface import INTACT_BODY_ATTRIBUTE

MAX_INLINE_BYTES = 64 * 1024
CHUNK_BYTES = 1024 * 1024
_READAHEAD_BYTES = 8 * CHUNK_BYTES
_RANGE = re.compile(r"bytes=([0-9]{0,20})-([0-9]{0,20})")


@dataclass(slots=True)
class _FileBody:
    """Sends a file range with `sendfile`. The last byte waits for the worker's link."""

    call: Call
    descriptor: int
    byte_range: range

    def __len__(self) -> int:
        return len(self.byte_range)

    async def send(self, socket_descriptor: int) -> None:
        if self.call.has_slow_link:
            await self._send_slowly(socket_descriptor)
            return
        links = self.call.links
        start_time = time.monotonic()
        transfer = asyncio.create_task(self.call.wait_for_link(Direction.DOWNLOAD, len(self)))
        try:
            for offset in range(0, len(self) - 1, CHUNK_BYTES):
                if links is not None:
                    await sleep_until(start_time + offset / links.bytes_per_second)
                await self._send_range(socket_descriptor, self.byte_range[offset:-1][:CHUNK_BYTES])
                await asyncio.sleep(0)
            await transfer
            await self._send_range(socket_descriptor, self.byte_range[-1:])
        finally:
            transfer.cancel()

    async def _send_slowly(self, socket_descriptor: int) -> None:
        for offset in range(0, len(self), SLOW_LINK_CHUNK_BYTES):
            part = self.byte_range[offset : offset + SLOW_LINK_CHUNK_BYTES]
            await self.call.wait_for_link(Direction.DOWNLOAD, len(part))
            await self._send_range(socket_descriptor, part)

    async def _send_range(self, socket_descriptor: int, part: range) -> None:
        while part:
            try:
                sent_bytes = os.sendfile(socket_descriptor, self.descriptor, part.start, len(part))
            except BlockingIOError:
                await _wait_until_writable(socket_descriptor)
                continue
            if sent_bytes == 0:
                raise OSError(f"the file of key {self.call.key!r} was truncated during a read")
            part = part[sent_bytes:]

    def close(self) -> None:
        os.close(self.descriptor)


async def _wait_until_writable(descriptor: int) -> None:
    loop = asyncio.get_running_loop()
    is_writable = asyncio.Event()
    loop.add_writer(descriptor, is_writable.set)
    try:
        await is_writable.wait()
    finally:
        loop.remove_writer(descriptor)


def parse_range(header: str, size: int) -> range | None:
    """Return the bytes that `header` selects. Like S3, ignore a header that is not one range."""
    match = _RANGE.fullmatch(header)
    if match is None or not any(match.groups()):
        return None
    first, last = match.groups()
    if not first:
        selected = range(max(size - int(last), 0), size)
    elif last and int(last) < int(first):
        return None
    else:
        selected = range(int(first), min(int(last) + 1, size) if last else size)
    if not selected:
        raise S3Error(416, "InvalidRange", f"Range {header} is outside the object's {size} bytes")
    return selected


def _matches_etag(header: str, status: os.stat_result) -> bool:
    etags = [item.strip(' "') for item in header.split(",")]
    return any(etag == "*" or has_etag(status, etag) for etag in etags)


def _build_head(call: Call, status: os.stat_result, etag: str) -> tuple[Response, range]:
    conditions = call.request.headers
    headers = {"ETag": etag, "Last-Modified": format_date_time(status.st_mtime)}
    if call.is_body_intact:
        headers[f"x-amz-meta-{INTACT_BODY_ATTRIBUTE}"] = etag
    if "if-match" in conditions and not _matches_etag(conditions["if-match"], status):
        raise S3Error(412, "PreconditionFailed", f"If-Match does not match the ETag {etag}")
    if "if-none-match" in conditions and _matches_etag(conditions["if-none-match"], status):
        return Response(304, headers=headers), range(0)
    selected = parse_range(conditions.get("range", ""), status.st_size)
    if selected is None:
        status_code = 200
        selected = range(status.st_size)
    else:
        status_code = 206
        headers["Content-Range"] = f"bytes {selected.start}-{selected[-1]}/{status.st_size}"
    headers["Content-Length"] = str(len(selected))
    return Response(status_code, headers=headers), selected


async def get_object(call: Call) -> Response:
    """Serve GET or HEAD from the object as it is when the request arrives."""
    try:
        path = f"{call.bucket.path}/{call.bucket.get_file_name(call.key)}"
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        raise S3Error(404, "NoSuchKey", "the key does not exist") from None
    try:
        if is_being_published(descriptor):
            await asyncio.to_thread(sync_directory, call.bucket.path)
        status = os.fstat(descriptor)
        if status.st_mtime >= call.get_hidden_keys().get(call.key, math.inf):
            raise S3Error(404, "NoSuchKey", "the key does not exist")
        response, selected = _build_head(call, status, read_etag(descriptor, status))
        if call.request.method == "HEAD":
            return response
        call.counters[Counter.DOWNLOADED_BYTES] += len(selected)
        if len(selected) <= MAX_INLINE_BYTES or call.needs_inline_body:
            response.body = os.pread(descriptor, len(selected), selected.start)
        else:
            readahead_bytes = min(len(selected), _READAHEAD_BYTES)
            os.posix_fadvise(descriptor, selected.start, readahead_bytes, os.POSIX_FADV_WILLNEED)
            await sleep_until(call.response_time)
            response.body = _FileBody(call, os.dup(descriptor), selected)
        return response
    finally:
        os.close(descriptor)
