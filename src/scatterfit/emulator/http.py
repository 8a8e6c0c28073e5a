"""A small HTTP/1.1 server on an asyncio protocol and httptools, shared by both emulators."""

import asyncio
import contextlib
import logging
import os
import socket
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Protocol, cast
from urllib.parse import parse_qsl, unquote

import httptools

from scatterfit.core.latency import ConnectionState

MAX_HEAD_BYTES = 64 * 1024
MAX_BUFFERED_BODY_BYTES = 4 * 1024 * 1024
_STATUS_LINES = {status.value: f"HTTP/1.1 {status} {status.phrase}\r\n" for status in HTTPStatus}
_logger = logging.getLogger(__name__)


class BodyTooLargeError(Exception):
    """A request body exceeds the limit passed to `read_body`. Unhandled, it becomes a 413."""


class AbortConnectionError(ConnectionError):
    """A handler wants the connection reset without a response."""


class Request:
    """A request whose head has arrived. Header names are lowercase."""

    def __init__(
        self, method: str, target: str, headers: dict[str, str], transport: asyncio.Transport
    ) -> None:
        self.method = method
        self.raw_path, _, self.raw_query = target.partition("?")
        self.path = unquote(self.raw_path, errors="surrogateescape")
        self.query = dict(parse_qsl(self.raw_query, True)) if self.raw_query else {}
        self.headers = headers
        self.needs_handshake = False
        """Whether a client of S3 would have opened a new connection for this request."""
        self._transport = transport
        self._chunks: list[bytes] = []
        self._buffered_bytes = 0
        self._max_buffered_bytes = MAX_BUFFERED_BODY_BYTES
        self._is_complete = False
        self._waiter: asyncio.Future[None] | None = None

    async def iterate_body(self) -> AsyncIterator[list[bytes]]:
        """Yield the unread body in batches of chunks, with backpressure on the socket."""
        while self._chunks or not self._is_complete:
            if not self._is_complete and self._buffered_bytes < self._max_buffered_bytes:
                self._waiter = asyncio.get_running_loop().create_future()
                await self._waiter
            chunks = self._chunks
            self._chunks = []
            self._buffered_bytes = 0
            if not self._transport.is_closing():
                self._transport.resume_reading()
            yield chunks

    async def read_body(self, max_bytes: int = 8 * 1024 * 1024) -> bytes:
        """Return the whole body, on every call, or raise `BodyTooLargeError` above `max_bytes`."""
        body = bytearray()
        async for chunks in self.iterate_body():
            body += b"".join(chunks)
            if len(body) > max_bytes:
                raise BodyTooLargeError(f"the request body exceeds {max_bytes} bytes")
        self._chunks = [bytes(body)]
        return self._chunks[0]

    async def buffer_body(self) -> None:
        """Return when the whole body is in memory. It can still be read afterwards."""
        self._chunks = [chunk async for chunks in self.iterate_body() for chunk in chunks]

    def limit_buffers(self, max_bytes: int) -> None:
        """Make the client send the body at about the rate at which it is read."""
        self._max_buffered_bytes = max_bytes
        connection = self._transport.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max_bytes)

    def send_continue(self) -> None:
        """Send an interim response, which restarts the client's read timeout."""
        if not self._transport.is_closing():
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def get_addresses(self) -> tuple[tuple[str, int], tuple[str, int]]:
        """Return the address of the client and that of the server."""
        get_info = self._transport.get_extra_info
        return get_info("peername"), get_info("sockname")

    def _append_chunk(self, chunk: bytes) -> None:
        self._chunks.append(chunk)
        self._buffered_bytes += len(chunk)
        if self._buffered_bytes >= self._max_buffered_bytes:
            self._transport.pause_reading()
            self._wake_reader()

    def _complete_body(self) -> None:
        self._is_complete = True
        self._wake_reader()

    def _wake_reader(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)


class StreamedBody(Protocol):
    """A response body that writes itself to the socket."""

    def __len__(self) -> int: ...

    async def send(self, socket_descriptor: int) -> None:
        """Write exactly `len(self)` bytes to the non-blocking `socket_descriptor`."""

    def close(self) -> None:
        """Release resources. Called once, whether or not the body was sent."""


@dataclass(slots=True)
class Response:
    """`Content-Length` is added unless `headers` has it. A HEAD response omits the body."""

    status: int = 200
    body: bytes | StreamedBody = b""
    headers: dict[str, str] = field(default_factory=dict)
    closes_connection: bool = False


Handler = Callable[[Request], Awaitable[Response]]
"""Starts when a request's head has arrived, and is cancelled if the client disconnects."""


