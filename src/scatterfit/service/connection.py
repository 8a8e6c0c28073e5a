"""Finds the platform of a job or command, and starts the local emulator if there is none."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from msgspec.structs import replace

from scatterfit.config.job import Job, load_table
from scatterfit.config.platform import FunctionConfig, PlatformConfig
from scatterfit.emulator.launcher import open_function_emulator, open_local_emulator
from scatterfit.errors import InvalidJobError
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.protocol.run import Run, open_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.credentials import read_environment_credentials
from scatterfit.storage.s3 import S3Store

PLATFORM_VARIABLE = "SCATTERFIT_PLATFORM"
LOCAL_DIRECTORY = Path(".scatterfit")

PlatformSource = PlatformConfig | Path | str | None
"""Settings or a platform file. The default is the file that `SCATTERFIT_PLATFORM` names."""


class Connection:
    """Clients for one platform. Only requests that carry a run id are part of that run's bill."""

    def __init__(self, platform: PlatformConfig) -> None:
        self.platform = platform
        self.buckets = platform.store.buckets
        self.store = S3Store(platform.store, platform.credentials)
        self.client = StoreClient(self.store, Random())

    def create_launcher(self) -> LambdaLauncher:
        return LambdaLauncher(
            self.platform.store, self.platform.function, self.platform.credentials
        )

    def create_billed_client(self, run_id: str) -> StoreClient:
        return StoreClient(
            S3Store(self.platform.store, self.platform.credentials, run_id), Random()
        )

    async def open_run(self, run_id: str) -> Run:
        return await open_run(self.client, self.buckets, run_id)


@contextmanager
def open_connection(
    source: PlatformSource, job: Job | None = None, *, keep_running: bool = False
) -> Iterator[Connection]:
    """Connect to `source`, else to the job's store, else to the environment's platform file.

    Whatever is not configured is emulated under `./.scatterfit` while the context is open, or
    with `keep_running` until the submitted run ends.
    """
    config = job.emulator if job else None
    platform = find_platform(source, job)
    if platform is None:
        if job is None and not LOCAL_DIRECTORY.is_dir():
            raise InvalidJobError(
                f"{LOCAL_DIRECTORY.absolute()} does not exist: run this command where the job was "
                f"trained, or name a platform file with --platform or {PLATFORM_VARIABLE}"
            )
        with open_local_emulator(LOCAL_DIRECTORY, config, keep_running=keep_running) as platform:
            yield Connection(platform)
        return
    if platform.store.endpoint is None:  # The clients refresh the AWS chain's credentials.
        yield Connection(platform)
        return
    credentials = platform.credentials or read_environment_credentials()
    if credentials is None:
        raise InvalidJobError(
            "no credentials for the store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )
    platform = replace(platform, credentials=credentials)
    if platform.function.endpoint is not None:
        yield Connection(platform)
        return
    # Lambda cannot be assumed to reach a store outside AWS, so its workers run on this machine.
    directory = LOCAL_DIRECTORY / "functions"
    with open_function_emulator(
        directory, config, credentials, keep_running=keep_running
    ) as function:
        yield Connection(replace(platform, function=function, is_emulated=True))


def find_platform(source: PlatformSource, job: Job | None) -> PlatformConfig | None:
    """Return the platform that `open_connection` uses, or None for the local emulator."""
    if source is None and job is not None and job.store is not None:
        return PlatformConfig(store=job.store, function=job.function or FunctionConfig())
    if job is not None and job.function is not None and job.store is None:
        raise InvalidJobError("the job has a [function] table, which needs a [store] table")
    if not source and (source := os.environ.get(PLATFORM_VARIABLE)) and not Path(source).exists():
        raise InvalidJobError(
            f"{PLATFORM_VARIABLE} names {source}, which does not exist: start its emulator again, "
            "or unset the variable"
        )
    if not source:
        return None
    return source if isinstance(source, PlatformConfig) else load_platform(Path(source))


def load_platform(path: Path) -> PlatformConfig:
    return load_table(path, PlatformConfig)
