"""Compares the join's bill and memory for many copies of one row id and as many distinct ids.

    python -m benchmarks.frequent_row_id DIRECTORY --copy-count 400000000

It writes each input to the directory, joins it on emulated workers, and checks the counts against
DuckDB. The emulator stores about 13 bytes for each row there. Dollars are at list prices.
"""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from benchmarks.join_workers import run_join_stage
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.core.billing import compute_cost
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store import link_file
from scatterfit.storage.interface import Location

FILE_ROW_COUNT = 4_200_000
OTHER_ID_INTERVAL = 21
"""Every so many rows, one has its own id in both inputs."""
MILLISECONDS_PER_HOUR = 3_600_000
START_TIME = np.datetime64("2026-03-01", "ms")
COUNT_QUERY = """
SELECT count(*) FILTER (id != 0), count(*) FILTER (id = 0), count(*) FROM read_parquet($rows)
"""
"""The other ids are distinct by construction, which would take DuckDB gigabytes to confirm."""


def write_hour(directory, has_copies, hour):
    random = np.random.default_rng(hour)
    indices = hour * FILE_ROW_COUNT + np.arange(FILE_ROW_COUNT)
    has_own_id = indices % OTHER_ID_INTERVAL == 0
    ids = np.where(has_own_id | (not has_copies), 1 + indices, 0)
    times = START_TIME + indices * MILLISECONDS_PER_HOUR // FILE_ROW_COUNT
    rows = {"id": ids, "time": times, "site": random.integers(4, size=len(ids), dtype=np.int8)}
    is_clicked = has_own_id & (random.random(len(ids)) < 0.05)
    clicks = {"id": ids[is_clicked], "time": times[is_clicked] + 5000}
    for name, columns in {"rows": rows, "clicks": clicks}.items():
        pq.write_table(
            pa.table(columns),
            directory / f"{name}-{hour:04}.parquet",
            compression="zstd",
            use_dictionary=False,
        )
    return int(is_clicked.sum())


def measure_join(directory, has_copies, options):
    hour_count = round(options.copy_count * OTHER_ID_INTERVAL / 20 / FILE_ROW_COUNT)
    with ThreadPoolExecutor(3) as executor:
        click_count = sum(
            executor.map(partial(write_hour, directory, has_copies), range(hour_count))
        )
    with open_local_emulator(directory / "emulator", EmulatorConfig()) as platform:
        bucket = platform.store.buckets[0]
        for path in directory.glob("*.parquet"):
            location = Location(bucket, path.name.replace("-", "/"))
            link_file(directory / "emulator" / "store", location, path)
        events = {"input": f"s3://{bucket}/clicks", "key": "id", "time": "time"}
        data = {"train": f"s3://{bucket}/rows", "time": "time", "row_id": "id", "label": "clicked"}
        data["events"] = {"clicked": events | {"window_seconds": [0, 60]}}
        job = {
            "data": data | {"categorical": ["site"]},
            "model": {"parameter_count": 100_000},
            "training": {"shard_count": options.worker_count, "tune": False},
            "workers": {"count": options.worker_count, "memory_mb": options.memory_mb},
        }
        usages, manifest, spec, _ = run_join_stage(job, platform)
    counts = manifest.revision.join
    parameters = {"rows": f"{directory}/rows-*.parquet"}
    ((other_count, copy_count, record_count),) = duckdb.execute(COUNT_QUERY, parameters).fetchall()
    assert counts.row_count == other_count + bool(copy_count)
    assert counts.duplicate_row_count == record_count - counts.row_count
    assert [row_id.record_count for row_id in counts.frequent_ids] == [copy_count] * has_copies
    label = counts.labels["clicked"]
    assert (label.event_count, label.unmatched_event_count) == (click_count, 0)
    result = usages[max(usages)]
    # A run that continues deletes the records two rounds later.
    usage = replace(result.usage, short_lived_bytes=result.usage.stored_bytes)
    print(
        f"{copy_count:,} copies among {record_count:,} records, "
        f"{spec.stages[0].shard_count} shards: {manifest.commit_time - spec.submit_time:.1f} s, "
        f"{usage.invocation_count} invocations, "
        f"{max(record.peak_rss_bytes for record in result.invocations) >> 20} MB, "
        f"{usage.requests}, {compute_cost(usage)}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--copy-count", type=float, default=4e8)
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--memory-mb", type=int, default=1024)
    options = parser.parse_args()
    for has_copies in (True, False):
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            measure_join(Path(name), has_copies, options)


if __name__ == "__main__":
    main()
