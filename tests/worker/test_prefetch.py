import asyncio
from types import SimpleNamespace

from hypothesis import given
from hypothesis import strategies as st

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


@given(st.lists(st.integers(1, 5), max_size=4), st.integers(0, 12))
def test_previewed_rows_are_read_again_only_if_they_exceed_the_budget(sizes, retained_bytes):
    key = RowKey(1, 0)
    read_keys = []

    async def iterate_batches(*key):
        read_keys.append(key)
        for size in sizes:
            yield SimpleNamespace(size=size)

    async def read_twice():
        source = SimpleNamespace(iterate_batches=iterate_batches)
        prefetcher = Prefetcher(source, 3, retained_bytes)
        prefetcher.set_plan([key])
        previewed = [batch.size async for batch in prefetcher.preview_batches(key)]
        prefetcher.release(key, is_preview=True)
        return previewed, [batch.size async for batch in prefetcher.iterate_batches(key)]

    assert asyncio.run(read_twice()) == (sizes, sizes)
    assert read_keys == [key] * (1 + (sum(sizes) > retained_bytes))


@given(st.lists(st.integers(1, 5), max_size=4), st.integers(0, 12), st.integers(1, 12))
def test_rows_that_are_retained_after_their_prefetch_are_read_once(
    sizes, retained_bytes, buffer_bytes
):
    key = RowKey(1, 0)
    read_keys = []

    async def iterate_batches(*key):
        read_keys.append(key)
        for size in sizes:
            await asyncio.sleep(0)
            yield SimpleNamespace(size=size)

    async def retain_and_read():
        source = SimpleNamespace(iterate_batches=iterate_batches)
        prefetcher = Prefetcher(source, buffer_bytes, retained_bytes)
        prefetcher.set_plan([key])
        retained = await prefetcher.retain_when_read(key)
        return retained, [batch async for batch in prefetcher.iterate_batches(key)]

    retained, consumed = asyncio.run(retain_and_read())
    assert [batch.size for batch in consumed] == sizes
    assert retained == (consumed if sum(sizes) <= min(retained_bytes, buffer_bytes - 1) else None)
    assert read_keys == [key]


def test_no_batch_is_read_during_a_pause():
    batch_indices = []

    async def iterate_batches(*_):
        for index in range(3):
            batch_indices.append(index)
            yield SimpleNamespace(size=1)

    async def read_after_pause():
        prefetcher = Prefetcher(SimpleNamespace(iterate_batches=iterate_batches), 10, 10)
        with prefetcher.pause_reads():
            with prefetcher.pause_reads():
                prefetcher.set_plan([RowKey(1, 0)])
            for _ in range(10):
                await asyncio.sleep(0)
        with prefetcher.pause_reads():  # The end of the first pause has woken the read.
            for _ in range(10):
                await asyncio.sleep(0)
            assert batch_indices == []
        return await prefetcher.retain_when_read(RowKey(1, 0))

    assert len(asyncio.run(read_after_pause())) == 3
