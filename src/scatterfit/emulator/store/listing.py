"""ListObjectsV2."""

import asyncio
import bisect
import functools
import math
import time
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import quote, unquote

from scatterfit.emulator.http import Response
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.disk import Bucket, get_etag, sync_directory
from scatterfit.emulator.store.wire import XmlFields, build_xml_response, parse_integer

MAX_PAGE_SIZE = 1000

Entries = list[tuple[str, bool]]
"""Sorted pairs of a name and whether it is a common prefix."""

_scans: dict[tuple[Path, str, str], tuple[int, Entries]] = {}
"""The last scan that has several pages, and the monotonic time of its start."""


async def list_objects(call: Call) -> Response:
    """Return one page of keys and common prefixes, in the order of their UTF-8 bytes."""
    hidden_keys = call.get_hidden_keys()
    return await asyncio.to_thread(_build_page, call.bucket, call.request.query, hidden_keys)


def _scan_entries(bucket: Bucket, prefix: str, delimiter: str, start_time: int) -> Entries:
    """Return a scan that began after the listing did, so that not every page needs its own."""
    scan_key = (bucket.path, prefix, delimiter)
    scan_time, entries = _scans.get(scan_key, (-1, []))
    if scan_time >= start_time:
        return entries
    scan_time = time.monotonic_ns()
    names = set()
    for key in bucket.iterate_keys(prefix):
        index = key.find(delimiter, len(prefix)) if delimiter else -1
        names.add((key if index < 0 else key[: index + len(delimiter)], index >= 0))
    entries = sorted(names)
    if len(entries) > MAX_PAGE_SIZE:
        _scans.clear()
        _scans[scan_key] = (scan_time, entries)
    return entries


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
    token, _, time_text = query.get("continuation-token", "").partition("/")
    start_time = int(time_text) if time_text.isdecimal() else time.monotonic_ns()
    entries = _scan_entries(bucket, query.get("prefix", ""), query.get("delimiter", ""), start_time)
    first = bisect.bisect_right(entries, (max(query.get("start-after", ""), unquote(token)), True))
    page = entries[first : first + min(max_keys, MAX_PAGE_SIZE)]
    items: list[tuple[str, XmlFields]] = []
    for name, is_common_prefix in page:
        if is_common_prefix:
            items.append(("CommonPrefixes", [("Prefix", encode(name))]))
        elif description := _describe_object(bucket, name, hidden_keys):
            items.append(("Contents", [("Key", encode(name)), *description]))
    # The page may name an object whose writer has not synced the directory yet.
    sync_directory(bucket.path)
    is_truncated = 0 < len(page) < len(entries) - first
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
        fields.append(("NextContinuationToken", f"{quote(page[-1][0], '')}/{start_time}"))
    items.sort(key=lambda item: item[0] == "CommonPrefixes")
    return build_xml_response("ListBucketResult", [*fields, *items])
