"""Links, processors and rate limits on the virtual clock."""

import asyncio
import heapq
import itertools
import math

from simulation.loop import Handle, VirtualLoop

MAX_UNMETERED_BYTES = 4096


class SharedResource:
    """Divides `capacity` units per second equally among its users, up to `max_rate` each."""

    def __init__(self, loop: VirtualLoop, capacity: float, max_rate: float = math.inf) -> None:
        self.total_amount = 0.0
        self._loop = loop
        self._capacity = capacity
        self._max_rate = max_rate
        self._served = self._rate = self._update_time = 0.0
        self._users: list[tuple[float, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()
        self._timer: Handle | None = None

    async def consume(self, amount: float) -> None:
        if amount <= 0:
            return
        self._advance()
        self.total_amount += amount
        user = (self._served + amount, next(self._sequence), self._loop.create_future())
        heapq.heappush(self._users, user)
        self._set_timer()
        try:
            await user[2]
        finally:
            if user[2].cancelled() and user in self._users:
                self._advance()
                self.total_amount -= user[0] - self._served
                self._users.remove(user)
                heapq.heapify(self._users)
                self._set_timer()

    def has_users(self) -> bool:
        return bool(self._users)

    def get_consumed_amount(self) -> float:
        self._advance()
        return self.total_amount - sum(user[0] - self._served for user in self._users)

    def scale_speed(self, factor: float) -> None:
        self._advance()
        self._capacity *= factor
        self._max_rate *= factor
        self._set_timer()

    def _advance(self) -> None:
        self._served += self._rate * (self._loop.now - self._update_time)
        self._update_time = self._loop.now

    def _set_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._rate = 0.0
        if self._users:
            self._rate = min(self._max_rate, self._capacity / len(self._users))
            delay = max(0.0, self._users[0][0] - self._served) / self._rate
            self._timer = self._loop.schedule(delay, self._finish_first_user)

    def _finish_first_user(self) -> None:
        self._advance()
        future = heapq.heappop(self._users)[2]
        if not future.done():
            future.set_result(None)
        self._set_timer()


class Link(SharedResource):
    """One direction of a network link."""

    async def transfer(self, byte_count: int) -> None:
        if byte_count > MAX_UNMETERED_BYTES:
            await self.consume(byte_count)


class RateLimit:
    """A token bucket that holds the tokens of one second."""

    def __init__(self, requests_per_second: float) -> None:
        self._rate = self._token_count = requests_per_second
        self._update_time = 0.0

    def try_acquire(self, now: float) -> bool:
        refill = (now - self._update_time) * self._rate
        self._token_count = min(self._rate, self._token_count + refill)
        self._update_time = now
        if self._token_count < 1:
            return False
        self._token_count -= 1
        return True
