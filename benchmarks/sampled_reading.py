"""Times the reader of training tasks on one core, per row before negative sampling.

    python -m benchmarks.sampled_reading write DIRECTORY
    python -m benchmarks.sampled_reading time DIRECTORY/streams.toml --rate 0.25

`write` stores one hour of the fortnight job's streams at their full-size cardinalities, and a job
file for them. It also stores those rows with a label column, as Parquet, CSV and JSON lines, each
with a job file. `time` reads all tasks, including the rows that they set aside and their profile.
"""

import argparse
import asyncio
import cProfile
import pstats
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.csv
import pyarrow.parquet as pq
import xxhash

import scatterfit
from scatterfit.cli.application import parse_overrides
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.data.holdout.set_aside import RowSplitter
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.order.revision import revise_dataset
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.local import run_join
from scatterfit.preparation.join.revision import create_join_revision
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.synthetic.streams.example_job import JOB_TEXT
from scatterfit.synthetic.streams.files import list_stream_files, write_stream_file
from scatterfit.synthetic.streams.tables import generate_labelled_table, list_holdout_indices
from scatterfit.synthetic.streams.workload import HOUR_MS, StreamWorkload

WORKLOAD = StreamWorkload(row_count=5_000_000_000)
LABELLED_ROW_COUNT = 4_000_000


def list_written_files():
    """Return the first hour with its events. Later events of each stream close its windows."""
    files = []
    for file in list_stream_files(WORKLOAD):
        hour = file.arrival_times.start // HOUR_MS
        if hour == 0 or (file.stream != "impressions" and hour in (1, 2, 3, 9 * 24)):
            files.append(file)
    return files


def write_inputs(directory):
    with ThreadPoolExecutor(4) as executor:
        write_file = partial(write_stream_file, WORKLOAD, directory=directory / "train")
        list(executor.map(write_file, list_written_files()))
    holdout = generate_labelled_table(WORKLOAD, list_holdout_indices(WORKLOAD, 100_000))
    (directory / "holdout").mkdir()
    pq.write_table(holdout.drop_columns("impression_id"), directory / "holdout/part.parquet")
    (directory / "streams.toml").write_text(JOB_TEXT)
    table = generate_labelled_table(WORKLOAD, np.arange(LABELLED_ROW_COUNT))
    pq.write_table(table, directory / "labelled.parquet", row_group_size=250_000)
    table = table.drop_columns(["event_time"])
    pyarrow.csv.write_csv(
        table, directory / "labelled.csv", pyarrow.csv.WriteOptions(quoting_style="none")
    )
    with (directory / "labelled.jsonl").open("wb") as file:
        for batch in table[: LABELLED_ROW_COUNT // 2].to_batches(100_000):
            file.write(msgspec.json.Encoder().encode_lines(batch.to_pylist()))
    features = JOB_TEXT[JOB_TEXT.index("numeric") : JOB_TEXT.index("[data.events")]
    for suffix in ("parquet", "csv", "jsonl"):
        header = f'[data]\ntrain = "labelled.{suffix}"\nholdout = "holdout"\nlabel = "clicked"\n'
        (directory / f"{suffix}.toml").write_text(header + features)


def time_reading(arguments):
    overrides = parse_overrides(arguments.set) | {
        "training.negative_sampling_rate": arguments.rate,
        "training.tune": False,
        "training.shard_count": 1,
        "training.round_count": 2,
    }
    job = scatterfit.load_job(arguments.path, overrides=overrides)
    job, inputs = asyncio.run(freeze_inputs(job, None))
    job = resolve_computation(job, inputs.train, inputs.join)
    train, source = inputs.train, LocalStorage()
    if inputs.join:
        source = run_join(inputs.join, train.config, train.files, source, None, None)
        train = revise_dataset(train, create_join_revision(train, source.counts))
    input_row_count = train.summary.row_count
    # The strides of the samples and the blocks of the label counts are those of the full size.
    summary = msgspec.structs.replace(train.summary, row_count=WORKLOAD.row_count)
    changes = {"is_resident": False, "has_row_counts": arguments.chain, "summary": summary}
    train = msgspec.structs.replace(train, **changes)
    plan = plan_set_aside(train.config, job.training, summary, 0.01, bool(inputs.holdout))
    plan = msgspec.structs.replace(plan, shard_count=16)

    def read_tasks():
        reader = TrainingReader(train, job.training, plan, source)
        digest, row_count = xxhash.xxh64(), 0
        start_time = time.process_time()
        for round_index in (1, 2):
            splitter = RowSplitter(plan, train.config, 0, (), round_index)
            for batch in splitter.split_batches(reader.read_round(round_index, 0, True)):
                row_count += batch.row_count
            digest.update(splitter.encode_rows())
        return time.process_time() - start_time, row_count, digest.hexdigest()

    read_tasks()  # Loads the kernels.
    results = [read_tasks() for _ in range(arguments.repeats)]
    times = sorted(1e9 * seconds / input_row_count for seconds, _, _ in results)
    print(f"{train.order.describe()}; about {input_row_count:,} rows")
    print(f"{results[0][1]:,} kept rows, set-aside digest {results[0][2]}")
    print("CPU nanoseconds per row:", ", ".join(f"{value:.1f}" for value in times))
    if arguments.profile:
        with cProfile.Profile() as profile:
            read_tasks()
        pstats.Stats(profile).sort_stats("tottime").print_stats(40)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("write", "time"))
    parser.add_argument("path", type=Path)
    parser.add_argument("--rate", type=float, default=0.25)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--chain", action="store_true", help="compute a chain's checksums")
    parser.add_argument("--profile", action="store_true")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    if arguments.command == "write":
        write_inputs(arguments.path)
    else:
        retain_freed_memory()  # As a worker does.
        time_reading(arguments)


if __name__ == "__main__":
    main()