def _encode_head(response: Response) -> bytes:
    response.headers.setdefault("Content-Length", str(len(response.body)))
    lines = "".join([f"{name}: {value}\r\n" for name, value in response.headers.items()])
    return f"{_STATUS_LINES[response.status]}{lines}\r\n".encode("latin-1")


class _Connection(asyncio.Protocol):
    """Serves the requests of one socket in order. httptools calls the `on_*` methods."""

    def __init__(self, handler: Handler) -> None:
        self._handler = handler
        self._parser = httptools.HttpRequestParser(self)
        self._requests: deque[tuple[Request, bool]] = deque()
        self._task: asyncio.Task[None] | None = None
        self._target = b""
        self._headers: dict[str, str] = {}
        self._head_bytes = 0
        self._is_reading_head = True
        self._state = ConnectionState()
        self._is_drained = asyncio.Event()
        self._is_drained.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(0)

    def connection_lost(self, error: Exception | None) -> None:
        if self._task is not None:
            self._task.cancel()

    def pause_writing(self) -> None:
        self._is_drained.clear()

    def resume_writing(self) -> None:
        self._is_drained.set()

    def data_received(self, data: bytes) -> None:
        was_reading_head = self._is_reading_head
        self._head_bytes += len(data) if was_reading_head else 0
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._reject_request(400)
        if self._head_bytes > MAX_HEAD_BYTES:
            self._reject_request(431)

    def _reject_request(self, status: int) -> None:
        if not self._transport.is_closing():
            self._transport.write(_encode_head(Response(status, headers={"Connection": "close"})))
            self._transport.close()

    def on_url(self, fragment: bytes) -> None:
        self._target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        key = name.decode("latin-1").lower()
        text = value.decode("latin-1")
        self._headers[key] = f"{self._headers[key]},{text}" if key in self._headers else text

    def on_headers_complete(self) -> None:
        method = self._parser.get_method().decode()
        target = self._target.decode("latin-1")
        self._request = Request(method, target, self._headers, self._transport)
        self._target = b""
        self._headers = {}
        self._head_bytes = 0
        self._is_reading_head = False
        self._requests.append((self._request, self._parser.should_keep_alive()))
        if self._task is None:
            self._task = asyncio.get_running_loop().create_task(self._serve_requests())

    def on_body(self, chunk: bytes) -> None:
        self._request._append_chunk(chunk)

    def on_message_complete(self) -> None:
        self._is_reading_head = True
        self._request._complete_body()

    async def _serve_requests(self) -> None:
        try:
            while self._requests and not self._transport.is_closing():
                request, should_keep_alive = self._requests.popleft()
                request.needs_handshake = self._state.start_request(time.monotonic())
                response = await self._call_handler(request)
                await self._send_response(request, response)
                self._state.finish_request(time.monotonic())
                if response.closes_connection or not should_keep_alive:
                    self._transport.close()
        except OSError:
            self._transport.abort()
        finally:
            self._task = None

    async def _call_handler(self, request: Request) -> Response:
        if request.headers.get("expect", "").lower() == "100-continue":
            request.send_continue()
        try:
            return await self._handler(request)
        except BodyTooLargeError as error:
            return Response(413, str(error).encode())
        except AbortConnectionError:
            raise
        except Exception:
            _logger.exception("the handler failed on %s %s", request.method, request.raw_path)
            return Response(500)

    async def _send_response(self, request: Request, response: Response) -> None:
        body = b"" if isinstance(response.body, bytes) else response.body
        with contextlib.nullcontext() if isinstance(body, bytes) else contextlib.closing(body):
            # A client that is still sending would miss an early response, so discard the rest.
            if request._chunks or not request._is_complete:
                async for _ in request.iterate_body():
                    pass
            if self._transport.is_closing():
                return
            head = _encode_head(response)
            if request.method == "HEAD":
                self._transport.write(head)
            elif isinstance(response.body, bytes):
                self._transport.write(head + response.body)
            else:
                self._transport.write(head)
                await self._stream_body(response.body)

    async def _stream_body(self, body: StreamedBody) -> None:
        await self._is_drained.wait()
        # The event loop watches a descriptor for one owner only, so the body gets a duplicate.
        descriptor = os.dup(self._transport.get_extra_info("socket").fileno())
        try:
            await body.send(descriptor)
        finally:
            os.close(descriptor)


async def start_http_server(handler: Handler, listener: socket.socket) -> asyncio.Server:
    """Serve `handler` on the running loop. Create `listener` with `socket.create_server`."""
    loop = asyncio.get_running_loop()
    return await loop.create_server(lambda: _Connection(handler), sock=listener, backlog=4096)
