"""Finds the task that holds up a round, and takes over the worker index that owes it."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time, map_concurrently
from scatterfit.fleet.launch import has_descendants
from scatterfit.protocol.claims import Claim, Heartbeat
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.topology import Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.rounds.waiting import Wait, Waiter

FIRST_HEARTBEAT_SECONDS = 2.0
MAX_SILENCE_SECONDS = 2.5 * FIRST_HEARTBEAT_SECONDS
"""A worker that has been busy for this long has written a heartbeat, or is dead."""
LAUNCH_TIMEOUT_SECONDS = 5.0
LATE_SEARCH_SECONDS = 5.0
SLOW_WORKER_GRACE_SECONDS = 1.5
"""A late worker is most likely alive if its death would have been reported, or in a small fleet."""
TICK_SECONDS = 0.1
ROW_PHASE = "row phase"
MERGE_PHASE = "merge phase"
STARTUP = "startup"


class TakeoverMonitor:
    """A wrong suspicion costs a duplicate task and a short invocation, never a wrong result."""

    def __init__(
        self,
        worker: WorkerContext,
        outputs: RoundOutputs,
        waiter: Waiter,
        check_for_changes: Callable[[], Coroutine[Any, Any, None]],
    ) -> None:
        self._worker = worker
        self._outputs = outputs
        self._waiter = waiter
        self._check_for_changes = check_for_changes
        self._start_time = get_monotonic_time()
        if not worker.claim_manager.has_joined and (parent := worker.run.latest) is not None:
            # A successor that restarted every deadline could be too short-lived to reach one.
            open_seconds = worker.runtime.get_wall_time() - parent.manifest.commit_time
            self._start_time -= max(0.0, open_seconds)
        self._first_seen_times: dict[Task | Claim | Heartbeat, float] = {}

    async def watch_waits(self) -> None:
        worker = self._worker
        random = self._worker.runtime.random
        # A search reads many keys, so in a large fleet only a few workers per group search often.
        stride = max(1, math.isqrt(worker.supervisor.control.launched_count) // 4)
        grace_seconds = LATE_SEARCH_SECONDS if worker.claim_manager.own_index % stride else 0.0
        while True:
            await asyncio.sleep(TICK_SECONDS * random.uniform(0.5, 1.5))
            now = get_monotonic_time() - grace_seconds
            overdue = [wait for wait in self._waiter.waits if wait.overdue_time < now]
            if not overdue:
                continue
            wait = random.choice(overdue)
            blocker = await self._find_blocker(wait)
            if blocker is None or not await self._try_takeover(*blocker):
                pause_seconds = min(3.0, 0.3 * math.sqrt(now - wait.overdue_time))
                await asyncio.sleep(pause_seconds + grace_seconds)

    async def _find_blocker(self, wait: Wait) -> tuple[Task, int] | None:
        """Return a missing task whose inputs exist, and its distance from `wait`."""
        blocker = None
        depth = -1
        candidates = list(wait.pending)
        while task := await self._find_missing(candidates):
            blocker = task
            depth = depth + 1
            candidates = self._worker.run.topology.list_inputs(task)
        return None if blocker is None else (blocker, depth)

    async def _find_missing(self, tasks: list[Task]) -> Task | None:
        unknown = [task for task in tasks if task not in self._waiter.present]
        self._worker.runtime.random.shuffle(unknown)
        for batch in (unknown[:1], unknown[1:]):
            exists = await map_concurrently(self._check_exists, batch)
            if not all(exists):
                return batch[exists.index(False)]
        return None

    async def _check_exists(self, task: Task) -> bool:
        if await self._worker.run.client.head(self._outputs.get_location(task)) is None:
            return False
        self._waiter.present.add(task)
        self._worker.progress.reset_idle_time()
        return True

    async def _try_takeover(self, task: Task, depth: int) -> bool:
        worker = self._worker
        claim_manager = self._worker.claim_manager
        index = worker.get_worker_index(task.shard_index)
        if index in claim_manager.list_current_indices() or index == claim_manager.own_index:
            return False
        # Direct consumers with no extra work go first, so that few workers race for the claim.
        stagger = 0.3 * depth + 0.5 * len(claim_manager.held.keys() - {claim_manager.own_index})
        stagger += worker.runtime.random.uniform(0, 0.05)
        if not has_descendants(index, worker.supervisor.control.launched_count):
            stagger += SLOW_WORKER_GRACE_SECONDS
        remaining_seconds = self._get_task_deadline(task) + stagger - get_monotonic_time()
        if remaining_seconds > 1.5:
            return False
        if remaining_seconds > 0:
            await asyncio.sleep(remaining_seconds)
        async with TaskScope() as scope:
            heartbeat_read = scope.start(claim_manager.claims.read_heartbeat(index))
            claim = await claim_manager.claims.find_latest(index)
            heartbeat = await heartbeat_read
        if get_monotonic_time() < self._get_holder_deadline(claim, heartbeat) + stagger:
            return False
        # A collected output is missing too, so the round must still be open.
        await gather([self._check_exists(task), self._check_for_changes()])
        if task in self._waiter.present or worker.run.get_open_round_index() > task.round_index:
            return False
        max_attempt_count = worker.supervisor.control.limits.max_attempt_count
        if claim_manager.get_attempt_count(claim) >= max_attempt_count:
            await worker.supervisor.stall_run(f"{task} failed in {max_attempt_count} attempts")
            return False
        return await claim_manager.take_over(index, claim)

    def _get_task_deadline(self, task: Task) -> float:
        """Return the time by which a healthy worker has finished the runnable `task`."""
        durations = self._worker.durations
        if task.step is self._worker.run.topology.get_first_step(task.round_index):
            start_time = self._start_time
            allowed_seconds = 0.3 + 1.5 * durations.get_latest(ROW_PHASE, default=math.inf)
        else:
            start_time = self._first_seen_times.setdefault(task, get_monotonic_time())
            allowed_seconds = 0.1 + 0.15 * durations.get_typical(MERGE_PHASE, default=4.0)
        recovery_time = self._worker.run.client.last_outage_time + MAX_SILENCE_SECONDS
        return max(start_time + min(allowed_seconds, MAX_SILENCE_SECONDS), recovery_time)

    def _get_holder_deadline(self, claim: Claim | None, heartbeat: Heartbeat | None) -> float:
        """Return the time until which the holder of a worker index counts as alive."""
        worker = self._worker
        startup_seconds = worker.durations.get_latest(STARTUP, default=0.0)
        if claim is None:
            queue_seconds = worker.supervisor.control.launched_count / 100
            timeout = LAUNCH_TIMEOUT_SECONDS + 3 * startup_seconds + queue_seconds
            return worker.supervisor.launch_time + timeout
        deadline = -math.inf
        claim_age = self._outputs.round_index - claim.round_index
        row_seconds = worker.durations.get_latest(ROW_PHASE, default=math.inf)
        backoff = 1 + worker.claim_manager.get_attempt_count(claim) / 10
        if claim.kind == "launch" and claim_age <= 0:
            timeout = startup_seconds + min(0.3 + 1.25 * row_seconds, MAX_SILENCE_SECONDS)
            deadline = self._get_write_time(claim) + timeout * backoff
        elif claim.kind == "takeover" or (claim.kind != "launch" and claim_age <= 1):
            # The holder has twice the work, or has prefetched nothing.
            timeout = min(1.5 + 2 * row_seconds, MAX_SILENCE_SECONDS)
            deadline = max(self._get_write_time(claim), self._start_time) + timeout * backoff
        if heartbeat is not None:
            # A busy worker's idle time is about its own task.
            if heartbeat not in self._first_seen_times and not worker.progress.busy_count:
                worker.progress.reset_idle_time()
            timeout = 2 * heartbeat.interval_seconds + 1
            deadline = max(deadline, self._get_write_time(heartbeat) + timeout)
        return deadline

    def _get_write_time(self, record: Claim | Heartbeat) -> float:
        """Return the monotonic time of a record. A clock that runs ahead cannot prolong it."""
        age_seconds = max(0.0, self._worker.runtime.get_wall_time() - record.time)
        return self._first_seen_times.setdefault(record, get_monotonic_time() - age_seconds)
