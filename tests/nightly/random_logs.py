"""Logs that random operations rewrite, move and restore. A row is its time, which is unique."""

import asyncio
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from pyarrow import csv, parquet

from scatterfit.config.times import MICROSECONDS_PER_HOUR, parse_instant
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.nightly.idle_nights import get_date, get_day

BUCKET = "scatterfit-0"
"""The first bucket of an emulator, where earlier releases have stored their chains."""
ROOTS = ("logs", "moved", f"s3://{BUCKET}/logs")
DIRECTORIES = ("raw", "compacted")
HOURS = (0, 13, 23)
"""Few hours, so that late rows often share one with trained rows."""


class LogFile(NamedTuple):
    day: int
    rows: frozenset[int]
    content: bytes


def get_start(day):
    return parse_instant(str(get_date(day)))


def get_location(url):
    return Location(BUCKET, url.removeprefix(f"s3://{BUCKET}/"))


def get_hour(row):
    return row // MICROSECONDS_PER_HOUR


class Logs:
    """Files in `ROOT/DIRECTORY/dt=DAY/`. With `has_time`, a file may have rows of another day."""

    def __init__(self, random, platform, has_time):
        self.random = random
        self.platform = platform
        self.has_time = has_time
        self.root = random.choice(ROOTS)
        self.suffixes = ["parquet", "parquet", "csv"]
        self.files = {}
        self.arrival_days = {}
        """By row."""
        self.day_count = 0
        self._stored = {}

    def append_days(self, day_count):
        for day in range(self.day_count, day_count):
            rows = self._draw_rows(day, 60, day)
            if self.has_time and day and self.random.random() < 0.3:
                rows |= self._draw_rows(day - 1, 3, day)
            self._add_files("raw", day, rows)
        self.day_count = max(day_count, self.day_count)

    def append_late_file(self):
        """It may be listed a night before its arrival day ends."""
        day = self._draw_day()
        arrival_day = self.day_count - self.random.choice([0, 0, 1])
        rows = self._draw_rows(day, self.random.choice([1, 8, 90]), arrival_day)
        self._add_file(f"raw/dt={get_date(day)}", day, rows)

    def rewrite_day(self, kept_rows=(), is_erasing=False):
        """Rewrite the day's files, except some at random and those that have `kept_rows`."""
        day = self._draw_day()
        is_whole = self.random.random() < 0.7
        names = [
            name
            for name, file in self.files.items()
            if file.day == day and file.rows.isdisjoint(kept_rows)
            if is_whole or self.random.random() < 0.5
        ]
        rows = sorted(row for name in names for row in self.files.pop(name).rows)
        if is_erasing and len(rows) > 1:
            rows.pop(self.random.randrange(len(rows)))
        self._add_files(self.random.choice(DIRECTORIES), day, rows)

    def restore_days(self, files):
        """Undo the rewrites since `files` were listed, of the days that have the same rows."""
        for day in range(self.day_count):
            old, new = ({n: f for n, f in x.items() if f.day == day} for x in (files, self.files))
            if collect_rows(old.values()) == collect_rows(new.values()):
                self.files = {n: f for n, f in self.files.items() if n not in new} | old

    def store_files(self, has_markers=True):
        """Make the disk and the bucket have exactly `files`, and a marker in each directory."""
        files = {f"{self.root}/{name}": file.content for name, file in self.files.items()}
        files |= {
            f"{self.root}/{directory}/dt={get_date(day)}/empty.csv": b""
            for directory in DIRECTORIES
            for day in range(self.day_count if has_markers else 0)
        }
        asyncio.run(self._store_changes(files))
        self._stored = files

    def read_file(self, file, start, end):
        """As a `FileSource`."""
        return self.files[file.name.partition(f"{self.root}/")[2]].content[start:end]

    async def _store_changes(self, files):
        client = Connection(self.platform).client
        for name in self._stored.keys() - files.keys():
            if name.startswith("s3://"):
                await client.delete([get_location(name)])
            else:
                Path(name).unlink()
        for name in files.keys() - self._stored.keys():
            if name.startswith("s3://"):
                await client.put(get_location(name), files[name])
            else:
                Path(name).parent.mkdir(parents=True, exist_ok=True)
                Path(name).write_bytes(files[name])

    def _draw_day(self):
        return self.day_count - self.random.randint(1, 5)

    def _draw_rows(self, day, row_count, arrival_day):
        hours = self.random.choices(HOURS, k=row_count)
        offsets = (self.random.randrange(1, MICROSECONDS_PER_HOUR) for _ in hours)
        rows = {
            get_start(day) + hour * MICROSECONDS_PER_HOUR + offset
            for hour, offset in zip(hours, offsets, strict=True)
        }
        self.arrival_days |= dict.fromkeys(rows, arrival_day)
        return rows

    def _add_files(self, directory, day, rows):
        path = f"{directory}/dt={get_date(day)}"
        rows = sorted(rows)
        if self.random.random() < 0.15 and all(get_day(row) == day for row in rows):
            for hour in HOURS:
                hour_rows = [row for row in rows if get_hour(row) % 24 == hour]
                self._add_file(f"{path}/hour={hour:02}", day, hour_rows)
            return
        count = self.random.choices([1, 2, 12], [20, 6, 1])[0] if len(rows) > 10 else 1
        for index in range(count):
            self._add_file(path, day, rows[index::count])

    def _add_file(self, path, day, rows):
        if not rows:
            return
        times = np.array(sorted(rows), np.int64)
        table = pa.table(
            {
                "label": times % 3 // 2,
                "user": times,
                "site": times % 7,
                "ts": pa.array(times, pa.timestamp("us")),
                "arrival_date": [get_date(self.arrival_days[row]) for row in times.tolist()],
            }
        )
        suffix = self.random.choice(self.suffixes)
        sink = pa.BufferOutputStream()
        if suffix == "csv":
            csv.write_csv(table, sink)
        else:
            parquet.write_table(table, sink, compression=self.random.choice(["zstd", "snappy"]))
        name = "".join(self.random.choices("ghijklmn", k=12))
        content = sink.getvalue().to_pybytes()
        self.files[f"{path}/{name}.{suffix}"] = LogFile(day, frozenset(rows), content)


def collect_rows(files):
    return {row for file in files for row in file.rows}
