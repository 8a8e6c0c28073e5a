"""The textbook scatter-reduce: W x W objects a round, dense float32, LIST polling.

It runs on the store emulator with the default latency, rate limits and bandwidth. To be fair, it
gets concurrent requests, retries, hedging, backoff and as many buckets as scatterfit, and it is
charged for nothing but the exchange: no cold start, no logs, no training and no CPU limit.

    python benchmarks/textbook_exchange.py --shard-count 32 --parameter-count 50000000
"""

import argparse
import asyncio
import multiprocessing
import socket
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import numpy as np
import uvloop

from scatterfit.config.platform import StoreConfig
from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.grid import split_evenly
from scatterfit.emulator.auth import WorkerIdentity, generate_credentials, issue_worker_credentials
from scatterfit.emulator.link import start_link_arbiter
from scatterfit.emulator.store import create_bucket, fetch_store_report, start_store_server
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

REQUEST_CONCURRENCY = 16
MEMORY_GB = 3008 / 1024


class TextbookWorker:
    def __init__(self, arguments, store, credentials, index):
        self.client = StoreClient(S3Store(store, credentials), Random(), retry_timeout_seconds=600)
        self.buckets = store.buckets
        self.index = index
        self.slices = split_evenly(arguments.parameter_count, arguments.shard_count)
        self.update = np.full(arguments.parameter_count, index + 1, np.float32)

    async def run_round(self, round_index):
        """Replace `update` by the sum of all workers' updates."""
        total = np.zeros(len(self.slices[self.index]), np.float32)

        async def send_slice(owner):
            location = self.get_location(f"{round_index}/to-{owner}/", owner, self.index)
            await self.client.put(location, memoryview(self.get_slice(owner)).cast("B"))

        def add_contribution(sender, values):
            np.add(total, values, out=total)

        def store_merged_slice(owner, values):
            self.get_slice(owner)[:] = values

        owners = np.roll(np.arange(len(self.slices)), -self.index).tolist()
        await asyncio.gather(
            map_concurrently(send_slice, owners, REQUEST_CONCURRENCY),
            self.receive_all(f"{round_index}/to-{self.index}/", self.index, add_contribution),
        )
        merged_location = self.get_location(f"{round_index}/merged/", round_index, self.index)
        await self.client.put(merged_location, memoryview(total).cast("B"))
        await self.receive_all(f"{round_index}/merged/", round_index, store_merged_slice)

    async def receive_all(self, prefix, stripe, consume):
        """List `prefix` until it has one object per worker, and read each as it appears."""
        seen = set()
        delay = 0.2

        async def receive_object(info):
            location = self.get_location(info.key, stripe)
            data = await self.client.get(location, expected_size=info.size)
            consume(int(info.key.removeprefix(prefix)), np.frombuffer(data, np.float32))

        while len(seen) < len(self.slices):
            listing = await self.client.list_objects(self.get_location(prefix, stripe))
            new = [info for info in listing if info.key not in seen]
            seen.update(info.key for info in new)
            self.client.random.shuffle(new)
            await map_concurrently(receive_object, new, REQUEST_CONCURRENCY)
            delay = 0.2 if new else min(2.0, 1.5 * delay)
            if not new:
                await asyncio.sleep(delay * self.client.random.uniform(0.5, 1.0))

    def get_location(self, prefix, stripe, suffix=""):
        return Location(self.buckets[stripe % len(self.buckets)], f"{prefix}{suffix}")

    def get_slice(self, index):
        return self.update[self.slices[index].start : self.slices[index].stop]


def run_worker(arguments, store, credentials, index, barrier):
    """Return the start time and the end time of each round. Every sum is checked."""

    async def run_rounds():
        worker = TextbookWorker(arguments, store, credentials, index)
        times = []
        for round_index in range(arguments.round_count):
            worker.update[:] = index + 1
            barrier.wait()
            start_time = time.time()
            await worker.run_round(round_index)
            times.append((start_time, time.time()))
            expected = arguments.shard_count * (arguments.shard_count + 1) // 2
            assert worker.update.min() == worker.update.max() == expected
        return times

    return uvloop.run(run_rounds())


async def run_fleet(arguments, store, root):
    listener = socket.create_server(("127.0.0.1", 0))
    context = multiprocessing.get_context("forkserver")
    loop = asyncio.get_running_loop()
    async with await start_link_arbiter(listener, root):
        with (
            context.Manager() as manager,
            ProcessPoolExecutor(arguments.shard_count, context) as executor,
        ):
            barrier = manager.Barrier(arguments.shard_count)
            workers = []
            for index in range(arguments.shard_count):
                identity = WorkerIdentity(index, *listener.getsockname())
                call = (arguments, store, issue_worker_credentials(root, identity), index, barrier)
                workers.append(loop.run_in_executor(executor, run_worker, *call))
            return await asyncio.gather(*workers)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-count", type=int, default=32)
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--bucket-count", type=int, default=8)
    arguments = parser.parse_args()
    root = generate_credentials()
    buckets = tuple(f"textbook-{index}" for index in range(arguments.bucket_count))
    with tempfile.TemporaryDirectory() as name:
        for bucket in buckets:
            create_bucket(Path(name), bucket)
        with start_store_server(Path(name), root) as server:
            store = StoreConfig(buckets=buckets, endpoint=server.endpoint)
            times = np.array(uvloop.run(run_fleet(arguments, store, root)))
            report = fetch_store_report(server.endpoint, root)
    round_seconds = times[:, :, 1].max(axis=0) - times[:, :, 0].min(axis=0)
    report.usage.gb_seconds = round_seconds.sum() * arguments.shard_count * MEMORY_GB
    cost = compute_cost(report.usage)
    utilization = report.cpu_seconds / report.process_count / report.uptime_seconds
    print(f"rounds: {np.round(round_seconds, 2).tolist()} s; {report.usage.requests}")
    print(f"store emulator utilization {utilization:.0%}")
    print(
        f"per round: {statistics.median(round_seconds):.2f} s, "
        f"{cost.requests / arguments.round_count:.4f} USD of requests, "
        f"{cost.total / arguments.round_count:.4f} USD in all, at list prices"
    )


if __name__ == "__main__":
    main()
