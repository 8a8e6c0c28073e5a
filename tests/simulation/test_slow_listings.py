"""A slow listing is no outage, and one that hangs is."""

import asyncio
from random import Random

import pytest

from scatterfit.fleet.meter import UsageMeter
from scatterfit.protocol.keys import KeyLayout
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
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


@pytest.mark.parametrize("is_responsive", [True, False])
def test_long_listing_fails_only_if_the_store_answers_nothing(is_responsive):
    class SlowStore(MemoryStore):
        async def list_objects(self, prefix):
            return await asyncio.sleep(200, [])

        async def head(self, location):
            await asyncio.sleep(0 if is_responsive else 200)
            return await super().head(location)

    loop = VirtualLoop()
    client = StoreClient(SlowStore(), Random(0))
    task = Process(loop, "client").start(client.list_objects(Location("main", "logs/")))
    loop.run_until(task.done, 300)
    if is_responsive:
        assert task.result() == []
    else:
        assert "s3://main/logs: the store did not respond" in str(task.exception())
        assert loop.now < 45
