"""The timeout of a download applies to the pauses between its bytes, not to its duration."""

import asyncio
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from random import Random

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage import hedging
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

CHUNK_BYTES = 2**16
DATA = Random(0).randbytes(40 * CHUNK_BYTES + 1)


@contextmanager
def connect_slow_store(sent_size):
    """Yield a client of a server that sends `sent_size` bytes of `DATA` slowly, and then hangs."""
    is_closed = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(DATA)))
            self.end_headers()
            with suppress(ConnectionError):
                for start in range(0, sent_size, CHUNK_BYTES):
                    self.wfile.write(DATA[start : start + CHUNK_BYTES])
                    time.sleep(0.1)
            is_closed.wait()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = StoreConfig(buckets=("main",), endpoint=f"http://127.0.0.1:{server.server_port}")
        try:
            yield StoreClient(S3Store(config, None), Random(0), retry_timeout_seconds=0)
        finally:
            is_closed.set()
            server.shutdown()


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    monkeypatch.setattr(hedging, "ATTEMPT_TIMEOUT_SECONDS", 2.0)


def test_download_that_receives_bytes_outlasts_the_timeout():
    with connect_slow_store(len(DATA)) as client:
        assert bytes(asyncio.run(client.get(Location("main", "object")))) == DATA


def test_download_that_stops_receiving_bytes_times_out():
    with connect_slow_store(4 * CHUNK_BYTES) as client, pytest.raises(StoreUnavailableError):
        asyncio.run(client.get(Location("main", "object")))
