"""Waiting for the outputs of other workers with few requests."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from random import Random
from typing import TypeVar

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time, map_concurrently
from scatterfit.core.grid import Grid
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.timing import Durations, Progress

Result = TypeVar("Result")

POLL_INTERVAL_FACTOR = 0.09
"""Polling every `0.09 * sqrt(waited seconds)` balances the price of a GET and of an idle worker."""
POLL_REFERENCE_MEMORY_MB = 3008
"""The memory of that worker. A cheaper one polls less often."""
MAX_POLL_INTERVAL_SECONDS = 1.0
FIRST_ATTEMPT_FACTOR = 0.7
MIN_PROBE_SECONDS = 0.15
MAX_FIRST_ATTEMPT_SECONDS = 0.3
MAX_OVERDUE_SECONDS = 4.0
READ_CONCURRENCY = 48
MAX_INDEPENDENT_WAIT_COUNT = 4
MAX_EAGER_SHARD_COUNT = 16
"""With so few inputs, the polls that a late first attempt saves cost less than its delay."""
QUEUE_CONCURRENCY = 12
"""These fill the link. Many more reads would all end at once, after a second without progress."""
FIRST_ATTEMPT_COUNT = 4
ATTEMPTS_PER_SUCCESS = 2
"""`Waiter.read_large_inputs` starts with that many reads, and adds these after each success."""
MIN_LARGE_WAIT_SECONDS = 0.05
"""Its first poll interval is that of a wait of this length."""


def is_polling_eager(grid: Grid, worker_count: int) -> bool:
    """Return whether a reader polls all its inputs from the start of a wait.

    With several shards per worker, the first waits last while the later shards train.
    """
    return grid.shard_count <= min(worker_count, MAX_EAGER_SHARD_COUNT) and not grid.is_two_level


@dataclass(eq=False)
class Wait:
    """The inputs that one reader still lacks."""

    pending: list[Task]
    overdue_time: float


class Waiter:
    """Reads task outputs as they appear, and shows the takeover monitor what is overdue."""

    def __init__(
        self,
        durations: Durations,
        progress: Progress,
        random: Random,
        memory_mb: int,
        is_eager: bool,
        is_own_task: Callable[[Task], bool],
    ) -> None:
        self.waits: list[Wait] = []
        self.present: set[Task] = set()
        self.awaited_steps: set[Step] = set()
        """The steps of which a poll has found an output missing."""
        self._durations = durations
        self._progress = progress
        self._random = random
        self._poll_factor = POLL_INTERVAL_FACTOR * math.sqrt(POLL_REFERENCE_MEMORY_MB / memory_mb)
        self._is_eager = is_eager
        self._is_own_task = is_own_task

    async def read_all(
        self, activity: str, tasks: Sequence[Task], read: Callable[[Task], Awaitable[Result | None]]
    ) -> list[Result]:
        """Return `read(task)` for all `tasks`, once none of them is None.

        Unless polling is eager, it begins shortly before the last output usually appears. If that
        is far off, one output is polled until it appears, and then the others. The first attempt
        for that one is immediate, so that a reader that is later than usual does not sleep.
        """
        start_time = get_monotonic_time()
        ready_time = start_time
        wait = self._create_wait(activity, tasks)
        results: dict[Task, Result] = {}

        async def poll_input(task: Task, is_probe: bool = False, resume_time: float = 0.0) -> None:
            nonlocal ready_time
            while (result := await self._read_input(wait, task, read)) is None:
                ready_time = max(ready_time, get_monotonic_time())
                poll_count = 1 if is_probe else len(wait.pending)
                interval_seconds = self._get_poll_interval(start_time, poll_count)
                await asyncio.sleep(max(interval_seconds, resume_time - get_monotonic_time()))
            results[task] = result

        self.waits.append(wait)
        try:
            ready_seconds = self._get_ready_seconds(activity)
            delay = FIRST_ATTEMPT_FACTOR * ready_seconds if ready_seconds < math.inf else 0.0
            resume_time = start_time + min(delay, MAX_FIRST_ATTEMPT_SECONDS)
            ready_time = min(start_time + delay / 2, resume_time)
            if ready_seconds > MIN_PROBE_SECONDS:
                await poll_input(wait.pending[0], is_probe=True, resume_time=resume_time)
            else:
                await asyncio.sleep(delay)
            # Other tasks keep this worker busy, so further probes cost little time.
            for task in wait.pending[: len(self.waits) * self._has_many_waits()]:
                await poll_input(task, is_probe=True)
            await map_concurrently(poll_input, list(wait.pending), READ_CONCURRENCY)
        finally:
            self.waits.remove(wait)
        self._durations.add_sample(activity, get_monotonic_time() - start_time)
        self._durations.add_sample(f"{activity} delay", ready_time - start_time)
        return [results[task] for task in tasks]

    async def read_large_inputs(
        self,
        activity: str,
        tasks: Sequence[Task],
        read: Callable[[Task], Awaitable[Result | None]],
        is_present: Callable[[Task], bool],
    ) -> list[Result]:
        """Like `read_all`, for inputs that take the link much longer than a request's latency.

        A few reads then fill the link, so most inputs need not be tried before they exist. Each
        success starts further reads. After a miss, only a timer does, for one input at a time.
        The inputs for which `is_present` holds are read at once.
        """
        start_time = get_monotonic_time()
        wait = self._create_wait(activity, tasks)
        queue = deque(
            task for task in wait.pending if not (is_present(task) or task in self.present)
        )
        results: dict[Task, Result] = {}
        has_finished = asyncio.Event()
        attempt_count = FIRST_ATTEMPT_COUNT
        follows_miss = False

        async def try_input(task: Task, is_probe: bool) -> None:
            nonlocal attempt_count, follows_miss
            if (result := await self._read_input(wait, task, read)) is None:
                queue.append(task)
                attempt_count = 0
                follows_miss = True
            else:
                results[task] = result
                if is_probe:  # One success after a miss says little about the other inputs.
                    attempt_count += 1 if follows_miss else ATTEMPTS_PER_SUCCESS
                follows_miss = False
            has_finished.set()

        self.waits.append(wait)
        try:
            async with TaskScope() as scope:
                for task in [task for task in wait.pending if task not in queue]:
                    scope.start(try_input(task, is_probe=False))
                while wait.pending:
                    for _ in range(min(attempt_count, len(queue))):
                        scope.start(try_input(queue.popleft(), is_probe=True))
                    attempt_count = 0
                    has_finished.clear()
                    interval_seconds = self._get_poll_interval(
                        start_time - MIN_LARGE_WAIT_SECONDS, 1
                    )
                    try:
                        async with asyncio.timeout(interval_seconds):
                            await scope.wait_for(scope.start(has_finished.wait()))
                    except TimeoutError:
                        attempt_count += 1
        finally:
            self.waits.remove(wait)
        self._durations.add_sample(activity, get_monotonic_time() - start_time)
        return [results[task] for task in tasks]

    async def read_many_inputs(
        self, activity: str, tasks: Sequence[Task], read: Callable[[Task], Awaitable[Result | None]]
    ) -> list[Result]:
        """Like `read_all`, for so many inputs that they take the link for seconds.

        An early reader polls only a random sample. Once that exists, so do most other inputs.
        """
        unknown = [task for task in tasks if task not in self.present]
        sample = self._random.sample(unknown, min(len(unknown), QUEUE_CONCURRENCY))
        results = await self._read_queue(activity, sample, read)
        results |= await self._read_queue(activity, [t for t in tasks if t not in results], read)
        return [results[task] for task in tasks]

    async def _read_queue(
        self, activity: str, tasks: Sequence[Task], read: Callable[[Task], Awaitable[Result | None]]
    ) -> dict[Task, Result]:
        """Read a few `tasks` at a time. One that is missing moves to the end of the queue."""
        start_time = get_monotonic_time()
        wait = self._create_wait(activity, tasks)
        queue = deque((task, start_time) for task in wait.pending)
        results: dict[Task, Result] = {}

        async def read_queued_inputs() -> None:
            while queue:
                task, due_time = queue.popleft()
                await asyncio.sleep(max(0.0, due_time - get_monotonic_time()))
                if (result := await self._read_input(wait, task, read)) is None:
                    interval_seconds = self._get_poll_interval(start_time, len(wait.pending))
                    queue.append((task, get_monotonic_time() + interval_seconds))
                    continue
                results[task] = result
                if queue:  # A search for the blocker would only repeat the queued reads.
                    wait.overdue_time = get_monotonic_time() + MAX_POLL_INTERVAL_SECONDS

        self.waits.append(wait)
        try:
            await gather(read_queued_inputs() for _ in range(QUEUE_CONCURRENCY))
        finally:
            self.waits.remove(wait)
        return results

    def record_input(self, task: Task) -> None:
        """Record that the output of `task` has appeared, which shows that the round advances."""
        self.present.add(task)
        self._progress.reset_idle_time()

    def _create_wait(self, activity: str, tasks: Sequence[Task]) -> Wait:
        typical_seconds = self._durations.get_typical(activity, default=0.6)
        overdue_time = get_monotonic_time() + min(1.3 * typical_seconds + 0.2, MAX_OVERDUE_SECONDS)
        return Wait(self._random.sample(tasks, len(tasks)), overdue_time)

    async def _read_input(
        self, wait: Wait, task: Task, read: Callable[[Task], Awaitable[Result | None]]
    ) -> Result | None:
        with self._progress.mark_busy_on_slow_transfer():
            result = await read(task)
        if result is None:
            self._progress.has_waited_for_others |= not self._is_own_task(task)
            self.awaited_steps.add(task.step)
        else:
            wait.pending.remove(task)
            self.record_input(task)
        return result

    def _has_many_waits(self) -> bool:
        return len(self.waits) > MAX_INDEPENDENT_WAIT_COUNT

    def _get_ready_seconds(self, activity: str) -> float:
        """Return how long after the start of `activity` its last input is expected."""
        if self._is_eager:
            return 0.0
        return self._durations.get_typical(f"{activity} delay", default=math.inf)

    def _get_poll_interval(self, start_time: float, poll_count: int) -> float:
        waited_seconds = get_monotonic_time() - start_time
        if self._has_many_waits():  # They share the price of one idle worker.
            poll_count *= len(self.waits)
        interval = self._poll_factor * math.sqrt(waited_seconds * max(1, poll_count / 2))
        return min(interval, MAX_POLL_INTERVAL_SECONDS) * self._random.uniform(0.6, 1.0)
