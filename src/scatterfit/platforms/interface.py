"""What the client needs from the platform on which runs execute."""

from abc import ABC, abstractmethod
from typing import NamedTuple, Protocol, runtime_checkable

import msgspec

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import FunctionConfig
from scatterfit.core.billing import AWS_PRICES, Prices, Usage, sum_usage
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.planner.environment import Environment
from scatterfit.protocol.failures import TimedFailure
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import read_usage_records
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, Store
from scatterfit.storage.multipart import IncompleteUpload, RangeReader

LAUNCH_SECONDS = 5.0


class FleetReport(NamedTuple):
    """What a platform knows about the workers of a run."""

    invocation_count: int
    """The invocations of the run that are running or queued."""
    last_start_time: float
    platform_start_time: float
    failures: list[TimedFailure]
    """The failed invocations, and the quota if an invocation is waiting for it."""
    launch_epochs: frozenset[int | None] | None = None
    """The launches that the platform has served, if other platforms can serve the store too."""

    def is_conclusive(self, launch_epoch: int) -> bool:
        """Return False if the workers of `launch_epoch` may be running on another platform."""
        epochs = self.launch_epochs
        return self.invocation_count > 0 or epochs is None or launch_epoch in epochs

    def is_alive(self, launch_time: float, now: float) -> bool:
        """Return whether workers run, or the launch at `launch_time` is about to start them."""
        is_launching = max(self.last_start_time, self.platform_start_time) < launch_time
        return self.invocation_count > 0 or (is_launching and now < launch_time + LAUNCH_SECONDS)


class FileUploader(Protocol):
    """Copies the client's local input files to the store."""

    async def upload_object(self, location: Location, size: int, read_range: RangeReader) -> None:
        """Write `size` bytes unconditionally. A failure can leave an incomplete upload."""

    async def list_incomplete_uploads(self, bucket: str, key: str = "") -> list[IncompleteUpload]:
        """Return those of `key`, or all. Only a `RevocableWriter` is asked for one key."""

    async def abort_upload(self, upload: IncompleteUpload) -> None: ...


@runtime_checkable
class ObjectReplacer(Protocol):
    """An optional method of a `FileUploader`, for a store in which a request can arrive late."""

    async def replace_object(self, location: Location, size: int, read_range: RangeReader) -> None:
        """Like `upload_object`, but no attempt takes effect after this has returned."""


class Platform(ABC):
    """An object store and the functions that run workers, with their limits, prices and usage.

    Every function of the API accepts an instance as its `platform` argument.
    """

    buckets: tuple[str, ...]
    """Keys are striped over these buckets. The first also holds specs and manifests."""
    function: FunctionConfig = FunctionConfig()
    """The memory sizes and lifetimes that a job may choose from. The default allows any."""
    prices: Prices = AWS_PRICES
    """For the plan, the bill and the report. A running run meters its cost limit at AWS prices."""
    is_metered: bool = False
    """Whether `read_usage` includes process start-up and the invocations without a report."""
    shares_client_disk: bool = False
    """Whether the functions can read the client's local files and its kernel cache."""

    @abstractmethod
    def create_store(self, run_id: str | None = None) -> Store:
        """Return a store client. Its requests are billed to `run_id`, if there is one."""

    @abstractmethod
    def create_uploader(self, client: StoreClient) -> FileUploader:
        """Return an uploader that retries its requests as `client` does."""

    @abstractmethod
    def create_launcher(self) -> WorkerLauncher:
        """Return a launcher of workers with a new `launcher_id`."""

    @abstractmethod
    async def invoke_action(
        self, action: msgspec.Struct, run_id: str | None, memory_mb: int, lifetime_seconds: int
    ) -> None:
        """Start a function that passes `action` to `service.events.handle_action`.

        The periodic check of a store and the gate call this. The function is billed to `run_id`.
        """

    async def call_action(
        self, action: msgspec.Struct, memory_mb: int, lifetime_seconds: int
    ) -> str:
        """Like `invoke_action`, but wait for the result. Only `doctor` needs this."""
        raise FunctionError(f"{type(self).__name__} does not implement call_action")

    async def fetch_concurrency_quota(self) -> int:
        """Return how many invocations may run at a time. Only `doctor` needs this."""
        raise FunctionError(f"{type(self).__name__} does not implement fetch_concurrency_quota")

    def describe_environment(self, config: EmulatorConfig) -> Environment:
        """Return the planner's model of this platform. `config` is the job's `[emulator]` table.

        The default has the latency, bandwidth and rate limits of S3 and Lambda.
        """
        return Environment(
            EmulatorConfig(bucket_count=len(self.buckets)),
            memory_sizes_mb=self.function.memory_sizes_mb,
            prices=self.prices,
        )

    async def read_usage(self, run: Run) -> Usage:
        """Return the usage so far.

        The default sums the workers' reports, and the usage entries of processes without one.
        """
        return sum_usage([record.usage for record in await read_usage_records(run)])

    async def list_all_buckets(self, client: StoreClient) -> tuple[str, ...]:
        """Return `buckets`, followed by those of this store that only earlier jobs have used."""
        return self.buckets

    async def fetch_fleet_report(self, run_id: str) -> FleetReport | None:
        """Return the state of the run's invocations, or None if the platform does not report it."""
        return None
