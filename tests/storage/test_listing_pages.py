"""S3 may return a short, an empty or an invalid page before the end of a listing."""

import asyncio
import re
import ssl
import threading
from contextlib import contextmanager, nullcontext
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import pytest
import trustme

import scatterfit
from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.errors import StoreUnavailableError
from scatterfit.service.submission.listing import _list_directory, list_input_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, confirm_listings
from scatterfit.storage.s3 import S3Store

PAGE_SIZES = [0, 3, 0, 0, 1000, 1]
MALFORMED_PAGES = {
    "error": lambda _: "<Error><Code>InternalError</Code></Error>",
    "html": lambda _: "<html><body>Service unavailable</body></html>",
    "no token": lambda body: re.sub("<NextContinuationToken>.*Token>", "", body),
}


class ListingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        query = dict(parse_qsl(urlsplit(self.path).query))
        entries = list(dict.fromkeys(self.iterate_entries(query)))
        page, start = map(int, query.get("continuation-token", "0-0").split("-"))
        end = start + self.server.page_sizes[page % len(self.server.page_sizes)]
        body = "".join(entries[start:end])
        body += f"<IsTruncated>{str(end < len(entries)).lower()}</IsTruncated>"
        if end < len(entries):
            body += f"<NextContinuationToken>{page + 1}-{end}</NextContinuationToken>"
        content = self.server.alter_page(query, f"<ListBucketResult>{body}</ListBucketResult>")
        self.send_response(200)
        if isinstance(self.connection, ssl.SSLSocket):  # Closing it does not end a body cleanly.
            self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content.encode())

    def iterate_entries(self, query):
        prefix = query.get("prefix", "")
        offset = query.get("start-after", "")
        for key in (key for key in self.server.keys if key.startswith(prefix) and key > offset):
            child, slash, _ = key.removeprefix(prefix).partition("/")
            if "delimiter" in query and slash:
                yield f"<CommonPrefixes><Prefix>{prefix}{child}/</Prefix></CommonPrefixes>"
            else:
                yield (
                    f"<Contents><Key>{key}</Key><Size>1</Size><ETag>a</ETag>"
                    "<LastModified>2026-03-01T00:00:00Z</LastModified></Contents>"
                )


