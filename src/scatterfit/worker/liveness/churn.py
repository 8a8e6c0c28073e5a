"""Decides for the whole fleet when deaths are so frequent that leases pay. Trusts no clock."""

import asyncio
import math
from collections import deque

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.protocol.leases import Churn, LeaseLog

MIN_WORKER_COUNT = 16
"""A smaller fleet seldom loses several workers in one round, and saves the polls."""
POLL_SECONDS = 2.0
WINDOW_SECONDS = 10.0
"""An alarm counts the deaths of this period, and lasts as long."""
MIN_DEATH_COUNT = 3
MIN_DEATH_FRACTION = 0.03


class ChurnAlarm:
    def __init__(self, log: LeaseLog, worker_count: int, is_late_joiner: bool) -> None:
        self.is_enabled = worker_count >= MIN_WORKER_COUNT
        self._log = log
        self._min_death_count = max(MIN_DEATH_COUNT, MIN_DEATH_FRACTION * worker_count)
        self._samples = deque([] if is_late_joiner else [(get_monotonic_time(), Churn())])
        self._unrecorded_count = 0
        self._has_death = asyncio.Event()
        self._alarm_time = -math.inf
        self._renewal_end_time = -math.inf

    def is_active(self) -> bool:
        """Return whether every live holder renews its lease, or will within `POLL_SECONDS`."""
        return get_monotonic_time() < self._alarm_time + WINDOW_SECONDS

    def requires_renewal(self) -> bool:
        """Return whether the alarm may be active for any other worker."""
        return get_monotonic_time() < self._renewal_end_time

    def extend_renewal(self) -> None:
        """Require renewals as after a new alarm, unless the launch has never had one."""
        if self._samples and self._samples[-1][1].alarm_count:
            self._renewal_end_time = get_monotonic_time() + WINDOW_SECONDS + 2 * POLL_SECONDS

    def count_death(self) -> None:
        self._unrecorded_count += 1
        self._has_death.set()

    async def exchange_counts(self) -> None:
        """Poll the fleet's counters, and add the deaths that this worker has counted."""
        while True:
            if self._samples:
                timer = asyncio.get_running_loop().call_later(POLL_SECONDS, self._has_death.set)
                await self._has_death.wait()
                self._has_death.clear()
                timer.cancel()
            self._add_sample(churn := await self._log.read_churn())
            if self._unrecorded_count:
                death_count = churn.death_count + self._unrecorded_count
                self._unrecorded_count = 0
                churn = Churn(death_count, churn.alarm_count + self._is_frequent(death_count))
                await self._log.write_churn(churn)
                self._has_death.set()  # Only an alarm that the others can read may activate it.

    def _is_frequent(self, death_count: int) -> bool:
        recent_count = death_count - self._samples[0][1].death_count
        return recent_count >= self._min_death_count / (2 if self.is_active() else 1)

    def _add_sample(self, churn: Churn) -> None:
        now = get_monotonic_time()
        samples = self._samples
        samples.append((now, churn))
        if len(samples) == 1:  # The last alarm has an unknown age.
            self.extend_renewal()
        elif churn.alarm_count > samples[-2][1].alarm_count:
            self._alarm_time = now
            self.extend_renewal()
        while samples[0][0] < now - WINDOW_SECONDS:
            samples.popleft()
