"""The round that exchanges records by key before the training. It has no replica."""

import asyncio
from abc import abstractmethod
from collections.abc import Iterable
from contextlib import ExitStack
from functools import cached_property, partial
from typing import NoReturn

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.buffers import Buffer, encode_part_sizes, join_parts, split_parts
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.keyed_exchange import KeyedExchange, PartBuffer, check_input_size
from scatterfit.protocol.coverage import get_common_coverage, sum_coverage
from scatterfit.protocol.phases import LAST_STEPS, Phase
from scatterfit.protocol.sections import Coverage, Header, Payloads, PayloadSizes
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import PhaseEnded, StagesComplete
from scatterfit.worker.rounds.large_tasks import LargeTasks, OwnerReadAhead
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskFunction, TaskRunner
from scatterfit.worker.rounds.slow_sources import SpeedCheck
from scatterfit.worker.rounds.step_order import StepOrder
from scatterfit.worker.rounds.tasks import RowFunction, translate_corruption
from scatterfit.worker.rounds.waiting import QUEUE_CONCURRENCY
from scatterfit.worker.rounds.work_stealing import WorkStealer

MIN_READ_GAP_SECONDS = 1.0
RECORD_STEPS = (Step.RELAYED_KEYS, Step.REPLIES)
"""Those that read large inputs."""
SCAN_MARGIN_BYTES = 160 << 20
"""For the downloads that are ahead of a source when it pauses."""
MAX_CACHED_SIZE = 1 << 16
"""If a source retains no more bytes than this, its answer need not download them."""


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
        memory_mb = worker.supervisor.control.fleet.memory_mb
        self._large_tasks = LargeTasks(memory_mb, self.estimate_task_size())
        fraction = self._large_tasks.read_ahead_fraction
        self._read_ahead = OwnerReadAhead(self.outputs, self._scope, fraction)
        self._owner_read_lock = asyncio.Lock()
        self._answer_lock = asyncio.Lock()
        self._retained: dict[int, Buffer] = {}
        self._order = StepOrder()
        self._stealer = WorkStealer(worker, self.outputs, self._waiter)
        self._stealing: dict[Step, asyncio.Task[None]] = {}
        self._has_large_replies = bool(self._stage.spec.block_counts)
        self._launch_phase = worker.supervisor.control.phase
        rows = self._operations.work.rows
        self._speed_check = SpeedCheck(worker, self._scope, rows, self.estimate_task_size())

    @abstractmethod
    def create_exchange(self) -> KeyedExchange: ...

    def estimate_task_size(self) -> float:
        """Return the bytes of the records of one source or owner."""
        return self._stage.spec.output_sizes.get(Step.KEYS, 0)

    @cached_property
    def _exchange(self) -> KeyedExchange:
        return self.create_exchange()

    async def run_until_commit(self) -> None:
        """The logs are downloaded in order, so that the first are parsed while the link is busy."""
        queue = self._worker.run.client.input_queue
        was_limited = queue.is_limited
        queue.is_limited = True
        try:
            await super().run_until_commit()
        finally:
            queue.is_limited = was_limited

    async def run_steps(self) -> None:
        phase_index = self._get_phase_index()
        last_step = LAST_STEPS[phase_index] if self._stage.spec.has_phases else Step.MANIFEST
        await self._claim_own_index(needs_replica=False)

        functions: dict[Step, TaskFunction] = {
            Step.KEYS: self._scatter_keys,
            Step.RELAYED_KEYS: self._relay_keys,
            Step.REPLIES: self._reply_to_sources,
            Step.RELAYED_REPLIES: self._relay_replies,
            Step.ANSWER: self._combine_replies,
            Step.MANIFEST: self._commit_answers,
        }

        async def serve_shard(run_task: TaskRunner) -> None:
            for step, function in functions.items():
                await run_task(step, partial(self._run_in_order, function))
                if step is last_step:
                    return

        await self._scheduler.serve_shards(serve_shard)
        if last_step is not Step.MANIFEST:
            await self._end_phase(phase_index)
        if self._worker.run.topology.is_fleet_end(self._index) and self._can_exit_early():
            raise StagesComplete
        with self._worker.timeline.record_span(self._index, "read manifest"):
            await self._wait_for_commit(self._read_manifest())

    def _get_phase_index(self) -> int:
        """Raises `PhaseEnded` for a new generation, which needs the workers that have exited."""
        phase = self._launch_phase
        if phase is None or phase.round_index != self._index:
            return 0
        if phase.generation != self.outputs.generation:
            raise PhaseEnded(None)
        return phase.index

    async def _end_phase(self, phase_index: int) -> NoReturn:
        """Exit, or else watch the other workers until all outputs of the phase are stored."""
        if self._can_exit_early():
            for stealing in list(self._stealing.values()):
                await stealing
        if self._can_exit_early():  # It may have taken over an index meanwhile.
            raise StagesComplete
        present = self._waiter.present

        async def find_output(task: Task) -> Task | None:
            return task if task in present or await self.outputs.has_output(task) else None

        step = LAST_STEPS[phase_index]
        tasks = [Task(self._index, step, index) for index in self._stage.graph.shards]
        activity = f"read end of {step}"
        with self._worker.timeline.record_span(self._index, activity):
            await self._waiter.read_large_inputs(activity, tasks, find_output, lambda _: False)
        raise PhaseEnded(
            Phase(self._index, self.outputs.generation, phase_index + 1, self._has_large_replies)
        )

    async def _run_in_order(self, function: TaskFunction, task: Task) -> None:
        """A task cannot end before this worker's tasks of earlier steps, so it saves its polls."""
        async with self._order.enter_step(task.step):
            await function(task)
        if not self._order.is_running(task.step):
            self._start_stealing(task.step, function)

    def _start_stealing(self, step: Step, function: TaskFunction) -> None:
        """Help other workers with a long step, once this worker has finished its own tasks."""
        if step in (Step.KEYS, Step.REPLIES) and step not in self._stealing:
            self._stealing[step] = self._scope.start(self._stealer.steal_tasks(step, function))

    async def _scatter_keys(self, task: Task) -> None:
        # The prefetch continues while the source is blocked.
        reserved_size = self._worker.budget.prefetch_bytes + SCAN_MARGIN_BYTES

        def split_rows(batches: Iterable[RowBatch]) -> list[Buffer]:
            batches = self._large_tasks.throttle_batches(batches, reserved_size)
            parts, retained = self._exchange.split_rows(task.shard_index, batches)
            return [*self._pack_parts(task, parts), retained]

        async def get_function() -> RowFunction[RowBatch, list[Buffer]]:
            return split_rows

        async def write_keys() -> None:
            sections: list[Buffer]
            with self._speed_check.watch_source():
                sections, _ = await self._operations.scan_rows(task, get_function)
            if len(sections[-1]) <= MAX_CACHED_SIZE:
                self._retained[task.shard_index] = sections[-1]
            with self._large_tasks.mark_upload():
                await self._operations.write_shard_output(task, sections, Statistics())

        async with self._large_tasks.admit_source():
            if not await self._stealer.is_stored(task):
                self._large_tasks.free_unused_memory()
                await self._stealer.run_until_stored(task, write_keys())

    async def _relay_keys(self, task: Task) -> None:
        read_input = partial(self._read_sections, task)
        await self._large_tasks.run_reader(task.step, read_input, partial(self._relay_parts, task))

    async def _relay_replies(self, task: Task) -> None:
        await self._relay_parts(task, await self._read_sections(task))

    async def _relay_parts(self, task: Task, inputs: tuple[list[Header], list[Buffer]]) -> None:
        headers, sections = inputs
        with translate_corruption():
            coverage = sum_coverage(headers)
        payloads = await self._operations.compute_in_thread(
            task, lambda: Payloads(_transpose_parts(sections))
        )
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _reply_to_sources(self, task: Task) -> None:
        async def read_records() -> list[Buffer] | None:
            async with self._owner_read_lock:
                sections = await self._read_ahead.take_sections(task)
                if await self._stealer.is_stored(task):
                    return None
                while sections:
                    self._operations.sections.add_section(sections.pop())
                self._large_tasks.free_unused_memory()
                records = (await self._read_parts(task))[1]
                if self._large_tasks.can_read_ahead():
                    self._read_ahead.start_next_task()
                return records

        async def compute_replies(records: list[Buffer] | None) -> list[Buffer] | None:
            if records is None:
                return None
            reply_to_sources = partial(self._exchange.reply_to_sources, task.shard_index, records)
            replies = await self._operations.compute_in_thread(task, reply_to_sources)
            records.clear()
            return self._pack_parts(task, list(replies))

        async def write_replies(records: list[Buffer] | None) -> None:
            if sections := await compute_replies(records):
                await self._operations.write_shard_output(task, sections, Statistics())

        self._read_ahead.add_task(task)
        if self._has_large_replies:  # They count toward the task's memory until they are stored.
            await self._large_tasks.run_reader(task.step, read_records, write_replies)
        elif sections := await self._large_tasks.run_reader(
            task.step, read_records, compute_replies
        ):
            await self._operations.write_shard_output(task, sections, Statistics())

    async def _combine_replies(self, task: Task) -> None:
        read_replies, write_answer = (
            partial(self._read_parts, task),
            partial(self._write_answer, task),
        )
        if self._has_large_replies:
            await self._large_tasks.run_reader(task.step, read_replies, write_answer)
        else:
            await write_answer(await read_replies())

    async def _write_answer(self, task: Task, parts: tuple[Coverage, list[Buffer]]) -> None:
        coverage, replies = parts
        async with self._answer_lock:  # With a frequent key, an answer can have most of its rows.
            retained = await self._read_retained(task)
            combine = partial(self._exchange.combine_replies, task.shard_index, retained, replies)
            payloads = await self._operations.compute_in_thread(task, lambda: Payloads(combine()))
            replies.clear()
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _read_retained(self, task: Task) -> Buffer:
        """Return the last section of the source's keys, which exist once any reply does."""
        if task.shard_index in self._retained:
            return self._retained.pop(task.shard_index)
        source = task._replace(step=Step.KEYS)
        index = self._stage.graph.get_node(source).section_count - 1
        read_section = partial(self.outputs.read_section, section_index=index)
        with translate_corruption():
            (section,) = await self._waiter.read_all("read retained", [source], read_section)
        return section.payload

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

        # The concurrent reads share the link, so they may all end at the same time.
        share = min(1, QUEUE_CONCURRENCY / len(self._stage.graph.list_inputs(task)))
        burst_seconds = share * self.estimate_task_size() / WORKER_BYTES_PER_SECOND
        is_large = task.step in RECORD_STEPS or self._has_large_replies
        gap_seconds = MIN_READ_GAP_SECONDS + 2 * burst_seconds * is_large

        def observe_size(size: int) -> None:
            check_input_size(size)
            with busy_mark.pop_all():
                busy_mark.enter_context(self._worker.progress.mark_busy())
                timer = asyncio.get_running_loop().call_later(gap_seconds, busy_mark.close)
                busy_mark.callback(timer.cancel)

        with ExitStack() as busy_mark:
            return await self._operations.read_inputs(task, observe_size)

    async def _read_parts(self, task: Task) -> tuple[Coverage, list[Buffer]]:
        """Return what each shard has sent to the shard of `task`, each exactly once."""
        headers, sections = await self._read_sections(task)
        coverage = self._operations.sum_complete_coverage(headers)
        graph = self._stage.graph
        if graph.get_node(task).input_step in (Step.RELAYED_KEYS, Step.RELAYED_REPLIES):
            return coverage, [part for section in sections for part in split_parts(section)]
        return coverage, sections

    def _pack_parts(self, task: Task, parts: list[Buffer]) -> list[Buffer]:
        """Return the sections of a task that has one part for each shard. May empty `parts`."""
        grid = self._stage.graph.get_grid(task.step)
        if not grid.is_two_level:
            return parts
        sections: list[Buffer] = []
        for group in grid.slice_groups:
            sections.append(join_parts(parts[: len(group)]))
            del parts[: len(group)]
        return sections


def _transpose_parts(sections: list[Buffer]) -> list[Buffer]:
    """Return a section for each index of a part. Frees each of `sections` once it is copied."""
    rows = list(map(split_parts, sections))
    sections.clear()
    columns = [PartBuffer() for _ in rows[0]]
    for index, column in enumerate(columns):
        column.append_bytes(encode_part_sizes([row[index] for row in rows]))
    while rows:
        for column, part in zip(columns, rows.pop(0), strict=True):
            column.append_bytes(part)
    return [column.finish_part() for column in columns]
