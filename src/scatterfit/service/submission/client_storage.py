"""How the client reads a job's input files while it inspects them."""

import asyncio
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from random import Random
from weakref import WeakKeyDictionary

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import (
    ThreadBridge,
    get_core_count,
    map_concurrently,
    run_coroutine,
)
from scatterfit.core.grid import split_evenly
from scatterfit.core.input_files import InputFile, Result, TailSource
from scatterfit.core.subprocesses import call_in_subprocess
from scatterfit.data.sources.local import LocalStorage
from scatterfit.protocol.inputs import StoreFileSource, read_input_range
from scatterfit.service.submission.listing import (
    LISTING_CONCURRENCY,
)
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Store
from scatterfit.storage.s3 import S3Store

SMALL_OBJECT_CACHE_SIZE = 256 << 20
MIN_PROCESS_FILE_COUNT = 700
"""A new process imports for about as long as it takes to read this many footers."""
MIN_PROCESS_COUNT = 3
"""A function that submits a scheduled job sees two cores, and has no memory for more processes."""
MAX_PROCESS_COUNT = 8
"""More would exceed a bucket's request rate."""

_GroupFunction = Callable[[Sequence[InputFile], TailSource], list[Result]]


@dataclass
class _SmallObjects:
    contents: dict[tuple[str, str | None], bytes] = field(default_factory=dict)
    """By name and ETag."""
    size: int = 0


_small_objects = WeakKeyDictionary[StoreClient, _SmallObjects]()
"""What a client has downloaded until the end of its next inspection."""


class ClientStorage(LocalStorage):
    """Reads local files and objects from threads."""

    def __init__(self, client: StoreClient | None, bridge: ThreadBridge) -> None:
        self._store_source = StoreFileSource(client, bridge) if client else None
        self._client = client
        self._bridge = bridge

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        if self._store_source is None or not file.bucket:
            return super().read_file(file, start, end)
        return self._store_source.read_file(file, start, end)

    def read_tails(self, files: Sequence[InputFile], size: int) -> list[Buffer]:
        async def read_tail(file: InputFile) -> Buffer:
            start = max(0, file.size - size)
            if self._client is None or not file.bucket:
                return await asyncio.to_thread(self.read_file, file, start, file.size)
            return await read_input_range(self._client, file, start, file.size)

        return self._bridge.run(map_concurrently(read_tail, files, LISTING_CONCURRENCY))

    def read_small_files(self, files: Sequence[InputFile]) -> list[Buffer]:
        """See `BatchSource`. The times, the join and the sample share one download of an object."""
        cache = _SmallObjects()
        if self._client is not None:
            cache = _small_objects.setdefault(self._client, cache)
        contents = {file: cache.contents.get((file.name, file.etag)) for file in files}
        missing = [file for file, data in contents.items() if data is None]
        size = max(file.size for file in files)
        for file, data in zip(missing, self.read_tails(missing, size), strict=True):
            contents[file] = content = bytes(data)
            if file.bucket and file.etag and cache.size + file.size <= SMALL_OBJECT_CACHE_SIZE:
                cache.contents[file.name, file.etag] = content
                cache.size += file.size
        return [contents[file] or b"" for file in files]

    def clear_cache(self) -> None:
        """Free the objects that `read_small_files` has downloaded through this client."""
        if self._client is not None:
            _small_objects.pop(self._client, None)

    def map_file_groups(
        self, function: _GroupFunction[Result], files: Sequence[InputFile]
    ) -> list[Result]:
        """Each request and each footer holds the GIL, so only processes use several cores."""
        store = self._client.store if self._client else None
        count = min(len(files) // MIN_PROCESS_FILE_COUNT, get_core_count(), MAX_PROCESS_COUNT)
        # The store of another platform may exist only in this process.
        if count < MIN_PROCESS_COUNT or not (store is None or type(store) is S3Store):
            return function(files, self)

        def call_for_group(indices: range) -> list[Result]:
            group = files[indices.start : indices.stop]
            return call_in_subprocess(partial(_call_with_store, function, group, store), sys.path)

        with ThreadPoolExecutor(count) as executor:
            groups = executor.map(call_for_group, split_evenly(len(files), count))
            return list(chain.from_iterable(groups))


def _call_with_store(
    function: _GroupFunction[Result], files: Sequence[InputFile], store: Store | None
) -> list[Result]:
    async def call_function() -> list[Result]:
        with ThreadBridge() as bridge:
            source = ClientStorage(StoreClient(store, Random()) if store else None, bridge)
            return await asyncio.to_thread(function, files, source)

    return run_coroutine(call_function())
