import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from scatterfit.worker.prefetch import Prefetcher, RowKey


def test_first_row_time_includes_the_processing_of_the_first_batch():
    source = Mock(list_chunks=lambda *_: [SimpleNamespace(size=1)] * 3, read_chunk=AsyncMock())

    async def list_first_row_times():
        prefetcher = Prefetcher(source, buffer_bytes=10)
        return [prefetcher.first_row_time async for _ in prefetcher.iterate_batches(RowKey(1, 0))]

    first, second, third = asyncio.run(list_first_row_times())
    assert first is None
    assert second is not None
    assert third == second
