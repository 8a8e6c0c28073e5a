"""The clients of a run: its submitter, and others that read, prune, cancel and resume."""

from __future__ import annotations

import asyncio
import traceback
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, TypeVar

import xxhash
from msgspec.structs import replace

from scatterfit.errors import (
    CorruptObjectError,
    DamagedVersionError,
    RunEndedError,
    StoreUnavailableError,
    VersionPrunedError,
)
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.protocol.outcome import read_success
from scatterfit.protocol.run import Run, open_run
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.maintenance.verification import verify_run
from scatterfit.service.runs.export import load_final_replica
from scatterfit.service.runs.follow import follow_replay, follow_run
from scatterfit.service.runs.lifecycle import NO_CHANGES, RunChanges, cancel_run, resume_run
from scatterfit.service.runs.reader import read_version, wait_for_version
from scatterfit.service.status import RunResult, read_status
from scatterfit.service.submission.start import start_run
from simulation.faults import OBJECT_FAULTS
from simulation.history import StatusRead, VersionRead
from simulation.readers import SimulatedVersionReader
from simulation.runtime import SimulatedRuntime
from simulation.spec import create_spec

if TYPE_CHECKING:
    from simulation.world import World

Result = TypeVar("Result")
Operation = Callable[[SimulatedRuntime, Run], Awaitable[Result]]

DETACHED_POLL_SECONDS = 10.0


