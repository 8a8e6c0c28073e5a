"""The timeout of a transfer applies to the pauses between its bytes, not to its duration."""

import asyncio
import socket
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from random import Random

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage import hedging
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from scatterfit.storage.s3 import S3Store
from simulation.loop import Process, VirtualLoop

CHUNK_BYTES = 2**16
DATA = Random(0).randbytes(40 * CHUNK_BYTES + 1)


@contextmanager
def connect_slow_store(sent_size, data=DATA, create_store=S3Store):
    """Yield a client of a server that moves `sent_size` bytes of `data` slowly, and then hangs."""
    is_closed = threading.Event()
    chunk_size = len(data) // 40

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            with suppress(ConnectionError):
                for start in range(0, sent_size, chunk_size):
                    self.wfile.write(data[start : start + chunk_size])
                    time.sleep(0.1)
            is_closed.wait()

        def do_PUT(self):
            for start in range(0, sent_size, CHUNK_BYTES):
                self.rfile.read(min(CHUNK_BYTES, sent_size - start))
                time.sleep(0.1)
            if sent_size < len(DATA):
                is_closed.wait()
            with suppress(ConnectionError):
                self.send_response_only(200)
                self.send_header("ETag", '"0"')
                self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = StoreConfig(buckets=("main",), endpoint=f"http://127.0.0.1:{server.server_port}")
        try:
            yield StoreClient(create_store(config, None), Random(0), retry_timeout_seconds=0)
        finally:
            is_closed.set()
            server.shutdown()


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    monkeypatch.setattr(hedging, "ATTEMPT_TIMEOUT_SECONDS", 2.0)


def test_download_that_receives_bytes_outlasts_the_timeout():
    with connect_slow_store(len(DATA)) as client:
        assert bytes(asyncio.run(client.get(Location("main", "object")))) == DATA


@pytest.mark.parametrize("create_store", [S3Store, partial(BotoStore, connection_count=2)])
def test_download_that_receives_less_than_a_chunk_per_timeout_completes(create_store):
    data = DATA[:CHUNK_BYTES]
    with connect_slow_store(len(data), data, create_store) as client:
        assert bytes(asyncio.run(client.get(Location("main", "object")))) == data


def test_download_that_stops_receiving_bytes_times_out():
    with connect_slow_store(4 * CHUNK_BYTES) as client, pytest.raises(StoreUnavailableError):
        asyncio.run(client.get(Location("main", "object")))


def test_upload_that_sends_bytes_outlasts_the_timeout_and_counts_as_progress():
    with connect_slow_store(len(DATA)) as client:
        start_time = time.monotonic()
        assert asyncio.run(client.create(Location("main", "object"), DATA))
        assert client.has_transferred_since(start_time + 2)


def test_upload_that_stops_sending_bytes_times_out():
    with connect_slow_store(4 * CHUNK_BYTES) as client, pytest.raises(StoreUnavailableError):
        asyncio.run(client.create(Location("main", "object"), DATA))


def test_retry_that_sends_bytes_is_not_a_failing_request():
    errors = []

    class RecoveringStore(MemoryStore):
        async def create(self, location, data):
            if loop.now < 3:
                raise StoreUnavailableError("500")
            for _ in range(5):
                await asyncio.sleep(1)
                hedging.ON_TRANSFER_PROGRESS.get()()
            errors.append(client.get_retried_error())

    loop = VirtualLoop()
    client = StoreClient(RecoveringStore(), Random(0))
    task = Process(loop, "worker").start(client.create(Location("main", "object"), b"1"))
    loop.run_until(task.done, 60)
    assert errors == [None]


def test_request_whose_transfers_all_fail_stops_counting_as_progress():
    results = []

    class RejectingStore(MemoryStore):
        async def create(self, location, data):
            await asyncio.sleep(2)
            hedging.ON_TRANSFER_PROGRESS.get()()
            results.append(client.has_transferred_since(loop.now))
            raise StoreUnavailableError("500")

    loop = VirtualLoop()
    client = StoreClient(RejectingStore(), Random(0), retry_timeout_seconds=7)
    task = Process(loop, "worker").start(client.create(Location("main", "object"), b"1"))
    loop.run_until(task.done, 60)
    assert isinstance(task.exception(), StoreUnavailableError)
    assert results == [True, True, False, False]
