import asyncio
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, count, repeat
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.families.fm import working_table
from scatterfit.models.serving import export, table_shards
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.released.sample_store import EMULATOR
from tests.service.test_outputs import BUCKET, download_directory, read_digest


def create_rows(row_count=1500):
    random = np.random.default_rng(5)
    ads = random.integers(300, size=row_count)
    return {
        "label": (random.random(row_count) < 0.2 + ads % 2 / 2).astype(int),
        "ad": ads,
        "site": random.integers(40, size=row_count),
        "tags": [random.integers(50, size=random.integers(9)).tolist() for _ in ads],
    }


def create_job(model_type="fm", **training):
    pq.write_table(pa.table(create_rows()), "logs.parquet")
    return {
        "data": {"train": "logs.parquet", "categorical": ["ad", "site", "tags"]},
        "model": {"type": model_type, "parameter_count": 808},
        "training": training,
    }


def list_shard_names(directory):
    return {shard.file_name for shard in scatterfit.load_model(directory).description.table_shards}


def assert_one_export(directory):
    names = {path.name for path in directory.iterdir()}
    assert names == {"model.json", "model.safetensors", *list_shard_names(directory)}


@pytest.fixture
def small_shards(monkeypatch):
    monkeypatch.setattr(export, "MAX_UNSHARDED_PARAMETER_COUNT", 100)
    monkeypatch.setattr(table_shards, "SHARD_PARAMETER_COUNT", 240)


@pytest.mark.parametrize("model_type", ["fm", "linear", "deepfm"])
def test_shards_predict_the_bits_of_one_file(request, monkeypatch, model_type):
    monkeypatch.setattr(working_table, "MAX_SERIAL_PARAMETER_COUNT", 100)
    job = create_job(model_type)
    scatterfit.train_reference(job, "single")
    request.getfixturevalue("small_shards")
    scatterfit.train_reference(job, "sharded")
    single, sharded = map(scatterfit.load_model, ["single", "sharded"])
    assert len(list_shard_names("sharded")) == 4 and not list_shard_names("single")
    np.testing.assert_array_equal(sharded.parameters, single.parameters)
    for rows in ("logs.parquet", create_rows(1), pq.read_table("logs.parquet")[:0]):
        np.testing.assert_array_equal(sharded.predict(rows), single.predict(rows))


@pytest.mark.parametrize("seed", range(10))
def test_any_blocks_are_stored_exactly(tmp_path, small_shards, seed):
    random = np.random.default_rng(seed)
    rows = random.normal(size=(random.integers(500, 900), random.integers(1, 20))).astype("f4")
    rows.view(np.uint32)[:300] &= 0xFFFF0000
    with export.open_export_writer(tmp_path) as writer, table_shards.TableWriter(writer) as table:
        for block in np.split(rows, np.sort(random.integers(len(rows), size=6))):
            table.append_rows(block)
        shards = table.finish_table()
        assert {shard.dtype for shard in shards} == {"uint16", "float32"}
        assert table_shards.map_table(tmp_path, shards).read_all_rows().tobytes() == rows.tobytes()


def test_damaged_or_missing_file_is_refused_by_name(small_shards):
    scatterfit.train_reference(create_job("deepfm"), "model")
    for path in Path("model").glob("*.safetensors"):
        content = path.read_bytes()
        for damaged in (content[:-1] + bytes([content[-1] ^ 1]), content[:-4], b"", None):
            path.unlink()
            if damaged is not None:
                path.write_bytes(damaged)
            with pytest.raises(InvalidInputError, match=path.name):
                scatterfit.load_model("model")
        path.write_bytes(content)


def test_full_disk_at_any_file_keeps_the_earlier_export(monkeypatch, small_shards):
    digest = scatterfit.train_reference(create_job(), "model").model_digest
    for file_count in range(6):
        # Other threads may still write, and succeed, after the one failure.
        effects = chain([None] * file_count, [OSError(errno.ENOSPC, "disk full")], repeat(None))
        monkeypatch.setattr(os, "fsync", Mock(side_effect=effects))
        with pytest.raises(InvalidJobError, match="disk full"):
            scatterfit.train_reference(create_job(seed=1), "model")
        assert read_digest("model") == digest
        assert_one_export(Path("model"))


def test_replacement_disturbs_no_reader(monkeypatch, small_shards):
    scatterfit.train_reference(create_job(), "model")
    loaded = scatterfit.load_model("model")
    expected = loaded.predict("logs.parquet")
    calls, digests = count(), []

    def replace_export(_):
        if next(calls) == 0:
            digests.append(scatterfit.train_reference(create_job(seed=1), "model").model_digest)

    monkeypatch.setattr(export, "check_expressions", replace_export)
    assert read_digest("model") == digests[0] != loaded.description.model_digest
    np.testing.assert_array_equal(loaded.predict("logs.parquet"), expected)
    assert_one_export(Path("model"))


def test_concurrent_exports_leave_one_whole_model(small_shards):
    Path("model").mkdir()
    for name in (f"table-{'0' * 32}.safetensors", f".table-{'0' * 32}.safetensors.1.tmp"):
        (Path("model") / name).write_text("of a killed export")
    jobs = [create_job(seed=seed) for seed in range(6)]
    with ThreadPoolExecutor(6) as executor:
        results = list(executor.map(scatterfit.train_reference, jobs, ["model"] * 6))
    assert read_digest("model") in {result.model_digest for result in results}
    assert_one_export(Path("model"))


def test_workers_export_the_files_of_the_reference_to_the_store(tmp_path, small_shards):
    url = f"s3://{BUCKET}/served"
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        scatterfit.train_reference(create_job(), url, platform=platform)
        asyncio.run(Connection(platform).client.put(Location(BUCKET, "served/other"), b"kept"))
        job = create_job("deepfm", shard_count=3, round_count=3) | {"workers": {"count": 2}}
        scatterfit.train(job, url, platform=platform)
        names = download_directory(platform, "served")
    assert read_digest("served") == scatterfit.train_reference(job, "model").model_digest
    assert set(names) == {"model.json", "model.safetensors", "other", *list_shard_names("model")}
    predictions = (
        scatterfit.load_model(name).predict("logs.parquet") for name in ("served", "model")
    )
    np.testing.assert_array_equal(*predictions)
