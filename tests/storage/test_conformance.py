"""One suite for every implementation of `Store`."""

import asyncio
import contextvars
import random
import time
import uuid
from functools import partial

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, start_store_server
from scatterfit.errors import ObjectChangedError, ObjectExistsError, ObjectNotFoundError
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.interface import CONFIRMS_LISTING_END, Location
from scatterfit.storage.memory import MemoryStore
from scatterfit.storage.s3 import S3Store
from tests.minio import start_minio

BUCKET = "conformance"
DATA = random.Random(0).randbytes(200_000)


@pytest.fixture(
    scope="module", params=["memory", "emulator", "minio", "emulator-boto", "minio-boto"]
)
def connect_store(request, tmp_path_factory):
    """Return a function that creates a client with a connection pool of its own."""
    directory = tmp_path_factory.mktemp(request.param)
    is_boto = request.param.endswith("boto")
    create_store = partial(BotoStore, connection_count=50) if is_boto else S3Store
    if request.param == "memory":
        store = MemoryStore()
        yield lambda: store
    elif request.param.startswith("minio"):
        with start_minio(directory, [BUCKET]) as (config, credentials):
            yield partial(create_store, config, credentials)
    else:
        credentials = generate_credentials()
        create_bucket(directory, BUCKET)
        with start_store_server(
            directory, credentials, INSTANT_SETTINGS, process_count=3
        ) as server:
            config = StoreConfig(buckets=("other",), endpoint=server.endpoint)
            yield partial(create_store, config, credentials)


@pytest.fixture
def store(connect_store):
    return connect_store()


@pytest.fixture
def prefix():
    return f"{uuid.uuid4().hex}/"


@pytest.fixture
def location(prefix):
    return Location(BUCKET, f"{prefix}object")


def list_keys(store, prefix):
    return [info.key for info in asyncio.run(store.list_objects(Location(BUCKET, prefix)))]


@pytest.mark.parametrize("sizes", [[], [0, 0], [448, 0, 9_000_000, 1, 0], [3] * 9, [5000] * 2000])
def test_parts_are_created_as_one_object_and_only_once(store, connect_store, location, sizes):
    generator = random.Random(0)
    buffer_types = (bytes, bytearray, memoryview)
    parts = [generator.choice(buffer_types)(generator.randbytes(size)) for size in sizes]
    asyncio.run(store.create(location, parts))
    with pytest.raises(ObjectExistsError):
        asyncio.run(store.create(location, [b"other", *parts]))
    # MinIO may close the connection of a refused write, and a `Store` call has only one attempt.
    assert bytes(asyncio.run(connect_store().get(location))) == b"".join(parts)


@pytest.mark.parametrize("size", [0, 1, 65_537, 12_000_001])
@pytest.mark.parametrize("buffer_type", [bytes, bytearray, memoryview])
def test_object_round_trips(store, prefix, location, size, buffer_type):
    data = random.Random(size).randbytes(size)
    asyncio.run(store.create(location, buffer_type(data)))
    assert bytes(asyncio.run(store.get(location))) == data
    info = asyncio.run(store.head(location))
    assert (info.key, info.size) == (location.key, size)
    assert abs(info.modified_time - time.time()) < 600
    (listed,) = asyncio.run(store.list_objects(Location(BUCKET, prefix)))
    assert listed[:3] == info[:3]


def test_missing_object_is_not_found(store, location):
    for method in (store.get, store.head):
        with pytest.raises(ObjectNotFoundError):
            asyncio.run(method(location))


def test_range_returns_the_part_inside_the_object(store, location):
    asyncio.run(store.put(location, DATA))

    @settings(max_examples=40, deadline=None, derandomize=True, database=None)
    @given(st.integers(0, len(DATA) + 10) | st.just(len(DATA)), st.integers(1, 2 * len(DATA)))
    def check_range(start, length):
        actual = asyncio.run(store.get(location, range(start, start + length)))
        assert bytes(actual) == DATA[start : start + length]

    check_range()


def test_if_match_detects_an_overwrite(store, location):
    asyncio.run(store.put(location, b"first"))
    etag = asyncio.run(store.head(location)).etag
    assert bytes(asyncio.run(store.get(location, range(1, 3), etag))) == b"ir"
    asyncio.run(store.put(location, b"other"))
    with pytest.raises(ObjectChangedError):
        asyncio.run(store.get(location, range(1, 3), etag))


def test_concurrent_creates_have_one_winner(connect_store, prefix):
    """No request is retried: a retry would hide a second winner whose response was an error.

    MinIO closes a connection after a 412, so each request has a client of its own.
    """

    async def race_writers(location):
        writes = [connect_store().create(location, bytes([index]) * 1000) for index in range(20)]
        results = await asyncio.gather(*writes, return_exceptions=True)
        assert sum(isinstance(result, ObjectExistsError) for result in results) == 19
        assert bytes(await connect_store().get(location)) == bytes([results.index(None)]) * 1000

    for race_index in range(10):
        asyncio.run(race_writers(Location(BUCKET, f"{prefix}{race_index}")))


def test_listing_and_deletion_span_several_pages(store, prefix):
    keys = [f"{prefix}{index % 7}/{index}" for index in range(1050)]

    async def write_objects():
        for start in range(0, len(keys), 50):
            batch = keys[start : start + 50]
            await asyncio.gather(*(store.put(Location(BUCKET, key), b"") for key in batch))
        await store.put(Location(BUCKET, f"{prefix[:-1]}-sibling"), b"")

    asyncio.run(write_objects())
    assert list_keys(store, prefix) == sorted(keys)
    asyncio.run(store.delete(BUCKET, []))
    asyncio.run(store.delete(BUCKET, [*keys[1:], f"{prefix}missing"]))
    assert list_keys(store, prefix) == keys[:1]


@pytest.mark.parametrize("max_subdirectory_count", [2, 400])
def test_concurrent_listing_has_every_key_once(store, prefix, monkeypatch, max_subdirectory_count):
    monkeypatch.setattr("scatterfit.storage.s3.PAGE_KEY_COUNT", 2)
    monkeypatch.setattr("scatterfit.storage.s3.MAX_SUBDIRECTORY_COUNT", max_subdirectory_count)
    generator = random.Random(0)
    names = ["a", "a b+c", "100%25%", "t=00%3A00", "día", "?#[]*{}~^|"]
    paths = ("/".join(generator.choices(names, k=generator.randint(1, 4))) for _ in range(80))
    keys = sorted({f"{prefix}{path}.gz" for path in paths})
    for key in keys:
        asyncio.run(store.put(Location(BUCKET, key), b""))
    assert list_keys(store, prefix) == keys
    context = contextvars.copy_context()
    context.run(CONFIRMS_LISTING_END.set, True)
    assert context.run(list_keys, store, prefix) == keys


@pytest.mark.parametrize(
    "name", ["a b+c", "100%25%", "día/日本語", "a&b=<c>'\"", "?#[]*{}~^|", "..a/b..", "é" * 100]
)
def test_unusual_key_round_trips(store, prefix, name):
    location = Location(BUCKET, f"{prefix}{name}/{name}")
    asyncio.run(store.create(location, b"data"))
    assert list_keys(store, f"{prefix}{name}/") == [location.key]
    assert bytes(asyncio.run(store.get(location))) == b"data"
    asyncio.run(store.delete(BUCKET, [location.key]))
    assert list_keys(store, prefix) == []
