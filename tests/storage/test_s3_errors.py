"""S3's documented error responses and the client's credentials, against a scripted server."""

import asyncio
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pytest

from scatterfit import errors
from scatterfit.config.platform import Credentials, StoreConfig
from scatterfit.storage import credentials
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

LOCATION = Location("bucket", "key")
OPERATIONS = {
    "get": lambda store: store.get(LOCATION),
    "head": lambda store: store.head(LOCATION),
    "create": lambda store: store.create(LOCATION, b"x"),
    "put": lambda store: store.put(LOCATION, b"x"),
    "delete": lambda store: store.delete("bucket", ["key", "other"]),
}
STORE_FACTORIES = {"obstore": S3Store, "boto3": partial(BotoStore, connection_count=1)}


class ScriptedHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.tokens.append(self.headers.get("x-amz-security-token"))
        self.send_response(self.server.statuses.get(self.command, self.server.status))
        self.send_header("Content-Length", str(len(self.server.body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(self.server.body.encode())

    do_HEAD = do_PUT = do_POST = do_GET


@pytest.fixture
def server():
    with HTTPServer(("127.0.0.1", 0), ScriptedHandler) as server:
        server.tokens = []
        server.statuses = {}
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def capture_error(server, operation, status, code, details=""):
    body = f"<Error><Key>key</Key><Code>{code}</Code><Message>text</Message>{details}</Error>"
    body = f"<DeleteResult>{body}</DeleteResult>" if status == 200 else body
    return capture_response_error(server, operation, status, body)


def capture_response_error(server, operation, status, body, library="obstore"):
    server.status = status
    server.body = body
    config = StoreConfig(buckets=("bucket",), endpoint=f"http://127.0.0.1:{server.server_port}")
    create_store = STORE_FACTORIES[library]
    store = create_store(config, Credentials(access_key_id="id", secret_access_key="secret"))
    with pytest.raises(errors.StoreError) as caught:
        asyncio.run(OPERATIONS[operation](store))
    return caught.value


@pytest.mark.parametrize(
    ("operation", "status", "code", "expected_type"),
    [
        ("get", 301, "PermanentRedirect", errors.StoreError),
        ("get", 403, "AccessDenied", errors.StoreError),
        ("get", 404, "NoSuchKey", errors.ObjectNotFoundError),
        ("create", 400, "RequestTimeout", errors.StoreUnavailableError),
        ("create", 409, "ConditionalRequestConflict", errors.ObjectExistsError),
        ("create", 501, "NotImplemented", errors.StoreError),
        ("put", 409, "OperationAborted", errors.StoreUnavailableError),
        ("delete", 200, "AccessDenied", errors.StoreError),
        ("delete", 200, "InternalError", errors.StoreUnavailableError),
    ],
)
def test_response_is_classified(server, operation, status, code, expected_type):
    assert type(capture_error(server, operation, status, code)) is expected_type


def test_status_501_of_boto3_is_permanent(server):
    body = "<Error><Code>NotImplemented</Code></Error>"
    assert type(capture_response_error(server, "get", 501, body, "boto3")) is errors.StoreError


@pytest.mark.parametrize(
    ("responses", "expected_type"),
    [
        ({"create": (403, "AccessDenied")}, errors.StoreError),
        ({"PUT": (503, "SlowDown"), "DELETE": (403, "AccessDenied")}, errors.StoreUnavailableError),
        ({"POST": (400, "MalformedXML")}, errors.StoreUnavailableError),
        ({"POST": (400, "InvalidPart")}, errors.StoreUnavailableError),
    ],
)
def test_failed_multipart_upload_is_classified(server, responses, expected_type):
    class UploadHandler(ScriptedHandler):
        def do_POST(self):
            step = "create" if "?uploads" in self.path else self.command
            server.status, code = responses.get(step, (200, None))
            server.body = f"<Error><Code>{code}</Code></Error>"
            if code is None:
                server.body = "<Result><UploadId>id</UploadId></Result>"
            self.do_GET()

        def end_headers(self):
            self.send_header("ETag", '"etag"')
            super().end_headers()

        do_PUT = do_DELETE = do_POST

    server.RequestHandlerClass = UploadHandler
    config = StoreConfig(buckets=("bucket",), endpoint=f"http://127.0.0.1:{server.server_port}")
    store = S3Store(config, Credentials(access_key_id="id", secret_access_key="secret"))
    with pytest.raises(errors.StoreError) as caught:
        asyncio.run(store.put_revocably(LOCATION, b"x", partial(asyncio.sleep, 0)))
    assert type(caught.value) is expected_type


@pytest.mark.parametrize("library", STORE_FACTORIES)
@pytest.mark.parametrize("operation", OPERATIONS)
def test_request_on_a_half_closed_connection_is_retryable(server, operation, library):
    error = capture_response_error(server, operation, 499, "", library)
    assert type(error) is errors.StoreUnavailableError


@pytest.mark.parametrize("library", STORE_FACTORIES)
@pytest.mark.parametrize("operation", OPERATIONS)
def test_request_with_truncated_headers_is_retryable(server, operation, library):
    error = capture_response_error(server, operation, 400, "400 Bad Request", library)
    assert type(error) is errors.StoreUnavailableError


@pytest.mark.parametrize(
    "body",
    [
        "400 Bad Request: malformed Host header",
        "Client sent an HTTP request to an HTTPS server.",
        "<Error><Code>ExpiredToken</Code></Error>",
    ],
)
@pytest.mark.parametrize("library", STORE_FACTORIES)
@pytest.mark.parametrize("operation", ["get", "head"])
def test_status_400_with_a_cause_is_permanent(server, body, operation, library):
    assert type(capture_response_error(server, operation, 400, body, library)) is errors.StoreError


@pytest.mark.parametrize("library", STORE_FACTORIES)
@pytest.mark.parametrize(
    ("get_status", "expected_type"),
    [(416, errors.StoreUnavailableError), (404, errors.ObjectNotFoundError)],
)
def test_a_get_decides_about_status_400_of_a_head(server, get_status, expected_type, library):
    server.statuses["GET"] = get_status
    assert type(capture_response_error(server, "head", 400, "", library)) is expected_type


@pytest.mark.parametrize(
    ("status", "code", "element"),
    [(400, "ExpiredToken", "Token-0"), (403, "SignatureDoesNotMatch", "CanonicalRequest")],
)
def test_error_omits_the_echoed_token(server, status, code, element):
    error = capture_error(server, "get", status, code, f"<{element}>\nsession-token</{element}>")
    assert code in str(error)
    assert "session-token" not in str(error)


def test_environment_does_not_alter_explicit_settings(server, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "token-of-another-account")
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
    capture_error(server, "get", 404, "NoSuchKey")
    assert server.tokens == [None]


def test_chain_credentials_expire_and_are_read_again(monkeypatch):
    keys = (SimpleNamespace(access_key="id", secret_key="key", token=token) for token in "ab")
    chain = SimpleNamespace(get_frozen_credentials=lambda: next(keys))
    monkeypatch.setattr(credentials, "_find_chain_credentials", lambda: chain)
    provider = credentials.create_credential_provider(None)
    first = provider()
    second = provider()
    assert (first["token"], second["token"]) == ("a", "b")
    assert first["expires_at"] is not None