class Clients:
    """Each operation has an agent and a `Run` of its own, like a command in a new process."""

    def __init__(self, world: World) -> None:
        self.agents: list[SimulatedRuntime] = []
        self._world = world
        self._loop = world.loop
        self._scenario = world.scenario
        self._history = world.history
        self._watcher: DeathWatcher | None = None

    def start_all(self) -> asyncio.Task[None]:
        """Return the submitter's task, which ends after the run."""
        return self._start_client(self._submit_and_follow())

    def _create_agent(self) -> SimulatedRuntime:
        self.agents.append(SimulatedRuntime(self._world, f"client-{len(self.agents)}"))
        return self.agents[-1]

    def _start_client(self, coroutine: Awaitable[object]) -> asyncio.Task[None]:
        async def record_error() -> None:
            try:
                await coroutine
            except Exception:
                self._history.errors.append(traceback.format_exc())

        return self._create_agent().start(record_error())

    async def _run_operation(
        self, operation: Operation[Result], delay_seconds: float = 0.0
    ) -> Result:
        """Return `operation(agent, run)`, which is repeated while the store is unavailable."""
        await asyncio.sleep(delay_seconds)
        while True:
            with suppress(StoreUnavailableError):
                agent = self._create_agent()
                run = await open_run(agent.create_client(), agent.buckets, self._history.run_id)
                return await operation(agent, run)

    async def _submit_and_follow(self) -> None:
        scenario = self._scenario
        history = self._history
        is_submitted = await self._submit_run()
        self._start_concurrent_clients()
        for remaining_count in reversed(range(scenario.max_resume_count + 1)):
            launch_time = self._loop.now if is_submitted else None
            is_submitted = True
            status = await self._run_operation(partial(self._wait_for_end, launch_time))
            if scenario.max_resume_count and self._has_task_outlasted_lifetime(status):
                changes = RunChanges(lifetime_seconds=900)
                await self._run_operation(partial(self._resume_run, changes=changes), 1.0)
                await asyncio.sleep(history.visibility_delay_seconds)
                status = await self._run_operation(partial(self._wait_for_end, self._loop.now))
            history.final_reason = status.reason
            is_final = status.state in ("succeeded", "failed")
            if is_final or not remaining_count or self._world.limits.is_stopped_for_cost():
                break
            if status.state == "stalled":
                history.stall_reasons.append(str(status.reason))
            delay = self._get_seconds_to_fault_end() if remaining_count == 1 else 1.0
            await self._run_operation(self._resume_run, delay)
            await asyncio.sleep(history.visibility_delay_seconds)
        history.final_state = status.state
        if status.state == "succeeded" and scenario.model != "sized":
            await self._check_final_version()

    async def _submit_run(self) -> bool:
        """Return whether the first attempt succeeded. A command that fails follows no run."""
        agent = self.agents[0]
        spec = create_spec(self._world, agent.get_wall_time())
        if self._scenario.is_client_attached:
            self._watcher = DeathWatcher(agent)
        attempt_count = 0
        while True:
            attempt_count += 1
            with suppress(StoreUnavailableError):
                await start_run(self._watcher or agent, agent.create_client(), spec)
                return attempt_count == 1

    def _has_task_outlasted_lifetime(self, status: RunResult) -> bool:
        """Return whether a stall rightly asks for a longer lifetime, which no fault explains."""
        reason = status.reason or ""
        end_time = self._scenario.fault_end_seconds + self._scenario.get_max_fault_seconds()
        prefixes = tuple(
            f"round {worker.lifelong_task.round_index}:"
            for worker in self._world.functions.started
            if worker.lifelong_task and worker.start_time > end_time
        )
        return (
            status.state == "stalled"
            and "lifetime_seconds" in reason
            and reason.startswith(prefixes)
        )

    async def _resume_run(
        self, agent: SimulatedRuntime, run: Run, changes: RunChanges = NO_CHANGES
    ) -> None:
        self._watcher = DeathWatcher(agent) if self._scenario.is_client_attached else None
        await resume_run(
            agent, run, changes, invoke=self._watcher.invoke if self._watcher else None
        )

    def _get_seconds_to_fault_end(self) -> float:
        end_time = self._scenario.fault_end_seconds + self._scenario.get_max_fault_seconds()
        return max(0.0, end_time - self._loop.now)

    async def _check_final_version(self) -> None:
        """Damage may come at any time, so `resume` gets to repair it after the last fault."""
        if any(fault.kind in (*OBJECT_FAULTS, "orphaned_write") for fault in self._scenario.faults):
            await asyncio.sleep(self._get_seconds_to_fault_end())
        if self._history.damage:
            if (await self._run_operation(lambda _, run: verify_run(run))).is_valid:
                await self._run_operation(self._export_run)
            await self._run_operation(self._repair_run)
        await self._run_operation(self._verify_run, self._history.visibility_delay_seconds)
        await self._run_operation(self._export_run)

    async def _export_run(self, _: SimulatedRuntime, run: Run) -> None:
        """Send the requests of `export`. Only a real job has a model that it could write."""
        try:
            if not await read_success(run):
                self._history.export_errors.append("it has not succeeded")
            elif self._world.real_job is not None:
                await load_final_replica(run)
            else:
                await read_version(run, run.spec.round_count)
        except CorruptObjectError as error:
            self._history.export_errors.append(str(error))

    async def _repair_run(self, agent: SimulatedRuntime, run: Run) -> None:
        await follow_replay(agent, run, await resume_run(agent, run))

    def _start_concurrent_clients(self) -> None:
        scenario = self._scenario
        for operation, times in (
            (prune_run, scenario.prune_times),
            (cancel_run, scenario.cancel_times),
            (resume_run, scenario.resume_times),
            (self._follow_versions, [0.0] * scenario.reader_count),
        ):
            for time in times:
                self._start_client(self._run_operation(operation, time - self._loop.now))
        if scenario.reader_count:
            self._start_client(self._poll_status())

    async def _wait_for_end(
        self, launch_time: float | None, agent: SimulatedRuntime, run: Run
    ) -> RunResult:
        # A command that cannot open its run exits with the store's error. No command attaches
        # again without `resume`, so its user polls `status`.
        if self._scenario.is_client_attached and agent.start_time == launch_time:
            start_time = self._loop.now
            limits = self._world.limits
            limits.billed_clients.add(agent.name)
            status = await follow_run(
                agent, run, lambda _: limits.observe_running_state(self._loop.now), self._watcher
            )
            if status.is_version_lower_bound:  # The store was unavailable since the last poll.
                limits.observe_running_state(self._loop.now)
            if status.state == "succeeded":  # A stall that is derived in an outage may be stale.
                self._record_status(agent, start_time, status)
            return status
        while (status := await self._read_status(agent, run)).state == "running":
            if status.is_overdue:  # Under mild faults, that is a violation too.
                return replace(status, state="stalled")
            await asyncio.sleep(DETACHED_POLL_SECONDS)
        return status

    async def _read_status(self, agent: SimulatedRuntime, run: Run) -> RunResult:
        start_time = self._loop.now
        status = await read_status(run, agent.get_wall_time())
        self._record_status(agent, start_time, status)
        if status.state == "running" and not status.is_overdue:
            self._world.limits.observe_running_state(start_time)
        return status

    def _record_status(self, agent: SimulatedRuntime, start_time: float, status: RunResult) -> None:
        fields = {name: getattr(status, name) for name in StatusRead.__struct_fields__[3:]}
        self._history.status_reads.append(
            StatusRead(agent=agent.name, start_time=start_time, end_time=self._loop.now, **fields)
        )

    async def _poll_status(self) -> None:
        random = self._world.create_random("status")
        while True:
            await self._run_operation(self._read_status, random.uniform(0, 2 + self._loop.now / 2))

    async def _follow_versions(
        self, agent: SimulatedRuntime, run: Run, first_version: int = 1
    ) -> None:
        version = first_version
        reader = SimulatedVersionReader(agent, run)
        await asyncio.sleep(agent.random.uniform(0, 5))
        while version <= run.spec.round_count:
            is_damaged = False
            try:
                slices = (await wait_for_version(agent, reader, version)).slices
                checksums = list(map(xxhash.xxh3_128_hexdigest, slices))
            except (VersionPrunedError, DamagedVersionError) as error:
                checksums = None
                is_damaged = isinstance(error, DamagedVersionError)
            except RunEndedError:
                await asyncio.sleep(DETACHED_POLL_SECONDS)
                continue
            self._history.version_reads.append(
                VersionRead(
                    agent=agent.name,
                    end_time=self._loop.now,
                    version=version,
                    parameter_checksums=checksums,
                    is_damaged=is_damaged,
                )
            )
            version += 1 if run.topology.has_version(version + 1) else 2
            await asyncio.sleep(agent.random.expovariate(1.0))

    async def _verify_run(self, agent: SimulatedRuntime, run: Run) -> None:
        self._history.verify_problems = (await verify_run(run)).problems
        await self._follow_versions(agent, run, run.spec.round_count)
