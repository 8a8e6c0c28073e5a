"""One invocation: start, serve rounds, and turn whatever ends it into a report."""

import asyncio
import traceback
from typing import NamedTuple, NoReturn

from scatterfit.core.concurrency import TaskScope
from scatterfit.errors import (
    CorruptObjectError,
    DamagedVersionError,
    FunctionError,
    InputUnavailableError,
    InvalidInputError,
    InvalidJobError,
    MemoryLimitError,
    ModelError,
    StoreError,
    StoreUnavailableError,
    WorkerImageError,
)
from scatterfit.fleet.children import Children
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.meter import describe_cost_limit
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import conclude_run
from scatterfit.protocol.reports import InvocationReport
from scatterfit.protocol.run import Run, open_run
from scatterfit.storage.client import StoreClient
from scatterfit.worker.accounting import InvocationAccount
from scatterfit.worker.capacity import grow_fleet_with_quota, shrink_fleet_at_quota
from scatterfit.worker.exceptions import BudgetSpent, RunComplete, StagesComplete, WorkerExit
from scatterfit.worker.lifetime import exit_before_lifetime, hand_over_in_time
from scatterfit.worker.liveness.hosts import HostChooser, HostHistory
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.rounds.loop import serve_rounds
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.startup import Startup
from scatterfit.worker.timing import Progress, Timeline
from scatterfit.worker.warm_ups import keep_next_fleet_warm

STOP_TIMEOUT_SECONDS = 2.0
FORWARDING_SECONDS = 3.0
REPAIRABLE_ERRORS = (
    CorruptObjectError,
    ImportError,
    InputUnavailableError,
    InvalidJobError,
    MemoryLimitError,
    StoreError,
    WorkerImageError,
)
"""Faults of the store or of the function. They stall the run until someone repairs them."""
FINAL_ERRORS = (InvalidInputError, ModelError)
"""Failures that follow from the spec, so that every attempt would repeat them."""


class WorkerResult(NamedTuple):
    report: InvocationReport
    is_run_complete: bool
    """Whether the invocation ended with `RunComplete`."""


async def run_worker(
    runtime: Runtime,
    invocation: Invocation,
    start_seconds: float = 0.0,
    host: HostHistory | None = None,
) -> WorkerResult:
    """Serve `invocation` until it has nothing left to do, and store its report.

    `start_seconds` is the billed time before this call, that of a cold start. `host` is what
    earlier invocations in this execution environment have learned.
    """
    return await _Worker(runtime, invocation, start_seconds, host or HostHistory()).run_and_report()


