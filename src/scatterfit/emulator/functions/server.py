"""Assembles the function emulator on the running event loop."""

import asyncio
import contextlib
import resource
import socket
from collections.abc import AsyncIterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials
from scatterfit.emulator.auth import WorkerIdentity, issue_worker_credentials
from scatterfit.emulator.faults.log import FaultLog, count_faults, prepare_fault_log
from scatterfit.emulator.faults.plan import FaultPlan
from scatterfit.emulator.faults.presets import list_rules
from scatterfit.emulator.functions.faults import InvocationFaults
from scatterfit.emulator.functions.host import FunctionHost
from scatterfit.emulator.functions.invoke_api import InvokeApi
from scatterfit.emulator.functions.ledger import LEDGER_FILE_NAME, FunctionUsage, Ledger
from scatterfit.emulator.functions.pool import EnvironmentPool
from scatterfit.emulator.functions.queue import InvocationQueue
from scatterfit.emulator.functions.scheduler import Scheduler
from scatterfit.emulator.http import start_http_server
from scatterfit.emulator.link import start_link_arbiter

WORKER_HANDLER = "scatterfit.service.handler.handle_event"
LOOPBACK = "127.0.0.1"


@dataclass(frozen=True, kw_only=True)
class FunctionServer:
    """The function emulator. It keeps its ledger and the workers' logs in `directory`."""

    directory: Path
    config: EmulatorConfig
    credentials: Credentials
    has_emulated_store: bool = True
    """If set, each environment gets its own derived key. If not, it gets `credentials`."""
    handler: str = WORKER_HANDLER

    @contextlib.asynccontextmanager
    async def serve_requests(self, listener: socket.socket) -> AsyncIterator[Scheduler]:
        """Serve the Invoke API on `listener`. No worker process outlives the context."""
        quota = self.config.concurrency_quota
        async with (
            self.open_pool(socket.create_server((LOOPBACK, 0)), LOOPBACK, quota) as pool,
            self.serve_api(listener, pool) as scheduler,
        ):
            yield scheduler

    @contextlib.asynccontextmanager
    async def open_pool(
        self, arbiter_listener: socket.socket, arbiter_host: str, concurrency_quota: int
    ) -> AsyncIterator[EnvironmentPool]:
        """Host workers on this machine. The store reaches `arbiter_listener` at `arbiter_host`."""
        _raise_file_limit()
        log_directory = self.directory / "logs"
        log_directory.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(PermissionError):  # It may be another user's.
            self.directory.chmod(0o700)
        async with contextlib.AsyncExitStack() as stack:
            arbiter_address = arbiter_host, arbiter_listener.getsockname()[1]
            host = FunctionHost(
                self.config,
                arbiter_host,
                self.handler,
                partial(self._issue_credentials, *arbiter_address),
            )
            ledger = Ledger(self.directory / LEDGER_FILE_NAME)
            stack.callback(ledger.close)
            pool = EnvironmentPool(ledger, log_directory, concurrency_quota, host.host_environment)
            stack.push_async_callback(pool.close)
            arbiter = await start_link_arbiter(
                arbiter_listener, self.credentials, pool.deliver_signal, pool.get_upload_slowdown
            )
            stack.callback(arbiter.close)
            # If the supervisor fails, the group ends the server: workers never run unlimited.
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            stack.callback(tasks.create_task(pool.enforce_limits()).cancel)
            yield pool

    @contextlib.asynccontextmanager
    async def serve_api(
        self, listener: socket.socket, pool: InvocationQueue
    ) -> AsyncIterator[Scheduler]:
        """Serve the Invoke API on `listener`, and submit its invocations to `pool`."""
        _raise_file_limit()
        async with contextlib.AsyncExitStack() as stack:
            log = FaultLog(self.directory, prepare_fault_log(self.directory))
            stack.callback(log.close)
            generator = Random(f"faults/{self.config.seed}")
            faults = InvocationFaults(FaultPlan(list_rules(self.config), log, generator), pool)
            scheduler = Scheduler(
                partial(faults.submit_invocation, is_event=True), pool.get_idle_seconds
            )
            api = InvokeApi(
                pool, faults, scheduler, self.credentials, partial(self._get_usage, pool)
            )
            stack.callback((await start_http_server(api.handle_request, listener)).close)
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            ticks = scheduler.send_periodic_events(self.config.watchdog_interval_seconds)
            stack.callback(tasks.create_task(ticks).cancel)
            yield scheduler

    def _get_usage(self, pool: InvocationQueue, run_id: str | None) -> FunctionUsage:
        usage = pool.get_usage(run_id)
        usage.has_emulated_store = self.has_emulated_store
        usage.fault_counts = count_faults(self.directory, run_id)
        return usage

    def _issue_credentials(
        self, arbiter_host: str, arbiter_port: int, environment_id: int
    ) -> Credentials:
        if not self.has_emulated_store:
            return self.credentials
        identity = WorkerIdentity(environment_id, arbiter_host, arbiter_port)
        return issue_worker_credentials(self.credentials, identity)


def _raise_file_limit() -> None:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
