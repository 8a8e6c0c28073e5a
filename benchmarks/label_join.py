"""Times the label join in one process beside DuckDB's, and compares the flags of every row.

    python -m benchmarks.label_join DIRECTORY

`benchmarks.fortnight_logs` writes the directory. Both read the files on one thread, and return the
positions of the duplicates and of the labelled rows. `benchmarks.join_workers` measures real
workers.
"""

import argparse
import asyncio
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import numpy as np

from scatterfit.config.job import load_job
from scatterfit.core.memory import retain_freed_memory
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.creation import create_join
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT
from scatterfit.preparation.join.local import run_join
from scatterfit.preparation.join.warmup import compile_join_kernels
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.synthetic.streams.workload import WINDOW_SECONDS

STREAM_NAMES = {"clicked": "clicks", "converted": "conversions"}
QUERY = """
WITH records AS NOT MATERIALIZED (
    SELECT impression_id AS id, epoch_us(event_time) AS time,
        (file_index::BIGINT << $shift) + file_row_number AS position
    FROM read_parquet($rows, hive_partitioning = false)
), kept AS MATERIALIZED (
    SELECT id, min(time::HUGEINT << 64 | position) AS first, count(*) AS count
    FROM records GROUP BY id
), events AS (
    SELECT *, 2 AS flag, 3600000000 AS upper FROM read_json($clicked, columns = $columns)
    UNION ALL
    SELECT *, 4, 604800000000 FROM read_json($converted, columns = $columns)
)
SELECT (first & 9223372036854775807)::BIGINT AS position, bit_or(flag) AS flags
FROM kept JOIN events ON id = impression_id
WHERE epoch_us(event_time) - (first >> 64)::BIGINT BETWEEN -300000000 AND upper
GROUP BY 1 HAVING flags & 2
UNION ALL
SELECT position, 1 FROM records JOIN (FROM kept WHERE count > 1) USING (id)
WHERE position != first & 9223372036854775807
"""


def create_data_table(directory):
    """Return the `[data]` table of the fortnight job, with only two of its features."""
    keys = {"key": "impression_id", "time": "event_time"}
    return {
        "train": f"{directory}/impressions",
        "time": "event_time",
        "row_id": "impression_id",
        "label": list(STREAM_NAMES),
        "conditional_labels": {"converted": "clicked"},
        "categorical": ["country", "os"],
        "events": {
            name: keys
            | {"input": f"{directory}/{stream}", "window_seconds": WINDOW_SECONDS[stream]}
            for name, stream in STREAM_NAMES.items()
        },
    }


def run_product(join, config):
    start_time = time.process_time()
    source = run_join(join, config, join.rows.files, LocalStorage(), thread_count=1)
    seconds = time.process_time() - start_time
    entries = []
    for file_index in range(len(join.rows.files)):
        start, end = ((file_index + step) << join.file_shift for step in (0, 1))
        for index in source.counts.list_sources([start, end - 1]):
            entries.append(source.read_entries(index, file_index) + (start << FLAG_BIT_COUNT))
    return np.concatenate(entries), seconds, source.counts


def run_duckdb(join, memory_gb):
    paths = {name: [file.path for file in stream.files] for name, stream in join.events.items()}
    parameters = paths | {
        "rows": [file.path for file in join.rows.files],
        "shift": join.file_shift,
        "columns": {"impression_id": "VARCHAR", "event_time": "TIMESTAMP"},
    }
    with TemporaryDirectory() as directory:
        settings = {"threads": 1, "memory_limit": f"{memory_gb}GB", "temp_directory": directory}
        with duckdb.connect(config=settings) as connection:
            connection.execute("SET enable_progress_bar = false")
            start_time = time.process_time()
            result = connection.execute(QUERY, parameters).fetchnumpy()
            seconds = time.process_time() - start_time
    return np.sort(result["position"] << FLAG_BIT_COUNT | result["flags"]), seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--duckdb-memory-gb", type=int, default=9)
    options = parser.parse_args()
    retain_freed_memory()  # As a worker does.
    compile_join_kernels()
    job = load_job({"data": create_data_table(options.directory), "model": {"type": "deepfm"}})
    selection = asyncio.run(select_inputs(job, None))
    join = create_join(job.data, selection.listed_rows, selection.events, LocalStorage())
    for _ in range(options.repeat_count):
        entries, seconds, counts = run_product(join, job.data)
        expected_entries, duckdb_seconds = run_duckdb(join, options.duckdb_memory_gb)
        assert np.array_equal(entries, expected_entries)
        nanoseconds = [round(1e9 * value / counts.row_count) for value in (seconds, duckdb_seconds)]
        print(f"CPU per impression: {nanoseconds[0]} ns, DuckDB {nanoseconds[1]} ns", flush=True)
    print(counts.row_count, counts.duplicate_row_count, counts.labels)


if __name__ == "__main__":
    main()
