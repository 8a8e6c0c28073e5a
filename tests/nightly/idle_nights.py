"""Nights that are really submitted and promoted, but never trained. A row's time is its id."""

import asyncio
import datetime
from collections import Counter
from fractions import Fraction
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from pyarrow import parquet

from scatterfit.config.job import load_job
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant
from scatterfit.data.batches import collect_batches
from scatterfit.data.holdout.split import select_held_out
from scatterfit.data.holdout.split_cursor import hash_as_one_sequence
from scatterfit.data.profile.row_counts import ROW_COUNTS
from scatterfit.data.reader import RangeReader, RowReader, list_whole_ranges
from scatterfit.data.sources.local import LocalStorage
from scatterfit.nightly.promotion import promote_run
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.outcome import record_success
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import submit_job
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_promotion import compare_stored_metrics
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import RecordingLauncher, commit_result

FIRST_DATE = datetime.date(2025, 1, 1)


class CountingStore:
    def __init__(self, store):
        self._store = store
        self.requests = Counter()

    def __getattr__(self, name):
        method = getattr(self._store, name)
        if asyncio.iscoroutinefunction(method):
            self.requests[name] += 1
        return method


class IdlePlatform(ToyPlatform):
    shares_client_disk = True

    def __init__(self):
        super().__init__()
        self.store_time = 0.0
        self.store = CountingStore(MemoryStore(lambda: self.store_time))

    def create_launcher(self):
        return RecordingLauncher()


class Night(NamedTuple):
    run_id: str
    base_run_id: str | None
    trained: set[int]
    evaluated: set[int]


def get_date(day):
    return FIRST_DATE + datetime.timedelta(day)


def get_day(time):
    return (time - parse_instant(str(FIRST_DATE))) // MICROSECONDS_PER_DAY


def draw_times(day, row_count=100, seed=0):
    offsets = np.random.default_rng([day, seed]).integers(MICROSECONDS_PER_DAY, size=row_count)
    return set((parse_instant(str(get_date(day))) + offsets).tolist())


def write_rows(path, times):
    times = np.array(sorted(times), np.int64)
    columns = {"label": times % 3 == 0, "user": times, "ts": pa.array(times, pa.timestamp("us"))}
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    parquet.write_table(pa.table(columns), path)


def create_job(late_rows=None, keep_count=None, **data):
    holdout = {} if {"holdout", "holdout_range"} & set(data) else {"holdout_fraction": 0.2}
    return {
        "data": {"train": "logs", "categorical": ["user"]} | holdout | data,
        "model": {"type": "linear", "parameter_count": 4096},
        "training": {"shard_count": 1, "round_count": 1, "epoch_count": 1, "tune": False},
        "workers": {"count": 1},
        "registry": {"late_rows": late_rows, "keep_count": keep_count},
    }


def count_rows(dataset):
    """Return the part of the profile that the record of a chain needs."""
    files = tuple(replace(file, bucket="", key="") for file in dataset.files)
    counter = ROW_COUNTS.create_counter(None)
    reader = RowReader(replace(dataset, files=files), 1, LocalStorage())
    for batch in reader.read_rows((Fraction(0), Fraction(1))) if dataset.has_row_counts else ():
        counter.add_rows(batch)
    return msgspec.json.decode(msgspec.json.encode({ROW_COUNTS.name: counter.get_value()}))


async def commit_rows(run):
    train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
    await commit_result(run, row_count=train.summary.row_count, profile=count_rows(train))
    await record_success(run, await find_latest_control(run), "worker", 0.0)


async def finish_run(run):
    await commit_rows(run)
    promotion = await promote_run(run, compare_stored_metrics, 0.0)
    assert promotion.is_promoted, promotion.failures


def run_night(platform, day, **data):
    async def submit_and_finish():
        run = await submit_job(Connection(platform), load_job(create_job(**data), get_date(day)))
        await finish_run(run)
        return run.spec

    spec = asyncio.run(submit_and_finish())
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    trained, evaluated = read_times(inputs.train)
    evaluated = read_times(inputs.holdout)[0] if inputs.holdout else evaluated
    return Night(spec.run_id, spec.job.warm_start_run, trained, evaluated)


def read_times(dataset):
    """Return the rows that the reader selects, and those that it holds out."""
    request = dataset.request._replace(
        config=replace(dataset.config, time="ts"), columns=dataset.columns._replace(has_times=True)
    )
    files = [
        replace(file, bucket="", key="", time_kind="instant", time_range=None)
        for file in dataset.files
    ]
    reader = RangeReader(files, request, LocalStorage())
    batches = [
        collect_batches([*reader.open_cursor(part).read_rows(0, part.end)], request.columns)
        for part in list_whole_ranges(files)
    ]
    rows = collect_batches(batches, request.columns)
    rows = hash_as_one_sequence(rows, request, files, [batch.row_count for batch in batches])
    times = rows.times.astype(np.int64)
    fraction = dataset.config.holdout_fraction
    held_out = set(times[select_held_out(rows, fraction)].tolist() if fraction else ())
    assert len(set(times)) == len(times)
    return set(times.tolist()) - held_out, held_out
