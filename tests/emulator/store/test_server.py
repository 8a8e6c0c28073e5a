"""The server's life cycle, limits and bill."""

import asyncio
import contextlib
import socket
import subprocess
import time

import psutil
import pytest
from msgspec.structs import replace

from scatterfit import errors
from scatterfit.config.platform import StoreConfig
from scatterfit.core.billing import RequestCounts, Usage
from scatterfit.emulator.auth import WorkerIdentity, issue_worker_credentials
from scatterfit.emulator.link import start_link_arbiter
from scatterfit.emulator.store import (
    INSTANT_SETTINGS,
    create_bucket,
    fetch_store_report,
    link_file,
    start_store_server,
)
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

LOCATION = Location("main", "object")


def connect_store(server, credentials, run_id=None):
    return S3Store(StoreConfig(buckets=("main",), endpoint=server.endpoint), credentials, run_id)


async def gather_results(calls):
    return await asyncio.gather(*calls, return_exceptions=True)


def test_objects_and_bill_survive_sigkill(start_server, server, credentials):
    store = connect_store(server, credentials, "run-1")
    asyncio.run(gather_results([store.create(LOCATION, b"12345") for _ in range(3)]))
    asyncio.run(gather_results([store.get(LOCATION, range(2)) for _ in range(4)]))
    asyncio.run(store.list_objects(Location("main", "")))
    asyncio.run(store.delete("main", ["a", "b"]))
    psutil.Process(server.process.pid).children()[0].kill()
    assert server.process.wait(60) == 1
    with pytest.raises(errors.StoreUnavailableError):
        asyncio.run(store.get(LOCATION))

    server = start_server(process_count=1)
    assert bytes(asyncio.run(connect_store(server, credentials).get(LOCATION))) == b"12345"
    expected = Usage(RequestCounts(put=3, get=4, list=1, delete=1), 5, 8)
    assert fetch_store_report(server.endpoint, credentials, "run-1").usage == expected
    assert fetch_store_report(server.endpoint, credentials, "run-2").usage == Usage()
    total = fetch_store_report(server.endpoint, credentials)
    assert (total.usage.requests.get, total.process_count) == (5, 1)


def test_only_deleted_objects_of_the_billed_runs_rounds_are_short_lived(server, credentials):
    store = connect_store(server, credentials, "run-1")
    keys = ["runs/run-1/rounds/a", "runs/run-1/inputs/a", "runs/run-2/rounds/a"]
    for key in [*keys, "runs/run-1/rounds/kept"]:
        asyncio.run(store.create(Location("main", key), b"12345"))
    for _ in range(2):
        asyncio.run(store.delete("main", keys))
    usage = fetch_store_report(server.endpoint, credentials, "run-1").usage
    assert (usage.stored_bytes, usage.short_lived_bytes) == (20, 5)


def test_server_exits_when_its_pipe_closes(server):
    children = psutil.Process(server.process.pid).children()
    server.process.stdin.close()
    assert server.process.wait(60) == 0
    assert [child.is_running() for child in children] == [False, False]


def test_directory_and_port_are_exclusive(server, credentials, tmp_path):
    with pytest.raises(errors.EmulatorError, match="another server is using"):
        start_store_server(tmp_path, credentials)
    with pytest.raises(errors.EmulatorError, match="in use"):
        start_store_server(tmp_path / "b", credentials, port=int(server.endpoint.split(":")[2]))


def test_rate_limit_is_per_bucket_and_shared_by_processes(start_server, credentials, tmp_path):
    settings = replace(INSTANT_SETTINGS, reads_per_second=0.001, burst_seconds=10_500.0)
    create_bucket(tmp_path, "other")
    server = start_server(settings, process_count=3)
    store = connect_store(server, credentials)
    for location in [LOCATION, Location("other", "object")]:
        results = asyncio.run(gather_results([store.head(location) for _ in range(40)]))
        error_types = [type(result) for result in results]
        assert error_types.count(errors.ObjectNotFoundError) == 10
        assert error_types.count(errors.StoreThrottledError) == 30
    asyncio.run(store.put(LOCATION, b""))
    counts = fetch_store_report(server.endpoint, credentials).usage.requests
    assert counts == RequestCounts(put=1, get=20, throttled=60)


