"""What the same job would cost on rented machines. This is a projection at list prices."""

import math

import msgspec

USD_PER_VCPU_HOUR = 0.045
"""On-demand c7i in us-east-1."""
BOOT_SECONDS = 75
MIN_VCPU_COUNT = 2
BYTES_PER_VCPU_SECOND = 49e6
"""A c7i.16xlarge has 25 Gbit/s for 64 vCPUs."""


class ClusterQuote(msgspec.Struct, frozen=True):
    vcpu_count: int
    wall_seconds: float
    cost_usd: float
    assumptions: str


def quote_cluster(cpu_seconds: float, input_bytes: float, deadline_seconds: float) -> ClusterQuote:
    """Return the smallest cluster that works for at most `deadline_seconds` after it has booted."""
    vcpu_seconds = max(cpu_seconds, input_bytes / BYTES_PER_VCPU_SECOND)
    vcpu_count = max(MIN_VCPU_COUNT, math.ceil(vcpu_seconds / deadline_seconds))
    wall_seconds = BOOT_SECONDS + vcpu_seconds / vcpu_count
    return ClusterQuote(
        vcpu_count,
        round(wall_seconds, 1),
        vcpu_count * wall_seconds * USD_PER_VCPU_HOUR / 3600,
        f"on-demand c7i at ${USD_PER_VCPU_HOUR} per vCPU-hour, {BOOT_SECONDS} s to boot, "
        f"{BYTES_PER_VCPU_SECOND / 1e6:.0f} MB/s per vCPU from the store, scatterfit's own "
        "kernels, perfect scaling, no exchange, no requests and no storage",
    )
