"""Counts the bytes that a job reads for one day of an unpartitioned, time-clustered Delta table.

Usage: python -m benchmarks.range_bytes DIRECTORY DAY_COUNT DAY_ROWS FILE_ROWS GROUP_ROWS

Each shard has a reader of its own, like a worker. DIRECTORY keeps the table.
"""

import asyncio
import datetime
import os
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import convert_to_deltalake

import scatterfit
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant
from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs

FIRST_DAY = datetime.date(2025, 1, 1)
NAMES = [f"c{index}" for index in range(16)]


def write_table(directory, day_count, day_row_count, file_row_count, group_row_count):
    directory.mkdir(parents=True)
    generator = np.random.default_rng(0)
    row_count = day_count * day_row_count
    for start in range(0, row_count, file_row_count):
        rows = np.arange(start, min(row_count, start + file_row_count))
        times = parse_instant(str(FIRST_DAY)) + rows * (MICROSECONDS_PER_DAY // day_row_count)
        columns = {
            name: (2 ** (generator.random(len(rows)) * (4 + 2 * index))).astype(np.int64)
            for index, name in enumerate(NAMES)
        }
        columns["label"] = generator.random(len(rows)) < 0.02 + 0.02 * (columns["c0"] % 2)
        columns["time"] = pa.array(times, pa.timestamp("us", "UTC"))
        pq.write_table(pa.table(columns), directory / f"{start}.parquet", group_row_count)
    convert_to_deltalake(directory)


def count_reads():
    """Return the list to which each read of a local file appends its size."""
    sizes = []
    read_file = LocalStorage.read_file

    def read_and_count(storage, file, start, end):
        sizes.append(end - start)
        return read_file(storage, file, start, end)

    LocalStorage.read_file = read_and_count
    return sizes


def main():
    os.environ["SCATTERFIT_CACHE"] = ""
    day_count, day_row_count, *counts = map(int, sys.argv[2:])
    directory = Path(sys.argv[1], "-".join(sys.argv[2:]))
    if not directory.exists():
        write_table(directory, day_count, day_row_count, *counts)
    day_size = sum(path.stat().st_size for path in directory.glob("*.parquet")) / day_count
    days = [str(FIRST_DAY + datetime.timedelta(day_count // 2 + shift)) for shift in (0, 1)]
    data = {"train": str(directory), "categorical": NAMES, "time": "time", "train_range": days}
    sizes = count_reads()
    job, inputs = asyncio.run(freeze_inputs(scatterfit.load_job({"data": data}), None))
    training = resolve_computation(job, inputs.train).training
    inspected_size = sum(sizes)
    row_count = 0
    for shard_index in range(training.shard_count):
        reader = RowReader(inputs.train, training.shard_count, LocalStorage())
        for round_index in range(1, training.round_count + 1):
            batches = reader.read_round(training, round_index, shard_index, reads_ahead=True)
            row_count += sum(batch.row_count for batch in batches)
    assert row_count == day_row_count * training.epoch_count, row_count
    print(
        f"{day_size / 1e6:.1f} MB a day, {training.shard_count} shards, {training.round_count} "
        f"rounds: inspection {inspected_size / day_size:.2f}, total {sum(sizes) / day_size:.2f}"
    )


if __name__ == "__main__":
    main()
