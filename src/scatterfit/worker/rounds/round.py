"""One round, as one worker sees it."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.budget import STEP_CONCURRENCY
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundInterrupted, WorkerExit
from scatterfit.worker.liveness.takeover import MERGE_PHASE, ROW_PHASE, TakeoverMonitor
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.steps import Steps, translate_corruption
from scatterfit.worker.rounds.waiting import Waiter, is_polling_eager

PREFETCHED_ROUND_COUNT = 3
ROUND = "round"


class Round:
    """The open round in the current generation."""

    def __init__(self, worker: WorkerContext) -> None:
        self.outputs = RoundOutputs(
            worker.run, worker.run.latest, worker.supervisor.control.generation
        )
        self._worker = worker
        self._topology = worker.run.topology
        self._index = self.outputs.round_index
        self._first_step = self._topology.get_first_step(self._index)
        control = worker.supervisor.control
        is_eager = is_polling_eager(self._topology.grid, control.launched_count)
        self._waiter = Waiter(
            worker.durations,
            worker.progress,
            worker.runtime.random,
            is_eager,
            lambda task: worker.get_worker_index(task.shard_index) in worker.claim_manager.held,
        )
        self._steps = Steps(worker, worker.run.latest, self.outputs, self._waiter)
        self._scope = TaskScope()
        is_relaunched = control.launch_epoch > 0 and control.launch_round_index == self._index
        self._is_repeat = is_relaunched or not worker.claim_manager.has_joined
        """Whether another invocation may be doing the same tasks, or have done them."""
        self._is_reading_update = False
        self._served_indices: set[int] = set()
        self._unfinished_rows: list[int] = []
        self._semaphores: dict[Step, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(STEP_CONCURRENCY)
        )
        self._semaphores[Step.SLICE] = asyncio.Semaphore(worker.budget.merge_count)
        self._start_time = self._row_phase_end_time = get_monotonic_time()

    async def run_until_commit(self) -> None:
        """Return when the round is committed, or raise `RoundInterrupted` if others are ahead."""
        monitor = TakeoverMonitor(self._worker, self.outputs, self._waiter, self._check_for_changes)
        async with self._scope as scope:
            scope.start(monitor.watch_waits())
            scope.start(self._watch_for_changes())
            try:
                await scope.wait_for(scope.start(self._run_phases()))
            finally:
                self._worker.claim_manager.on_takeover = None

    async def _run_phases(self) -> None:
        worker = self._worker
        claim_manager = self._worker.claim_manager
        if not claim_manager.has_joined:
            self._plan_prefetch()
            await self._join_when_ready()
        self._add_rows(claim_manager.held)
        claim_manager.on_takeover = self._adopt
        # Compute phase and merge phase: contribution, partial sum, slice, bundle, manifest.
        for index in claim_manager.held:
            if index != claim_manager.own_index:
                self._scope.start(self._serve_adopted_index(index))
        if claim_manager.own_index in claim_manager.held:
            await self._serve_index(claim_manager.own_index, self._is_repeat)
        if self._first_step is Step.EVALUATION and self._can_exit_early():
            raise WorkerExit("the run is complete")
        # Update phase. The next round verifies the deltas against the manifest and applies them.
        self._is_reading_update = True
        await gather([self._read_update(), claim_manager.refresh(), worker.supervisor.refresh()])
        end_time = get_monotonic_time()
        if self._first_step is Step.CONTRIBUTION:
            worker.durations.add_sample(MERGE_PHASE, end_time - self._row_phase_end_time)
            worker.durations.add_sample(ROUND, end_time - self._start_time)

    async def _join_when_ready(self) -> None:
        if self._index > 0:
            with self._worker.progress.mark_busy():
                await self._worker.replica.get_replica(self._index - 1)
        await self._check_for_changes()
        await self._worker.claim_manager.join(is_ready=True)

    async def _serve_adopted_index(self, worker_index: int) -> None:
        """Serve an index from an earlier takeover, unless its replacement has just claimed it."""
        if await self._worker.claim_manager.refresh_index(worker_index):
            await self._serve_index(worker_index, is_repeat=True)
        else:
            self._drop_rows(self._worker.get_shards(worker_index))

    async def _serve_index(self, worker_index: int, is_repeat: bool) -> None:
        self._served_indices.add(worker_index)
        shards = self._worker.get_shards(worker_index)
        await gather(self._serve_shard(shard, is_repeat) for shard in shards)

    async def _serve_shard(self, shard_index: int, is_repeat: bool) -> None:
        for task in self._topology.list_tasks(self._index, shard_index):
            async with self._semaphores[task.step]:
                if not (is_repeat and await self._check_exists(task)):
                    await self._steps.run_task(task)
            if task.step is self._first_step:
                self._drop_rows([shard_index])
                if not is_repeat:
                    self._row_phase_end_time = get_monotonic_time()
                    self._record_row_phase()

    def _record_row_phase(self) -> None:
        own_shards = self._worker.get_shards(self._worker.claim_manager.own_index)
        is_finished = not any(shard in own_shards for shard in self._unfinished_rows)
        if is_finished and self._first_step is Step.CONTRIBUTION:
            self._worker.durations.add_sample(ROW_PHASE, get_monotonic_time() - self._start_time)

    def _add_rows(self, worker_indices: Iterable[int]) -> None:
        self._unfinished_rows += (s for i in worker_indices for s in self._worker.get_shards(i))
        self._plan_prefetch()

    def _drop_rows(self, shards: Sequence[int]) -> None:
        self._unfinished_rows = [shard for shard in self._unfinished_rows if shard not in shards]
        self._plan_prefetch()

    async def _read_update(self) -> None:
        worker = self._worker
        waiter = self._waiter
        tasks = self._topology.list_update_inputs(self._index)
        has_deltas = all(task in worker.replica.prefetched_deltas for task in tasks)
        if self._first_step is Step.CONTRIBUTION and not has_deltas:
            with worker.timeline.record_span(self._index, "read deltas"), translate_corruption():
                await waiter.read_all("read deltas", tasks, self._prefetch_deltas)
        with worker.timeline.record_span(self._index, "read manifest"):
            await waiter.read_all(
                f"read manifest after {self._first_step}",
                [self._topology.get_commit_task(self._index)],
                lambda task: worker.run.read_commit(task.round_index, is_poll=True),
            )

    async def _prefetch_deltas(self, task: Task) -> Task | None:
        if (sections := await self.outputs.read_deltas(task)) is None:
            # `prune` deletes the bundles of a committed round. The replica then reads the slices.
            return task if self._worker.run.get_open_round_index() > self._index else None
        self._worker.replica.prefetched_deltas[task] = sections
        return task

    def _adopt(self, worker_index: int) -> None:
        if worker_index not in self._served_indices:
            self._add_rows([worker_index])
            self._scope.start(self._serve_index(worker_index, is_repeat=True))

    def _can_exit_early(self) -> bool:
        """The core workers stay to take over whatever the evaluation still lacks."""
        worker = self._worker
        has_adopted_index = any(
            index != worker.claim_manager.own_index for index in worker.claim_manager.held
        )
        return not (worker.supervisor.is_core_worker or has_adopted_index)

    def _plan_prefetch(self) -> None:
        worker = self._worker
        claim_manager = self._worker.claim_manager
        if self._index == 0:
            return
        indices = (
            claim_manager.list_current_indices()
            if claim_manager.has_joined
            else [claim_manager.own_index]
        )
        last_round = min(self._index + PREFETCHED_ROUND_COUNT, self._topology.result_round_index)
        plan = [RowKey(self._index, shard) for shard in self._unfinished_rows]
        plan += (
            RowKey(round_index, shard)
            for round_index in range(self._index + 1, last_round + 1)
            for index in indices
            if index == claim_manager.own_index or round_index == self._index + 1
            for shard in worker.get_shards(index)
        )
        worker.prefetcher.set_plan(plan)

    async def _check_exists(self, task: Task) -> bool:
        return await self._worker.run.client.head(self.outputs.get_location(task)) is not None

    async def _watch_for_changes(self) -> None:
        """Poll for changes only while the round takes longer than usual."""
        typical_seconds = self._worker.durations.get_latest(ROUND, default=1.0)
        await asyncio.sleep(0.5 if self._is_repeat else min(1.3 * typical_seconds + 0.3, 6.0))
        while True:
            await self._check_for_changes()
            waited_seconds = get_monotonic_time() - self._start_time
            await asyncio.sleep(min(0.3 + 0.5 * math.sqrt(waited_seconds), 5.0))

    async def _check_for_changes(self) -> None:
        """Raise if this worker's tasks in this round and generation have become pointless."""
        worker = self._worker
        await gather(
            [worker.supervisor.refresh(), worker.claim_manager.refresh(), self._find_commits()]
        )
        # The commit of this round leaves the deltas that are being read as useful as before.
        is_behind = worker.run.get_open_round_index() > self._index + self._is_reading_update
        if is_behind or worker.supervisor.control.generation > self.outputs.generation:
            raise RoundInterrupted

    async def _find_commits(self) -> None:
        await self._worker.run.find_latest_commit()
