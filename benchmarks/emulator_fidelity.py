"""Compare the store emulator's latency, throttling, bandwidth and bill with its settings.

Also measures its capacity with all limits off. Run: python benchmarks/emulator_fidelity.py
"""

import asyncio
import collections
import contextlib
import socket
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from scatterfit.config.platform import StoreConfig
from scatterfit.core import latency
from scatterfit.emulator import store as emulator
from scatterfit.emulator.auth import WorkerIdentity, generate_credentials, issue_worker_credentials
from scatterfit.emulator.link import start_link_arbiter
from scatterfit.emulator.store import INSTANT_SETTINGS, StoreSettings
from scatterfit.errors import StoreThrottledError
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store

ROOT = generate_credentials()
BUCKETS = ("bucket-0", "bucket-1")
SMALL = Location(BUCKETS[0], "small")
LARGE_BYTES = 64_000_000
PROCESS_COUNT = 4


@contextlib.asynccontextmanager
async def start_emulator(directory, settings):
    """Yield a worker's store client, and a function that fetches the server's report."""
    listener = socket.create_server(("127.0.0.1", 0))
    worker = issue_worker_credentials(ROOT, WorkerIdentity(0, *listener.getsockname()))
    run_id = str(time.time_ns())
    start_time = time.monotonic()
    with emulator.start_store_server(directory, ROOT, settings, process_count=PROCESS_COUNT) as s:
        print(f"(server started in {time.monotonic() - start_time:.2f} s)")
        async with await start_link_arbiter(listener, ROOT):
            store = S3Store(StoreConfig(buckets=BUCKETS, endpoint=s.endpoint), worker, run_id)
            yield store, lambda: emulator.fetch_store_report(s.endpoint, ROOT, run_id)


async def run_load(send_request, concurrency, seconds):
    """Return the latencies of successful requests, the throttled count and the elapsed time."""
    latencies = []
    counts = collections.Counter()
    start_time = time.monotonic()

    async def send_requests(index):
        while (request_time := time.monotonic()) < start_time + seconds:
            try:
                await send_request(index)
                latencies.append(time.monotonic() - request_time)
            except StoreThrottledError:
                counts["throttled"] += 1

    await asyncio.gather(*map(send_requests, range(concurrency)))
    return np.array(latencies), counts["throttled"], time.monotonic() - start_time


def write_small_object(store, index):
    return store.put(Location(BUCKETS[0], f"written/{index}"), bytes(1000))


async def measure_latency(directory):
    async with start_emulator(directory, StoreSettings()) as (store, fetch_report):
        reads, _, _ = await run_load(lambda _: store.get(SMALL), 50, 5)
        writes, _, _ = await run_load(lambda index: write_small_object(store, index), 25, 5)
        print(f"bill: sent {len(reads)} GET, {len(writes)} PUT; {fetch_report().usage}")
    probabilities = latency.PROBABILITIES[1:8]
    for name, samples, table in [
        ("GET", reads, latency.READ_QUANTILES_MS),
        ("PUT", writes, latency.WRITE_QUANTILES_MS),
    ]:
        measured = np.quantile(samples * 1000, probabilities).round(1).tolist()
        print(f"{name} ms at {probabilities}: set {table['standard'][1:8]}, measured {measured}")


async def measure_throttling(directory):
    """The limits are a tenth of the defaults, so that one client process can exceed them."""
    settings = replace(INSTANT_SETTINGS, reads_per_second=550.0, writes_per_second=350.0)
    async with start_emulator(directory, settings) as (store, fetch_report):
        for name, rate, send_request in [
            ("GET", settings.reads_per_second, lambda _: store.get(SMALL)),
            ("PUT", settings.writes_per_second, lambda index: write_small_object(store, index)),
        ]:
            admitted, throttled_count, seconds = await run_load(send_request, 32, 3)
            expected_count = rate * (seconds + settings.burst_seconds)
            print(
                f"{name} admitted: expected {expected_count:.0f}, measured {len(admitted)}; "
                f"{throttled_count} throttled"
            )
        print(f"bill: {fetch_report().usage.requests}")


async def measure_bandwidth(directory):
    settings = replace(StoreSettings(), latency_profile=None, reads_per_second=None)
    data = memoryview(bytes(LARGE_BYTES))
    async with start_emulator(directory, settings) as (store, _):

        def read_range(index, size):
            return store.get(Location(BUCKETS[index % 2], "large"), range(size))

        def write_object(index, size):
            return store.put(Location(BUCKETS[index % 2], "upload"), data[:size])

        async def measure_rate(name, transfer, concurrency, size):
            done, _, seconds = await run_load(lambda index: transfer(index, size), concurrency, 1.5)
            print(f"{name}, {concurrency} x {size} B: {len(done) * size / seconds / 1e6:.1f} MB/s")

        await measure_rate("download", read_range, 1, LARGE_BYTES)
        await measure_rate("download", read_range, 32, 200_000)
        await asyncio.gather(
            measure_rate("duplex download", read_range, 8, 8_000_000),
            measure_rate("duplex upload", write_object, 8, 8_000_000),
        )
        background = asyncio.gather(*(read_range(index, 16_000_000) for index in range(8)))
        samples, _, _ = await run_load(lambda index: read_range(index, 100_000), 1, 1)
        await background
        print(f"100 kB beside 8 downloads: expected 11.5 ms, {np.median(samples) * 1000:.1f} ms")


async def measure_capacity(directory):
    async with start_emulator(directory, INSTANT_SETTINGS) as (store, fetch_report):
        large = Location(BUCKETS[0], "large")
        for unit, units_per_request, concurrency, send_request in [
            ("GETs of 1 kB", 1, 128, lambda _: store.get(SMALL)),
            ("PUTs of 1 kB", 1, 64, lambda index: write_small_object(store, index)),
            ("MB downloaded", 8, 8, lambda _: store.get(large, range(8_000_000))),
        ]:
            start_cpu_seconds = fetch_report().cpu_seconds
            done, _, _ = await run_load(send_request, concurrency, 2)
            rate = len(done) * units_per_request / (fetch_report().cpu_seconds - start_cpu_seconds)
            print(f"{unit} per server CPU-second: {rate:.0f}")


async def main():
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        for name, size in [("small", 1000), ("large", LARGE_BYTES)]:
            (directory / name).write_bytes(bytes(size))
            for bucket in BUCKETS:
                emulator.link_file(directory, Location(bucket, name), directory / name)
        for measure in [measure_latency, measure_throttling, measure_bandwidth, measure_capacity]:
            await measure(directory)


if __name__ == "__main__":
    uvloop.run(main())
