"""Bits that are inverted between the client and the store."""

import asyncio
from contextlib import ExitStack, nullcontext
from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from scatterfit.config.faults import FaultRule
from scatterfit.config.platform import StoreConfig
from scatterfit.core.input_files import InputFile
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, start_store_server
from scatterfit.errors import StoreError, StoreUnavailableError
from scatterfit.protocol.inputs import read_input_range
from scatterfit.service.submission import listing
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo
from scatterfit.storage.memory import MemoryStore
from scatterfit.storage.s3 import MAX_JOINED_BYTES, S3Store
from tests.minio import start_minio
from tests.proxy import ProxyHandler, flip_bit, start_proxy

LOCATION = Location("main", "object")
DATA = Random(0).randbytes(100_000)


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with start_minio(tmp_path_factory.mktemp("minio"), ["main"]) as server:
        yield server


@pytest.fixture
def connect_emulator(tmp_path):
    def connect(*rules):
        settings = replace(INSTANT_SETTINGS, fault_rules=rules)
        server = stack.enter_context(start_store_server(tmp_path, credentials, settings))
        return create_client(server.endpoint, credentials)

    credentials = generate_credentials()
    create_bucket(tmp_path, "main")
    with ExitStack() as stack:
        yield connect


def create_client(endpoint, credentials):
    config = StoreConfig(buckets=("main",), endpoint=endpoint)
    return StoreClient(S3Store(config, credentials), Random(0), retry_timeout_seconds=1)


async def write_and_read_log(client):
    await client.store.put(LOCATION, DATA)
    file = InputFile("log", len(DATA), *LOCATION, (await client.store.head(LOCATION)).etag)
    return bytes(await read_input_range(client, file, 0, len(DATA)))


@pytest.mark.parametrize("method", ["create", "put"])
def test_minio_rejects_an_altered_upload_and_the_client_repeats_it(minio, method):
    config, credentials = minio
    location = Location("main", method)
    with start_proxy(config.endpoint) as proxy:
        proxy.alter_request = lambda request, body: body if proxy.requests[1:] else flip_bit(body)
        client = create_client(proxy.endpoint, credentials)
        asyncio.run(getattr(client, method)(location, DATA))
        assert bytes(asyncio.run(client.get(location))) == DATA


@pytest.mark.parametrize("size", [MAX_JOINED_BYTES, 8 * MAX_JOINED_BYTES])
def test_an_upload_never_stores_what_its_buffer_holds_after_the_start(minio, size, monkeypatch):
    """A merge overwrites the buffers of an abandoned upload. A small body has been copied."""
    config, credentials = minio
    location = Location("main", f"reused-{size}")
    buffer = bytearray(size)
    is_copied = size <= MAX_JOINED_BYTES

    def overwrite_buffer_and_forward(handler):
        buffer[-1] = 1
        handler.forward_request()

    monkeypatch.setattr(ProxyHandler, "do_PUT", overwrite_buffer_and_forward)
    outcome = nullcontext() if is_copied else pytest.raises(StoreUnavailableError, match="hecksum")
    with start_proxy(config.endpoint) as proxy, outcome:
        store = create_client(proxy.endpoint, credentials).store
        asyncio.run(store.create(location, [memoryview(buffer)]))
    stored = asyncio.run(create_client(config.endpoint, credentials).get(location))
    assert stored == (bytes(size) if is_copied else None)


def test_emulator_rejects_an_altered_upload(connect_emulator):
    client = connect_emulator(FaultRule(fault="corrupt_upload", count=2))
    with pytest.raises(StoreUnavailableError, match="BadDigest"):
        asyncio.run(client.store.create(LOCATION, DATA))
    assert asyncio.run(client.get(LOCATION)) is None
    assert asyncio.run(client.create(LOCATION, [DATA[:10], DATA[10:]]))
    assert bytes(asyncio.run(client.get(LOCATION))) == DATA


