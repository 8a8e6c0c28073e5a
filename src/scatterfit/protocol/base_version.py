"""Reads the version that a warm start begins with."""

from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.model import SliceState
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import PARAMETER_SECTION
from scatterfit.protocol.versions import Version, open_version
from scatterfit.storage.client import StoreClient

Result = TypeVar("Result")


class StoredBaseVersion:
    """A `BaseVersion` whose calls, made from threads, run on the event loop of `bridge`."""

    def __init__(self, model: Run, version: int, bridge: ThreadBridge) -> None:
        self.slice_count = model.spec.shard_count
        self._model = model
        self._version = version
        self._bridge = bridge

    def read_parameters(self, slice_index: int) -> Buffer:
        return self._read(lambda version: version.read_section(slice_index, PARAMETER_SECTION))

    def read_state(self, slice_index: int) -> SliceState:
        return self._read(lambda version: version.read_state(slice_index))

    def _read(self, read: Callable[[Version], Awaitable[Result]]) -> Result:
        async def read_last_version(run: Run) -> Result:
            return await read(await open_version(run, self._version))

        return self._bridge.run(read_model(self._model, read_last_version))


async def open_base_version(
    client: StoreClient, buckets: Sequence[str], job: Job, bridge: ThreadBridge
) -> StoredBaseVersion | None:
    """Return the last version of `job.warm_start_run`. It never changes and is never pruned."""
    if job.warm_start_run is None:
        return None
    model = await open_model(client, buckets, job.warm_start_run)
    version = job.warm_start_version or model.spec.round_count
    # This caches the manifests before the threads start.
    await read_model(model, lambda run: open_version(run, version))
    return StoredBaseVersion(model, version, bridge)
