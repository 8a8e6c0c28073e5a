"""Offers this machine's execution environments to the dispatcher."""

import asyncio
import contextlib
import logging
from collections import deque

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.emulator.functions.environment import Invocation, Result
from scatterfit.emulator.functions.pool import EnvironmentPool
from scatterfit.emulator.machines.channel import (
    HANDSHAKE_TIMEOUT_SECONDS,
    HEARTBEAT_SECONDS,
    Assignment,
    Channel,
    HostReport,
)

RETAINED_RESULT_COUNT = 1000
_logger = logging.getLogger(__name__)


class HostAgent:
    """Invocations keep running without a connection, and the next one corrects their bill."""

    def __init__(
        self, pool: EnvironmentPool, host: str, core_count: float, credentials: Credentials
    ) -> None:
        self._pool = pool
        self._host = host
        self._core_count = core_count
        self._credentials = credentials
        self._channel: Channel | None = None
        self._running: dict[str, Invocation] = {}
        self._ended: deque[Invocation] = deque(maxlen=RETAINED_RESULT_COUNT)

    async def maintain_connection(self, host: str, port: int) -> None:
        """Serve the dispatcher at this address, and reconnect until cancelled."""
        previous_message = None
        while True:
            try:
                connecting = asyncio.open_connection(host, port)
                streams = await asyncio.wait_for(connecting, HANDSHAKE_TIMEOUT_SECONDS)
                with contextlib.closing(Channel(*streams)) as channel:
                    await channel.authenticate_peer(self._credentials, is_dispatcher=False)
                    previous_message = None
                    await self._serve_assignments(channel)
            except OSError as error:
                if repr(error) != previous_message:
                    _logger.warning("no connection to the dispatcher %s:%d: %r", host, port, error)
                previous_message = repr(error)
            self._channel = None
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def send_heartbeats(self) -> None:
        while True:
            self._send_report(list(self._running.values()))
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def _serve_assignments(self, channel: Channel) -> None:
        self._channel = channel
        self._send_report([*self._ended, *self._running.values()])
        while isinstance(assignment := await channel.receive_message(), Assignment):
            self._start_invocation(Invocation(**msgspec.structs.asdict(assignment)))

    def _start_invocation(self, invocation: Invocation) -> None:
        def report_result(_: asyncio.Future[Result]) -> None:
            self._ended.append(self._running.pop(invocation.request_id))
            self._send_report([invocation])

        self._running[invocation.request_id] = invocation
        invocation.result.add_done_callback(report_result)
        self._pool.submit_invocation(invocation)
        self._send_report([invocation])

    def _send_report(self, invocations: list[Invocation]) -> None:
        if self._channel is None:
            return
        records = (self._pool.ledger.get_record(i.run_id, i.request_id) for i in invocations)
        report = HostReport(
            host=self._host,
            core_count=self._core_count,
            utilization=self._pool.get_cpu_seconds() / self._pool.get_uptime_seconds(),
            records=[record for record in records if record is not None],
            results={i.request_id: i.result.result() for i in invocations if i.result.done()},
        )
        self._channel.send_message(report)
