"""Downloads of logs beside those of an exchange, on a virtual clock."""

import asyncio
from random import Random

import pytest

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.concurrency import gather, get_monotonic_time
from scatterfit.storage.client import StoreClient
from scatterfit.storage.download_queue import MAX_WAIT_SECONDS, MIN_QUEUED_SIZE, DownloadQueue
from scatterfit.storage.interface import Location
from simulation.loop import Process, VirtualLoop
from simulation.resources import SharedResource

LARGE_SIZE = 13_000_000


def run_virtually(create_coroutine):
    loop = VirtualLoop()
    task = Process(loop, "worker").start(create_coroutine(loop))
    assert loop.run_until(task.done, 1000)
    return task.result()


def list_start_times(sizes, seconds=0.1, is_limited=True):
    async def download_all(_):
        queue = DownloadQueue()
        queue.is_limited = is_limited

        async def download_range(size):
            async with queue.admit_download(size):
                start_time = get_monotonic_time()
                await asyncio.sleep(seconds)
            return start_time

        return await gather(map(download_range, sizes))

    return run_virtually(download_all)


def test_large_downloads_start_in_order_and_two_at_a_time():
    assert list_start_times([LARGE_SIZE] * 5) == pytest.approx([0, 0, 0.1, 0.1, 0.2])
    assert list_start_times([LARGE_SIZE] * 5, is_limited=False) == [0] * 5


def test_small_downloads_are_not_slowed_down():
    assert list_start_times([2**20] * 7) == pytest.approx([0] * 6 + [0.1])
    assert list_start_times([LARGE_SIZE] * 3 + [MIN_QUEUED_SIZE - 1])[-1] == 0


def test_downloads_that_hang_block_no_other():
    assert list_start_times([LARGE_SIZE] * 3, seconds=100)[-1] == pytest.approx(MAX_WAIT_SECONDS)


class LinkStore:
    def __init__(self, loop, hanging_key=None):
        self.link = SharedResource(loop, WORKER_BYTES_PER_SECOND)
        self.keys = []
        self.hanging_key = hanging_key

    async def get(self, location, byte_range, _):
        self.keys.append(location.key)
        hangs = location.key == self.hanging_key and self.keys.count(location.key) == 1
        await asyncio.sleep(100 if hangs else 0.03)
        await self.link.consume(len(byte_range))
        return b"x"


@pytest.mark.parametrize("hanging_key", [None, "log"])
def test_a_download_is_hedged_only_if_later_ones_do_not_explain_its_time(hanging_key):
    async def count_log_requests(loop):
        store = LinkStore(loop, hanging_key)
        client = StoreClient(store, Random(0))

        async def read_section(index):
            await asyncio.sleep(0.1 + 0.05 * (index // 4))
            await client.get(Location("run", f"section-{index}"), range(1_400_000))

        log_read = client.get(Location("logs", "log"), range(LARGE_SIZE))
        await gather([log_read, *map(read_section, range(16))])
        assert loop.now < 1
        return store.keys.count("log")

    assert run_virtually(count_log_requests) == (2 if hanging_key else 1)
