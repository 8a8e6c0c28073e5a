"""The `[store]` and `[function]` tables, and the platform file that holds both."""

import re
from typing import Annotated
from urllib.parse import urlsplit

import msgspec

from scatterfit.config.section import ConfigSection
from scatterfit.errors import InvalidJobError

WORKER_BYTES_PER_SECOND = 78e6
"""The bandwidth of a function to the store, in each direction."""
MAX_LIFETIME_SECONDS = 1800
"""The longest timeout of a Lambda function."""
DEFAULT_LIFETIME_SECONDS = 900
UNFINISHED_RUNS_RESPONSE = "the watchdog checked all schedules and runs, and a run is unfinished"
"""After this response of the function, the emulator of a detached run keeps running."""


class StoreConfig(ConfigSection, frozen=True, kw_only=True):
    """The object store."""

    buckets: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    """Keys are striped over these buckets. The first also holds specs and manifests."""
    endpoint: str | None = None
    """The URL of an S3-compatible server. The default is AWS."""
    bucket_endpoints: dict[str, str] = msgspec.field(default_factory=dict)
    """Overrides `endpoint` for the named buckets."""
    region: str = "us-east-1"
    """The region of the buckets and the function."""

    def get_endpoint(self, bucket: str) -> str | None:
        return self.bucket_endpoints.get(bucket, self.endpoint)

    def is_plain_http(self, bucket: str) -> bool:
        """Return whether requests to `bucket` are sent without TLS."""
        return (self.get_endpoint(bucket) or "").lower().startswith("http://")


class FunctionConfig(ConfigSection, frozen=True, kw_only=True):
    """The function that runs the worker handler."""

    name: str = "scatterfit-worker"
    """The prefix of the function names, which are `NAME-3008mb-900s` and so on."""
    endpoint: str | None = None
    """The URL of a Lambda-compatible server. The default is AWS."""
    memory_sizes_mb: tuple[int, ...] = ()
    """The deployed values of `workers.memory_mb`. Empty means any, as on the emulator."""
    lifetimes_seconds: tuple[int, ...] = ()
    """The deployed values of `workers.lifetime_seconds`. Empty means any."""


class Credentials(ConfigSection, frozen=True, kw_only=True):
    """An access key. It is never part of a job, a spec or an invocation payload."""

    access_key_id: str
    secret_access_key: str
    session_token: str | None = None

    def __repr__(self) -> str:
        return "Credentials(<redacted>)"


class PlatformConfig(ConfigSection, frozen=True, kw_only=True):
    """Where runs execute. `scatterfit emulator` writes this as a platform file."""

    store: StoreConfig
    function: FunctionConfig = FunctionConfig()
    credentials: Credentials | None = None
    """The default is the AWS credential chain."""
    is_emulated: bool = False
    """Whether the function endpoint is an emulator, which reports the bill of each run."""
    has_emulated_store: bool = False
    """Whether the store is an emulator too. Plans then read copies of local files only once."""


def is_loopback_endpoint(endpoint: str | None) -> bool:
    """Return whether `endpoint` is on this machine, where no HTTP proxy can reach it."""
    host = urlsplit(endpoint or "").hostname or ""
    return bool(re.fullmatch(r"localhost|127(\.\d+){3}|::1", host))


def get_function_name(function: FunctionConfig, memory_mb: int, lifetime_seconds: int) -> str:
    """Return the name of the function with these limits, which Lambda fixes per function."""
    return f"{function.name}-{memory_mb}mb-{lifetime_seconds}s"


def check_function_exists(function: FunctionConfig, memory_mb: int, lifetime_seconds: int) -> None:
    """Raise `InvalidJobError` unless a function with these limits is deployed."""
    for key, value, deployed_values in (
        ("memory_mb", memory_mb, function.memory_sizes_mb),
        ("lifetime_seconds", lifetime_seconds, function.lifetimes_seconds),
    ):
        if deployed_values and value not in deployed_values:
            raise InvalidJobError(
                f"workers.{key} = {value} is not deployed: use one of {list(deployed_values)}, "
                f"or add it with `scatterfit deploy --{key.replace('_', '-')} {value}`"
            )
