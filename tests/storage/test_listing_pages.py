"""A listing is complete or fails, although S3 may return short, empty and invalid pages."""

import asyncio
import re
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import pytest

from scatterfit import errors
from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.storage import listing
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

PAGE_SIZES = [0, 3, 0, 0, 1000, 1]
STORE_FACTORIES = {"obstore": S3Store, "boto3": partial(BotoStore, connection_count=1)}
KEYS = [f"logs/{index}" for index in range(9)]
MALFORMED_PAGES = {
    "error": lambda _: "<Error><Code>InternalError</Code></Error>",
    "html": lambda _: "<html><body>Service unavailable</body></html>",
    "empty": lambda _: "",
    "empty root": lambda _: "<ListBucketResult/>",
    "truncated": lambda body: body[: body.index("<IsTruncated>")],
    "no token": lambda body: re.sub("<NextContinuationToken>.*Token>", "", body),
    "repeated token": lambda body: body.replace(">2-3<", ">1-0<"),
    "other prefix": lambda body: body.replace("<Key>logs", "<Key>lags"),
    "no size": lambda body: body.replace("<Size>1</Size>", ""),
}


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
        self.send_response(self.server.status if page == 1 else 200)
        self.end_headers()
        body = f"<ListBucketResult>{body}</ListBucketResult>"
        self.wfile.write((self.server.alter_page(body) if page == 1 else body).encode())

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


def list_keys(keys, library="obstore", alter_page=str, status=200):
    """List `keys` from a server whose second page has `status` and passes through `alter_page`."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ListingHandler) as server:
        server.keys = keys
        server.alter_page = alter_page
        server.status = status
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        config = StoreConfig(buckets=("bucket",), endpoint=f"http://127.0.0.1:{server.server_port}")
        store = STORE_FACTORIES[library](config, generate_credentials())
        try:
            objects = asyncio.run(store.list_objects(Location("bucket", "logs/")))
        finally:
            server.shutdown()
    return [info.key for info in objects]


@pytest.mark.parametrize(
    "template", ["logs/{index}", "logs/{directory}/{index}", "logs/{directory}//{index}"]
)
def test_listing_continues_after_a_short_or_empty_page(template):
    keys = sorted(template.format(index=index, directory=index % 2) for index in range(2500))
    assert list_keys(keys) == keys


@pytest.mark.parametrize("library", STORE_FACTORIES)
@pytest.mark.parametrize("kind", MALFORMED_PAGES)
def test_malformed_page_with_status_200_is_retryable(library, kind):
    with pytest.raises(errors.StoreUnavailableError):
        list_keys(KEYS, library, MALFORMED_PAGES[kind])


@pytest.mark.parametrize(
    ("status", "code", "expected_type"),
    [
        (301, "PermanentRedirect", errors.StoreError),
        (400, "ExpiredToken", errors.StoreError),
        (400, "RequestTimeout", errors.StoreUnavailableError),
        (403, "AccessDenied", errors.StoreError),
        (404, "NoSuchBucket", errors.BucketNotFoundError),
        (499, "ClientDisconnected", errors.StoreUnavailableError),
        (500, "InternalError", errors.StoreUnavailableError),
        (501, "NotImplemented", errors.StoreError),
        (503, "SlowDown", errors.StoreThrottledError),
    ],
)
def test_error_of_a_page_is_classified_and_omits_the_token(status, code, expected_type):
    body = f"<Error><Code>{code}</Code><Token-0>session-token</Token-0></Error>"
    with pytest.raises(errors.StoreError, match=code) as caught:
        list_keys(KEYS, alter_page=lambda _: body, status=status)
    assert type(caught.value) is expected_type
    assert "session-token" not in str(caught.value)


def test_listing_with_truncated_request_headers_is_retryable():
    with pytest.raises(errors.StoreUnavailableError):
        list_keys(KEYS, alter_page=lambda _: "400 Bad Request", status=400)


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [("s3.test", True), ("s3.direct.test", False), ("192.0.2.7", False), ("localhost", False)],
)
@pytest.mark.parametrize("variable", ["https_proxy", "all_proxy"])
def test_proxy_is_selected_from_the_environment(monkeypatch, variable, host, is_proxied):
    monkeypatch.setenv("https_proxy", "")
    monkeypatch.setenv(variable, "http://proxy.test")
    monkeypatch.setenv("no_proxy", "direct.test, 192.0.2.0/24")
    expected_proxies = {"https": "http://proxy.test"} if is_proxied else {}
    assert listing._find_proxies(f"https://{host}:9000/bucket") == expected_proxies
