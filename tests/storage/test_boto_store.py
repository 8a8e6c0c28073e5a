"""A response that botocore cannot parse or verify is a transient error."""

import asyncio
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from random import Random

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.interface import Location

LISTING = (
    b'<?xml version="1.0" encoding="UTF-8"?><ListBucketResult><IsTruncated>false</IsTruncated>'
    b"<EncodingType>url</EncodingType><Contents><Key>a/1</Key><ETag>1</ETag><Size>10</Size>"
    b"<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents></ListBucketResult>"
)


@pytest.fixture
def body():
    return bytearray(LISTING)


@pytest.fixture
def store(body):
    """Yield the client of a server that answers each GET with `body` and a wrong checksum."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("x-amz-checksum-crc32", "AAAAAA==")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = StoreConfig(buckets=("main",), endpoint=f"http://127.0.0.1:{server.server_port}")
        yield BotoStore(config, generate_credentials(), 1)
        server.shutdown()


def test_body_that_differs_from_its_checksum_is_retried(store):
    with pytest.raises(StoreUnavailableError, match="checksum"):
        asyncio.run(store.get(Location("main", "a/1")))


@pytest.mark.filterwarnings("ignore:tzname")
def test_bit_error_in_a_listing_raises_no_other_error(store, body):
    prefix = Location("main", "a/")
    assert [info.size for info in asyncio.run(store.list_objects(prefix))] == [10]
    random = Random(0)
    for index in range(len(body)):
        body[index] ^= 1 << random.randrange(8)
        with suppress(StoreUnavailableError):
            asyncio.run(store.list_objects(prefix))
        body[index] = LISTING[index]
