"""The `[emulator]` table."""

from typing import Annotated, Literal

import msgspec

from scatterfit.config.faults import FaultRule
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.config.section import ConfigSection, PositiveFloat, PositiveInt, Seed

_Limit = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class EmulatorConfig(ConfigSection, frozen=True, kw_only=True):
    """The behavior of the local emulator. Applies when no store is configured."""

    faults: Literal["none", "chaos", "store_outage"] = "none"
    """Random recoverable faults, or a permanent outage from the commit of version 1."""
    rules: tuple[FaultRule, ...] = ()
    """Scripted faults, in addition to `faults`."""
    record_history: bool = False
    """Keep a copy of every write for the history checker. It is off because it serializes
    writes and keeps deleted objects; turn it on for fault tests (journal/fault-injection.md)."""
    watchdog_interval_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=1e9)] = 60
    """The period of the scheduled watchdog."""
    seed: Seed = 0
    """The seed of latencies, faults and host speeds."""
    bucket_count: Annotated[int, msgspec.Meta(ge=1, le=256)] = 8
    """The number of buckets. Each has its own request rate limits."""
    latency: Literal["standard", "express", "none"] = "standard"
    """The distribution of request latencies: S3 Standard, S3 Express One Zone, or no delay."""
    reads_per_second: _Limit = 5500
    """The GET, HEAD and LIST rate above which a bucket answers 503 SlowDown. 0 is unlimited."""
    writes_per_second: _Limit = 3500
    """The PUT and DELETE rate above which a bucket answers 503 SlowDown. 0 is unlimited."""
    worker_bytes_per_second: _Limit = WORKER_BYTES_PER_SECOND
    """The bandwidth of each worker in each direction. 0 is unlimited."""
    store_process_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    """The number of store server processes. The default is one for every 4 cores, or for every 2
    on a machine that runs no workers."""
    concurrency_quota: PositiveInt = 1000
    """The number of invocations that can run at once. Further events wait in a queue."""
    cold_start_seconds: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0.25
    """The median of the billed delay before a new environment's process runs."""
    host_speeds: Literal["even", "recorded"] = "even"
    """With `recorded`, each new environment gets a random host whose CPU and uploads are as uneven
    as on shared machines. It is off because it only slows runs; turn it on to see their tail
    (journal/real-speeds.md)."""
    idle_timeout_seconds: PositiveFloat = 10
    """How long an emulator started for a detached run stays after its last invocation."""


def list_bucket_names(bucket_count: int) -> tuple[str, ...]:
    return tuple(f"scatterfit-{index}" for index in range(bucket_count))
