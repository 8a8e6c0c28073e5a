"""The queue of events and the usage report, wherever the invocations run."""

import asyncio
import time
from abc import ABC, abstractmethod
from collections import deque

from scatterfit.core.function_hosts import ScalingLimit
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.ledger import FunctionUsage, Ledger, compute_usage


class InvocationQueue(ABC):
    """Starts the submitted invocations in order, within the quota and the scaling limit."""

    def __init__(self, ledger: Ledger, concurrency_quota: int) -> None:
        self.ledger = ledger
        self._concurrency_quota = concurrency_quota
        self._queue: deque[Invocation] = deque()
        self._started_at = time.monotonic()
        self._scaling_limit = ScalingLimit(self._started_at)
        self._scaling_timer: asyncio.TimerHandle | None = None
        self._initial_cpu_seconds = time.process_time()

    def get_concurrency_quota(self) -> int:
        return self._concurrency_quota

    @abstractmethod
    def has_capacity(self) -> bool:
        """Return whether the quota and the machines have room for another invocation."""

    def can_start(self, invocation: Invocation) -> bool:
        """Return whether `invocation` would start at once."""
        return self.has_capacity() and not self._queue and not self._get_scaling_delay(invocation)

    def has_live_host(self) -> bool:
        """Return whether any machine can run an invocation."""
        return True

    def submit_invocation(self, invocation: Invocation) -> None:
        """Start `invocation`, or queue it until there is capacity.

        A scheduled one is cancelled if an equal one is still queued.
        """
        if invocation.is_scheduled and any(i.payload == invocation.payload for i in self._queue):
            invocation.result.cancel()
            return
        self._queue.append(invocation)
        self._start_queued_invocations()

    def get_usage(self, run_id: str | None) -> FunctionUsage:
        """Report on `run_id`, or on all runs if it is None. Running invocations count up to now."""
        records = self.ledger.get_records(run_id)
        return FunctionUsage(
            usage=compute_usage(records),
            running_count=sum(record.outcome == "running" for record in records),
            queued_count=sum(run_id in (None, i.run_id) for i in self._list_waiting_invocations()),
            invocations=records,
            server_cpu_seconds=self.get_cpu_seconds(),
            uptime_seconds=self.get_uptime_seconds(),
            host_utilizations=self.get_host_utilizations(),
            has_live_host=self.has_live_host(),
        )

    def get_cpu_seconds(self) -> float:
        return time.process_time() - self._initial_cpu_seconds

    def get_uptime_seconds(self) -> float:
        return time.monotonic() - self._started_at

    def get_idle_seconds(self) -> float:
        """Return how long no worker has run, or 0 if that is not tracked."""
        return 0.0

    def get_host_utilizations(self) -> dict[str, float]:
        """Return the value of `FunctionUsage.host_utilizations`."""
        return {}

    @abstractmethod
    def _start_invocation(self, invocation: Invocation) -> None: ...

    @abstractmethod
    def _needs_new_environment(self, invocation: Invocation) -> bool: ...

    def _get_scaling_delay(self, invocation: Invocation) -> float:
        seconds = self._scaling_limit.get_delay_seconds(time.monotonic())
        return seconds if seconds and self._needs_new_environment(invocation) else 0.0

    def _list_waiting_invocations(self) -> list[Invocation]:
        return list(self._queue)

    def _start_queued_invocations(self) -> None:
        if self._scaling_timer is not None:
            self._scaling_timer.cancel()
        while self._queue and self.has_capacity():
            if delay_seconds := self._get_scaling_delay(self._queue[0]):
                loop = asyncio.get_running_loop()
                self._scaling_timer = loop.call_later(delay_seconds, self._start_queued_invocations)
                return
            if self._needs_new_environment(self._queue[0]):
                self._scaling_limit.record_environment(time.monotonic())
            self._start_invocation(self._queue.popleft())
