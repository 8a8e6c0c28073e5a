"""The round that exchanges records by key before the training. It has no replica."""

import asyncio
from abc import abstractmethod
from collections.abc import Iterable
from contextlib import ExitStack
from functools import cached_property, partial
from itertools import islice

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.keyed_exchange import KeyedExchange, check_input_size
from scatterfit.protocol.coverage import get_common_coverage, sum_coverage
from scatterfit.protocol.sections import Coverage, Header, Payloads, PayloadSizes
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import StagesComplete
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskFunction, TaskRunner
from scatterfit.worker.rounds.step_order import StepOrder
from scatterfit.worker.rounds.tasks import RowFunction, translate_corruption
from scatterfit.worker.rounds.work_stealing import WorkStealer

MAX_READ_GAP_SECONDS = 1.0
LARGE_TASK_COUNT = 2
"""Of a worker's sources, and then of its owners: one transfers keys while the other computes."""


def _extend_revision(
    earlier: InputRevision | None, own: InputRevision | None
) -> InputRevision | None:
    """A manifest repeats what earlier stages have counted, so a reader needs only the last one."""
    if own is None:
        return earlier
    return own.add_join_counts(earlier) if own.join is None else own


class KeyedExchangeRound(Round):
    """Its manifest names each source's answer, which `protocol.versions.read_answer` returns."""

    def __init__(self, worker: WorkerContext) -> None:
        super().__init__(worker)
        self._source_slots = asyncio.Semaphore(LARGE_TASK_COUNT)
        self._owner_slots = asyncio.Semaphore(LARGE_TASK_COUNT)
        self._owner_read_lock = asyncio.Lock()
        self._relay_lock = asyncio.Lock()
        self._order = StepOrder()
        self._stealer = WorkStealer(worker, self.outputs, self._waiter)
        self._stolen_steps: set[Step] = set()

    @abstractmethod
    def create_exchange(self) -> KeyedExchange: ...

    @cached_property
    def _exchange(self) -> KeyedExchange:
        return self.create_exchange()

    async def run_steps(self) -> None:
        await self._claim_own_index(needs_replica=False)

        functions: dict[Step, TaskFunction] = {
            Step.KEYS: self._scatter_keys,
            Step.RELAYED_KEYS: self._relay_keys,
            Step.REPLIES: self._reply_to_sources,
            Step.RELAYED_REPLIES: self._relay_parts,
            Step.ANSWER: self._combine_replies,
            Step.MANIFEST: self._commit_answers,
        }

        async def serve_shard(run_task: TaskRunner) -> None:
            for step, function in functions.items():
                await run_task(step, partial(self._run_in_order, function))

        await self._scheduler.serve_shards(serve_shard)
        if self._worker.run.topology.is_fleet_end(self._index) and self._can_exit_early():
            raise StagesComplete
        with self._worker.timeline.record_span(self._index, "read manifest"):
            await self._wait_for_commit(self._read_manifest())

    async def _run_in_order(self, function: TaskFunction, task: Task) -> None:
        """A task cannot end before this worker's tasks of earlier steps, so it saves its polls."""
        async with self._order.enter_step(task.step):
            await function(task)
        if not self._order.is_running(task.step):
            self._start_stealing(task.step, function)

    def _start_stealing(self, step: Step, function: TaskFunction) -> None:
        """Help other workers with a long step, once this worker has finished its own tasks."""
        if step in (Step.KEYS, Step.REPLIES) and step not in self._stolen_steps:
            self._stolen_steps.add(step)
            self._scope.start(self._stealer.steal_tasks(step, function))

    async def _scatter_keys(self, task: Task) -> None:
        def split_rows(batches: Iterable[RowBatch]) -> list[bytes]:
            return self._pack_parts(task, self._exchange.split_rows(task.shard_index, batches))

        async def get_function() -> RowFunction[RowBatch, list[bytes]]:
            return split_rows

        async def write_keys() -> None:
            sections: list[bytes]
            sections, _ = await self._operations.scan_rows(task, get_function)
            await self._operations.write_shard_output(task, sections, Statistics())

        async with self._source_slots:
            if not await self._stealer.is_stored(task):
                await self._stealer.run_until_stored(task, write_keys())

    async def _relay_keys(self, task: Task) -> None:
        async with self._relay_lock:
            await self._relay_parts(task)

    async def _relay_parts(self, task: Task) -> None:
        headers, sections = await self._read_sections(task)
        with translate_corruption():
            coverage = sum_coverage(headers)

        def transpose_parts() -> Payloads:
            columns = zip(*map(split_parts, sections), strict=True)
            return Payloads(list(map(join_parts, columns)))

        payloads = await self._operations.compute_in_thread(task, transpose_parts)
        sections.clear()
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _reply_to_sources(self, task: Task) -> None:
        def create_replies() -> list[bytes]:
            return self._pack_parts(
                task, self._exchange.reply_to_sources(task.shard_index, records)
            )

        async with self._owner_slots:
            async with self._owner_read_lock:
                if await self._stealer.is_stored(task):
                    return
                _, records = await self._read_parts(task)
            sections = await self._operations.compute_in_thread(task, create_replies)
            records.clear()
        await self._operations.write_shard_output(task, sections, Statistics())

    async def _combine_replies(self, task: Task) -> None:
        coverage, replies = await self._read_parts(task)
        payloads = await self._operations.compute_in_thread(
            task, lambda: Payloads(self._exchange.combine_replies(task.shard_index, replies))
        )
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _commit_answers(self, task: Task) -> None:
        operations = self._operations
        headers, summaries = await self._read_sections(task)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        revision = await operations.compute_in_thread(
            task, lambda: self._exchange.revise_input(summaries)
        )
        manifest = operations.create_manifest(
            0,
            answer_digests=tuple(header.object_digest for header in headers),
            contribution_hash=coverage.contribution_hash,
            revision=_extend_revision(self._parent.revision if self._parent else None, revision),
        )
        await operations.write_manifest(manifest)

    async def _read_sections(self, task: Task) -> tuple[list[Header], list[Buffer]]:
        """While sections keep arriving, the worker is busy, so that it writes heartbeats."""

        def observe_size(size: int) -> None:
            check_input_size(size)
            with busy_mark.pop_all():
                busy_mark.enter_context(self._worker.progress.mark_busy())
                timer = asyncio.get_running_loop().call_later(MAX_READ_GAP_SECONDS, busy_mark.close)
                busy_mark.callback(timer.cancel)

        with ExitStack() as busy_mark:
            return await self._operations.read_inputs(task, observe_size)

    async def _read_parts(self, task: Task) -> tuple[Coverage, list[Buffer]]:
        """Return what each shard has sent to the shard of `task`, each exactly once."""
        headers, sections = await self._read_sections(task)
        coverage = self._operations.sum_complete_coverage(headers)
        return coverage, [part for section in sections for part in split_parts(section)]

    def _pack_parts(self, task: Task, parts: Iterable[Buffer]) -> list[bytes]:
        """Return the sections of a task that has one part for each shard."""
        remaining_parts = iter(parts)
        groups = self._stage.graph.get_grid(task.step).slice_groups
        return [join_parts(list(islice(remaining_parts, len(group)))) for group in groups]
