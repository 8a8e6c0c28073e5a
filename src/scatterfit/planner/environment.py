"""The properties of a platform that decide how long a job takes."""

import datetime
import math
from dataclasses import dataclass
from functools import lru_cache

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.core.billing import AWS_PRICES, Prices
from scatterfit.core.latency import READ_QUANTILES_MS, WRITE_QUANTILES_MS, interpolate_quantile

LAMBDA_CPU_TIME_FACTOR = 1.5
"""An assumption: a Lambda vCPU is a hyperthread of an older CPU than the calibration machine's."""
TLS_SECONDS_PER_BYTE = 0.56e-9
"""The additional CPU time of the store client, measured against MinIO."""
HEDGE_PROBABILITY = 0.95
MACHINE_MEMORY_MARGIN = 1.5
"""For emulated workers, which share a machine with the store and with other programs."""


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
    prices: Prices = AWS_PRICES
    tls_seconds_per_byte: float = 0.0
    deadline_margin: float = 1.1
    """A plan should meet the deadline even if it takes this many times the predicted time."""
    measurement_date: datetime.date | None = None
    """When `doctor` measured the quota, the CPU and the bandwidth. Otherwise they are assumed."""

    @property
    def bytes_per_second(self) -> float:
        return self.config.worker_bytes_per_second or math.inf

    @property
    def max_worker_count(self) -> int:
        """The largest fleet that the planner chooses. It leaves an invocation for the watchdog."""
        return max(1, self.config.concurrency_quota - 1)

    def limit_to_quota(self, worker_count: int) -> int:
        """Return how many of the workers can run at once. An assumed quota limits nothing."""
        quota = self.config.concurrency_quota
        is_assumed = self.measurement_date is None and quota == EmulatorConfig().concurrency_quota
        return worker_count if is_assumed else min(worker_count, quota)

    def estimate_read_seconds(self, request_count: float = 1) -> float:
        """Return the latency of the slowest of `request_count` concurrent reads."""
        return _estimate_latency(READ_QUANTILES_MS.get(self.config.latency), request_count)

    def estimate_write_seconds(self, request_count: float = 1) -> float:
        """Return the latency of the slowest of `request_count` concurrent writes."""
        return _estimate_latency(WRITE_QUANTILES_MS.get(self.config.latency), request_count)

    def estimate_throttled_seconds(self, get_count: float, put_count: float) -> float:
        """Return the time in which the buckets' rate limits admit these requests."""
        config = self.config
        read_seconds = get_count / (config.reads_per_second or math.inf)
        write_seconds = put_count / (config.writes_per_second or math.inf)
        return max(read_seconds, write_seconds) / config.bucket_count


@lru_cache(maxsize=1024)
def _estimate_latency(quantiles: tuple[float, ...] | None, count: float) -> float:
    """A request that exceeds the 95th percentile is hedged, which shortens the tail."""
    if quantiles is None:
        return 0.0

    def estimate_maximum(count: float) -> float:
        return interpolate_quantile(quantiles, 1 - 0.4 / max(count, 1))

    hedged = estimate_maximum(count * (1 - HEDGE_PROBABILITY))
    hedged += interpolate_quantile(quantiles, HEDGE_PROBABILITY)
    return min(estimate_maximum(count), hedged) / 1000


LAMBDA_ENVIRONMENT = Environment(
    cpu_time_factor=LAMBDA_CPU_TIME_FACTOR, tls_seconds_per_byte=TLS_SECONDS_PER_BYTE
)