def test_each_deleted_key_counts_against_the_write_limit(start_server, credentials):
    settings = replace(INSTANT_SETTINGS, writes_per_second=0.001, burst_seconds=10_500.0)
    store = connect_store(start_server(settings), credentials)
    asyncio.run(store.delete("main", list("abcdefg")))
    results = asyncio.run(gather_results([store.put(LOCATION, b"") for _ in range(10)]))
    assert results.count(None) == 3


def test_worker_transfers_share_one_link(start_server, credentials):
    server = start_server(replace(INSTANT_SETTINGS, worker_bytes_per_second=4e6), process_count=3)

    async def transfer_objects():
        listener = socket.create_server(("127.0.0.1", 0))
        worker = issue_worker_credentials(credentials, WorkerIdentity(7, *listener.getsockname()))
        store = connect_store(server, worker)
        data = bytes(range(250)) * 800
        with contextlib.closing(await start_link_arbiter(listener, credentials)):
            start_time = time.monotonic()
            await asyncio.gather(*[store.put(LOCATION, data) for _ in range(8)])
            results = await asyncio.gather(*[store.get(LOCATION) for _ in range(8)])
            assert time.monotonic() - start_time >= 16 * len(data) / 4e6
        assert all(result == data for result in results)
        with pytest.raises(errors.EmulatorError, match="403"):
            fetch_store_report(server.endpoint, worker)

    asyncio.run(transfer_objects())


def test_upload_takes_as_long_as_the_slowdown_of_its_environment(start_server, credentials):
    server = start_server(replace(INSTANT_SETTINGS, worker_bytes_per_second=4e6))

    async def measure_upload():
        listener = socket.create_server(("127.0.0.1", 0))
        worker = issue_worker_credentials(credentials, WorkerIdentity(7, *listener.getsockname()))
        arbiter = await start_link_arbiter(listener, credentials, get_upload_slowdown={7: 5.0}.get)
        with contextlib.closing(arbiter):
            start_time = time.monotonic()
            await connect_store(server, worker).put(LOCATION, bytes(400_000))
            return time.monotonic() - start_time

    assert asyncio.run(measure_upload()) >= 5 * 400_000 / 4e6


def test_linked_file_is_served_until_it_changes(server, credentials, tmp_path):
    path = tmp_path / "log"
    location = Location("logs", "day/0")
    path.write_bytes(b"rows")
    link_file(tmp_path, location, path)
    store = connect_store(server, credentials)
    etag = asyncio.run(store.head(location)).etag
    assert bytes(asyncio.run(store.get(location, if_match=etag))) == b"rows"
    path.write_bytes(b"other rows")
    with pytest.raises(errors.ObjectChangedError):
        asyncio.run(store.get(location, if_match=etag))


def test_client_reports_permanent_errors(server, credentials, monkeypatch):
    store = connect_store(server, credentials)
    calls = [store.put(Location("main", key), b"") for key in ["", "a/", "/a", "a//b", "../a"]]
    calls.append(connect_store(server, replace(credentials, secret_access_key="x")).get(LOCATION))
    assert {type(error) for error in asyncio.run(gather_results(calls))} == {errors.StoreError}
    with pytest.raises(errors.BucketNotFoundError):
        asyncio.run(store.get(Location("missing", "object")))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    with pytest.raises(errors.InvalidJobError, match="needs credentials"):
        connect_store(server, None)


def test_server_continues_after_its_processes_were_suspended(server, credentials):
    children = psutil.Process(server.process.pid).children()
    for child in children:
        child.suspend()
    with pytest.raises(subprocess.TimeoutExpired):
        server.process.wait(0.5)
    for child in children:
        child.resume()
    store = connect_store(server, credentials)
    asyncio.run(store.create(LOCATION, b"12345"))
    assert bytes(asyncio.run(store.get(LOCATION))) == b"12345"
