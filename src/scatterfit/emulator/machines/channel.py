"""The connection between the dispatcher and a function host, and its messages."""

import asyncio
import hmac
import secrets

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.emulator.functions.environment import Result
from scatterfit.emulator.functions.ledger import InvocationRecord
from scatterfit.emulator.functions.limits import Function
from scatterfit.emulator.link import set_peer_timeout

HEARTBEAT_SECONDS = 0.25
HANDSHAKE_TIMEOUT_SECONDS = 2.0
_CHALLENGE_BYTES = 32
_LENGTH_BYTES = 4


class Assignment(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """From the dispatcher: an invocation to start."""

    request_id: str
    function: Function
    run_id: str | None
    payload: bytes
    kill_delay_seconds: float | None
    clock_offset_seconds: float


class HostReport(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    """From a host: its heartbeat, with the records that have changed."""

    host: str
    core_count: float
    utilization: float
    """The mean fraction of one core that the host's server process has used."""
    records: list[InvocationRecord]
    results: dict[str, Result]
    """By request id, for the records that have ended."""


_DECODER = msgspec.msgpack.Decoder(Assignment | HostReport)


class Channel:
    """Length-prefixed messages. A closed or unauthenticated connection raises `OSError`."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        set_peer_timeout(writer)

    async def authenticate_peer(self, credentials: Credentials, is_dispatcher: bool) -> None:
        """Return if the peer has the opposite role and knows the secret of `credentials`."""

        def sign_challenge(challenge: bytes, by_dispatcher: bool) -> bytes:
            role = b"dispatcher" if by_dispatcher else b"host"
            return hmac.digest(credentials.secret_access_key.encode(), role + challenge, "sha256")

        challenge = secrets.token_bytes(_CHALLENGE_BYTES)
        expected = sign_challenge(challenge, not is_dispatcher)
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
            self._writer.write(challenge)
            peer_challenge = await self._read_bytes(_CHALLENGE_BYTES)
            self._writer.write(sign_challenge(peer_challenge, is_dispatcher))
            if not hmac.compare_digest(await self._read_bytes(len(expected)), expected):
                raise PermissionError("the peer's platform file has other credentials")

    def send_message(self, message: Assignment | HostReport) -> None:
        """Buffer `message` without waiting. It is lost if the connection closes."""
        if not self._writer.is_closing():
            body = msgspec.msgpack.encode(message)
            self._writer.write(len(body).to_bytes(_LENGTH_BYTES) + body)

    async def receive_message(self) -> Assignment | HostReport:
        length = int.from_bytes(await self._read_bytes(_LENGTH_BYTES))
        message: Assignment | HostReport = _DECODER.decode(await self._read_bytes(length))
        return message

    def close(self) -> None:
        """Close the connection, and discard the buffered messages."""
        self._writer.transport.abort()

    async def _read_bytes(self, byte_count: int) -> bytes:
        try:
            return await self._reader.readexactly(byte_count)
        except asyncio.IncompleteReadError:
            raise ConnectionError("the peer closed the connection") from None
