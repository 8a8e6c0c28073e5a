"""What a worker has observed about durations, and the timeline that it reports."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import cache
from typing import NamedTuple

from scatterfit.core.billing import Usage
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.protocol.reports import Decision, Span
from scatterfit.protocol.topology import Task
from scatterfit.storage.hedging import observe_slow_transfers

SAMPLE_COUNT = 8
MAX_SPAN_COUNT = 5000
MAX_BATCH_SECONDS = 5.0
"""A longer time between two batches of rows is an interruption."""
MAX_SERIES_GAP_SECONDS = 0.01
"""Shorter than a request, and so than any wait for another worker."""
# The activities in `Durations` from which deadlines are derived.
STARTUP = "startup"
ROUND = "round"
ROW_PHASE = "row phase"
WHOLE_INPUT = "whole input"
"""A row phase, divided by its round's fraction of the input."""
MERGE_PHASE = "merge phase"


class Durations:
    """The recent durations of each activity. Deadlines and polling adapt to them."""

    def __init__(self, inherited: dict[str, float]) -> None:
        self._samples: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=SAMPLE_COUNT))
        for activity, seconds in inherited.items():
            self.add_sample(activity, seconds)

    def add_sample(self, activity: str, seconds: float) -> None:
        self._samples[activity].append(float(seconds))  # An invocation cannot carry a bool.

    def replace_samples(self, activity: str, seconds: float) -> None:
        self._samples[activity].clear()
        self.add_sample(activity, seconds)

    def get_typical(self, activity: str, default: float) -> float:
        """Return the lower quartile, which a series of delayed rounds does not move."""
        samples = sorted(self._samples.get(activity, ()))
        return samples[(len(samples) - 1) // 4] if samples else default

    def get_latest(self, activity: str, default: float) -> float:
        samples = self._samples.get(activity)
        return samples[-1] if samples else default

    def summarize(self) -> dict[str, float]:
        return {activity: self.get_typical(activity, 0.0) for activity in self._samples}


class Timeline:
    def __init__(self, usage: Usage) -> None:
        self.start_time = get_monotonic_time()
        self.spans: list[Span] = []
        self.decisions: list[Decision] = []
        self._usage = usage

    def get_elapsed_seconds(self) -> float:
        return get_monotonic_time() - self.start_time

    def record_decision(self, message: str) -> None:
        self.decisions.append(Decision(round(self.get_elapsed_seconds(), 3), message))

    @contextmanager
    def record_span(self, round_index: int, activity: str) -> Iterator[None]:
        start_seconds = self.get_elapsed_seconds()
        start_counters = self._get_counters()
        try:
            yield
        finally:
            if len(self.spans) < MAX_SPAN_COUNT:
                times = round(start_seconds, 3), round(self.get_elapsed_seconds(), 3)
                pairs = zip(start_counters, self._get_counters(), strict=True)
                self.spans.append(Span(round_index, activity, *times, *(b - a for a, b in pairs)))

    def _get_counters(self) -> tuple[int, int, int, int]:
        usage = self._usage
        return usage.requests.get, usage.requests.put, usage.downloaded_bytes, usage.stored_bytes


class RowAttempt(NamedTuple):
    task: Task
    start_time: float
    """The monotonic time at which it received its first rows."""


class Progress:
    """Whether the worker is working or waiting, and for how long nothing has advanced."""

    def __init__(self) -> None:
        self.idle_seconds = 0.0
        """Counts ticks, which excludes pauses of this process. Any worker's progress resets it."""
        self._loop = asyncio.get_running_loop()
        self._advance_time: float | None = None
        self.busy_count = 0
        self.upload_count = 0
        self.busy_start_time = 0.0
        self._series_start_time = 0.0
        self._busy_end_time = -math.inf
        self.finished_task_count = 0
        self.has_started_task = False
        self.row_attempt: RowAttempt | None = None
        """The attempt that last began to consume rows, until its task ends."""
        self.row_seconds = 0.0
        """For how long `row_attempt` has consumed rows, without its interruptions."""
        self._row_time = 0.0
        self.typical_row_phase_seconds = 0.0
        self.has_waited_for_others = False
        self.was_last_output_first = False
        """Whether the last output that this worker wrote preceded that of any other attempt."""

    def is_advancing(self, default: bool) -> bool:
        """Return whether a task has finished, or only other workers keep it from finishing.

        `default` applies to an invocation that has neither started a task nor waited yet.
        """
        if self.finished_task_count or self.busy_count:
            return self.finished_task_count > 0
        return self.has_waited_for_others or (default and not self.has_started_task)

    def is_past_startup(self) -> bool:
        """Return whether a task has received rows or has finished, so that the code is loaded."""
        return self.row_attempt is not None or self.finished_task_count > 0

    def get_busy_seconds(self) -> float:
        """Return the duration so far of a series of tasks between which the worker did not wait."""
        return get_monotonic_time() - self._series_start_time if self.busy_count else 0.0

    def get_seconds_since_advance(self) -> float | None:
        """Return the clock time since the last `record_advance`, or None before the first."""
        return None if self._advance_time is None else get_monotonic_time() - self._advance_time

    def reset_idle_time(self) -> None:
        self.idle_seconds = 0.0

    def record_advance(self) -> None:
        """Note that this worker's own work has advanced. Its startup is no progress of the run."""
        if self.has_started_task:
            self._advance_time = self._loop.time()  # Tasks call this from threads without a loop.
        self.reset_idle_time()

    def record_rows(self, task: Task) -> None:
        """Note that `task` has received a batch of rows."""
        now = get_monotonic_time()
        if self.row_attempt is None or self.row_attempt.task != task:
            self.row_attempt = RowAttempt(task, now)
            self.row_seconds = 0.0
        elif now - self._row_time < MAX_BATCH_SECONDS:
            self.row_seconds += now - self._row_time
        self._row_time = now
        self.record_advance()

    @contextmanager
    def mark_task(self, task: Task) -> Iterator[None]:
        """Mark a whole attempt of `task`, including its waits and its upload."""
        self.has_started_task = True
        try:
            yield
            self.finished_task_count += 1
        finally:
            if self.row_attempt is not None and self.row_attempt.task == task:
                self.row_attempt = None
                self.row_seconds = 0.0

    @contextmanager
    def mark_busy(self) -> Iterator[None]:
        """Mark work that depends on no other worker."""
        if not self.busy_count:
            self.busy_start_time = get_monotonic_time()
            if self.busy_start_time > self._busy_end_time + MAX_SERIES_GAP_SECONDS:
                self._series_start_time = self.busy_start_time
        self.busy_count += 1
        try:
            yield
            self.record_advance()
        finally:
            self.busy_count -= 1
            if self.is_past_startup():
                self._busy_end_time = get_monotonic_time()
            self.reset_idle_time()

    @contextmanager
    def mark_busy_on_slow_transfer(self) -> Iterator[None]:
        """Mark a poll, which becomes work once its response turns out to be a long download."""
        stack = ExitStack()
        with stack, observe_slow_transfers(cache(lambda: stack.enter_context(self.mark_busy()))):
            yield

    @contextmanager
    def mark_uploading(self) -> Iterator[None]:
        """Mark busy work that no download can advance."""
        self.upload_count += 1
        try:
            yield
        finally:
            self.upload_count -= 1
