"""Measures the CPU and the link of the process that calls it. See journal/doctor.md."""

import random
import time
import timeit

from scatterfit.core.concurrency import gather
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

SORTED_VALUE_COUNT = 500_000
CALIBRATION_SORT_SECONDS = 0.045
SORT_COUNT = 5
OBJECT_SIZE = 8 << 20
CONNECTION_COUNT = 6
BURST_BYTES = 320e6
"""A new function may receive this much above its sustained rate, so it is not timed."""
MAX_BURST_SECONDS = 2.5
TIMED_SECONDS = 1.5


def measure_cpu_time_factor() -> float:
    """Time a scalar merge sort, which unlike a kernel needs no compilation."""
    import numpy as np

    values = np.random.default_rng(0).random(SORTED_VALUE_COUNT)
    timer = timeit.Timer(lambda: np.sort(values, kind="stable"), timer=time.thread_time)
    return round(min(timer.repeat(SORT_COUNT, 1)) / CALIBRATION_SORT_SECONDS, 2)


async def measure_bandwidth(client: StoreClient, location: Location) -> float:
    """Return the sustained bytes per second of downloads. The caller deletes `location`."""
    await client.put(location, random.Random(0).randbytes(OBJECT_SIZE))

    async def time_downloads(seconds: float, max_bytes: float = float("inf")) -> float:
        start_time = time.monotonic()
        size = 0
        while not size or (time.monotonic() < start_time + seconds and size < max_bytes):
            size += len(await client.retry(lambda: client.store.get(location)))  # Without hedges.
        return size / (time.monotonic() - start_time)

    async def measure_connection() -> float:
        await time_downloads(MAX_BURST_SECONDS, BURST_BYTES / CONNECTION_COUNT)
        return await time_downloads(TIMED_SECONDS)

    rates = await gather(measure_connection() for _ in range(CONNECTION_COUNT))
    return sum(rates)
