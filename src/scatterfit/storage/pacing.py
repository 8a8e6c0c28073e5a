"""Limits a worker to its share of a request rate, once the store has throttled it.

All workers know the fleet's size, so they slow down together without exchanging anything.
See journal/throttling.md.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreThrottledError

Result = TypeVar("Result")

PACED_READS_PER_BUCKET_SECOND = 4400
"""S3 admits 5,500 in a new bucket. The rest is for records and hedges, which are not paced."""
BURST_SECONDS = 1.0
DECREASE_FACTOR = 0.9
MIN_SHARE_FRACTION = 0.25
INCREASE_FACTOR = 1.01
"""For each request that had to wait, so that a worker can use what the others leave."""


class Pacer:
    """A token bucket whose rate is unlimited until the first `StoreThrottledError`."""

    def __init__(self, share_per_second: float) -> None:
        self._share_per_second = share_per_second
        self._rate = math.inf
        self._next_time = -math.inf
        self._decrease_time = -math.inf
        self._queue = asyncio.Lock()

    async def send(self, request: Callable[[], Awaitable[Result]]) -> Result:
        if self._rate < math.inf:
            await self._wait_for_token()
        try:
            return await request()
        except StoreThrottledError:
            self._decrease_rate()
            raise

    async def _wait_for_token(self) -> None:
        async with self._queue:
            now = get_monotonic_time()
            if now < self._next_time:
                self._rate *= INCREASE_FACTOR
                await asyncio.sleep(self._next_time - now)
            self._next_time = max(self._next_time, now - BURST_SECONDS) + 1 / self._rate

    def _decrease_rate(self) -> None:
        """The errors of one burst count once."""
        now = get_monotonic_time()
        if now > self._decrease_time + BURST_SECONDS:
            self._decrease_time = now
            share = self._share_per_second
            self._rate = max(MIN_SHARE_FRACTION * share, min(share, DECREASE_FACTOR * self._rate))
        self._next_time = max(self._next_time, now + 1 / self._rate)
