"""Places invocations on the connected function hosts, and keeps the ledger of all of them."""

import asyncio
import contextlib
import dataclasses
import logging
import socket
import time
import uuid
from collections.abc import AsyncIterator
from pathlib import Path

from scatterfit.config.platform import Credentials
from scatterfit.emulator.functions.environment import Invocation, create_failure
from scatterfit.emulator.functions.ledger import Ledger
from scatterfit.emulator.functions.queue import InvocationQueue
from scatterfit.emulator.machines.channel import HEARTBEAT_SECONDS, Channel, HostReport
from scatterfit.emulator.machines.remote_host import RemoteHost

SUSPECT_HEARTBEAT_COUNT = 3
"""A host that has missed this many heartbeats gets no new invocation."""
LOST_HEARTBEAT_COUNT = 12
"""A host that has missed this many heartbeats is disconnected."""
_logger = logging.getLogger(__name__)


class Dispatcher(InvocationQueue):
    """Runs each invocation at least once. Without a live host, invocations stay queued."""

    def __init__(self, ledger: Ledger, concurrency_quota: int, credentials: Credentials) -> None:
        super().__init__(ledger, concurrency_quota)
        self._credentials = credentials
        self._hosts: list[RemoteHost] = []

    def has_capacity(self) -> bool:
        running_count = sum(host.count_invocations() for host in self._hosts)
        return running_count < self._concurrency_quota and self.has_live_host()

    def has_live_host(self) -> bool:
        return bool(self._list_live_hosts())

    def get_host_utilizations(self) -> dict[str, float]:
        return {host.report.host: host.report.utilization for host in self._list_live_hosts()}

    async def serve_host(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Use the host at the other end of a connection until that closes."""
        host = None
        with contextlib.closing(Channel(reader, writer)) as channel:
            with contextlib.suppress(OSError, asyncio.CancelledError):
                await channel.authenticate_peer(self._credentials, is_dispatcher=True)
                while isinstance(report := await channel.receive_message(), HostReport):
                    host = host or self._add_host(channel, report)
                    if host not in self._hosts:
                        return
                    self._apply_report(host, report)
            if host in self._hosts:
                self._remove_host(host)

    async def detect_lost_hosts(self) -> None:
        """Count heartbeat periods, not seconds, so that a pause of this process loses no host."""
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            for host in list(self._hosts):
                host.missed_heartbeat_count += 1
                if host.missed_heartbeat_count > LOST_HEARTBEAT_COUNT:
                    self._remove_host(host)

    def close(self) -> None:
        while self._hosts:
            self._hosts.pop().channel.close()

    def _list_waiting_invocations(self) -> list[Invocation]:
        unconfirmed = [
            invocation
            for host in self._hosts
            for request_id, invocation in host.invocations.items()
            if request_id not in host.running_records
        ]
        return [*self._queue, *unconfirmed]

    def _select_host(self, invocation: Invocation) -> RemoteHost:
        hosts = self._list_live_hosts()
        return min(hosts, key=lambda host: host.rank_placement(invocation.function))

    def _needs_new_environment(self, invocation: Invocation) -> bool:
        return not self._select_host(invocation).warm_counts[invocation.function.name]

    def _start_invocation(self, invocation: Invocation) -> None:
        self._select_host(invocation).assign_invocation(invocation)

    def _list_live_hosts(self) -> list[RemoteHost]:
        return [h for h in self._hosts if h.missed_heartbeat_count <= SUSPECT_HEARTBEAT_COUNT]

    def _apply_report(self, host: RemoteHost, report: HostReport) -> None:
        for record in report.records:
            self.ledger.add_record(record)
        host.apply_report(report)
        self._start_queued_invocations()

    def _add_host(self, channel: Channel, report: HostReport) -> RemoteHost:
        """A new connection from the same address supersedes the previous one."""
        for previous in [host for host in self._hosts if host.report.host == report.host]:
            self._remove_host(previous)
        self._hosts.append(RemoteHost(channel, report))
        return self._hosts[-1]

    def _remove_host(self, host: RemoteHost) -> None:
        """Fail the running invocations, billed up to now, and queue the unconfirmed ones again."""
        message = f"The host {host.report.host} was lost"
        _logger.warning("%s with %d invocations", message, host.count_invocations())
        self._hosts.remove(host)
        host.channel.close()
        silent_seconds = host.missed_heartbeat_count * HEARTBEAT_SECONDS
        for request_id, record in host.running_records.items():
            record.set_duration(record.billed_ms / 1000 + silent_seconds)
            record.end_time = time.time()
            record.outcome = "lost"
            record.error_message = message
            self.ledger.persist_record(record)
            if invocation := host.invocations.pop(request_id, None):
                invocation.result.set_result(create_failure("lost", "Sandbox.Failure", message))
        # The host may still start an unconfirmed invocation, so its retry has another request id.
        self._queue.extendleft(
            dataclasses.replace(invocation, request_id=str(uuid.uuid4()))
            for invocation in host.invocations.values()
        )
        self._start_queued_invocations()


@contextlib.asynccontextmanager
async def open_dispatcher(
    directory: Path, concurrency_quota: int, credentials: Credentials, listener: socket.socket
) -> AsyncIterator[Dispatcher]:
    """Accept function hosts on `listener`, and keep the ledger in `directory`."""
    async with contextlib.AsyncExitStack() as stack:
        ledger = stack.enter_context(contextlib.closing(Ledger(directory / "dispatched.jsonl")))
        dispatcher = Dispatcher(ledger, concurrency_quota, credentials)
        stack.callback(dispatcher.close)
        server = await asyncio.start_server(dispatcher.serve_host, sock=listener, backlog=4096)
        stack.callback(server.close)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        stack.callback(tasks.create_task(dispatcher.detect_lost_hosts()).cancel)
        yield dispatcher
