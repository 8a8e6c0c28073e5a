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
    list_table_patterns,
    load_job_template,
)
from scatterfit.config.local_paths import expand_local_path
from scatterfit.config.platform import PlatformConfig
from scatterfit.data.sources.selection import translate_import_errors
from scatterfit.data.sources.table_formats import ICEBERG
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.aws.operations import apply_deployment, check_scheduled_job
from scatterfit.platforms.aws.settings import Deployment, parse_image_uri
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
    platform = apply_deployment(deployment, expand_local_path(platform_path))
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
    job_tables = [url for url in _list_tables(jobs) if _is_glue_table(deployment, url)]
    glue_tables = sorted({*deployment.glue_tables, *job_tables})
    values = msgspec.to_builtins(deployment) | {"glue_tables": glue_tables}
    values["allows_model_deletion"] |= any(job.registry and job.registry.keep_count for job in jobs)
    return convert_table(values, Deployment, "deploy")


def _list_tables(jobs: Sequence[Job]) -> set[str]:
    groups = (list_input_patterns(job.data) + list_table_patterns(job.data) for job in jobs)
    patterns = (pattern for group in groups for pattern in group)
    return {match[0] for match in map(CATALOG_URL.match, patterns) if match}


def _is_glue_table(deployment: Deployment, url: str) -> bool:
    """Raises `InvalidJobError` for a table in another Glue catalog than the stack's own."""
    with translate_import_errors(ICEBERG, url):
        from pyiceberg.utils.config import Config

        from scatterfit.data.sources.iceberg import resolve_catalog_name

    properties = Config().get_catalog_config(resolve_catalog_name(url.split("/")[2])) or {}
    if str(properties.get("type")).lower() != "glue":
        return False
    account, region = parse_image_uri(deployment.image)
    region_key = "glue.region" if properties.get("glue.region") else "client.region"
    for key, expected in (("glue.id", account), (region_key, region)):
        if (value := properties.get(key)) and str(value) != expected:
            raise InvalidJobError(
                f"{url}: the catalog has {key} = {value!r}, but the stack's functions read only "
                f"the Glue catalog of account {account} in {region}; deploy the stack where the "
                "table is, or register the table in that catalog"
            )
    return True
