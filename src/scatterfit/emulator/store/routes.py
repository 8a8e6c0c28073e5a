"""The table of supported S3 operations, and the small ones."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from scatterfit.emulator.http import Request, Response
from scatterfit.emulator.store import multipart
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.counters import Counter
from scatterfit.emulator.store.disk import create_directory
from scatterfit.emulator.store.download import get_object
from scatterfit.emulator.store.listing import list_objects
from scatterfit.emulator.store.upload import put_object, receive_xml
from scatterfit.emulator.store.wire import S3Error, build_xml_response

MAX_DELETED_KEYS = 1000
_CHECKSUM_HEADER = re.compile("content-md5|x-amz-checksum-|x-amz-trailer")


class Operation(NamedTuple):
    serve: Callable[[Call], Awaitable[Response]]
    counter: Counter


async def create_bucket(call: Call) -> Response:
    await asyncio.to_thread(create_directory, call.bucket.path)
    return Response(headers={"Location": f"/{call.bucket.name}"})


async def head_bucket(call: Call) -> Response:
    return Response()


async def delete_object(call: Call) -> Response:
    await call.delete_objects([call.key])
    return Response(204)


async def delete_objects(call: Call) -> Response:
    if not any(map(_CHECKSUM_HEADER.match, call.request.headers)):
        raise S3Error(400, "InvalidRequest", "DeleteObjects requires Content-MD5 or a checksum")
    document = await receive_xml(call, call.request.headers)
    if len(document.findall("{*}Object/*")) > len(document.findall("{*}Object/{*}Key")):
        raise S3Error(501, "NotImplemented", "the emulator deletes by Key only, with no condition")
    keys = [item.findtext("{*}Key", "") for item in document.iterfind("{*}Object")]
    if not 0 < len(keys) <= MAX_DELETED_KEYS:
        message = f"the request has {len(keys)} keys, expected 1 to {MAX_DELETED_KEYS}"
        raise S3Error(400, "MalformedXML", message)
    await call.delete_objects(keys)
    reported_keys = [] if document.findtext("{*}Quiet") == "true" else keys
    return build_xml_response("DeleteResult", [("Deleted", [("Key", k)]) for k in reported_keys])


async def count_tokens(operation: Operation, request: Request) -> int:
    """Return the share of the rate limit. S3 counts each key of DeleteObjects as a write."""
    if operation.serve is not delete_objects:
        return 1
    return min(max(1, (await request.read_body()).count(b"<Key>")), MAX_DELETED_KEYS)


_OPERATIONS = {
    # (method, whether the path has a key, subresources in the query)
    ("GET", True, ""): Operation(get_object, Counter.GET),
    ("HEAD", True, ""): Operation(get_object, Counter.GET),
    ("PUT", True, ""): Operation(put_object, Counter.PUT),
    ("DELETE", True, ""): Operation(delete_object, Counter.DELETE),
    ("POST", True, "uploads"): Operation(multipart.create_upload, Counter.PUT),
    ("PUT", True, "partNumber&uploadId"): Operation(multipart.upload_part, Counter.PUT),
    ("POST", True, "uploadId"): Operation(multipart.complete_upload, Counter.PUT),
    ("DELETE", True, "uploadId"): Operation(multipart.abort_upload, Counter.DELETE),
    ("GET", False, "uploads"): Operation(multipart.list_uploads, Counter.LIST),
    ("GET", False, "list-type"): Operation(list_objects, Counter.LIST),
    ("POST", False, "delete"): Operation(delete_objects, Counter.DELETE),
    ("PUT", False, ""): Operation(create_bucket, Counter.PUT),
    ("HEAD", False, ""): Operation(head_bucket, Counter.GET),
}
_PLAIN_PARAMETERS = {
    *("prefix", "delimiter", "start-after", "continuation-token"),
    *("max-keys", "encoding-type", "fetch-owner", "x-id"),
}
_UNSUPPORTED_HEADERS = {
    *("x-amz-copy-source", "x-amz-write-offset-bytes"),
    *("if-modified-since", "if-unmodified-since"),
}


def find_operation(request: Request, has_key: bool) -> Operation:
    """Return the operation of `request`. What is not implemented gets a 501, never ignored."""
    subresources = "&".join(sorted(request.query.keys() - _PLAIN_PARAMETERS))
    operation = _OPERATIONS.get((request.method, has_key, subresources))
    if operation is None:
        name = f"{request.method} {request.raw_path}?{subresources}"
        raise S3Error(501, "NotImplemented", f"the emulator does not implement {name}")
    unsupported = request.headers.keys() & _UNSUPPORTED_HEADERS
    if operation.counter is not Counter.GET:
        unsupported |= request.headers.keys() & {"if-match"}
        if request.headers.get("if-none-match", "*") != "*":
            unsupported.add("if-none-match")
    if unsupported:
        message = f"the emulator does not implement {min(unsupported)} on {request.method}"
        raise S3Error(501, "NotImplemented", message)
    return operation
