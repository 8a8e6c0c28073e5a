"""Exactly one caller starts each attempt."""

import asyncio
from random import Random

from scatterfit.errors import StoreUnavailableError
from scatterfit.nightly.attempts import claim_attempt
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore


class LostResponseStore(MemoryStore):
    async def create(self, location, data):
        await asyncio.sleep(0.01)  # All callers list the attempts first.
        await super().create(location, data)
        raise StoreUnavailableError("the response was lost")


def test_caller_whose_write_was_repeated_starts_the_attempt():
    async def claim_concurrently():
        store = LostResponseStore()
        clients = [StoreClient(store, Random(seed)) for seed in range(3)]
        prefix = Location("bucket", "attempts/")
        return await asyncio.gather(*(claim_attempt(c, prefix, 0.0, 900) for c in clients))

    assert sorted(asyncio.run(claim_concurrently())) == [False, False, True]
