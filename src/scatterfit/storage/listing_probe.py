"""Reads the first page of a listing if boto3 cannot. Like obstore, it trusts the system's
certificates and ignores the AWS configuration files."""

import http.client
import urllib.parse
import urllib.request
from xml.etree import ElementTree

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials as BotoCredentials

from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.errors import StoreUnavailableError
from scatterfit.storage.credentials import create_credential_provider
from scatterfit.storage.interface import Location

TIMEOUT_SECONDS = 60


def probe_empty_listing(
    config: StoreConfig, credentials: Credentials | None, prefix: Location
) -> bool:
    """Return whether the first page of `prefix` is a well-formed listing without objects."""
    endpoint = config.get_endpoint(prefix.bucket)
    domain = "amazonaws.com.cn" if config.region.startswith("cn-") else "amazonaws.com"
    url = f"{(endpoint or f'https://s3.{config.region}.{domain}').rstrip('/')}/{prefix.bucket}"
    query = urllib.parse.urlencode(
        {"list-type": 2, "prefix": prefix.key}, quote_via=urllib.parse.quote
    )
    request = AWSRequest("GET", f"{url}?{query}")
    keys = create_credential_provider(credentials)()
    signing_keys = BotoCredentials(keys["access_key_id"], keys["secret_access_key"], keys["token"])
    S3SigV4Auth(signing_keys, "s3", config.region).add_auth(request)
    proxies = {} if is_loopback_endpoint(endpoint) else urllib.request.getproxies()
    if "all" in proxies:
        proxies = dict.fromkeys(("http", "https"), proxies["all"]) | proxies
    opener = urllib.request.build_opener(urllib.request.ProxyHandler(proxies))
    opener.addheaders = list(request.headers.items())
    try:
        with opener.open(f"{url}?{query}", timeout=TIMEOUT_SECONDS) as response:
            page = ElementTree.parse(response)
    except (OSError, http.client.HTTPException, ElementTree.ParseError) as error:
        raise StoreUnavailableError(
            f"s3://{prefix.bucket}/{prefix.key}: the empty listing cannot be confirmed: {error}"
        ) from None
    names = (key.text or "" for key in page.iterfind("{*}Contents/{*}Key"))
    return page.find("{*}IsTruncated") is not None and all(name.endswith("/") for name in names)
