"""Spaces out the attempts of work that a schedule repeats until it is done."""

from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

FIRST_RETRY_SECONDS = 120.0


async def claim_attempt(
    client: StoreClient, prefix: Location, now: float, max_retry_seconds: float
) -> bool:
    """Return whether the caller should start an attempt now. The delay doubles each time.

    This only limits cost: the work itself must tolerate concurrent attempts.
    """
    attempts = await client.list_objects(prefix)
    if attempts:
        delay = min(FIRST_RETRY_SECONDS * 2 ** min(len(attempts) - 1, 32), max_retry_seconds)
        if now < max(info.modified_time for info in attempts) + delay:
            return False
    marker = Location(prefix.bucket, f"{prefix.key}{len(attempts):04}")
    token = client.random.randbytes(8)
    # A hedged or retried write can lose to its own first request.
    return await client.create(marker, token) or await client.get(marker) == token