@contextmanager
def connect_store(keys, page_sizes, alter_page=lambda query, body: body, tls_context=None):
    with ThreadingHTTPServer(("127.0.0.1", 0), ListingHandler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        server.keys = keys
        server.page_sizes = page_sizes
        server.alter_page = alter_page
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        endpoint = f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        config = StoreConfig(buckets=("bucket",), endpoint=endpoint)
        try:
            yield S3Store(config, generate_credentials())
        finally:
            server.shutdown()


def list_input_keys(store, pattern):
    client = StoreClient(store, Random(0), retry_timeout_seconds=0)
    files = asyncio.run(list_input_files([f"s3://bucket/{pattern}"], client))
    return sorted(file.path for file in files)


@pytest.mark.parametrize(
    "template", ["logs/{index}", "logs/{directory}/{index}", "logs/{directory}//{index}"]
)
def test_listing_continues_after_a_short_or_empty_page(template):
    keys = sorted(template.format(index=index, directory=index % 2) for index in range(2500))
    with connect_store(keys, PAGE_SIZES) as store:
        objects = asyncio.run(store.list_objects(Location("bucket", "logs/")))
    assert [info.key for info in objects] == keys


@pytest.mark.parametrize("kind", MALFORMED_PAGES)
@pytest.mark.parametrize("page_size", [700, 1000])
@pytest.mark.parametrize("template", ["logs/{index}", "logs/{directory}/{index}"])
def test_malformed_page_drops_no_input_file(template, page_size, kind):
    def alter_page(query, body):
        is_later = "continuation-token" in query or query["prefix"] == "logs/0/"
        return MALFORMED_PAGES[kind](body) if is_later or kind == "no token" else body

    keys = sorted(template.format(index=index, directory=index % 2) for index in range(2500))
    with connect_store(keys, [page_size], alter_page) as store:
        assert list_input_keys(store, "logs/") == keys


def test_input_listing_fails_unless_its_end_is_confirmed():
    def alter_page(query, body):
        is_later = "continuation-token" in query or "start-after" in query
        return MALFORMED_PAGES["error"](body) if is_later else body

    keys = [f"logs/{index}" for index in range(9)]
    with connect_store(keys, [5], alter_page) as store, pytest.raises(StoreUnavailableError):
        list_input_keys(store, "logs/")


@pytest.mark.parametrize("kind", ["error", "html"])
@pytest.mark.parametrize("fault_count", [2, 1000])
def test_malformed_first_page_does_not_hide_the_log_of_a_table(kind, fault_count):
    faults = iter(range(fault_count, 0, -1))

    def alter_page(query, body):
        is_altered = query["prefix"] == "table/_delta_log/" and next(faults, 0)
        return MALFORMED_PAGES[kind](body) if is_altered else body

    keys = ["table/_delta_log/0.json"]
    with connect_store(keys, [1000], alter_page) as store:
        client = StoreClient(store, Random(0), retry_timeout_seconds=0)
        assert asyncio.run(_list_directory(client, "s3://bucket/table/metadata/")) == []
        listing = _list_directory(client, "s3://bucket/table/_delta_log/")
        if fault_count == 2:
            assert [file.path for file in asyncio.run(listing)] == keys
        else:
            with pytest.raises(StoreUnavailableError, match="table/_delta_log/"):
                asyncio.run(listing)


@pytest.mark.parametrize(
    "paths",
    [{"SSL_CERT_FILE": "ca/0.pem"}, {"SSL_CERT_DIR": "ca", "REQUESTS_CA_BUNDLE": "ca/0.pem"}],
)
def test_listing_is_confirmed_under_a_private_certificate_that_the_system_trusts(
    monkeypatch, paths
):
    authority = trustme.CA()
    Path("ca").mkdir()
    authority.cert_pem.write_to_path("ca/0.pem")
    for name in ("AWS_CA_BUNDLE", "SSL_CERT_FILE"):
        monkeypatch.delenv(name, raising=False)
    for name, path in paths.items():
        monkeypatch.setenv(name, str(Path(path).absolute()))
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(context)
    with connect_store(["logs/day/1"], [1000], tls_context=context) as store:
        assert list_input_keys(store, "logs/day/") == ["logs/day/1"]


@pytest.mark.parametrize(("name", "value"), [("AWS_PROFILE", "absent"), ("AWS_RETRY_MODE", "")])
def test_empty_listing_is_accepted_if_boto3_rejects_a_setting(monkeypatch, name, value):
    monkeypatch.setenv(name, value)
    with connect_store(["logs/day/1"], [1000]) as store:
        assert list_input_keys(store, "logs/day/") == ["logs/day/1"]


def test_malformed_first_page_is_detected_despite_an_absent_profile(monkeypatch):
    def alter_page(query, body):
        return MALFORMED_PAGES["error"](body) if query["prefix"] == "table/_delta_log/" else body

    monkeypatch.setenv("AWS_PROFILE", "absent")
    with connect_store(["table/_delta_log/0.json"], [1000], alter_page) as store:
        client = StoreClient(store, Random(0), retry_timeout_seconds=0)
        with confirm_listings(), pytest.raises(StoreUnavailableError, match="table/_delta_log/"):
            asyncio.run(client.list_objects(Location("bucket", "table/_delta_log/")))


@pytest.mark.parametrize("list_items", [scatterfit.list_runs, scatterfit.list_schedules])
@pytest.mark.parametrize("kind", ["error", "html", "no token"])
def test_malformed_first_page_does_not_make_runs_or_schedules_absent(monkeypatch, list_items, kind):
    with connect_store([], [1000], lambda _, body: MALFORMED_PAGES[kind](body)) as store:
        client = StoreClient(store, Random(0), retry_timeout_seconds=0)
        connection = nullcontext(SimpleNamespace(client=client, buckets=["bucket"]))
        monkeypatch.setattr(f"{list_items.__module__}.open_connection", lambda _: connection)
        if kind == "no token":  # An empty page has none, so it stays valid.
            assert list_items() == []
        else:
            with pytest.raises(StoreUnavailableError, match="s3://bucket/"):
                list_items()


@pytest.mark.parametrize("foreign_keys", [[], ["runs//other"]])
def test_directories_are_listed_across_pages(foreign_keys):
    names = {f"run-{index}" for index in range(1500)}
    keys = sorted([*(f"runs/{name}/spec.json" for name in names), "runs/file", *foreign_keys])
    with connect_store(keys, PAGE_SIZES) as store:
        assert asyncio.run(store.list_directories(Location("bucket", "runs/"))) - {""} == names


def test_malformed_pages_of_a_directory_and_its_parent_are_detected(
    monkeypatch,
):
    monkeypatch.setenv("AWS_PROFILE", "absent")
    with connect_store(["logs/day/1"], [1000], lambda _, b: MALFORMED_PAGES["error"](b)) as store:
        client = StoreClient(store, Random(0), retry_timeout_seconds=0)
        with confirm_listings(), pytest.raises(StoreUnavailableError):
            asyncio.run(client.list_objects(Location("bucket", "logs/day/")))


def test_empty_bucket_is_confirmed_despite_an_absent_profile(monkeypatch):
    monkeypatch.setenv("AWS_PROFILE", "absent")
    with connect_store([], [1000]) as store, confirm_listings():
        assert asyncio.run(store.list_objects(Location("bucket", "runs/"))) == []
