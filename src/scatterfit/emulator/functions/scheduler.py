"""Stands in for EventBridge Scheduler: sends the watchdog's periodic event."""

import asyncio
import contextlib
import time
import uuid
from collections.abc import Callable

import msgspec

from scatterfit.config.platform import FunctionConfig, StoreConfig, get_function_name
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.limits import parse_function_name

WATCHDOG_MEMORY_MB = 1024
WATCHDOG_LIFETIME_SECONDS = 300
PROBE_DELAY_SECONDS = 1.0
SUCCESSFUL_PROBE_COUNT = 2
"""A late write can make a dead run look alive to one probe."""
MAX_PROBE_COUNT = 4
"""The watchdog fails while the store is down, which must not keep the emulator alive forever."""


class WatchdogEvent(msgspec.Struct, frozen=True):
    """The payload of the watchdog. Every other payload has these fields too."""

    store: StoreConfig
    function: FunctionConfig


class Scheduler:
    """Without an emulated store, it learns the watchdog's event from the first worker's."""

    def __init__(
        self, submit: Callable[[Invocation], object], get_idle_seconds: Callable[[], float]
    ) -> None:
        self.event: WatchdogEvent | None = None
        self._submit = submit
        self._get_pool_idle_seconds = get_idle_seconds
        self._request_time: float | None = None
        """The time of the last Invoke request, or None if all runs are known to have ended."""
        self._probe: Invocation | None = None
        self._probe_outcomes: list[bool] = []

    def observe_request(self, payload: bytes) -> None:
        """Note an Invoke request, which may have started a run."""
        if self.event is None:
            with contextlib.suppress(msgspec.ValidationError):
                self.event = msgspec.json.decode(payload, type=WatchdogEvent)
        if self.event is not None:
            self._request_time = time.monotonic()
            self._probe = None
            self._probe_outcomes = []

    async def send_periodic_events(self, interval_seconds: float) -> None:
        while True:
            await asyncio.sleep(interval_seconds)
            self._invoke_watchdog()

    def probe_idle_seconds(self) -> float:
        """Return how long no worker has run, or 0 while a run may be unfinished.

        Polling this invokes the watchdog once the workers are gone. The watchdog restarts any
        unfinished run, so all runs have ended if it completes without an Invoke request.
        """
        idle_seconds = self._get_pool_idle_seconds()
        if self._request_time is None:
            return idle_seconds
        if self._probe is not None and (result := self._probe.result).done():
            self._probe = None
            self._probe_outcomes += [
                not result.cancelled() and result.result().outcome == "succeeded"
            ]
        outcomes = self._probe_outcomes
        quiet_seconds = min(idle_seconds, time.monotonic() - self._request_time)
        if sum(outcomes) >= SUCCESSFUL_PROBE_COUNT or len(outcomes) >= MAX_PROBE_COUNT:
            self._request_time = None
        elif self._probe is None and quiet_seconds > PROBE_DELAY_SECONDS:
            self._probe = self._invoke_watchdog()
        return 0.0

    def _invoke_watchdog(self) -> Invocation | None:
        if self.event is None:
            return None
        name = get_function_name(self.event.function, WATCHDOG_MEMORY_MB, WATCHDOG_LIFETIME_SECONDS)
        payload = msgspec.json.encode(self.event)
        invocation = Invocation(
            str(uuid.uuid4()), parse_function_name(name), None, payload, is_scheduled=True
        )
        return invocation if self._submit(invocation) else None
