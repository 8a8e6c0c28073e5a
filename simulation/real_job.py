"""A job with the product's models and data layer, on generated logs in the simulated store."""

from __future__ import annotations

import asyncio
import tempfile
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, Future
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING, Any, cast
from unittest.mock import patch

from msgspec.structs import replace

from scatterfit import reference
from scatterfit.config.job import load_job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge, gather
from scatterfit.core.grid import create_grid
from scatterfit.core.input_files import InputFile
from scatterfit.core.model import Model
from scatterfit.data.files import reading
from scatterfit.errors import ModelError
from scatterfit.models.factory import create_model
from scatterfit.protocol.inputs import Inputs, StoreInputStorage
from scatterfit.protocol.rows import StoreRowSource
from scatterfit.protocol.run import Run
from scatterfit.service.preparation.defaults import resolve_computation
from scatterfit.service.preparation.inputs import ClientStorage, inspect_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from scatterfit.worker.runtime import Result
from simulation.jobs import RandomJob
from simulation.logs import create_log_files

if TYPE_CHECKING:
    from simulation.world import World

INPUT_BUCKET = "logs-0"
INPUT_PREFIX = f"s3://{INPUT_BUCKET}/"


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
        self.inputs: Inputs = asyncio.run(inspect_inputs(job, client))
        job = replace(job, data=replace(job.data, features=self.inputs.train.config.features))
        self.job = resolve_computation(job, self.inputs.train)
        # The order of the sums follows the grid, which has two levels for few shards only here.
        limit = world.scenario.max_one_level_shard_count
        with patch.object(reference, "create_grid", lambda count: create_grid(count, limit)):
            self.reference_digest = asyncio.run(self._compute_reference_digest(client))
            """None if the job diverges, in which case the run must fail."""

    def create_model(self, run: Run) -> Model:
        job = run.spec.job
        return create_model(job.model, job.training, self.inputs.train.summary, run.topology.grid)

    async def _compute_reference_digest(self, client: StoreClient) -> str | None:
        job = self.job
        train = self.inputs.train
        with tempfile.TemporaryDirectory() as part_directory, ThreadBridge() as bridge:
            storage = ClientStorage(client, bridge, part_directory)
            arguments = (job.model, job.training, train.summary, train, self.inputs.holdout)
            try:
                result = await asyncio.to_thread(reference.run_reference, *arguments, storage, 1)
            except ModelError:
                return None
        return result.model_digest


class RealRowSource(StoreRowSource):
    """A real worker's row source, without the threads that would make a history irreproducible.

    The data layer blocks on its requests. Here a request with no known result aborts the call.
    It is sent on the virtual loop, and the call starts again with that result.
    """

    def __init__(self, run: Run, inputs: Inputs) -> None:
        super().__init__(run, inputs, Executor())

    async def _run_in_thread(self, function: Callable[[StoreInputStorage], Result]) -> Result:
        storage = _MemoizedStorage(self._run)
        while True:
            with (
                suppress(_PendingRequest),
                patch.object(reading, "ThreadPoolExecutor", _InlineExecutor),
            ):
                return function(cast(StoreInputStorage, storage))
            await storage.send_pending_requests()


class _PendingRequest(BaseException):
    """Not an `Exception`, so that no handler in the data layer catches it."""


class _InlineExecutor(Executor):
    """Runs each call at once, so that all requests that a pool would overlap become pending."""

    def __init__(self, max_workers: int) -> None:
        pass

    def submit(
        self, function: Callable[..., Result], /, *args: Any, **kwargs: Any
    ) -> Future[Result]:
        future: Future[Result] = Future()
        try:
            future.set_result(function(*args, **kwargs))
        except (Exception, _PendingRequest) as error:
            future.set_exception(error)
        return future


class _CapturingBridge:
    """Keeps the coroutine that a `ThreadBridge` would wait for."""

    def run(self, coroutine: Coroutine[Any, Any, object]) -> None:
        self.coroutine = coroutine


class _MemoizedStorage:
    """An `InputStorage` that returns known results, and raises `_PendingRequest` for others."""

    def __init__(self, run: Run) -> None:
        self._bridge = _CapturingBridge()
        self._storage = StoreInputStorage(run.client, run.keys, cast(ThreadBridge, self._bridge))
        self._results: dict[tuple[object, ...], Any] = {}
        self._pending_calls: dict[tuple[object, ...], Callable[[], object]] = {}

    async def send_pending_requests(self) -> None:
        async def send_request(key: tuple[object, ...]) -> None:
            self._pending_calls.pop(key)()
            self._results[key] = await self._bridge.coroutine

        await gather(map(send_request, list(self._pending_calls)))

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._get_result(self._storage.read_file, file, start, end)

    def read_part(self, name: str, start: int, end: int) -> Buffer:
        return self._get_result(self._storage.read_part, name, start, end)

    def find_part(self, name: str) -> Buffer | None:
        return self._get_result(self._storage.find_part, name)

    def write_part(self, name: str, data: Buffer) -> None:
        self._get_result(self._storage.write_part, name, bytes(data))

    def _get_result(self, method: Callable[..., Result], *arguments: object) -> Result:
        key = (method.__name__, *arguments)
        if key not in self._results:
            self._pending_calls[key] = partial(method, *arguments)
            raise _PendingRequest
        return cast(Result, self._results[key])
