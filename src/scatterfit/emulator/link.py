"""Per-worker bandwidth, enforced across buckets, server processes and machines.

Each host of workers runs one `LinkArbiter`. A store process reports a transfer to the arbiter
named in the worker's access key, and withholds the end of the transfer until the arbiter answers.
Injected faults use the same connection to kill or pause a worker, so the store first signs a
challenge with the root credentials.
Concurrent transfers share a link equally, as TCP connections do. See journal/worker-bandwidth.md.
"""

import asyncio
import contextlib
import hmac
import itertools
import secrets
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Callable
from enum import IntEnum

from scatterfit.config.platform import Credentials
from scatterfit.emulator.auth import WorkerIdentity

MIN_REPORTED_BYTES = 16 * 1024
"""Smaller transfers accumulate per link and process, and are reported when they reach this sum."""
_TRANSFER = struct.Struct("<QQBd")
"""Transfer id, environment id, direction, and seconds on an idle link (0 cancels the transfer)."""
_COMPLETION = struct.Struct("<Q")
_CHALLENGE_BYTES = 32
_TIMER_RESOLUTION_SECONDS = 0.001
PEER_TIMEOUT_SECONDS = 4

_TransferKey = tuple[asyncio.StreamWriter, int]


class Direction(IntEnum):
    DOWNLOAD = 0
    UPLOAD = 1


class Signal(IntEnum):
    """Sent in the field of the direction, and confirmed like a transfer once it is delivered."""

    KILL = 2
    PAUSE = 3
    RESUME = 4


SignalHandler = Callable[[int, Signal], None]
"""Delivers a signal to the environment with the given id."""


def set_peer_timeout(writer: asyncio.StreamWriter) -> None:
    """Make the kernel close the connection soon after the peer's machine becomes unreachable.

    Otherwise TCP's exponential backoff would keep it unusable long after a partition has ended.
    """
    connection = writer.get_extra_info("socket")
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PEER_TIMEOUT_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, PEER_TIMEOUT_SECONDS * 1000)


def _sign_challenge(credentials: Credentials, challenge: bytes) -> bytes:
    return hmac.digest(credentials.secret_access_key.encode(), b"link" + challenge, "sha256")


