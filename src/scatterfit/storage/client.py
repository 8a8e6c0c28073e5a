"""Retries, hedging and request counts on top of a `Store`."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence, Sized
from contextlib import contextmanager, suppress
from functools import partial
from random import Random
from typing import Literal, TypeVar

import xxhash

from scatterfit.core.billing import Usage
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather, get_monotonic_time
from scatterfit.errors import (
    ObjectChangedError,
    ObjectExistsError,
    ObjectNotFoundError,
    StoreError,
    StoreThrottledError,
    StoreUnavailableError,
)
from scatterfit.storage.download_queue import DownloadQueue
from scatterfit.storage.hedging import IS_RETRY, Hedger, observe_slow_transfers
from scatterfit.storage.interface import (
    Body,
    DirectoryLister,
    Location,
    ObjectInfo,
    RevocableWriter,
    Store,
    get_directory_names,
    list_body_parts,
)
from scatterfit.storage.pacing import PACED_READS_PER_BUCKET_SECOND, Pacer

Result = TypeVar("Result")
Listing = TypeVar("Listing", bound=Sized)

MAX_BACKOFF_SECONDS = 2.0
MAX_CONFIRMATION_COUNT = 8
MAX_LISTING_COUNT = 5
BATCH_TIMEOUTS_SECONDS = (10, 30, 120)
MAX_ADVANCING_TRANSFER_COUNT = 2
"""A request's later transfers are no progress, since the store may reject each at its end."""


