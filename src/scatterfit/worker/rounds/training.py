"""The round that computes version N from version N - 1."""

from collections.abc import Iterable

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.model import Contribution, Replica, SliceState
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.protocol.coverage import (
    check_complete,
    get_common_coverage,
    get_max_payload_sizes,
    sum_coverage,
)
from scatterfit.protocol.outputs import join_digests, predict_payload_sizes, split_digests
from scatterfit.protocol.sections import Coverage, Header, Payloads, PayloadSizes, Section
from scatterfit.protocol.set_aside import write_set_aside
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import open_version
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.set_aside import create_splitter
from scatterfit.worker.rounds.tasks import get_max_size, translate_corruption
from scatterfit.worker.timing import MERGE_PHASE, ROUND


class TrainingRound(Round):
    """Its manifest names the slices of the version, which combine one contribution per shard."""

    async def run_steps(self) -> None:
        """Run one round of scatter-reduce. Each task waits until its inputs are in the store."""
        await self._claim_own_index(needs_replica=True)

        async def serve_shard(run_task: TaskRunner) -> None:
            # Compute phase: train the parent version on the shard's rows.
            await run_task(Step.CONTRIBUTION, self._compute_contribution)
            # Merge phase: each shard owns one slice of the parameters. Only a two-level grid has
            # partial sums and bundles, which reduce the number of requests.
            await run_task(Step.PARTIAL_SUM, self._sum_contributions)
            await run_task(Step.SLICE, self._merge_slice)
            await run_task(Step.BUNDLE, self._bundle_deltas)
            # Commit: the version exists once shard 0's task has written the manifest.
            await run_task(Step.MANIFEST, self._commit_version)

        await self._scheduler.serve_shards(serve_shard)
        # Update phase: the next round verifies the deltas against the manifest and applies them.
        await self._wait_for_commit(self._read_deltas_and_manifest())
        self._record_durations()

    async def _compute_contribution(self, task: Task) -> None:
        run = self._worker.run
        shard_index = task.shard_index

        def train_shard(replica: Replica, rows: Iterable[RowBatch]) -> tuple[Contribution, bytes]:
            if run.spec.set_aside is None:
                return replica.train_shard(rows, shard_index, self._history), b""
            splitter = create_splitter(run.spec, shard_index, self._history)
            result = replica.train_shard(splitter.split_batches(rows), shard_index, self._history)
            return result, splitter.encode_rows() if splitter.is_first_epoch else b""

        (contribution, set_aside), dropped = await self._operations.consume_rows(task, train_shard)
        statistics = dropped.add_counts(contribution.statistics)
        writes = [self._operations.write_shard_output(task, contribution.sections, statistics)]
        if set_aside:
            self._worker.last_set_aside = {RowKey(self._index, shard_index): set_aside}
            writes.insert(0, write_set_aside(run, self._index, shard_index, set_aside))
        await gather(writes)

    async def _sum_contributions(self, task: Task) -> None:
        headers, sections = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = sum_coverage(headers)
        column = self._topology.get_input_section_index(task)
        sums = await self._operations.compute_in_thread(
            task, lambda: self._worker.model.sum_sections(column, sections)
        )
        sizes = replace(get_max_payload_sizes(headers), partial_sum=get_max_size(sums))
        await self._operations.write_output(task, Payloads(sums), coverage, sizes)

    async def _merge_slice(self, task: Task) -> None:
        """The next merge overwrites the cached state, so it is cached only once its key exists.

        Until then, an abandoned attempt of the upload could still store those buffers.
        """
        worker = self._worker
        index = task.shard_index
        state, payloads, coverage, sizes = await self._compute_slice(task)
        await self._operations.write_output(task, payloads, coverage, sizes)
        if index in worker.get_shards(worker.claim_manager.own_index)[: worker.budget.cached_count]:
            worker.slice_states[index] = payloads.digest, state

    async def _compute_slice(
        self, task: Task
    ) -> tuple[SliceState, Payloads, Coverage, PayloadSizes]:
        """Returning releases the sections before the upload."""
        index = task.shard_index
        async with TaskScope() as scope:
            parent_read = scope.start(self._take_parent_state(index))
            headers, sections = await self._operations.read_inputs(task)
            parent = await parent_read
        coverage = self._operations.sum_complete_coverage(headers)
        history = (*self._history, coverage.statistics)
        state, delta = await self._operations.compute_in_thread(
            task, lambda: self._worker.model.merge_slice(index, parent, sections, history)
        )
        payloads = Payloads([delta, state.parameters, state.optimizer_state])
        sizes = replace(
            get_max_payload_sizes(headers),
            delta=len(payloads.views[0]),
            parameters=len(payloads.views[1]),
        )
        return state, payloads, coverage, sizes

    async def _take_parent_state(self, slice_index: int) -> SliceState | None:
        """Remove the state from the cache, which must never hold a half-merged one."""
        parent = self._parent
        if parent is None or parent.round_index == 0:
            return None  # The model creates the slices of version 0.
        digest, state = self._worker.slice_states.pop(slice_index, (None, None))
        if digest == parent.slice_digests[slice_index]:
            return state
        del state  # The download needs its memory.
        version = await open_version(self._worker.run, parent.round_index)
        return await version.read_state(slice_index)

    async def _bundle_deltas(self, task: Task) -> None:
        headers, deltas = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        payloads = Payloads([join_digests([header.object_digest for header in headers]), *deltas])
        sizes = get_max_payload_sizes(headers)
        await self._operations.write_output(task, payloads, coverage, sizes)

    async def _commit_version(self, task: Task) -> None:
        spec = self._worker.run.spec
        headers, payloads = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = check_complete(get_common_coverage(headers), spec.shard_count)
        update_digests = tuple(header.object_digest for header in headers)
        if self._topology.grid.is_two_level:
            slice_digests = tuple(digest for part in payloads for digest in split_digests(part))
        else:
            slice_digests = update_digests
            self._keep_deltas(task, headers, payloads)
        history = (*self._history, coverage.statistics)
        check_trained_labels(spec.job.model, spec.job.training, history)
        assert self._parent is not None
        sizes = get_max_payload_sizes(headers)
        manifest_write = self._operations.write_manifest(
            sum_first_epoch(history, spec.job.training).skipped_row_count,
            slice_digests=slice_digests,
            update_digests=update_digests,
            contribution_hash=coverage.contribution_hash,
            history=history,
            payload_sizes=predict_payload_sizes(sizes, spec, self._parent),
            measured_sizes=sizes,
        )
        # The other workers read these records while they wait for the manifest. Reading them
        # afterwards would make this worker the last to start the next round.
        await gather([manifest_write, self._refresh_records()])

    def _keep_deltas(self, task: Task, headers: list[Header], deltas: list[Buffer]) -> None:
        """With one level, the inputs of the commit are the deltas that the replica needs next."""
        sources = self._topology.list_inputs(task)
        for source, header, delta in zip(sources, headers, deltas, strict=True):
            self._worker.replica.prefetched_deltas[source] = [Section(header, delta)]

    async def _read_deltas_and_manifest(self) -> None:
        worker = self._worker
        tasks = self._topology.list_update_inputs(self._index, worker.claim_manager.own_index)
        if not all(task in worker.replica.prefetched_deltas for task in tasks):
            with worker.timeline.record_span(self._index, "read deltas"), translate_corruption():
                await self._waiter.read_all("read deltas", tasks, self._prefetch_deltas)
        await self._read_manifest()

    async def _prefetch_deltas(self, task: Task) -> Task | None:
        """Return `task` if its deltas need no further poll."""
        if (sections := await self.outputs.read_deltas(task)) is None:
            # A committed round may lack a bundle: the replica then reads the slices.
            return task if self._worker.run.get_open_round_index() > self._index else None
        self._worker.replica.prefetched_deltas[task] = sections
        return task

    def _record_durations(self) -> None:
        durations = self._worker.durations
        end_time = get_monotonic_time()
        durations.add_sample(MERGE_PHASE, end_time - self._scheduler.row_phase_end_time)
        durations.add_sample(ROUND, end_time - self._start_time)