class _SharedLink:
    """Processor sharing: each of n active transfers progresses at 1/n of the link's rate."""

    def __init__(self, on_idle: Callable[[], object]) -> None:
        self._on_idle = on_idle
        self._finish_times: dict[_TransferKey, float] = {}
        self._virtual_time = 0.0
        self._updated_at = time.monotonic()
        self._timer: asyncio.TimerHandle | None = None

    def update_transfer(self, key: _TransferKey, seconds: float) -> None:
        """Start the transfer `key`, or cancel it if `seconds` is 0."""
        self._advance_time()
        if seconds > 0:
            self._finish_times[key] = self._virtual_time + seconds
        else:
            self._finish_times.pop(key, None)
        self._schedule_completion()

    def _advance_time(self) -> None:
        now = time.monotonic()
        elapsed_seconds = now - self._updated_at
        self._updated_at = now
        while transfers := self._finish_times:
            key, seconds = self._get_next_completion()
            if seconds > elapsed_seconds:
                self._virtual_time += elapsed_seconds / len(transfers)
                return
            elapsed_seconds -= seconds
            self._virtual_time = transfers.pop(key)
            writer, transfer_id = key
            if not writer.is_closing():
                writer.write(_COMPLETION.pack(transfer_id))

    def _get_next_completion(self) -> tuple[_TransferKey, float]:
        transfers = self._finish_times
        key = min(transfers, key=transfers.__getitem__)
        return key, (transfers[key] - self._virtual_time) * len(transfers)

    def _schedule_completion(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if not self._finish_times:
            self._on_idle()
            return
        delay = max(self._get_next_completion()[1], _TIMER_RESOLUTION_SECONDS)
        self._timer = asyncio.get_running_loop().call_later(delay, self._complete_transfers)

    def _complete_transfers(self) -> None:
        self._advance_time()
        self._schedule_completion()


class LinkArbiter:
    """The links of one host's workers. It has no settings: the store supplies the rate."""

    def __init__(
        self,
        credentials: Credentials,
        deliver_signal: SignalHandler,
        get_upload_slowdown: Callable[[int], float],
    ) -> None:
        self._get_upload_slowdown = get_upload_slowdown
        self._credentials = credentials
        self._deliver_signal = deliver_signal
        self._links: dict[tuple[int, int], _SharedLink] = {}

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Serve one store process until it disconnects, which ends the pauses that it began."""
        paused_ids: list[int] = []
        expected_errors = (asyncio.IncompleteReadError, asyncio.CancelledError, OSError)
        with contextlib.closing(writer), contextlib.suppress(*expected_errors):
            set_peer_timeout(writer)
            await self._authenticate_store(reader, writer)
            while True:
                message = await reader.readexactly(_TRANSFER.size)
                transfer_id, environment_id, direction, seconds = _TRANSFER.unpack(message)
                if direction < Signal.KILL:
                    if direction == Direction.UPLOAD:
                        seconds *= self._get_upload_slowdown(environment_id)
                    link = self._get_link((environment_id, direction))
                    link.update_transfer((writer, transfer_id), seconds)
                elif seconds:
                    if direction == Signal.PAUSE:
                        paused_ids.append(environment_id)
                    elif direction == Signal.RESUME and environment_id in paused_ids:
                        paused_ids.remove(environment_id)
                    self._deliver_signal(environment_id, Signal(direction))
                    writer.write(_COMPLETION.pack(transfer_id))
        for environment_id in paused_ids:
            self._deliver_signal(environment_id, Signal.RESUME)

    async def _authenticate_store(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        challenge = secrets.token_bytes(_CHALLENGE_BYTES)
        expected = _sign_challenge(self._credentials, challenge)
        writer.write(challenge)
        if not hmac.compare_digest(await reader.readexactly(len(expected)), expected):
            raise PermissionError("the peer has other credentials")

    def _get_link(self, link_id: tuple[int, int]) -> _SharedLink:
        if link_id not in self._links:
            self._links[link_id] = _SharedLink(lambda: self._links.pop(link_id))
        return self._links[link_id]


async def start_link_arbiter(
    listener: socket.socket,
    credentials: Credentials,
    deliver_signal: SignalHandler = lambda *_: None,
    get_upload_slowdown: Callable[[int], float] = lambda _: 1.0,
) -> asyncio.Server:
    """Run a `LinkArbiter` on the running loop. Put the address of `listener` in worker keys."""
    arbiter = LinkArbiter(credentials, deliver_signal, get_upload_slowdown)
    return await asyncio.start_server(arbiter.serve_connection, sock=listener, backlog=4096)


async def _connect_to_arbiter(
    host: str, port: int, credentials: Credentials
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    connecting = asyncio.open_connection(host, port)
    reader, writer = await asyncio.wait_for(connecting, PEER_TIMEOUT_SECONDS)
    try:
        set_peer_timeout(writer)
        writer.write(_sign_challenge(credentials, await reader.readexactly(_CHALLENGE_BYTES)))
    except (asyncio.IncompleteReadError, OSError) as error:
        writer.close()
        raise ConnectionError("the link arbiter disconnected") from error
    return reader, writer


class _ArbiterConnection:
    def __init__(self, host: str, port: int, credentials: Credentials) -> None:
        self._pending: dict[int, asyncio.Future[None]] = {}
        self._transfer_ids = itertools.count()
        self._connecting = asyncio.create_task(_connect_to_arbiter(host, port, credentials))
        self.receiver = asyncio.create_task(self._receive_completions())

    async def _receive_completions(self) -> None:
        with contextlib.suppress(asyncio.IncompleteReadError, OSError):
            reader, writer = await self._connecting
            with contextlib.closing(writer):
                while True:
                    (transfer_id,) = _COMPLETION.unpack(await reader.readexactly(_COMPLETION.size))
                    future = self._pending.get(transfer_id)
                    if future is not None and not future.done():
                        future.set_result(None)
        for future in self._pending.values():
            if not future.done():
                future.set_exception(ConnectionError("the link arbiter disconnected"))

    async def send_message(
        self, environment_id: int, direction: Direction | Signal, seconds: float
    ) -> None:
        _, writer = await asyncio.shield(self._connecting)
        if writer.is_closing():
            raise ConnectionError("the link arbiter disconnected")
        transfer_id = next(self._transfer_ids)
        future = self._pending[transfer_id] = asyncio.get_running_loop().create_future()
        writer.write(_TRANSFER.pack(transfer_id, environment_id, direction, seconds))
        try:
            await future
        finally:
            del self._pending[transfer_id]
            if future.cancelled() and not writer.is_closing():
                writer.write(_TRANSFER.pack(transfer_id, environment_id, direction, 0.0))


class LinkClient:
    """A store process's access to the arbiters of all hosts."""

    def __init__(self, bytes_per_second: float, credentials: Credentials) -> None:
        self._credentials = credentials
        self.bytes_per_second = bytes_per_second
        self._connections: dict[tuple[str, int], _ArbiterConnection] = {}
        self._unreported_bytes: dict[tuple[WorkerIdentity, Direction], int] = defaultdict(int)

    async def wait_for_transfer(
        self, worker: WorkerIdentity, direction: Direction, byte_count: int
    ) -> None:
        """Return when the link of `worker` has carried `byte_count` bytes. Cancelling frees it.

        Raises `OSError` if the arbiter is unreachable: a transfer is never silently unlimited.
        """
        self._unreported_bytes[worker, direction] += byte_count
        if self._unreported_bytes[worker, direction] < MIN_REPORTED_BYTES:
            return
        seconds = self._unreported_bytes.pop((worker, direction)) / self.bytes_per_second
        await self._get_connection(worker).send_message(worker.environment_id, direction, seconds)

    async def send_signal(self, worker: WorkerIdentity, signal: Signal) -> None:
        """Return when the host of `worker` has delivered `signal`."""
        await self._get_connection(worker).send_message(worker.environment_id, signal, 1.0)

    def _get_connection(self, worker: WorkerIdentity) -> _ArbiterConnection:
        address = worker.arbiter_host, worker.arbiter_port
        connection = self._connections.get(address)
        if connection is None or connection.receiver.done():
            connection = self._connections[address] = _ArbiterConnection(
                *address, self._credentials
            )
        return connection
