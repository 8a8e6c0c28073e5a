"""Fills in what a job leaves open."""

import logging

from msgspec.structs import replace

from scatterfit.config.job import Job, PlannedJob, ResolvedJob
from scatterfit.config.section import extend_section
from scatterfit.core.input_files import InputFile
from scatterfit.core.negative_sampling import check_negative_rates
from scatterfit.data.dataset import Dataset
from scatterfit.models.interface.defaults import add_count_epochs, resolve_model
from scatterfit.planner.choice import choose_workers
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import InputProfile, profile_inputs
from scatterfit.planner.shards import choose_shard_count
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.table_size import add_table_size
from scatterfit.storage.client import StoreClient

_logger = logging.getLogger(__name__)


def resolve_computation(job: Job, train: Dataset, join: LabelJoin | None = None) -> ResolvedJob:
    """Return `job` with no open setting in `[model]` and `[training]`.

    These never depend on `[workers]`, a holdout outside the join, the platform or this machine.
    """
    job = add_table_size(add_count_epochs(job, train.summary), train)

    def resolve_tables(shard_count: int) -> ResolvedJob:
        training = replace(job.training, shard_count=shard_count)
        model, training = resolve_model(job.model, training, train.summary)
        return extend_section(job, ResolvedJob, model=model, training=training)

    resolved = resolve_tables(
        job.training.shard_count
        or choose_shard_count(resolve_tables, profile_inputs(Inputs(train, None, join=join)))
    )
    check_negative_rates(resolved.training, train.summary)
    return resolved


def log_unused_workers(worker_count: int | None, shard_count: int) -> None:
    if worker_count and worker_count > shard_count:
        _logger.warning(
            f"note: workers.count is {worker_count}, but only {shard_count} will run, one for each "
            "shard. training.shard_count changes the model, so it never follows workers.count: "
            f"to use all workers, train with shard_count = {worker_count}"
        )


def resolve_job(
    job: Job, inputs: Inputs, client: StoreClient | None, environment: Environment
) -> tuple[PlannedJob, InputProfile]:
    """Return `job` with no open setting, and the description of its input."""
    job = resolve_computation(job, inputs.train, inputs.join)

    def needs_confirmation(file: InputFile) -> bool:
        if client is None or not file.bucket:
            return environment.confirms_local_files
        return client.store.needs_confirmation(file.bucket)

    profile = profile_inputs(inputs, needs_confirmation)
    planned = choose_workers(job, profile, environment)
    if len(planned.list_fleets()) == 1:
        log_unused_workers(job.workers.count, job.training.shard_count)
    if planned.workers.count < min(job.workers.count or 0, job.training.shard_count):
        _logger.warning(
            f"note: workers.count is {job.workers.count}, but the concurrency quota admits only "
            f"{planned.workers.count}. After the quota is raised, run `scatterfit doctor` again"
        )
    return planned, profile
