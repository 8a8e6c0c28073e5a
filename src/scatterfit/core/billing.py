"""Usage counters and their price. The constants are AWS us-east-1 list prices."""

import msgspec

USD_PER_PUT = 0.005 / 1000
USD_PER_GET = 0.0004 / 1000
USD_PER_GB_DAY = 0.023 / 30
USD_PER_GB_SECOND = 0.0000166667
USD_PER_INVOCATION = 0.20 / 1_000_000
MEMORY_MB_PER_VCPU = 1769
SHORT_LIFETIME_SECONDS = 3600
"""S3 meters storage in byte-hours, so an object that is deleted sooner is billed for this time."""
DAY_SECONDS = 24 * 3600


class Prices(msgspec.Struct, frozen=True, kw_only=True):
    """What a platform charges. A LIST request has the price of a PUT."""

    usd_per_put: float = USD_PER_PUT
    usd_per_get: float = USD_PER_GET
    usd_per_gb_day: float = USD_PER_GB_DAY
    usd_per_gb_second: float = USD_PER_GB_SECOND
    usd_per_invocation: float = USD_PER_INVOCATION


AWS_PRICES = Prices()


class RequestCounts(msgspec.Struct):
    """Store requests by type. A request that got a 5xx is free and counts under no other type."""

    put: int = 0
    """PUT, and each request of a multipart upload."""
    get: int = 0
    """GET and HEAD, including 304, 404 and 412."""
    list: int = 0
    delete: int = 0
    throttled: int = 0
    """Requests answered with 503 SlowDown."""


class Usage(msgspec.Struct):
    """Everything that a run is billed for."""

    requests: RequestCounts = msgspec.field(default_factory=RequestCounts)
    stored_bytes: int = 0
    """Bytes of all objects written. Each is billed for one day, unless it is short-lived."""
    downloaded_bytes: int = 0
    invocation_count: int = 0
    gb_seconds: float = 0.0
    peak_memory_mb: float = 0.0
    """The highest resident memory of one invocation, or 0 if it is unknown."""
    short_lived_bytes: int = 0
    """The part of `stored_bytes` that the run deleted within `SHORT_LIFETIME_SECONDS`."""


class Cost(msgspec.Struct, frozen=True):
    """Dollars by cause."""

    functions: float
    requests: float
    storage: float
    total: float


def sum_usage(usages: list[Usage]) -> Usage:
    """Return the field-wise sum of `usages`, with the highest of their peaks."""
    counts = [msgspec.structs.astuple(usage.requests) for usage in usages]
    others = [msgspec.structs.astuple(usage)[1:] for usage in usages]
    requests = RequestCounts(*map(sum, zip(*counts, strict=True)))
    total = Usage(requests, *map(sum, zip(*others, strict=True)))
    total.peak_memory_mb = max((usage.peak_memory_mb for usage in usages), default=0.0)
    return total


def compute_cost(usage: Usage, prices: Prices = AWS_PRICES) -> Cost:
    """Return the price of `usage`."""
    functions = usage.gb_seconds * prices.usd_per_gb_second
    functions += usage.invocation_count * prices.usd_per_invocation
    counts = usage.requests
    requests = (counts.put + counts.list) * prices.usd_per_put + counts.get * prices.usd_per_get
    saved_byte_days = usage.short_lived_bytes * (1 - SHORT_LIFETIME_SECONDS / DAY_SECONDS)
    storage = (usage.stored_bytes - saved_byte_days) / 2**30 * prices.usd_per_gb_day
    return Cost(functions, requests, storage, functions + requests + storage)
