"""The worker's copy of the model, which only ever holds a whole version."""

import asyncio
import math
from contextlib import suppress

from scatterfit.core.concurrency import TaskScope, gather, map_concurrently
from scatterfit.core.model import Model, Replica
from scatterfit.errors import CorruptObjectError, DamagedVersionError, VersionPrunedError
from scatterfit.models.interface.warm_start import remove_warm_start
from scatterfit.protocol.outputs import Deltas
from scatterfit.protocol.restoration import attribute_damage
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import DELTA_SECTION, PARAMETER_SECTION, Task
from scatterfit.protocol.versions import Version, is_superseded, open_version
from scatterfit.worker.exceptions import RoundInterrupted
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Timeline

SLICE_REQUEST_COUNT = 32
MAX_LOADED_FRACTION = 0.25
"""Of a version's slices, so that loading takes no more memory than a round."""
DELTA_LATENCY_BYTES = 8 << 20
"""What the link could carry during the request latency of one version's deltas."""


class ReplicaLoader:
    """Advances a replica. An advance continues when the round that requested it is interrupted."""

    def __init__(
        self,
        runtime: Runtime,
        run: Run,
        model: asyncio.Task[Model],
        scope: TaskScope,
        timeline: Timeline,
        worker_index: int,
        base_round_index: int = 0,
    ) -> None:
        self.base_round_index = base_round_index
        """The commit that stands for the untrained `model`."""
        self.prefetched_deltas: dict[Task, Deltas] = {}
        """Bundles or slices that were read before their manifest. They are not trusted yet."""
        self._runtime = runtime
        self._run = run
        self._model = model
        self._scope = scope
        self._timeline = timeline
        self._worker_index = worker_index
        self._replica: asyncio.Task[Replica] | None = None
        self._version: int | None = None
        self._advance: asyncio.Task[None] | None = None

    def start_advance(self, version: int) -> asyncio.Task[None]:
        """Return the running step toward `version`, or start one."""
        if self._advance is None or self._advance.done():
            self._advance = self._scope.start(self._advance_toward(version))
        return self._advance

    def cancel_advance(self) -> None:
        """Stop loading a replica that will not be used."""
        for task in filter(None, [self._advance, self._replica]):
            task.cancel()

    async def get_replica(self, version: int) -> Replica:
        """Return the replica at `version`, which is not older than in earlier calls."""
        while self._version != version or self._replica is None:
            is_idle = self._advance is None or self._advance.done()
            if is_idle and self._version is None and self._run.get_open_round_index() > version + 2:
                raise RoundInterrupted
            await asyncio.shield(self.start_advance(version))
        return self._replica.result()

    async def _advance_toward(self, target: int) -> None:
        version = self._version
        self._version = None
        checkpoint = self._run.topology.get_checkpoint(target)
        try:
            if self._replica is None:
                is_replayed = await self._is_replay_faster(checkpoint)
                self._replica = self._scope.start(self._create_replica(target, is_replayed))
                if is_replayed:
                    await self._replica
                    self._version = self.base_round_index
                    return
            async with attribute_damage(self._run, target):
                self._version = await self._load_next_version(self._replica, version, checkpoint)
        except VersionPrunedError:
            await self._run.find_latest_commit()
        except DamagedVersionError as error:
            if not await is_superseded(self._run, error):
                raise

    async def _load_next_version(
        self, creation: asyncio.Task[Replica], version: int | None, checkpoint: int
    ) -> int | None:
        """Return the version that the replica has after `version`, or None if it has none."""
        if version is None:
            await self._load_version(creation, await open_version(self._run, checkpoint))
            return checkpoint
        next_version = await open_version(self._run, version + 1)
        if version >= checkpoint:
            await self._apply_deltas(creation.result(), next_version, waits_if_missing=True)
            return version + 1
        # Without these deltas, the next step loads the checkpoint. Only that step waits for a
        # missing slice, since two waits could outlast a short lifetime.
        with suppress(DamagedVersionError, VersionPrunedError):
            await self._apply_deltas(creation.result(), next_version, waits_if_missing=False)
            return version + 1
        return None

    async def _is_replay_faster(self, target: int) -> bool:
        """Return whether applying all deltas to version 0 beats loading version `target`."""
        if self._run.spec.job.warm_start_run is not None:  # Its version 0 is a download too.
            return target == self.base_round_index
        sizes = (await self._run.get_commit(target)).manifest.payload_sizes
        shard_count = self._run.spec.shard_count
        delta_count = target - self.base_round_index
        replay_bytes = delta_count * (sizes.delta * shard_count + DELTA_LATENCY_BYTES)
        return replay_bytes <= sizes.parameters * shard_count + DELTA_LATENCY_BYTES

    async def _create_replica(self, target: int, needs_version_0: bool) -> Replica:
        model = await self._model if needs_version_0 else remove_warm_start(await self._model)
        with self._timeline.record_span(target + 1, "create replica"):
            return await self._runtime.run_serially(model.create_replica)

    async def _load_version(self, creation: asyncio.Task[Replica], version: Version) -> None:
        """Download the slices, also while `creation` is pending."""
        count = math.ceil(MAX_LOADED_FRACTION * len(self._run.topology.shards))
        requests = asyncio.Semaphore(min(count, SLICE_REQUEST_COUNT))

        async def load_slice(index: int) -> None:
            async with requests:
                parameters = await version.read_section(index, PARAMETER_SECTION)
                replica = await asyncio.shield(creation)
                await self._runtime.run_serially(lambda: replica.load_slice(index, parameters))

        with self._timeline.record_span(version.manifest.round_index + 1, "load version"):
            await gather(map(load_slice, self._run.topology.shards))

    async def _apply_deltas(
        self, replica: Replica, version: Version, waits_if_missing: bool
    ) -> None:
        round_index = version.manifest.round_index
        graph = self._run.topology.get_training_graph(round_index)
        prefetched = self.prefetched_deltas
        self.prefetched_deltas = {}

        async def apply_group(source: tuple[Task, str]) -> None:
            task, digest = source
            slices = graph.get_updated_slices(task)
            group = prefetched.pop(task, None)
            if group is None or group.header.object_digest != digest:
                with suppress(CorruptObjectError):
                    group = await version.outputs.read_deltas(task)
            if group is not None and group.header.object_digest == digest:
                deltas = group.payloads
            else:  # The bundle is collected or corrupt, and the slices hold the same deltas.
                deltas = await map_concurrently(
                    lambda index: version.read_section(index, DELTA_SECTION, waits_if_missing),
                    slices,
                )

            def apply_all() -> None:
                for index, delta in zip(slices, deltas, strict=True):
                    replica.apply_delta(index, delta)

            await self._runtime.run_serially(apply_all)

        tasks = graph.list_update_inputs(round_index, self._worker_index)
        with self._timeline.record_span(round_index + 1, "apply deltas"):
            sources = zip(tasks, version.manifest.update_digests, strict=True)
            await map_concurrently(apply_group, sources)
