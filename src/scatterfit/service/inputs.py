"""Lists, inspects and uploads the input files of a job."""

import asyncio
import logging
import os

from msgspec.structs import replace

from scatterfit.buffers import Buffer
from scatterfit.concurrency import ThreadBridge, map_concurrently
from scatterfit.config.job import Job, list_patterns
from scatterfit.data.dataset import (
    HEADER_READ_SIZE,
    SMALL_INPUT_SIZE,
    Dataset,
    inspect_files,
    skip_optional_staging,
)
from scatterfit.data.interface import InputFile
from scatterfit.data.listing import get_listing_prefix, list_local_files, select_keys
from scatterfit.data.local import LocalStorage
from scatterfit.data.order import FILE_ORDER, OrderRequest, RowOrder
from scatterfit.errors import (
    InvalidInputError,
    InvalidJobError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.models.row_options import get_row_options
from scatterfit.service.connection import PLATFORM_VARIABLE
from scatterfit.storage.client import MAX_CONFIRMATION_COUNT, StoreClient
from scatterfit.storage.interface import Location
from scatterfit.worker.inputs import Inputs, read_input_range

URL_PREFIX = "s3://"
LISTING_CONCURRENCY = 128

_logger = logging.getLogger(__name__)


class ClientStorage(LocalStorage):
    """Reads local files and objects from threads, and keeps staged parts on disk."""

    def __init__(
        self, client: StoreClient | None, bridge: ThreadBridge, part_directory: str = ""
    ) -> None:
        super().__init__(part_directory)
        self._client, self._bridge = client, bridge
        self._headers: dict[str, bytes] = {}

    async def prefetch_headers(self, files: list[InputFile]) -> None:
        """Read the start of each file. From threads, each read would take several times the CPU."""

        async def read_header(file: InputFile) -> None:
            end = min(file.size, HEADER_READ_SIZE)
            if self._client is None or not file.bucket:
                header = self.read_file(file, 0, end)
            else:
                header = await read_input_range(self._client, file, 0, end)
            self._headers[file.name] = bytes(header)

        await map_concurrently(read_header, (f for f in files if f.size), LISTING_CONCURRENCY)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        # A header is served once, so that a repeated read of a malformed one is a new download.
        if end <= len(header := self._headers.pop(file.name, b"")):
            return header[start:end]
        if self._client is None or not file.bucket:
            return super().read_file(file, start, end)
        return self._bridge.run(read_input_range(self._client, file, start, end))


def has_store_input(job: Job) -> bool:
    patterns = list_patterns(job.data.train) + list_patterns(job.data.holdout)
    return any(pattern.startswith(URL_PREFIX) for pattern in patterns)


async def inspect_inputs(job: Job, client: StoreClient | None) -> Inputs:
    """Freeze the job's input. `client` may be None unless `has_store_input(job)`."""

    async def list_files(pattern: str) -> list[InputFile]:
        if client is not None and pattern.startswith(URL_PREFIX):
            return await _list_confirmed_objects(client, pattern)
        return list_local_files(pattern)

    async def select_files(patterns: str | tuple[str, ...]) -> dict[str, InputFile]:
        listings = await map_concurrently(list_files, list_patterns(patterns), LISTING_CONCURRENCY)
        return _index_files([file for listing in listings for file in listing])

    async def inspect_selection(
        selection: dict[str, InputFile], order: RowOrder | OrderRequest
    ) -> Dataset:
        files = list(selection.values())
        with ThreadBridge() as bridge:
            storage, options = ClientStorage(client, bridge), get_row_options(job.model)
            if sum(file.size for file in files) > SMALL_INPUT_SIZE:
                await storage.prefetch_headers(files)
            return await asyncio.to_thread(inspect_files, files, job.data, storage, options, order)

    train, holdout = await select_files(job.data.train), await select_files(job.data.holdout)
    _check_holdout(job, [file for name, file in holdout.items() if name in train and file.size])
    order = OrderRequest(job.training.seed, list(holdout.values()))
    inputs = Inputs(
        await inspect_selection(train, order),
        await inspect_selection(holdout, FILE_ORDER) if holdout else None,
    )
    if job.data.shuffle is None and inputs.train.order.is_mixed:
        _logger.warning("note: the training order is: %s", inputs.train.order.describe())
    if inputs.holdout is None or inputs.train.needs_staging:
        return inputs
    # How the holdout is split does not affect the model, and staging would delay round 1.
    return replace(inputs, holdout=skip_optional_staging(inputs.holdout))


def _index_files(files: list[InputFile]) -> dict[str, InputFile]:
    """Return `files` by their URL or by their path without symbolic links, which must be unique."""
    selection: dict[str, InputFile] = {}
    for file in files:
        name = file.name if file.bucket else os.path.realpath(file.name)
        if name in selection:
            raise InvalidJobError(
                f"{selection[name].name} is selected again as {file.name}, so its rows would repeat"
            )
        selection[name] = file
    return selection


def _check_holdout(job: Job, shared_files: list[InputFile]) -> None:
    """Note holdout files that are also trained on, or refuse them if a gate relies on them."""
    if not shared_files:
        return
    message = (
        f"data.train also selects {len(shared_files)} of the files of data.holdout, such as "
        f"{shared_files[0].name}, so the metrics overstate the model"
    )
    if job.registry is not None:
        raise InvalidJobError(f"{message}, and the gate of [registry] cannot rely on them")
    _logger.warning("note: %s", message)


async def _list_confirmed_objects(client: StoreClient, url: str) -> list[InputFile]:
    """Like `_list_objects`. An altered key or size would silently drop rows."""
    files = await _list_objects(client, url)
    sample = max(files, key=lambda file: file.size)
    if client.store.needs_confirmation(sample.bucket):
        # Only the response to a GET tells whether the store is the emulator.
        await client.get(Location(sample.bucket, sample.key), range(1))
    if not client.store.needs_confirmation(sample.bucket):
        return files
    for _ in range(MAX_CONFIRMATION_COUNT):
        previous_files = set(files)
        files = await _list_objects(client, url)
        if previous_files.issubset(files):  # New files may arrive at any time.
            return files
    raise StoreUnavailableError(f"{url}: consecutive listings differ")


async def _list_objects(client: StoreClient, url: str) -> list[InputFile]:
    bucket, _, pattern = url.removeprefix(URL_PREFIX).partition("/")
    try:
        # A key or a directory is found without listing its siblings.
        is_key = pattern and not pattern.endswith("/")
        info = await client.head(Location(bucket, pattern)) if is_key else None
        prefix = get_listing_prefix(pattern.rstrip("/") + "/") if pattern else ""
        objects = [info] if info else await client.list_objects(Location(bucket, prefix))
    except StoreUnavailableError:
        raise
    except StoreError as error:
        if "NoSuchBucket" in str(error):
            raise InvalidInputError(
                f"{url}: the job's store has no bucket {bucket}. Without --platform, "
                f"{PLATFORM_VARIABLE} or a [store] table, that store is the local emulator"
            ) from None
        raise InvalidInputError(f"{url}: {error}") from None
    by_key = {info.key: info for info in objects}
    keys = select_keys(pattern, by_key)
    if not keys:
        raise InvalidInputError(f"{url}: no input file matches this URL")
    return [
        InputFile(f"{URL_PREFIX}{bucket}/{key}", by_key[key].size, bucket, key, by_key[key].etag)
        for key in keys
    ]
