"""The Python API that sets up a platform on AWS and schedules jobs on it."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from scatterfit.config.job import Job, JobSource, convert_table, load_job_template
from scatterfit.config.platform import PlatformConfig
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.aws.operations import apply_deployment, check_scheduled_job
from scatterfit.platforms.aws.settings import Deployment
from scatterfit.service.scheduling.operations import schedule

DEFAULT_PLATFORM_PATH = Path("platform.toml")


def deploy(
    deployment: Deployment,
    platform_path: str | os.PathLike[str] = DEFAULT_PLATFORM_PATH,
    jobs: Sequence[JobSource] = (),
) -> PlatformConfig:
    """Create or update the stack, write the platform file, and schedule `jobs`.

    Invalid settings, and a job that the stack could not run, are refused before any request.
    """
    deployment = convert_table(msgspec.to_builtins(deployment), Deployment, "deploy")
    loaded_jobs = [load_job_template(job) for job in jobs]
    check_scheduled_jobs(deployment, loaded_jobs)
    platform = apply_deployment(deployment, platform_path)
    for job in loaded_jobs:
        schedule(job, platform=platform)
    return platform


def check_scheduled_jobs(deployment: Deployment, jobs: Sequence[Job]) -> None:
    for job in jobs:
        check_scheduled_job(deployment, job)
        if sum(other.name == job.name for other in jobs) > 1:
            raise InvalidJobError(
                f"several jobs have name = {job.name!r}, and a name has only one schedule"
            )
