"""The `Runtime` of a simulated invocation. It is also the `WorkerLauncher` of a client."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, cast
from unittest.mock import patch

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.function_hosts import HostSpeeds, Slowdowns
from scatterfit.core.model import Model
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.failures import QUOTA_FAILURE, Failure
from scatterfit.protocol.reports import InvocationReport
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.protocol.topology import Step, Task
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Store
from scatterfit.worker.liveness.hosts import HostHistory
from scatterfit.worker.rounds.tasks import TaskOperations
from scatterfit.worker.runtime import Item, Result, RowSource
from simulation.inputs import Batch, SimulatedRowSource
from simulation.loop import Process
from simulation.models import MODEL_TYPES
from simulation.real_job import RealRowSource
from simulation.resources import Link, SharedResource
from simulation.store import EPOCH_SECONDS, StoreConnection
from simulation.working_sets import SizedWorkingSetModel, ToyWorkingSetModel

if TYPE_CHECKING:
    from simulation.world import World

INVOKER_IMPORT_SECONDS = 0.2
MAX_STARTUP_SECONDS = 2.0
REAL_BATCH_FRACTION = 0.1
"""The part of `Workload.train_seconds` that each batch of a real job takes."""
MAX_STEP_SECONDS = 0.5
"""Longer work is divided, so that it meets the changes of its host's speed."""
_UNKNOWN_TASK = Task(0, Step.MANIFEST, 0)
_ROW_TASK: ContextVar[Task] = ContextVar("row_task", default=_UNKNOWN_TASK)
_IS_PREVIEW: ContextVar[bool] = ContextVar("is_preview", default=False)
_ATTEMPT_INDEX: ContextVar[int | None] = ContextVar("attempt_index", default=None)


def track_row_tasks() -> AbstractContextManager[object]:
    """Tell `run_on_rows` its task, which the `Runtime` interface does not pass."""
    scan_rows = TaskOperations.scan_rows

    async def scan_tracked_rows(
        operations: TaskOperations, task: Task, *arguments: Any, **options: Any
    ) -> Any:
        _IS_PREVIEW.set("previewed_key" in options)
        if not _IS_PREVIEW.get() or _ROW_TASK.get() != task:  # Otherwise the attempt continues.
            _ATTEMPT_INDEX.set(None)
        _ROW_TASK.set(task)
        return await scan_rows(operations, task, *arguments, **options)

    return patch.object(TaskOperations, "scan_rows", scan_tracked_rows)


