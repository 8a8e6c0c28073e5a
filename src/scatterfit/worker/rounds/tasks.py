"""The operations from which tasks are built. A task reads stored objects and creates one."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import Any, TypeVar

from scatterfit.core.advances import observe_advances
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.core.dropped_rows import DroppedRowCounter
from scatterfit.core.model import Replica
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.coverage import check_complete, create_coverage, sum_coverage
from scatterfit.protocol.garbage import collect_garbage, is_intermediate
from scatterfit.protocol.manifest import Commit, Manifest
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.sections import (
    Coverage,
    Header,
    Payloads,
    PayloadSizes,
    Section,
    create_section,
    encode_object,
)
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.working_set_graphs import PULL_PATH
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundCorrupted
from scatterfit.worker.liveness.speed import RoundWork, Work
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.section_reader import SectionReader
from scatterfit.worker.rounds.waiting import Waiter

Item = TypeVar("Item")
Result = TypeVar("Result")
RowFunction = Callable[[Iterable[RowBatch | Item]], Result]
Inputs = tuple[list[Header], list[Buffer]]


@contextmanager
def translate_corruption() -> Iterator[None]:
    """Mark a check of uncommitted objects, whose failure a new generation repairs."""
    try:
        yield
    except CorruptObjectError as error:
        raise RoundCorrupted(str(error)) from None


def get_max_size(buffers: Sequence[Buffer]) -> int:
    return max(memoryview(buffer).nbytes for buffer in buffers)


class TaskOperations:
    """Reads, computes and writes for the tasks of `outputs`, and records each in the timeline."""

    def __init__(
        self, worker: WorkerContext, outputs: RoundOutputs, waiter: Waiter, scope: TaskScope
    ) -> None:
        self._worker = worker
        self._outputs = outputs
        self._waiter = waiter
        self.work = RoundWork(rows=Work(), merges=Work())
        self.sections = SectionReader(worker, outputs, waiter, scope)

    async def scan_rows(
        self,
        task: Task,
        get_function: Callable[[], Awaitable[RowFunction[Item, Result]]],
        first_items: AsyncIterator[Item] | None = None,
        previewed_key: RowKey | None = None,
    ) -> tuple[Result, DroppedRowCounter]:
        """Return a function of the shard's rows, after `first_items`.

        `get_function` is awaited under the row lock. `previewed_key` selects rows that a later task
        consumes again, instead of the rows of `task`.
        """
        dropped = DroppedRowCounter()
        worker = self._worker
        key = previewed_key or RowKey(task.round_index, task.shard_index)
        prefetcher = worker.prefetcher
        read_batches = prefetcher.preview_batches if previewed_key else prefetcher.iterate_batches

        async def iterate_items() -> AsyncIterator[RowBatch | Item]:
            if first_items is not None:
                async for item in first_items:
                    worker.progress.record_rows(task)
                    yield item
            async for batch in read_batches(key):
                worker.progress.record_rows(task)
                start_time = get_monotonic_time()
                yield batch
                if previewed_key is None:
                    self.work.rows.seconds += get_monotonic_time() - start_time
                    self.work.rows.size += batch.size

        def compute_result(
            function: RowFunction[Item, Result], items: Iterable[RowBatch | Item]
        ) -> Result:
            with observe_advances(worker.progress.record_advance):
                return function(dropped.observe_batches(items))

        activity = "list keys" if previewed_key else f"compute {task.step}"
        with worker.progress.mark_busy():
            async with worker.row_lock:
                function = partial(compute_result, await get_function())
                try:
                    with self.record_work(activity), worker.utilization.mark_active():
                        result = await worker.runtime.run_on_rows(function, iterate_items())
                finally:
                    prefetcher.release(key, is_preview=previewed_key is not None)
        return result, dropped

    async def read_inputs(
        self, task: Task, check_size: Callable[[int], None] = lambda size: None
    ) -> Inputs:
        """Wait for the sections that `task` reads, and return them in summation order.

        `check_size` is called with the bytes so far, after each section.
        """
        size = 0
        graph = self._outputs.graph
        section_index = graph.get_node(task).input_section_index

        async def read_section(source: Task) -> Section | None:
            nonlocal size
            if section := await self.sections.read_section(source, section_index):
                size += section.header.payload_size
                check_size(size)
            return section

        activity = f"read for {task.step}"
        with self._worker.timeline.record_span(task.round_index, activity), translate_corruption():
            inputs = graph.list_inputs(task)
            sections = await self.sections.read_all(activity, inputs, section_index, read_section)
        return [section.header for section in sections], [section.payload for section in sections]

    def sum_complete_coverage(self, headers: list[Header]) -> Coverage:
        """Return the sum of the coverages in `headers`, which must count each shard once."""
        with translate_corruption():
            return check_complete(sum_coverage(headers), len(self._outputs.graph.shards))

    async def compute_in_thread(self, task: Task, function: Callable[[], Result]) -> Result:
        # With one shard, the whole fleet waits for this step, and the rows are for later rounds.
        pause = self._worker.prefetcher.pause_reads if self.sections.has_one_shard else nullcontext
        with self.record_work(f"compute {task.step}"), pause():
            return await self._worker.runtime.run_blocking(function)

    async def compute_on_replica(self, task: Task, function: Callable[[Replica], Result]) -> Result:
        """Return `function` of the parent version."""
        with self._worker.progress.mark_busy():
            async with self._worker.row_lock:
                replica = await self._worker.replica.get_replica(task.round_index - 1)
                return await self.compute_in_thread(task, lambda: function(replica))

    async def write_shard_output(
        self,
        task: Task,
        sections: Sequence[Buffer],
        statistics: Statistics,
        response_size: int = 0,
    ) -> None:
        """Create an output that covers only the shard of `task`."""
        payloads = Payloads(sections)
        coverage = create_coverage(task.shard_index, payloads.digest, statistics)
        sizes = PayloadSizes(get_max_size(sections), response=response_size)
        # With several shards, its owner verifies each stored section, which a version may need.
        kept_index = 0 if len(self._outputs.graph.shards) == 1 else None
        await self.write_output(task, payloads, coverage, sizes, kept_index)

    async def write_output(
        self,
        task: Task,
        payloads: Payloads,
        coverage: Coverage,
        sizes: PayloadSizes,
        kept_index: int | None = None,
    ) -> bool:
        """Create the output. After False, the key may hold the result of another attempt.

        The section `kept_index` stays in memory, so that this worker need not download it.
        """
        outputs = self._outputs
        await self._worker.wait_for_confirmation()
        with self.record_work(f"write {task.step}"), self._worker.progress.mark_uploading():
            identity = outputs.get_identity(task)
            slot_sizes = outputs.get_slot_sizes(task)
            data = encode_object(identity, coverage, sizes, payloads, slot_sizes)
            async with self.sections.read_peer_outputs(task):
                is_stored = await self._worker.run.client.create(outputs.get_location(task), data)
        if is_stored and kept_index is not None:
            section = create_section(identity, coverage, sizes, payloads, kept_index)
            self.sections.add_section(section)
        self._worker.progress.was_last_output_first = is_stored
        self._waiter.present.add(task)
        self._record_storage(task, is_stored * sum(map(len, data)))
        return is_stored

    def _record_storage(self, task: Task, size: int) -> None:
        ledger = self._worker.storage_ledger
        ledger.record_commit(task.round_index - 1)
        is_transient = task.step is Step.ANSWER and self._outputs.stage.has_transient_answers
        if is_transient or task.step in (*PULL_PATH, Step.BUNDLE):
            ledger.add_swept_object(size)
        elif is_intermediate(self._outputs.stage, task):
            ledger.add_collected_output(task.round_index, size)

    def create_manifest(self, skipped_row_count: int, **fields: Any) -> Manifest:
        """Return the round's manifest, with the `Manifest` fields of its kind.

        Raises `InvalidInputError` instead if `skipped_row_count` exceeds the job's limit.
        """
        worker = self._worker
        check_skipped_row_count(skipped_row_count, worker.run.spec.job.data)
        return Manifest(
            run_id=worker.run.spec.run_id,
            round_index=self._outputs.round_index,
            parent_digest=self._outputs.parent_digest,
            commit_time=worker.runtime.get_wall_time(),
            generation=self._outputs.generation,
            **fields,
        )

    async def write_manifest(self, manifest: Manifest) -> Commit:
        """Commit the round unless it is committed, and return the commit that counts."""
        worker = self._worker
        with self.record_work("write manifest"), worker.progress.mark_uploading():
            # Seeing the manifest interrupts the round, which must not cancel the backup.
            commit = await asyncio.shield(worker.scope.start(worker.run.commit(manifest)))
        worker.scope.start(collect_garbage(worker.run, commit))
        return commit

    @contextmanager
    def record_work(self, activity: str) -> Iterator[None]:
        worker = self._worker
        round_index = self._outputs.round_index
        with worker.progress.mark_busy(), worker.timeline.record_span(round_index, activity):
            yield
