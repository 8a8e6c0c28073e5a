"""Inputs that would give a wrong model: tables and one class."""

import asyncio
import gzip
import json
import random
from pathlib import Path

import pyarrow as pa
import pytest

import scatterfit
from scatterfit.data.sources.listing import list_local_files
from scatterfit.errors import InvalidInputError, StoreError
from scatterfit.service.submission.inputs import inspect_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.data.writers import encode_csv, encode_table
from tests.jobs import INSTANT_EMULATOR

ENCODERS = {
    "csv": lambda rows: encode_csv(rows, ["label", "ad_id"]),
    "gzip": lambda rows: gzip.compress(encode_csv(rows, ["ad_id", "label"]), mtime=0),
    "parquet": lambda rows: encode_table(pa.Table.from_pylist(rows)),
}
TABLES = {
    "Hudi": (".hoodie/hoodie.properties", "2024/01"),
    "Spark Structured Streaming": ("_spark_metadata/9.compact", "day=1"),
    "Paimon": ("schema/schema-0", "day=1/bucket-0"),
    "Hive ACID": ("day=1/base_0000005/_metadata_acid", "day=1/delta_0000006_0000006_0000"),
}


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture(params=[0, 10**8], ids=["large", "small"])
def _any_size(request, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", request.param)


def generate_rows(row_count, seed=0, ad_count=10**6, click_rate=0.3):
    rng = random.Random(seed)
    return [
        {"label": int(rng.random() < click_rate), "ad_id": rng.randrange(ad_count)}
        for _ in range(row_count)
    ]


def write_files(contents):
    """Write the files to the working directory and to the bucket `logs`, and return its client."""
    client = StoreClient(MemoryStore(), random.Random(0))
    for name, content in contents.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_bytes(content)
        asyncio.run(client.put(Location("logs", name), content))
    return client


def create_job(train, holdout=(), **tables):
    return {
        "data": {"train": train, "holdout": holdout, "categorical": ["ad_id"]},
        "model": {"parameter_count": 8000},
        "training": {"shard_count": 2, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
        **tables,
    }


def inspect_job(client, train, holdout=(), **tables):
    job = scatterfit.load_job(create_job(train, holdout, **tables))
    return asyncio.run(inspect_inputs(job, client))


@pytest.mark.parametrize("root", ["", "s3://logs/"], ids=["disk", "bucket"])
@pytest.mark.parametrize("name", TABLES)
def test_table_is_refused_by_name(root, name):
    marker, partition = TABLES[name]
    data_file = f"lake/table/{partition}/part-0.csv"
    content = ENCODERS["csv"](generate_rows(100))
    client = write_files({f"lake/table/{marker}": b"{}", data_file: content, "lake/a.csv": content})
    directory = f"lake/table/{partition}"
    for pattern in ("lake", "lake/table", "lake/**/*.csv", directory, f"{directory}/*.csv"):
        with pytest.raises(InvalidInputError, match=f"lake/table/.*: {name} tables"):
            inspect_job(client, root + pattern)
    for pattern in (data_file, "lake/*.csv"):
        assert inspect_job(client, root + pattern).train.summary.row_count == 100


def test_link_to_a_partition_of_a_table_is_refused(tmp_path):
    write_files({"table/.hoodie/0.commit": b"{}", "table/day=1/part-0": b""})
    Path("latest").symlink_to("table/day=1")
    with pytest.raises(InvalidInputError, match="Hudi"):
        list_local_files(str(tmp_path / "latest"))


@pytest.mark.parametrize("root", ["", "s3://logs/"], ids=["disk", "bucket"])
def test_similar_names_are_not_tables(root):
    content = ENCODERS["csv"](generate_rows(100))
    others = {"metadata/day_1.metadata.json": b"{}", "data_old/_delta_log/0.json": b"{}"}
    client = write_files({"data/delta_20240101_20240102/part-0": content, **others})
    assert inspect_job(client, root + "data").train.summary.row_count == 100


@pytest.mark.parametrize("root", ["", "s3://logs/"], ids=["disk", "bucket"])
def test_sidecar_files_are_left_out_but_data_with_their_names_is_not(root):
    content = ENCODERS["csv"](generate_rows(100))
    sidecars = {
        "a.csv.metadata": b"\n\x1b20260301_101010_00001_abcde\x22\x22\n\x04hive",
        "a-manifest.csv": b"s3://logs/out/a.csv\n",
        "part_manifest": b'{\n  "entries": [\n    {"url":"s3://logs/out/a.csv"}\n  ]\n}\n',
        "day=1_$folder$": b"folder",
        "schema.pbtxt": b'feature {\n  name: "ad_id"\n  type: INT\n}\n',
        "schema.json": b'{"feature": [{"name": "ad_id", "type": "INT"}]}',
        "bigquery_schema.json": b'[\n  {\n    "mode": "NULLABLE",\n    "name": "ad_id"\n  }\n]',
        "clicks.avsc": b'{"namespace": "ads", "type": "record", "name": "click", "fields": []}',
    }
    files = {f"out/{name}": sidecar for name, sidecar in sidecars.items()}
    files |= {f"out/data/{name}": content for name in sidecars}
    dataset = inspect_job(write_files(files), root + "out").train
    assert (len(dataset.files), dataset.summary.row_count) == (8, 800)


@pytest.mark.parametrize("root", ["", "s3://logs/"], ids=["disk", "bucket"])
def test_unfinished_and_replaced_writes_are_left_out(root):
    content = ENCODERS["csv"](generate_rows(100))
    vacuumed, replaced, failed, current = (f"part-00000-tid-{i}-a-5-1-c000.csv" for i in range(4))
    retried = current.replace("-5-1-", "-4-1-")
    names = [vacuumed, replaced, failed, current, retried, "a.csv._COPYING_", "b.csv.tmp"]
    files = dict.fromkeys(names, content) | {f"_started_{index}": b"" for index in (1, 2, 3)}
    files["_committed_1"] = json.dumps({"added": [replaced], "removed": []}).encode()
    files["_committed_3"] = json.dumps({"added": [current], "removed": [replaced]}).encode()
    client = write_files({f"out/day=1/{name}": data for name, data in files.items()})
    for pattern in ("out", "out/*/*.csv"):
        dataset = inspect_job(client, root + pattern).train
        assert [Path(file.name).name for file in dataset.files] == [vacuumed, current]
    assert inspect_job(client, root + "out/*/*.tmp").train.summary.row_count == 100


@pytest.mark.parametrize("root", ["", "s3://logs/"], ids=["disk", "bucket"])
def test_missing_day_of_a_date_range_is_named(root):
    content = ENCODERS["csv"](generate_rows(100))
    client = write_files({f"dt=2026-03-0{day}/part-0": content for day in (1, 3, 4)})
    inputs = inspect_job(client, root + "dt={date-2..date-1}", date="2026-03-05")
    assert inputs.train.summary.row_count == 200
    with pytest.raises(InvalidInputError, match="dt=2026-03-02: no input file"):
        inspect_job(client, root + "dt={date-4..date-1}", date="2026-03-05")


def test_shared_parent_directories_are_listed_once_and_need_no_permission():
    content = ENCODERS["csv"](generate_rows(100))
    client = write_files({f"a/day={day}/part-0": content for day in range(20)})
    list_objects = client.store.list_objects
    prefixes = []

    async def list_or_deny(prefix):
        prefixes.append(prefix.key)
        if not prefix.key.startswith("a/"):
            raise StoreError("AccessDenied")
        return await list_objects(prefix)

    client.store.list_objects = list_or_deny
    inputs = inspect_job(client, [f"s3://logs/a/day={day}" for day in range(20)])
    assert inputs.train.summary.row_count == 2000
    assert len(prefixes) == len(set(prefixes)) < 30


@pytest.mark.usefixtures("_any_size")
@pytest.mark.parametrize("label", [0, 1])
def test_training_rows_of_one_class_are_refused(label):
    write_files({"rows": ENCODERS["csv"](generate_rows(500, click_rate=label))})
    with pytest.raises(InvalidInputError, match=f"all 500 training rows have the label {label}"):
        scatterfit.train_reference(create_job("rows"))


def test_workers_decide_on_one_class_from_all_rows(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_COUNT", 1)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_ROW_COUNT", 8)
    rows = generate_rows(2000, click_rate=0)
    click = {"label": 1, "ad_id": 7}
    write_files(
        {"none": ENCODERS["csv"](rows), "last": ENCODERS["csv"]([*rows, click, *rows[:20]])}
    )
    assert inspect_job(None, "last").train.summary.positive_rate == 0
    for train in (scatterfit.train, scatterfit.train_reference):
        assert train(create_job("last")).positive_count == 1
    result = scatterfit.train(create_job("none"))
    assert (result.state, result.exit_status) == ("failed", 2)
    assert "all 2000 training rows have the label 0" in result.reason
