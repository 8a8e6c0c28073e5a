"""Restores a slice of a version: its checkpoint, and then the merges of the rounds since."""

from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from itertools import islice
from typing import NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.errors import DamagedVersionError, VersionPrunedError
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.run import Run
from scatterfit.protocol.sections import Payloads
from scatterfit.protocol.versions import open_version

Merge = Callable[
    [int, SliceState, Sequence[Buffer], Sequence[Statistics]], Awaitable[tuple[SliceState, Buffer]]
]
"""Runs `Model.merge_slice` without blocking the event loop."""

READ_AHEAD_ROUND_COUNT = 4


class VersionedState(NamedTuple):
    version: int
    state: SliceState


def create_slice_payloads(delta: Buffer, checkpoint: SliceState | None = None) -> Payloads:
    """Return the sections whose digest a manifest names. Only a checkpoint includes the state."""
    state = checkpoint or SliceState(b"", b"")
    return Payloads([delta, state.parameters, state.optimizer_state])


async def restore_slice(
    run: Run, version: int, slice_index: int, merge: Merge, start: VersionedState | None = None
) -> SliceState:
    """Return a slice of a committed version, with buffers that belong to the caller.

    `start`, which the call consumes, is the slice at the checkpoint of `version` or later.
    Raises `VersionPrunedError` or `DamagedVersionError`.
    """
    first_version = start.version if start else run.topology.get_checkpoint(version)
    graph = run.topology.get_training_graph(version)

    async def read_round(round_index: int) -> tuple[Manifest, list[Buffer]]:
        stored = await open_version(run, round_index)
        sections = await stored.read_merge_inputs(slice_index)
        return stored.manifest, [graph.extract_update(section.payload) for section in sections]

    async with attribute_damage(run, version), TaskScope() as scope:
        reads = (scope.start(read_round(index)) for index in range(first_version + 1, version + 1))
        pending = deque(islice(reads, READ_AHEAD_ROUND_COUNT))
        if start is None:
            state = await (await open_version(run, first_version)).read_state(slice_index)
        else:
            state = start.state
        while pending:
            manifest, updates = await pending.popleft()
            pending.extend(islice(reads, 1))
            state, delta = await merge(slice_index, state, updates, manifest.history)
            if create_slice_payloads(delta).digest != manifest.slice_digests[slice_index]:
                cause = (
                    f"the repeated merge of slice {slice_index} in round {manifest.round_index} "
                    "does not match its manifest"
                )
                raise DamagedVersionError(manifest.run_id, manifest.round_index, cause)
    return state


@asynccontextmanager
async def attribute_damage(run: Run, version: int) -> AsyncIterator[None]:
    """Report the loss of an object of a round since the checkpoint as damage of `version`."""
    run_id = run.spec.run_id
    try:
        yield
    except DamagedVersionError as error:
        raise DamagedVersionError(run_id, version, error.cause, error.round_index) from None
    except VersionPrunedError as error:
        checkpoint = run.topology.get_checkpoint(version)
        if checkpoint == version or await run.is_pruned(version):
            raise
        raise DamagedVersionError(run_id, version, str(error), checkpoint) from None
