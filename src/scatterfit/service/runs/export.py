"""Turns a committed version into a model on disk."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope, get_core_count, map_concurrently
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Replica
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import InputSummary
from scatterfit.errors import CorruptObjectError, ModelError, ScatterfitError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.interface.composite import apply_intercept
from scatterfit.models.serving.export import (
    ModelDescription,
    commit_model,
    describe_model,
    export_model,
    has_table_shards,
)
from scatterfit.models.serving.replacement import open_export_writer
from scatterfit.models.serving.table_shards import TableWriter
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.model_copies import MAX_TRANSFERRED_BYTES
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import describe_layout_conflict
from scatterfit.protocol.topology import PARAMETER_SECTION
from scatterfit.protocol.versions import open_version
from scatterfit.service.runs.reader import read_version
from scatterfit.service.runs.replicas import create_replica, get_input_summary, get_model_factory
from scatterfit.storage.client import StoreClient

CHECK_INTERVAL_SECONDS = 0.02
MAX_DECODED_BYTES = 1 << 30
"""Of the slices that threads decode at once for an export. A larger slice is decoded alone."""


async def preload_final_version(run: Run, client: StoreClient) -> Replica | None:
    """Load the last version through `client` while the workers evaluate it. None if that fails.

    This waits until the follower of `run` has seen that version, and sends no request before.
    The result is None too if the evaluation restarts the training, or the export needs no replica.
    """
    if has_table_shards(run.spec.job.model):
        return None
    while run.get_open_round_index() <= run.spec.round_count:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    version = run.spec.round_count
    try:
        slices = await read_final_slices(Run(client, run.spec, run.spec_digest))
        replica = await asyncio.to_thread(create_replica, run, slices, None)
    except ScatterfitError:  # A repair may succeed before the export reads it again.
        return None
    del slices
    while run.get_open_round_index() <= version + 1:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    return replica if version == run.spec.round_count else None


async def export_run(run: Run, directory: Path, preloaded: Replica | None = None) -> None:
    """Export the final version, provided that the run has succeeded."""
    if not await read_success(run):
        raise ScatterfitError(f"run {run.spec.run_id} has not succeeded, so it has no model")
    await export_final_version(run, directory, preloaded)


async def export_final_version(run: Run, directory: Path, preloaded: Replica | None = None) -> None:
    """Export a run that is known to have succeeded."""
    spec = run.spec
    result = await read_evaluation(run)
    summary = get_input_summary(run)
    description = describe_export(spec.job, summary, result.metrics, result.profile, spec.run_id)
    if has_table_shards(spec.job.model):
        await _export_slices(run, directory, description, result)
    else:
        export_model(directory, await load_final_replica(run, preloaded), description)


async def _export_slices(
    run: Run, directory: Path, description: ModelDescription, result: Evaluation
) -> None:
    """Write the table's shards without a replica."""
    model = get_model_factory(run)()
    assert isinstance(model, TableModel)
    slice_size = 4 * (run.spec.job.model.parameter_count or 1) // run.spec.shard_count
    thread_count = max(1, min(get_core_count(), MAX_DECODED_BYTES // slice_size))
    pending: deque[Future[tuple[list[tuple[int, Floats]], Buffer]]] = deque()
    summaries: list[Buffer] = []

    def decode_slice(index: int, parameters: Buffer) -> tuple[list[tuple[int, Floats]], Buffer]:
        blocks = list(model.export_rows(index, parameters))
        return blocks, model.summarize_rows(blocks, parameters)

    with (
        open_export_writer(directory) as writer,
        TableWriter(writer) as table,
        ThreadPoolExecutor(thread_count) as executor,
    ):

        def write_slice(slice_index: int, parameters: Buffer) -> None:
            pending.append(executor.submit(decode_slice, slice_index, parameters))
            is_last = slice_index == run.spec.shard_count - 1
            while len(pending) >= (1 if is_last else thread_count):
                blocks, summary = pending.popleft().result()
                for _, rows in blocks:
                    table.append_rows(rows)
                summaries.append(summary)

        await visit_final_slices(run, write_slice, reads_ahead=True)
        check_model_digest(
            model.compute_digest(summaries, result.intercept), result, run.spec.run_id
        )
        tensors = model.export_small_tensors(summaries, result.intercept)
        description = replace(description, model_digest=result.model_digest)
        commit_model(writer, description, tensors, table.finish_table())


async def load_final_replica(run: Run, preloaded: Replica | None = None) -> Replica:
    """Return the model of a run that has a result. It has the digest that the workers computed."""
    replica = preloaded or await _stream_final_slices(run)
    return finish_replica(replica, await read_evaluation(run), run.spec.run_id)


def finish_replica(replica: Replica, evaluation: Evaluation, run_id: str) -> Replica:
    """Return the final model, given the last version."""
    replica = apply_intercept(replica, evaluation.intercept)
    check_model_digest(replica.compute_digest(), evaluation, run_id)
    return replica


def check_model_digest(digest: str, evaluation: Evaluation, run_id: str) -> None:
    if digest != evaluation.model_digest:
        raise CorruptObjectError(f"the slices of run {run_id} do not match model_digest")


async def read_final_slices(run: Run) -> Sequence[Buffer]:
    _check_layout(run)
    return (await read_version(run, run.spec.round_count)).slices


async def _stream_final_slices(run: Run) -> Replica:
    _check_layout(run)
    replica = create_replica(run, [], None)
    await visit_final_slices(run, replica.load_slice)
    return replica


async def visit_final_slices(
    run: Run, visit_slice: Callable[[int, Buffer], None], reads_ahead: bool = False
) -> None:
    """Pass the slices of the last version in order, and hold at most `MAX_TRANSFERRED_BYTES`.

    With `reads_ahead`, a thread visits them while as many bytes again are downloaded.
    """
    _check_layout(run)
    version = await open_version(run, run.spec.round_count)
    read_parameters = partial(version.read_section, section_index=PARAMETER_SECTION)

    async def read_slices(indices: Sequence[int]) -> dict[int, Buffer]:
        return dict(zip(indices, await map_concurrently(read_parameters, indices), strict=True))

    def visit_slices(slices: dict[int, Buffer]) -> None:
        for index in list(slices):
            visit_slice(index, slices.pop(index))

    count = max(1, MAX_TRANSFERRED_BYTES // max(1, version.manifest.payload_sizes.parameters))
    shards = run.topology.shards
    groups = [shards[start : start + count] for start in range(0, len(shards), count)]
    if not reads_ahead:
        for indices in groups:
            visit_slices(await read_slices(indices))
        return
    slices = await read_slices(groups[0])
    for indices in [*groups[1:], range(0)]:
        async with TaskScope() as scope:
            download = scope.start(read_slices(indices))
            await asyncio.to_thread(visit_slices, slices)
            slices = await download


def _check_layout(run: Run) -> None:
    if conflict := describe_layout_conflict(run.spec):
        raise ModelError(f"cannot read the model of run {run.spec.run_id}: {conflict}")


def describe_export(
    job: Job,
    summary: InputSummary,
    metrics: Metrics,
    profile: InputProfile,
    run_id: str | None,
) -> ModelDescription:
    metadata = {"name": job.name, "run_id": run_id, "metrics": metrics}
    return describe_model(job.model, job.training, summary, job.data, metadata, profile)
