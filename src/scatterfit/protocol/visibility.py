"""Tells a deleted object from one that the store does not show yet."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

Result = TypeVar("Result")

RETRY_DELAYS_SECONDS = (0.1, 0.2, 0.4, 0.8, 1.0, 1.0, 1.0)
"""S3 shows a write at once. The 4.5 s in total are for stores that are less consistent."""


async def wait_briefly(read: Callable[[], Awaitable[Result | None]]) -> Result | None:
    """Repeat `read` until it returns an object. None means that the object counts as missing."""
    for delay_seconds in RETRY_DELAYS_SECONDS:
        if (result := await read()) is not None:
            return result
        await asyncio.sleep(delay_seconds)
    return await read()
