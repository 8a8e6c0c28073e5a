"""Tells a dead or slow worker from one whose bucket hangs or is overloaded for everybody."""

import asyncio
import math
from collections.abc import Iterator
from contextlib import contextmanager

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import Task
from scatterfit.storage.interface import Location

MIN_HANG_SECONDS = 1.0
PROBE_INTERVAL_SECONDS = 0.25
DOWNLOAD_PROBE_SIZE = 8 << 20
DOWNLOAD_PROBE_TIMEOUT_SECONDS = 0.5
"""An idle link needs a third of this. An overloaded bucket divides its rate among connections."""
DOWNLOAD_PROBE_INTERVAL_SECONDS = 10.0
"""For each overloaded bucket, because the probes of all observers add to its load."""
OVERLOAD_EXPIRY_SECONDS = 30.0
"""The observer's own downloads may have delayed a probe, so its result must expire."""


class HangDetector:
    """Times the requests that precede a takeover in one round."""

    def __init__(self, run: Run, timeout_seconds: float) -> None:
        self.end_time = -math.inf
        """The monotonic time at which the store last answered after a hang."""
        self._run = run
        self._remaining_seconds = timeout_seconds
        self._min_hang_seconds = MIN_HANG_SECONDS
        self._probe_times: dict[Task, float] = {}

    @contextmanager
    def observe_requests(self) -> Iterator[None]:
        """Each hang raises the threshold, so a store that is always slow prevents no takeover."""
        start_time = get_monotonic_time()
        yield
        if (seconds := get_monotonic_time() - start_time) > self._min_hang_seconds:
            self._min_hang_seconds = 2 * seconds
            self._remaining_seconds -= seconds
            self.end_time = get_monotonic_time()

    async def probe_once(self, task: Task) -> float:
        """Return the time at which the buckets were first probed because `task` was missing."""
        if task not in self._probe_times:
            self._probe_times[task] = get_monotonic_time()
            with self.observe_requests():
                await self.probe_buckets()
        return self._probe_times[task]

    async def probe_buckets(self) -> None:
        """Return once every bucket has answered, or the round's hangs add up to the timeout."""
        async with TaskScope() as scope:
            probes = scope.start(gather(map(self._probe_bucket, self._run.keys.buckets)))
            await asyncio.wait([probes], timeout=self._remaining_seconds)

    async def _probe_bucket(self, bucket: str) -> None:
        """The request is repeated, because a single lost one is no hang."""
        location = Location(bucket, self._run.keys.clock.key)
        requests: list[asyncio.Task[object]] = []
        async with TaskScope() as scope:
            while not any(request.done() for request in requests):
                timeout_seconds = PROBE_INTERVAL_SECONDS * 2 ** len(requests)
                requests.append(scope.start(self._run.client.head(location)))
                await asyncio.wait(requests, timeout=timeout_seconds, return_when="FIRST_COMPLETED")


class HolderBuckets:
    """Probes the objects that late holders read in one round.

    If the bucket causes the delay, an eviction only adds two more readers to it.
    """

    def __init__(self, run: Run) -> None:
        self._client = run.client
        self._delay_end_times: dict[int, float] = {}
        self._overload_times: dict[str, float] = {}

    def delays_holder(self, worker_index: int) -> bool:
        return get_monotonic_time() < self._delay_end_times.get(worker_index, -math.inf)

    async def probe_read(self, worker_index: int, location: Location, is_slow: bool) -> None:
        """Repeat a holder's read of `location`. Only if it `is_slow`, the rate matters too."""
        try:
            async with asyncio.timeout(MIN_HANG_SECONDS):
                info = await self._client.head(location)
        except TimeoutError:
            self._delay_end_times[worker_index] = math.inf
            return
        if is_slow and info is not None and await self._is_overloaded(location, info.size):
            end_time = get_monotonic_time() + OVERLOAD_EXPIRY_SECONDS
            known_time = self._delay_end_times.get(worker_index, end_time)
            self._delay_end_times[worker_index] = max(known_time, end_time)

    async def _is_overloaded(self, location: Location, size: int) -> bool:
        overload_time = self._overload_times.get(location.bucket, -math.inf)
        if get_monotonic_time() < overload_time + DOWNLOAD_PROBE_INTERVAL_SECONDS:
            return True
        try:
            async with asyncio.timeout(DOWNLOAD_PROBE_TIMEOUT_SECONDS):
                byte_range = range(DOWNLOAD_PROBE_SIZE) if size > DOWNLOAD_PROBE_SIZE else None
                await self._client.get(location, byte_range, expected_size=size)
        except TimeoutError:
            self._overload_times[location.bucket] = get_monotonic_time()
            return True
        return False
