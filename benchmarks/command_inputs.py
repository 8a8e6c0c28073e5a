"""The inputs of `benchmarks.commands`. Large layouts repeat a few files as hard links."""

import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit
from benchmarks.log_layouts import write_logs
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.store import create_bucket
from scatterfit.emulator.store.disk import Bucket
from scatterfit.synthetic.streams.example_job import JOB_TEXT
from scatterfit.synthetic.streams.files import list_stream_files, write_stream_file
from scatterfit.synthetic.streams.tables import generate_labelled_table, list_holdout_indices

BUCKET = "logs"
WORKLOAD = scatterfit.Workload(seed=46)


def link_files(directory, paths_by_key):
    store_directory = directory / ".scatterfit" / "store"
    create_bucket(store_directory, BUCKET)
    bucket = Bucket(store_directory, BUCKET)
    for key, path in paths_by_key:
        bucket.prepare_path(key).hardlink_to(path)


def write_small_input(directory):
    """60,000 rows of local text."""
    scatterfit.generate_logs(directory, 60_000, workload=WORKLOAD)
    return {"data": {"train": "train", "holdout": "holdout"}}


def write_wide_input(directory):
    """30,000 rows with 500 columns in local Parquet files."""
    random = np.random.default_rng(0)
    names = [f"column_{index}" for index in range(500)]
    for role, row_count in (("train", 30_000), ("holdout", 3000)):
        values = random.zipf(1.3, (len(names), row_count)) % 1000
        labels = random.random(row_count) < 0.1 + 0.1 * (values[100] % 2)
        (directory / role).mkdir()
        pq.write_table(pa.table([labels, *values], ["label", *names]), directory / role / "rows")
    columns = {"numeric": names[:100], "categorical": names[100:]}
    return {"data": {"train": "train", "holdout": "holdout", **columns}}


def write_linked_input(file_count, file_row_count, directory):
    write_logs(directory, "parquet", WORKLOAD, 10 * file_row_count, file_row_count, 50_000)
    for role, count in (("train", file_count), ("holdout", 1)):
        keys = (f"{role}/{index:06}.parquet" for index in range(count))
        link_files(directory, zip(keys, cycle(sorted((directory / role).iterdir()))))
    urls = {role: f"s3://{BUCKET}/{role}/" for role in ("train", "holdout")}
    return {"data": urls, "model": {"parameter_count": 50_000_000}}


def write_fortnight_input(directory):
    """The file names and sizes of 5 billion impressions. The files of a day have equal bytes."""
    workload = scatterfit.StreamWorkload(row_count=5_000_000_000)
    files = list_stream_files(workload)
    files_by_day = {}
    for file in files:
        files_by_day.setdefault(file.path.partition("/hour=")[0], []).append(file)
    originals = {day: group[len(group) // 2] for day, group in files_by_day.items()}
    with ThreadPoolExecutor(get_core_count()) as executor:
        write_file = partial(write_stream_file, workload, directory=directory)
        list(executor.map(write_file, originals.values()))
    for day, group in files_by_day.items():
        if (path := directory / originals[day].path).exists():
            link_files(directory, ((f"train/{file.path}", path) for file in group))
    table = generate_labelled_table(workload, list_holdout_indices(workload, 2_000_000))
    pq.write_table(table.drop_columns("impression_id"), directory / "holdout", 50_000)
    link_files(directory, [("holdout", directory / "holdout")])
    text = JOB_TEXT.replace('"train/', f'"s3://{BUCKET}/train/')
    job = tomllib.loads(text.replace('"holdout"', f'"s3://{BUCKET}/holdout"'))
    job["model"]["parameter_count"] = 1_000_000_000
    return job


TRAINED_INPUTS = {"small": write_small_input, "wide": write_wide_input}
PLANNED_INPUTS = {
    "main": partial(write_linked_input, 4190, 400_000),
    "fortnight": write_fortnight_input,
    "many_files": partial(write_linked_input, 100_000, 2000),
}
"""Training on these takes minutes, so only the client's work before the run is timed."""
