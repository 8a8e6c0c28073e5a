"""Admits the large tasks of a keyed exchange to a worker's memory.

Requests grow with the square of the shards, so a task is planned to take most of the memory. A
worker that takes over or steals a source may already hold the records of an owner, which waits for
that very source. The owner then discards its records, and reads them again afterwards.
"""

import asyncio
import gc
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from typing import Any, TypeVar

from scatterfit.core.concurrency import TaskScope, map_concurrently
from scatterfit.core.memory import has_free_memory, trim_heap
from scatterfit.errors import CorruptObjectError, StoreError
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.sections import Section
from scatterfit.protocol.topology import Step, Task
from scatterfit.storage.bodies import BODY_POOL
from scatterfit.worker.rounds.waiting import QUEUE_CONCURRENCY

Item = TypeVar("Item")
Result = TypeVar("Result")

RESERVED_BYTES = 420 << 20
"""The libraries, and the buffers of the scan."""
TASK_MEMORY_FACTOR = 1.75
"""A task's memory per byte of its records. That covers an owner's tables, or a source and the part
of the next one that is read during its upload."""
OWNER_TABLE_FACTOR = 0.6
"""The part of that factor which an owner allocates after its download."""
MAX_STEP_TASK_COUNT = 2
"""One transfers records while the other computes."""
UPLOAD_POLL_SECONDS = 0.05
IDLE_BODY_BYTES = 40 << 20
"""A source releases the downloads of a file together, and its next ones reuse their pages."""
OWNER_READ_AHEAD_BYTES = 128 << 20
"""The part of `RESERVED_BYTES` that only a scan needs."""
MAX_READ_AHEAD_FRACTION = 0.5
"""A source needs no tables, so it still fits beside this much of an owner's records."""

_STEP_INDICES = {step: index for index, step in enumerate(Step)}


def get_max_task_size(memory_mb: int) -> float:
    """Return the bytes of records that the tasks of a worker may hold together."""
    return max(0, (memory_mb << 20) - RESERVED_BYTES) / TASK_MEMORY_FACTOR


@dataclass(eq=False)
class _Entry:
    step: Step
    reading: asyncio.Task[Any] | None = None

    def precedes(self, other: "_Entry") -> bool:
        return _STEP_INDICES[self.step] < _STEP_INDICES[other.step]


