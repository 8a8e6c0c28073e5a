"""The start of an invocation, in which downloads overlap with loading the kernels."""

import asyncio
from dataclasses import dataclass
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.model import Model
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.errors import WorkerImageError
from scatterfit.fleet.children import Children
from scatterfit.fleet.diagnosis import store_failures
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.launch import invoke_workers
from scatterfit.protocol.claims import get_worker_shards
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import conclude_run
from scatterfit.protocol.records import wait_until_visible
from scatterfit.protocol.replay import apply_replay
from scatterfit.protocol.run import Run, commit_initial_version, read_run
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.protocol.stages import Stage
from scatterfit.storage.client import StoreClient
from scatterfit.worker.budget import PREPARATION_BUDGET, MemoryBudget, plan_memory_budget
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RunComplete, WorkerExit
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.heartbeats import HeartbeatWriter
from scatterfit.worker.liveness.hosts import HostChooser
from scatterfit.worker.liveness.leases import LeaseKeeper
from scatterfit.worker.liveness.speed import SpeedMonitor
from scatterfit.worker.liveness.starvation import (
    free_quota_when_blocked,
    hand_over_when_partitioned,
    hand_over_when_starved,
    leave_blocked_environment,
)
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.liveness.utilization import MeteredRowSource, UtilizationMeter
from scatterfit.worker.prefetch import Prefetcher, RowKey
from scatterfit.worker.replica import ReplicaLoader
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.storage_ledger import StorageLedger
from scatterfit.worker.timing import STARTUP, Durations, Progress, Timeline

MIN_WARM_UP_SECONDS = 0.5
"""A warm-up that ended sooner could leave its environment to another warm-up of its fleet."""


