import asyncio
from random import Random

import pytest

from scatterfit.errors import InvalidInputError, StoreError
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore

KEYS = [f"logs/part-{index}" for index in range(40)]


class ListingStore(MemoryStore):
    def __init__(self, behavior):
        super().__init__()
        self.behavior = behavior
        self.head_count = 0

    async def head(self, location):
        self.head_count += 1
        return await super().head(location)

    async def list_objects(self, prefix):
        if prefix.key == "logs/" and self.behavior == "denied":
            raise StoreError("AccessDenied")
        if prefix.key == "logs/" and self.behavior == "endless":
            await asyncio.Event().wait()
        return await super().list_objects(prefix)


async def list_keys(store, keys):
    for key in [*KEYS, "logs/directory/part-0"]:
        await store.put(Location("bucket", key), key.encode())
    return await list_input_files([f"s3://bucket/{k}" for k in keys], StoreClient(store, Random(0)))


@pytest.mark.parametrize(("behavior", "head_count"), [("", 1), ("denied", 21), ("endless", 21)])
def test_sibling_urls_share_a_listing_if_it_is_available(monkeypatch, behavior, head_count):
    monkeypatch.setattr("scatterfit.service.submission.listing.SIBLING_TIMEOUT_SECONDS", 0.2)
    store = ListingStore(behavior)
    files = asyncio.run(list_keys(store, [*KEYS[::-2], "logs/directory"]))
    expected_keys = [*KEYS[::-2], "logs/directory/part-0"]
    assert [(file.path, file.size) for file in files] == [(key, len(key)) for key in expected_keys]
    assert store.head_count == head_count


def test_missing_sibling_is_an_error():
    with pytest.raises(InvalidInputError, match="logs/part-40: no input file"):
        asyncio.run(list_keys(ListingStore(""), [*KEYS, "logs/part-40"]))


def test_empty_objects_are_checked_concurrently():
    pending_keys = set()
    all_pending = asyncio.Event()

    class BarrierStore(MemoryStore):
        async def head(self, location):
            pending_keys.add(location.key)
            if len(pending_keys) == 100:
                all_pending.set()
            await all_pending.wait()
            return await super().head(location)

    async def list_empty_objects():
        store = BarrierStore()
        for index in range(100):
            await store.put(Location("bucket", f"logs/part-{index}"), b"")
        async with asyncio.timeout(60):
            return await list_input_files(["s3://bucket/logs/"], StoreClient(store, Random(0)))

    assert len(asyncio.run(list_empty_objects())) == 100
