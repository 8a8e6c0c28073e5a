"""Turns a committed version into a model on disk."""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Replica
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import InputSummary
from scatterfit.errors import CorruptObjectError, ModelError, ScatterfitError
from scatterfit.models.interface.composite import apply_intercept
from scatterfit.models.serving.export import export_model
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import describe_layout_conflict
from scatterfit.service.runs.reader import read_version
from scatterfit.service.runs.replicas import create_replica, get_input_summary
from scatterfit.storage.client import StoreClient

CHECK_INTERVAL_SECONDS = 0.02


async def preload_final_version(run: Run, client: StoreClient) -> Replica | None:
    """Load the last version through `client` while the workers evaluate it. None if that fails.

    This waits until the follower of `run` has seen that version, and sends no request before.
    The result is None too if the evaluation restarts the training.
    """
    while run.get_open_round_index() <= run.spec.round_count:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
    version = run.spec.round_count
    try:
        slices = await _read_final_slices(Run(client, run.spec, run.spec_digest))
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
    replica = await load_final_replica(run, preloaded)
    spec = run.spec
    summary = get_input_summary(run)
    result = await read_evaluation(run)
    write_export(directory, replica, spec.job, summary, result.metrics, result.profile, spec.run_id)


async def load_final_replica(run: Run, preloaded: Replica | None = None) -> Replica:
    """Return the model of a run that has a result. It has the digest that the workers computed."""
    replica = preloaded or create_replica(run, await _read_final_slices(run), None)
    evaluation = await read_evaluation(run)
    replica = apply_intercept(replica, evaluation.intercept)
    if replica.compute_digest() != evaluation.model_digest:
        raise CorruptObjectError(f"the slices of run {run.spec.run_id} do not match model_digest")
    return replica


async def _read_final_slices(run: Run) -> Sequence[Buffer]:
    if conflict := describe_layout_conflict(run.spec):
        raise ModelError(f"cannot read the model of run {run.spec.run_id}: {conflict}")
    return (await read_version(run, run.spec.round_count)).slices


def write_export(
    directory: Path,
    replica: Replica,
    job: Job,
    summary: InputSummary,
    metrics: Metrics,
    profile: InputProfile,
    run_id: str | None,
) -> None:
    metadata = {"name": job.name, "run_id": run_id, "metrics": metrics}
    export_model(directory, replica, job.model, job.training, summary, job.data, metadata, profile)
