"""The timing and limits that the store emulator imposes."""

from typing import Literal

from scatterfit.config.faults import FaultRule
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.config.section import ConfigSection, PositiveFloat, Seed


class StoreSettings(ConfigSection, frozen=True, kw_only=True):
    """The defaults describe S3 Standard as seen from Lambda. None turns a behavior off."""

    latency_profile: Literal["standard", "express"] | None = "standard"
    """The storage class whose latency quantiles are reproduced."""
    latency_scale: PositiveFloat = 1.0
    """A factor on every latency."""
    reads_per_second: PositiveFloat | None = 5500.0
    """The rate limit of each bucket for GET, HEAD and LIST."""
    writes_per_second: PositiveFloat | None = 3500.0
    """The rate limit of each bucket for PUT, POST and DELETE."""
    burst_seconds: PositiveFloat = 1.0
    """An idle bucket admits this many seconds of its rate limit at once."""
    worker_bytes_per_second: PositiveFloat | None = WORKER_BYTES_PER_SECOND
    """The bandwidth of each worker in each direction. Root credentials are not limited."""
    seed: Seed = 0
    """The seed of the latencies and faults."""
    fault_rules: tuple[FaultRule, ...] = ()
    """The faults to inject."""
    record_history: bool = False
    """See `EmulatorConfig.record_history`."""


INSTANT_SETTINGS = StoreSettings(
    latency_profile=None,
    reads_per_second=None,
    writes_per_second=None,
    worker_bytes_per_second=None,
)
