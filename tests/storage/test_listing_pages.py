"""S3 may return fewer keys than a page can hold, or none, before the listing is complete."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

PAGE_SIZES = (0, 3, 0, 0, 400, 1, 1000)


class ShortPageHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        keys = (key for key in self.server.keys if key.startswith(query["prefix"]))
        entries = list(dict.fromkeys(format_entry(key, query) for key in keys))
        page = int(query.get("continuation-token", 0))
        start, end = sum(PAGE_SIZES[:page]), sum(PAGE_SIZES[: page + 1])
        token = f"<NextContinuationToken>{page + 1}</NextContinuationToken>" * (end < len(entries))
        body = f"<ListBucketResult>{''.join(entries[start:end])}{token}</ListBucketResult>"
        self.send_response(200)
        self.end_headers()
        self.wfile.write(body.encode())


def format_entry(key, query):
    name, slash, _ = key.removeprefix(query["prefix"]).partition("/")
    if slash and "delimiter" in query:
        return f"<CommonPrefixes><Prefix>{query['prefix']}{name}/</Prefix></CommonPrefixes>"
    time = "<LastModified>2026-03-01T00:00:00Z</LastModified>"
    return f"<Contents><Key>{key}</Key><Size>1</Size>{time}</Contents>"


@pytest.mark.parametrize("key_count", [10, 1200])
def test_listing_continues_after_short_and_empty_pages(key_count):
    with ThreadingHTTPServer(("127.0.0.1", 0), ShortPageHandler) as server:
        server.keys = sorted(f"logs/{index % 3}/{index}" for index in range(key_count))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = StoreConfig(buckets=("logs",), endpoint=f"http://127.0.0.1:{server.server_port}")
        try:
            store = S3Store(config, generate_credentials())
            objects = asyncio.run(store.list_objects(Location("logs", "logs/")))
        finally:
            server.shutdown()
    assert [info.key for info in objects] == server.keys
