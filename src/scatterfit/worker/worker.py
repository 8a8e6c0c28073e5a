"""One invocation: join the run, serve rounds, and hand over before the lifetime ends."""

import asyncio
import traceback
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.billing import WORKER_BYTES_PER_SECOND, Usage, compute_cost
from scatterfit.core.concurrency import TaskScope, gather, get_monotonic_time
from scatterfit.core.model import Model
from scatterfit.errors import (
    CorruptObjectError,
    DamagedVersionError,
    InputUnavailableError,
    InvalidInputError,
    InvalidJobError,
    ModelError,
    StoreError,
    StoreUnavailableError,
    VersionPrunedError,
    WorkerImageError,
)
from scatterfit.fleet.children import Children
from scatterfit.fleet.diagnosis import store_failures
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.launch import invoke_workers
from scatterfit.fleet.meter import (
    COLD_START_SECONDS,
    UsageMeter,
    describe_cost_limit,
    estimate_exit_cost,
)
from scatterfit.protocol.claims import get_worker_shards
from scatterfit.protocol.control import Control, find_latest_control
from scatterfit.protocol.failures import Failure, write_failure
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.outcome import has_succeeded, record_success
from scatterfit.protocol.records import encode_record, wait_until_visible
from scatterfit.protocol.replay import apply_replay
from scatterfit.protocol.reports import InvocationReport
from scatterfit.protocol.run import Run, open_run, read_run
from scatterfit.protocol.versions import is_superseded
from scatterfit.storage.client import StoreClient
from scatterfit.worker.budget import plan_memory_budget
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import BudgetSpent, RoundCorrupted, RoundInterrupted, WorkerExit
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.heartbeats import HeartbeatWriter
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.liveness.takeover import STARTUP
from scatterfit.worker.prefetch import Prefetcher, RowKey
from scatterfit.worker.replica import ReplicaLoader
from scatterfit.worker.rounds.round import ROUND, Round
from scatterfit.worker.runtime import RowSource, Runtime
from scatterfit.worker.timing import Durations, Progress, Timeline

EXIT_MARGIN_SECONDS = 0.4
REPORT_TIMEOUT_SECONDS = 2.0
OUTAGE_REPORT_TIMEOUT_SECONDS = 0.25
STOP_TIMEOUT_SECONDS = 2.0
MAX_GENERATIONS_PER_ROUND = 8
RUN_COMPLETE = "the run is complete"
REPAIRABLE_ERRORS = (
    CorruptObjectError,
    ImportError,
    InputUnavailableError,
    InvalidJobError,
    StoreError,
    WorkerImageError,
)
"""Faults of the store or of the installed code. They stall the run until someone repairs them."""
FINAL_ERRORS = (InvalidInputError, ModelError)
"""Failures that follow from the spec, so that every attempt would repeat them."""


async def run_worker(runtime: Runtime, invocation: Invocation) -> InvocationReport:
    """Serve `invocation` until it has nothing left to do, and store its report."""
    return await _Worker(runtime, invocation).run_and_report()


