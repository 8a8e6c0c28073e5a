"""Reads rows ahead of training, within a memory budget."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.core.rows import RowBatch
from scatterfit.worker.runtime import RowSource

PREFETCHED_ROUND_COUNT = 3
MIN_BUFFER_BYTES = 20 << 20
"""The rows that training is consuming may take this much, whatever else is buffered."""


class RowKey(NamedTuple):
    round_index: int
    shard_index: int


@dataclass
class _Queue:
    source: AsyncIterator[RowBatch]
    reads: deque[asyncio.Task[RowBatch | None]] = field(default_factory=deque)
    """Only the last one can be incomplete. A result of None ends the rows."""
    buffered_bytes: int = 0
    is_reading: bool = False
    has_ended: bool = False


class Prefetcher:
    """Reads the rows of a plan in order. The rows that training waits for come first."""

    def __init__(self, source: RowSource, buffer_bytes: int, retained_bytes: int = 0) -> None:
        self.source = source
        self.first_row_time: float | None = None
        """The monotonic time at which the consumer had finished the first batch."""
        self._buffer_bytes = buffer_bytes
        self._max_retained_bytes = retained_bytes
        self._retained: dict[RowKey, deque[RowBatch]] = {}
        """All rows of the keys that were consumed once, and will be again."""
        self._plan: list[RowKey] = []
        self._queues: dict[RowKey, _Queue] = {}
        self._consumed_key: RowKey | None = None
        self._pause_count = 0
        self._is_running = asyncio.Event()
        self._is_running.set()

    def set_plan(self, plan: Sequence[RowKey]) -> None:
        """Replace the plan, and discard the rows that it no longer includes."""
        self._plan = list(plan)
        kept_keys = {*plan, self._consumed_key}
        for key in [key for key in self._queues if key not in kept_keys]:
            self._discard_queue(key)
        self._retained = {key: rows for key, rows in self._retained.items() if key in kept_keys}
        self._start_read()

    @contextmanager
    def pause_reads(self) -> Iterator[None]:
        """Leave the CPU to the block, which must need no rows. Started downloads continue."""
        self._pause_count += 1
        self._is_running.clear()
        try:
            yield
        finally:
            self._pause_count -= 1
            if not self._pause_count:
                self._is_running.set()

    async def iterate_batches(self, key: RowKey) -> AsyncIterator[RowBatch]:
        """Yield the rows of `key`. Call `release` afterwards, also after an interruption."""
        if (retained := self._retained.get(key)) is not None:
            while retained:
                yield retained.popleft()
            return
        self._consumed_key = key
        queue = self._get_queue(key)
        self._start_read()
        while batch := await queue.reads[0]:
            queue.reads.popleft()
            queue.buffered_bytes -= batch.size
            self._start_read()
            yield batch
            self.first_row_time = self.first_row_time or get_monotonic_time()

    async def preview_batches(self, key: RowKey) -> AsyncIterator[RowBatch]:
        """Like `iterate_batches`, and retain the rows for that method if they fit."""
        if key in self._retained:
            for batch in list(self._retained[key]):
                yield batch
            return
        free_bytes = self._get_free_retained_bytes()
        batches: deque[RowBatch] = deque()
        async for batch in self.iterate_batches(key):
            batches.append(batch)
            free_bytes -= batch.size
            if free_bytes < 0:
                batches.clear()
            yield batch
        if free_bytes >= 0:
            self._retained[key] = batches

    async def retain_when_read(self, key: RowKey) -> list[RowBatch] | None:
        """Wait for the prefetch of `key`, and retain its rows as `preview_batches` does.

        Returns None, and leaves the rows where they are, if the prefetch stops or they do not fit.
        """
        queue = self._queues.get(key)
        while queue and queue.reads and not queue.reads[-1].done():
            await asyncio.wait([queue.reads[-1]])
        if queue is None or queue is not self._queues.get(key) or key == self._consumed_key:
            return None
        if not queue.has_ended or queue.buffered_bytes > self._get_free_retained_bytes():
            return None
        batches = [batch for read in self._queues.pop(key).reads if (batch := read.result())]
        self._retained[key] = deque(batches)
        self._start_read()
        return batches

    def release(self, key: RowKey, is_preview: bool = False) -> None:
        """After a preview, `key` stays in the plan, so rows that did not fit are read again."""
        if self._consumed_key == key:
            self._consumed_key = None
        self._discard_queue(key)
        self.set_plan([other for other in self._plan if is_preview or other != key])

    def _get_free_retained_bytes(self) -> int:
        size = sum(batch.size for rows in self._retained.values() for batch in rows)
        return self._max_retained_bytes - size

    def _get_queue(self, key: RowKey) -> _Queue:
        if key not in self._queues:
            self._queues[key] = _Queue(self.source.iterate_batches(*key))
        return self._queues[key]

    def _discard_queue(self, key: RowKey) -> None:
        if queue := self._queues.pop(key, None):
            for read in queue.reads:
                read.cancel()

    def _start_read(self) -> None:
        """Advance the first unfinished key. A later one may continue its cursors."""
        buffered_bytes = sum(queue.buffered_bytes for queue in self._queues.values())
        for key in ([self._consumed_key] if self._consumed_key else []) + self._plan:
            if key in self._retained:
                continue
            queue = self._get_queue(key)
            if queue.has_ended:
                continue
            has_memory = buffered_bytes < self._buffer_bytes or (
                key == self._consumed_key and queue.buffered_bytes < MIN_BUFFER_BYTES
            )
            if has_memory and not queue.is_reading:
                queue.is_reading = True
                queue.reads.append(asyncio.create_task(self._read_batch(queue)))
                queue.reads[-1].add_done_callback(_ignore_error)
            return

    async def _read_batch(self, queue: _Queue) -> RowBatch | None:
        """A failed read stops the prefetch, and raises when its rows are consumed."""
        while not self._is_running.is_set():  # The next pause may have begun since it was set.
            await self._is_running.wait()
        batch = await anext(queue.source, None)
        queue.is_reading = False
        queue.has_ended = batch is None
        queue.buffered_bytes += batch.size if batch else 0
        self._start_read()
        return batch


def _ignore_error(read: asyncio.Task[RowBatch | None]) -> None:
    """Keep asyncio from logging the error of a read that is discarded."""
    if not read.cancelled():
        read.exception()
