"""Finds the platform of a job or command, and starts the local emulator if there is none."""

import os
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import Job, load_table
from scatterfit.config.local_paths import expand_local_path
from scatterfit.config.platform import FunctionConfig, PlatformConfig
from scatterfit.errors import InvalidJobError
from scatterfit.planner.environment import Environment
from scatterfit.platforms.aws.platform import AwsPlatform
from scatterfit.platforms.interface import Platform
from scatterfit.platforms.local.external import ExternalStorePlatform
from scatterfit.platforms.local.platform import EmulatedPlatform, describe_local_environment
from scatterfit.platforms.local.servers import (
    get_function_directory,
    open_local_functions,
    open_local_platform,
)
from scatterfit.storage.credentials import read_environment_credentials

PLATFORM_VARIABLE = "SCATTERFIT_PLATFORM"
LOCAL_DIRECTORY = Path(".scatterfit")

PlatformSource = Platform | PlatformConfig | Path | str | None
"""A platform, its settings or a platform file. The default is the file in `SCATTERFIT_PLATFORM`."""


def open_platform(
    source: PlatformSource,
    job: Job | None = None,
    *,
    keep_running: bool = False,
    invokes_functions: bool = True,
) -> AbstractContextManager[Platform]:
    """Open `source`, else the job's store, else the environment's platform file.

    Whatever is not configured is emulated under `./.scatterfit` while the context is open, or
    with `keep_running` until the submitted run ends. An external store gets emulated functions
    only if the caller `invokes_functions`.
    """
    config = job.emulator if job else None
    platform = find_platform(source, job)
    if platform is None:
        if job is None and not LOCAL_DIRECTORY.is_dir():
            raise InvalidJobError(
                f"{LOCAL_DIRECTORY.absolute()} does not exist: run this command where the job was "
                f"trained, or name a platform file with --platform or {PLATFORM_VARIABLE}"
            )
        return open_local_platform(LOCAL_DIRECTORY, config, keep_running=keep_running)
    if isinstance(platform, PlatformConfig):
        platform = _add_credentials(platform)
        if _needs_local_functions(platform):
            if not invokes_functions:
                directory = get_function_directory(LOCAL_DIRECTORY)
                return nullcontext(ExternalStorePlatform(platform, directory))
            return open_local_functions(
                LOCAL_DIRECTORY, config, platform, keep_running=keep_running
            )
    return nullcontext(create_platform(platform))


def describe_environment(
    platform: Platform | PlatformConfig | None, config: EmulatorConfig
) -> Environment:
    """Return the environment of a result of `find_platform`, without starting an emulator."""
    if platform is None:
        return describe_local_environment(config)
    if isinstance(platform, PlatformConfig) and _needs_local_functions(platform):
        platform = EmulatedPlatform(platform)
    return create_platform(platform).describe_environment(config)


def create_platform(source: Platform | PlatformConfig) -> Platform:
    """Return the implementation for complete settings, whose servers already run."""
    if isinstance(source, Platform):
        return source
    return EmulatedPlatform(source) if source.is_emulated else AwsPlatform(source)


def find_platform(source: PlatformSource, job: Job | None) -> Platform | PlatformConfig | None:
    """Return the platform that `open_platform` uses, or None for the local emulator."""
    if source is None and job is not None and job.store is not None:
        return PlatformConfig(store=job.store, function=job.function or FunctionConfig())
    if job is not None and job.function is not None and job.store is None:
        raise InvalidJobError("the job has a [function] table, which needs a [store] table")
    if (
        not source
        and (source := os.environ.get(PLATFORM_VARIABLE))
        and not expand_local_path(source).exists()
    ):
        raise InvalidJobError(
            f"{PLATFORM_VARIABLE} names {source}, which does not exist: start its emulator again, "
            "or unset the variable"
        )
    if not source:
        return None
    return source if isinstance(source, Platform | PlatformConfig) else load_platform(Path(source))


def load_platform(path: Path) -> PlatformConfig:
    return load_table(path, PlatformConfig)


def load_external_store(path: Path) -> PlatformConfig | None:
    """Return the platform in `path`, with credentials, if its workers run on this machine."""
    platform = load_platform(path)
    return _add_credentials(platform) if _needs_local_functions(platform) else None


def _add_credentials(config: PlatformConfig) -> PlatformConfig:
    if config.store.endpoint is None:  # The clients refresh the AWS chain's credentials.
        return config
    credentials = config.credentials or read_environment_credentials()
    if credentials is None:
        raise InvalidJobError(
            "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )
    return replace(config, credentials=credentials)


def _needs_local_functions(config: PlatformConfig) -> bool:
    """Lambda cannot be assumed to reach a store outside AWS, so its workers run on this machine."""
    return config.store.endpoint is not None and config.function.endpoint is None