class StoreClient:
    """Each method retries for `retry_timeout_seconds`, then raises `StoreUnavailableError`.

    None always means that the store answered 404, never that it was unavailable.
    """

    def __init__(self, store: Store, random: Random, retry_timeout_seconds: float = 30) -> None:
        self.store = store
        self.random = random
        self.retry_timeout_seconds = retry_timeout_seconds
        self.usage = Usage()
        """This client's own count, for platforms that report no bill."""
        self.last_outage_time = -math.inf
        """The monotonic time at which a request last failed after a second or more of retries."""
        self.pending_request_count = 0
        """The requests that are in flight, or that wait for a retry."""
        self.pending_reads: list[Location] = []
        """The objects of the GETs among them, oldest first."""
        self.input_queue = DownloadQueue()
        """For the ranges of input files."""
        self._pacers: dict[str, Pacer] | None = None
        self._retried_errors: dict[object, str] = {}
        self._last_transfer_time = -math.inf
        self._downloads = Hedger(p95_latency_seconds=0.075, adaptation_rate=0.08)
        self._uploads = Hedger(p95_latency_seconds=0.095, adaptation_rate=0.4)

    def share_rate_limits(self, client_count: int, striped_buckets: Sequence[str]) -> None:
        """Pace large downloads after throttling, as one of `client_count` equal clients."""
        share = PACED_READS_PER_BUCKET_SECOND / client_count
        striped_pacers = dict.fromkeys(striped_buckets, Pacer(share * len(striped_buckets)))
        self._pacers = defaultdict(partial(Pacer, share), striped_pacers)

    async def get(
        self,
        location: Location,
        byte_range: range | None = None,
        *,
        if_match: str | None = None,
        expected_size: int = 0,
    ) -> Buffer | None:
        """Return an object or a range of it. `expected_size` only delays the hedge."""

        async def send_request() -> Buffer | None:
            try:
                with self._count_request("get"):
                    data = await self.store.get(location, byte_range, if_match)
            except ObjectNotFoundError:
                return None
            self.usage.downloaded_bytes += len(data)
            return data

        size = expected_size if byte_range is None else len(byte_range)
        download: Callable[[], Awaitable[Buffer | None]]
        download = partial(self._downloads.send, send_request, location, size)
        if size and self._pacers is not None:
            download = partial(self._pacers[location.bucket].send, download)
        self.pending_reads.append(location)
        try:
            return await self.retry(download)
        finally:
            self.pending_reads.remove(location)

    async def get_confirmed(
        self, location: Location, byte_range: range, *, if_match: str | None = None
    ) -> Buffer | None:
        """Like `get`, for bytes that have no checksum. They are not altered in transit.

        If the store does not protect its responses, two consecutive reads must agree.
        """
        data = await self.get(location, byte_range, if_match=if_match)
        if data is None or not self.store.needs_confirmation(location.bucket):
            return data
        for _ in range(MAX_CONFIRMATION_COUNT):
            digest = xxhash.xxh3_128_digest(data)
            del data  # Only one copy is in memory at a time.
            data = await self.get(location, byte_range, if_match=if_match)
            if data is None or xxhash.xxh3_128_digest(data) == digest:
                return data
        raise StoreUnavailableError(
            f"s3://{location.bucket}/{location.key}: consecutive reads of bytes {byte_range.start} "
            f"to {byte_range.stop} differ, so they are altered in transit"
        )

    async def head(self, location: Location) -> ObjectInfo | None:
        return await self.retry(lambda: self._head_once(location))

    async def head_confirmed(self, location: Location) -> ObjectInfo | None:
        """Like `head`, but the size and the ETag are not altered in transit."""
        infos = [await self.head(location)]
        if infos[0] is None or not self.store.needs_confirmation(location.bucket):
            return infos[0]
        for _ in range(MAX_CONFIRMATION_COUNT):
            if (info := await self.head(location)) in infos:
                return info
            infos.append(info)
        raise StoreUnavailableError(
            f"s3://{location.bucket}/{location.key}: all responses to HEAD differ, so the object "
            "keeps changing or they are altered in transit"
        )

    async def create(self, location: Location, data: Body) -> bool:
        """Make sure that the key exists, and never replace it.

        True means that `data` was stored. After False the key holds either `data` or the bytes
        of another writer. A cancelled or hedged attempt may go on reading `data`, but after the
        call has returned, the store refuses that attempt for as long as the key exists.
        """
        size = sum(map(len, list_body_parts(data)))

        async def send_request() -> None:
            with self._count_request("put"):
                await self.store.create(location, data)
            self.usage.stored_bytes += size

        has_conflict = False

        async def create_once() -> bool:
            # MinIO closes the connection after a conflict, so a HEAD directly after it often fails.
            nonlocal has_conflict
            if not has_conflict:
                try:
                    await self._uploads.send(send_request, location, size)
                    return True
                except ObjectExistsError:
                    has_conflict = True
            if await self._head_once(location) is None:
                has_conflict = False
                raise StoreUnavailableError(f"conflicting write of {location.key}")
            return False

        return await self.retry(create_once)

    async def put(self, location: Location, data: Buffer) -> None:
        """Overwrite a key. Only for objects that no version depends on."""

        async def send_request() -> None:
            with self._count_request("put"):
                await self.store.put(location, data)

        await self.retry(lambda: self._uploads.send(send_request, location, len(data)))

    async def put_revocably(
        self, location: Location, data: Buffer, is_permitted: Callable[[], Awaitable[bool]]
    ) -> bool:
        """Write an object that may replace an equivalent one. See `RevocableWriter`.

        False means that `is_permitted` returned False, or that the upload was aborted.
        """
        store = self.store
        if not isinstance(store, RevocableWriter):
            await self.create(location, data)
            return True

        async def check_permission() -> None:
            if not await is_permitted():
                raise ObjectChangedError(f"the write of {location.key} is no longer permitted")

        async def send_request() -> None:
            with self._count_request("put"):
                await store.put_revocably(location, data, check_permission)
            self.usage.requests.put += 2  # The creation and the completion of the upload.
            self.usage.stored_bytes += len(data)

        try:
            await self.retry(lambda: self._uploads.send(send_request, location, len(data)))
        except (ObjectChangedError, ObjectNotFoundError):
            return False
        return True

    async def list_objects(
        self, prefix: Location, max_listing_count: int = MAX_LISTING_COUNT
    ) -> list[ObjectInfo]:
        """Return the objects under `prefix`, sorted by key. They are not altered in transit.

        If the store does not protect its responses, two listings must agree. If none of
        `max_listing_count` do, the objects keep changing, and the last three decide for each key.
        With a `max_listing_count` of 1, the caller accepts altered entries.
        """
        listings = [await self._list_once(prefix)]
        if max_listing_count == 1 or not self.store.needs_confirmation(prefix.bucket):
            return listings[0]
        while len(listings) < max_listing_count:
            if (objects := await self._list_once(prefix)) in listings:
                return objects
            listings.append(objects)
        return _select_majority(listings[-3:])

    async def list_directories(self, prefix: Location) -> set[str]:
        """Return the names of the directories directly under `prefix`, from one listing."""
        if not isinstance(self.store, DirectoryLister):
            return get_directory_names(prefix, await self._list_once(prefix))
        return await self._send_listing(self.store.list_directories, prefix)

    async def delete(self, locations: Iterable[Location]) -> bool:
        """Return whether every attempt was answered. Otherwise one may still take effect."""
        unanswered_count = 0
        keys_by_bucket: dict[str, list[str]] = {}
        for bucket, key in locations:
            keys_by_bucket.setdefault(bucket, []).append(key)

        async def send_request(bucket: str, keys: list[str]) -> None:
            nonlocal unanswered_count
            unanswered_count += 1
            try:
                await self.store.delete(bucket, keys)
            except StoreThrottledError:
                unanswered_count -= 1
                raise
            unanswered_count -= 1

        async def delete_keys(bucket: str, keys: list[str]) -> None:
            await self._retry_batch(partial(send_request, bucket, keys), Location(bucket, keys[0]))
            self.usage.requests.delete += 1 + len(keys) // 1000

        await gather(delete_keys(bucket, keys) for bucket, keys in keys_by_bucket.items())
        return unanswered_count == 0

    async def retry(
        self, request: Callable[[], Awaitable[Result]], min_attempt_count: int = 2
    ) -> Result:
        """Repeat the idempotent `request` with jittered exponential backoff.

        The timeout applies only after `min_attempt_count` attempts, because one slow attempt or a
        pause of this process can exceed it.
        """
        start_time = get_monotonic_time()
        backoff_seconds = 0.05
        attempt_count = 0
        token = object()
        transferring_attempts: set[int] = set()

        def record_transfer() -> None:
            transferring_attempts.add(attempt_count)
            if len(transferring_attempts) <= MAX_ADVANCING_TRANSFER_COUNT:
                self._last_transfer_time = get_monotonic_time()
                self._retried_errors.pop(token, None)

        self.pending_request_count += 1
        was_retry = IS_RETRY.get()
        try:
            while True:
                attempt_count += 1
                try:
                    with observe_slow_transfers(record_transfer):
                        return await request()
                except StoreUnavailableError as error:
                    self.usage.requests.throttled += isinstance(error, StoreThrottledError)
                    if backoff_seconds > 1:
                        self.last_outage_time = get_monotonic_time()
                    elapsed_seconds = get_monotonic_time() - start_time
                    if elapsed_seconds > 1:
                        self._retried_errors[token] = str(error)
                    is_late = elapsed_seconds > self.retry_timeout_seconds
                    if is_late and attempt_count >= min_attempt_count:
                        raise
                IS_RETRY.set(True)
                await asyncio.sleep(backoff_seconds * self.random.uniform(0.5, 1.0))
                backoff_seconds = min(MAX_BACKOFF_SECONDS, 2 * backoff_seconds)
        finally:
            IS_RETRY.set(was_retry)
            self.pending_request_count -= 1
            self._retried_errors.pop(token, None)

    def get_retried_error(self) -> str | None:
        """Return the error of the request that has been failing longest, for a second or more."""
        return next(iter(self._retried_errors.values()), None)

    def has_transferred_since(self, start_time: float) -> bool:
        """Return whether a long request has moved bytes since then, and no request is failing."""
        return self._last_transfer_time >= start_time and not self._retried_errors

    @contextmanager
    def _count_request(self, kind: Literal["get", "put"]) -> Iterator[None]:
        """Count a request, also one that is cancelled, but not a 5xx, which is free."""
        requests = self.usage.requests
        setattr(requests, kind, getattr(requests, kind) + 1)
        try:
            yield
        except StoreUnavailableError:
            setattr(requests, kind, getattr(requests, kind) - 1)
            raise

    async def _retry_batch(
        self, request: Callable[[], Awaitable[Result]], probed_location: Location
    ) -> Result:
        """Like `retry`, for a request of unknown length. One that hangs is sent again.

        The earlier attempts continue, because a listing of many pages may be nearly complete.
        They fail if a HEAD of `probed_location`, whose duration is known, gets no response either.
        """

        async def probe_and_repeat() -> Result:
            async def send_probe() -> None:
                with suppress(StoreError), self._count_request("get"):
                    await self.store.head(probed_location)

            await self._downloads.send(send_probe, probed_location, 0)
            return await request()

        async def send_request() -> Result:
            attempts: list[asyncio.Future[Result]] = []
            try:
                for timeout in (*BATCH_TIMEOUTS_SECONDS, None):
                    attempts.append(
                        asyncio.ensure_future(probe_and_repeat() if attempts else request())
                    )
                    await asyncio.wait(attempts, timeout=timeout, return_when="FIRST_COMPLETED")
                    if any(attempt.done() for attempt in attempts):
                        break
                return next(attempt for attempt in attempts if attempt.done()).result()
            finally:
                for attempt in attempts:
                    attempt.cancel()

        return await self.retry(send_request)

    async def _list_once(self, prefix: Location) -> list[ObjectInfo]:
        return await self._send_listing(self.store.list_objects, prefix)

    async def _send_listing(
        self, list_prefix: Callable[[Location], Awaitable[Listing]], prefix: Location
    ) -> Listing:
        # The probe needs no existing key, but the empty one cannot be requested.
        directory = Location(prefix.bucket, prefix.key.removesuffix("/") or "-")
        request = partial(list_prefix, prefix)
        try:
            objects = await self._retry_batch(request, directory)
        except StoreError as error:
            is_refusal = not isinstance(error, StoreUnavailableError)
            if not (is_refusal and self.store.needs_confirmation(prefix.bucket)):
                raise
            # A continuation token may have been altered in transit.
            objects = await self._retry_batch(request, directory)
        self.usage.requests.list += 1 + len(objects) // 1000
        return objects

    async def _head_once(self, location: Location) -> ObjectInfo | None:
        async def send_request() -> ObjectInfo | None:
            try:
                with self._count_request("get"):
                    return await self.store.head(location)
            except ObjectNotFoundError:
                return None

        return await self._downloads.send(send_request, location, 0)


def _select_majority(listings: Iterable[list[ObjectInfo]]) -> list[ObjectInfo]:
    """Return the keys that two of three listings have, each with its median entry.

    Whole listings may never agree, because other processes create, replace and delete objects.
    """
    entries: dict[str, list[ObjectInfo]] = {}
    for listing in listings:
        for info in listing:
            entries.setdefault(info.key, []).append(info)
    groups = (sorted(g, key=lambda info: (info.modified_time, info)) for g in entries.values())
    return sorted(group[len(group) // 2] for group in groups if len(group) > 1)
