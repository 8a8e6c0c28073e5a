"""Expands the paths and s3:// URLs of a job to files."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.data.files.listing import get_listing_prefix, list_local_files, select_keys
from scatterfit.data.files.table_formats import check_outside_tables, list_marker_directories
from scatterfit.errors import (
    BucketNotFoundError,
    InvalidInputError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.platforms.selection import PLATFORM_VARIABLE
from scatterfit.storage.client import MAX_CONFIRMATION_COUNT, StoreClient
from scatterfit.storage.interface import Location

URL_PREFIX = "s3://"
LISTING_CONCURRENCY = 128


async def list_input_files(patterns: Sequence[str], client: StoreClient | None) -> list[InputFile]:
    """Return the files of each pattern in turn. `client` may be None if no pattern is a URL.

    Raises `InvalidInputError` if a directory or glob selects files of a table format.
    """
    lister = _ObjectLister(client) if client else None

    async def list_files(pattern: str) -> list[InputFile]:
        if lister and pattern.startswith(URL_PREFIX):
            return await lister.list_confirmed_files(pattern)
        return list_local_files(pattern)

    listings = await map_concurrently(list_files, patterns, LISTING_CONCURRENCY)
    if lister:
        await lister.check_tables()
    return [file for listing in listings for file in listing]


class _ObjectLister:
    """Lists URLs, and then looks for the markers of tables once for all of them."""

    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._expanded_urls: list[str] = []
        self._listed_urls: list[str] = []
        self._marker_urls: set[str] = set()

    async def list_confirmed_files(self, url: str) -> list[InputFile]:
        """Like `_list_files`. An altered key or size would silently drop rows."""
        files = await self._list_files(url)
        sample = max(files, key=lambda file: file.size)
        if self._client.store.needs_confirmation(sample.bucket):
            # Only the response to a GET tells whether the store is the emulator.
            await self._client.get(Location(sample.bucket, sample.key), range(1))
        if not self._client.store.needs_confirmation(sample.bucket):
            return files
        for _ in range(MAX_CONFIRMATION_COUNT):
            previous_files = set(files)
            files = await self._list_files(url)
            if previous_files.issubset(files):  # New files may arrive at any time.
                return files
        raise StoreUnavailableError(f"{url}: consecutive listings differ")

    async def _list_files(self, url: str) -> list[InputFile]:
        bucket, pattern = _split_url(url)
        prefix = get_listing_prefix(pattern.rstrip("/") + "/") if pattern else ""
        with _translate_store_errors(url):
            # A key or a directory is found without listing its siblings.
            is_key = pattern and not pattern.endswith("/")
            info = await self._client.head(Location(bucket, pattern)) if is_key else None
            objects = [info] if info else await self._client.list_objects(Location(bucket, prefix))
        by_key = {info.key: info for info in objects}
        root = f"{URL_PREFIX}{bucket}/"
        files = [
            InputFile(root + key, by_key[key].size, bucket, key, by_key[key].etag)
            for key in select_keys(pattern, by_key)
        ]
        if not files:
            raise InvalidInputError(f"{url}: no input file matches this URL")
        if not info:
            self._record_listing(root + prefix, [root + key for key in by_key], files)
        return files

    async def check_tables(self) -> None:
        """Raise `InvalidInputError` if a listed directory or glob selected files of a table."""
        await map_concurrently(self._list_markers, sorted(self._marker_urls), LISTING_CONCURRENCY)
        check_outside_tables(self._expanded_urls, self._listed_urls)

    def _record_listing(self, prefix: str, urls: list[str], files: list[InputFile]) -> None:
        """A listing has the markers under its `prefix`. Those of its ancestors need requests."""
        selected_urls = [file.name for file in files]
        self._expanded_urls += selected_urls
        self._listed_urls += urls
        self._marker_urls |= {
            url for url in list_marker_directories(selected_urls) if not url.startswith(prefix)
        }

    async def _list_markers(self, url: str) -> None:
        location = _split_url(url)
        # The credentials may allow listing only the prefix of the logs.
        with suppress(InvalidInputError), _translate_store_errors(url):
            objects = await self._client.list_objects(location)
            self._listed_urls += (f"{URL_PREFIX}{location.bucket}/{info.key}" for info in objects)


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