@pytest.mark.parametrize("altered_numbers", [(1,), (2,), (1, 2, 4)])
def test_log_is_confirmed_over_plain_http(minio, altered_numbers):
    def alter_response(request, body):
        number = proxy.requests.count(request)
        is_altered = request.method == "GET" and number in altered_numbers
        return flip_bit(body, number) if is_altered else body

    config, credentials = minio
    with start_proxy(config.endpoint) as proxy:
        proxy.alter_response = alter_response
        assert asyncio.run(write_and_read_log(create_client(proxy.endpoint, credentials))) == DATA


def test_log_is_confirmed_if_the_emulator_inverts_bits(connect_emulator):
    client = connect_emulator(FaultRule(fault="corrupt_body", count=2))
    assert asyncio.run(write_and_read_log(client)) == DATA


def test_reads_that_never_agree_are_a_store_failure(connect_emulator):
    client = connect_emulator(FaultRule(fault="corrupt_body", count=0))
    with pytest.raises(StoreUnavailableError, match="altered in transit"):
        asyncio.run(write_and_read_log(client))


def test_emulator_without_bit_errors_and_tls_need_no_confirmation(connect_emulator):
    client = connect_emulator()
    assert asyncio.run(write_and_read_log(client)) == DATA
    assert not client.store.needs_confirmation("main")
    for endpoint in (None, "https://127.0.0.1:1"):
        assert not create_client(endpoint, generate_credentials()).store.needs_confirmation("main")


@pytest.mark.parametrize("change", [{"key": "a/6"}, {"key": "a/1"}, {"size": 9}, {"etag": ""}])
@pytest.mark.parametrize("altered_index", range(3))
@pytest.mark.parametrize("has_writer", [False, True])
def test_listing_is_confirmed_while_objects_change(change, altered_index, has_writer):
    class UnprotectedStore(MemoryStore):
        def needs_confirmation(self, bucket):
            return True

        async def list_objects(self, prefix):
            if has_writer:
                await self.put(Location("main", "a/heartbeat"), b"1")
            objects = await super().list_objects(prefix)
            if client.usage.requests.list == altered_index:
                objects[1] = objects[1]._replace(**change)
            return objects

    client = StoreClient(UnprotectedStore(), Random(0))
    for key in ("a/1", "a/2", "a/heartbeat"):
        asyncio.run(client.put(Location("main", key), b"1"))
    expected = [info for _, info in client.store.objects.values()]
    *records, heartbeat = asyncio.run(client.list_objects(Location("main", "a/")))
    assert (records, heartbeat.key) == (expected[:2], "a/heartbeat")


@pytest.mark.parametrize("altered_indices", list(combinations(range(4), 2)))
def test_two_different_errors_alter_neither_a_listing_nor_a_size(altered_indices):
    class UnprotectedStore(MemoryStore):
        def needs_confirmation(self, bucket):
            return True

        async def list_objects(self, prefix):
            index = client.usage.requests.list
            return [info._replace(key=f"a/{index}") if index in altered_indices else info]

        async def head(self, location):
            index = client.usage.requests.get - 1
            return info._replace(size=index) if index in altered_indices else info

    info = ObjectInfo("a/log", 100, "etag", 0.0)
    client = StoreClient(UnprotectedStore(), Random(0))
    assert asyncio.run(client.list_objects(Location("main", "a/"))) == [info]
    assert asyncio.run(listing._find_object(client, "s3://main/a/log")).size == info.size


def test_refused_listing_is_repeated_once():
    class UnprotectedStore(MemoryStore):
        def needs_confirmation(self, bucket):
            return True

        async def list_objects(self, prefix):
            if refusals:
                raise StoreError(refusals.pop(0))
            return []

    client = StoreClient(UnprotectedStore(), Random(0))
    refusals = ["The continuation token provided is incorrect"]
    assert asyncio.run(client.list_objects(Location("main", "a/"))) == []
    refusals = ["AccessDenied"] * 2
    with pytest.raises(StoreError, match="AccessDenied"):
        asyncio.run(client.list_objects(Location("main", "a/")))
