"""What the kinds of round share: joining, watching for changes, and waiting for the commit."""

import asyncio
import math
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from functools import partial
from typing import Any

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.dropped_rows import DroppedRowCounter
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.protocol.manifest import Commit
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.budget import STEP_CONCURRENCY
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundInterrupted
from scatterfit.worker.rounds.monitor import TakeoverMonitor
from scatterfit.worker.rounds.scheduler import ShardScheduler
from scatterfit.worker.rounds.tasks import Item, Result, RowFunction, TaskOperations
from scatterfit.worker.rounds.waiting import Waiter, is_polling_eager
from scatterfit.worker.timing import ROUND

MAX_CHECK_INTERVAL_SECONDS = 6.0
MAX_CHECKS_PER_SECOND = 250
"""Of the whole fleet. Each check sends four or more requests to the bucket of the records."""


class Round(ABC):
    """The open round in the current generation. A subclass supplies the tasks and the manifest."""

    step_concurrency = STEP_CONCURRENCY
    """How many tasks of one step a worker runs at a time."""

    def __init__(self, worker: WorkerContext) -> None:
        control = worker.supervisor.control
        parent = worker.run.latest
        self.outputs = RoundOutputs(worker.run, parent, control.generation)
        self._worker = worker
        self._stage = self.outputs.stage
        self._index = self.outputs.round_index
        self._parent = parent.manifest if parent else None
        self._history = parent.manifest.history if parent else ()
        self._waiter = Waiter(
            worker.durations,
            worker.progress,
            worker.runtime.random,
            control.fleet.memory_mb,
            is_polling_eager(self._stage.graph.grid, control.launched_count),
            lambda task: worker.get_worker_index(task.shard_index) in worker.claim_manager.held,
        )
        self._scope = TaskScope()
        self._operations = TaskOperations(worker, self.outputs, self._waiter, self._scope)
        self._scheduler = ShardScheduler(worker, self.outputs, self._scope, self.step_concurrency)
        self._is_awaiting_commit = False
        self._start_time = get_monotonic_time()

    @abstractmethod
    async def run_steps(self) -> None:
        """Run this worker's tasks, and return when the round's manifest is known."""

    async def run_until_commit(self) -> None:
        """Return when the manifest is known, or raise `RoundInterrupted` if others are ahead."""
        monitor = TakeoverMonitor(self._worker, self.outputs, self._waiter, self._check_for_changes)
        async with self._scope as scope:
            scope.start(monitor.watch_waits())
            scope.start(self._watch_for_changes())
            try:
                await scope.wait_for(scope.start(self.run_steps()))
            finally:
                self._worker.claim_manager.on_takeover = None

    async def _claim_own_index(self, needs_replica: bool) -> None:
        """A successor claims its index only once it can work. Until then the holder serves it."""
        worker = self._worker
        if worker.claim_manager.has_joined:
            return
        self._scheduler.plan_prefetch()
        if needs_replica:
            with worker.progress.mark_busy():
                await self._load_parent_version()
        await self._check_for_changes()
        await worker.claim_manager.join(is_ready=True)

    async def _load_parent_version(self) -> None:
        await self._worker.replica.get_replica(self._index - 1)

    async def _consume_rows(
        self,
        task: Task,
        function: Callable[[WorkingSet, Iterable[RowBatch | Item]], Result],
        first_items: AsyncIterator[Item] | None = None,
    ) -> tuple[Result, DroppedRowCounter]:
        """Return `function` of the parent version and of the shard's rows, after `first_items`."""

        async def bind_replica() -> RowFunction[Item, Result]:
            return partial(function, await self._worker.replica.get_replica(self._index - 1))

        return await self._operations.scan_rows(task, bind_replica, first_items)

    async def _wait_for_commit(self, commit_read: Coroutine[Any, Any, object]) -> None:
        """Await `commit_read`, and read the claims and control records for the next round."""
        worker = self._worker
        self._is_awaiting_commit = True
        await gather([commit_read, worker.claim_manager.refresh(), worker.supervisor.refresh()])

    def _can_exit_early(self) -> bool:
        """The core workers, and under churn all, stay to take over what a last round lacks."""
        worker = self._worker
        is_needed = worker.supervisor.is_core_worker or worker.claim_manager.alarm.is_active()
        return not (is_needed or worker.claim_manager.list_taken_over_indices())

    async def _read_manifest(self) -> Commit:
        (commit,) = await self._waiter.read_all(
            f"read manifest after {self._stage.graph.row_steps[-1]}",
            [Task(self._index, Step.MANIFEST, 0)],
            lambda task: self._worker.run.poll_commit(task.round_index),
        )
        return commit

    async def _watch_for_changes(self) -> None:
        """Poll for changes often only while the round takes longer than usual."""
        typical_seconds = self._worker.durations.get_latest(ROUND, default=1.0)
        overdue_seconds = 0.5 if self._scheduler.is_repeat else 1.3 * typical_seconds + 0.3
        worker_count = self._worker.supervisor.control.launched_count
        # The other workers of a phase wait for nobody, so a change would only end them sooner.
        is_watching = self._worker.supervisor.is_core_worker or not self._stage.spec.has_phases
        overdue_seconds = overdue_seconds if is_watching else math.inf
        added_seconds = max(0.0, worker_count / MAX_CHECKS_PER_SECOND - 1)
        offset_seconds = added_seconds * self._worker.claim_manager.own_index / worker_count
        await asyncio.sleep(min(overdue_seconds, MAX_CHECK_INTERVAL_SECONDS) + offset_seconds)
        while True:
            await self._check_for_changes()
            waited_seconds = get_monotonic_time() - self._start_time
            interval = min(0.3 + 0.5 * math.sqrt(waited_seconds), 5.0)
            interval = max(interval, overdue_seconds - waited_seconds)
            await asyncio.sleep(min(interval + added_seconds, MAX_CHECK_INTERVAL_SECONDS))

    async def _check_for_changes(self) -> None:
        """Raise if this worker's tasks in this round and generation have become pointless."""
        worker = self._worker
        await gather(
            [worker.supervisor.refresh(), worker.claim_manager.refresh(), self._find_commits()]
        )
        # The commit of this round leaves the deltas that are being read as useful as before.
        is_behind = worker.run.get_open_round_index() > self._index + self._is_awaiting_commit
        if is_behind or worker.supervisor.control.generation > self.outputs.generation:
            raise RoundInterrupted

    async def _find_commits(self) -> None:
        await self._worker.run.find_latest_commit()
