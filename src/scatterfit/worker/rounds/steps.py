"""The tasks of a round. Each reads stored objects and creates exactly one."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.model import ProbabilisticModel, Replica, SliceState, Statistics
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.skipped_rows import SkippedRowCounter
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.coverage import (
    check_complete,
    create_coverage,
    get_common_coverage,
    get_max_payload_sizes,
    sum_coverage,
)
from scatterfit.protocol.garbage import collect_garbage
from scatterfit.protocol.manifest import Commit, Evaluation, Manifest
from scatterfit.protocol.outputs import (
    RoundOutputs,
    join_digests,
    predict_payload_sizes,
    split_digests,
)
from scatterfit.protocol.sections import (
    Coverage,
    Header,
    Payloads,
    PayloadSizes,
    Section,
    encode_object,
)
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import open_version
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundCorrupted
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.waiting import Waiter

Result = TypeVar("Result")


@contextmanager
def translate_corruption() -> Iterator[None]:
    """Mark a check of uncommitted objects, whose failure a new generation repairs."""
    try:
        yield
    except CorruptObjectError as error:
        raise RoundCorrupted(str(error)) from None


class Steps:
    """Runs tasks in one generation of the round after `parent`."""

    def __init__(
        self, worker: WorkerContext, parent: Commit | None, outputs: RoundOutputs, waiter: Waiter
    ) -> None:
        self._worker = worker
        self._outputs = outputs
        self._waiter = waiter
        self._topology = worker.run.topology
        self._parent = parent and parent.manifest
        self._history = parent.manifest.history if parent else ()

    async def run_task(self, task: Task) -> None:
        steps: dict[Step, Callable[[Task], Awaitable[None]]] = {
            Step.STAGING: self._stage_input,
            Step.CONTRIBUTION: self._compute_contribution,
            Step.PARTIAL_SUM: self._sum_contributions,
            Step.SLICE: self._merge_slice,
            Step.BUNDLE: self._bundle_deltas,
            Step.EVALUATION: self._evaluate_holdout,
            Step.MANIFEST: self._commit_round,
        }
        self._worker.progress.has_started_task = True
        await steps[task.step](task)
        self._worker.progress.finished_task_count += 1

    async def _stage_input(self, task: Task) -> None:
        def record_checkpoint() -> None:
            self._worker.progress.finished_task_count += 1
            self._worker.progress.reset_idle_time()

        async with self._worker.row_lock:
            with self._record_work(task, "stage"):
                description = await self._worker.source.stage_shard(
                    task.shard_index, record_checkpoint
                )
        await self._write_shard_output(task, [description], Statistics())

    async def _compute_contribution(self, task: Task) -> None:
        contribution, skipped = await self._consume_rows(
            task, lambda replica, rows: replica.train_shard(rows, task.shard_index, self._history)
        )
        statistics = skipped.add_count(contribution.statistics)
        await self._write_shard_output(task, contribution.sections, statistics)

    async def _sum_contributions(self, task: Task) -> None:
        headers, sections = await self._read_inputs(task)
        with translate_corruption():
            coverage = sum_coverage(headers)
        column = self._topology.get_input_section_index(task)
        sums = await self._compute(task, lambda: self._worker.model.sum_sections(column, sections))
        sizes = replace(get_max_payload_sizes(headers), partial_sum=_get_max_size(sums))
        await self._write_output(task, Payloads(sums), coverage, sizes)

    async def _merge_slice(self, task: Task) -> None:
        """The next merge overwrites the cached state, so it is cached only once its key exists.

        Until then, an abandoned attempt of the upload could still store those buffers.
        """
        worker = self._worker
        index = task.shard_index
        state, payloads, coverage, sizes = await self._compute_slice(task)
        await self._write_output(task, payloads, coverage, sizes)
        if index in worker.get_shards(worker.claim_manager.own_index)[: worker.budget.cached_count]:
            worker.slice_states[index] = payloads.digest, state

    async def _compute_slice(
        self, task: Task
    ) -> tuple[SliceState, Payloads, Coverage, PayloadSizes]:
        """Returning releases the sections before the upload."""
        worker = self._worker
        index = task.shard_index
        async with TaskScope() as scope:
            parent_read = scope.start(self._take_parent_state(index))
            headers, sections = await self._read_inputs(task)
            parent = await parent_read
        with translate_corruption():
            coverage = check_complete(sum_coverage(headers), worker.run.spec.shard_count)
        history = (*self._history, coverage.statistics)
        state, delta = await self._compute(
            task, lambda: worker.model.merge_slice(index, parent, sections, history)
        )
        payloads = Payloads([delta, state.parameters, state.optimizer_state])
        sizes = replace(
            get_max_payload_sizes(headers),
            delta=len(payloads.views[0]),
            parameters=len(payloads.views[1]),
        )
        return state, payloads, coverage, sizes

    async def _bundle_deltas(self, task: Task) -> None:
        headers, deltas = await self._read_inputs(task)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        payloads = Payloads([join_digests([header.object_digest for header in headers]), *deltas])
        await self._write_output(task, payloads, coverage, get_max_payload_sizes(headers))

    async def _evaluate_holdout(self, task: Task) -> None:
        def evaluate_shard(replica: Replica, rows: Iterable[RowBatch]) -> bytes:
            digest = replica.compute_digest() if task.shard_index == 0 else ""
            return msgspec.msgpack.encode((digest, replica.evaluate_shard(rows)))

        evaluation, skipped = await self._consume_rows(task, evaluate_shard)
        await self._write_shard_output(task, [evaluation], skipped.add_count(Statistics()))

    async def _commit_round(self, task: Task) -> None:
        worker = self._worker
        headers, payloads = await self._read_inputs(task)
        step = self._topology.get_first_step(task.round_index)
        with translate_corruption():
            combine = get_common_coverage if step is Step.CONTRIBUTION else sum_coverage
            coverage = check_complete(combine(headers), worker.run.spec.shard_count)
        fields: dict[str, Any]
        skipped_row_count = coverage.statistics.skipped_row_count
        if step is Step.STAGING:
            fields = {"staged": tuple(map(bytes, payloads))}
        elif step is Step.CONTRIBUTION:
            fields = self._describe_version(headers, payloads, coverage)
            if not self._topology.grid.is_two_level:
                self._keep_deltas(task, headers, payloads)
            job = worker.run.spec.job
            totals = sum_first_epoch(fields["history"], job.training)
            skipped_row_count = totals.skipped_row_count
            check_trained_labels(job.model, job.training, fields["history"])
        else:
            evaluation = await self._compute(task, lambda: self._combine_evaluations(payloads))
            evaluation = replace(evaluation, skipped_row_count=skipped_row_count)
            fields = {"history": self._history, "evaluation": evaluation}
        check_skipped_row_count(skipped_row_count, worker.run.spec.job.data)
        manifest = Manifest(
            run_id=worker.run.spec.run_id,
            round_index=task.round_index,
            parent_digest=self._outputs.parent_digest,
            commit_time=worker.runtime.get_wall_time(),
            generation=self._outputs.generation,
            **fields,
        )
        with self._record_work(task, "write manifest"):
            # Seeing the manifest interrupts the round, which must not cancel the backup.
            commit = await asyncio.shield(worker.scope.start(worker.run.commit(manifest)))
        worker.scope.start(collect_garbage(worker.run, commit))

    def _keep_deltas(self, task: Task, headers: list[Header], deltas: list[Buffer]) -> None:
        """With one level, the inputs of the commit are the deltas that the replica needs next."""
        sources = self._topology.list_inputs(task)
        for source, header, delta in zip(sources, headers, deltas, strict=True):
            self._worker.replica.prefetched_deltas[source] = [Section(header, delta)]

    def _describe_version(
        self, headers: list[Header], payloads: list[Buffer], coverage: Coverage
    ) -> dict[str, Any]:
        update_digests = slice_digests = tuple(header.object_digest for header in headers)
        if self._topology.grid.is_two_level:
            slice_digests = tuple(digest for part in payloads for digest in split_digests(part))
        return {
            "slice_digests": slice_digests,
            "update_digests": update_digests,
            "contribution_hash": coverage.contribution_hash,
            "history": (*self._history, coverage.statistics),
            "payload_sizes": predict_payload_sizes(
                get_max_payload_sizes(headers), self._worker.run.spec, self._outputs.round_index
            ),
        }

    def _combine_evaluations(self, payloads: list[Buffer]) -> Evaluation:
        pairs = [msgspec.msgpack.decode(payload, type=tuple[str, bytes]) for payload in payloads]
        model = self._worker.model
        sums = [sums for _, sums in pairs]
        bins = model.compute_reliability(sums) if isinstance(model, ProbabilisticModel) else ()
        return Evaluation(pairs[0][0], model.compute_metrics(sums), bins)

    async def _take_parent_state(self, slice_index: int) -> SliceState | None:
        """Remove the state from the cache, which must never hold a half-merged one."""
        if self._parent is None or self._parent.round_index == 0:
            return None
        digest, state = self._worker.slice_states.pop(slice_index, (None, None))
        if digest == self._parent.slice_digests[slice_index]:
            return state
        del state  # The download needs its memory.
        version = await open_version(self._worker.run, self._parent.round_index)
        return await version.read_state(slice_index)

    async def _consume_rows(
        self, task: Task, function: Callable[[Replica, Iterable[RowBatch]], Result]
    ) -> tuple[Result, SkippedRowCounter]:
        """Return `function` of the parent version and the shard's rows."""
        skipped = SkippedRowCounter()
        worker = self._worker
        key = RowKey(task.round_index, task.shard_index)

        def count_batches(batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
            for batch in skipped.observe_batches(batches):
                worker.progress.reset_idle_time()
                yield batch

        with worker.progress.mark_busy():
            async with worker.row_lock:
                replica = await worker.replica.get_replica(task.round_index - 1)
                try:
                    with self._record_work(task, f"compute {task.step}"):
                        result = await worker.runtime.run_on_rows(
                            lambda batches: function(replica, count_batches(batches)),
                            worker.prefetcher.iterate_batches(key),
                        )
                finally:
                    worker.prefetcher.release(key)
        return result, skipped

    async def _read_inputs(self, task: Task) -> tuple[list[Header], list[Buffer]]:
        section_index = self._topology.get_input_section_index(task)

        async def read_section(source: Task) -> Section | None:
            return await self._outputs.read_section(source, section_index)

        activity = f"read for {task.step}"
        with self._worker.timeline.record_span(task.round_index, activity), translate_corruption():
            inputs = self._topology.list_inputs(task)
            sections = await self._waiter.read_all(activity, inputs, read_section)
        return [section.header for section in sections], [section.payload for section in sections]

    async def _compute(self, task: Task, function: Callable[[], Result]) -> Result:
        with self._record_work(task, f"compute {task.step}"):
            return await self._worker.runtime.run_blocking(function)

    async def _write_shard_output(
        self, task: Task, sections: Sequence[Buffer], statistics: Statistics
    ) -> None:
        payloads = Payloads(sections)
        coverage = create_coverage(task.shard_index, payloads.digest, statistics)
        await self._write_output(task, payloads, coverage, PayloadSizes(_get_max_size(sections)))

    async def _write_output(
        self, task: Task, payloads: Payloads, coverage: Coverage, sizes: PayloadSizes
    ) -> None:
        """Create the output. If another attempt was first, this result is simply not used."""
        outputs = self._outputs
        with self._record_work(task, f"write {task.step}"):
            identity = outputs.get_identity(task)
            slot_sizes = outputs.get_slot_sizes(task)
            data = encode_object(identity, coverage, sizes, payloads, slot_sizes)
            await self._worker.run.client.create(outputs.get_location(task), data)
        self._waiter.present.add(task)

    @contextmanager
    def _record_work(self, task: Task, activity: str) -> Iterator[None]:
        worker = self._worker
        with worker.progress.mark_busy(), worker.timeline.record_span(task.round_index, activity):
            yield


def _get_max_size(buffers: Sequence[Buffer]) -> int:
    return max(memoryview(buffer).nbytes for buffer in buffers)
