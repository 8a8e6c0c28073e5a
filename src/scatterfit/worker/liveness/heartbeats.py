"""Signs of life between commits. Rounds of a few seconds write none."""

import asyncio
from contextlib import suppress

from scatterfit.core.concurrency import gather, get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.attempts import RECORDED_ATTEMPT_COUNT, TaskAttempt, record_attempt
from scatterfit.protocol.claims import Heartbeat, Utilization
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.liveness.takeover import FIRST_HEARTBEAT_SECONDS
from scatterfit.worker.liveness.utilization import WINDOW_SECONDS, UtilizationMeter, is_slow
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Progress, RowAttempt

MAX_ADVANCING_ATTEMPT_COUNT = 3
"""The first attempt, a takeover and its replacement. Later attempts postpone no stall."""
MIN_RECORDED_ATTEMPT_SECONDS = 5.0
"""A shorter first attempt is not worth a write: its retries delay a stall by little."""
TYPICAL_TASK_FACTOR = 1.25
MAX_FIRST_HEARTBEAT_SECONDS = 3.5
"""Observers wait for 1.5 times their own row phase, and at most for `MAX_SILENCE_SECONDS`."""
PEAK_DECAY_FACTOR = 0.8
"""A slowdown that leads to no eviction, as of the whole fleet, costs only a few heartbeats."""


