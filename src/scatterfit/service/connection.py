"""The clients that one call of the API uses."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cached_property
from random import Random

from scatterfit.config.job import Job
from scatterfit.config.platform import PlatformConfig
from scatterfit.platforms.interface import Platform
from scatterfit.platforms.selection import PlatformSource, create_platform, open_platform
from scatterfit.protocol.run import Run, open_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.restricted_client import RestrictedClient


class Connection:
    """Clients for one platform. Only requests that carry a run id are part of that run's bill."""

    def __init__(self, platform: Platform | PlatformConfig) -> None:
        self.platform = create_platform(platform)
        self.buckets = self.platform.buckets
        self.client = StoreClient(self.platform.create_store(), Random())

    def create_billed_client(self, run_id: str) -> StoreClient:
        return StoreClient(self.platform.create_store(run_id), Random())

    @cached_property
    def restricted_client(self) -> StoreClient:
        """For what a server reads, which may list only the prefixes of the registry."""
        return RestrictedClient(self.client.store, Random())

    async def open_run(self, run_id: str) -> Run:
        return await open_run(self.client, self.buckets, run_id)


@contextmanager
def open_connection(
    source: PlatformSource,
    job: Job | None = None,
    *,
    keep_running: bool = False,
    invokes_functions: bool = False,
) -> Iterator[Connection]:
    """Connect to the platform that `open_platform` opens with these arguments."""
    with open_platform(
        source, job, keep_running=keep_running, invokes_functions=invokes_functions
    ) as platform:
        yield Connection(platform)
