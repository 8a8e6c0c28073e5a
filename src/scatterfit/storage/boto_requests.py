"""S3 requests that obstore cannot send. boto3 is imported at the first one."""

import functools
import os
import re
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NoReturn, TypeVar

from msgspec import structs

from scatterfit import errors
from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.core.concurrency import run_in_daemon_thread
from scatterfit.storage.credentials import read_environment_credentials
from scatterfit.storage.interface import Location, ObjectInfo, RangeOutsideObjectError, Store

Result = TypeVar("Result")

TRANSIENT_CODES = (
    "RequestTimeout",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentChecksumMismatch",
    "XAmzContentSHA256Mismatch",
)
"""The codes of status 400 for a request body that arrived late, truncated or altered."""
TRANSIENT_STATUSES = (408, 499)
"""MinIO answers 499 if a proxy closes its side of the connection before the response."""
_UNCONFIGURED_SESSION_VARIABLES = {
    "profile": (None, None, None, None),
    "config_file": (None, None, os.devnull, None),
    "credentials_file": (None, None, os.devnull, None),
}
"""Each is a default without a key in a file and without an environment variable."""
_BAD_REQUEST = re.compile(r"status code: 400 |An error occurred \(400\)")
"""In the messages of obstore and of boto3."""
_ERROR_TYPES: dict[int, type[errors.StoreError]] = {
    404: errors.ObjectNotFoundError,
    412: errors.ObjectChangedError,
    416: RangeOutsideObjectError,
}


class BotoRequests:
    """Makes one attempt per call, and raises the errors of a `Store`."""

    def __init__(
        self,
        config: StoreConfig,
        credentials: Credentials | None,
        connection_count: int,
        user_agent: str | None = None,
    ) -> None:
        self._config = config
        self._credentials = credentials or read_environment_credentials()
        self._connection_count = connection_count
        self._user_agent = user_agent
        self._get_boto_client = functools.cache(self._create_boto_client)

    async def send_request(self, operation: str, bucket: str, **parameters: Any) -> Any:
        method = getattr(self._get_boto_client(self._config.get_endpoint(bucket)), operation)
        location = Location(bucket, parameters.get("Key", parameters.get("Prefix", "")))
        return await call_in_thread(location, lambda: method(Bucket=bucket, **parameters))

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        """Return the objects under `prefix`, whatever their keys are, without directory markers."""
        with translate_errors(prefix):
            return await self._list_pages(prefix)

    async def is_listing_empty(self, prefix: Location) -> bool:
        """Return whether the first page of `prefix` is a well-formed listing without objects."""
        with translate_errors(prefix):  # The client's creation can fail too.
            page = await self.send_request("list_objects_v2", prefix.bucket, Prefix=prefix.key)
        keys = (item["Key"] for item in page.get("Contents", []))
        return "IsTruncated" in page and all(key.endswith("/") for key in keys)

    async def _list_pages(self, prefix: Location) -> list[ObjectInfo]:
        objects: list[ObjectInfo] = []
        parameters = {"Prefix": prefix.key}
        while True:
            page = await self.send_request("list_objects_v2", prefix.bucket, **parameters)
            objects += (
                ObjectInfo(i["Key"], i["Size"], i["ETag"], i["LastModified"].timestamp())
                for i in page.get("Contents", [])
                if not i["Key"].endswith("/")
            )
            if not page["IsTruncated"]:
                return objects
            parameters["ContinuationToken"] = page["NextContinuationToken"]

    @functools.cached_property
    def _session(self) -> Any:
        """Shared by all endpoints, since each session parses the service model for 0.1 s."""
        import boto3  # This takes 0.2 s, which a job with small files does not spend.
        import botocore.session

        if not self._credentials:
            return boto3.Session()
        # Like obstore, a client with its own credentials reads no profile and no shared file.
        session = botocore.session.Session(_UNCONFIGURED_SESSION_VARIABLES)
        keys = {f"aws_{name}": value for name, value in structs.asdict(self._credentials).items()}
        return boto3.Session(botocore_session=session, **keys)

    def _create_boto_client(self, endpoint: str | None) -> Any:
        from botocore.config import Config

        config = Config(
            retries={"total_max_attempts": 1, "mode": "legacy"},
            user_agent_extra=self._user_agent,
            max_pool_connections=self._connection_count,
            proxies={} if is_loopback_endpoint(endpoint) else None,
            ignore_configured_endpoint_urls=True,
            # A signed payload would add a SHA-256 of each part to its CRC-32.
            s3={
                "addressing_style": "path" if endpoint else "auto",
                "payload_signing_enabled": False,
            },
        )
        region = self._config.region
        client = self._session.client(
            "s3", region, endpoint_url=endpoint, config=config, verify=_find_certificate_file()
        )
        client.meta.events.register("after-call.s3", _mark_truncated_request)
        return client


def _find_certificate_file() -> str | None:
    """Return the system's certificates, which obstore trusts, unless `AWS_CA_BUNDLE` is set.

    boto3 cannot read `SSL_CERT_DIR`, so with only that the result is None, for its own settings.
    """
    if os.environ.get("SSL_CERT_DIR") and not os.environ.get("SSL_CERT_FILE"):
        return None
    return os.environ.get("AWS_CA_BUNDLE") or ssl.get_default_verify_paths().cafile


def _mark_truncated_request(http_response: Any, parsed: dict[str, Any], **_: Any) -> None:
    """botocore drops an error's body unless it is XML."""
    if http_response.status_code == 400 and http_response.content == b"400 Bad Request":
        parsed["IsRequestTruncated"] = True


async def raise_head_error(store: Store, location: Location, error: errors.StoreError) -> NoReturn:
    """Raise `error` of a HEAD, or for status 400 the cause that only the body of a GET states.

    That status is permanent for an expired token, and transient for a truncated request.
    """
    if not _BAD_REQUEST.search(str(error)):
        raise error
    await store.get(location, range(1))
    raise errors.StoreUnavailableError(str(error))


async def call_in_thread(location: Location, function: Callable[[], Result]) -> Result:
    """Run a blocking request for `location`, and raise the errors of a `Store`."""
    with translate_errors(location):
        return await run_in_daemon_thread(function)


@contextmanager
def translate_errors(location: Location) -> Iterator[None]:
    """Raise the errors of a request, and of reading its response, as those of a `Store`."""
    from botocore import exceptions, parsers

    context = f"s3://{location.bucket}/{location.key}"
    transport_errors = (
        exceptions.HTTPClientError,
        exceptions.ConnectionError,
        exceptions.IncompleteReadError,
        # The rest result from a response that was altered in transit.
        exceptions.FlexibleChecksumError,
        parsers.ResponseParserError,
        LookupError,
        ValueError,
    )
    try:
        yield
    except exceptions.ClientError as error:
        raise _classify_response(error.response)(f"{context}: {error}") from None
    except transport_errors as error:
        raise errors.StoreUnavailableError(f"{context}: {error}") from None
    except exceptions.BotoCoreError as error:
        raise errors.StoreError(f"{context}: {error}") from None


def _classify_response(response: dict[str, Any]) -> type[errors.StoreError]:
    status = response["ResponseMetadata"]["HTTPStatusCode"]
    code = response["Error"].get("Code")
    if code == "NoSuchBucket":
        return errors.BucketNotFoundError
    if status in _ERROR_TYPES:
        return _ERROR_TYPES[status]
    is_transient = (status >= 500 and status != 501) or status in (409, 429, *TRANSIENT_STATUSES)
    is_transient |= code in TRANSIENT_CODES or "IsRequestTruncated" in response
    return errors.StoreUnavailableError if is_transient else errors.StoreError
