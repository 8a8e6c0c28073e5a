"""Listings that are complete or fail.

obstore takes any XML for a last page, and boto3's client is too slow to create in each worker and
to parse many keys, so this uses only botocore's signer and HTTP session.
"""

import os
from bisect import bisect_left
from collections.abc import Sequence
from contextlib import suppress
from ipaddress import ip_address, ip_network
from itertools import chain
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode, urlsplit
from urllib.request import getproxies

import botocore.auth
import botocore.awsrequest
import botocore.credentials
import botocore.httpsession
import botocore.utils

from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage.boto_requests import call_in_thread
from scatterfit.storage.credentials import create_credential_provider, read_environment_credentials
from scatterfit.storage.interface import Location, ObjectInfo
from scatterfit.storage.listing_pages import Page, parse_response

PAGE_KEY_COUNT = 1000
MAX_SUBDIRECTORY_COUNT = 400
"""Each takes a billed request, however few keys it has."""
LISTING_CONCURRENCY = 16
MAX_IDLE_CONNECTION_COUNT = 64
CONNECT_TIMEOUT_SECONDS = 5
READ_TIMEOUT_SECONDS = 180
"""A cancelled request keeps its thread until then. Deadlines belong to the caller."""
SYSTEM_CERTIFICATE_FILES = (
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "/etc/ssl/ca-bundle.pem",
)


class Lister:
    """Makes one attempt per call, and raises the errors of a `Store`."""

    def __init__(
        self, config: StoreConfig, credentials: Credentials | None, user_agent: str | None
    ) -> None:
        self._config = config
        self._credentials = credentials or read_environment_credentials()
        self._headers = {"User-Agent": user_agent} if user_agent else {}
        self._sessions: dict[str, Any] = {}

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        """Implement `Store.list_objects`."""
        objects = sorted(await self._list_tree(prefix, LISTING_CONCURRENCY))
        return [info for info in objects if not _is_directory_marker(info, objects)]

    async def _list_tree(self, prefix: Location, concurrency: int) -> list[ObjectInfo]:
        """List the subdirectories of a large directory concurrently, since pages are sequential."""
        first = await self._fetch_page(prefix, {})
        is_large = first.next_token is not None and len(first.objects) >= PAGE_KEY_COUNT
        names = (info.key.removeprefix(prefix.key) for info in first.objects)
        if concurrency > 1 and is_large and any("/" in name for name in names):
            query = {"delimiter": "/"}
            level = await self._fetch_rest(prefix, query, await self._fetch_page(prefix, query))
            if 0 < len(children := level.subdirectories) <= MAX_SUBDIRECTORY_COUNT:
                share = concurrency // len(children)
                trees = await map_concurrently(
                    lambda key: self._list_tree(Location(prefix.bucket, key), share), children
                )
                return [*level.objects, *chain.from_iterable(trees)]
        return (await self._fetch_rest(prefix, {}, first)).objects

    async def _fetch_rest(self, prefix: Location, query: dict[str, str], first: Page) -> Page:
        """Return `first` and all later pages as one."""
        pages = [first]
        tokens = set()
        while token := pages[-1].next_token:
            if token in tokens:
                raise StoreUnavailableError(
                    f"s3://{prefix.bucket}/{prefix.key}: the listing repeats the token {token!r}"
                )
            tokens.add(token)
            pages.append(await self._fetch_page(prefix, query | {"continuation-token": token}))
        subdirectories = sorted({key for page in pages for key in page.subdirectories})
        return Page([info for page in pages for info in page.objects], subdirectories, None)

    async def _fetch_page(self, prefix: Location, query: dict[str, str]) -> Page:
        url = _get_bucket_url(self._config, prefix.bucket)
        parameters = {"list-type": 2, "encoding-type": "url", "max-keys": PAGE_KEY_COUNT}
        parameters |= {"prefix": prefix.key, **query}
        query_text = urlencode(parameters, errors="surrogateescape", quote_via=quote)
        get_credentials = create_credential_provider(self._credentials)

        def send_request() -> Page:
            request = botocore.awsrequest.AWSRequest("GET", f"{url}?{query_text}", self._headers)
            keys = get_credentials()
            credentials = botocore.credentials.Credentials(
                keys["access_key_id"], keys["secret_access_key"], keys["token"]
            )
            botocore.auth.S3SigV4Auth(credentials, "s3", self._config.region).add_auth(request)
            response = self._get_session(url).send(request.prepare())
            return parse_response(prefix, response.status_code, response.content)

        return await call_in_thread(prefix, send_request)

    def _get_session(self, url: str) -> Any:
        host = urlsplit(url).netloc
        return self._sessions.get(host) or self._sessions.setdefault(host, _create_session(url))


def _get_bucket_url(config: StoreConfig, bucket: str) -> str:
    name = quote(bucket, safe="")
    if endpoint := config.get_endpoint(bucket):
        return f"{endpoint.rstrip('/')}/{name}"
    host = f"s3.{config.region}.amazonaws.com"
    # A name with a dot does not match the wildcard certificate of virtual-hosted URLs.
    return f"https://{host}/{name}" if "." in name else f"https://{name}.{host}/"


def _create_session(url: str) -> Any:
    """Use the certificates and the proxy that obstore uses, rather than botocore's defaults."""
    paths = (os.environ.get("SSL_CERT_FILE", ""), *SYSTEM_CERTIFICATE_FILES)
    return botocore.httpsession.URLLib3Session(
        verify=next((path for path in paths if Path(path).is_file()), True),
        proxies=_find_proxies(url),
        timeout=(CONNECT_TIMEOUT_SECONDS, READ_TIMEOUT_SECONDS),
        max_pool_connections=MAX_IDLE_CONNECTION_COUNT,
    )


def _find_proxies(url: str) -> dict[str, str]:
    """botocore knows neither `ALL_PROXY` nor networks in `NO_PROXY`."""
    parts = urlsplit(url)
    for network in getproxies().get("no", "").split(","):
        with suppress(ValueError):
            if ip_address(parts.hostname or "") in ip_network(network.strip(), strict=False):
                return {}
    proxies = botocore.utils.get_environ_proxies(url)
    proxy = proxies.get(parts.scheme) or proxies.get("all")
    return {parts.scheme: proxy} if proxy and not is_loopback_endpoint(url) else {}


def _is_directory_marker(info: ObjectInfo, sorted_objects: Sequence[ObjectInfo]) -> bool:
    """Return whether the key ends in a slash, or the object is empty and also a directory."""
    if info.size or info.key.endswith("/"):
        return info.key.endswith("/")
    index = bisect_left(sorted_objects, f"{info.key}/", key=lambda other: other.key)
    return index < len(sorted_objects) and sorted_objects[index].key.startswith(f"{info.key}/")
