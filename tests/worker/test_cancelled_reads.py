"""A task that is cancelled while its thread requests a batch."""

import asyncio
import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from scatterfit.core.concurrency import ThreadBridge
from scatterfit.worker.prefetch import Prefetcher, RowKey


def test_rows_can_be_read_after_a_cancellation_during_the_first_request(monkeypatch):
    submit_coroutine = asyncio.run_coroutine_threadsafe
    is_submitted = threading.Event()

    def submit_and_notify(*arguments):
        future = submit_coroutine(*arguments)
        is_submitted.set()
        return future

    async def iterate_batches(round_index, shard_index):
        for size in (1, 2, 3):
            await asyncio.sleep(0.001)
            yield SimpleNamespace(size=size)

    async def cancel_and_read():
        key = RowKey(1, 0)
        prefetcher = Prefetcher(SimpleNamespace(iterate_batches=iterate_batches), buffer_bytes=10)
        batches = prefetcher.iterate_batches(key)

        async def get_next_batch():
            return await anext(batches)

        with ThreadPoolExecutor(1) as executor, ThreadBridge() as bridge:
            request = executor.submit(bridge.run, get_next_batch())
            assert is_submitted.wait(60)  # Blocks the loop, which has not started the request.
        with pytest.raises(CancelledError):
            request.result()
        prefetcher.release(key)
        await asyncio.sleep(0.01)
        return [batch.size async for batch in prefetcher.iterate_batches(key)]

    monkeypatch.setattr(asyncio, "run_coroutine_threadsafe", submit_and_notify)
    assert asyncio.run(cancel_and_read()) == [1, 2, 3]
