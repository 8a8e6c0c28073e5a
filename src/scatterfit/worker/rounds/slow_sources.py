"""Starts a second attempt of a source on a slow host within seconds. See journal/join-cost.md.

A phase lasts as long as its slowest source, which cannot be divided without more requests of every
owner. So a slow worker starts its successor early, and both run until one has stored the output.
The slow worker keeps its environment meanwhile, so the platform has to choose another.
"""

import asyncio
import statistics
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.speeds import SpeedLog
from scatterfit.worker.context import WorkerContext

START_SECONDS = 2.0
"""A source first loads its reader and fills its read-ahead."""
SAMPLE_SECONDS = 3.0
TICK_COUNT = 30
LISTING_DELAY_SECONDS = 0.5
"""The workers of a launch start within about a second."""
REFERENCE_COUNT = 12
"""The workers that store their speed. They are spread over the input."""
MIN_REFERENCE_COUNT = 3
SLOW_RATIO = 1.45
"""A successor starts about half a task late, so it would not overtake a faster worker."""
MAX_DOWNLOADING_FRACTION = 0.9
"""A worker that always has a pending download is limited by its link or by a bucket."""


class _Speed(NamedTuple):
    row_bytes_per_second: float
    downloading_fraction: float


async def replace_slow_worker(worker: WorkerContext, get_row_bytes: Callable[[], int]) -> None:
    """Hand over if this worker's CPU makes it consume rows far more slowly than its peers.

    Call this when the first source of a launch starts, and cancel it when that ends.
    """
    await asyncio.sleep(START_SECONDS)
    speed = await _measure_speed(worker, get_row_bytes)
    index = worker.claim_manager.own_index
    group = f"sources-{worker.invocation.launch_epoch}"
    log = SpeedLog(worker.run.client, worker.run.keys, group)
    stride = max(1, worker.supervisor.control.launched_count // REFERENCE_COUNT)
    with suppress(StoreError):
        if index % stride == 0 and speed.row_bytes_per_second:
            await log.write_seconds(str(index), 1 / speed.row_bytes_per_second)
        if speed.downloading_fraction > MAX_DOWNLOADING_FRACTION:
            return
        await asyncio.sleep(LISTING_DELAY_SECONDS)
        references = list((await log.list_seconds()).values())
        if len(references) < MIN_REFERENCE_COUNT:
            return
        if SLOW_RATIO * speed.row_bytes_per_second * statistics.median(references) < 1:
            worker.scope.start(worker.claim_manager.hand_over(has_progressed=True))


async def _measure_speed(worker: WorkerContext, get_row_bytes: Callable[[], int]) -> _Speed:
    client = worker.run.client
    start_time = get_monotonic_time()
    row_bytes = get_row_bytes()
    downloading_count = 0
    for _ in range(TICK_COUNT):
        await asyncio.sleep(SAMPLE_SECONDS / TICK_COUNT)
        downloading_count += bool(client.pending_reads)
    seconds = get_monotonic_time() - start_time
    return _Speed((get_row_bytes() - row_bytes) / seconds, downloading_count / TICK_COUNT)
