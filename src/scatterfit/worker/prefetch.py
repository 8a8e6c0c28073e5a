"""Downloads and parses rows ahead of training, within a memory budget."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.core.rows import RowBatch
from scatterfit.protocol.rows import Chunk
from scatterfit.protocol.run import Run
from scatterfit.worker.runtime import RowSource

PREFETCHED_ROUND_COUNT = 3
MAX_PENDING_BYTES = 20 << 20
MAX_PENDING_COUNT = 32


class RowKey(NamedTuple):
    round_index: int
    shard_index: int


@dataclass
class _Queue:
    unstarted: deque[Chunk]
    started: deque[tuple[Chunk, asyncio.Task[RowBatch]]] = field(default_factory=deque)
    started_bytes: int = 0


class Prefetcher:
    """Reads the rows of a plan in order. The rows that training waits for come first."""

    def __init__(self, source: RowSource, buffer_bytes: int) -> None:
        self.input_bytes = 0
        self.first_row_time: float | None = None
        """The monotonic time at which the consumer had finished the first batch."""
        self._source = source
        self._buffer_bytes = buffer_bytes
        self._plan: list[RowKey] = []
        self._queues: dict[RowKey, _Queue] = {}
        self._consumed_key: RowKey | None = None
        self._pending_sizes: dict[asyncio.Task[RowBatch], int] = {}
        self._has_staged_input = False

    def set_staged_input(self, staged: Sequence[bytes]) -> None:
        """Pass `Manifest.staged` to the source, which needs it before the first plan."""
        self._source.set_staged(staged)
        self._has_staged_input = True

    async def load_staged_input(self, run: Run) -> None:
        """Read the staged input from the manifest of version 0, unless it is already set."""
        if not self._has_staged_input:
            self.set_staged_input((await run.get_commit(0)).manifest.staged)

    def set_plan(self, plan: Sequence[RowKey]) -> None:
        """Replace the plan, and discard the rows that it no longer includes."""
        self._plan = list(plan)
        kept_keys = {*plan, self._consumed_key}
        for key in [key for key in self._queues if key not in kept_keys]:
            self._discard_queue(key)
        self._start_reads()

    async def iterate_batches(self, key: RowKey) -> AsyncIterator[RowBatch]:
        """Yield the rows of `key`. Call `release` afterwards, also after an interruption."""
        self._consumed_key = key
        queue = self._get_queue(key)
        while queue.started or queue.unstarted:
            self._start_reads()
            chunk, task = queue.started[0]
            batch = await task
            queue.started.popleft()
            queue.started_bytes -= chunk.size
            self.input_bytes += chunk.size
            yield batch
            self.first_row_time = self.first_row_time or get_monotonic_time()

    def release(self, key: RowKey) -> None:
        if self._consumed_key == key:
            self._consumed_key = None
        self._discard_queue(key)
        self.set_plan([other for other in self._plan if other != key])

    def _get_queue(self, key: RowKey) -> _Queue:
        if key not in self._queues:
            self._queues[key] = _Queue(deque(self._source.list_chunks(*key)))
        return self._queues[key]

    def _discard_queue(self, key: RowKey) -> None:
        queue = self._queues.pop(key, _Queue(deque()))
        queue.unstarted.clear()
        for _, task in queue.started:
            task.cancel()

    def _start_reads(self) -> None:
        buffered_bytes = sum(queue.started_bytes for queue in self._queues.values())
        for key in ([self._consumed_key] if self._consumed_key else []) + self._plan:
            queue = self._get_queue(key)
            while queue.unstarted:
                is_consumed = key == self._consumed_key
                has_memory = buffered_bytes < self._buffer_bytes or (
                    is_consumed and queue.started_bytes < MAX_PENDING_BYTES
                )
                is_starved = is_consumed and not queue.started
                if not (is_starved or (has_memory and self._has_link_capacity())):
                    return
                buffered_bytes += self._start_read(key, queue)

    def _has_link_capacity(self) -> bool:
        sizes = self._pending_sizes.values()
        return len(sizes) < MAX_PENDING_COUNT and sum(sizes) < MAX_PENDING_BYTES

    def _start_read(self, key: RowKey, queue: _Queue) -> int:
        chunk = queue.unstarted.popleft()
        task = asyncio.create_task(self._source.read_chunk(key.round_index, chunk))
        task.add_done_callback(self._finish_read)
        self._pending_sizes[task] = chunk.size
        queue.started.append((chunk, task))
        queue.started_bytes += chunk.size
        return chunk.size

    def _finish_read(self, task: asyncio.Task[RowBatch]) -> None:
        del self._pending_sizes[task]
        # A failed read raises when its rows are consumed.
        if task.cancelled() or task.exception() is None:
            self._start_reads()
