"""Many clients that share the request rate of one bucket."""

import asyncio
from random import Random

import pytest

from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.errors import StoreThrottledError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from simulation.loop import Process, VirtualLoop
from simulation.resources import RateLimit

FLEET_SIZE = 1000
CLIENT_COUNT = 20
READS_PER_SECOND = 5500 * CLIENT_COUNT / FLEET_SIZE
READ_COUNT = 200


class LimitedStore:
    def __init__(self, loop, refused_count):
        self.loop = loop
        self.refused_count = refused_count
        self.limit = RateLimit(READS_PER_SECOND)

    async def get(self, *_):
        await asyncio.sleep(0.05)
        self.refused_count -= 1
        if self.refused_count >= 0 or not self.limit.try_acquire(self.loop.now):
            raise StoreThrottledError("status 503")
        return b"x"


def read_concurrently(client_count, is_paced=True, refused_count=0):
    """Return the seconds, and the throttled requests per read."""
    loop = VirtualLoop()
    store = LimitedStore(loop, refused_count)

    async def read_all(seed):
        client = StoreClient(store, Random(seed), retry_timeout_seconds=600)
        if is_paced:
            client.share_rate_limits(FLEET_SIZE, ["outputs"])
        location = Location("logs", "file")
        await map_concurrently(lambda _: client.get(location, range(1)), range(READ_COUNT), 4)
        return client.usage.requests.throttled

    task = Process(loop, "clients").start(gather(map(read_all, range(client_count))))
    assert loop.run_until(task.done, 1000)
    return loop.now, sum(task.result()) / (client_count * READ_COUNT)


@pytest.mark.parametrize("is_paced", [False, True])
def test_paced_clients_use_the_rate_limit_with_few_retries(is_paced):
    seconds, throttled_fraction = read_concurrently(CLIENT_COUNT, is_paced)
    assert seconds < 1.25 * CLIENT_COUNT * READ_COUNT / READS_PER_SECOND
    assert throttled_fraction < 0.05 if is_paced else throttled_fraction > 0.5


def test_a_paced_client_uses_the_rate_that_the_others_leave():
    seconds, _ = read_concurrently(client_count=1, refused_count=1)
    assert seconds < 0.6 * CLIENT_COUNT * READ_COUNT / READS_PER_SECOND
