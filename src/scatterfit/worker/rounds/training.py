"""The round that computes version N from version N - 1."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather, get_monotonic_time
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.model import Contribution, WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.statistics import Statistics
from scatterfit.protocol.coverage import (
    check_complete,
    get_common_coverage,
    get_max_payload_sizes,
    sum_coverage,
)
from scatterfit.protocol.manifest import Commit, Manifest, add_digest, create_commit
from scatterfit.protocol.outputs import (
    Deltas,
    compute_slot_reductions,
    join_digests,
    predict_payload_sizes,
    predict_response_sizes,
)
from scatterfit.protocol.sections import Payloads
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.exceptions import RoundInterrupted, WorkerExit
from scatterfit.worker.liveness.spares import count_spare_rounds
from scatterfit.worker.liveness.speed import MIN_PEER_COUNT
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.merging import merge_slice
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.set_aside import create_splitter, save_set_aside
from scatterfit.worker.rounds.tasks import get_max_size, translate_corruption
from scatterfit.worker.slices import start_restoration
from scatterfit.worker.timing import MERGE_PHASE, ROUND

COMMIT_TIMEOUT_SECONDS = (1.5, 3.0)
"""The bounds of a random timeout, so that few workers write a manifest that is late."""
CONFIRMATION_DELAY_SECONDS = 0.5
"""Unless an output waits for the manifest, its first poll leaves this time for the write."""
LATE_ROUND_FACTOR = 2.5
"""A spare waits for this many typical rounds, which covers a checkpoint."""


class TrainingRound(Round):
    """Its manifest names the slices of the version, which combine one contribution per shard."""

    async def run_steps(self) -> None:
        """Run one round of scatter-reduce. Each task waits until its inputs are in the store."""
        await self._restore_own_slices()
        if await self._follow_as_spare():
            return
        await self._claim_own_index(needs_replica=True)
        await self._scheduler.serve_shards(self._serve_shard)
        # Update phase: the deltas determine the manifest. The next round applies them and trains,
        # but stores nothing until that manifest is committed.
        await self._wait_for_commit(self._read_deltas_and_commit())
        self._record_durations()

    async def _follow_as_spare(self) -> bool:
        """Return whether a spare has left this round's tasks to its slow predecessor.

        It claims the index in the last such round, and then reads the update like any worker.
        """
        worker = self._worker
        if worker.claim_manager.has_joined:
            return False
        round_seconds = worker.durations.get_typical(ROUND, default=1.0)
        switch_index = worker.switch_planner.plan_switch(self._stage, self._index, round_seconds)
        if switch_index is None:
            return False
        shards = worker.get_shards(worker.claim_manager.own_index)
        indices = (switch_index, switch_index + 1)
        worker.prefetcher.set_plan([RowKey(index, shard) for index in indices for shard in shards])
        await self._load_parent_version()
        timeout = self._scope.start(self._cancel_late_switch(round_seconds))
        if self._index + 1 < switch_index:
            await timeout  # The commit interrupts the round first.
        self._scope.start(self._prepare_first_task())
        await self._check_for_changes()
        await worker.claim_manager.join(is_ready=True)
        worker.timeline.record_decision(f"the spare serves from round {switch_index}")
        await self._wait_for_commit(self._read_deltas_and_commit())
        return True

    async def _prepare_first_task(self) -> None:
        """Use a spare's idle time in the last round of its predecessor."""

    async def _cancel_late_switch(self, round_seconds: float) -> NoReturn:
        """Stop waiting for a predecessor that may be dead."""
        await asyncio.sleep(LATE_ROUND_FACTOR * (round_seconds + 1))
        self._worker.switch_planner.cancel_switch()
        self._worker.timeline.record_decision(f"the spare claims at once in round {self._index}")
        raise RoundInterrupted

    async def _serve_shard(self, run_task: TaskRunner) -> None:
        # Compute phase: train the parent version on the shard's rows.
        await run_task(Step.CONTRIBUTION, self._compute_contribution)
        # Merge phase: each shard owns one slice of the parameters. Only a two-level grid has
        # partial sums and bundles, which reduce the number of requests.
        await run_task(Step.PARTIAL_SUM, self._sum_contributions)
        await run_task(Step.SLICE, self._merge_slice)
        await run_task(Step.BUNDLE, self._bundle_deltas)

    async def _compute_contribution(self, task: Task) -> None:
        run = self._worker.run
        shard_index = task.shard_index

        def train_shard(
            replica: WorkingSet, rows: Iterable[RowBatch]
        ) -> tuple[Contribution, bytes]:
            if run.spec.set_aside is None:
                return replica.train_shard(rows, shard_index, self._history), b""
            splitter = create_splitter(run.spec, shard_index, self._history)
            result = replica.train_shard(splitter.split_batches(rows), shard_index, self._history)
            return result, splitter.encode_rows() if splitter.is_first_epoch else b""

        (contribution, set_aside), dropped = await self._consume_rows(task, train_shard)
        statistics = dropped.add_counts(contribution.statistics)
        writes = [self._write_contribution(task, contribution.sections, statistics)]
        if set_aside:
            key = RowKey(self._index, shard_index)
            writes.insert(0, save_set_aside(self._worker, key, set_aside))
        await gather(writes)

    async def _write_contribution(
        self, task: Task, updates: Sequence[Buffer], statistics: Statistics
    ) -> None:
        await self._operations.write_shard_output(task, updates, statistics)

    async def _sum_contributions(self, task: Task) -> None:
        headers, sections = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = sum_coverage(headers)
        column = self._stage.graph.get_node(task).input_section_index
        sums = await self._operations.compute_in_thread(
            task, lambda: self._worker.model.sum_sections(column, sections)
        )
        sizes = replace(get_max_payload_sizes(headers), partial_sum=get_max_size(sums))
        await self._operations.write_output(task, Payloads(sums), coverage, sizes)

    async def _merge_slice(self, task: Task) -> None:
        async with merge_slice(self._worker, self._operations, task):
            pass  # The stored slice is the task's output.

    async def _restore_own_slices(self) -> None:
        """A successor waits for its slices before it claims. A holder trains meanwhile."""
        worker = self._worker
        if self._stage.spec.checkpoint_interval == 1:
            return
        restoration = start_restoration(worker, self._index - 1)
        if not worker.claim_manager.has_joined:
            await asyncio.shield(restoration)

    async def _bundle_deltas(self, task: Task) -> None:
        headers, deltas = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        payloads = Payloads([join_digests([header.object_digest for header in headers]), *deltas])
        sizes = get_max_payload_sizes(headers)
        await self._operations.write_output(task, payloads, coverage, sizes)

    def _list_update_inputs(self) -> list[Task]:
        graph = self._worker.run.topology.get_training_graph(self._index)
        return graph.list_update_inputs(self._index, self._worker.claim_manager.own_index)

    async def _read_update(self, task: Task) -> Deltas | None:
        if group := await self.outputs.read_deltas(task):
            self._worker.replica.prefetched_deltas[task] = group
        return group

    async def _wait_for_update(
        self, tasks: list[Task], read: Callable[[Task], Awaitable[Task | None]]
    ) -> None:
        await self._waiter.read_all("read deltas", tasks, read)

    async def _read_deltas_and_commit(self) -> None:
        worker = self._worker
        tasks = self._list_update_inputs()
        groups: dict[Task, Deltas] = {}

        async def read_group(task: Task) -> Task | None:
            if group := await self._read_update(task):
                groups[task] = group
            # A committed round may lack a bundle or a relay: the next one then reads their inputs.
            return task if group or worker.run.get_open_round_index() > self._index else None

        with worker.timeline.record_span(self._index, "read deltas"), translate_corruption():
            await self._wait_for_update(tasks, read_group)
        await worker.wait_for_confirmation()
        if worker.run.get_open_round_index() > self._index:
            return
        commit = create_commit(add_digest(self._derive_manifest([groups[t] for t in tasks])), "")
        worker.is_confirmation_awaited.clear()
        worker.confirmation = worker.scope.start(self._commit_version(commit))
        if worker.invocation.replay is None:
            worker.run.assume_commit(commit)
        else:  # The rounds after a replay are found in the store, once its last one is committed.
            await worker.wait_for_confirmation()

    def _derive_manifest(self, groups: list[Deltas]) -> Manifest:
        spec = self._worker.run.spec
        headers = [group.header for group in groups]
        with translate_corruption():
            coverage = check_complete(get_common_coverage(headers), spec.shard_count)
        history = (*self._history, coverage.statistics)
        check_trained_labels(spec.job.model, spec.job.training, history)
        assert self._parent is not None
        sizes = get_max_payload_sizes(headers)
        predicted = predict_payload_sizes(sizes, spec, self._parent, self._stage.base_round_index)
        update_digests = tuple(header.object_digest for header in headers)
        slot_reductions: tuple[tuple[int, int], ...] = ()
        if self._stage.spec.has_working_sets:
            predicted = predict_response_sizes(predicted, sizes, spec.job.training, len(history))
            update_digests = ()  # Each shard group has read other objects.
            if not self._stage.graph.grid.is_two_level:
                slot_reductions = compute_slot_reductions(headers)
        return self._operations.create_manifest(
            sum_first_epoch(history, spec.job.training).skipped_row_count,
            slice_digests=tuple(digest for group in groups for digest in group.slice_digests),
            update_digests=update_digests,
            contribution_hash=coverage.contribution_hash,
            history=history,
            payload_sizes=predicted,
            revision=self._parent.revision,
            measured_sizes=sizes,
            slot_reductions=slot_reductions,
        )

    async def _commit_version(self, expected: Commit) -> None:
        """The holder of index 0 writes the manifest at once, and any other worker if it is late."""
        worker = self._worker
        commit = None
        if 0 not in worker.claim_manager.held:
            with suppress(TimeoutError):
                async with asyncio.timeout(worker.runtime.random.uniform(*COMMIT_TIMEOUT_SECONDS)):
                    with suppress(TimeoutError):
                        async with asyncio.timeout(CONFIRMATION_DELAY_SECONDS):
                            await worker.is_confirmation_awaited.wait()
                    commit = await self._read_manifest()
        commit = commit or await self._operations.write_manifest(expected.manifest)
        if commit.digest != expected.digest:
            raise WorkerExit(f"round {self._index} was committed with other contributions")

    def _record_durations(self) -> None:
        durations = self._worker.durations
        end_time = get_monotonic_time()
        durations.add_sample(MERGE_PHASE, end_time - self._scheduler.row_phase_end_time)
        durations.add_sample(ROUND, end_time - self._start_time)
        worker = self._worker
        has_peers = worker.supervisor.control.launched_count > MIN_PEER_COUNT
        # A worker that catches up, or serves further indices, shares its CPU with that work.
        is_usual = not (self._scheduler.is_repeat or worker.claim_manager.list_taken_over_indices())
        if has_peers and is_usual:
            remaining_count = count_spare_rounds(self._stage, self._index)
            work = self._operations.work
            worker.scope.start(worker.speed.record_round(self._index, work, remaining_count))
