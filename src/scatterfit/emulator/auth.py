"""Signature Version 4 verification, and the access keys that identify workers."""

import functools
import hashlib
import hmac
import re
import secrets
import time
from datetime import datetime
from typing import NamedTuple
from urllib.parse import parse_qsl, quote

from scatterfit.config.platform import Credentials
from scatterfit.emulator.http import Request

MAX_CLOCK_SKEW_SECONDS = 900
_AUTHORIZATION = re.compile(
    r"AWS4-HMAC-SHA256 Credential=([^/]+)/(\d{8}/[^/]+/([^/]+)/aws4_request), ?"
    r"SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})"
)


class WorkerIdentity(NamedTuple):
    """An execution environment, and the address of the `LinkArbiter` of its host."""

    environment_id: int
    arbiter_host: str
    arbiter_port: int


class AuthenticationError(Exception):
    """A request must get a 403. `code` is the S3 error code."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


def generate_credentials() -> Credentials:
    """Return random root credentials."""
    access_key_id = f"SCATTERFIT{secrets.token_hex(5).upper()}"
    return Credentials(access_key_id=access_key_id, secret_access_key=secrets.token_hex(20))


def issue_worker_credentials(root: Credentials, identity: WorkerIdentity) -> Credentials:
    """Return the access key of `identity`. Every server that knows `root` accepts it."""
    access_key_id = "~".join(map(str, (root.access_key_id, *identity)))
    secret = hmac.digest(root.secret_access_key.encode(), access_key_id.encode(), "sha256")
    return Credentials(access_key_id=access_key_id, secret_access_key=secret.hex())


def verify_request(
    request: Request, root: Credentials, body: bytes | None = None
) -> WorkerIdentity | None:
    """Return the worker that signed `request` (None for `root`), or raise `AuthenticationError`.

    With `body` None, the signature covers the `x-amz-content-sha256` header, as in S3, and the
    caller compares that header with the body.
    """
    headers = request.headers
    match = _AUTHORIZATION.fullmatch(headers.get("authorization", ""))
    if match is None:
        raise AuthenticationError("AccessDenied", "a SigV4 Authorization header is required")
    access_key_id, scope, service, signed_headers, signature = match.groups()
    identity, signing_key = _derive_signing_key(root, access_key_id, scope)
    timestamp = headers.get("x-amz-date", "")
    if abs(_parse_timestamp(timestamp) - time.time()) > MAX_CLOCK_SKEW_SECONDS:
        raise AuthenticationError("RequestTimeTooSkewed", f"x-amz-date={timestamp} is not current")
    if body is None:
        body_hash = headers.get("x-amz-content-sha256", "")
    else:
        body_hash = hashlib.sha256(body).hexdigest()
    request_hash = _hash_canonical_request(request, service, signed_headers, body_hash)
    message = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}".encode()
    if not hmac.compare_digest(hmac.digest(signing_key, message, "sha256").hex(), signature):
        raise AuthenticationError("SignatureDoesNotMatch", "the request signature is incorrect")
    return identity


def _hash_canonical_request(
    request: Request, service: str, signed_headers: str, body_hash: str
) -> str:
    path = request.raw_path if service == "s3" else quote(request.raw_path)
    query = ""
    if request.raw_query:
        pairs = parse_qsl(request.raw_query, keep_blank_values=True)
        query = "&".join(map("=".join, sorted((quote(k, ""), quote(v, "")) for k, v in pairs)))
    headers = "".join(
        [
            f"{name}:{' '.join(request.headers.get(name, '').split())}\n"
            for name in signed_headers.split(";")
        ]
    )
    text = f"{request.method}\n{path}\n{query}\n{headers}\n{signed_headers}\n{body_hash}"
    return hashlib.sha256(text.encode("latin-1")).hexdigest()


@functools.lru_cache(maxsize=64)
def _parse_timestamp(timestamp: str) -> float:
    try:
        return datetime.fromisoformat(timestamp).timestamp()
    except ValueError:
        raise AuthenticationError("AccessDenied", f"x-amz-date={timestamp!r} is invalid") from None


@functools.lru_cache(maxsize=8192)
def _derive_signing_key(
    root: Credentials, access_key_id: str, scope: str
) -> tuple[WorkerIdentity | None, bytes]:
    identity = None
    credentials = root
    if match := re.fullmatch(r".+~([0-9]{1,19})~([^~]+)~([0-9]{1,5})", access_key_id):
        identity = WorkerIdentity(int(match[1]), match[2], int(match[3]))
        credentials = issue_worker_credentials(root, identity)
    if credentials.access_key_id != access_key_id:
        raise AuthenticationError("InvalidAccessKeyId", f"access key {access_key_id!r} is unknown")
    key = f"AWS4{credentials.secret_access_key}".encode()
    for component in scope.split("/"):
        key = hmac.digest(key, component.encode(), "sha256")
    return identity, key
