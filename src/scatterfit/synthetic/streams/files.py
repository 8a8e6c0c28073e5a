"""Writes the streams to `STREAM/dt=DAY/hour=HOUR/` directories, by the time of arrival.

Each file is a function of the workload alone, so any number of machines can divide the files.
"""

import datetime
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from isal import igzip

from scatterfit.core.grid import split_evenly
from scatterfit.synthetic.streams.deliveries import STREAM_NAMES, count_records, create_schedule
from scatterfit.synthetic.streams.tables import generate_stream_table
from scatterfit.synthetic.streams.workload import FIRST_DAY, HOUR_MS, WINDOW_SECONDS, StreamWorkload

FILE_ROW_COUNTS = {"impressions": 1_500_000, "clicks": 10_000_000, "conversions": 100_000_000}
"""About how many impressions a file of each stream stands for, at most."""
ROW_GROUP_ROW_COUNT = 250_000


class StreamFile(NamedTuple):
    path: str
    """Relative to the directory of the streams."""
    stream: str
    arrival_times: range
    impression_count: int
    """About how many impressions it stands for."""


def list_stream_files(workload: StreamWorkload) -> list[StreamFile]:
    """Return the files of all records. The last ones arrive ten days after the impressions."""
    return [file for stream in STREAM_NAMES for file in _iterate_files(workload, stream)]


def write_stream_file(workload: StreamWorkload, file: StreamFile, directory: Path) -> None:
    """Write impressions as Parquet and events as gzip JSON lines, unless there is no record."""
    start = file.arrival_times.start
    parts = split_evenly(len(file.arrival_times), 1 + file.impression_count // ROW_GROUP_ROW_COUNT)
    table = pa.concat_tables(
        generate_stream_table(workload, file.stream, start + part.start, start + part.stop)
        for part in parts
    )
    if not len(table):
        return
    path = directory / file.path
    path.parent.mkdir(parents=True, exist_ok=True)
    if file.stream in WINDOW_SECONDS:
        times = pc.strftime(table["event_time"].cast(pa.timestamp("ms")), "%Y-%m-%dT%H:%M:%SZ")
        records = table.set_column(1, "event_time", times).to_pylist()
        path.write_bytes(igzip.compress(msgspec.json.Encoder().encode_lines(records), mtime=0))
    else:
        pq.write_table(table, path, row_group_size=ROW_GROUP_ROW_COUNT)


def _iterate_files(workload: StreamWorkload, stream: str) -> Iterator[StreamFile]:
    max_delay = int(create_schedule(workload.seed, stream).arrival_delays.max())
    starts = range(0, (24 * workload.day_count + 2) * HOUR_MS + max_delay, HOUR_MS)
    totals = [count_records(workload, stream, time) for time in starts]
    suffix = "jsonl.gz" if stream in WINDOW_SECONDS else "parquet"
    for start, (first, end) in zip(starts, pairwise(totals), strict=False):
        time = FIRST_DAY + datetime.timedelta(milliseconds=start)
        file_count = -((first - end) // FILE_ROW_COUNTS[stream])
        for index, part in enumerate(split_evenly(HOUR_MS, file_count) if file_count else ()):
            path = f"{stream}/dt={time:%Y-%m-%d}/hour={time:%H}/part-{index:05d}.{suffix}"
            times = range(start + part.start, start + part.stop)
            yield StreamFile(path, stream, times, (end - first) // file_count)
