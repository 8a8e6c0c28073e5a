"""The environments of this machine: their limits, and the reuse of warm ones."""

import asyncio
import itertools
import time
import uuid
from collections.abc import Callable, Coroutine
from pathlib import Path

from scatterfit.emulator.functions.environment import Environment, Invocation
from scatterfit.emulator.functions.ledger import FunctionUsage, InvocationRecord, Ledger
from scatterfit.emulator.functions.queue import InvocationQueue
from scatterfit.emulator.link import Signal

CPU_CHECK_SECONDS = 0.02
CPU_CHECKS_PER_MEMORY_CHECK = 5
WARM_TIMEOUT_SECONDS = 120


class EnvironmentPool(InvocationQueue):
    """Runs each submitted invocation once, in a warm environment if there is one.

    `host_environment` gives a new environment its process, and returns after its release.
    """

    def __init__(
        self,
        ledger: Ledger,
        log_directory: Path,
        concurrency_quota: int,
        host_environment: Callable[[Environment], Coroutine[None, None, None]],
    ) -> None:
        super().__init__(ledger, concurrency_quota)
        self._log_directory = log_directory
        self._host_environment = host_environment
        self._busy: dict[Environment, Invocation] = {}
        self._idle_since: dict[Environment, float] = {}
        self._host_tasks: set[asyncio.Task[None]] = set()
        self._last_busy_at = time.monotonic()

    def has_capacity(self) -> bool:
        return len(self._busy) < self._concurrency_quota

    def get_upload_slowdown(self, environment_id: int) -> float:
        environment = self._find_environment(environment_id)
        return environment.get_slowdowns().upload if environment else 1.0

    def get_idle_seconds(self) -> float:
        """Return how long no invocation has been running or queued, except scheduled ones."""
        if all(invocation.is_scheduled for invocation in (*self._busy.values(), *self._queue)):
            return time.monotonic() - self._last_busy_at
        return 0.0

    def deliver_signal(self, environment_id: int, signal: Signal) -> None:
        """Pass `signal` on, unless the environment no longer exists."""
        if environment := self._find_environment(environment_id):
            environment.deliver_signal(signal)

    def get_usage(self, run_id: str | None) -> FunctionUsage:
        for environment in self._busy:
            environment.enforce_cpu_share()
        return super().get_usage(run_id)

    async def enforce_limits(self) -> None:
        """Check all environments periodically, until cancelled."""
        for check_index in itertools.count():
            await asyncio.sleep(CPU_CHECK_SECONDS)
            for environment in self._busy:
                environment.enforce_cpu_share()
            # Memory checks are slower, so they take turns: the link arbiter shares this loop.
            offset = check_index % CPU_CHECKS_PER_MEMORY_CHECK
            for environment in list(self._busy)[offset::CPU_CHECKS_PER_MEMORY_CHECK]:
                environment.enforce_memory_limit()
            self._evict_idle_environments()

    async def close(self) -> None:
        """Drop the queue, and return when every process has been killed and reaped."""
        self._concurrency_quota = 0
        self._queue.clear()
        for environment in [*self._busy, *self._idle_since]:
            environment.terminate()
        await asyncio.gather(*self._host_tasks)

    def _find_environment(self, environment_id: int) -> Environment | None:
        environments = itertools.chain(self._busy, self._idle_since)
        return next((item for item in environments if item.id == environment_id), None)

    def _find_warm_environment(self, invocation: Invocation) -> Environment | None:
        """A warm environment keeps its clock offset, so a new offset needs a cold start."""
        if invocation.clock_offset_seconds:
            return None
        for environment in reversed(self._idle_since):
            if environment.function == invocation.function and not environment.is_terminated:
                return environment
        return None

    def _needs_new_environment(self, invocation: Invocation) -> bool:
        return self._find_warm_environment(invocation) is None

    def _start_invocation(self, invocation: Invocation) -> None:
        environment = self._acquire_environment(invocation)
        self._busy[environment] = invocation
        self.ledger.add_record(environment.start_invocation(invocation))

    def _acquire_environment(self, invocation: Invocation) -> Environment:
        if environment := self._find_warm_environment(invocation):
            del self._idle_since[environment]
            return environment
        log_path = self._log_directory / f"{uuid.uuid4().hex[:16]}.log"
        environment = Environment(
            invocation.function,
            log_path,
            self._release_environment,
            invocation.clock_offset_seconds,
        )
        task = asyncio.create_task(self._host_environment(environment))
        self._host_tasks.add(task)
        task.add_done_callback(self._host_tasks.discard)
        return environment

    def _release_environment(self, environment: Environment, record: InvocationRecord) -> None:
        if not self._busy.pop(environment).is_scheduled:
            self._last_busy_at = time.monotonic()
        if not environment.is_terminated:
            self._idle_since[environment] = time.monotonic()
        self._start_queued_invocations()
        self.ledger.persist_record(record)

    def _evict_idle_environments(self) -> None:
        """Terminate the oldest idle environments that have expired or exceed the quota."""
        expiry_time = time.monotonic() - WARM_TIMEOUT_SECONDS
        for environment, idle_since in list(self._idle_since.items()):
            environment_count = len(self._busy) + len(self._idle_since)
            if idle_since > expiry_time and environment_count <= self._concurrency_quota:
                return
            del self._idle_since[environment]
            environment.terminate()
