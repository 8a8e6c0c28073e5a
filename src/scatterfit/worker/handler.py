"""A worker's entry point, and the `Runtime` of a real invocation."""

import asyncio
import gc
import itertools
import os
import resource
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from random import Random
from typing import Any, TypeVar, cast

import msgspec
import uvloop

from scatterfit.config.model import ModelConfig
from scatterfit.core.concurrency import ThreadBridge, run_in_new_loop
from scatterfit.core.memory import retain_freed_memory, trim_heap
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary
from scatterfit.fleet.invoker import Event, LambdaLauncher
from scatterfit.models.interface.warm_start import apply_warm_start
from scatterfit.protocol.base_version import open_base_version
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.storage.interface import Store
from scatterfit.storage.s3 import S3Store
from scatterfit.worker.allocator import (
    HeapTrimmer,
    TrimmingExecutor,
    release_previous_invocation,
)
from scatterfit.worker.liveness.hosts import HostHistory, time_fixed_work
from scatterfit.worker.row_source import StoreRowSource
from scatterfit.worker.runtime import Item, RowSource
from scatterfit.worker.worker import WorkerResult, run_worker

Result = TypeVar("Result")

MAX_READER_COUNT = 8
"""One thread decodes rows. Others may still be finishing the reads of abandoned tasks."""

_invocation_indices = itertools.count()
_host_history = HostHistory()


def handle_event(payload: dict[str, Any], context: Any, start_seconds: float = 0.0) -> WorkerResult:
    """Run a worker in this process. An error ends the process."""
    event = msgspec.convert(payload, Event)
    if next(_invocation_indices) > 0:
        release_previous_invocation()
    retain_freed_memory()
    result = run_in_new_loop(serve_event(event, context, start_seconds), uvloop.Loop)
    if result.report.error:
        # A thread may be stuck or hold a replica, so the platform must not reuse this process.
        # `sys.exit` would join that thread, and Lambda would bill the wait until the timeout.
        print(result.report.error, file=sys.stderr, flush=True)
        os._exit(1)
    return result


async def serve_event(event: Event, context: Any, start_seconds: float = 0.0) -> WorkerResult:
    """Run a worker. Afterwards no thread waits for this event loop, so none keeps a replica."""
    assert event.invocation is not None
    with ThreadBridge() as bridge:
        runtime = LambdaRuntime(event, context, bridge)
        invocation = event.invocation
        # Any warm-up's environment may get the root of its fleet.
        runtime.start_imports(bool(invocation.descendant_count) or invocation.is_warm_up)
        try:
            return await run_worker(runtime, invocation, start_seconds, _host_history)
        finally:
            runtime.stop_threads()


class LambdaRuntime(LambdaLauncher):
    def __init__(self, event: Event, context: Any, bridge: ThreadBridge) -> None:
        super().__init__(event.store, event.function)
        self.store: Store = S3Store(event.store, None, event.run_id)
        self.buckets: Sequence[str] = event.store.buckets
        self.random = Random()
        self._is_warm_up = event.invocation is not None and event.invocation.is_warm_up
        self._context = context
        self._bridge = bridge
        trimmer = HeapTrimmer()
        self._serial_executor = TrimmingExecutor(1, trimmer)
        self._compute_executor = TrimmingExecutor(2, trimmer)
        self._input_executor = TrimmingExecutor(MAX_READER_COUNT, trimmer)
        self._has_kernels = asyncio.Event()
        self._disk_read_count = 0

    def get_remaining_seconds(self) -> float:
        return float(self._context.get_remaining_time_in_millis()) / 1000

    def get_peak_memory_mb(self) -> float:
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024

    def read_environment_id(self) -> str:
        """Each environment of Lambda is a virtual machine, which a reset after an error keeps."""
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def is_waiting_for_cpu(self) -> bool:
        previous_count = self._disk_read_count
        usage = resource.getrusage(resource.RUSAGE_SELF)
        self._disk_read_count = usage.ru_majflt + usage.ru_inblock
        return self._disk_read_count == previous_count and count_runnable_threads() > 1

    def free_unreachable_objects(self) -> None:
        gc.collect()
        trim_heap()  # After a join, the mapped buffers of training cannot use its free pages.

    def start_imports(self, has_descendants: bool) -> None:
        """Import Numba while the spec is being read. `load_model` reports a failure."""
        if has_descendants:  # Their invocations must not share the GIL with Numba's import.
            self._serial_executor.submit(self.create_watching_client)
        self._serial_executor.submit(import_module, "scatterfit.warmup")

    async def load_model(self, run: Run, stage: Stage) -> Model:
        inputs = run.get_inputs(stage)
        job = run.spec.job
        # A scoring round loads its export, and never uses the result.
        needs_model = run.spec.scoring is None and run.topology.is_model_fleet(stage.fleet_index)
        if self._is_warm_up or not needs_model:
            await self.run_serially(lambda: _load_kernels(job.model if needs_model else None))
            self._has_kernels.set()
            return cast(Model, None)
        model = await self.run_serially(lambda: _create_model(run, inputs.train.summary))
        self._has_kernels.set()
        if (stored := open_base_version(run.client, self.buckets, job, self._bridge)) is None:
            return model
        from scatterfit.models.reslicing import reslice_base  # Loads Numba.

        arguments = (stored, job.model, job.training, inputs.train.summary)
        return apply_warm_start(model, await self.run_serially(lambda: reslice_base(*arguments)))

    async def open_rows(self, run: Run) -> RowSource:
        return StoreRowSource(run, self._bridge, self._input_executor, self._has_kernels)

    async def time_host(self, duration_seconds: float) -> float:
        # The imports of a cold start come first, because they would slow the probe.
        return await self.run_serially(lambda: time_fixed_work(duration_seconds))

    async def run_blocking(self, function: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._compute_executor, function)

    async def run_serially(self, function: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._serial_executor, function)

    async def run_on_rows(
        self, function: Callable[[Iterable[Item]], Result], batches: AsyncIterator[Item]
    ) -> Result:
        async def get_next_batch() -> Item | None:
            return await anext(batches, None)

        def iterate_batches() -> Iterator[Item]:
            while (batch := bridge.run(get_next_batch())) is not None:
                yield batch

        with ThreadBridge() as bridge:
            return await self.run_serially(lambda: function(iterate_batches()))

    def stop_threads(self) -> None:
        for executor in (self._serial_executor, self._compute_executor, self._input_executor):
            executor.shutdown(wait=False, cancel_futures=True)


def count_runnable_threads() -> int:
    """Return the threads of this process that run or wait for a CPU, including the caller."""
    states = []
    for path in Path("/proc/self/task").glob("*/stat"):
        with suppress(OSError):  # The thread has ended.
            states.append(path.read_text().rpartition(")")[2].split()[0])
    return states.count("R")


def _load_kernels(model: ModelConfig | None) -> None:
    """Load the parser, and all kernels of `model`."""
    from scatterfit.data import warmup
    from scatterfit.models import factory

    warmup.compile_kernels()
    if model is not None:
        factory.compile_kernels(model)


def _create_model(run: Run, summary: InputSummary) -> Model:
    """Load the parser. Each of the model's kernels is loaded by its first call."""
    from scatterfit.models.factory import create_model

    job = run.spec.job
    _load_kernels(model=None)
    return create_model(job.model, job.training, summary, run.topology.grid)
