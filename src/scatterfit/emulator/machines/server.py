"""Runs the parts of a shared platform file that belong to this machine."""

import asyncio
import contextlib
import socket
import sys
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import uvloop
from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials, PlatformConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME, create_stop_event, open_store
from scatterfit.emulator.functions.scheduler import WatchdogEvent
from scatterfit.emulator.functions.server import FunctionServer
from scatterfit.emulator.launcher import lock_emulator_directory
from scatterfit.emulator.machines.dispatcher import open_dispatcher
from scatterfit.emulator.machines.host_agent import HostAgent
from scatterfit.emulator.machines.revision_check import RevisionCheck
from scatterfit.emulator.store.counters import sync_counters
from scatterfit.errors import EmulatorError, InvalidJobError

COUNTER_SYNC_SECONDS = 1.0


@dataclass(frozen=True, kw_only=True)
class Machine:
    """One machine. It serves each endpoint of `platform` whose host name is `host`."""

    directory: Path
    config: EmulatorConfig
    platform: PlatformConfig
    host: str
    listen_address: str
    worker_core_count: float
    """The cores that the dispatcher may assume for workers. With 0, the machine runs none."""
    dispatch_port: int
    """Where the machine of `function.endpoint` accepts function hosts."""
    link_port: int
    """Where this machine's link arbiter accepts store processes."""

    def get_store_endpoints(self) -> dict[str, str]:
        """Return the endpoint of each bucket that this machine holds."""
        endpoints = self._get_bucket_endpoints()
        return {name: url for name, url in endpoints.items() if self.is_own_endpoint(url)}

    def get_peer_endpoints(self) -> dict[str, str]:
        """Return the endpoint of each bucket that another machine holds."""
        endpoints = self._get_bucket_endpoints()
        return {name: url for name, url in endpoints.items() if not self.is_own_endpoint(url)}

    def _get_bucket_endpoints(self) -> dict[str, str]:
        store = self.platform.store
        defaults = dict.fromkeys(store.buckets, store.endpoint) if store.endpoint else {}
        return defaults | store.bucket_endpoints

    def is_own_endpoint(self, url: str | None) -> bool:
        return urlsplit(url or "").hostname == self.host.lower()


def serve_machine(machine: Machine, on_ready: Callable[[], None]) -> None:
    """Serve until SIGINT or SIGTERM. The machines of a platform can start in any order."""
    platform = machine.platform
    store_endpoints = set(machine.get_store_endpoints().values())
    if not (platform.is_emulated and platform.credentials and platform.function.endpoint):
        raise InvalidJobError(
            "the platform file needs is_emulated = true, [credentials] and function.endpoint"
        )
    if len(store_endpoints) > 1:
        raise InvalidJobError(f"one machine serves one store endpoint: {sorted(store_endpoints)}")
    has_endpoint = store_endpoints or machine.is_own_endpoint(platform.function.endpoint)
    if not (has_endpoint or machine.worker_core_count):
        raise InvalidJobError(f"{machine.host} has no endpoint and no --worker-core-count")
    with lock_emulator_directory(machine.directory):
        try:
            uvloop.run(_serve_until_stopped(machine, platform.credentials, on_ready))
        except* EmulatorError as group:  # Each task group on the way has wrapped it.
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None


async def _serve_until_stopped(
    machine: Machine, credentials: Credentials, on_ready: Callable[[], None]
) -> None:
    stop_event = create_stop_event()
    coroutines = []
    # Without this, the same request of every machine would draw the same latency.
    seed = zlib.crc32(f"{machine.config.seed}/{machine.host}".encode())
    config = replace(machine.config, seed=seed)
    if config.store_process_count is None and not machine.worker_core_count:
        # The polls of a large fleet saturate a single process: see journal/calder-runs.md.
        config = replace(config, store_process_count=max(get_core_count() // 2, 1))
    directory = machine.directory
    revision_check = None
    async with contextlib.AsyncExitStack() as stack:
        if endpoints := machine.get_store_endpoints():
            revision_check = RevisionCheck(
                directory / STORE_DIRECTORY_NAME,
                tuple(endpoints),
                machine.get_peer_endpoints(),
                credentials,
            )
            await revision_check.check_directory()
            address = machine.listen_address, _parse_address(next(iter(endpoints.values())))[1]
            stack.enter_context(
                open_store(
                    directory,
                    config,
                    credentials,
                    tuple(endpoints),
                    address,
                    stop_event.set,
                    is_confirmed=not revision_check.pending_urls,
                    identity=revision_check.identity,
                )
            )
            coroutines.append(_sync_counters_periodically(directory / STORE_DIRECTORY_NAME))
        host, port = _parse_address(machine.platform.function.endpoint or "")
        server = FunctionServer(
            directory=directory / "functions", config=config, credentials=credentials
        )
        if machine.is_own_endpoint(machine.platform.function.endpoint):
            await _start_invoke_endpoint(stack, machine, server, port)
        if machine.worker_core_count:
            listener = socket.create_server((machine.listen_address, machine.link_port))
            # The dispatcher enforces the concurrency quota.
            pool = await stack.enter_async_context(
                server.open_pool(listener, machine.host, sys.maxsize)
            )
            agent = HostAgent(pool, machine.host, machine.worker_core_count, credentials)
            coroutines.append(agent.maintain_connection(host, machine.dispatch_port))
            coroutines.append(agent.send_heartbeats())
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        for coroutine in coroutines:
            stack.callback(tasks.create_task(coroutine).cancel)
        on_ready()
        if revision_check is not None:
            await revision_check.exchange_revisions(stop_event)
        await stop_event.wait()


async def _start_invoke_endpoint(
    stack: contextlib.AsyncExitStack, machine: Machine, server: FunctionServer, port: int
) -> None:
    invoke_listener, dispatch_listener = (
        stack.enter_context(socket.create_server((machine.listen_address, listener_port)))
        for listener_port in (port, machine.dispatch_port)
    )
    server.directory.mkdir(exist_ok=True)
    quota = machine.config.concurrency_quota
    dispatcher = await stack.enter_async_context(
        open_dispatcher(server.directory, quota, server.credentials, dispatch_listener)
    )
    scheduler = await stack.enter_async_context(server.serve_api(invoke_listener, dispatcher))
    scheduler.add_store(WatchdogEvent(machine.platform.store, machine.platform.function))


async def _sync_counters_periodically(store_directory: Path) -> None:
    """Bound the part of the bill that a power loss erases."""
    while True:
        start_time = time.time() - COUNTER_SYNC_SECONDS
        await asyncio.sleep(COUNTER_SYNC_SECONDS)
        await asyncio.to_thread(sync_counters, store_directory, start_time)


def _parse_address(url: str) -> tuple[str, int]:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        if parts.scheme == "http" and parts.hostname and parts.port:
            return parts.hostname, parts.port
    raise InvalidJobError(f"the endpoint {url!r} must have the form http://HOST:PORT")
