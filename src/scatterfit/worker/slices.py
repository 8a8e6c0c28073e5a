"""The slices that a worker owns. Between checkpoints, their state is only in its memory."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.errors import DamagedVersionError, VersionPrunedError
from scatterfit.protocol.restoration import VersionedState, restore_slice
from scatterfit.protocol.versions import is_superseded
from scatterfit.worker.context import CachedSlice, SliceIdentity, WorkerContext


def list_cached_indices(worker: WorkerContext) -> list[int]:
    """Return the slices that stay in memory: the worker's own, then those that it took over."""
    claims = worker.claim_manager
    worker_indices = [claims.own_index, *claims.list_taken_over_indices()]
    indices = [shard for index in worker_indices for shard in worker.get_shards(index)]
    return indices[: worker.budget.cached_count + worker.budget.takeover_cached_count]


@asynccontextmanager
async def lock_slice(worker: WorkerContext, slice_index: int) -> AsyncIterator[None]:
    """Give the caller exclusive use of a slice's cache entry, and the memory for it.

    The caller must not wait for a task that locks a slice, and keeps no state after the block.
    """
    async with worker.slice_slots:
        try:
            async with worker.slice_locks[slice_index]:
                _evict_slices(worker)
                yield
        finally:
            _evict_slices(worker)


def _evict_slices(worker: WorkerContext) -> None:
    """Keep the locked slices, and as many of `list_cached_indices` as fit beside them."""
    states = worker.slice_states
    locked_indices = [index for index, lock in worker.slice_locks.items() if lock.locked()]
    idle_indices = [
        index
        for index in list_cached_indices(worker)
        if index in states and index not in locked_indices
    ]
    kept_indices = [*locked_indices, *idle_indices][: worker.budget.max_slice_count]
    for index in states.keys() - kept_indices:
        del states[index]


@asynccontextmanager
async def borrow_state(
    worker: WorkerContext, slice_index: int, version: int
) -> AsyncIterator[SliceState | None]:
    """Yield a slice of a committed version for reading, or None for the untrained model."""
    async with lock_slice(worker, slice_index):
        yield await load_state(worker, slice_index, version)


async def load_state(worker: WorkerContext, slice_index: int, version: int) -> SliceState | None:
    """Advance a locked cache entry to `version`, and return its state."""
    run = worker.run
    model = worker.model
    if not run.topology.has_version(version):
        return None  # The model creates the slices of version 0.

    async def merge(
        index: int, state: SliceState, updates: Sequence[Buffer], history: Sequence[Statistics]
    ) -> tuple[SliceState, Buffer]:
        with worker.progress.mark_busy(), worker.timeline.record_span(version + 1, "repeat merge"):
            return await worker.runtime.run_blocking(
                lambda: model.merge_slice(index, state, updates, history)
            )

    identity = await _read_identity(worker, slice_index, version)
    start = await _take_committed_state(worker, slice_index, version)
    if start is not None and start.version == version:
        state = start.state
    else:
        await worker.wait_for_confirmation()  # Only a committed version can be repaired.
        progress = worker.progress
        is_checkpoint = run.topology.get_checkpoint(version) == version
        with progress.mark_busy_on_slow_transfer() if is_checkpoint else progress.mark_busy():
            state = await restore_slice(run, version, slice_index, merge, start)
    worker.slice_states[slice_index] = CachedSlice(identity, state)
    return state


def start_restoration(worker: WorkerContext, version: int) -> asyncio.Task[None]:
    """Advance the slices that stay in memory, in a task that outlives an interrupted round."""

    async def restore_state(slice_index: int) -> None:
        try:
            with suppress(VersionPrunedError):
                async with lock_slice(worker, slice_index):
                    cached = worker.slice_states.get(slice_index)
                    is_outdated = cached is None or cached.identity.version < version
                    del cached  # The download may need its memory.
                    if is_outdated:
                        await load_state(worker, slice_index, version)
        except DamagedVersionError as error:
            if not await is_superseded(worker.run, error):
                raise

    async def restore_states() -> None:
        await map_concurrently(
            restore_state, list_cached_indices(worker), worker.budget.merge_count
        )

    return worker.scope.start(restore_states())


async def _take_committed_state(
    worker: WorkerContext, slice_index: int, version: int
) -> VersionedState | None:
    """Remove a cache entry, and return it if committed merges lead from there to `version`."""
    if (cached := worker.slice_states.get(slice_index)) is None:
        return None
    cached_version = cached.identity.version
    is_usable = (
        worker.run.topology.get_checkpoint(version) <= cached_version <= version
        and await _read_identity(worker, slice_index, cached_version) == cached.identity
    )
    worker.slice_states.pop(slice_index, None)
    return VersionedState(cached_version, cached.state) if is_usable else None


async def _read_identity(worker: WorkerContext, slice_index: int, version: int) -> SliceIdentity:
    manifest = (await worker.run.get_commit(version)).manifest
    digest = manifest.slice_digests[slice_index]
    return SliceIdentity(version, manifest.parent_digest, manifest.contribution_hash, digest)