class HeartbeatWriter:
    def __init__(
        self,
        runtime: Runtime,
        run: Run,
        supervisor: Supervisor,
        claim_manager: ClaimManager,
        progress: Progress,
        utilization: UtilizationMeter,
    ) -> None:
        self._runtime = runtime
        self._run = run
        self._supervisor = supervisor
        self._claim_manager = claim_manager
        self._progress = progress
        self._utilization = utilization
        self._due_time = 0.0
        self._last_read: tuple[int, Location] | None = None
        self._attempt_indices: dict[RowAttempt | None, int | None] = {}
        self._max_interval_seconds = supervisor.control.get_heartbeat_interval()

    async def record_row_attempts(self) -> None:
        """Learn how many attempts preceded each long one, which the claims of one launch omit."""
        while True:
            await asyncio.sleep(FIRST_HEARTBEAT_SECONDS / 2)
            attempt = self._progress.row_attempt
            if attempt is None or attempt in self._attempt_indices:
                continue
            age_seconds = get_monotonic_time() - attempt.start_time
            is_retry, _ = self._classify_attempt()
            if is_retry or age_seconds >= MIN_RECORDED_ATTEMPT_SECONDS:
                now = self._runtime.get_wall_time()
                record = TaskAttempt(now - age_seconds, now + self._runtime.get_remaining_seconds())
                with suppress(StoreError):
                    self._attempt_indices[attempt] = await record_attempt(
                        self._run, self._supervisor.control, attempt.task, record
                    )

    async def write_task_heartbeats(self) -> None:
        """Show that a long task is alive, at intervals that double."""
        while True:
            busy_seconds = self._progress.get_busy_seconds()
            first_seconds = self._get_first_heartbeat_seconds()
            if not self._progress.busy_count:
                await asyncio.sleep(FIRST_HEARTBEAT_SECONDS / 2)
            elif busy_seconds < first_seconds:
                await asyncio.sleep(first_seconds - busy_seconds + 0.01)
            else:
                interval = min(busy_seconds, self._max_interval_seconds)
                if self._has_long_tasks():
                    interval = self._max_interval_seconds
                await self._write_heartbeat(interval)
                # Another kind of heartbeat may replace this one, and state a shorter interval.
                while (seconds := self._due_time - get_monotonic_time()) > 0.001:
                    await asyncio.sleep(min(seconds, FIRST_HEARTBEAT_SECONDS))

    async def write_round_heartbeats(self) -> None:
        """Show that a long series of short tasks, such as the merges of many shards, advances."""
        progress = self._progress
        while True:
            round_index = self._run.get_open_round_index()
            task_count = progress.finished_task_count
            await asyncio.sleep(self._max_interval_seconds)
            is_same_round = self._run.get_open_round_index() == round_index
            is_long_task = progress.get_busy_seconds() >= FIRST_HEARTBEAT_SECONDS
            if is_same_round and progress.finished_task_count > task_count and not is_long_task:
                # This is for the watchdog. A longer stated interval would delay a takeover.
                await self._write_heartbeat(FIRST_HEARTBEAT_SECONDS)

    async def write_slowdown_heartbeats(self) -> None:
        """Show a drop in utilization, also if the tasks are too short for other heartbeats."""
        progress = self._progress
        peak = Utilization()
        while True:
            task_count = progress.finished_task_count
            await asyncio.sleep(FIRST_HEARTBEAT_SECONDS / 2)
            if (utilization := self._utilization.measure_recent()) is None:
                continue
            peak = Utilization(*map(max, peak, utilization))
            has_advanced = progress.finished_task_count > task_count
            is_long_task = progress.get_busy_seconds() >= FIRST_HEARTBEAT_SECONDS
            if is_slow(utilization, peak) and has_advanced and not is_long_task:
                peak = Utilization(*(PEAK_DECAY_FACTOR * value for value in peak))
                await self._write_heartbeat(FIRST_HEARTBEAT_SECONDS)

    def _get_first_heartbeat_seconds(self) -> float:
        """Nobody suspects a task of the typical duration, so it needs no heartbeat."""
        if self._has_long_tasks():
            return MAX_FIRST_HEARTBEAT_SECONDS
        seconds = TYPICAL_TASK_FACTOR * self._progress.typical_row_phase_seconds
        return min(max(seconds, FIRST_HEARTBEAT_SECONDS), MAX_FIRST_HEARTBEAT_SECONDS)

    def _has_long_tasks(self) -> bool:
        """In a phase, nobody reads a heartbeat before a core worker has finished its own tasks."""
        return self._run.get_open_stage().spec.has_phases

    async def _write_heartbeat(self, interval_seconds: float) -> None:
        # A worker that was replaced during a pause exits, and postpones no stall of its successors.
        await gather([self._supervisor.refresh(), self._claim_manager.refresh()])
        is_retry, is_advancing = self._classify_attempt()
        idle_seconds = self._progress.get_seconds_since_advance() if is_advancing else None
        # Retries that are blocked as soon as they start must not add up to a long delay.
        if is_retry and 2 * (idle_seconds or 0) > self._progress.get_busy_seconds():
            idle_seconds = None
        is_blocked = self._run.client.get_retried_error() is not None
        seconds_since_outage = get_monotonic_time() - self._run.client.last_outage_time
        is_limited_by_store = is_blocked or seconds_since_outage < WINDOW_SECONDS
        heartbeat = Heartbeat(
            self._runtime.get_wall_time(),
            interval_seconds,
            idle_seconds=idle_seconds,
            is_retry=is_retry,
            row_seconds=0.0 if idle_seconds is None else self._progress.row_seconds,
            remaining_seconds=self._runtime.get_remaining_seconds(),
            is_computing=is_advancing and not is_blocked,
            utilization=None if is_limited_by_store else self._utilization.measure_recent(),
            is_partitioned=self._supervisor.is_partitioned(),
            pending_read=self._select_pending_read(),
        )
        await self._claim_manager.write_heartbeats(heartbeat)
        self._due_time = get_monotonic_time() + interval_seconds

    def _select_pending_read(self) -> Location | None:
        """Between downloads, the utilization still describes the last ones of this round."""
        round_index = self._run.get_open_round_index()
        if reads := self._run.client.pending_reads:
            self._last_read = round_index, reads[0]
        if self._last_read is None or self._last_read[0] != round_index:
            return None
        return self._last_read[1]

    def _classify_attempt(self) -> tuple[bool, bool]:
        """Return whether the current work is a retry, and whether it may postpone a stall."""
        claim_manager = self._claim_manager
        progress = self._progress
        round_index = self._run.get_unconfirmed_round_index()
        restart_count = self._supervisor.control.get_restart_count(round_index)
        attempt_count = max(
            map(claim_manager.get_attempt_count, claim_manager.held.values()), default=0
        )
        claims = [item for item in claim_manager.held.values() if item.round_index >= round_index]
        attempt_index = self._attempt_indices.get(progress.row_attempt)
        # A restarted worker that finishes no task in its whole lifetime is a failed restart too.
        has_failed_restart = restart_count > 1 or (
            restart_count == 1
            and claim_manager.overlaps_predecessor
            and any(claim.kind == "handover" and claim.round_attempt_count > 1 for claim in claims)
        )
        # Restarts count the failures of a whole round, and the records those of a task.
        is_failing = has_failed_restart and attempt_index in (None, RECORDED_ATTEMPT_COUNT)
        is_failing |= attempt_count > MAX_ADVANCING_ATTEMPT_COUNT
        is_failing |= any(claim.follows_failed_retry for claim in claims)
        is_retry = restart_count > 0 or claim_manager.is_retry(
            round_index, progress.busy_start_time
        )
        is_retry |= self._attempt_indices.get(progress.row_attempt, 0) != 0
        is_handover = any(claim.kind == "handover" for claim in claims)
        if not (is_handover and claim_manager.overlaps_predecessor):
            is_failing |= attempt_index == RECORDED_ATTEMPT_COUNT
        # Training ahead of a commit is of no use for as long as that manifest cannot be written.
        is_ahead = self._run.get_open_round_index() > round_index
        is_advancing = not (is_failing or is_ahead) and (progress.has_started_task or not is_retry)
        return is_retry, is_advancing
