"""Reads the version that a warm start begins with."""

from collections.abc import Sequence

from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.model import SliceState
from scatterfit.protocol.run import open_run
from scatterfit.protocol.topology import PARAMETER_SECTION
from scatterfit.protocol.versions import Version, open_version
from scatterfit.storage.client import StoreClient


class StoredBaseVersion:
    """A `BaseVersion` whose calls, made from threads, run on the event loop of `bridge`."""

    def __init__(self, version: Version, bridge: ThreadBridge) -> None:
        self.slice_count = len(version.manifest.slice_digests)
        self._version = version
        self._bridge = bridge

    def read_parameters(self, slice_index: int) -> Buffer:
        return self._bridge.run(self._version.read_section(slice_index, PARAMETER_SECTION))

    def read_state(self, slice_index: int) -> SliceState:
        return self._bridge.run(self._version.read_state(slice_index))


async def open_base_version(
    client: StoreClient, buckets: Sequence[str], job: Job, bridge: ThreadBridge
) -> StoredBaseVersion | None:
    """Return the last version of `job.warm_start_run`. It never changes and is never pruned."""
    if job.warm_start_run is None:
        return None
    run = await open_run(client, buckets, job.warm_start_run)
    return StoredBaseVersion(await open_version(run, run.spec.round_count), bridge)