class LargeTasks:
    """Earlier steps have priority. No task waits for a later step, so that causes no deadlock."""

    def __init__(self, memory_mb: int, task_size: float) -> None:
        self._capacity = max(1, get_max_task_size(memory_mb) // max(1, task_size))
        fraction = min(MAX_READ_AHEAD_FRACTION, OWNER_READ_AHEAD_BYTES / max(1, task_size))
        self.read_ahead_fraction = fraction if self._capacity == 1 else 0.0
        """The share of its records that an owner may download before it is admitted."""
        self._read_ahead_memory_size = int((fraction + OWNER_TABLE_FACTOR) * task_size)
        self._task_memory_size = int(TASK_MEMORY_FACTOR * task_size)
        self._waiting: list[_Entry] = []
        self._admitted: list[_Entry] = []
        self._has_changed = asyncio.Event()
        self._upload_count = 0

    @asynccontextmanager
    async def admit_source(self) -> AsyncIterator[None]:
        try:
            async with self._admit_entry(_Entry(Step.KEYS)):
                BODY_POOL.max_idle_size = IDLE_BODY_BYTES
                yield
        finally:
            if not any(entry.step is Step.KEYS for entry in self._admitted):
                BODY_POOL.release_memory()

    async def run_reader(
        self,
        step: Step,
        read_input: Callable[[], Coroutine[Any, Any, Item]],
        consume_input: Callable[[Item], Awaitable[Result]],
    ) -> Result:
        """Return `consume_input` of the input. `read_input` may be cancelled and repeated."""
        while True:
            entry = _Entry(step)
            async with self._admit_entry(entry), TaskScope() as scope:
                entry.reading = scope.start(read_input())
                await asyncio.wait([entry.reading])
                if not entry.reading.cancelled():
                    return await consume_input(entry.reading.result())

    def can_read_ahead(self) -> bool:
        """Return whether that fits beside an owner's tables, as its records may exceed the plan."""
        return has_free_memory(self._read_ahead_memory_size)

    def free_unused_memory(self) -> None:
        """Return the pages that earlier tasks have left, if the next task may need them."""
        if not has_free_memory(self._task_memory_size):
            gc.collect()  # The traceback of a failed request is a cycle that holds its body.
            trim_heap()

    @contextmanager
    def mark_upload(self) -> Iterator[None]:
        self._upload_count += 1
        try:
            yield
        finally:
            self._upload_count -= 1

    def throttle_batches(self, batches: Iterable[Item], reserved_size: int) -> Iterator[Item]:
        """Block a source's thread while memory is short, until the previous one is uploaded."""
        for batch in batches:
            while self._upload_count and not has_free_memory(reserved_size):
                time.sleep(UPLOAD_POLL_SECONDS)
            yield batch

    @asynccontextmanager
    async def _admit_entry(self, entry: _Entry) -> AsyncIterator[None]:
        self._waiting.append(entry)
        try:
            while not self._try_admission(entry):
                self._has_changed.clear()
                await self._has_changed.wait()
            yield
        finally:
            (self._admitted if entry in self._admitted else self._waiting).remove(entry)
            self._has_changed.set()

    def _try_admission(self, entry: _Entry) -> bool:
        """Admit `entry`, or else cancel the reads of later steps whose memory it needs."""
        peer_count = sum(other.step is entry.step for other in self._admitted)
        if peer_count >= MAX_STEP_TASK_COUNT or any(e.precedes(entry) for e in self._waiting):
            return False
        # `throttle_batches` bounds a second source.
        has_only_sources = entry.step is Step.KEYS and peer_count == len(self._admitted)
        if has_only_sources or len(self._admitted) < self._capacity:
            self._waiting.remove(entry)
            self._admitted.append(entry)
            self._has_changed.set()
            return True
        for other in self._admitted:
            if other.reading and entry.precedes(other):
                other.reading.cancel()
        return False


class OwnerReadAhead:
    """Downloads a `fraction` of the next owner's sections while the previous owner computes."""

    def __init__(self, outputs: RoundOutputs, scope: TaskScope, fraction: float) -> None:
        self._outputs = outputs
        self._scope = scope
        self._fraction = fraction
        self._queued_tasks: list[Task] = []
        self._downloads: dict[Task, asyncio.Task[list[Section | None]]] = {}

    def add_task(self, task: Task) -> None:
        self._queued_tasks.append(task)

    def start_next_task(self) -> None:
        """Call this once an owner has read all its sections, so that those of the next exist."""
        if not self._queued_tasks or self._downloads:
            return
        task = self._queued_tasks[0]
        sources = self._outputs.graph.list_inputs(task)
        index = self._outputs.graph.get_node(task).input_section_index

        async def try_read(source: Task) -> Section | None:
            with suppress(
                CorruptObjectError, StoreError
            ):  # The task repeats it, and handles those.
                return await self._outputs.read_section(source, index)
            return None

        # Owners start at different sources, so that no object or bucket gets all their requests.
        start = task.shard_index % len(sources)
        selected = (2 * sources)[start : start + int(self._fraction * len(sources))]
        reads = map_concurrently(try_read, selected, QUEUE_CONCURRENCY)
        self._downloads[task] = self._scope.start(reads)

    async def take_sections(self, task: Task) -> list[Section]:
        """Return the sections that were downloaded for `task`, which is no longer queued."""
        self._queued_tasks = [other for other in self._queued_tasks if other != task]
        if (download := self._downloads.pop(task, None)) is None:
            return []
        return list(filter(None, await download))
