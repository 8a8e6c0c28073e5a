import asyncio
from types import SimpleNamespace

from scatterfit.worker.prefetch import Prefetcher, RowKey


def test_first_row_time_includes_the_processing_of_the_first_batch():
    async def iterate_batches(round_index, shard_index):
        for _ in range(3):
            yield SimpleNamespace(size=1)

    source = SimpleNamespace(iterate_batches=iterate_batches)

    async def list_first_row_times():
        prefetcher = Prefetcher(source, buffer_bytes=10)
        return [prefetcher.first_row_time async for _ in prefetcher.iterate_batches(RowKey(1, 0))]

    first, second, third = asyncio.run(list_first_row_times())
    assert first is None
    assert second is not None
    assert third == second
