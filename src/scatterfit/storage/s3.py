"""The S3 client. Every worker imports this at cold start, so it must not import boto3."""

import contextlib
import os
import re
from bisect import bisect_left
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from datetime import timedelta
from functools import cache
from itertools import chain
from typing import TYPE_CHECKING

import obstore
import obstore.store
from obstore import exceptions

from scatterfit import errors
from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.storage.bodies import BODY_POOL
from scatterfit.storage.boto_requests import (
    TRANSIENT_CODES,
    TRANSIENT_STATUSES,
    BotoRequests,
    raise_head_error,
)
from scatterfit.storage.credentials import create_credential_provider, read_environment_credentials
from scatterfit.storage.hedging import IS_RETRY, ON_TRANSFER_PROGRESS, RETRY_CHUNK_BYTES
from scatterfit.storage.interface import (
    CONFIRMS_LISTING_END,
    INTACT_BODY_ATTRIBUTE,
    Body,
    Location,
    ObjectInfo,
    RangeOutsideObjectError,
    get_directory_names,
    list_body_parts,
)
from scatterfit.storage.send_queues import report_upload_progress

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta
    from obstore.store import ClientConfig, S3Config

MAX_JOINED_BYTES = 8 * 2**20
"""obstore sends a list of buffers without a copy, but takes the GIL to release each one."""
MIN_CHUNK_BYTES = 2**16
MAX_CHUNK_COUNT = 32
REQUEST_TIMEOUT = timedelta(minutes=15)
"""A last resort: deadlines and hedging belong to the caller."""
MAX_IDLE_CONNECTION_COUNT = 512
"""Over all buckets. A function has 1,024 file descriptors."""
PAGE_KEY_COUNT = 1000
MAX_SUBDIRECTORY_COUNT = 400
"""Each takes a billed request, however few keys it has."""
LISTING_CONCURRENCY = 16
_PERMANENT_FAILURE = re.compile(r"redirect without LOCATION|\(code: AccessDenied\)|code: 501 ")
"""A bucket in another region, a key that DeleteObjects refused, and an unsupported header."""
_FAILED_UPLOAD = re.compile(r"Error performing DELETE |<Code>(MalformedXML|InvalidPart)</Code>")
"""A new upload can succeed. The error of a refused abort hides that of the failed request, and
the codes follow from a completion that was altered in transit."""
_TRUNCATED_HEADERS = re.compile(r"code: 400 Bad Request: 400 Bad Request$", re.MULTILINE)
"""MinIO's HTTP server sends this body, without an S3 code, for a request that ends too early."""
_ECHOED_CREDENTIALS = re.compile(
    r"<(AWSAccessKeyId|CanonicalRequest|StringToSign|SignatureProvided|Token-0).*", re.DOTALL
)
"""S3 repeats the session token in the bodies of SignatureDoesNotMatch and ExpiredToken."""
_RESPONSE_NOISE = re.compile(r"Generic S3 error: |Server returned non-2xx |<\?xml.*?\?>\s*")
_STATUS = re.compile(r"status code: (\d{3}) ")
_UNADDRESSABLE_KEY = re.compile(r"(^|/)\.{0,2}(/|\Z)|[\x00-\x1f\x7f]")
_INVALID_PATH_ERROR = "Encountered object with invalid path"
"""obstore fails a whole listing for one key that it cannot address."""
_ERROR_TYPES: dict[type[Exception], type[errors.StoreError]] = {
    exceptions.AlreadyExistsError: errors.ObjectExistsError,
    exceptions.PreconditionError: errors.ObjectChangedError,
    FileNotFoundError: errors.ObjectNotFoundError,
}


def _classify_error(error: Exception) -> type[errors.StoreError]:
    if "<Code>NoSuchBucket</Code>" in str(error):
        return errors.BucketNotFoundError
    if not isinstance(error, exceptions.GenericError):
        return _ERROR_TYPES.get(type(error), errors.StoreError)
    if _PERMANENT_FAILURE.search(str(error)):
        return errors.StoreError
    # obstore exposes the status of other responses only in the message.
    match = _STATUS.search(str(error))
    status = int(match[1]) if match else None
    if status in (429, 503):
        return errors.StoreThrottledError
    is_transient = any(f"<Code>{code}</Code>" in str(error) for code in TRANSIENT_CODES)
    is_transient |= _TRUNCATED_HEADERS.search(str(error)) is not None
    if status is None or status >= 500 or status in TRANSIENT_STATUSES or is_transient:
        return errors.StoreUnavailableError
    return RangeOutsideObjectError if status == 416 else errors.StoreError


