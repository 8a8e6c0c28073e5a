"""The training and evaluation rounds of workers that hold no replica."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from functools import cached_property, partial

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.dropped_rows import DroppedRowCounter
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.protocol.outputs import Deltas
from scatterfit.protocol.responses import list_slice_digests
from scatterfit.protocol.topology import Node, Step, Task
from scatterfit.protocol.working_set_graphs import UPDATE_PATH
from scatterfit.storage.bodies import BODY_POOL
from scatterfit.worker.budget import IDLE_BODY_FRACTION, WORKING_SET_CONCURRENCY
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundInterrupted
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.evaluation import EvaluationRound
from scatterfit.worker.rounds.merging import merge_slice
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.row_exchange import (
    RowExchange,
    append_requests,
    list_messages,
)
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.set_aside import iterate_set_aside
from scatterfit.worker.rounds.tasks import Item, Result, RowFunction, get_max_size
from scatterfit.worker.rounds.training import TrainingRound
from scatterfit.worker.slices import borrow_state


class WorkingSetRound(Round):
    """Gives each task that consumes rows a working set instead of the replica."""

    step_concurrency = WORKING_SET_CONCURRENCY

    def __init__(self, worker: WorkerContext) -> None:
        super().__init__(worker)
        worker.run.client.input_queue.is_limited = True
        if self._operations.sections.has_one_shard:
            BODY_POOL.max_idle_size = int(IDLE_BODY_FRACTION * worker.budget.prefetch_bytes)
        self._exchange = RowExchange(worker, self.outputs, self._operations)
        self._response_sizes: dict[Task, int] = {}
        self._next_requests: dict[Task, Sequence[Buffer]] = {}
        self._task_lock = asyncio.Lock()
        """Keeps the two scans of a task together, so that a short lifetime finishes some task."""

    async def _load_parent_version(self) -> None:
        """Each task reads its own rows of that version."""

    async def _consume_rows(
        self,
        task: Task,
        function: Callable[[WorkingSet, Iterable[RowBatch | Item]], Result],
        first_items: AsyncIterator[Item] | None = None,
    ) -> tuple[Result, DroppedRowCounter]:
        responses = await self._exchange.read_responses(task)
        # The manifest has this size, so it must not depend on whether the round has pulled.
        self._response_sizes[task] = get_max_size(responses)

        async def bind_working_set() -> RowFunction[Item, Result]:
            with self._operations.record_work("create working set"):
                working_set = await self._worker.runtime.run_serially(
                    lambda: self._exchange.model.create_working_set(responses)
                )
            responses.clear()
            return partial(function, working_set)

        async with self._task_lock:
            result = await self._operations.scan_rows(task, bind_working_set, first_items)
            if task.round_index < self._stage.rounds[-1]:
                self._next_requests[task] = await self._list_keys(task, round_offset=1)
        return result

    async def _list_keys(
        self, task: Task, round_offset: int = 0, first_rows: AsyncIterator[RowBatch] | None = None
    ) -> Sequence[Buffer]:
        """Return the requests for the shard's rows of the round `round_offset` after this one."""

        async def get_function() -> RowFunction[RowBatch, Sequence[Buffer]]:
            return self._exchange.model.list_keys

        key = RowKey(task.round_index + round_offset, task.shard_index)
        if (requests := self._worker.listed_requests.pop(key, None)) is not None:
            return requests
        result = await self._operations.scan_rows(task, get_function, first_rows, previewed_key=key)
        return result[0]

    async def _check_for_changes(self) -> None:
        """The stored parent may have another generation than the assumed one, and so a pull."""
        await super()._check_for_changes()
        parent = await self._worker.run.get_commit(self._index - 1)
        if self._parent is not None and parent.manifest.generation != self._parent.generation:
            raise RoundInterrupted


