"""Sets up and removes a platform on AWS."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import botocore.session
import msgspec
import tomli_w
from botocore.exceptions import BotoCoreError, ClientError

from scatterfit.config.job import (
    CATALOG_URL,
    Job,
    list_input_patterns,
    list_table_patterns,
    load_job,
)
from scatterfit.config.platform import PlatformConfig, check_function_exists
from scatterfit.errors import DeploymentError, InvalidJobError
from scatterfit.platforms.aws.settings import DEFAULT_NAME, Deployment
from scatterfit.platforms.aws.stack import Stack
from scatterfit.platforms.aws.template import create_template
from scatterfit.storage.credentials import summarize_aws_error


def apply_deployment(
    deployment: Deployment, platform_path: str | os.PathLike[str]
) -> PlatformConfig:
    """Create or update the stack, and write its platform file."""
    platform = deployment.get_platform()
    if Path(platform_path).is_dir() or not os.access(Path(platform_path).parent, os.W_OK):
        raise InvalidJobError(f"{platform_path}: the platform file cannot be written there")
    with _open_stack(deployment.name, platform.store.region) as stack:
        stack.apply_template(create_template(deployment))
    Path(platform_path).write_text(_format_platform(platform), encoding="utf-8")
    return platform


def remove_deployment(name: str = DEFAULT_NAME, region: str | None = None) -> None:
    """Delete the functions, roles and watchdog schedule. The buckets and their models stay."""
    with _open_stack(name, region) as stack:
        stack.delete()


def _create_client(region: str | None) -> Any:
    return botocore.session.get_session().create_client("cloudformation", region_name=region)


@contextmanager
def _open_stack(name: str, region: str | None) -> Iterator[Stack]:
    try:
        yield Stack(_create_client(region), name)
    except (BotoCoreError, ClientError) as error:
        raise DeploymentError(f"stack {name}: {summarize_aws_error(error)}") from None


def check_scheduled_job(deployment: Deployment, job: Job) -> None:
    """Raise `InvalidJobError` unless the stack of `deployment` can run `job` on a schedule."""
    if job.schedule is None or job.date is not None:
        raise InvalidJobError(f"job {job.name} needs a [schedule] table and no `date` key")
    if job.function is not None and job.store is None:
        raise InvalidJobError(f"job {job.name} has a [function] table, which needs a [store] table")
    if job.warm_start_version is not None and job.warm_start_run is None:
        raise InvalidJobError(f"job {job.name}: warm_start_version needs warm_start_run")
    load_job(job, job.schedule.get_due_date(time.time()))  # This validates the date templates.
    platform = deployment.get_platform()
    memory_mb = job.workers.memory_mb or platform.function.memory_sizes_mb[0]
    check_function_exists(platform.function, memory_mb, job.workers.lifetime_seconds)
    locations = (*deployment.log_locations, *(f"s3://{name}" for name in platform.store.buckets))
    for pattern in list_input_patterns(job.data) + list_table_patterns(job.data):
        if CATALOG_URL.match(pattern):  # Only the catalog knows the table's location.
            continue
        if not any(f"{pattern}/".startswith(url.rstrip("/") + "/") for url in locations):
            raise InvalidJobError(f"job {job.name} reads {pattern}, which is outside all --logs")


def _format_platform(platform: PlatformConfig) -> str:
    tables = {"store": platform.store, "function": platform.function}
    return tomli_w.dumps(
        {
            name: {key: value for key, value in msgspec.to_builtins(table).items() if value}
            for name, table in tables.items()
        }
    )
