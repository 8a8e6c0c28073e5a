"""The bytes that the training tasks download, and how far ahead."""

import asyncio
import time
from collections import deque
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.worker.budget import MemoryBudget, plan_read_ahead

FILE_COUNT = 12
FILE_ROW_COUNT = 20_000


class RecordingStorage(LocalStorage):
    def __init__(self):
        self.sizes = []

    def read_file(self, file, start, end):
        self.sizes.append(end - start)
        return super().read_file(file, start, end)


@pytest.fixture(autouse=True)
def scale_down_sizes(monkeypatch):
    """Files of 100s of kB then behave like those of 10s of MB."""
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)
    for module in ("reader", "sources.content", "formats.parquet.cursor"):
        monkeypatch.setattr(f"scatterfit.data.{module}.WHOLE_FILE_SIZE", 1000)
    monkeypatch.setattr("scatterfit.data.reader.OPEN_AHEAD_SIZE", 1000)
    monkeypatch.setattr("scatterfit.data.sources.content.READ_AHEAD_SIZE", 1000)
    monkeypatch.setattr("scatterfit.data.sources.content.READ_SIZE", 100_000)
    monkeypatch.setattr("scatterfit.data.sources.content.TAIL_SIZE", 4000)
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.READ_SIZE", 1000)
    monkeypatch.setattr("scatterfit.data.formats.parquet.cursor.MAX_GAP_SIZE", 1000)


def prepare_job(suffix, **data):
    """Half of each Parquet file is its `id` column."""
    random = np.random.default_rng(0)
    Path("logs").mkdir()
    for index in range(FILE_COUNT):
        ids, users = random.integers(2**62, size=(2, FILE_ROW_COUNT))
        table = pa.table({"id": ids, "user": users, "label": random.integers(2, size=len(ids))})
        write_table = pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv
        write_table(table, f"logs/{index:02}.{suffix}")
    training = {"shard_count": 1, "round_count": 3, "tune": False}
    data |= {"train": "logs", "categorical": ["user"], "shuffle": False}
    job = scatterfit.load_job({"data": data, "training": training})
    job, inputs = asyncio.run(freeze_inputs(job, None))
    return inputs.train, resolve_computation(job, inputs.train, inputs.join).training


def test_rounds_download_no_row_id_and_no_head_of_a_parquet_file():
    train, training = prepare_job("parquet", row_id="id")
    storage = RecordingStorage()
    reader = TrainingReader(train, training, None, storage)
    for round_index in (1, 2, 3):
        deque(reader.read_round(round_index, 0, reads_ahead=True), 0)
    assert sum(storage.sizes) / train.size == pytest.approx(0.51, abs=0.01)
    assert train.layout.read_fraction == pytest.approx(0.5, abs=0.01)
    assert len(storage.sizes) == 2 * FILE_COUNT


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_next_task_is_downloaded_before_it_is_read(suffix):
    train, training = prepare_job(suffix)
    task_size = round(train.size * train.layout.read_fraction / 3)
    storage = RecordingStorage()
    reader = TrainingReader(train, training, None, storage, task_size)
    deque(reader.read_round(1, 0, reads_ahead=True), 0)
    deadline = time.monotonic() + 30
    while sum(storage.sizes) < 1.95 * task_size and time.monotonic() < deadline:
        time.sleep(0.01)
    assert 1.95 * task_size <= sum(storage.sizes) < 3 * task_size


@pytest.mark.parametrize(("row_size", "distance"), [(100, 150), (160, 60), (300, 0)])
def test_downloads_get_the_memory_that_parsed_rows_leave(row_size, distance):
    plan = plan_read_ahead(MemoryBudget(200, 1, 1, retained_bytes=300), row_size, 150)
    assert plan.distance == distance
    assert plan.peak_bytes <= max(0, 500 - 2 * row_size)
