"""Counts the store requests of each night's submission along a warm-start chain.

The nights are submitted and promoted on an in-memory store, and are not trained.

    python -m benchmarks.chain_requests [NIGHT_COUNT]
"""

import asyncio
import contextlib
import sys
import tempfile
import time

from scatterfit.config.job import load_job
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import submit_job
from tests.nightly.idle_nights import (
    IdlePlatform,
    create_job,
    draw_times,
    finish_run,
    get_date,
    write_rows,
)


async def measure_nights(night_count: int) -> None:
    platform = IdlePlatform()
    for night in range(1, night_count + 1):
        write_rows(f"logs/dt={get_date(night - 1)}/part", draw_times(night - 1))
        job = load_job(create_job(train="logs/dt={date-1}"), get_date(night))
        platform.store.requests.clear()
        start_time = time.process_time()
        run = await submit_job(Connection(platform), job)
        if night in (10, 100, night_count):
            seconds = time.process_time() - start_time
            print(f"night {night}: {platform.store.requests.total()} requests, {seconds:.2f} CPU s")
        await finish_run(run)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        asyncio.run(measure_nights(int(sys.argv[1]) if sys.argv[1:] else 287))
