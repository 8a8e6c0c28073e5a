"""Generates the fortnight job's streams as the directory of one emulator bucket."""

import multiprocessing
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import pyarrow.parquet as pq

from benchmarks.fortnight import StreamLayout
from benchmarks.fortnight_logs import write_share
from scatterfit.emulator.store import create_bucket
from scatterfit.emulator.store.disk import Bucket

BUCKET = "log-0"


class LogSizes(msgspec.Struct, frozen=True):
    stored_bytes: int
    uncompressed_bytes: int
    """Of the Parquet pages. The job reads every column."""


class LogSummary(msgspec.Struct, frozen=True):
    layout: StreamLayout
    true_counts: dict[str, int]
    sizes: LogSizes


def generate_logs(directory: Path, layout: StreamLayout) -> None:
    files_directory = directory / "files"
    files_directory.mkdir(parents=True)
    cores = sorted(os.sched_getaffinity(0))
    with ProcessPoolExecutor(len(cores), multiprocessing.get_context("spawn")) as executor:
        counts = executor.map(partial(_write_core_share, layout, files_directory, cores), cores)
        true_counts = sum(counts, Counter())
    create_bucket(directory, BUCKET)
    bucket = Bucket(directory, BUCKET)
    for path in filter(Path.is_file, files_directory.rglob("*")):
        key = f"{layout.key_prefix}/{path.relative_to(files_directory)}"
        bucket.prepare_path(key).hardlink_to(path)
    summary = LogSummary(layout, true_counts, _count_bytes(directory))
    (directory / "summary.json").write_bytes(msgspec.json.encode(summary))
    os.sync()


def read_summary(directory: Path) -> LogSummary:
    return msgspec.json.decode((directory / "summary.json").read_bytes(), type=LogSummary)


def list_impression_files(directory: Path) -> list[Path]:
    return sorted(directory.glob("files/impressions/*/*/*"))


def link_bucket(directory: Path, store_directory: Path) -> None:
    """Show the bucket in a store, which may be on another file system."""
    link = Bucket(store_directory, BUCKET).path
    link.parent.mkdir(parents=True)
    link.symlink_to(Bucket(directory, BUCKET).path)


def _write_core_share(
    layout: StreamLayout, directory: Path, cores: list[int], core: int
) -> Counter[str]:
    os.sched_setaffinity(0, [core])
    share = cores.index(core), len(cores)
    return write_share(layout.workload, directory, layout.holdout_row_count, *share)


def _count_bytes(directory: Path) -> LogSizes:
    footers = map(pq.read_metadata, list_impression_files(directory))
    return LogSizes(
        sum(path.stat().st_size for path in (directory / "files").rglob("*") if path.is_file()),
        sum(f.row_group(i).total_byte_size for f in footers for i in range(f.num_row_groups)),
    )
