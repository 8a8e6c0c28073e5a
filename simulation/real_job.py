"""A job with the product's models and data layer, on generated logs in the simulated store."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from functools import partial
from queue import SimpleQueue
from threading import Thread
from typing import TYPE_CHECKING, Any, cast
from unittest.mock import patch

from msgspec.structs import replace

from scatterfit import reference
from scatterfit.config.job import Job, load_job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.grid import create_grid
from scatterfit.core.model import Model
from scatterfit.core.rows import RowBatch
from scatterfit.data.negatives import rate_fitting
from scatterfit.data.sources import reading
from scatterfit.errors import ModelError
from scatterfit.models.factory import create_model
from scatterfit.models.interface import sampling_defaults
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.inputs import inspect_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from scatterfit.worker.row_source import StoreRowSource
from scatterfit.worker.runtime import Result
from simulation.jobs import RandomJob
from simulation.logs import create_log_files
from simulation.readers import record_merged_parameters

if TYPE_CHECKING:
    from simulation.world import World

INPUT_BUCKET = "logs-0"
INPUT_PREFIX = f"s3://{INPUT_BUCKET}/"


@contextmanager
def _allow_small_rate_models(job: Job) -> Iterator[None]:
    """Half of the jobs that set a sampling rate get rates for each row, like a large input."""
    if job.training.negative_sampling_rate is None or job.training.seed % 2:
        yield
        return
    with (
        patch.object(sampling_defaults, "MIN_DROPPED_ROW_COUNT", 0),
        patch.multiple(rate_fitting, MIN_POSITIVE_COUNT=1, NOISE_DEVIATION_COUNT=0),
    ):
        yield


class RealJob:
    """Inspection and the reference run precede the simulation, and see no fault."""

    def __init__(self, world: World, random_job: RandomJob) -> None:
        copy = MemoryStore()
        for key, data in create_log_files(random_job.logs).items():
            location = Location(INPUT_BUCKET, key)
            world.store.write_object(location, data)
            copy.objects[location] = (data, world.store.objects[location].info)
        client = StoreClient(copy, world.create_random("inspection"))
        job = load_job(random_job.tables)
        with _allow_small_rate_models(job):
            self.inputs: Inputs = asyncio.run(inspect_inputs(job, client))
        job = replace(job, data=replace(job.data, features=self.inputs.train.config.features))
        self.job = resolve_computation(job, self.inputs.train)
        # The order of the sums follows the grid, which has two levels for few shards only here.
        limit = world.scenario.max_one_level_shard_count
        with (
            patch.object(reference, "create_grid", lambda count, _: create_grid(count, limit)),
            record_merged_parameters(world.history.reference_checksums),
        ):
            self.reference_digest = asyncio.run(self._compute_reference_digest(client))
            """None if the job diverges, in which case the run must fail."""

    def create_model(self, run: Run, stage: Stage) -> Model:
        job = run.spec.job
        return create_model(
            job.model, job.training, run.get_inputs(stage).train.summary, run.topology.grid
        )

    async def _compute_reference_digest(self, client: StoreClient) -> str | None:
        job = self.job
        train = self.inputs.train
        with ThreadBridge() as bridge:
            storage = ClientStorage(client, bridge)
            arguments = (job.model, job.training, train.summary, train, self.inputs.holdout)
            try:
                result = await asyncio.to_thread(
                    reference.run_reference,
                    *arguments,
                    storage,
                    1,
                    join=self.inputs.join,
                    lookups=self.inputs.lookups,
                )
            except ModelError:
                return None
        return result.model_digest


class RealRowSource(StoreRowSource):
    """A real worker's row source, without the threads that would make a history irreproducible.

    The data layer blocks on its requests. Here it runs in one thread, in lockstep with the virtual
    loop: the loop waits until the thread needs a request or has a result.
    """

    def __init__(self, run: Run) -> None:
        self._bridge = _LockstepBridge()
        self._lock = asyncio.Lock()
        bridge = cast(ThreadBridge, self._bridge)
        has_kernels = asyncio.Event()
        has_kernels.set()
        super().__init__(run, bridge, Executor(), has_kernels)

    def _join_batches(self, batches: Iterator[RowBatch]) -> Iterator[RowBatch]:
        return batches

    async def _read_batch(self, batches: Iterator[RowBatch]) -> RowBatch | None:
        async with self._lock:
            return await self._bridge.call_in_thread(lambda: next(batches, None))


class _InlineExecutor(Executor):
    """Runs each call at once."""

    def __init__(self, max_workers: int) -> None:
        pass

    def submit(
        self, function: Callable[..., Result], /, *args: Any, **kwargs: Any
    ) -> Future[Result]:
        future: Future[Result] = Future()
        try:
            future.set_result(function(*args, **kwargs))
        except Exception as error:
            future.set_exception(error)
        return future


class _LockstepBridge:
    """A `ThreadBridge` for one thread at a time."""

    def __init__(self) -> None:
        self._requests: SimpleQueue[Coroutine[Any, Any, Any] | Future[Any]] = SimpleQueue()
        self._responses: SimpleQueue[Future[Any]] = SimpleQueue()

    def run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        self._requests.put(coroutine)
        return cast(Result, self._responses.get().result())

    async def call_in_thread(self, function: Callable[[], Result]) -> Result:
        """Return `function()`. An interruption fails the thread's requests until it has ended."""
        interruption: BaseException | None = None
        thread = Thread(target=lambda: self._requests.put(_InlineExecutor(1).submit(function)))
        thread.daemon = True
        resume_thread: Callable[[], None] = thread.start
        while True:
            with patch.object(reading, "ThreadPoolExecutor", _InlineExecutor):
                resume_thread()
                request = self._requests.get()
            if isinstance(request, Future):
                if interruption is not None:
                    raise interruption
                return cast(Result, request.result())
            response: Future[Any] = Future()
            resume_thread = partial(self._responses.put, response)
            try:
                if interruption is None:
                    response.set_result(await request)
            except Exception as error:
                response.set_exception(error)
            except BaseException as error:
                interruption = error
            if not response.done():
                request.close()
                response.set_exception(InterruptedError())