class WorkingSetTrainingRound(WorkingSetRound, TrainingRound):
    """A contribution also requests the next round's rows, which the update phase returns."""

    async def _serve_shard(self, run_task: TaskRunner) -> None:
        exchange = self._exchange
        await exchange.run_pull(run_task, self._list_keys)
        await run_task(Step.CONTRIBUTION, self._compute_contribution)
        await run_task(Step.PARTIAL_SUM, exchange.merge_requests)
        await run_task(Step.NEXT_ROWS, self._merge_slice)
        await run_task(Step.RELAYED_NEXT_ROWS, partial(exchange.relay_responses, UPDATE_PATH))

    async def _write_contribution(
        self, task: Task, updates: Sequence[Buffer], statistics: Statistics
    ) -> None:
        self._scheduler.record_training_end(task.shard_index)
        if (requests := self._next_requests.pop(task, None)) is None:
            list_no_keys = partial(self._exchange.model.list_keys, ())
            requests = await self._operations.compute_in_thread(task, list_no_keys)
        self._worker.sent_requests[task.shard_index] = requests
        sections = append_requests(updates, requests)
        response_size = self._response_sizes[task]
        await self._operations.write_shard_output(task, sections, statistics, response_size)

    async def _list_keys_early(self, key: RowKey) -> None:
        """List the next contribution's requests while the CPU waits for this round's transfers."""
        worker = self._worker
        if key.round_index not in self._stage.rounds:
            return
        if (batches := await worker.prefetcher.retain_when_read(key)) is not None:
            with worker.timeline.record_span(self._index, "list keys early"):
                list_keys = partial(self._exchange.model.list_keys, batches)
                worker.listed_requests = {key: await worker.runtime.run_blocking(list_keys)}

    async def _prepare_first_task(self) -> None:
        """List the predecessor's last requests too, which saves downloading its contribution."""
        if not self._operations.sections.has_one_shard:
            return
        worker = self._worker
        key = RowKey(self._index + 1, self._first_shard_index)
        await self._list_keys_early(key)
        if (requests := worker.listed_requests.pop(key, None)) is not None:
            worker.sent_requests[key.shard_index] = requests
        await self._list_keys_early(key._replace(round_index=self._index + 2))

    async def _merge_slice(self, task: Task) -> None:
        operations = self._operations
        # The owners of a pull may need the memory of a locked slice.
        inputs = await operations.read_inputs(task) if self._exchange.graph.has_pull else None
        async with merge_slice(self._worker, operations, task, inputs) as merged:
            arguments = (task.shard_index, merged.digest, merged.state.parameters, merged.inputs)
            payloads = await operations.compute_in_thread(
                task, partial(self._exchange.create_responses, *arguments)
            )
            sizes = replace(merged.sizes, delta=get_max_size(payloads.views))
            if not self._stage.graph.grid.is_two_level:
                sizes = replace(sizes, contribution=get_max_size(merged.inputs))
            merged.inputs.clear()
            is_own = (
                operations.sections.has_one_shard and task.shard_index == self._first_shard_index
            )
            kept_index = task.shard_index if is_own else None
            if is_own:  # Any earlier, the listing could share the CPU with the merge.
                self._scope.start(self._list_keys_early(RowKey(self._index + 2, task.shard_index)))
            await operations.write_output(task, payloads, merged.coverage, sizes, kept_index)

    def _list_update_inputs(self) -> list[Task]:
        """The responses to any one shard name all slices."""
        node = self._response_node
        return [Task(self._index, node.input_step, index) for index in node.input_shards]

    async def _wait_for_update(
        self, tasks: list[Task], read: Callable[[Task], Awaitable[Task | None]]
    ) -> None:
        section_index = self._response_node.input_section_index
        await self._operations.sections.read_all("read deltas", tasks, section_index, read)

    async def _read_update(self, task: Task) -> Deltas | None:
        section_index = self._response_node.input_section_index
        if (section := await self._operations.sections.read_section(task, section_index)) is None:
            return None
        self._worker.prefetched_responses[task, self._first_shard_index] = section.payload
        return Deltas(section.header, list(list_slice_digests([section.payload])), [])

    @property
    def _response_node(self) -> Node:
        return self._exchange.graph.get_response_node(UPDATE_PATH, self._first_shard_index)

    @cached_property
    def _first_shard_index(self) -> int:
        return self._worker.get_shards(self._worker.claim_manager.own_index)[0]


class WorkingSetEvaluationRound(WorkingSetRound, EvaluationRound):
    """Each shard adds the summary of its slice, from which the commit computes the digest."""

    async def _serve_shard(self, run_task: TaskRunner) -> None:
        await self._exchange.run_pull(run_task, self._list_evaluated_keys)
        await super()._serve_shard(run_task)

    async def _list_evaluated_keys(self, task: Task) -> Sequence[Buffer]:
        async def iterate_batches() -> AsyncIterator[RowBatch]:
            arguments = (self._worker, self._stage, task.shard_index, self._history)
            async for rows in iterate_set_aside(*arguments):
                for batch in rows.list_batches():
                    yield batch

        return await self._list_keys(task, first_rows=iterate_batches())

    async def _add_summary(self, task: Task, evaluation: Buffer) -> Buffer:
        index = task.shard_index
        async with borrow_state(self._worker, index, self._index - 1) as state:
            assert state is not None
            summarize = partial(self._exchange.model.summarize_slice, index, state.parameters)
            summary = await self._operations.compute_in_thread(task, summarize)
            return join_parts([evaluation, summary])

    def _remove_summary(self, payload: Buffer) -> Buffer:
        return split_parts(payload)[0]

    async def _compute_digest(
        self, task: Task, payloads: list[Buffer], intercept: InterceptFit | None
    ) -> str:
        return await self._operations.compute_in_thread(
            task, lambda: self._exchange.model.compute_digest(list_messages(payloads), intercept)
        )
