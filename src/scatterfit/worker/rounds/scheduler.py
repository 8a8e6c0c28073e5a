"""Which shards a worker serves in a round, and which of their rows it prefetches."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from contextlib import nullcontext
from functools import partial
from typing import Any

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.schedule import get_round_fraction, is_pilot_round
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.stages import StageKind
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.budget import WORKING_SET_ROUND_COUNT
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.liveness.takeover import FIRST_HEARTBEAT_SECONDS
from scatterfit.worker.prefetch import PREFETCHED_ROUND_COUNT, RowKey
from scatterfit.worker.rounds.step_order import StepOrder
from scatterfit.worker.timing import ROW_PHASE, WHOLE_INPUT

TaskFunction = Callable[[Task], Awaitable[None]]
TaskRunner = Callable[[Step, TaskFunction], Awaitable[None]]
"""Runs one shard's task of a step. It skips a step for which the topology gives the shard none."""
ShardFunction = Callable[[TaskRunner], Coroutine[Any, Any, None]]


class ShardScheduler:
    """Serves the shards of the worker's own index, and of each index that it takes over."""

    def __init__(
        self, worker: WorkerContext, outputs: RoundOutputs, scope: TaskScope, step_concurrency: int
    ) -> None:
        self._worker = worker
        self._outputs = outputs
        self._scope = scope
        self._stage = outputs.stage
        self._last_prefetched_index = max(
            stage.rounds[-1]
            for stage in worker.run.topology.stages
            if stage.base_round_index == self._stage.base_round_index
        )
        """The rows of a later round depend on a result that is not committed yet."""
        self._round_index = outputs.round_index
        control = worker.supervisor.control
        is_relaunched = control.launch_epoch > 0 and control.launch_round_index == self._round_index
        has_joined_early = worker.invocation.claims_at_once and not worker.progress.has_started_task
        self.is_repeat = is_relaunched or has_joined_early or not worker.claim_manager.has_joined
        """Whether another invocation may be doing the same tasks, or have done them."""
        self._start_time = get_monotonic_time()
        self.row_phase_end_time = self._start_time
        """When the worker wrote the last contribution of its own shards."""
        self._served_indices: set[int] = set()
        self._unread_shards: list[int] = []
        self._trained_shards: set[int] = set()
        self._order = StepOrder()
        self._has_many_shards = len(worker.get_shards(0)) > step_concurrency
        self._semaphores: dict[Step, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(step_concurrency)
        )
        for step in (Step.SLICE, Step.ROWS, Step.NEXT_ROWS):
            self._semaphores[step] = asyncio.Semaphore(worker.budget.merge_count)

    async def serve_shards(self, serve_shard: ShardFunction) -> None:
        """Run `serve_shard` concurrently for each shard, and return when the worker's own are done.

        The shards of an index that is taken over run in the background until the round ends.
        """
        claim_manager = self._worker.claim_manager
        self._add_unread_shards(claim_manager.held)
        claim_manager.on_takeover = partial(self._start_new_takeover, serve_shard)
        for index in claim_manager.list_taken_over_indices():
            self._scope.start(self._serve_earlier_takeover(serve_shard, index))
        if claim_manager.own_index in claim_manager.held:
            await self._serve_index(serve_shard, claim_manager.own_index, self.is_repeat)

    def plan_prefetch(self) -> None:
        """Prefetch the unread rows of this round, and then the rows of the following rounds."""
        worker = self._worker
        claim_manager = worker.claim_manager
        round_index = self._round_index
        own_index = claim_manager.own_index
        indices = claim_manager.list_current_indices() if claim_manager.has_joined else [own_index]
        last_index = min(round_index + self._count_prefetched_rounds(), self._last_prefetched_index)
        untrained_shards = (s for s in self._unread_shards if s not in self._trained_shards)
        plan = [RowKey(round_index, shard) for shard in untrained_shards]
        # A source may be stored already, and its downloads do not fit beside an owner's records.
        if self._stage.kind is StageKind.KEYED_EXCHANGE:
            plan = []
        plan += (
            RowKey(later_round_index, shard)
            for later_round_index in range(round_index + 1, last_index + 1)
            for index in indices
            # A replacement soon claims an index that was taken over.
            if index == own_index or later_round_index == round_index + 1
            for shard in worker.get_shards(index)
        )
        worker.prefetcher.set_plan(plan)

    def record_training_end(self, shard_index: int) -> None:
        """Let the prefetch use the CPU, now that a shard's contribution is computed."""
        self._trained_shards.add(shard_index)
        self.plan_prefetch()

    def _count_prefetched_rounds(self) -> int:
        """With working sets, training needs the next round, and the barriers parse one more."""
        if not self._stage.spec.has_working_sets:
            return PREFETCHED_ROUND_COUNT
        return WORKING_SET_ROUND_COUNT if self._trained_shards else 1

    def _start_new_takeover(self, serve_shard: ShardFunction, worker_index: int) -> None:
        if worker_index not in self._served_indices:
            self._add_unread_shards([worker_index])
            self._scope.start(self._serve_index(serve_shard, worker_index, is_repeat=True))

    async def _serve_earlier_takeover(self, serve_shard: ShardFunction, worker_index: int) -> None:
        """Serve `worker_index`, unless its replacement has just claimed it."""
        if await self._worker.claim_manager.refresh_index(worker_index):
            await self._serve_index(serve_shard, worker_index, is_repeat=True)
        else:
            self._remove_unread_shards(self._worker.get_shards(worker_index))

    async def _serve_index(
        self, serve_shard: ShardFunction, worker_index: int, is_repeat: bool
    ) -> None:
        self._served_indices.add(worker_index)
        shards = self._worker.get_shards(worker_index)
        claim_manager = self._worker.claim_manager
        is_taken_over = worker_index != claim_manager.own_index
        if is_taken_over and await claim_manager.wait_for_replacement(worker_index):
            self._served_indices.remove(worker_index)  # The replacement may die in this round too.
            self._remove_unread_shards(shards)
            return
        await gather(serve_shard(partial(self._run_task, shard, is_repeat)) for shard in shards)

    async def _run_task(
        self, shard_index: int, is_repeat: bool, step: Step, function: TaskFunction
    ) -> None:
        task = Task(self._round_index, step, shard_index)
        if task not in self._stage.graph.list_tasks(self._round_index, shard_index):
            return
        order = self._order.enter_step(step) if self._has_many_shards else nullcontext()
        async with order, self._semaphores[step]:
            if not (is_repeat and await self._outputs.has_output(task)):
                with self._worker.progress.mark_task(task):
                    await function(task)
        if step is self._stage.graph.row_steps[-1]:
            self._remove_unread_shards([shard_index])
        if step in (Step.KEYS, Step.CONTRIBUTION) and not is_repeat:
            self._record_row_phase()

    def _record_row_phase(self) -> None:
        worker = self._worker
        self.row_phase_end_time = get_monotonic_time()
        own_shards = worker.get_shards(worker.claim_manager.own_index)
        if any(shard in own_shards for shard in self._unread_shards):
            return
        seconds = self.row_phase_end_time - self._start_time
        if worker.progress.was_last_output_first and seconds > FIRST_HEARTBEAT_SECONDS:
            worker.claim_manager.reject_eviction(self._round_index)
            self.plan_prefetch()
        # A shard without rows says nothing about the duration of shard 0's task.
        schedule_index = self._stage.get_schedule_index(self._round_index)
        if self._round_index <= 0 or not is_pilot_round(
            worker.run.spec.job.training, schedule_index
        ):
            worker.durations.add_sample(ROW_PHASE, seconds)
            worker.progress.typical_row_phase_seconds = self._predict_next_row_phase(seconds)

    def _predict_next_row_phase(self, seconds: float) -> float:
        """Record this round's `seconds`, and return the typical ones for the next round's size."""
        training = self._worker.run.spec.job.training
        index = self._stage.get_schedule_index(self._round_index)
        if self._stage.kind is not StageKind.TRAINING or index >= training.round_count:
            return 0.0
        durations = self._worker.durations
        durations.add_sample(WHOLE_INPUT, seconds / get_round_fraction(training, index))
        return durations.get_typical(WHOLE_INPUT, 0.0) * get_round_fraction(training, index + 1)

    def _add_unread_shards(self, worker_indices: Iterable[int]) -> None:
        for index in worker_indices:
            self._unread_shards += self._worker.get_shards(index)
        self.plan_prefetch()

    def _remove_unread_shards(self, shards: Sequence[int]) -> None:
        self._unread_shards = [shard for shard in self._unread_shards if shard not in shards]
        self.plan_prefetch()