@contextlib.contextmanager
def _translate_errors(location: Location) -> Iterator[None]:
    try:
        yield
    except (exceptions.BaseError, OSError, ValueError) as error:
        summary = _ECHOED_CREDENTIALS.sub("", str(error).partition("\n\nDebug source:")[0])
        summary = _RESPONSE_NOISE.sub("", summary)
        raise _classify_error(error)(f"s3://{location.bucket}/{location.key}: {summary}") from None


@contextlib.contextmanager
def _translate_conflict() -> Iterator[None]:
    """An unconditional write gets 409 OperationAborted from a concurrent write, and can retry."""
    try:
        yield
    except errors.ObjectExistsError as error:
        raise errors.StoreUnavailableError(str(error)) from None


@cache
def _get_first_process_id() -> int:
    return os.getpid()


def is_forked_after_use() -> bool:
    """obstore starts its threads once, and a fork inherits that state without the threads."""
    return _get_first_process_id() != os.getpid()


def _check_process() -> None:
    if is_forked_after_use():
        raise errors.ScatterfitError(
            "a forked process cannot use its parent's store client, such as that of an iterator: "
            "repeat the call in the forked process"
        )


def format_user_agent(run_id: str | None) -> str:
    return "scatterfit" if run_id is None else f"scatterfit-run/{run_id}"


def _validate_key(key: str) -> str:
    """Return `key`, unless obstore would reject it or silently address a different key."""
    if _UNADDRESSABLE_KEY.search(key):
        raise ValueError(f"key {key!r} has a control character, or an empty, '.' or '..' segment")
    return key


def _convert_metadata(metadata: "ObjectMeta") -> ObjectInfo:
    modified_time = metadata["last_modified"].timestamp()
    return ObjectInfo(metadata["path"], metadata["size"], metadata["e_tag"] or "", modified_time)


def _has_children(key: str, sorted_objects: Sequence[ObjectInfo]) -> bool:
    """Return whether `key` is also a directory, which makes an empty object its marker."""
    index = bisect_left(sorted_objects, f"{key}/", key=lambda info: info.key)
    return index < len(sorted_objects) and sorted_objects[index].key.startswith(f"{key}/")


async def _list_tree(
    client: obstore.store.S3Store, path: str | None, concurrency: int
) -> list["ObjectMeta"]:
    """obstore takes any XML for an empty last page, so only a repeated last key proves the end."""
    objects = await _list_pages(client, path, concurrency)
    while objects and CONFIRMS_LISTING_END.get():
        keys = {item["path"] for item in objects}
        last_key = max(keys)
        offset = max(keys - {last_key}, default=None)
        tail = await obstore.list(client, path, offset=offset).collect_async()
        if all(item["path"] != last_key for item in tail):
            raise errors.StoreUnavailableError(f"a second listing of {path} lacks {last_key}")
        if not (new_objects := [item for item in tail if item["path"] not in keys]):
            break
        objects += new_objects
    return objects


async def _list_pages(
    client: obstore.store.S3Store, path: str | None, concurrency: int
) -> list["ObjectMeta"]:
    """List the subdirectories of a large directory concurrently, since pages are sequential."""
    stream = obstore.list(client, path, chunk_size=PAGE_KEY_COUNT)
    objects = list(await anext(stream, []))
    if len(objects) < PAGE_KEY_COUNT:
        return objects
    if concurrency > 1 and any("/" in item["path"][len(path or "") + 1 :] for item in objects):
        level = await obstore.list_with_delimiter_async(client, path)
        if 0 < len(children := level["common_prefixes"]) <= MAX_SUBDIRECTORY_COUNT:
            share = concurrency // len(children)
            trees = await map_concurrently(lambda child: _list_tree(client, child, share), children)
            if CONFIRMS_LISTING_END.get() and not all(trees):
                return objects  # A page may be malformed. The caller lists the rest in sequence.
            return [*level["objects"], *chain.from_iterable(trees)]
    return [*objects, *await stream.collect_async()]


