"""Fills in what a job leaves open."""

import asyncio
import logging
from functools import partial

from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import InputFile
from scatterfit.data.dataset import Dataset
from scatterfit.data.files.rereading import retry_damaged_reads
from scatterfit.planner.choice import (
    apply_shard_count,
    choose_shard_count,
    choose_workers,
)
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import InputProfile, profile_inputs
from scatterfit.planner.skew import measure_skew
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.inputs import ClientStorage
from scatterfit.storage.client import StoreClient

_logger = logging.getLogger(__name__)


def resolve_computation(job: Job, train: Dataset) -> Job:
    """Return `job` with no open setting in `[model]` and `[training]`.

    These never depend on `[workers]`, the holdout, the platform or this machine.
    """
    profile = profile_inputs(Inputs(train, None))
    shard_count = job.training.shard_count or choose_shard_count(job, profile)
    return apply_shard_count(job, shard_count, train.summary)


def log_unused_workers(worker_count: int | None, shard_count: int | None) -> None:
    if worker_count and shard_count and worker_count > shard_count:
        _logger.warning(
            f"note: workers.count is {worker_count}, but only {shard_count} will run, one for each "
            "shard. training.shard_count changes the model, so it never follows workers.count: "
            f"to use all workers, train with shard_count = {worker_count}"
        )


async def resolve_job(
    job: Job, inputs: Inputs, client: StoreClient | None, environment: Environment
) -> tuple[Job, InputProfile]:
    """Return `job` with no open setting, and the description of its input after a sample."""
    job = resolve_computation(job, inputs.train)
    log_unused_workers(job.workers.count, job.training.shard_count)
    with ThreadBridge() as bridge:
        storage = ClientStorage(client, bridge)
        measure = partial(measure_skew, inputs.train)
        skew = await asyncio.to_thread(retry_damaged_reads, measure, storage, may_skip_rows=False)

    def needs_confirmation(file: InputFile) -> bool:
        if client is None or not file.bucket:
            return environment.confirms_local_files
        return client.store.needs_confirmation(file.bucket)

    profile = profile_inputs(inputs, skew, needs_confirmation)
    return choose_workers(job, profile, environment), profile
