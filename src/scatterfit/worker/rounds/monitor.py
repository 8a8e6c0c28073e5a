"""Finds the task that holds up a round, and takes over the worker index that owes it."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time, map_concurrently
from scatterfit.fleet.launch import has_descendants
from scatterfit.fleet.watchdog import read_write_time
from scatterfit.protocol.claims import Claim, Heartbeat
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.progress import MAX_CLOCK_ERROR_SECONDS, read_clock_offset, read_object_age
from scatterfit.protocol.topology import Task
from scatterfit.storage.interface import Location
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.liveness.hangs import HangDetector, HolderBuckets
from scatterfit.worker.liveness.takeover import (
    MAX_SILENCE_SECONDS,
    Holder,
    MissingTask,
    Observer,
    compute_takeover_time,
    get_heartbeat_timeout,
    is_holder_slow,
)
from scatterfit.worker.liveness.utilization import is_slow
from scatterfit.worker.rounds.waiting import Wait, Waiter
from scatterfit.worker.timing import MERGE_PHASE, ROW_PHASE, STARTUP

MAX_SEARCHER_COUNT = 75
LATE_SEARCH_SECONDS = 5.0
LATE_RANK_COUNT = 3
"""This many further workers of each group start to search every `LATE_SEARCH_SECONDS`."""
EARLY_PROBE_SECONDS = 3.0
"""The probe at a takeover would miss a hang that has just ended, so another one precedes it."""
TICK_SECONDS = 0.1
MAX_JITTER_SECONDS = 0.05
MAX_SLEEP_SECONDS = 1.5
"""If a takeover is further off, the monitor searches again: another task may be due first."""


class TakeoverMonitor:
    """Collects the inputs of `compute_takeover_time` with few requests, and acts on its result."""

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
        self._is_late_joiner = not worker.claim_manager.has_joined
        self._first_seen_times: dict[Task | Claim | Heartbeat, float] = {}
        self._holder_buckets = HolderBuckets(worker.run)
        self._clock_offset: float | None = None
        self._end_times: dict[int, float] = {}
        self._hangs = HangDetector(worker.run, worker.supervisor.get_partition_timeout())

    async def watch_waits(self) -> None:
        """Look for the cause of each overdue wait, until the round ends."""
        worker = self._worker
        random = worker.runtime.random
        round_index = self._outputs.round_index
        if self._is_late_joiner and (parent := await worker.run.get_parent_commit(round_index)):
            # A successor that restarted every deadline could be too short-lived to reach one.
            location = worker.run.get_manifest_location(parent.round_index)
            commit_time = await self._read_write_time(location, parent.manifest.commit_time)
            self._start_time = min(self._start_time, commit_time)
        # A search reads many keys, so in a large fleet only a few workers per group search often.
        worker_count = worker.supervisor.control.launched_count
        stride = max(1, math.isqrt(worker_count) // 4, worker_count // MAX_SEARCHER_COUNT)
        search_rank = worker.claim_manager.own_index % stride
        if self._outputs.stage.spec.has_phases and worker.supervisor.is_core_worker:
            search_rank = 0  # The other workers exit instead of searching.
        delay_seconds = LATE_SEARCH_SECONDS * math.ceil(search_rank / LATE_RANK_COUNT)
        while True:
            await asyncio.sleep(TICK_SECONDS * random.uniform(0.5, 1.5))
            now = get_monotonic_time() - delay_seconds
            overdue = [wait for wait in self._waiter.waits if wait.overdue_time < now]
            if not overdue:
                continue
            wait = random.choice(overdue)
            overdue_seconds = now - wait.overdue_time  # An input that arrives may postpone that.
            blocker = await self._find_blocker(wait)
            if blocker is None or not await self._try_takeover(*blocker):
                pause_seconds = min(3.0, 0.3 * math.sqrt(overdue_seconds))
                await asyncio.sleep(pause_seconds + delay_seconds)

    async def _find_blocker(self, wait: Wait) -> tuple[Task, int] | None:
        """Return a missing task whose inputs exist, and its distance from `wait`."""
        blocker = None
        depth = -1
        candidates = list(wait.pending)
        while task := await self._find_missing(candidates):
            blocker = task
            depth += 1
            candidates = self._outputs.graph.list_inputs(task)
        return None if blocker is None else (blocker, depth)

    async def _find_missing(self, tasks: list[Task]) -> Task | None:
        unknown = [task for task in tasks if task not in self._waiter.present]
        self._worker.runtime.random.shuffle(unknown)
        for batch in (unknown[:1], unknown[1:]):
            exists = await map_concurrently(self._probe_output, batch)
            if not all(exists):
                return batch[exists.index(False)]
        return None

    async def _probe_output(self, task: Task) -> bool:
        with self._hangs.observe_requests():
            exists = await self._outputs.has_output(task)
        if exists:
            self._waiter.record_input(task)
        return exists

    async def _try_takeover(self, task: Task, depth: int) -> bool:
        worker = self._worker
        claim_manager = worker.claim_manager
        index = worker.get_worker_index(task.shard_index)
        if index in claim_manager.list_current_indices() or index == claim_manager.own_index:
            return False
        missing_task = self._describe_task(task, depth)
        jitter_seconds = worker.runtime.random.uniform(0, MAX_JITTER_SECONDS)

        def get_remaining_seconds(holder: Holder | None) -> float:
            takeover_time = compute_takeover_time(missing_task, self._describe_observer(), holder)
            return takeover_time + jitter_seconds - get_monotonic_time()

        claim, holder = await self._read_ended_holder(index)
        while (remaining_seconds := get_remaining_seconds(holder)) > 0 or holder is None:
            if remaining_seconds > MAX_SLEEP_SECONDS:
                return False
            await asyncio.sleep(remaining_seconds)
            if task in self._waiter.present:
                return False
            with self._hangs.observe_requests():
                claim, holder = await self._read_holder(index)
            if claim is not None and get_remaining_seconds(holder) < EARLY_PROBE_SECONDS:
                holder = holder._replace(probe_time=await self._hangs.probe_once(task))
        if claim is not None and await self._is_leased(missing_task, claim, holder):
            return False
        hang_end_time = self._hangs.end_time
        with self._hangs.observe_requests():
            # A collected output is missing too, so the round must still be open.
            checks = [self._probe_output(task), self._check_for_changes()]
            may_be_blocked = claim is not None and not (holder.has_ended or holder.is_partitioned)
            await gather([*checks, self._hangs.probe_buckets()] if may_be_blocked else checks)
        if task in self._waiter.present or worker.run.get_open_round_index() > task.round_index:
            return False
        if may_be_blocked and self._hangs.end_time > hang_end_time:
            return False
        max_attempt_count = worker.supervisor.control.limits.max_attempt_count
        is_eviction = is_holder_slow(missing_task, self._describe_observer(), holder)
        # The end of a lifetime may have cut the last attempt short, so the previous one counts too.
        if (
            claim is None
            or claim_manager.get_attempt_count(claim) < max_attempt_count
            or await claim_manager.has_advanced_since(index, claim.attempt - holder.has_ended)
        ):
            return await claim_manager.take_over(index, claim, is_eviction=is_eviction)
        if not is_eviction:
            await worker.supervisor.stall_run(f"{task} failed in {max_attempt_count} attempts")
        return False

    async def _is_leased(self, task: MissingTask, claim: Claim, holder: Holder) -> bool:
        """Return whether the holder renews its lease, and may not owe a heartbeat yet.

        A hang that this worker has not noticed may have delayed the start of its task.
        """
        claim_manager = self._worker.claim_manager
        is_early = get_monotonic_time() < task.ready_time + MAX_SILENCE_SECONDS
        is_unfit = holder.has_ended or is_holder_slow(task, self._describe_observer(), holder)
        if is_unfit or not (is_early and claim_manager.alarm.is_active()):
            return False
        lease = await claim_manager.leases.read_lease(claim.worker_index)
        if lease is None or lease.invocation_id != claim.invocation_id or not lease.timeout_seconds:
            return False
        await asyncio.sleep(min(lease.timeout_seconds, MAX_SLEEP_SECONDS))
        return await claim_manager.leases.read_lease(claim.worker_index) != lease

    async def _read_ended_holder(self, worker_index: int) -> tuple[Claim | None, Holder | None]:
        """Like `_read_holder` if a lifetime has passed with no successor, as behind a quota."""
        worker = self._worker
        control = worker.supervisor.control
        lifetime_seconds = control.fleet.lifetime_seconds
        is_first_lifetime = worker.runtime.get_wall_time() < control.launch_time + lifetime_seconds
        if is_first_lifetime or get_monotonic_time() < self._end_times.get(worker_index, -math.inf):
            return None, None
        claim, holder = await self._read_holder(worker_index)
        if claim is None:
            launch = worker.run.keys.get_control(control.launch_epoch)
            end_time = await self._read_write_time(launch, control.launch_time) + lifetime_seconds
        else:
            end_time = holder.claim_time + (claim.remaining_seconds or lifetime_seconds)
        self._end_times[worker_index] = end_time
        if end_time > get_monotonic_time():
            return None, None
        return claim, holder._replace(has_ended=True)

    async def _is_store_responsive(self, worker_index: int, heartbeat: Heartbeat) -> bool:
        """Return False if a read that delayed the holder in this round is slow here too."""
        if heartbeat.pending_read and heartbeat not in self._first_seen_times:
            reference = self._worker.utilization.measure_reference()
            is_late = bool(heartbeat.utilization and is_slow(heartbeat.utilization, reference))
            await self._holder_buckets.probe_read(worker_index, heartbeat.pending_read, is_late)
        return not self._holder_buckets.delays_holder(worker_index)

    def _has_late_neighbor(self, worker_index: int) -> bool:
        """Adjacent sources read adjacent files. If those are slow, a repeat only adds load."""
        outputs = self._outputs
        if not outputs.stage.spec.has_phases:
            return False
        shards = self._worker.get_shards(worker_index)
        return any(
            Task(outputs.round_index, outputs.graph.first_step, index) not in self._waiter.present
            for index in (shards.start - 1, shards.stop)
            if index in outputs.graph.shards
        )

    def _describe_task(self, task: Task, depth: int) -> MissingTask:
        worker = self._worker
        graph = self._outputs.graph
        first_seen_time = self._first_seen_times.setdefault(task, get_monotonic_time())
        index = worker.get_worker_index(task.shard_index)
        return MissingTask(
            reads_rows=task.step in graph.row_steps,
            ready_time=self._start_time if task.step is graph.first_step else first_seen_time,
            depth=depth,
            is_owner_launch_root=has_descendants(index, worker.supervisor.control.launched_count),
        )

    def _describe_observer(self) -> Observer:
        worker = self._worker
        return Observer(
            launch_time=worker.supervisor.launch_time,
            round_start_time=self._start_time,
            last_outage_time=max(worker.run.client.last_outage_time, self._hangs.end_time),
            startup_seconds=worker.durations.get_latest(STARTUP, default=0.0),
            row_phase_seconds=worker.durations.get_latest(ROW_PHASE, default=math.inf),
            merge_phase_seconds=worker.durations.get_typical(MERGE_PHASE, default=4.0),
            worker_count=worker.supervisor.control.launched_count,
            takeover_count=len(worker.claim_manager.list_taken_over_indices()),
            utilization=worker.utilization.measure_reference(),
        )

    async def _read_holder(self, worker_index: int) -> tuple[Claim | None, Holder]:
        """Return the last claim of `worker_index`, and what it and the heartbeat say."""
        worker = self._worker
        claims = worker.claim_manager.claims
        async with TaskScope() as scope:
            heartbeat_read = scope.start(claims.read_heartbeat(worker_index))
            claim = await claims.find_latest(worker_index)
            heartbeat = await heartbeat_read
        if claim is None:
            return None, Holder()
        keys = worker.run.keys
        launch_epoch = worker.invocation.launch_epoch
        claim_location = keys.get_claim(launch_epoch, worker_index, claim.attempt)
        holder = Holder(
            claim_kind=claim.kind,
            claim_time=await self._date_record(claim, claim_location),
            claim_age_rounds=self._outputs.round_index - claim.round_index,
            attempt_count=worker.claim_manager.get_attempt_count(claim),
        )
        if heartbeat is None:
            return claim, holder
        # A busy worker's idle time is about its own task.
        if heartbeat not in self._first_seen_times and not worker.progress.busy_count:
            worker.progress.reset_idle_time()
        is_responsive = await self._is_store_responsive(worker_index, heartbeat)
        heartbeat_location = keys.get_heartbeat(launch_epoch, worker_index)
        heartbeat_time = await self._date_record(heartbeat, heartbeat_location)
        timeout_seconds = get_heartbeat_timeout(heartbeat.interval_seconds)
        is_current = get_monotonic_time() < heartbeat_time + timeout_seconds
        # A deleted claim hides the later ones, so the holder's may be newer than `claim`.
        attempt = heartbeat.claim_attempt
        is_from_holder = attempt is not None and attempt >= claim.attempt
        is_valid = is_current and is_from_holder
        may_be_slow_host = is_responsive and not self._has_late_neighbor(worker_index)
        return claim, holder._replace(
            heartbeat_time=heartbeat_time,
            utilization=heartbeat.utilization if is_valid and may_be_slow_host else None,
            is_partitioned=heartbeat.is_partitioned and is_valid,
            heartbeat_interval_seconds=heartbeat.interval_seconds,
        )

    async def _date_record(self, record: Claim | Heartbeat, location: Location) -> float:
        if record not in self._first_seen_times:
            self._first_seen_times[record] = await self._read_write_time(location, record.time)
        return self._first_seen_times[record]

    async def _read_write_time(self, location: Location, stated_time: float) -> float:
        """Return the monotonic time of a write. The store dates it if a clock is wrong."""
        run = self._worker.run
        is_wrong = await read_write_time(run, location, stated_time) != stated_time
        age_seconds = self._worker.runtime.get_wall_time() - stated_time
        if is_wrong or age_seconds < 0:
            age_seconds = await read_object_age(run, location)
        elif age_seconds > MAX_CLOCK_ERROR_SECONDS:  # This worker's clock may be ahead.
            get_wall_time = self._worker.runtime.get_wall_time
            if self._clock_offset is None:
                self._clock_offset = await self._worker.claim_manager.read_clock_offset()
            if (offset := self._clock_offset) is None:
                offset = await read_clock_offset(run, get_wall_time())
            age_seconds = max(0.0, get_wall_time() + offset - stated_time)
        return get_monotonic_time() - age_seconds
