"""Expands the paths and s3:// URLs of a job to files."""

import asyncio
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cache, partial
from itertools import chain, compress

from scatterfit.config.job import CATALOG_URL
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope, ThreadBridge, map_concurrently
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.listing import list_local_patterns
from scatterfit.data.sources.patterns import get_listing_prefix, has_wildcard, select_keys
from scatterfit.data.sources.selection import (
    FileSelector,
    Listing,
    create_metadata_listing,
    translate_import_errors,
)
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.data.sources.table_formats import (
    ICEBERG,
    check_unlisted_marker,
    list_marker_directories,
)
from scatterfit.errors import (
    BucketNotFoundError,
    InvalidInputError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.platforms.selection import PLATFORM_VARIABLE
from scatterfit.protocol.inputs import StoreFileSource
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.frames import FRAME_PREFIX, describe_frame_file
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import CONFIRMS_LISTING_END, Location, ObjectInfo

URL_PREFIX = "s3://"
LISTING_CONCURRENCY = 128
MIN_SIBLING_COUNT = 8
"""This many URLs in one directory are looked up in its listing, instead of by a request each."""
SIBLING_TIMEOUT_SECONDS = 2.0
SIBLING_TIMEOUT_SECONDS_PER_URL = 0.001
"""The listing is abandoned when it takes longer than the requests, as in a far larger directory."""

_PARTITION_NAME = re.compile(r"/([^/=]*)=[^/.]*\Z")


async def list_input_files(
    patterns: Sequence[str],
    client: StoreClient | None,
    table_schemas: dict[str, bytes] | None = None,
) -> list[InputFile]:
    """Return the data files of each pattern in turn, by the rules of `list_local_files`.

    `client` may be None if no pattern is a URL.
    """
    table_schemas = {} if table_schemas is None else table_schemas
    groups = await list_pattern_files(patterns, client, table_schemas, {})
    return list(chain.from_iterable(groups))


async def list_pattern_files(
    patterns: Sequence[str],
    client: StoreClient | None,
    table_schemas: dict[str, bytes],
    live_files: dict[str, LiveFile],
) -> list[list[InputFile]]:
    """Like `list_input_files` for each pattern, with one snapshot of each table."""
    patterns = await asyncio.to_thread(resolve_catalog_patterns, patterns)
    files = {p: [describe_frame_file(p)] for p in patterns if p.startswith(FRAME_PREFIX)}
    urls = [pattern for pattern in patterns if pattern.startswith(URL_PREFIX)]
    paths = [pattern for pattern in patterns if not pattern.startswith((FRAME_PREFIX, URL_PREFIX))]
    files.update(zip(paths, list_local_patterns(paths, table_schemas, live_files), strict=True))
    if client and urls:
        files.update(await _list_urls(urls, client, table_schemas, live_files))
    return [files[pattern] for pattern in patterns]


def resolve_catalog_patterns(patterns: Sequence[str]) -> list[str]:
    """Replace `iceberg://CATALOG/TABLE` by the table's metadata file, asking once per table."""

    @cache
    def fetch_metadata_name(table_url: str) -> str:
        with translate_import_errors(ICEBERG, table_url):
            from scatterfit.data.sources import iceberg

        return iceberg.fetch_metadata_name(*table_url.split("/")[2:])

    return [CATALOG_URL.sub(lambda match: fetch_metadata_name(match[0]), p) for p in patterns]


async def _list_urls(
    urls: Sequence[str],
    client: StoreClient,
    table_schemas: dict[str, bytes],
    live_files: dict[str, LiveFile],
) -> dict[str, list[InputFile]]:
    async with TaskScope() as scope:
        lister = _ObjectLister(client, scope)
        await lister.list_siblings(urls)
        others = [url for url in urls if url not in lister.siblings]
        listings = await map_concurrently(lister.list_pattern, others, LISTING_CONCURRENCY)
        listings = await lister.remove_directory_markers(listings)
        listed_urls = await lister.list_markers(listings)
    with ThreadBridge() as bridge:
        file_system = _StoreFileSystem(client, bridge)
        selector = FileSelector(file_system, listed_urls, table_schemas, live_files)
        selections = await asyncio.to_thread(lambda: list(map(selector.select_files, listings)))
        for directory in sorted(lister.unlisted_directories):
            matches = chain(*compress(selections, (not item.is_single_file for item in listings)))
            await asyncio.to_thread(_check_unlisted_metadata, directory, matches, file_system)
    files = {url: [file] for url, file in lister.siblings.items()}
    return files | dict(zip(others, selections, strict=True))


def _check_unlisted_metadata(
    directory: str, files: Iterable[InputFile], source: FileSource
) -> None:
    if not directory.endswith("/metadata/"):
        return
    prefix = directory.removesuffix("metadata/") + "data/"
    files = [f for f in files if f.name.startswith(prefix) and f.name.endswith(".parquet")]
    if files := [file for file in files if not file.table_key]:
        wait_for_imports()
        from scatterfit.service.submission.unlisted_tables import check_iceberg_footers

        check_iceberg_footers(directory, files, source)


class _ObjectLister:
    """Lists URLs, and then looks for the markers of tables once for all of them."""

    def __init__(self, client: StoreClient, scope: TaskScope) -> None:
        self._client = client
        self._scope = scope
        self._marker_listings: dict[str, asyncio.Task[list[InputFile]]] = {}
        self._listed_urls: list[str] = []
        self._listed_prefixes: set[str] = set()
        self.siblings: dict[str, InputFile] = {}
        self.unlisted_directories: list[str] = []

    async def list_siblings(self, urls: Sequence[str]) -> None:
        """List the directories that have many of `urls`. `list_pattern` requests what is missed."""
        names: dict[str, set[str]] = defaultdict(set)
        for url in urls:
            bucket, key = _split_url(url)
            if not (has_wildcard(key) or key.endswith("/") or create_metadata_listing(url)):
                names[f"{URL_PREFIX}{bucket}/{key[: key.rfind('/') + 1]}"].add(url)

        async def add_directory(directory: str) -> None:
            seconds = SIBLING_TIMEOUT_SECONDS_PER_URL * len(names[directory])
            # The credentials may allow reading the objects, but not listing them.
            with suppress(InvalidInputError, TimeoutError):
                async with asyncio.timeout(SIBLING_TIMEOUT_SECONDS + seconds):
                    files = await _list_directory(self._client, directory)
                # An empty object may be the marker of a directory.
                self.siblings |= {f.name: f for f in files if f.size and f.name in names[directory]}

        directories = [name for name in names if len(names[name]) >= MIN_SIBLING_COUNT]
        await map_concurrently(add_directory, directories, LISTING_CONCURRENCY)

    async def list_pattern(self, url: str) -> Listing:
        if listing := create_metadata_listing(url):
            return listing
        bucket, pattern = _split_url(url)
        files = await self._list_files(url)
        by_name = {file.name: file for file in files}
        return Listing(
            url, f"{URL_PREFIX}{bucket}/", pattern, by_name, is_single_file=url in by_name
        )

    async def _list_files(self, url: str) -> list[InputFile]:
        bucket, pattern = _split_url(url)
        prefix = get_listing_prefix(pattern.rstrip("/") + "/") if pattern else ""
        # A key or a directory is found without listing its siblings.
        is_key = pattern and not pattern.endswith("/")
        named_file = await _find_object(self._client, url) if is_key else None
        if named_file and named_file.size:
            return [named_file]
        empty_files = [named_file] if named_file else []
        directory = f"{URL_PREFIX}{bucket}/{prefix}"
        if not named_file:
            self._prefetch_markers(directory)
        try:
            files = {
                file.path: file for file in await _list_directory(self._client, directory, url)
            }
        except InvalidInputError:
            if not empty_files:  # Credentials that may not list can still name each file.
                raise
            return empty_files
        self._listed_prefixes.add(directory)
        self._listed_urls += (file.name for file in files.values())
        return [files[key] for key in select_keys(pattern, files)] or empty_files

    def _prefetch_markers(self, directory: str) -> None:
        """Start listing the marker directories of the ancestors of `directory`."""
        for url in sorted(list_marker_directories([directory]) - self._marker_listings.keys()):
            if not url.startswith(directory) and len(self._marker_listings) < LISTING_CONCURRENCY:
                self._marker_listings[url] = self._scope.start(_list_directory(self._client, url))

    async def remove_directory_markers(self, listings: list[Listing]) -> list[Listing]:
        """Only a request tells an empty file from the marker of an empty directory.

        A marker such as `dt=DAY` may lack its slash, so it is a file only if another day is one.
        """
        files = {file for listing in listings for file in listing.files.values() if file}
        empty_files = sorted((file for file in files if not file.size), key=lambda file: file.name)
        if not empty_files:
            return listings
        names = (file.name for file in chain(files, self.siblings.values()) if file.size)
        file_keys = {match[1] for match in map(_PARTITION_NAME.search, names) if match}

        async def is_marker(file: InputFile) -> bool:
            if (match := _PARTITION_NAME.search(file.name)) and match[1] not in file_keys:
                return True
            return not await _find_object(self._client, file.name)

        results = await map_concurrently(is_marker, empty_files, LISTING_CONCURRENCY)
        markers = {file.name for file in compress(empty_files, results)}
        return [
            listing._replace(
                files={name: file for name, file in listing.files.items() if name not in markers},
                is_single_file=listing.is_single_file and listing.pattern not in markers,
            )
            for listing in listings
        ]

    async def list_markers(self, listings: Sequence[Listing]) -> list[str]:
        """Return URLs that include the markers of all tables that `listings` reach into."""
        names = [name for listing in listings for name in listing.list_probed_names()]
        # A listing has the markers under its prefix. Those of its ancestors need requests.
        prefixes = tuple(self._listed_prefixes)
        urls = [url for url in list_marker_directories(names) if not url.startswith(prefixes)]
        list_directory = partial(self._list_marker_directory, names)
        await map_concurrently(list_directory, sorted(urls), LISTING_CONCURRENCY)
        return self._listed_urls

    async def _list_marker_directory(self, names: list[str], url: str) -> None:
        try:
            files = await (self._marker_listings.get(url) or _list_directory(self._client, url))
        except InvalidInputError:  # The credentials may allow listing only the prefix of the logs.
            check_unlisted_marker(url, names)
            self.unlisted_directories.append(url)
        else:
            self._listed_urls += (file.name for file in files)


class _StoreFileSystem:
    """Implements `FileSystem` for threads other than the event loop's."""

    def __init__(self, client: StoreClient, bridge: ThreadBridge) -> None:
        self._client = client
        self._bridge = bridge
        self._source = StoreFileSource(client, bridge)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._source.read_file(file, start, end)

    def list_directory(self, directory: str) -> dict[str, InputFile]:
        files = self._bridge.run(_list_directory(self._client, directory))
        return {file.name: file for file in files}

    def describe_file(self, name: str) -> InputFile:
        file = self._bridge.run(_find_object(self._client, name))
        if file is None:
            raise InvalidInputError(f"{name}: the table refers to this file, which does not exist")
        return file


async def _find_object(client: StoreClient, url: str) -> InputFile | None:
    location = _split_url(url)
    with _translate_store_errors(url):
        info = await client.head_confirmed(location)
    return _describe_object(location.bucket, info) if info else None


async def _list_directory(client: StoreClient, url: str, pattern: str = "") -> list[InputFile]:
    location = _split_url(url)
    token = CONFIRMS_LISTING_END.set(True)
    try:
        with _translate_store_errors(pattern or url):
            objects = await client.list_objects(location)
    finally:
        CONFIRMS_LISTING_END.reset(token)
    return [_describe_object(location.bucket, info) for info in objects]


def _describe_object(bucket: str, info: ObjectInfo) -> InputFile:
    return InputFile(f"{URL_PREFIX}{bucket}/{info.key}", info.size, bucket, etag=info.etag)


def _split_url(url: str) -> Location:
    bucket, _, key = url.removeprefix(URL_PREFIX).partition("/")
    return Location(bucket, key)


@contextmanager
def _translate_store_errors(url: str) -> Iterator[None]:
    """Raise a permanent refusal of the store as an `InvalidInputError`."""
    try:
        yield
    except StoreUnavailableError:
        raise
    except StoreError as error:
        if isinstance(error, BucketNotFoundError):
            raise InvalidInputError(
                f"{url}: the job's store has no bucket {_split_url(url).bucket}. Without "
                f"--platform, {PLATFORM_VARIABLE} or a [store] table, that store is the local "
                "emulator"
            ) from None
        raise InvalidInputError(f"{url}: {error}") from None
