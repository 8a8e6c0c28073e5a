"""Times single small requests to every run bucket of a platform, beside a running job.

python -m benchmarks.request_probe PLATFORM_FILE --seconds 300
"""

import argparse
import asyncio
import time
from collections import defaultdict
from itertools import cycle
from pathlib import Path

import numpy as np

from scatterfit.platforms.selection import load_platform
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

INTERVAL_SECONDS = 0.05


async def time_requests(connection, seconds):
    """Use the store without the client, whose hedges would hide the slow requests."""
    store = connection.client.store
    requests = {"PUT": lambda location: store.put(location, bytes(1024)), "GET": store.get}
    durations = defaultdict(list)
    end_time = time.monotonic() + seconds
    for bucket in cycle(connection.buckets):
        if time.monotonic() > end_time:
            break
        for name, send_request in requests.items():
            start_time = time.monotonic()
            await send_request(Location(bucket, "request-probe"))
            durations[name].append(time.monotonic() - start_time)
        await asyncio.sleep(INTERVAL_SECONDS)
    return durations


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("platform", type=Path)
    parser.add_argument("--seconds", type=float, default=300)
    arguments = parser.parse_args()
    probe = time_requests(Connection(load_platform(arguments.platform)), arguments.seconds)
    for request_name, values in asyncio.run(probe).items():
        median, slow = 1000 * np.quantile(values, [0.5, 0.99])
        print(f"{len(values)} {request_name}s: median {median:.0f} ms, slowest 1% {slow:.0f} ms")
