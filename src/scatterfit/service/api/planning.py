"""The Python API that plans jobs."""

from contextlib import ExitStack

from scatterfit.config.job import Job, JobSource
from scatterfit.config.platform import PlatformConfig
from scatterfit.core.concurrency import run_coroutine
from scatterfit.nightly.warm_start import may_warm_start
from scatterfit.planner.environment import Environment
from scatterfit.planner.measurements import apply_stored_measurements
from scatterfit.planner.plans import Plan, create_plan
from scatterfit.platforms.selection import PlatformSource, describe_environment, find_platform
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.submission.compilation import start_imports
from scatterfit.service.submission.defaults import resolve_job
from scatterfit.service.submission.frames import open_job
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.service.submission.inputs import has_store_input


def plan(job: JobSource, *, platform: PlatformSource = None) -> Plan:
    """Predict the run of `job`. Nothing is written to the store or invoked.

    Only s3:// input and warm starts need a store. An invalid job or input raises as in `train`,
    and a job that `train` would refuse for its limits has `refusals`.
    """
    with ExitStack() as stack:
        job = stack.enter_context(open_job(job))
        selected = find_platform(platform, job)
        environment = describe_environment(selected, job.emulator)
        has_credentials = isinstance(selected, PlatformConfig) and selected.credentials
        connection = None
        if has_credentials or has_store_input(job) or may_warm_start(job):
            start_imports(loads_kernels=False)
            connection = stack.enter_context(open_connection(platform, job))
        return run_coroutine(_compute_plan(job, connection, environment))


async def _compute_plan(job: Job, connection: Connection | None, environment: Environment) -> Plan:
    client = connection.client if connection else None
    job, inputs = await freeze_inputs(job, connection)
    if connection:
        bucket = connection.buckets[0]
        environment = await apply_stored_measurements(connection.client, bucket, environment)
    job, profile = resolve_job(job, inputs, client, environment)
    return create_plan(job, profile, environment)
