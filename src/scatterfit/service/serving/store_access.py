"""Blocking access to the store, for callers that are generators or have no event loop."""

import asyncio
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from scatterfit.core.concurrency import (
    ThreadBridge,
    map_concurrently,
    run_in_new_loop,
    start_daemon_thread,
)
from scatterfit.core.input_files import InputFile
from scatterfit.core.output_paths import parse_output_url
from scatterfit.data.sources.listing import list_local_files
from scatterfit.errors import BucketNotFoundError, InvalidInputError
from scatterfit.models.serving.export import ModelDescription, TrainedModel
from scatterfit.models.serving.export_files import TENSOR_FILE_NAME
from scatterfit.models.serving.serving_input import ListedFiles, is_url
from scatterfit.models.serving.stored_export import load_stored_export, read_description
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.connection import open_connection
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.listing import list_input_files, resolve_catalog_patterns
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


class StoredExport(NamedTuple):
    description: ModelDescription
    files: tuple[InputFile, ...]
    """The tensor file, and then the table's shards."""


class StoreAccess:
    """Lists and reads objects and local files. `client` may be None if no name is a URL."""

    def __init__(self, client: StoreClient | None, bridge: ThreadBridge) -> None:
        self.client = client
        self.bridge = bridge
        self.source = ClientStorage(client, bridge)

    def list_files(self, patterns: Sequence[str]) -> ListedFiles:
        table_schemas: dict[str, bytes] = {}
        files = self.bridge.run(list_input_files(patterns, self.client, table_schemas))
        return ListedFiles(files, table_schemas, self.source)

    def find_tensor_file(self, name: str) -> InputFile:
        """Return the current version of the file that commits the export `name`, or that it is."""
        if name.endswith(".safetensors") and (file := self.bridge.run(self._find_file(name))):
            return file
        return self._find_export_files(name, [TENSOR_FILE_NAME])[0]

    def list_export(self, file: InputFile) -> StoredExport:
        """Return the export whose tensor file is `file`."""
        description = read_description(file, self.source)
        names = [shard.file_name.rpartition("/")[2] for shard in description.table_shards]
        directory = file.name.rpartition("/")[0]
        return StoredExport(description, (file, *self._find_export_files(directory, names)))

    def load_export(self, name: str) -> tuple[TrainedModel, InputFile]:
        """Download the export `name`, and return it with its tensor file.

        This starts again if another export replaces it meanwhile. A further export may restore it
        with the same ETag, so an error counts only in the second attempt at one tensor file.
        """
        failed_file = None
        while True:
            file = self.find_tensor_file(name)
            try:
                return load_stored_export(self.list_export(file).files, self.source), file
            except InvalidInputError:
                if file == failed_file:
                    raise
                failed_file = file

    def _find_export_files(self, name: str, file_names: Sequence[str]) -> list[InputFile]:
        async def find_export_file(file_name: str) -> InputFile:
            path = f"{name.rstrip('/')}/{file_name}"
            if (file := await self._find_file(path)) is None:
                raise InvalidInputError(f"{name} is not an exported model: {path} is missing")
            return file

        return self.bridge.run(map_concurrently(find_export_file, file_names))

    async def _find_file(self, name: str) -> InputFile | None:
        if self.client is None or not (url := parse_output_url(name)):
            return list_local_files(name)[0] if Path(name).is_file() else None
        try:
            info = await self.client.head_confirmed(Location(*url))
        except BucketNotFoundError:
            return None
        return InputFile(name, info.size, url[0], etag=info.etag) if info else None


@contextmanager
def open_store_access(platform: PlatformSource, names: Sequence[str]) -> Iterator[StoreAccess]:
    """Open `platform` only if one of `names` is in a store. A catalog can have local tables."""
    with ExitStack() as stack:
        client = None
        if any(map(is_url, resolve_catalog_patterns(names))):
            client = stack.enter_context(open_connection(platform)).client
        yield StoreAccess(client, stack.enter_context(_run_event_loop()))


@contextmanager
def _run_event_loop() -> Iterator[ThreadBridge]:
    opened: Future[ThreadBridge] = Future()
    closed: Future[None] = Future()

    async def hold_bridge() -> None:
        with ThreadBridge() as bridge:
            opened.set_result(bridge)
            await asyncio.wrap_future(closed)

    start_daemon_thread(run_in_new_loop, hold_bridge())
    try:
        yield opened.result()
    finally:
        closed.set_result(None)
