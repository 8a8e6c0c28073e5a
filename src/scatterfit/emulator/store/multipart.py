"""Multipart uploads. Each is a directory with one file per part, and survives a restart."""

import asyncio
import contextlib
import functools
import hashlib
import json
import os
import re
import secrets
import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import quote

from scatterfit.emulator.http import Request, Response
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.disk import StagedFile, create_directory, read_etag
from scatterfit.emulator.store.upload import publish_object, receive_body, receive_xml, stage_file
from scatterfit.emulator.store.wire import S3Error, XmlFields, build_xml_response, parse_integer

MIN_PART_BYTES = 5 * 2**20
PART_NUMBERS = range(1, 10_001)
KEEP_ALIVE_SECONDS = 1.0
_IDENTITY_FILE_NAME = "identity.json"
_FORBIDDEN_IN_XML = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")


def _get_upload_path(call: Call, upload_id: str) -> Path:
    identity = repr((call.bucket.name, call.key, upload_id)).encode()
    return call.bucket.directory / "uploads" / hashlib.sha256(identity).hexdigest()


def _find_upload(call: Call) -> Path:
    path = _get_upload_path(call, call.request.query["uploadId"])
    if not path.is_dir():
        raise _build_missing_upload_error()
    return path


def _build_missing_upload_error() -> S3Error:
    return S3Error(404, "NoSuchUpload", "uploadId is unknown, completed or aborted")


def _describe_object(call: Call) -> list[tuple[str, str]]:
    """The client knows the key, so a substitute is better than a document that it cannot parse."""
    return [("Bucket", call.bucket.name), ("Key", _FORBIDDEN_IN_XML.sub("\ufffd", call.key))]


async def create_upload(call: Call) -> Response:
    upload_id = secrets.token_hex(16)
    path = _get_upload_path(call, upload_id)
    await asyncio.to_thread(create_directory, path)
    identity = [call.bucket.name, call.key, upload_id, datetime.now(UTC).isoformat()]
    with stage_file(call) as staged:
        staged.append([json.dumps(identity).encode()])
        await asyncio.to_thread(staged.sync)
        await asyncio.to_thread(staged.publish, path / _IDENTITY_FILE_NAME, is_exclusive=False)
    fields = [*_describe_object(call), ("UploadId", upload_id)]
    return build_xml_response("InitiateMultipartUploadResult", fields)


async def upload_part(call: Call) -> Response:
    number = parse_integer("partNumber", call.request.query["partNumber"], PART_NUMBERS)
    destination = _find_upload(call) / str(number)
    with stage_file(call) as staged:
        synced = await receive_body(call, staged)
        try:
            await asyncio.to_thread(staged.publish, destination, is_exclusive=False)
        except FileNotFoundError:
            raise _build_missing_upload_error() from None
    return Response(headers={"ETag": synced.etag})


async def complete_upload(call: Call) -> Response:
    upload_path, parts = _find_upload(call), await _receive_parts(call)
    with _keep_connection_alive(call.request), stage_file(call) as staged:
        for number, etag in parts:
            min_bytes = 0 if number == parts[-1][0] else MIN_PART_BYTES
            await asyncio.to_thread(
                _append_part, staged, upload_path / str(number), etag, min_bytes
            )
        synced = await asyncio.to_thread(staged.sync)
        size = str(synced.size)
        if call.request.headers.get("x-amz-mp-object-size", size) != size:
            raise S3Error(400, "InvalidRequest", f"x-amz-mp-object-size is not {size}")
        await publish_object(call, staged, synced.size)
    await asyncio.to_thread(shutil.rmtree, upload_path, ignore_errors=True)
    fields = [*_describe_object(call), ("ETag", synced.etag)]
    return build_xml_response("CompleteMultipartUploadResult", fields)


@contextlib.contextmanager
def _keep_connection_alive(request: Request) -> Iterator[None]:
    """Prevent the client's read timeout, as S3 does, since a copy takes time for each byte."""

    async def send_interim_responses() -> None:
        while True:
            await asyncio.sleep(KEEP_ALIVE_SECONDS)
            request.send_continue()

    task = asyncio.create_task(send_interim_responses())
    try:
        yield
    finally:
        task.cancel()


async def _receive_parts(call: Call) -> list[tuple[int, str]]:
    """Return each part's number and ETag. A checksum header describes the object, not the XML."""
    headers = call.request.headers
    headers = {name: headers[name] for name in headers if not name.startswith("x-amz-checksum-")}
    elements = (await receive_xml(call, headers)).findall("{*}Part")
    if not elements:
        raise S3Error(400, "MalformedXML", "the request names no part")
    numbers = [
        parse_integer("PartNumber", part.findtext("{*}PartNumber", ""), PART_NUMBERS)
        for part in elements
    ]
    if numbers != sorted(set(numbers)):
        raise S3Error(400, "InvalidPartOrder", "part numbers must be ascending")
    return list(zip(numbers, (part.findtext("{*}ETag", "") for part in elements), strict=True))


def _append_part(staged: StagedFile, path: Path, etag: str, min_bytes: int) -> None:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        status = os.fstat(file.fileno())
        if read_etag(file.fileno(), status).strip('"') == etag.strip('"'):
            if status.st_size < min_bytes:
                raise S3Error(400, "EntityTooSmall", f"part {path.name} is under {min_bytes} bytes")
            staged.append(iter(functools.partial(file.read, 2**20), b""))
            return
    raise S3Error(400, "InvalidPart", f"there is no part {path.name} with ETag {etag}")


async def abort_upload(call: Call) -> Response:
    await asyncio.to_thread(shutil.rmtree, _find_upload(call), ignore_errors=True)
    return Response(204)


async def list_uploads(call: Call) -> Response:
    """Return all incomplete uploads under the prefix in one page."""
    prefix = call.request.query.get("prefix", "")
    identities = await asyncio.to_thread(_read_identities, call.bucket.directory / "uploads")
    is_url_encoded = call.request.query.get("encoding-type") == "url"
    encode = functools.partial(quote, safe="/") if is_url_encoded else str
    uploads: XmlFields = [
        ("Upload", [("Key", encode(key)), ("UploadId", upload_id), ("Initiated", start_time)])
        for bucket_name, key, upload_id, start_time in identities
        if bucket_name == call.bucket.name and key.startswith(prefix)
    ]
    fields = [("Bucket", call.bucket.name), ("IsTruncated", "false"), *uploads]
    if is_url_encoded:
        fields.append(("EncodingType", "url"))
    return build_xml_response("ListMultipartUploadsResult", fields)


def _read_identities(directory: Path) -> list[list[str]]:
    identities = []
    for path in directory.glob(f"*/{_IDENTITY_FILE_NAME}"):
        with contextlib.suppress(FileNotFoundError):  # The upload has ended meanwhile.
            identities.append(json.loads(path.read_bytes()))
    return sorted(identities)
