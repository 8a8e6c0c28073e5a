"""ListObjectsV2."""

import asyncio
import functools
import math
from datetime import UTC, datetime
from urllib.parse import quote, unquote

from scatterfit.emulator.http import Response
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.disk import Bucket, get_etag, sync_directory
from scatterfit.emulator.store.wire import XmlFields, build_xml_response, parse_integer

MAX_PAGE_SIZE = 1000


async def list_objects(call: Call) -> Response:
    """Return one page of keys and common prefixes, in the order of their UTF-8 bytes."""
    hidden_keys = call.get_hidden_keys()
    return await asyncio.to_thread(_build_page, call.bucket, call.request.query, hidden_keys)


def _select_entries(bucket: Bucket, query: dict[str, str]) -> list[tuple[str, bool]]:
    """Return the sorted (name, is a common prefix) pairs that follow the previous page."""
    prefix = query.get("prefix", "")
    delimiter = query.get("delimiter", "")
    start_after = query.get("start-after", "")
    previous_name = unquote(query.get("continuation-token", ""))
    entries = set()
    for key in bucket.iterate_keys(prefix):
        index = key.find(delimiter, len(prefix)) if delimiter else -1
        name = key if index < 0 else key[: index + len(delimiter)]
        if name > max(start_after, previous_name):
            entries.add((name, index >= 0))
    return sorted(entries)


def _describe_object(bucket: Bucket, key: str, hidden_keys: dict[str, float]) -> XmlFields | None:
    try:
        status = (bucket.path / bucket.get_file_name(key)).stat()
    except FileNotFoundError:
        return None
    if status.st_mtime >= hidden_keys.get(key, math.inf):
        return None
    modified = datetime.fromtimestamp(int(status.st_mtime), UTC)  # S3 keeps whole seconds.
    return [
        ("LastModified", modified.strftime("%Y-%m-%dT%H:%M:%S.000Z")),
        ("ETag", get_etag(status)),
        ("Size", status.st_size),
        ("StorageClass", "STANDARD"),
    ]


def _build_page(bucket: Bucket, query: dict[str, str], hidden_keys: dict[str, float]) -> Response:
    max_keys = parse_integer("max-keys", query.get("max-keys", "1000"), range(2**31))
    is_url_encoded = query.get("encoding-type") == "url"
    encode = functools.partial(quote, safe="/") if is_url_encoded else str
    entries = _select_entries(bucket, query)
    page = entries[: min(max_keys, MAX_PAGE_SIZE)]
    items: list[tuple[str, XmlFields]] = []
    for name, is_common_prefix in page:
        if is_common_prefix:
            items.append(("CommonPrefixes", [("Prefix", encode(name))]))
        elif description := _describe_object(bucket, name, hidden_keys):
            items.append(("Contents", [("Key", encode(name)), *description]))
    # The page may name an object whose writer has not synced the directory yet.
    sync_directory(bucket.path)
    is_truncated = 0 < len(page) < len(entries)
    fields: list[tuple[str, str | int]] = [
        ("Name", bucket.name),
        ("Prefix", encode(query.get("prefix", ""))),
        ("KeyCount", len(items)),
        ("MaxKeys", max_keys),
        ("IsTruncated", str(is_truncated).lower()),
    ]
    if query.get("delimiter"):
        fields.append(("Delimiter", encode(query["delimiter"])))
    if query.get("start-after"):
        fields.append(("StartAfter", encode(query["start-after"])))
    if "continuation-token" in query:
        fields.append(("ContinuationToken", query["continuation-token"]))
    if is_url_encoded:
        fields.append(("EncodingType", "url"))
    if is_truncated:
        fields.append(("NextContinuationToken", quote(page[-1][0], "")))
    items.sort(key=lambda item: item[0] == "CommonPrefixes")
    return build_xml_response("ListBucketResult", [*fields, *items])