@dataclass
class Startup:
    """Builds the `WorkerContext`. Its background tasks run in `scope` until the invocation ends."""

    runtime: Runtime
    invocation: Invocation
    client: StoreClient
    scope: TaskScope
    timeline: Timeline
    progress: Progress
    children: Children
    host_chooser: HostChooser
    run: Run | None = None
    """Set once the spec is read, so that a later error can be recorded in the control log."""
    prefetcher: Prefetcher | None = None

    def __post_init__(self) -> None:
        self.storage_ledger = StorageLedger(self.client.usage)
        self._row_lock = asyncio.Lock()
        self._utilization = UtilizationMeter(
            self.runtime.get_cpu_seconds,
            self.client.usage,
            self.invocation.fleet.memory_mb,
            is_successor=self.invocation.elapsed_seconds > 0,
        )

    async def create_context(self) -> WorkerContext:
        """Return when the model is loaded, or raise `WorkerExit` if the worker is not needed."""
        if self.invocation.is_quota_probe:
            raise WorkerExit("probed the concurrency quota")
        if self.invocation.is_spare and not await self.host_chooser.compete_for_spare():
            raise WorkerExit("another candidate for the spare has a faster host")
        start_time = get_monotonic_time() if self.invocation.is_spare else self.timeline.start_time
        if self.invocation.store_timeout_seconds is not None:
            self.client.retry_timeout_seconds = self.invocation.store_timeout_seconds
            self.scope.start(leave_blocked_environment(self.runtime, self.client, self.invocation))
        fleet = self.invocation.fleet
        self.client.share_rate_limits(fleet.worker_count, self.runtime.buckets)
        self.scope.start(self._invoke_descendants())
        run = await self._read_run()
        self.run = run
        _check_kernel_version(run)
        # The loop replaces this model if an earlier stage has revised the input of the open one.
        stage = run.topology.list_fleet_stages(self.invocation.fleet_index)[0]
        if self.invocation.is_warm_up:
            await self._warm_environment(run, stage)
        if stage.fleet_index:  # The store may show the launch before the commit that caused it.
            await run.get_commit(stage.rounds.start - 1)
        model = self.scope.start(self._load_model(run, stage))
        spec = run.spec
        worker_index = self.invocation.worker_index
        shards = get_worker_shards(worker_index, spec.shard_count, fleet.worker_count)
        budget = PREPARATION_BUDGET
        if run.topology.is_model_fleet(stage.fleet_index):
            budget = plan_memory_budget(spec.job, len(shards), fleet.memory_mb)
        rows = self.scope.start(self._open_rows(run, shards, budget))
        durations = Durations(self.invocation.durations)
        supervisor, claim_manager = await self._join_run(run, durations)
        prefetcher = await rows
        own_index = claim_manager.own_index
        replica = ReplicaLoader(
            self.runtime, run, model, self.scope, self.timeline, own_index, stage.base_round_index
        )
        if (
            not run.is_finished()
            and run.get_open_stage().base_round_index == stage.base_round_index == 0
        ):
            if not run.get_open_stage().spec.has_working_sets:
                replica.start_advance(run.get_open_round_index() - 1)
            prefetcher.set_plan([RowKey(run.get_open_round_index(), shard) for shard in shards])
        await model
        # An outage of the store says nothing about how long other workers take to start.
        start_time = max(start_time, self.client.last_outage_time)
        durations.add_sample(STARTUP, get_monotonic_time() - start_time)
        speed_log = SpeedLog(self.client, run.keys, f"launch-{self.invocation.launch_epoch}")
        return WorkerContext(
            runtime=self.runtime,
            invocation=self.invocation,
            run=run,
            scope=self.scope,
            timeline=self.timeline,
            progress=self.progress,
            storage_ledger=self.storage_ledger,
            utilization=self._utilization,
            durations=durations,
            speed=SpeedMonitor(speed_log, worker_index, durations, self.timeline),
            supervisor=supervisor,
            claim_manager=claim_manager,
            budget=budget,
            stage=stage,
            model=model.result(),
            prefetcher=prefetcher,
            replica=replica,
            row_lock=self._row_lock,
        )

    async def _warm_environment(self, run: Run, stage: Stage) -> NoReturn:
        """Leave an environment with loaded kernels, which the platform keeps without a charge."""
        await gather([self._load_model(run, stage), asyncio.sleep(MIN_WARM_UP_SECONDS)])
        await self.host_chooser.probe_for_fleet()
        raise WorkerExit("loaded the kernels for the next fleet")

    async def _invoke_descendants(self) -> None:
        first_index = self.invocation.worker_index + 1
        indices = range(first_index, first_index + self.invocation.descendant_count)
        template = replace(self.invocation, is_predecessor_dead=False)
        await invoke_workers(self.children.invoke, template, indices)

    async def _read_run(self) -> Run:
        client = self.client
        run_id = self.invocation.run_id
        run = await wait_until_visible(
            client, lambda: read_run(client, self.runtime.buckets, run_id), "the spec"
        )
        run.is_worker = True
        return apply_replay(run, self.invocation.replay)

    async def _load_model(self, run: Run, stage: Stage) -> Model:
        with self.progress.mark_busy(), self.timeline.record_span(0, "load kernels"):
            return await self.runtime.load_model(run, stage)

    async def _open_rows(self, run: Run, shards: range, budget: MemoryBudget) -> Prefetcher:
        """A worker of the first launch assumes that round 1 is open, and starts its downloads."""
        source = MeteredRowSource(await self.runtime.open_rows(run), self._utilization)
        self.prefetcher = Prefetcher(source, budget.prefetch_bytes, budget.retained_bytes)
        if self.invocation.is_first_launch and run.topology.has_initial_stage:
            self.prefetcher.set_plan([RowKey(1, shard) for shard in shards])
        return self.prefetcher

    async def _join_run(self, run: Run, durations: Durations) -> tuple[Supervisor, ClaimManager]:
        """Claim the worker index if it is free, and start the tasks that keep the run live."""
        runtime = self.runtime
        invocation = self.invocation
        async with TaskScope() as scope:
            commit_search = scope.start(run.find_latest_commit())
            control = await find_latest_control(run, min_epoch=invocation.launch_epoch)
            await commit_search
        if run.latest is None:  # The submitter was interrupted.
            await commit_initial_version(run, runtime.get_wall_time())
        if run.is_finished():
            if invocation.worker_index == 0:
                await conclude_run(run, control, runtime.launcher_id, runtime.get_wall_time())
            raise RunComplete
        supervisor = Supervisor(runtime, run, invocation, control, self.progress)
        claim_manager = ClaimManager(
            runtime, run, invocation, self.scope, self.timeline, durations, self.children
        )
        if supervisor.is_core_worker and invocation.store_timeout_seconds is None:
            self.scope.start(
                free_quota_when_blocked(
                    runtime, self.client, self.progress, supervisor, claim_manager
                )
            )
        # Only a holder can show a sign of life.
        await claim_manager.join(is_ready=invocation.claims_at_once)
        self.scope.start(supervisor.enforce_idle_timeouts())
        if control.restart_count and not invocation.elapsed_seconds:
            claim_manager.alarm.count_deaths(control.launched_count)
        elif invocation.is_predecessor_dead:
            claim_manager.alarm.count_deaths()
        leases = LeaseKeeper(run, runtime.launcher_id, supervisor, claim_manager, self.progress)
        self.scope.start(leases.start_tasks(self.scope))
        if not invocation.is_predecessor_starved:
            memory_mb = invocation.fleet.memory_mb
            self.scope.start(
                hand_over_when_starved(
                    runtime, self.client, self.progress, claim_manager, self._row_lock, memory_mb
                )
            )
            self.scope.start(hand_over_when_partitioned(supervisor, claim_manager))
        if supervisor.is_core_worker:
            self.scope.start(supervisor.record_stalls())
        self.scope.start(supervisor.grow_memory_after_kills(self.children.memory_failures))
        self.scope.start(store_failures(run, self.children, supervisor.find_own_failure))
        heartbeats = HeartbeatWriter(
            runtime, run, supervisor, claim_manager, self.progress, self._utilization
        )
        self.scope.start(heartbeats.record_row_attempts())
        self.scope.start(heartbeats.write_task_heartbeats())
        self.scope.start(heartbeats.write_round_heartbeats())
        self.scope.start(heartbeats.write_slowdown_heartbeats())
        return supervisor, claim_manager


def _check_kernel_version(run: Run) -> None:
    """This precedes every commit, because even version 0 differs between kernel versions."""
    if run.spec.kernel_version != KERNEL_VERSION:
        raise WorkerImageError(
            f"the run needs kernel version {run.spec.kernel_version}, "
            f"and the worker has {KERNEL_VERSION}"
        )
