"""Keeps downloads that are not urgent from taking a worker's link. See journal/round-roofline.md.

Connections share a link equally, so a few downloads of logs leave most of it to the many reads of
an exchange, and still fill it when there are none.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

MIN_QUEUED_SIZE = 2**19
"""A smaller read, such as that of a footer, is short, and a larger one may depend on it."""
MIN_CONCURRENCY = 2
"""One download transfers its body during the latency of the other."""
PENDING_SIZE = 6 * 2**20
"""What the link carries during a slow request's latency."""
MAX_WAIT_SECONDS = 1.0
"""Downloads that hang must not block the others."""


class DownloadQueue:
    """Admits downloads in the order of their calls. Without `is_limited`, none waits."""

    def __init__(self) -> None:
        self.is_limited = False
        self._pending_sizes: list[int] = []
        self._head_lock = asyncio.Lock()
        self._has_finished = asyncio.Event()

    @asynccontextmanager
    async def admit_download(self, size: int) -> AsyncIterator[None]:
        """Enter the block, which downloads `size` bytes, when it is its turn."""
        if not self.is_limited or size < MIN_QUEUED_SIZE:
            yield
            return
        async with self._head_lock:
            with suppress(TimeoutError):
                async with asyncio.timeout(MAX_WAIT_SECONDS):
                    while self._is_full():
                        self._has_finished.clear()
                        await self._has_finished.wait()
            self._pending_sizes.append(size)
        try:
            yield
        finally:
            self._pending_sizes.remove(size)
            self._has_finished.set()

    def _is_full(self) -> bool:
        sizes = self._pending_sizes
        return len(sizes) >= MIN_CONCURRENCY and sum(sizes) >= PENDING_SIZE
