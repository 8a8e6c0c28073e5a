"""Stands in for EventBridge Scheduler: sends the watchdog's periodic event."""

import asyncio
import contextlib
import time
import uuid
from collections.abc import Callable

import msgspec

from scatterfit.config.platform import (
    UNFINISHED_RUNS_RESPONSE,
    FunctionConfig,
    StoreConfig,
    get_function_name,
)
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.limits import parse_function_name

WATCHDOG_MEMORY_MB = 1024
WATCHDOG_LIFETIME_SECONDS = 300
PROBE_DELAY_SECONDS = 1.0
MAX_FAILED_PROBE_COUNT = 4
"""The watchdog fails while the store is down, which must not keep the emulator alive forever."""
MIN_FAILURE_SECONDS = 30.0
"""One damaged run makes it fail too. It still restarts the others, but no launch of under 15 s."""


class WatchdogEvent(msgspec.Struct, frozen=True):
    """The payload of the watchdog. Every other payload has these fields too."""

    store: StoreConfig
    function: FunctionConfig


class Scheduler:
    """Invokes the watchdog for each store that it was given, or that an Invoke request named."""

    def __init__(
        self, submit: Callable[[Invocation], object], get_idle_seconds: Callable[[], float]
    ) -> None:
        self._events: dict[tuple[str | None, str], WatchdogEvent] = {}
        self._submit = submit
        self._get_pool_idle_seconds = get_idle_seconds
        self._activity_time: float | None = None
        """When a run was last seen to be unfinished, or None if all are known to have ended."""
        self._probes: list[Invocation] = []
        self._failed_probe_count = 0

    def add_store(self, event: WatchdogEvent) -> None:
        """Check the store of `event`. Its first bucket identifies it, since that lists its runs."""
        bucket = event.store.buckets[0]
        self._events.setdefault((event.store.get_endpoint(bucket), bucket), event)

    def observe_request(self, payload: bytes) -> None:
        """Note an Invoke request, which may have started a run."""
        with contextlib.suppress(msgspec.ValidationError):
            self.add_store(msgspec.json.decode(payload, type=WatchdogEvent))
        if self._events:
            self._record_activity()

    async def send_periodic_events(self, interval_seconds: float) -> None:
        while True:
            await asyncio.sleep(interval_seconds)
            for event in self._events.values():
                self._invoke_watchdog(event)

    def probe_idle_seconds(self) -> float:
        """Return how long no worker has run, or 0 while a run may be unfinished.

        Polling this invokes the watchdog of each store once the workers are gone. It restarts or
        stalls a dead run, and its response says whether any run is unfinished.
        """
        idle_seconds = self._get_pool_idle_seconds()
        if self._activity_time is None:
            return idle_seconds
        quiet_seconds = min(idle_seconds, time.monotonic() - self._activity_time)
        if self._probes:
            if all(probe.result.done() for probe in self._probes):
                self._evaluate_probes(quiet_seconds)
        elif quiet_seconds > PROBE_DELAY_SECONDS:
            self._probes = list(map(self._invoke_watchdog, self._events.values()))
        return 0.0

    def _record_activity(self) -> None:
        self._activity_time = time.monotonic()
        self._probes = []
        self._failed_probe_count = 0

    def _evaluate_probes(self, quiet_seconds: float) -> None:
        futures = [probe.result for probe in self._probes]
        self._probes = []
        unfinished = msgspec.json.encode(UNFINISHED_RUNS_RESPONSE)
        if any(future.cancelled() or future.result().body == unfinished for future in futures):
            self._record_activity()
        elif all(future.result().outcome == "succeeded" for future in futures):
            self._activity_time = None
        else:
            self._failed_probe_count += 1
            if (
                self._failed_probe_count >= MAX_FAILED_PROBE_COUNT
                and quiet_seconds > MIN_FAILURE_SECONDS
            ):
                self._activity_time = None

    def _invoke_watchdog(self, event: WatchdogEvent) -> Invocation:
        """The result of a throttled invocation is cancelled."""
        name = get_function_name(event.function, WATCHDOG_MEMORY_MB, WATCHDOG_LIFETIME_SECONDS)
        payload = msgspec.json.encode(event)
        invocation = Invocation(
            str(uuid.uuid4()), parse_function_name(name), None, payload, is_scheduled=True
        )
        if not self._submit(invocation):
            invocation.result.cancel()
        return invocation
