"""The merge of a slice, which every kind of training round shares."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.core.model import SliceState, WorkingSetModel
from scatterfit.protocol.coverage import get_max_payload_sizes
from scatterfit.protocol.restoration import create_slice_payloads
from scatterfit.protocol.sections import Coverage, Payloads, PayloadSizes
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import CachedSlice, SliceIdentity, WorkerContext
from scatterfit.worker.rounds.tasks import Inputs, TaskOperations, get_max_size
from scatterfit.worker.slices import load_state, lock_slice

MIN_PACKED_PARAMETER_BYTES = 2**20


class MergedSlice(NamedTuple):
    state: SliceState
    payloads: Payloads
    coverage: Coverage
    sizes: PayloadSizes
    inputs: list[Buffer]
    """The sections that the task has read. Empty if its output is the stored slice."""

    @property
    def digest(self) -> str:
        """For `Manifest.slice_digests`."""
        return self.payloads.digest


@asynccontextmanager
async def merge_slice(
    worker: WorkerContext, operations: TaskOperations, task: Task, inputs: Inputs | None = None
) -> AsyncIterator[MergedSlice]:
    """Yield the next version of the slice of `task`, whose state the block may read.

    The slice is stored before, if the version is a checkpoint or if it is the output of `task`.
    Without `inputs`, they are awaited while the slice is locked.
    """
    version, _, index = task
    async with lock_slice(worker, index):
        merged = await _compute_slice(worker, operations, task, inputs)
        parent = await worker.run.get_commit(version - 1)
        contribution_hash = merged.coverage.contribution_hash
        identity = SliceIdentity(version, parent.digest, contribution_hash, merged.digest)
        is_checkpoint = worker.stage.is_checkpoint(version)
        # The next merge overwrites the cached state. Until the key of a checkpoint exists, an
        # abandoned attempt of its upload could still store those buffers.
        if not is_checkpoint:
            worker.slice_states[index] = CachedSlice(identity, merged.state)
        if task.step is Step.SLICE:
            merged.inputs.clear()  # The upload needs their memory.
        if is_checkpoint or task.step is Step.SLICE:
            output = Task(version, Step.SLICE, index)
            await operations.write_output(output, merged.payloads, merged.coverage, merged.sizes)
        worker.slice_states[index] = CachedSlice(identity, merged.state)
        yield merged


async def _compute_slice(
    worker: WorkerContext, operations: TaskOperations, task: Task, inputs: Inputs | None
) -> MergedSlice:
    version, _, index = task
    async with TaskScope() as scope:
        parent_load = scope.start(load_state(worker, index, version - 1))
        headers, sections = inputs or await operations.read_inputs(task)
        parent = await parent_load
    coverage = operations.sum_complete_coverage(headers)
    history = (*(await worker.run.get_commit(version - 1)).manifest.history, coverage.statistics)
    updates = list(map(worker.run.topology.get_training_graph(version).extract_update, sections))
    worker.slice_states.pop(index, None)  # The cache must never hold a half-merged state.
    start_time = get_monotonic_time()
    state, delta = await operations.compute_in_thread(
        task, lambda: worker.model.merge_slice(index, parent, updates, history)
    )
    if parent is not None:  # The first merge also creates the slice.
        operations.work.merges.seconds += get_monotonic_time() - start_time
        operations.work.merges.size += sum(header.payload_size for header in headers)
    if worker.stage.is_checkpoint(version):
        payloads = create_slice_payloads(delta, await _pack_state(worker, operations, task, state))
    elif task.step is Step.SLICE:  # An upload may outlast the state, which a delta may view.
        payloads = create_slice_payloads(bytes(delta))
    else:  # Only its digest is used.
        payloads = create_slice_payloads(delta)
    sizes = replace(
        get_max_payload_sizes(headers),
        delta=get_max_size([delta]),
        parameters=get_max_size([state.parameters]),
    )
    return MergedSlice(state, payloads, coverage, sizes, sections)


async def _pack_state(
    worker: WorkerContext, operations: TaskOperations, task: Task, state: SliceState
) -> SliceState:
    """Omit the initial rows of a large slice. That takes a pass, so not every round does it."""
    model = worker.model
    stage = worker.stage
    is_frequent = stage.spec.checkpoint_interval == 1 and task.round_index < stage.rounds[-1]
    is_small = get_max_size([state.parameters]) < MIN_PACKED_PARAMETER_BYTES
    if is_frequent or is_small or not isinstance(model, WorkingSetModel):
        return state
    return await operations.compute_in_thread(
        task, lambda: model.pack_state(task.shard_index, state)
    )
