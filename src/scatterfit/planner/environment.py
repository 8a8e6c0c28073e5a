"""The properties of a platform that decide how long a job takes."""

import dataclasses
import math
from collections.abc import Mapping
from dataclasses import dataclass
from importlib.util import find_spec
from urllib.parse import urlsplit

import psutil
from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import PlatformConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.store.latency import (
    READ_QUANTILES_MS,
    WRITE_QUANTILES_MS,
    interpolate_quantile,
)

LAMBDA_CPU_TIME_FACTOR = 1.5
"""An assumption: a Lambda vCPU is a hyperthread of an older CPU than the calibration machine's."""
HEDGE_PROBABILITY = 0.95
LOOPBACK_HOSTS = ("127.0.0.1", "localhost", "::1")


@dataclass(frozen=True)
class Environment:
    """The default is S3 and Lambda with the CPU of the calibration machine."""

    config: EmulatorConfig = EmulatorConfig()  # noqa: RUF009 (immutable)
    cpu_time_factor: float = 1.0
    core_count: int | None = None
    """The cores that all workers and the emulator share, if they run on this machine."""
    memory_sizes_mb: tuple[int, ...] = ()
    """The deployed memory sizes. Empty means any."""
    machine_memory_mb: float = math.inf
    """The memory that all workers share, if they run on this machine."""
    has_cuda_libraries: bool = False
    """Whether PyTorch is a CUDA build, which is larger and slower to import."""
    confirms_local_files: bool = False
    """Whether the copies of local input files are read twice, because the store is plain HTTP."""

    @property
    def bytes_per_second(self) -> float:
        return self.config.worker_bytes_per_second or math.inf

    def estimate_read_seconds(self, request_count: float = 1) -> float:
        """Return the latency of the slowest of `request_count` concurrent reads."""
        return self._estimate_latency(READ_QUANTILES_MS, request_count)

    def estimate_write_seconds(self, request_count: float = 1) -> float:
        """Return the latency of the slowest of `request_count` concurrent writes."""
        return self._estimate_latency(WRITE_QUANTILES_MS, request_count)

    def estimate_throttled_seconds(self, get_count: float, put_count: float) -> float:
        """Return the time in which the buckets' rate limits admit these requests."""
        config = self.config
        read_seconds = get_count / (config.reads_per_second or math.inf)
        write_seconds = put_count / (config.writes_per_second or math.inf)
        return max(read_seconds, write_seconds) / config.bucket_count

    def _estimate_latency(self, profiles: Mapping[str, tuple[float, ...]], count: float) -> float:
        """A request that exceeds the 95th percentile is hedged, which shortens the tail."""
        if self.config.latency == "none":
            return 0.0
        quantiles = profiles[self.config.latency]

        def estimate_maximum(count: float) -> float:
            return interpolate_quantile(quantiles, 1 - 0.4 / max(count, 1))

        hedged = estimate_maximum(count * (1 - HEDGE_PROBABILITY))
        hedged += interpolate_quantile(quantiles, HEDGE_PROBABILITY)
        return min(estimate_maximum(count), hedged) / 1000


def describe_environment(platform: PlatformConfig | None, config: EmulatorConfig) -> Environment:
    """Return the environment of `platform`. None stands for the local emulator with `config`."""
    local = Environment(
        config,
        core_count=get_core_count(),
        machine_memory_mb=psutil.virtual_memory().total / 2**20,
        has_cuda_libraries=find_spec("nvidia") is not None,
    )
    if platform is None:
        return local
    function = platform.function
    bucket_count = len(platform.store.buckets)
    is_plain_http = any(map(platform.store.is_plain_http, platform.store.buckets))
    confirms = is_plain_http and not platform.has_emulated_store
    is_started_locally = platform.store.endpoint is not None and function.endpoint is None
    if not (platform.is_emulated or is_started_locally):
        config = EmulatorConfig(bucket_count=bucket_count)
        return Environment(
            config,
            LAMBDA_CPU_TIME_FACTOR,
            None,
            function.memory_sizes_mb,
            confirms_local_files=confirms,
        )
    config = replace(config, bucket_count=bucket_count)
    local = dataclasses.replace(
        local,
        config=config,
        memory_sizes_mb=function.memory_sizes_mb,
        confirms_local_files=confirms,
    )
    endpoints = [function.endpoint, *platform.store.bucket_endpoints.values()]
    if all(urlsplit(url).hostname in LOOPBACK_HOSTS for url in endpoints if url):
        return local
    return dataclasses.replace(local, core_count=None, machine_memory_mb=math.inf)
