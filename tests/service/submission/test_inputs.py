"""Input formats on workers."""

import asyncio
import subprocess
import sys
from random import Random

import pytest
from msgspec.structs import asdict, replace

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.service.submission.inputs import inspect_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.data.writers import CONFIG, ENCODERS, generate_rows
from tests.jobs import INSTANT_EMULATOR


@pytest.fixture
def job(tmp_path, monkeypatch):
    """A large input in three formats with 30 malformed rows, and a holdout with 10."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    rows = generate_rows(1000)
    rows[::100] = [{**row, "clicked": 7} for row in rows[::100]]
    (tmp_path / "logs").mkdir()
    for name in ("csv", "zstd", "parquet"):
        (tmp_path / "logs" / name).write_bytes(ENCODERS[name](rows))
    rows = generate_rows(1000, seed=1)
    rows[::100] = [{**row, "clicked": 7} for row in rows[::100]]
    (tmp_path / "holdout").write_bytes(ENCODERS["csv"](rows))
    return {
        "data": {**asdict(CONFIG), "train": "logs", "holdout": "holdout"},
        "model": {"parameter_count": 8000},
        "training": {"shard_count": 2, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
    }


@pytest.fixture
def small_holdout(job, tmp_path, monkeypatch):
    """Make `logs` a small input, and add a large plain file and a small compressed one."""
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 2**19)
    (tmp_path / "large").write_bytes(ENCODERS["csv"](generate_rows(30_000, seed=2)))
    (tmp_path / "zstd").write_bytes(ENCODERS["zstd"](generate_rows(100)))
    job["data"]["max_skipped_row_count"] = 30


def test_workers_count_skipped_rows_like_the_reference(job):
    job["data"]["max_skipped_row_count"] = 30
    result = scatterfit.train(job)
    reference = scatterfit.train_reference(job)
    assert result.model_digest == reference.model_digest
    for run in (result, reference):
        assert (run.row_count, run.skipped_row_count, run.holdout_skipped_row_count) == (
            2970,
            30,
            10,
        )


@pytest.mark.parametrize(("train", "is_resident"), [("large", False), ("zstd", True)])
def test_small_holdout_is_resident_only_with_the_training_rows(
    job, small_holdout, train, is_resident
):
    job["data"] |= {"train": train, "holdout": "logs"}
    inputs = asyncio.run(inspect_inputs(scatterfit.load_job(job), None))
    assert inputs.holdout.is_exact
    assert inputs.holdout.is_resident == is_resident


def test_small_holdout_has_the_same_result_in_each_format(job, small_holdout):
    job["data"] |= {"train": "large", "holdout": "logs/zstd"}
    expected = scatterfit.train_reference(job)
    job["data"]["holdout"] = "logs/csv"
    for result in (scatterfit.train(job), scatterfit.train_reference(job)):
        assert (result.model_digest, result.metrics) == (expected.model_digest, expected.metrics)
        assert result.holdout_skipped_row_count == expected.holdout_skipped_row_count == 10


def test_tolerance_applies_to_the_total_of_all_shards(job, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_COUNT", 1)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 100)
    job["data"]["max_skipped_row_count"] = 29
    result = scatterfit.train(job)
    assert (result.state, result.exit_status) == ("failed", 2)
    assert "30 malformed rows" in result.reason
    with pytest.raises(InvalidInputError, match="30 malformed rows"):
        scatterfit.train_reference(job)


def test_objects_are_described_like_local_files(job, tmp_path):
    (tmp_path / "logs" / "empty").touch()
    (tmp_path / "logs" / "tiny").write_bytes(ENCODERS["csv"](generate_rows(2)))
    client = StoreClient(MemoryStore(), Random(0))
    for path in (tmp_path / "logs").iterdir():
        asyncio.run(client.put(Location("logs", path.name), path.read_bytes()))
    job["data"] |= {"holdout": (), "max_skipped_row_count": 30}
    expected = asyncio.run(inspect_inputs(scatterfit.load_job(job), client)).train
    job["data"]["train"] = "s3://logs"
    dataset = asyncio.run(inspect_inputs(scatterfit.load_job(job), client)).train
    assert replace(dataset, files=expected.files) == expected


def test_holdout_file_that_is_trained_on_is_refused(job):
    job["data"]["holdout"] = "logs/csv"
    with pytest.raises(InvalidJobError, match=r"also selects 1 of the files of data\.holdout"):
        scatterfit.plan(job)


def test_file_behind_a_symbolic_link_is_not_read_twice(job, tmp_path):
    (tmp_path / "logs" / "latest").symlink_to("csv")
    with pytest.raises(InvalidJobError, match=r"logs/csv is selected again as .*logs/latest"):
        scatterfit.plan(job)


def test_label_in_another_letter_case_is_not_a_feature(job):
    job["data"]["categorical"] = ["Clicked"]
    with pytest.raises(InvalidInputError, match="label column 'clicked' is also listed"):
        scatterfit.plan(job)


def test_worker_imports_no_library_of_another_format():
    code = (
        "import sys, scatterfit.worker.row_source, scatterfit.warmup;"
        "print(*{'pyarrow', 'zstandard', 'isal'} & set(sys.modules))"
    )
    assert subprocess.check_output([sys.executable, "-c", code]).strip() == b""
