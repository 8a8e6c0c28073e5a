"""Decides for the whole fleet when deaths are so frequent that leases pay. Trusts no clock."""

import asyncio
import math
from collections import deque
from contextlib import suppress

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.protocol.leases import Churn, LeaseLog

MIN_LARGE_FLEET_SIZE = 16
"""In a smaller fleet, a worker polls only for `SMALL_FLEET_POLL_SECONDS` after a known death."""
SMALL_FLEET_POLL_SECONDS = 30.0
POLL_SECONDS = 2.0
POLL_TIMEOUT_SECONDS = 0.5
WINDOW_SECONDS = 10.0
"""An alarm counts the deaths of this period, and lasts as long."""
MIN_DEATH_COUNT = 3
MIN_DEATH_FRACTION = 0.03


class ChurnAlarm:
    def __init__(self, log: LeaseLog, worker_count: int, elapsed_seconds: float) -> None:
        """`elapsed_seconds` is the time from the launch to this invocation."""
        self.is_large_fleet = worker_count >= MIN_LARGE_FLEET_SIZE
        """Whether every live worker learns of an alarm within `POLL_SECONDS`."""
        self.has_occurred = asyncio.Event()
        self._worker_count = worker_count
        self._alarm_seconds = WINDOW_SECONDS * (1 if self.is_large_fleet else 2)
        self._death_time = -math.inf
        self._log = log
        self._min_death_count = max(MIN_DEATH_COUNT, MIN_DEATH_FRACTION * worker_count)
        self._samples = deque([] if elapsed_seconds else [(get_monotonic_time(), Churn())])
        self._earlier_death_count = 0.0
        """The highest count before the window."""
        self._earlier_fraction = 1 - WINDOW_SECONDS / max(elapsed_seconds, WINDOW_SECONDS)
        self._unrecorded_count = 0
        self._has_death = asyncio.Event()
        self._alarm_time = -math.inf
        self._renewal_end_time = -math.inf

    def is_active(self) -> bool:
        """An overdue poll suspends the alarm, because the others may be unable to read it."""
        now = get_monotonic_time()
        if now >= self._alarm_time + self._alarm_seconds:
            return False
        return now < self._samples[-1][0] + POLL_SECONDS + POLL_TIMEOUT_SECONDS

    def requires_renewal(self) -> bool:
        """Return whether the alarm may be active for any other worker."""
        return get_monotonic_time() < self._renewal_end_time

    def extend_renewal(self) -> None:
        """Require renewals as after a new alarm, unless the launch has never had one."""
        if self._samples and self._samples[-1][1].alarm_count:
            self.has_occurred.set()
            self._renewal_end_time = get_monotonic_time() + self._alarm_seconds + 2 * POLL_SECONDS

    def count_deaths(self, death_count: int = 1) -> None:
        """A live worker that was replaced passes -1, before its taker has counted it."""
        self._unrecorded_count += death_count
        self._has_death.set()

    async def exchange_counts(self) -> None:
        """Poll the fleet's counters, and add the deaths that this worker has counted."""
        while True:
            if self._samples:
                await self._wait_for_next_poll()
            self._add_sample(churn := await self._log.read_churn())
            if self._unrecorded_count:
                death_count = churn.death_count + self._unrecorded_count
                is_alarm = self._unrecorded_count > 0 and self._is_frequent(death_count)
                self._unrecorded_count = 0
                churn = Churn(death_count, churn.alarm_count + is_alarm)
                await self._log.write_churn(churn)
                self._has_death.set()  # Only an alarm that the others can read may activate it.

    async def _wait_for_next_poll(self) -> None:
        has_recent_death = get_monotonic_time() < self._death_time + SMALL_FLEET_POLL_SECONDS
        is_polling = self.is_large_fleet or has_recent_death
        with suppress(TimeoutError):
            async with asyncio.timeout(POLL_SECONDS if is_polling else None):
                await self._has_death.wait()
        self._has_death.clear()

    def _is_frequent(self, death_count: int) -> bool:
        if not self.is_large_fleet:  # No worker sees enough deaths to measure their rate.
            return death_count >= self._worker_count
        recent_count = death_count - self._earlier_death_count
        return recent_count >= self._min_death_count / (2 if self.is_active() else 1)

    def _add_sample(self, churn: Churn) -> None:
        now = get_monotonic_time()
        samples = self._samples
        if churn != (samples[-1][1] if samples else Churn()):
            self._death_time = now
        if not samples:  # A late joiner assumes a constant rate since the launch.
            self._earlier_death_count = self._earlier_fraction * max(0, churn.death_count)
        samples.append((now, churn))
        if len(samples) == 1 or samples[-2][0] < now - 2 * POLL_SECONDS:  # Its age is unknown.
            self.extend_renewal()
        elif churn.alarm_count > samples[-2][1].alarm_count:
            self._alarm_time = now
            self.extend_renewal()
        while samples[0][0] < now - WINDOW_SECONDS:
            _, expired = samples.popleft()
            self._earlier_death_count = max(self._earlier_death_count, expired.death_count)