class SimulatedRuntime(Process):
    """A model function runs at once, and then the caller waits for the CPU time that it charged."""

    def __init__(
        self,
        world: World,
        name: str,
        invocation: Invocation | None = None,
        *,
        is_function: bool = False,
    ) -> None:
        super().__init__(world.loop, name)
        self.world = world
        self.launcher_id = name
        self.environment_id = name
        self.invocation = invocation
        self.is_function = is_function
        self.buckets: Sequence[str] = world.buckets
        self.random = world.create_random(name)
        self.store: Store = StoreConnection(world.store, self)
        fleet = invocation.fleet if invocation else None
        self.memory_mb = fleet.memory_mb if fleet else world.scenario.memory_mb
        self.lifetime_seconds = fleet.lifetime_seconds if fleet else 900
        self.uplink = Link(world.loop, WORKER_BYTES_PER_SECOND)
        self.downlink = Link(world.loop, WORKER_BYTES_PER_SECOND)
        self.processor = SharedResource(world.loop, self.memory_mb / MEMORY_MB_PER_VCPU, 1.0)
        self.host_history = HostHistory()
        self.host_speeds: HostSpeeds | None = None
        if is_function and world.scenario.has_recorded_speeds:
            self.host_speeds = HostSpeeds(world.create_random(f"{name}/host"), world.loop.now)
        self.start_time = self.handler_start_time = world.loop.now
        self.end_time: float | None = None
        self.report: InvocationReport | None = None
        self.has_died: asyncio.Future[bool] = world.loop.create_future()
        self.clock_offset_seconds = self.cut_off_end_time = self._charged_seconds = 0.0
        self.lifelong_task: Task | None = None
        """A task that consumed rows from the start until the last second of the lifetime."""
        self.unreachable_bucket: str | None = None
        self._serial_lock = asyncio.Lock()
        self._invoker_lock = asyncio.Lock()
        self.has_invoker = not is_function
        self.has_kernels = asyncio.Event()

    def create_client(self) -> StoreClient:
        return StoreClient(self.store, self.random)

    def get_wall_time(self) -> float:
        return EPOCH_SECONDS + self.loop.now + self.clock_offset_seconds

    def get_remaining_seconds(self) -> float:
        return self.handler_start_time + self.lifetime_seconds - self.loop.now

    def get_peak_memory_mb(self) -> float:
        return 0.0

    def read_environment_id(self) -> str:
        return self.environment_id

    def get_cpu_seconds(self) -> float:
        return self.processor.get_consumed_amount()

    def is_waiting_for_cpu(self) -> bool:
        return self.processor.has_users()

    def free_unreachable_objects(self) -> None:
        pass

    def charge_cpu(self, seconds: float) -> None:
        self._charged_seconds += seconds

    def charge_merge(self, seconds: float) -> None:
        """Charge an owner's work on its slice, which has a slowdown of its own."""
        slowdowns = self.get_slowdowns()
        self.charge_cpu(seconds * (slowdowns.merge / slowdowns.compute))

    def get_slowdowns(self) -> Slowdowns:
        if self.host_speeds is None:
            return Slowdowns()
        return self.host_speeds.get_slowdowns(self.loop.now)

    async def consume_cpu(self, seconds: float) -> None:
        """Do work that takes `seconds` on the median host.

        A slow host uses more CPU time for it, so `get_cpu_seconds` does not reveal the host.
        """
        while self.host_speeds is not None and seconds > MAX_STEP_SECONDS:
            await self.processor.consume(MAX_STEP_SECONDS * self.get_slowdowns().compute)
            seconds -= MAX_STEP_SECONDS
        await self.processor.consume(seconds * self.get_slowdowns().compute)

    async def invoke_and_watch(self, invocation: Invocation) -> Failure | None:
        """Only an invocation that starts without being queued or delayed reports its death."""
        await self.invoke(invocation)
        functions = self.world.functions
        if (child := functions.find_started(invocation)) is None:
            return None if functions.has_capacity() else QUOTA_FAILURE
        has_died = await asyncio.shield(child.has_died)
        return Failure("invocation", f"{child.name} died") if has_died else None

    async def invoke(self, invocation: Invocation) -> None:
        async with self._invoker_lock:
            if not self.has_invoker:
                await self.consume_cpu(INVOKER_IMPORT_SECONDS)
                self.has_invoker = True
        await self.world.functions.invoke(self, invocation)

    async def load_model(self, run: Run, stage: Stage) -> Model:
        scenario = self.world.scenario
        if not self.has_kernels.is_set():
            await self.run_serially(lambda: self.charge_cpu(scenario.workload.import_seconds))
        self.has_kernels.set()
        if self.world.real_job is not None:
            return self.world.real_job.create_model(run, stage)
        # The protocol passes batches through unread, so a toy model takes `Batch` for `RowBatch`.
        model = MODEL_TYPES[scenario.model](run.topology.grid, scenario.workload, self)
        wrapper = SizedWorkingSetModel if scenario.model == "sized" else ToyWorkingSetModel
        return cast(Model, wrapper(model) if scenario.has_working_sets else model)

    async def open_rows(self, run: Run) -> RowSource:
        if self.world.real_job is not None:
            return RealRowSource(run)
        return cast(RowSource, SimulatedRowSource(self, run))

    async def time_host(self, duration_seconds: float) -> float:
        start_time = self.loop.now
        count = 0
        while self.loop.now < start_time + duration_seconds:
            await self.consume_cpu(MAX_STEP_SECONDS)
            count += 1
        return (self.loop.now - start_time) / count

    async def run_blocking(self, function: Callable[[], Result]) -> Result:
        await asyncio.sleep(0)
        self._charged_seconds = 0.0
        result = function()
        await self.consume_cpu(self._charged_seconds)
        return result

    async def run_serially(self, function: Callable[[], Result]) -> Result:
        async with self._serial_lock:
            return await self.run_blocking(function)

    async def run_on_rows(
        self, function: Callable[[Iterable[Item]], Result], batches: AsyncIterator[Item]
    ) -> Result:
        workload = self.world.scenario.workload
        limits = self.world.limits
        task = _ROW_TASK.get()
        seconds = workload.list_seconds if _IS_PREVIEW.get() else workload.train_seconds
        received: list[Item] = []
        async with self._serial_lock:
            is_prompt = self.loop.now < self.handler_start_time + MAX_STARTUP_SECONDS
            async for batch in batches:
                fraction = batch.round_fraction if isinstance(batch, Batch) else REAL_BATCH_FRACTION
                if (attempt_index := _ATTEMPT_INDEX.get()) is None:
                    _ATTEMPT_INDEX.set(attempt_index := limits.count_attempt(task, self))
                limits.observe_rows(task, attempt_index, start_time := self.loop.now)
                await self.consume_cpu(seconds * fraction)
                limits.observe_rows(task, attempt_index, start_time)
                if is_prompt and self.get_remaining_seconds() < 1:
                    self.lifelong_task = task
                received.append(batch)
            return await self.run_blocking(lambda: function(iter(received)))
