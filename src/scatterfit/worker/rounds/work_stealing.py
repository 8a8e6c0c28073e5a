"""Idle workers run the queued tasks of slower ones. See journal/stragglers.md.

This is only a shortcut. The holder of an index still owes all its tasks, and waits for no thief.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

from scatterfit.core.concurrency import TaskScope, get_monotonic_time, map_concurrently
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.rounds.scheduler import TaskFunction
from scatterfit.worker.rounds.waiting import Waiter

MIN_ROUND_SECONDS = 10.0
"""In a shorter round, the search for a task costs more than stealing it saves."""
POLL_INTERVAL_SECONDS = 2.0
MAX_SEARCHED_WORKER_COUNT = 8
"""By one search. If each of a wide fleet searched all others, that would double its requests."""


class WorkStealer:
    """Serves a round in which each worker runs several tasks of a step, in shard order."""

    def __init__(self, worker: WorkerContext, outputs: RoundOutputs, waiter: Waiter) -> None:
        self._worker = worker
        self._outputs = outputs
        self._waiter = waiter
        self._start_time = get_monotonic_time()
        self._marked_tasks: set[Task] = set()

    async def is_stored(self, task: Task) -> bool:
        """Return whether another worker is known to have finished `task`."""
        present = self._waiter.present
        if task not in present and self._is_long_round() and await self._outputs.has_output(task):
            present.add(task)
        return task in present

    async def run_until_stored(self, task: Task, attempt: Coroutine[Any, Any, None]) -> None:
        """Run an `attempt` at `task`, and cancel it if another one finishes first."""
        async with TaskScope() as scope:
            running = scope.start(attempt)
            polling = scope.start(self._wait_until_stored(task))
            await asyncio.wait([running, polling], return_when=asyncio.FIRST_COMPLETED)
            await (running if running.done() else polling)

    async def steal_tasks(self, step: Step, function: TaskFunction) -> None:
        """Run other workers' tasks until none is queued. A marker admits one thief per task."""
        worker = self._worker
        while self._has_queues() and (task := await self._mark_queued_task(step)):
            with worker.progress.mark_task(task):
                await function(task)

    def _is_long_round(self) -> bool:
        """Return whether a task may have another attempt, by a thief or after a takeover."""
        has_peers = self._worker.supervisor.control.launched_count > 1
        return has_peers and get_monotonic_time() - self._start_time > MIN_ROUND_SECONDS

    def _has_queues(self) -> bool:
        worker_count = self._worker.supervisor.control.launched_count
        return self._is_long_round() and worker_count < len(self._outputs.graph.shards)

    async def _wait_until_stored(self, task: Task) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if await self.is_stored(task):
                return

    async def _mark_queued_task(self, step: Step) -> Task | None:
        """Return the unmarked task with the most unfinished tasks before it, if it has any."""
        worker = self._worker
        client = worker.run.client
        worker_count = worker.supervisor.control.launched_count
        indices = [index for index in range(worker_count) if index not in worker.claim_manager.held]
        queues = await map_concurrently(
            lambda index: self._list_unfinished_tasks(step, index),
            worker.runtime.random.sample(indices, min(len(indices), MAX_SEARCHED_WORKER_COUNT)),
        )
        entries = [(position, task) for queue in queues for position, task in enumerate(queue)]
        for position, task in sorted(entries, key=lambda entry: -entry[0]):
            if position and task not in self._marked_tasks:
                self._marked_tasks.add(task)
                marker = worker.run.keys.get_steal_marker(task, self._outputs.generation)
                if await client.head(marker) is None and await client.create(marker, b""):
                    return task
        return None

    async def _list_unfinished_tasks(self, step: Step, worker_index: int) -> list[Task]:
        """A worker is seldom three times as slow as a thief, so its first tasks are skipped."""
        shards = self._worker.get_shards(worker_index)
        tasks = (Task(self._outputs.round_index, step, i) for i in shards[len(shards) // 3 :])
        return [task for task in tasks if not await self.is_stored(task)]