class _Worker:
    def __init__(
        self, runtime: Runtime, invocation: Invocation, start_seconds: float, host: HostHistory
    ) -> None:
        self._runtime = runtime
        self._invocation = invocation
        self._client = StoreClient(runtime.store, runtime.random)
        self._timeline = Timeline(self._client.usage)
        self._host_chooser = HostChooser(runtime, self._client, invocation, self._timeline, host)
        self._progress = Progress()
        self._scope = TaskScope()
        children = Children(runtime, self._scope)
        self._account = InvocationAccount(
            runtime, invocation, self._client, self._timeline, children, start_seconds
        )
        self._startup = Startup(
            runtime,
            invocation,
            self._client,
            self._scope,
            self._timeline,
            self._progress,
            children,
            self._host_chooser,
        )

    async def run_and_report(self) -> WorkerResult:
        start_time = self._runtime.get_wall_time()
        try:
            if await self._host_chooser.reject_launch():
                await self._forward_invocation()
            await self._serve_until_exit()
        except Exception as exception:
            # The exception itself would keep the frames of the round, and their buffers, alive.
            cause = type(exception)
            is_error = not isinstance(exception, WorkerExit)
            exit_reason = "error" if is_error else str(exception)
            error = traceback.format_exc() if is_error else None
        if cause in (RunComplete, StagesComplete):
            self._startup.storage_ledger.record_completion()
        if (prefetcher := self._startup.prefetcher) is not None:
            prefetcher.set_plan([])
        first_row_time = prefetcher.first_row_time if prefetcher else None
        report = InvocationReport(
            invocation_id=self._runtime.launcher_id,
            worker_index=self._invocation.worker_index,
            launch_epoch=self._invocation.launch_epoch,
            start_time=start_time,
            duration_seconds=self._timeline.get_elapsed_seconds(),
            exit_reason=exit_reason,
            error=error,
            usage=self._account.get_usage(),
            input_bytes=prefetcher.source.downloaded_bytes if prefetcher else 0,
            first_row_seconds=first_row_time and first_row_time - self._timeline.start_time,
            peak_memory_mb=self._runtime.get_peak_memory_mb(),
            spans=self._timeline.spans,
            decisions=self._timeline.decisions,
            environment_id=self._runtime.read_environment_id(),
        )
        await self._account.store_exit_records(report, cause)
        return WorkerResult(report, cause is RunComplete)

    async def _forward_invocation(self) -> None:
        """Occupy this environment until the platform has chosen another one, unless it refuses."""
        try:
            await self._runtime.invoke(self._invocation)
        except FunctionError:
            return
        await asyncio.sleep(FORWARDING_SECONDS)
        raise WorkerExit("forwarded from a slow host")

    async def _serve_until_exit(self) -> NoReturn:
        try:
            async with self._scope as scope:
                scope.start(exit_before_lifetime(self._runtime))
                scope.start(self._account.enforce_cost_limit())
                scope.start(self._account.meter.raise_on_unrecorded_usage())
                await scope.wait_for(scope.start(self._start_and_serve()))
        except BudgetSpent:
            await self._stall_at_cost_limit()
        except (*REPAIRABLE_ERRORS, *FINAL_ERRORS) as error:
            if isinstance(error, StoreUnavailableError) or self._startup.run is None:
                raise
            if self._invocation.is_warm_up:  # The fleet that follows it handles the error.
                raise
            await self._end_or_repair_run(self._startup.run, error)

    async def _start_and_serve(self) -> NoReturn:
        worker = await self._startup.create_context()
        self._scope.start(hand_over_in_time(worker, self._account.meter))
        max_attempt_count = worker.supervisor.control.limits.max_attempt_count
        self._scope.start(worker.claim_manager.take_over_failed_children(max_attempt_count))
        self._scope.start(keep_next_fleet_warm(worker))
        self._scope.start(shrink_fleet_at_quota(worker))
        self._scope.start(grow_fleet_with_quota(worker))
        await serve_rounds(worker)

    async def _stall_at_cost_limit(self) -> NoReturn:
        """Record the stall. The invocation is billed meanwhile, so it does not await an outage."""
        runtime = self._runtime
        async with asyncio.timeout(STOP_TIMEOUT_SECONDS):
            run_id = self._invocation.run_id
            run = self._startup.run or await open_run(self._client, runtime.buckets, run_id)
            async with TaskScope() as scope:
                # The startup may have ended before it had found the round that the reason names.
                commit_search = scope.start(run.find_latest_commit())
                supervisor = await self._open_supervisor(run)
                await asyncio.wait([commit_search], timeout=STOP_TIMEOUT_SECONDS / 4)
            control = supervisor.control
            if run.is_finished():
                await conclude_run(run, control, runtime.launcher_id, runtime.get_wall_time())
                raise RunComplete
            await supervisor.end_run("stalled", describe_cost_limit(run, control))

    async def _end_or_repair_run(self, run: Run, error: Exception) -> NoReturn:
        """Handle an `error` that any other worker would get too."""
        supervisor = await self._open_supervisor(run)
        if isinstance(error, DamagedVersionError) and error.run_id == run.spec.run_id:
            await supervisor.start_replay(error)
        if isinstance(error, MemoryLimitError):
            await supervisor.raise_memory(error)
        if isinstance(error, REPAIRABLE_ERRORS):
            await supervisor.end_run("stalled", str(error))
        await supervisor.end_run("failed", str(error), isinstance(error, InvalidInputError))

    async def _open_supervisor(self, run: Run) -> Supervisor:
        control = await find_latest_control(run, min_epoch=self._invocation.launch_epoch)
        return Supervisor(self._runtime, run, self._invocation, control, self._progress)
