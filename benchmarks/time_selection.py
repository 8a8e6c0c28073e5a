"""Measures the client's listing and time selection of many Parquet files, at S3's latency.

Usage: python -m benchmarks.time_selection DIRECTORY [FILE_COUNT]
"""

import asyncio
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa

import scatterfit
from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import create_bucket, start_store_server
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.s3 import S3Store
from tests.data.writers import encode_table
from tests.minio import create_s3_client

ROW_COUNT = 400
"""With 40 columns, a file then exceeds the 64 KiB that the request for its footer reads."""


def encode_file(index):
    values = np.random.default_rng(index).integers(0, 2**40, (40, ROW_COUNT))
    seconds = 1_772_323_200 + index * ROW_COUNT + np.arange(ROW_COUNT)
    table = pa.table(list(values), [f"c{column}" for column in range(40)])
    return encode_table(table.append_column("time", pa.array(seconds, pa.timestamp("s"))))


async def measure_selection(config, credentials, keys):
    job = scatterfit.load_job({"data": {"train": "s3://logs/clicks", **keys}})
    client = StoreClient(S3Store(config, credentials), random.Random(0))
    start = time.perf_counter()
    selection = await select_inputs(job, client)
    print(f"{keys}: {len(selection.train)} files in {time.perf_counter() - start:.2f} s")


def main():
    directory = Path(sys.argv[1])
    file_count = int(sys.argv[2]) if len(sys.argv) > 2 else 4190
    credentials = generate_credentials()
    create_bucket(directory, "logs")
    with start_store_server(directory, credentials) as server, ThreadPoolExecutor(32) as executor:
        client = create_s3_client(server.endpoint, credentials)

        def upload_file(index):
            client.put_object(Bucket="logs", Key=f"clicks/part-{index}", Body=encode_file(index))

        list(executor.map(upload_file, range(file_count)))
        config = StoreConfig(buckets=("logs",), endpoint=server.endpoint)
        for keys in [{}, {"time": "time"}] * 3:
            asyncio.run(measure_selection(config, credentials, keys))


if __name__ == "__main__":
    main()
