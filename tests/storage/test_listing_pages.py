"""S3 may return a short or an empty page before the end of a listing, as after many deletions."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

PAGE_SIZES = [0, 3, 0, 0, 1000, 1]


class ListingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        entries = list(dict.fromkeys(self.iterate_entries(query["prefix"], "delimiter" in query)))
        page, start = map(int, query.get("continuation-token", "0-0").split("-"))
        end = start + PAGE_SIZES[page % len(PAGE_SIZES)]
        body = "".join(entries[start:end])
        body += f"<IsTruncated>{str(end < len(entries)).lower()}</IsTruncated>"
        if end < len(entries):
            body += f"<NextContinuationToken>{page + 1}-{end}</NextContinuationToken>"
        self.send_response(200)
        self.end_headers()
        self.wfile.write(f"<ListBucketResult>{body}</ListBucketResult>".encode())

    def iterate_entries(self, prefix, has_delimiter):
        for key in (key for key in self.server.keys if key.startswith(prefix)):
            child, slash, _ = key.removeprefix(prefix).partition("/")
            if has_delimiter and slash:
                yield f"<CommonPrefixes><Prefix>{prefix}{child}/</Prefix></CommonPrefixes>"
            else:
                yield (
                    f"<Contents><Key>{key}</Key><Size>1</Size><ETag>a</ETag>"
                    "<LastModified>2026-03-01T00:00:00Z</LastModified></Contents>"
                )


@pytest.mark.parametrize(
    "template", ["logs/{index}", "logs/{directory}/{index}", "logs/{directory}//{index}"]
)
def test_listing_continues_after_a_short_or_empty_page(template):
    keys = sorted(template.format(index=index, directory=index % 2) for index in range(2500))
    with ThreadingHTTPServer(("127.0.0.1", 0), ListingHandler) as server:
        server.keys = keys
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = StoreConfig(buckets=("bucket",), endpoint=f"http://127.0.0.1:{server.server_port}")
        store = S3Store(config, generate_credentials())
        try:
            objects = asyncio.run(store.list_objects(Location("bucket", "logs/")))
        finally:
            server.shutdown()
    assert [info.key for info in objects] == keys
