"""The store interface. Each call is one attempt: `StoreClient` adds retries and hedging."""

from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NamedTuple, Protocol, runtime_checkable

from scatterfit.core.buffers import Buffer
from scatterfit.errors import StoreError

Body = Buffer | list[Buffer]
"""The bytes of an object, or its parts in order. They must not change during a request."""

INTACT_BODY_ATTRIBUTE = "scatterfit-intact-body"
"""Metadata of a GET response. The emulator sets it to the ETag unless it injects bit errors."""

DIGEST_ETAG_PREFIX = "xxh3"
"""In an ETag of the emulator, the XXH3-64 of the object follows this in hexadecimal."""

CONFIRMS_LISTING_END = ContextVar("confirms_listing_end", default=False)
"""Whether a listing may spend requests to prove that no malformed page has ended it early."""


@contextmanager
def confirm_listings() -> Iterator[None]:
    """Set `CONFIRMS_LISTING_END`. An empty listing then imports boto3, so workers do not."""
    token = CONFIRMS_LISTING_END.set(True)
    try:
        yield
    finally:
        CONFIRMS_LISTING_END.reset(token)


def list_body_parts(body: Body) -> list[memoryview]:
    """Return views of the non-empty parts of `body`."""
    parts = body if isinstance(body, list) else [body]
    return [memoryview(part).cast("B") for part in parts if len(part)]


class RangeOutsideObjectError(StoreError):
    """The store answered 416, for which `Store.get` returns no bytes."""


class Location(NamedTuple):
    bucket: str
    key: str


class ObjectInfo(NamedTuple):
    key: str
    size: int
    etag: str
    modified_time: float
    """Seconds since the Unix epoch, on the store's clock."""


class Store(Protocol):
    """Every method may raise `StoreUnavailableError`, or `StoreError` for a permanent refusal.

    A write whose body was altered in transit stores nothing and raises `StoreUnavailableError`.
    """

    def needs_confirmation(self, bucket: str) -> bool:
        """Return whether a response from `bucket` can be altered in transit without an error.

        The result is final only after a successful `get` from that bucket.
        """

    async def get(
        self, location: Location, byte_range: range | None = None, if_match: str | None = None
    ) -> Buffer:
        """Return the object, or the part of the non-empty `byte_range` that lies inside it.

        Raises `ObjectNotFoundError`, or `ObjectChangedError` if the ETag is not `if_match`.
        """

    async def head(self, location: Location) -> ObjectInfo:
        """Return the object's metadata, or raise `ObjectNotFoundError`."""

    async def create(self, location: Location, data: Body) -> None:
        """Write in one request with `If-None-Match: *`, or raise `ObjectExistsError`."""

    async def put(self, location: Location, data: Buffer) -> None:
        """Write unconditionally, in one request."""

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        """Return all objects under `prefix.key`, which is empty or ends in `/`, sorted by key.

        The marker `DIRECTORY/` of an empty directory may appear as the empty object `DIRECTORY`,
        for which `head` finds nothing. The markers of other directories are omitted.
        """

    async def delete(self, bucket: str, keys: Sequence[str]) -> None:
        """Delete `keys`. A missing key is not an error."""


@runtime_checkable
class DirectoryLister(Protocol):
    """An optional method of a `Store`, which saves listing every object of a tree."""

    async def list_directories(self, prefix: Location) -> set[str]:
        """Return the names of the directories directly under `prefix.key`, which ends in `/`."""


@runtime_checkable
class RevocableWriter(Protocol):
    """An optional method of a `Store` in which a request can arrive late."""

    async def put_revocably(
        self, location: Location, data: Buffer, check_permission: Callable[[], Awaitable[None]]
    ) -> None:
        """Create a multipart upload, await `check_permission`, and then complete it with `data`.

        Whoever withdraws the permission and then aborts the incomplete uploads excludes a late
        write. Raises `ObjectNotFoundError` after such an abort, or the `StoreError` of the check.
        """


def get_directory_names(prefix: Location, objects: Iterable[ObjectInfo]) -> set[str]:
    """Return the result of `list_directories`, given all `objects` under `prefix`."""
    paths = (info.key.removeprefix(prefix.key) for info in objects)
    return {path.partition("/")[0] for path in paths if "/" in path}
