"""Counts the bytes and requests with which the join and the rounds read Parquet logs.

    python -m benchmarks.log_downloads JOB --shard-count 2 --round-count 6

Each shard has a reader of its own, like a worker. `benchmarks.sampled_reading write` writes a job.
Choose the counts so that a task has as many rows as in the job of interest.
"""

import argparse
import asyncio
from collections import deque
from pathlib import Path

import scatterfit
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.order.revision import revise_dataset
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.local import run_join
from scatterfit.preparation.join.revision import create_join_revision
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs


class CountingStorage(LocalStorage):
    def __init__(self, files):
        self._names = {file.name for file in files}
        self._total_size = sum(file.size for file in files)
        self._sizes = []

    def read_file(self, file, start, end):
        if file.name in self._names:
            self._sizes.append(end - start)
        return super().read_file(file, start, end)

    def print_counts(self, phase):
        share = sum(self._sizes) / self._total_size
        request_count = len(self._sizes) / len(self._names)
        print(f"{phase}: {share:.3f} of the stored bytes, {request_count:.1f} requests per file")
        self._sizes.clear()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--round-count", type=int, default=6)
    arguments = parser.parse_args()
    overrides = {
        "training.tune": False,
        "training.shard_count": arguments.shard_count,
        "training.round_count": arguments.round_count,
    }
    job = scatterfit.load_job(arguments.job, overrides=overrides)
    job, inputs = asyncio.run(freeze_inputs(job, None))
    training = resolve_computation(job, inputs.train, inputs.join).training
    train = inputs.train
    source = storage = CountingStorage(train.files)
    if inputs.join:
        source = run_join(inputs.join, train.config, train.files, storage, None, None)
        train = revise_dataset(train, create_join_revision(train, source.counts))
        storage.print_counts("join")
    for shard_index in range(training.shard_count):
        reader = TrainingReader(train, training, None, source)
        for round_index in range(1, training.round_count + 1):
            deque(reader.read_round(round_index, shard_index, reads_ahead=True), 0)
    storage.print_counts(f"rounds ({training.schedule}, {train.order.describe()})")


if __name__ == "__main__":
    main()
