"""Reads the version that a warm start begins with."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.model import SliceState
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import OPTIMIZER_SECTION, PARAMETER_SECTION
from scatterfit.protocol.versions import Version, open_version
from scatterfit.storage.client import StoreClient

Result = TypeVar("Result")


class StoredBaseVersion:
    """A `BaseVersion` whose calls, made from threads, run on the event loop of `bridge`.

    Only a read opens the base, so a run that has committed version 1 continues without it.
    """

    def __init__(
        self, client: StoreClient, buckets: Sequence[str], job: Job, bridge: ThreadBridge
    ) -> None:
        assert job.warm_start_run and job.training.shard_count
        self.slice_count = job.training.shard_count
        self._open_model = partial(open_model, client, buckets, job.warm_start_run)
        self._version = job.warm_start_version
        self._bridge = bridge
        self._model: Run | None = None
        self._lock = asyncio.Lock()

    def read_parameters(self, slice_index: int) -> Buffer:
        return self._read(
            slice_index, lambda version: version.read_section(slice_index, PARAMETER_SECTION)
        )

    def read_optimizer_state(self, slice_index: int) -> Buffer:
        return self._read(
            slice_index, lambda version: version.read_section(slice_index, OPTIMIZER_SECTION)
        )

    def read_state(self, slice_index: int) -> SliceState:
        return self._read(slice_index, lambda version: version.read_state(slice_index))

    def _read(self, slice_index: int, read: Callable[[Version], Awaitable[Result]]) -> Result:
        async def read_last_version(run: Run) -> Result:
            return await read(await self._open_version(run))

        async def read_base() -> Result:
            return await self._read_model(await self._get_model(), read_last_version, [slice_index])

        return self._bridge.run(read_base())

    async def _get_model(self) -> Run:
        async with self._lock:
            if self._model is None:
                model = await self._open_model()
                await self._read_model(model, self._open_version, [])  # This caches the manifests.
                self._model = model
            return self._model

    async def _read_model(
        self, model: Run, read: Callable[[Run], Awaitable[Result]], slice_indices: Sequence[int]
    ) -> Result:
        """An unfinished base has no result and no copy, which `read_model` would look for."""
        return await (read(model) if self._version else read_model(model, read, slice_indices))

    async def _open_version(self, run: Run) -> Version:
        return await open_version(run, self._version or run.spec.round_count)


def open_base_version(
    client: StoreClient, buckets: Sequence[str], job: Job, bridge: ThreadBridge
) -> StoredBaseVersion | None:
    """Return the last version of `job.warm_start_run`. It never changes and is never pruned."""
    return None if job.warm_start_run is None else StoredBaseVersion(client, buckets, job, bridge)
