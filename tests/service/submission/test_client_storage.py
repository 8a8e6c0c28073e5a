"""Several processes read the footers of many files, with the result of one process."""

import asyncio
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.service.submission import client_storage
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.storage.interface import Location
from tests.jobs import INSTANT_EMULATOR

FILE_COUNT = 13


@pytest.fixture(autouse=True)
def process_calls(monkeypatch):
    calls = []
    call_in_subprocess = client_storage.call_in_subprocess

    def record_call(*arguments):
        calls.append(arguments)
        return call_in_subprocess(*arguments)

    monkeypatch.setattr(client_storage, "call_in_subprocess", record_call)
    monkeypatch.setattr(client_storage, "MIN_PROCESS_FILE_COUNT", 2)
    monkeypatch.setattr(client_storage, "get_core_count", lambda: 3)
    return calls


def write_files():
    """Return the name and the time range of each file, in time order. The names have another."""
    Path("logs").mkdir()
    expected = []
    for rank, number in enumerate(np.random.default_rng(0).permutation(FILE_COUNT)):
        times = np.arange(100 * rank, 100 * rank + 50 + rank)
        pq.write_table(pa.table({"time": times}), f"logs/{number}.parquet", row_group_size=20)
        expected.append((f"{number}.parquet", (times[0], times[-1])))
    return expected


def select_ranges(pattern, client=None):
    job = scatterfit.load_job({"data": {"train": pattern, "time": "time"}})
    files = asyncio.run(select_inputs(job, client)).train
    return [(Path(file.name).name, file.time_range) for file in files]


def test_local_files_get_their_ranges(process_calls):
    expected = write_files()
    assert select_ranges("logs") == expected
    assert len(process_calls) == 3


def test_objects_get_their_ranges(process_calls, tmp_path):
    expected = write_files()
    with open_local_emulator(tmp_path / "emulator", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        client = Connection(platform).client
        for path in Path("logs").iterdir():
            asyncio.run(client.put(Location("scatterfit-0", str(path)), path.read_bytes()))
        assert select_ranges("s3://scatterfit-0/logs", client) == expected
    assert len(process_calls) == 3


def test_error_of_another_process_names_the_file(process_calls):
    write_files()
    path = Path("logs/7.parquet")
    content = path.read_bytes()
    path.write_bytes(content[:-200] + bytes(192) + content[-8:])
    with pytest.raises(scatterfit.InvalidInputError, match=r"7\.parquet: corrupt"):
        select_ranges("logs")
    assert process_calls
