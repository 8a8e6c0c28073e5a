"""The Python API that sets up a platform on AWS and schedules jobs on it."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from scatterfit.config.job import (
    CATALOG_URL,
    Job,
    JobSource,
    convert_table,
    list_input_patterns,
    load_job_template,
)
from scatterfit.config.platform import PlatformConfig
from scatterfit.data.sources.selection import translate_import_errors
from scatterfit.data.sources.table_formats import ICEBERG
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
    deployment = add_scheduled_jobs(deployment, loaded_jobs)
    platform = apply_deployment(deployment, platform_path)
    for job in loaded_jobs:
        schedule(job, platform=platform)
    return platform


def add_scheduled_jobs(deployment: Deployment, jobs: Sequence[Job]) -> Deployment:
    """Return `deployment` with the permissions for `jobs`. Refuses a job that it cannot run."""
    for job in jobs:
        check_scheduled_job(deployment, job)
        if sum(other.name == job.name for other in jobs) > 1:
            raise InvalidJobError(
                f"several jobs have name = {job.name!r}, and a name has only one schedule"
            )
    glue_tables = sorted({*deployment.glue_tables, *filter(_is_glue_table, _list_tables(jobs))})
    values = msgspec.to_builtins(deployment) | {"glue_tables": glue_tables}
    values["allows_model_deletion"] |= any(job.registry and job.registry.keep_count for job in jobs)
    return convert_table(values, Deployment, "deploy")


def _list_tables(jobs: Sequence[Job]) -> set[str]:
    patterns = (pattern for job in jobs for pattern in list_input_patterns(job.data))
    return {match[0] for match in map(CATALOG_URL.match, patterns) if match}


def _is_glue_table(url: str) -> bool:
    with translate_import_errors(ICEBERG, url):
        from pyiceberg.utils.config import Config

    properties = Config().get_catalog_config(url.split("/")[2]) or {}
    return str(properties.get("type")).lower() == "glue"
