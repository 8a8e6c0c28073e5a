"""Signed requests to the admin routes of the emulators."""

import contextlib
import functools
import urllib.request
from http.client import HTTPException
from typing import TypeVar
from urllib.parse import quote

import msgspec
import xxhash

from scatterfit.config.platform import Credentials
from scatterfit.errors import EmulatorError

CHECKSUM_HEADER = "x-scatterfit-checksum"

_Report = TypeVar("_Report")


def compute_checksum(content: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(content)


@functools.cache
def _get_opener() -> urllib.request.OpenerDirector:
    return urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_report(
    url: str,
    credentials: Credentials,
    run_id: str | None,
    report_type: type[_Report],
    timeout_seconds: float = 30,
    body: bytes | None = None,
) -> _Report:
    """Return the JSON report at `url` on `run_id`, or on all runs. No proxy is used.

    With a `body`, the request is a POST, which must be idempotent.
    """
    import botocore.auth
    import botocore.awsrequest
    import botocore.credentials

    query = "" if run_id is None else f"?run_id={quote(run_id, safe='')}"
    request = botocore.awsrequest.AWSRequest("POST" if body else "GET", url + query, data=body)
    key = botocore.credentials.Credentials(credentials.access_key_id, credentials.secret_access_key)
    botocore.auth.S3SigV4Auth(key, "s3", "us-east-1").add_auth(request)
    signed_request = urllib.request.Request(request.url, body, headers=dict(request.headers))

    def fetch_once() -> _Report:
        with _get_opener().open(signed_request, timeout=timeout_seconds) as response:
            content = response.read()
        if response.headers.get(CHECKSUM_HEADER) not in (None, compute_checksum(content)):
            raise ConnectionResetError(f"the response does not match its {CHECKSUM_HEADER}")
        return msgspec.json.decode(content, type=report_type)

    try:
        with contextlib.suppress(ConnectionResetError):  # The store may be restarting.
            return fetch_once()
        return fetch_once()
    except (OSError, HTTPException) as error:
        raise EmulatorError(f"cannot fetch the report at {url}: {error}") from error
