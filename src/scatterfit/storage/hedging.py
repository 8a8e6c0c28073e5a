"""Hedged requests: a request that is slower than about 95% of its peers is sent again."""

import asyncio
import contextvars
import math
from asyncio import FIRST_COMPLETED
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage.interface import Location

Result = TypeVar("Result")

ATTEMPT_TIMEOUT_SECONDS = 10.0
"""The time without progress after which a small request is abandoned."""
MIN_SLOW_TRANSFER_SECONDS = 1.0
MAX_HEDGE_FRACTION = 0.1
MAX_HEDGE_BURST = 4.0
MAX_ATTEMPT_COUNT = 3
"""A barrier waits for hundreds of requests, so both attempts of one are often late."""
MAX_ESTIMATE_COUNT = 3
ON_TRANSFER_PROGRESS: contextvars.ContextVar[Callable[[], None]] = contextvars.ContextVar(
    "on_transfer_progress", default=lambda: None
)
"""A store calls this while it transfers a body, which restarts the timeout of the request."""
IS_RETRY = contextvars.ContextVar("is_retry", default=False)
RETRY_CHUNK_BYTES = 2**10
"""A retry reports progress at this interval, which would cost too much CPU for every download."""
_slow_transfer_observers: contextvars.ContextVar[tuple[Callable[[], None], ...]] = (
    contextvars.ContextVar("slow_transfer_observers", default=())
)


@contextmanager
def observe_slow_transfers(observer: Callable[[], None]) -> Iterator[None]:
    """Call `observer` when a request of the block moves bytes after `MIN_SLOW_TRANSFER_SECONDS`."""
    token = _slow_transfer_observers.set((*_slow_transfer_observers.get(), observer))
    try:
        yield
    finally:
        _slow_transfer_observers.reset(token)


@dataclass(eq=False)
class _Transfer:
    size: int
    shared_size: int = 0
    """The bytes with which it has shared the link, of the requests that have finished."""


class Hedger:
    """Sends the requests of one direction of the worker's link."""

    def __init__(self, p95_latency_seconds: float, adaptation_rate: float) -> None:
        """Each slow request lengthens the delay by `adaptation_rate`, unless a hedge has overtaken
        it. 19 fast ones undo that.
        """
        self._growth = 1 + adaptation_rate
        self._p95_latency_seconds = p95_latency_seconds
        self._delay_factor = 1.0
        self._hedge_budget = 1.0
        self._transfers: list[_Transfer] = []

    async def send(
        self, request: Callable[[], Coroutine[Any, Any, Result]], location: Location, size: int
    ) -> Result:
        """Return the first outcome of the idempotent `request`, which transfers `size` bytes."""
        start_time = get_monotonic_time()
        progress_time = -math.inf

        def record_progress() -> None:
            nonlocal progress_time
            progress_time = get_monotonic_time()
            if progress_time > start_time + MIN_SLOW_TRANSFER_SECONDS:
                for observer in _slow_transfer_observers.get():
                    observer()

        context = contextvars.copy_context()
        context.run(ON_TRANSFER_PROGRESS.set, record_progress)
        attempts = [asyncio.create_task(request(), context=context)]
        self._transfers.append(transfer := _Transfer(size))
        self._hedge_budget = min(MAX_HEDGE_BURST, self._hedge_budget + MAX_HEDGE_FRACTION)
        try:
            transfer_seconds = await self._wait_for_usual_time(attempts[0], transfer)
            if attempts[0].done():
                self._delay_factor = max(1.0, self._delay_factor / self._growth ** (1 / 19))
                return attempts[0].result()
            self._delay_factor = min(50.0, self._delay_factor * self._growth)
            while self._hedge_budget >= 1:
                self._hedge_budget -= 1
                attempts.append(asyncio.create_task(request(), context=context))
                if len(attempts) == MAX_ATTEMPT_COUNT:
                    break
                usual_seconds = self._delay_factor * (self._p95_latency_seconds + transfer_seconds)
                seconds = min(usual_seconds, MIN_SLOW_TRANSFER_SECONDS)
                done, _ = await asyncio.wait(attempts, timeout=seconds, return_when=FIRST_COMPLETED)
                # A third attempt would only take the link from a slow transfer.
                if done or usual_seconds > seconds or progress_time > start_time:
                    break
            timeout = ATTEMPT_TIMEOUT_SECONDS + 20 * transfer_seconds
            progress_time = get_monotonic_time()
            while (seconds := progress_time + timeout - get_monotonic_time()) > 0.001:
                await asyncio.wait(attempts, timeout=seconds, return_when=FIRST_COMPLETED)
                for attempt in attempts:
                    if attempt.done():
                        if attempt is not attempts[0] and attempt.exception() is None:
                            self._record_useful_hedge()
                        return attempt.result()
            raise StoreUnavailableError(
                f"s3://{location.bucket}/{location.key}: "
                f"the store did not respond within {timeout:.0f} s"
            )
        finally:
            self._transfers.remove(transfer)
            if any(map(_has_body, attempts)):
                for other in self._transfers:
                    other.shared_size += min(size, other.size)
            for attempt in attempts:
                attempt.cancel()
                attempt.add_done_callback(_discard_outcome)

    def _record_useful_hedge(self) -> None:
        """One request was late and not the whole store, so the hedge has added no overload."""
        self._delay_factor = max(1.0, self._delay_factor / self._growth)
        self._hedge_budget = min(MAX_HEDGE_BURST, self._hedge_budget + 1)

    async def _wait_for_usual_time(self, attempt: asyncio.Task[Any], transfer: _Transfer) -> float:
        """Wait until `attempt` is done or slow, and return its expected time on the link.

        That time grows with the requests that start later, as those of an exchange do during the
        download of a log. A hedge would then only take more of the link.
        """
        first_seconds = self._estimate_transfer_seconds(transfer)
        await asyncio.wait([attempt], timeout=self._delay_factor * self._p95_latency_seconds)
        waited_seconds = 0.0
        for _ in range(MAX_ESTIMATE_COUNT):
            seconds = max(first_seconds, self._estimate_transfer_seconds(transfer))
            if attempt.done() or seconds <= waited_seconds:
                break
            await asyncio.wait([attempt], timeout=self._delay_factor * (seconds - waited_seconds))
            waited_seconds = seconds
        return waited_seconds

    def _estimate_transfer_seconds(self, transfer: _Transfer) -> float:
        """Return the time of `transfer` if it shares the link with all requests that it meets."""
        pending_size = sum(min(transfer.size, other.size) for other in self._transfers)
        return (pending_size + transfer.shared_size) / WORKER_BYTES_PER_SECOND


def _has_body(attempt: asyncio.Task[Any]) -> bool:
    """A read of a missing object returns None, and so does a write."""
    is_successful = attempt.done() and not attempt.cancelled() and not attempt.exception()
    return is_successful and attempt.result() is not None


def _discard_outcome(attempt: asyncio.Task[Any]) -> None:
    if not attempt.cancelled():
        attempt.exception()
