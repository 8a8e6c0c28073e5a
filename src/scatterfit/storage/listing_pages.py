"""Parses the responses of ListObjectsV2, which can have status 200 and yet be no listing."""

from contextlib import suppress
from datetime import datetime
from http.client import responses
from typing import NamedTuple
from urllib.parse import unquote_plus
from xml.etree import ElementTree

from scatterfit import errors
from scatterfit.storage.boto_requests import TRANSIENT_CODES, TRANSIENT_STATUSES
from scatterfit.storage.interface import Location, ObjectInfo

MAX_QUOTED_BYTES = 200


class Page(NamedTuple):
    objects: list[ObjectInfo]
    subdirectories: list[str]
    next_token: str | None
    """None only if the response states that the listing ends."""


def parse_response(prefix: Location, status: int, body: bytes) -> Page:
    """Return a page of the listing of `prefix`, or raise the errors of a `Store`."""
    summary = f"s3://{prefix.bucket}/{prefix.key}: status code: {status} "
    summary += responses.get(status, "")
    if 200 <= status < 300:
        try:
            return _parse_page(ElementTree.fromstring(body), prefix.key)
        except (ElementTree.ParseError, LookupError, ValueError) as error:
            message = f"{summary}, but the response is not a valid listing: {error!r}"
            raise errors.StoreUnavailableError(message) from None
    code, message = _parse_error(body)
    raise _classify_error(status, code)(": ".join(filter(None, (summary, code, message))))


def _parse_page(root: ElementTree.Element, prefix: str) -> Page:
    fields = _get_fields(root)
    if _get_name(root) != "ListBucketResult":
        raise ValueError(f"its root element is <{_get_name(root)}>")
    next_token = fields.get("NextContinuationToken") or None
    if next_token is None and fields["IsTruncated"] != "false":
        raise ValueError("it is truncated, and has no NextContinuationToken")
    is_encoded = fields.get("EncodingType") == "url"

    def decode_key(text: str) -> str:
        key = unquote_plus(text) if is_encoded else text
        if not key.startswith(prefix):
            raise ValueError(f"key {key!r} lacks the prefix")
        return key

    page = Page([], [], next_token)
    for element in root:
        item = _get_fields(element)
        if _get_name(element) == "CommonPrefixes":
            page.subdirectories.append(decode_key(item["Prefix"]))
        elif _get_name(element) == "Contents":
            time = datetime.fromisoformat(item["LastModified"]).timestamp()
            key = decode_key(item["Key"])
            page.objects.append(ObjectInfo(key, int(item["Size"]), item.get("ETag", ""), time))
    return page


def _parse_error(body: bytes) -> tuple[str, str]:
    """Return the code and the message. The other elements can repeat the session token."""
    with suppress(ElementTree.ParseError, LookupError, ValueError):
        fields = _get_fields(ElementTree.fromstring(body))
        return fields.get("Code", ""), fields.get("Message", "")
    return body[:MAX_QUOTED_BYTES].partition(b"<")[0].decode(errors="replace").strip(), ""


def _classify_error(status: int, code: str) -> type[errors.StoreError]:
    if code == "NoSuchBucket":
        return errors.BucketNotFoundError
    if status in (429, 503):
        return errors.StoreThrottledError
    is_transient = (status >= 500 and status != 501) or status in TRANSIENT_STATUSES
    # MinIO's HTTP server sends that text for a request that ends too early.
    is_transient |= code in (*TRANSIENT_CODES, "400 Bad Request")
    return errors.StoreUnavailableError if is_transient else errors.StoreError


def _get_name(element: ElementTree.Element) -> str:
    return element.tag.rpartition("}")[2]


def _get_fields(element: ElementTree.Element) -> dict[str, str]:
    return {_get_name(child): child.text or "" for child in element}
