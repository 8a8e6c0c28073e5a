"""Reads the sections of a round for a worker's tasks. See journal/round-roofline.md.

The fleet waits for its last worker, whose link would carry one direction at a time. So a worker
that is late downloads the others' outputs while it still uploads its own.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.errors import CorruptObjectError, StoreError
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.sections import Section
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.rounds.waiting import MAX_EAGER_SHARD_COUNT, Result, Waiter

MIN_LARGE_SIZE = WORKER_BYTES_PER_SECOND // 10
"""Inputs of this size in all take the link several times as long as a request's latency."""
MIN_LATE_SECONDS = 0.15
"""About an upload's time. With less delay, the others' outputs would not exist yet."""
KEY_STEPS = (Step.KEYS, Step.RELAYED_KEYS)
GROWTH_FACTOR = 4
"""Early reads that find all their outputs are followed by this many times as many."""


class SectionReader:
    """Every section that it returns is verified, or this worker has stored it."""

    def __init__(
        self, worker: WorkerContext, outputs: RoundOutputs, waiter: Waiter, scope: TaskScope
    ) -> None:
        self._worker = worker
        self._outputs = outputs
        self._waiter = waiter
        self._scope = scope
        self._start_time = get_monotonic_time()
        self._early_reads: dict[tuple[Task, int], asyncio.Future[Section | None]] = {}

    @property
    def has_one_shard(self) -> bool:
        """Whether this worker serves one of several shards that exchange working sets directly."""
        grid = self._outputs.graph.grid
        claim_manager = self._worker.claim_manager
        return (
            self._outputs.stage.spec.has_working_sets
            and not grid.is_two_level
            and len(self._worker.get_shards(claim_manager.own_index)) == 1 < grid.shard_count
            and not claim_manager.list_taken_over_indices()
        )

    def add_section(self, section: Section) -> None:
        """Spare the next download of a section that this worker has stored."""
        read = asyncio.get_running_loop().create_future()
        read.set_result(section)
        self._early_reads[section.header.identity.task, section.header.section_index] = read

    async def read_section(self, source: Task, section_index: int) -> Section | None:
        """Like `RoundOutputs.read_section`."""
        read = self._early_reads.pop((source, section_index), None)
        section = None if read is None else await read
        return section or await self._outputs.read_section(source, section_index)

    async def read_all(
        self,
        activity: str,
        sources: Sequence[Task],
        section_index: int,
        read: Callable[[Task], Awaitable[Result | None]],
    ) -> list[Result]:
        """Like `Waiter.read_all`, for a `read` that calls `read_section`."""
        if sources[0].step in KEY_STEPS and len(sources) > MAX_EAGER_SHARD_COUNT:
            return await self._waiter.read_many_inputs(activity, sources, read)
        if not self._has_large_sections(sources[0]):
            return await self._waiter.read_all(activity, sources, read)
        is_present = partial(self._is_present, section_index=section_index)
        step = sources[0].step
        results = await self._waiter.read_large_inputs(activity, sources, read, is_present)
        self._worker.durations.add_sample(f"miss of {step}", step in self._waiter.awaited_steps)
        return results

    @asynccontextmanager
    async def read_peer_outputs(self, task: Task) -> AsyncIterator[None]:
        """While the block uploads the output of `task`, read those of the other shards if late."""
        async with TaskScope() as scope:
            if self._has_large_sections(task) and self._record_lateness(task.step):
                indices = [i for i in self._outputs.graph.shards if i != task.shard_index]
                self._worker.runtime.random.shuffle(indices)
                sources = [task._replace(shard_index=index) for index in indices]
                scope.start(self._start_early_reads(sources, task.shard_index))
            yield

    def _has_large_sections(self, task: Task) -> bool:
        is_exchange = task.step in (Step.CONTRIBUTION, Step.NEXT_ROWS) and self.has_one_shard
        return is_exchange and sum(self._outputs.get_slot_sizes(task)) >= MIN_LARGE_SIZE

    def _record_lateness(self, step: Step) -> bool:
        """Return whether this worker is later than usual, or has recently waited for no other."""
        durations = self._worker.durations
        seconds = get_monotonic_time() - self._start_time
        usual_seconds = durations.get_typical(f"time until {step}", default=seconds)
        durations.add_sample(f"time until {step}", seconds)
        has_waited = durations.get_latest(f"miss of {step}", default=True)
        return not has_waited or seconds > usual_seconds + MIN_LATE_SECONDS

    def _is_present(self, source: Task, section_index: int) -> bool:
        read = self._early_reads.get((source, section_index))
        return read is not None and (not read.done() or read.result() is not None)

    async def _start_early_reads(self, sources: Sequence[Task], section_index: int) -> None:
        """Stop at a missing output. The reads that have started outlive this call."""
        start = 0
        count = 1
        while start < len(sources):
            reads = {
                (source, section_index): self._scope.start(self._try_read(source, section_index))
                for source in sources[start : start + count]
            }
            self._early_reads |= reads
            await asyncio.wait(reads.values())
            if not all(read.result() for read in reads.values()):
                return
            start += count
            count *= GROWTH_FACTOR

    async def _try_read(self, source: Task, section_index: int) -> Section | None:
        """The task that needs the section repeats a read that has failed, and handles its error."""
        progress = self._worker.progress
        with suppress(CorruptObjectError, StoreError), progress.mark_busy_on_slow_transfer():
            return await self._outputs.read_section(source, section_index)
        return None
