"""Tells a dead worker from one that waits for a bucket which hangs for everybody."""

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
