import asyncio
from random import Random
from unittest.mock import AsyncMock

import pytest

from scatterfit.errors import ObjectExistsError, StoreThrottledError, StoreUnavailableError
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore

KEY = Location("bucket", "key")


class ScriptedStore(MemoryStore):
    """Runs the next of `faults`, if any, in place of a GET or a conditional PUT."""

    def __init__(self, *faults):
        super().__init__()
        self.faults = list(faults)

    async def get(self, *arguments):
        return await self.send_request(super().get, arguments)

    async def create(self, *arguments):
        return await self.send_request(super().create, arguments)

    async def send_request(self, method, arguments):
        if self.faults:
            await self.faults.pop(0)(lambda: method(*arguments))
        return await method(*arguments)


async def throttle_request(apply):
    raise StoreThrottledError("SlowDown")


async def report_conflict(apply):
    raise ObjectExistsError("409")


async def fail_after_applying(apply):
    await apply()
    raise StoreUnavailableError("500")


async def hang_request(apply):
    await asyncio.Event().wait()


@pytest.mark.parametrize(
    ("fault", "is_known_winner"),
    [
        (throttle_request, True),
        (report_conflict, True),
        (hang_request, True),
        (fail_after_applying, False),
    ],
)
def test_create_stores_the_object_despite_a_fault(fault, is_known_winner):
    client = StoreClient(ScriptedStore(fault), Random(0))
    assert asyncio.run(client.create(KEY, b"first")) is is_known_winner
    assert asyncio.run(client.create(KEY, b"second")) is False
    assert bytes(asyncio.run(client.get(KEY))) == b"first"


def test_failed_head_after_a_conflict_does_not_repeat_the_upload():
    client = StoreClient(MemoryStore(), Random(0))
    assert asyncio.run(client.create(KEY, b"first"))
    info = asyncio.run(client.head(KEY))
    client.store.head = AsyncMock(side_effect=[StoreUnavailableError("closed"), info])
    assert not asyncio.run(client.create(KEY, b"second"))
    assert client.usage.requests.put == 2


def test_an_unavailable_store_is_never_an_absent_object():
    client = StoreClient(ScriptedStore(*[throttle_request] * 99), Random(0), 0)
    with pytest.raises(StoreThrottledError):
        asyncio.run(client.get(KEY))
    assert client.usage.requests.throttled == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two equal reads are the only check of a range"
)
def test_range_with_the_same_altered_bit_in_two_reads_is_read_again(monkeypatch):
    store = MemoryStore()
    monkeypatch.setattr(store, "needs_confirmation", lambda bucket: True)
    monkeypatch.setattr(store, "get", AsyncMock(side_effect=[b"0,a", b"0,a", b"1,a", b"1,a"]))
    assert asyncio.run(StoreClient(store, Random(0)).get_confirmed(KEY, range(3))) == b"1,a"
