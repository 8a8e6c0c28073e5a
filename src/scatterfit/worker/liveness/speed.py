"""Lets a worker notice that its host is slower than its peers'. See journal/host-choice.md.

The measure is the time in which a task computes on a byte of rows. Neither a larger task nor a slow
bucket changes it, and it is the same in every kind of fleet. Hosts differ in speed for minutes at a
time, so a spare is probably faster.
"""

import asyncio
import math
import statistics
from collections import deque
from contextlib import suppress
from itertools import accumulate
from typing import NamedTuple

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.worker.timing import Durations

SLOW_RATIO = 1.25
"""A worker within this multiple of the fleet's median accumulates no delay."""
SWITCH_SECONDS = 2.0
"""The delay that justifies a spare. It covers the switch, and the risk of another slow host."""
MAX_DELAY = "maximum delay"
"""An entry of `Durations`. It doubles with each spare, as the rows may be the cause."""
MIN_DELAYED_ROUND_COUNT = 3
SAMPLE_COUNT = 16
MIN_PEER_COUNT = 2
MIN_MEASURED_SECONDS = 2.0
EXCHANGE_INTERVAL_SECONDS = 45.0
"""Unless a worker suspects itself, it stores its speed and lists the others' this often."""
MIN_EXCHANGE_INTERVAL_SECONDS = 2.0


class Work(NamedTuple):
    """The computation of one round on its rows, without the waits for them."""

    seconds: float = 0.0
    size: int = 0


class SpeedMonitor:
    def __init__(self, log: SpeedLog, worker_index: int, durations: Durations) -> None:
        self.is_slow = asyncio.Event()
        """Set once a spare costs less than the delays so far and to come."""
        self._log = log
        self._name = str(worker_index)
        self._durations = durations
        self._samples: deque[Work] = deque(maxlen=SAMPLE_COUNT)
        self._peer_seconds: float | None = None
        """The median of the other workers, for a byte."""
        self._exchange_time = -math.inf
        self._exchange_count = 0

    async def record_round(self, round_index: int, work: Work, remaining_count: int) -> None:
        """`remaining_count` is the number of rounds that a spare could serve."""
        if not work.size or remaining_count <= 0 or self.is_slow.is_set():
            return
        self._samples.append(work)
        max_seconds = self._durations.get_latest(MAX_DELAY, default=SWITCH_SECONDS)
        # If the whole fleet slows down, all workers report that at half the delay, and none leaves.
        if self._is_exchange_due(is_suspected=self._sum_delay(max_seconds) > max_seconds / 2):
            await self._exchange_speeds(round_index)
        future_seconds = remaining_count * self._compute_delay(work)
        if min(self._sum_delay(max_seconds), future_seconds / 2) > max_seconds:
            self._durations.replace_samples(MAX_DELAY, 2 * max_seconds)
            self.is_slow.set()

    def _compute_delay(self, work: Work) -> float:
        if self._peer_seconds is None:
            return 0.0
        return work.seconds - SLOW_RATIO * self._peer_seconds * work.size

    def _sum_delay(self, max_seconds: float) -> float:
        """Return the largest total of the latest rounds. A pause in one is not enough."""
        max_round_seconds = max_seconds / (MIN_DELAYED_ROUND_COUNT - 0.5)
        delays = (min(self._compute_delay(w), max_round_seconds) for w in reversed(self._samples))
        return max(accumulate(delays))

    def _is_exchange_due(self, is_suspected: bool) -> bool:
        if sum(work.seconds for work in self._samples) < MIN_MEASURED_SECONDS:
            return False
        # The first listing may precede the records of the other workers.
        is_urgent = is_suspected or self._exchange_count < 2
        interval_seconds = MIN_EXCHANGE_INTERVAL_SECONDS if is_urgent else EXCHANGE_INTERVAL_SECONDS
        return get_monotonic_time() > self._exchange_time + interval_seconds

    async def _exchange_speeds(self, round_index: int) -> None:
        self._exchange_time = get_monotonic_time()
        self._exchange_count += 1
        latest = list(self._samples)[-MIN_DELAYED_ROUND_COUNT:]
        own_seconds = statistics.median(work.seconds / work.size for work in latest)
        with suppress(StoreError):
            await self._log.write_seconds(self._name, own_seconds, round_index)
            seconds = await self._log.list_seconds()
            peers = [value for name, value in seconds.items() if name != self._name]
            self._peer_seconds = statistics.median(peers) if len(peers) >= MIN_PEER_COUNT else None
