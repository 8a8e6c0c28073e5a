"""Lets a worker notice that its host is slower than its peers'. See journal/host-choice.md.

The measure is the time in which the worker computes on a byte, of rows and of the merges' inputs.
Neither a larger task nor a slow bucket changes it, and it is the same in every kind of fleet. Hosts
differ in speed for minutes at a time, so a spare on a chosen host is probably faster.
"""

import asyncio
import math
import statistics
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.worker.timing import Durations, Timeline

SLOW_RATIO = 1.25
"""A worker within this multiple of the fleet's median accumulates no delay."""
SWITCH_SECONDS = 2.0
"""The delay that justifies a spare. It covers the switch, and the risk of another slow host."""
SAVED_FRACTION = 0.5
"""Of the delay to come. A slow host often recovers by itself, and the spare's may slow down."""
MAX_DELAY = "maximum delay"
"""An entry of `Durations`. It doubles with each spare that is slow too, as the rows may be the
cause."""
MIN_DELAYED_ROUND_COUNT = 2
REPORTED_ROUND_COUNT = 3
SAMPLE_COUNT = 16
MIN_PEER_COUNT = 2
FIRST_EXCHANGE_SECONDS = 3.0
"""After the start. A slow worker needs the records of peers that have hardly computed yet."""
MIN_EXCHANGE_INTERVAL_SECONDS = 2.0
MAX_EXCHANGE_INTERVAL_SECONDS = 45.0
"""A worker stores its speed and lists the others' ever more rarely, unless it suspects itself."""
LISTING_DELAY_SECONDS = 0.5
"""The other workers store their speeds at the end of the same round."""


@dataclass
class Work:
    """A computation on `size` bytes, without the waits for them."""

    seconds: float = 0.0
    size: int = 0


class RoundWork(NamedTuple):
    rows: Work
    merges: Work
    """These wait for the memory more than training does, and so show other tenants sooner."""


class SpeedMonitor:
    def __init__(
        self, log: SpeedLog, worker_index: int, durations: Durations, timeline: Timeline
    ) -> None:
        self.is_slow = asyncio.Event()
        """Set once a spare costs less than the delays so far and to come."""
        self._log = log
        self._name = str(worker_index)
        self._durations = durations
        self._timeline = timeline
        self._samples: deque[RoundWork] = deque(maxlen=SAMPLE_COUNT)
        self._peer_seconds: Sequence[float] | None = None
        """The medians of the other workers, for a byte of each kind of work."""
        self._start_time = get_monotonic_time()
        self._first_exchange_time: float | None = None
        self._exchange_time = -math.inf

    async def record_round(self, round_index: int, work: RoundWork, remaining_count: int) -> None:
        """`remaining_count` is the number of rounds that a spare could serve."""
        if not work.rows.size or remaining_count <= 0 or self.is_slow.is_set():
            return
        self._samples.append(work)
        max_seconds = self._durations.get_latest(MAX_DELAY, default=SWITCH_SECONDS)
        # If the whole fleet slows down, all workers report that at half the delay, and none leaves.
        if self._is_exchange_due(is_suspected=self._sum_delay(max_seconds) > max_seconds / 2):
            await self._exchange_speeds(round_index)
        if self._peer_seconds is None or self.is_slow.is_set():
            return
        delay_seconds = self._sum_delay(max_seconds)
        saved_seconds = SAVED_FRACTION * remaining_count * self._compute_delay(work)
        if min(delay_seconds, saved_seconds) > max_seconds:
            self._durations.replace_samples(MAX_DELAY, 2 * max_seconds)
            ratio = _sum_seconds(work) / self._estimate_peer_seconds(work)
            self._timeline.record_decision(
                f"requests a spare: round {round_index} took {ratio:.2f} times the median "
                f"worker's time, and the delay of {delay_seconds:.1f} s exceeds {max_seconds:g} s"
            )
            self.is_slow.set()
        elif len(self._samples) >= REPORTED_ROUND_COUNT and delay_seconds <= 0:
            self._durations.replace_samples(MAX_DELAY, SWITCH_SECONDS)  # The rows are no cause.

    def _estimate_peer_seconds(self, work: RoundWork) -> float:
        """Return the time of the median worker for `work`. Without a median, it is this one's."""
        pairs = zip(work, self._peer_seconds or [0.0] * len(work), strict=True)
        return sum(part.size * byte_seconds or part.seconds for part, byte_seconds in pairs)

    def _compute_delay(self, work: RoundWork) -> float:
        return _sum_seconds(work) - SLOW_RATIO * self._estimate_peer_seconds(work)

    def _sum_delay(self, max_seconds: float) -> float:
        """Return the largest total of the latest rounds. A pause in one is not enough."""
        max_round_seconds = max_seconds / (MIN_DELAYED_ROUND_COUNT - 0.5)
        delays = (min(self._compute_delay(w), max_round_seconds) for w in reversed(self._samples))
        return max(accumulate(delays))

    def _is_exchange_due(self, is_suspected: bool) -> bool:
        if self._first_exchange_time is None:
            return get_monotonic_time() > self._start_time + FIRST_EXCHANGE_SECONDS
        # The first rounds are the smallest, and their time for a byte is soon outdated.
        interval_seconds = 0.0 if is_suspected else self._exchange_time - self._first_exchange_time
        interval_seconds = min(interval_seconds, MAX_EXCHANGE_INTERVAL_SECONDS)
        interval_seconds = max(interval_seconds, MIN_EXCHANGE_INTERVAL_SECONDS)
        return get_monotonic_time() > self._exchange_time + interval_seconds

    async def _exchange_speeds(self, round_index: int) -> None:
        self._exchange_time = get_monotonic_time()
        if self._first_exchange_time is None:
            self._first_exchange_time = self._exchange_time
        latest = list(self._samples)[-REPORTED_ROUND_COUNT:]
        own_seconds = [_compute_byte_seconds(parts) for parts in zip(*latest, strict=True)]
        with suppress(StoreError):
            await self._log.write_seconds(self._name, own_seconds, round_index)
            await asyncio.sleep(LISTING_DELAY_SECONDS)
            records = await self._log.list_seconds()
            records.pop(self._name, None)
            peers = [values for values in records.values() if len(values) == len(own_seconds)]
            medians = [statistics.median(column) for column in zip(*peers, strict=True)]
            self._peer_seconds = medians if len(peers) >= MIN_PEER_COUNT else None


def _sum_seconds(work: RoundWork) -> float:
    return sum(part.seconds for part in work)


def _compute_byte_seconds(parts: Sequence[Work]) -> float:
    """Return the median time for a byte, or 0 if `parts` have no bytes."""
    return statistics.median([part.seconds / part.size for part in parts if part.size] or [0.0])
