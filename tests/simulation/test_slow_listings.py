"""The cost meter allows for the repeated listings of an unprotected store."""

import asyncio
from random import Random

from scatterfit.fleet.meter import UsageMeter
from scatterfit.protocol.keys import KeyLayout
from scatterfit.storage.client import StoreClient
from scatterfit.storage.memory import MemoryStore
from simulation.loop import Process, VirtualLoop


class SlowUnprotectedStore(MemoryStore):
    def needs_confirmation(self, bucket):
        return True

    async def list_objects(self, prefix):
        await asyncio.sleep(1.2)
        return await super().list_objects(prefix)


def test_confirmation_of_a_slow_listing_is_no_outage():
    loop = VirtualLoop()
    process = Process(loop, "worker")
    client = StoreClient(SlowUnprotectedStore(), Random(0))
    meter = UsageMeter(client, KeyLayout("run", ("main",)), "worker", lambda: 0.7, 1.0, 1)
    process.start(meter.wait_for_limit(must_read_first=True))
    guard = process.start(meter.raise_on_unrecorded_usage())
    assert not loop.run_until(guard.done, 20)
    assert client.usage.requests.list >= 2
