"""Some S3-compatible servers ignore `If-None-Match`, which would void every promise."""

from scatterfit.core.concurrency import gather
from scatterfit.errors import StoreError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


async def check_conditional_writes(client: StoreClient, prefix: Location) -> Location:
    """Create one key under `prefix` twice and return it. Raises `StoreError` if both succeed."""
    location = Location(prefix.bucket, f"{prefix.key}write-probe")
    if all(await gather(client.create(location, body) for body in (b"first", b"second"))):
        raise StoreError(f"bucket {prefix.bucket} does not enforce conditional writes")
    return location