class _Worker:
    def __init__(self, runtime: Runtime, invocation: Invocation) -> None:
        self._runtime = runtime
        self._invocation = invocation
        self._client = StoreClient(runtime.store, runtime.random)
        self._keys = KeyLayout(invocation.run_id, runtime.buckets)
        self._timeline = Timeline(self._client.usage)
        self._progress = Progress()
        self._durations = Durations(invocation.durations)
        self._scope = TaskScope()
        self._children = Children(runtime, self._scope)
        self._run: Run | None = None
        self._prefetcher: Prefetcher | None = None
        self._has_rows = False
        self._meter = UsageMeter(
            self._client,
            self._keys,
            runtime.launcher_id,
            self._get_committed_cost,
            invocation.budget_usd,
            invocation.fleet.worker_count,
            invocation.fleet.memory_mb,
        )

    async def run_and_report(self) -> InvocationReport:
        start_time = self._runtime.get_wall_time()
        error = None
        is_outage = False
        try:
            await self._serve_until_exit()
        except WorkerExit as signal:
            exit_reason = str(signal)
        except Exception as exception:
            is_outage = isinstance(exception, StoreUnavailableError)
            exit_reason = "error"
            error = traceback.format_exc()
        if (prefetcher := self._prefetcher) is not None:
            prefetcher.set_plan([])
        first_row_time = prefetcher.first_row_time if prefetcher else None
        report = InvocationReport(
            invocation_id=self._runtime.launcher_id,
            worker_index=self._invocation.worker_index,
            start_time=start_time,
            duration_seconds=self._timeline.get_elapsed_seconds(),
            exit_reason=exit_reason,
            error=error,
            usage=self._get_usage(),
            input_bytes=prefetcher.input_bytes if prefetcher else 0,
            first_row_seconds=first_row_time and first_row_time - self._timeline.start_time,
            peak_memory_mb=self._runtime.get_peak_memory_mb(),
            spans=self._timeline.spans,
        )
        is_outage |= get_monotonic_time() - self._client.last_outage_time < REPORT_TIMEOUT_SECONDS
        timeout_seconds = OUTAGE_REPORT_TIMEOUT_SECONDS if is_outage else REPORT_TIMEOUT_SECONDS
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._store_exit_records(report)
        return report

    async def _store_exit_records(self, report: InvocationReport) -> None:
        client = self._client
        keys = self._keys
        writes = [client.put(keys.get_report(report.invocation_id), encode_record(report))]
        if report.exit_reason != RUN_COMPLETE:  # Nothing reads the usage of a complete run.
            writes.append(self._meter.write_final_entry(self._get_cost()))
        if report.error is not None:
            failure = Failure("worker", report.error.strip().splitlines()[-1])
            writes.append(write_failure(client, keys, failure))
        await gather(writes)

    def _get_usage(self, startup_seconds: float = 0.0) -> Usage:
        seconds = startup_seconds + self._timeline.get_elapsed_seconds()
        gb_seconds = seconds * self._invocation.fleet.memory_mb / 1024
        return replace(self._client.usage, invocation_count=1, gb_seconds=gb_seconds)

    def _get_cost(self) -> float:
        return compute_cost(self._get_usage(COLD_START_SECONDS)).total

    def _get_committed_cost(self) -> float:
        """Include the queued invocations, which start and are billed even if the run has ended."""
        exit_usd = estimate_exit_cost(self._invocation.fleet.memory_mb)
        # A replacement is queued behind the event of the worker that it replaces.
        return self._get_cost() + 2 * self._children.queued_count * exit_usd

    async def _enforce_cost_limit(self) -> NoReturn:
        await self._meter.wait_for_limit(must_read_first=self._invocation.elapsed_seconds > 0)
        raise BudgetSpent

    async def _stall_at_cost_limit(self) -> NoReturn:
        """Record the stall. The invocation is billed meanwhile, so it does not await an outage."""
        runtime = self._runtime
        invocation = self._invocation
        async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
            run = self._run or await open_run(self._client, runtime.buckets, invocation.run_id)
            control = await find_latest_control(run, min_epoch=invocation.launch_epoch)
            supervisor = Supervisor(runtime, run, invocation, control, self._progress)
            if run.is_finished():
                await self._conclude_run(run, control)
                raise WorkerExit(RUN_COMPLETE)
            await supervisor.end_run("stalled", describe_cost_limit(run, control))

    async def _serve_until_exit(self) -> NoReturn:
        """End or repair the run on an error that any other worker would get too."""
        try:
            async with self._scope as scope:
                scope.start(self._exit_before_lifetime())
                scope.start(self._enforce_cost_limit())
                scope.start(self._meter.raise_on_unrecorded_usage())
                await scope.wait_for(scope.start(self._join_and_serve()))
        except BudgetSpent:
            await self._stall_at_cost_limit()
        except (*REPAIRABLE_ERRORS, *FINAL_ERRORS) as error:
            if isinstance(error, StoreUnavailableError) or self._run is None:
                raise
            control = await find_latest_control(self._run, min_epoch=self._invocation.launch_epoch)
            supervisor = Supervisor(
                self._runtime, self._run, self._invocation, control, self._progress
            )
            if isinstance(error, DamagedVersionError) and error.run_id == self._run.spec.run_id:
                await supervisor.start_replay(error)
            if isinstance(error, REPAIRABLE_ERRORS):
                await supervisor.end_run("stalled", str(error))
            await supervisor.end_run("failed", str(error), isinstance(error, InvalidInputError))

    async def _join_and_serve(self) -> NoReturn:
        runtime = self._runtime
        invocation = self._invocation
        client = self._client
        self._scope.start(self._invoke_descendants())
        stored_run = await wait_until_visible(
            client, lambda: read_run(client, runtime.buckets, invocation.run_id), "the spec"
        )
        stored_run.is_worker = True
        run = self._run = apply_replay(stored_run, invocation.replay)
        model = self._scope.start(self._load_model(run))
        spec = run.spec
        worker_count = invocation.fleet.worker_count
        shards = get_worker_shards(invocation.worker_index, spec.shard_count, worker_count)
        budget = plan_memory_budget(spec.job, len(shards), invocation.fleet.memory_mb)
        rows = self._scope.start(self._open_rows(run, shards, budget.prefetch_bytes))
        supervisor, claim_manager = await self._join_run(run)
        source, prefetcher = await rows
        replica = ReplicaLoader(runtime, run, model, self._scope, self._timeline)
        # These downloads overlap with loading the kernels.
        if run.latest is not None and not run.is_finished():
            replica.start_advance(run.get_open_round_index() - 1)
            await self._accept_staged_input(run, source)
            prefetcher.set_plan([RowKey(run.get_open_round_index(), shard) for shard in shards])
        context = WorkerContext(
            runtime=runtime,
            run=run,
            scope=self._scope,
            timeline=self._timeline,
            progress=self._progress,
            durations=self._durations,
            supervisor=supervisor,
            claim_manager=claim_manager,
            budget=budget,
            model=await model,
            source=source,
            prefetcher=prefetcher,
            replica=replica,
        )
        await self._serve_rounds(context)

    async def _open_rows(
        self, run: Run, shards: range, prefetch_bytes: int
    ) -> tuple[RowSource, Prefetcher]:
        """A worker of the first launch assumes that round 1 is open, and starts its downloads."""
        source = await self._runtime.open_rows(run)
        prefetcher = self._prefetcher = Prefetcher(source, prefetch_bytes)
        if self._invocation.is_first_launch and not run.spec.needs_staging:
            source.set_staged(())
            self._has_rows = True
            prefetcher.set_plan([RowKey(1, shard) for shard in shards])
        return source, prefetcher

    async def _accept_staged_input(self, run: Run, source: RowSource) -> None:
        if not self._has_rows:
            source.set_staged((await run.get_commit(0)).manifest.staged)
            self._has_rows = True

    async def _load_model(self, run: Run) -> Model:
        with self._progress.mark_busy(), self._timeline.record_span(0, "load kernels"):
            return await self._runtime.load_model(run)

    async def _join_run(self, run: Run) -> tuple[Supervisor, ClaimManager]:
        runtime = self._runtime
        invocation = self._invocation
        async with TaskScope() as scope:
            commit_search = scope.start(run.find_latest_commit())
            control = await find_latest_control(run, min_epoch=invocation.launch_epoch)
            await commit_search
        if run.is_finished():
            if invocation.worker_index == 0:
                await self._conclude_run(run, control)
            raise WorkerExit(RUN_COMPLETE)
        supervisor = Supervisor(runtime, run, invocation, control, self._progress)
        claim_manager = ClaimManager(
            runtime, run, invocation, self._scope, self._timeline, self._durations, self._children
        )
        await claim_manager.join(is_ready=False)
        self._scope.start(supervisor.enforce_idle_timeouts())
        if supervisor.is_core_worker:
            self._scope.start(supervisor.record_stalls())
        self._scope.start(store_failures(run, self._children))
        heartbeats = HeartbeatWriter(runtime, run, supervisor, claim_manager, self._progress)
        self._scope.start(heartbeats.write_task_heartbeats())
        self._scope.start(heartbeats.write_round_heartbeats())
        return supervisor, claim_manager

    async def _serve_rounds(self, worker: WorkerContext) -> NoReturn:
        run = worker.run
        supervisor = worker.supervisor
        # An outage of the store says nothing about how long other workers take to start.
        start_time = max(self._timeline.start_time, self._client.last_outage_time)
        worker.durations.add_sample(STARTUP, get_monotonic_time() - start_time)
        self._scope.start(self._hand_over_in_time(worker))
        max_attempt_count = supervisor.control.limits.max_attempt_count
        self._scope.start(worker.claim_manager.take_over_failed_children(max_attempt_count))
        corrupt_rounds = []
        while await self._has_open_round(run):
            worker.claim_manager.release_superseded()
            if run.latest is not None:
                await supervisor.expand_fleet()
                await self._accept_staged_input(run, worker.source)
            self._progress.reset_idle_time()
            current = Round(worker)
            try:
                await current.run_until_commit()
                continue
            except RoundInterrupted:
                pass
            except VersionPrunedError:
                await run.find_latest_commit()
            except DamagedVersionError as error:
                if not await is_superseded(run, error):
                    raise
            except RoundCorrupted as error:
                index = current.outputs.round_index
                corrupt_rounds.append(index)
                if corrupt_rounds.count(index) > MAX_GENERATIONS_PER_ROUND:
                    await supervisor.stall_run(f"objects are corrupt in every generation: {error}")
                if await run.read_commit(index) is None:
                    await supervisor.start_next_generation(current.outputs.generation, str(error))
            # The exception and its frames form a cycle, which may hold a slice.
            del current
            self._runtime.free_unreachable_objects()
        if 0 in worker.claim_manager.held:
            await self._conclude_run(run, supervisor.control)
        raise WorkerExit(RUN_COMPLETE)

    async def _has_open_round(self, run: Run) -> bool:
        replay = self._invocation.replay
        if replay is not None and run.get_open_round_index() == replay.last_round_index + 1:
            await run.find_latest_commit()  # The rounds after a replay may be committed already.
        return not run.is_finished()

    async def _conclude_run(self, run: Run, control: Control) -> None:
        """Accept the committed result and delete the intermediate objects, unless cancelled."""
        runtime = self._runtime
        control = await record_success(run, control, runtime.launcher_id, runtime.get_wall_time())
        if has_succeeded(run, control):
            await sweep_finished_run(run)

    async def _invoke_descendants(self) -> None:
        first_index = self._invocation.worker_index + 1
        indices = range(first_index, first_index + self._invocation.descendant_count)
        await invoke_workers(self._children.invoke, self._invocation, indices)

    async def _exit_before_lifetime(self) -> None:
        await asyncio.sleep(self._runtime.get_remaining_seconds() - EXIT_MARGIN_SECONDS)
        raise WorkerExit("the lifetime ended")

    async def _hand_over_in_time(self, worker: WorkerContext) -> None:
        """Start the successor early enough that it can load the model and join a round."""
        parameter_count = worker.run.spec.job.model.parameter_count or 0
        startup_seconds = 2 + 2 * worker.durations.get_typical(STARTUP, default=0.0)
        startup_seconds += 8 * parameter_count / WORKER_BYTES_PER_SECOND
        while True:
            round_seconds = min(worker.durations.get_typical(ROUND, default=1.0), 10.0)
            lifetime_seconds = self._invocation.fleet.lifetime_seconds
            lead_seconds = min(startup_seconds + 2 * round_seconds, lifetime_seconds / 2)
            spare_seconds = self._runtime.get_remaining_seconds() - lead_seconds
            if spare_seconds <= 0 and worker.claim_manager.has_joined:
                break
            await asyncio.sleep(max(0.1, spare_seconds / 2))
        has_progressed = self._progress.is_advancing(self._invocation.has_predecessor_progressed)
        attempt_count = worker.claim_manager.get_attempt_count(
            worker.claim_manager.held.get(worker.claim_manager.own_index)
        )
        limits = worker.supervisor.control.limits
        if not has_progressed and attempt_count >= limits.max_attempt_count:
            await worker.supervisor.stall_run(
                f"worker {worker.claim_manager.own_index} finished no task within "
                f"workers.lifetime_seconds = {lifetime_seconds} in {attempt_count} attempts"
            )
        await worker.claim_manager.hand_over(has_progressed)
