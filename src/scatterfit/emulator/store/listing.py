"""ListObjectsV2."""

import asyncio
import bisect
import functools
import math
import os
import threading
import time
from collections.abc import Iterator
from itertools import islice
from operator import itemgetter
from pathlib import Path
from urllib.parse import quote, unquote

from scatterfit.emulator.http import Response
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.disk import Bucket, read_etag, sync_directory
from scatterfit.emulator.store.wire import XmlFields, build_xml_response, parse_integer

MAX_PAGE_SIZE = 1000
MIN_IDLE_SECONDS = 1.0
"""A directory's timestamp is coarse, so a change within this time of the last might not show."""

_indexes: dict[Path, tuple[int, list[str]]] = {}
"""The modification time and the sorted keys of each bucket that was idle when it was listed."""
_page_lock = threading.Lock()
"""A page takes a thousand system calls, after each of which threads would contend for the GIL."""


async def list_objects(call: Call) -> Response:
    """Return one page of keys and common prefixes, in the order of their UTF-8 bytes."""
    hidden_keys = call.get_hidden_keys()
    return await asyncio.to_thread(_build_page, call.bucket, call.request.query, hidden_keys)


def _list_keys(bucket: Bucket, prefix: str) -> list[str]:
    """Return sorted keys, which include those that start with `prefix`."""
    now = time.time()
    status = bucket.path.stat()
    if now - status.st_mtime < MIN_IDLE_SECONDS:
        return sorted(bucket.iterate_keys(prefix))
    if _indexes.get(bucket.path, (None,))[0] != status.st_mtime_ns:
        _indexes[bucket.path] = (status.st_mtime_ns, sorted(bucket.iterate_keys("")))
    return _indexes[bucket.path][1]


def _iterate_entries(
    keys: list[str], prefix: str, delimiter: str, start_after: str
) -> Iterator[tuple[str, bool]]:
    """Yield each name, and whether it is a common prefix."""
    index = bisect.bisect_left(keys, max(prefix, start_after))
    while index < len(keys) and (key := keys[index]).startswith(prefix):
        end = key.find(delimiter, len(prefix)) if delimiter else -1
        name = key if end < 0 else key[: end + len(delimiter)]
        if name > start_after:
            yield name, end >= 0
        cut_key = itemgetter(slice(len(name)))
        index = index + 1 if end < 0 else bisect.bisect_right(keys, name, index, key=cut_key)


def _describe_object(bucket: Bucket, key: str, hidden_keys: dict[str, float]) -> XmlFields | None:
    path = f"{bucket.path}/{bucket.get_file_name(key)}"
    try:
        status = os.stat(path)  # noqa: PTH116 (faster)
    except FileNotFoundError:
        return None
    if status.st_mtime >= hidden_keys.get(key, math.inf):
        return None
    modified = time.gmtime(status.st_mtime)  # S3 keeps whole seconds.
    return [
        ("LastModified", time.strftime("%Y-%m-%dT%H:%M:%S.000Z", modified)),
        ("ETag", read_etag(path, status)),
        ("Size", status.st_size),
        ("StorageClass", "STANDARD"),
    ]


def _build_page(bucket: Bucket, query: dict[str, str], hidden_keys: dict[str, float]) -> Response:
    max_keys = parse_integer("max-keys", query.get("max-keys", "1000"), range(2**31))
    is_url_encoded = query.get("encoding-type") == "url"
    encode = functools.partial(quote, safe="/") if is_url_encoded else str
    prefix = query.get("prefix", "")
    start_after = max(query.get("start-after", ""), unquote(query.get("continuation-token", "")))
    items: list[tuple[str, XmlFields]] = []
    with _page_lock:
        keys = _list_keys(bucket, prefix)
        entries = _iterate_entries(keys, prefix, query.get("delimiter", ""), start_after)
        page = list(islice(entries, min(max_keys, MAX_PAGE_SIZE)))
        for name, is_common_prefix in page:
            if is_common_prefix:
                items.append(("CommonPrefixes", [("Prefix", encode(name))]))
            elif description := _describe_object(bucket, name, hidden_keys):
                items.append(("Contents", [("Key", encode(name)), *description]))
    # The page may name an object whose writer has not synced the directory yet.
    sync_directory(bucket.path)
    is_truncated = bool(page and next(entries, None))
    fields: list[tuple[str, str | int]] = [
        ("Name", bucket.name),
        ("Prefix", encode(prefix)),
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
