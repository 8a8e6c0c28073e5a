"""Freezes what a job's result depends on besides its settings: input, features and base run."""

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.nightly.warm_start import adopt_base, find_base_run, order_fields_like_base
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.connection import Connection
from scatterfit.service.preparation.inputs import inspect_inputs


async def freeze_inputs(job: Job, connection: Connection | None) -> tuple[Job, Inputs]:
    """Return `job` with its feature spec and its warm start resolved, and its inspected input.

    `connection` may be None unless `has_store_input(job)` or `may_warm_start(job)`.
    """
    client = connection.client if connection else None
    base = await find_base_run(connection.client, connection.buckets, job) if connection else None
    if base is not None:
        job = order_fields_like_base(job, base.spec.job)
    inputs = await inspect_inputs(job, client, base.spec.job.data if base else None)
    job = replace(job, data=replace(job.data, features=inputs.train.config.features))
    return adopt_base(job, inputs, base) if base else (job, inputs)