async def _receive_body(result: "GetResult") -> Buffer:
    """Receive the body in chunks, each of which shows that the transfer advances."""
    size = result.range[1] - result.range[0]
    usual_chunk_size = max(MIN_CHUNK_BYTES, size // MAX_CHUNK_COUNT)
    chunk_size = RETRY_CHUNK_BYTES if IS_RETRY.get() else usual_chunk_size
    if size <= chunk_size:
        return memoryview(await result.bytes_async())
    body = BODY_POOL.allocate_body(size)
    offset = 0
    async for chunk in result.stream(chunk_size):
        body[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
        ON_TRANSFER_PROGRESS.get()()
    return body[:offset].toreadonly()


class S3Store:
    """Implements `Store` with one attempt per call, for any bucket name.

    With `credentials` None, the `AWS_*` environment variables supply them, and for AWS the rest of
    its credential chain. `run_id` is sent in the User-Agent, by which the emulator attributes its
    bill. A key with a control character or with an empty, `.` or `..` segment raises
    `StoreError`.
    """

    def __init__(
        self, config: StoreConfig, credentials: Credentials | None, run_id: str | None = None
    ) -> None:
        self._arguments = config, credentials, run_id
        self._config = config
        self._credentials = credentials or read_environment_credentials()
        self._user_agent = format_user_agent(run_id)
        self._clients: dict[str, obstore.store.S3Store] = {}
        self._boto_requests = BotoRequests(
            config, credentials, LISTING_CONCURRENCY, self._user_agent
        )
        self._intact_buckets: set[str] = set()
        if self._credentials is None and (config.endpoint or config.bucket_endpoints):
            raise errors.InvalidJobError(
                f"store endpoint {config.endpoint or config.bucket_endpoints} needs credentials: "
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the [credentials] table"
            )

    def __reduce__(self) -> tuple[type["S3Store"], tuple[object, ...]]:
        """A copy in another process opens its own connections."""
        return S3Store, self._arguments

    def needs_confirmation(self, bucket: str) -> bool:
        return self._config.is_plain_http(bucket) and bucket not in self._intact_buckets

    async def get(
        self, location: Location, byte_range: range | None = None, if_match: str | None = None
    ) -> Buffer:
        options: GetOptions = {}
        if byte_range is not None:
            options["range"] = (byte_range.start, byte_range.stop)
        if if_match is not None:
            options["if_match"] = if_match
        with contextlib.suppress(RangeOutsideObjectError), _translate_errors(location):
            client = self._get_client(location.bucket)
            result = await obstore.get_async(client, _validate_key(location.key), options=options)
            if self._config.is_plain_http(location.bucket):
                self._record_protection(location.bucket, result)
            return await _receive_body(result)
        return b""

    async def head(self, location: Location) -> ObjectInfo:
        try:
            with _translate_errors(location):
                client = self._get_client(location.bucket)
                metadata = await obstore.head_async(client, _validate_key(location.key))
                return _convert_metadata(metadata)
        except errors.StoreError as error:
            await raise_head_error(self, location, error)

    async def create(self, location: Location, data: Body) -> None:
        await self._write_object(location, data, is_exclusive=True)

    async def put(self, location: Location, data: Buffer) -> None:
        with _translate_conflict():
            await self._write_object(location, data, is_exclusive=False)

    async def put_revocably(
        self, location: Location, data: Buffer, check_permission: Callable[[], Awaitable[None]]
    ) -> None:
        async def iterate_chunks() -> AsyncIterator[memoryview]:
            await check_permission()  # obstore creates the upload before it reads a chunk.
            yield memoryview(data).cast("B")

        try:
            with (
                _translate_conflict(),
                _translate_errors(location),
                report_upload_progress(len(data)),
            ):
                await obstore.put_async(
                    self._get_client(location.bucket),
                    _validate_key(location.key),
                    iterate_chunks(),
                    use_multipart=True,
                    chunk_size=len(data),
                )
        except errors.StoreError as error:
            if type(error) is not errors.StoreError or not _FAILED_UPLOAD.search(str(error)):
                raise
            await check_permission()
            raise errors.StoreUnavailableError(str(error)) from None

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        try:
            objects = sorted(await self._list_paths(prefix))
        except errors.StoreError as error:
            if _INVALID_PATH_ERROR not in str(error):
                raise
            objects = sorted(await self._boto_requests.list_objects(prefix))
        return [info for info in objects if info.size or not _has_children(info.key, objects)]

    async def list_directories(self, prefix: Location) -> set[str]:
        try:
            with _translate_errors(prefix):
                client = self._get_client(prefix.bucket)
                level = await obstore.list_with_delimiter_async(client, prefix.key or None)
        except errors.StoreError as error:
            if _INVALID_PATH_ERROR not in str(error):
                raise
            return get_directory_names(prefix, await self.list_objects(prefix))
        return {path.removeprefix(prefix.key) for path in level["common_prefixes"]}

    async def delete(self, bucket: str, keys: Sequence[str]) -> None:
        if keys:
            with _translate_errors(Location(bucket, keys[0])):
                await obstore.delete_async(self._get_client(bucket), list(map(_validate_key, keys)))

    async def _list_paths(self, prefix: Location) -> list[ObjectInfo]:
        with _translate_errors(prefix):
            path = _validate_key(prefix.key.removesuffix("/")) if prefix.key else None
            listing = await _list_tree(self._get_client(prefix.bucket), path, LISTING_CONCURRENCY)
        is_unconfirmed = not listing and CONFIRMS_LISTING_END.get()
        if is_unconfirmed and not await self._boto_requests.is_listing_empty(prefix):
            raise errors.StoreUnavailableError(
                f"s3://{prefix.bucket}/{prefix.key}: the first page of the listing is malformed"
            )
        # obstore strips the slash of a directory marker, which leaves it outside its own prefix.
        return [_convert_metadata(m) for m in listing if m["path"].startswith(prefix.key)]

    async def _write_object(self, location: Location, data: Body, is_exclusive: bool) -> None:
        parts = list_body_parts(data)
        size = sum(map(len, parts))
        with _translate_errors(location), report_upload_progress(size):
            await obstore.put_async(
                self._get_client(location.bucket),
                _validate_key(location.key),
                parts if size > MAX_JOINED_BYTES else b"".join(parts),
                mode="create" if is_exclusive else "overwrite",
                use_multipart=False,
            )

    def _record_protection(self, bucket: str, result: "GetResult") -> None:
        """The comparison with the ETag ignores metadata that was copied to another store."""
        if result.attributes.get(INTACT_BODY_ATTRIBUTE, "") == result.meta["e_tag"]:
            self._intact_buckets.add(bucket)
        else:
            self._intact_buckets.discard(bucket)

    def _get_client(self, bucket: str) -> obstore.store.S3Store:
        _check_process()
        if bucket not in self._clients:
            self._clients[bucket] = self._create_client(bucket)
        return self._clients[bucket]

    def _create_client(self, bucket: str) -> obstore.store.S3Store:
        config: S3Config = {"region": self._config.region, "unsigned_payload": True}
        # SHA-256 takes 14 times the CPU: see journal/transfer-integrity.md.
        config["checksum_algorithm"] = "crc64nvme"
        options: ClientConfig = {"user_agent": self._user_agent, "timeout": REQUEST_TIMEOUT}
        idle_count = MAX_IDLE_CONNECTION_COUNT // (len(self._config.buckets) + 1)
        options["pool_max_idle_per_host"] = str(max(1, idle_count))
        if endpoint := self._config.get_endpoint(bucket):
            config["endpoint"] = endpoint
            # Otherwise the variable AWS_ENDPOINT_URL_S3 would take precedence over `endpoint`.
            config["aws_endpoint_url_s3"] = endpoint
            options["allow_http"] = True
            if is_loopback_endpoint(endpoint):
                # Only an explicit proxy replaces that of the environment. This one is never used.
                options["proxy_url"] = endpoint
                options["proxy_excludes"] = "localhost,127.0.0.0/8,::1"
            if self._config.is_plain_http(bucket):
                # Loading them takes 8 ms for each bucket. obstore's type stubs lack this key.
                options["disable_system_certificates"] = True  # type: ignore[typeddict-unknown-key]
        # A name with a dot does not match the wildcard certificate of virtual-hosted URLs.
        config["virtual_hosted_style_request"] = not endpoint and "." not in bucket
        return obstore.store.S3Store(
            bucket,
            config=config,
            client_options=options,
            retry_config={"max_retries": 0},
            credential_provider=create_credential_provider(self._credentials),
        )
