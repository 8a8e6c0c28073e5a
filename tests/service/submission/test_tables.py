"""Delta Lake and Iceberg tables as their own libraries write them."""

import asyncio
import datetime
import decimal
import json
import random
import shutil
import sys
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import StringType
from pyiceberg.utils.config import Config

import scatterfit
from scatterfit.data.sources.listing import list_local_files
from scatterfit.errors import InvalidInputError, StoreError
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.jobs import INSTANT_EMULATOR
from tests.minio import start_minio
from tests.service.submission.hinting_catalog import HintingCatalog

SITES = ["a/b =%41+é", None, "plain"]


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")


def generate_rows(day, seed=0):
    """Each day has one site, so that a table partitioned by both has one file for each day."""
    rng = np.random.default_rng([day, seed])
    return pa.table(
        {
            "label": rng.integers(2, size=100),
            "ad_id": rng.integers(20, size=100),
            "dt": [datetime.date(2026, 3, day)] * 100,
            "site": pa.array([SITES[day % 3]] * 100, pa.string()),
        }
    )


class Delta:
    def __init__(self, root="table", storage_options=None, **configuration):
        self.root = root
        self._options = {"storage_options": storage_options}
        self._configuration = configuration or None

    def append(self, rows):
        options = self._options | {"configuration": self._configuration, "schema_mode": "merge"}
        write_deltalake(self.root, rows, mode="append", partition_by=["site", "dt"], **options)

    def overwrite(self, rows, predicate):
        write_deltalake(self.root, rows, mode="overwrite", predicate=predicate, **self._options)

    def delete(self, predicate):
        DeltaTable(self.root, **self._options).delete(predicate)


class Iceberg:
    def __init__(self, root="table", catalog_properties=None, **properties):
        self.root = root
        location = root if "://" in root else Path(root).absolute().as_uri()
        catalog = HintingCatalog("test", warehouse=location, **(catalog_properties or {}))
        catalog.create_namespace("logs")
        schema = generate_rows(1).schema
        self.table = catalog.create_table("logs.clicks", schema, location, properties=properties)
        self.table.update_spec().add_identity("site").add_identity("dt").commit()

    def append(self, rows):
        self.table.update_schema().union_by_name(rows.schema).commit()
        self.table.append(rows)

    def overwrite(self, rows, predicate):
        self.table.overwrite(rows, predicate)

    def delete(self, predicate):
        self.table.delete(predicate)


def create_flat_iceberg():
    properties = {"enabled": "true", "partitioned-paths": "false"}
    return Iceberg(**{f"write.object-storage.{key}": value for key, value in properties.items()})


def create_flat_delta():
    return Delta(**{"delta.randomizeFilePrefixes": "true"})


any_table = pytest.mark.parametrize(
    "create_table", [Delta, Iceberg, create_flat_delta, create_flat_iceberg]
)


def write_history(table):
    """Append out of order, overwrite and delete. Return the current rows, by date."""
    for day in (3, 1, 2, 4):
        table.append(generate_rows(day))
    table.overwrite(generate_rows(1, seed=1), "dt = '2026-03-01'")
    table.delete("dt = '2026-03-04'")
    table.delete("ad_id = 7")
    rows = pa.concat_tables([generate_rows(1, seed=1), generate_rows(2), generate_rows(3)])
    return rows.filter(pc.field("ad_id") != 7)


def create_job(train, categorical=("ad_id", "site", "dt"), **data):
    return {
        "date": "2026-03-04",
        "data": {"train": train, "categorical": categorical, "shuffle": False, **data},
        "model": {"parameter_count": 8000},
        "training": {"shard_count": 2, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
    }


def compute_digest(rows, **data):
    pq.write_table(rows, "expected.parquet")
    return scatterfit.train_reference(create_job("expected.parquet", **data)).model_digest


def append_delta_commit(*actions):
    version = DeltaTable("table").version() + 1
    Path(f"table/_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


def list_bucket_copy(pattern):
    """Copy the table to a bucket, and list `pattern` there."""
    client = StoreClient(MemoryStore(), random.Random(0))
    for path in filter(Path.is_file, Path("table").rglob("*")):
        asyncio.run(client.put(Location("logs", str(path)), path.read_bytes()))
    return asyncio.run(list_input_files([f"s3://logs/{pattern}"], client))


@any_table
def test_table_trains_and_predicts_like_its_current_rows(create_table):
    rows = write_history(create_table())
    result = scatterfit.train_reference(create_job("table"), "model")
    assert result.model_digest == compute_digest(rows)
    model = scatterfit.load_model("model")
    assert np.array_equal(model.predict("table"), model.predict(rows))


@any_table
def test_date_range_selects_the_live_files_of_its_partitions(create_table):
    rows = write_history(create_table())
    result = scatterfit.train_reference(create_job("table/*/dt={date-3..date-2}"))
    assert result.model_digest == compute_digest(rows.filter(pc.day(rows["dt"]).to_numpy() < 3))
    assert len(list_bucket_copy("table/site=plain")) == 1
    with pytest.raises(InvalidInputError, match=r"dt=2026-03-04: no input file .* snapshot"):
        scatterfit.train_reference(create_job("table/*/dt={date-1..date}"))


@pytest.mark.parametrize("create_table", [Delta, Iceberg])
def test_parent_link_and_copy_of_a_table_select_its_live_files(create_table, tmp_path):
    write_history(create_table())
    shutil.move("table", "lake/moved")
    pq.write_table(generate_rows(1), "lake/a.parquet")
    Path("latest").symlink_to(next(Path("lake").rglob("dt=2026-03-01")))
    assert len(list_local_files(str(tmp_path / "lake"))) == 4
    assert len(list_local_files(str(tmp_path / "lake/**/*.parquet"))) == 4
    (file,) = list_local_files(str(tmp_path / "latest"))
    Path(file.path).unlink()
    with pytest.raises(InvalidInputError, match=Path(file.path).name):
        list_local_files(str(tmp_path / "lake"))


@pytest.mark.parametrize("create_table", [Delta, Iceberg])
def test_added_column_is_missing_in_older_files(create_table):
    table = create_table()
    parts = [generate_rows(1), generate_rows(2).append_column("os", pa.array(["a", "b"] * 50))]
    for part in parts:
        table.append(part)
    data = {"categorical": ["ad_id", "os"]}
    expected = compute_digest(pa.concat_tables(parts, promote_options="default"), **data)
    assert scatterfit.train_reference(create_job("table", **data)).model_digest == expected


@pytest.mark.parametrize("is_delta", [True, False])
@pytest.mark.parametrize("is_partition", [True, False])
def test_column_of_each_type_trains_like_a_plain_file(is_delta, is_partition):
    values = {
        "flag": True,
        "price": decimal.Decimal("1.50"),
        "zip": "007",
        "hour": 7,
        "local": datetime.datetime(2026, 3, 1, 7, 30),
        "instant": datetime.datetime(2026, 3, 1, 7, 30, 0, 500, datetime.UTC),
        "token": b"abc",
    }
    rows = generate_rows(1)
    for name, value in values.items():
        rows = rows.append_column(name, pa.array([value] * 100))
    keys = [name for name in values if is_partition and name != "token"]
    if is_delta:
        write_deltalake("table", rows, partition_by=keys)
    else:
        rows = rows.append_column("id", pa.array([bytes(16)] * 100, pa.uuid()))
        table = Iceberg().table
        table.update_schema().union_by_name(rows.schema).commit()
        for key in keys:
            table.update_spec().add_identity(key).commit()
        table.append(rows)
    names = rows.column_names[1:]
    result = scatterfit.train_reference(create_job("table", names))
    assert result.model_digest == compute_digest(rows, categorical=names)


def test_unpartitioned_files_are_in_commit_order(tmp_path):
    table = Iceberg().table
    table.update_spec().remove_field("site").remove_field("dt").commit()
    for day in range(1, 7):
        table.append(generate_rows(day))
    files = list_local_files(str(tmp_path / "table"))
    assert [pq.read_table(file.path)["dt"][0].as_py().day for file in files] == [1, 2, 3, 4, 5, 6]


def test_compacted_delta_table_is_read_from_its_checkpoint():
    table = Delta()
    for seed in range(3):
        table.append(generate_rows(1, seed))
    DeltaTable("table").optimize.compact()
    DeltaTable("table").create_checkpoint()
    table.append(generate_rows(2))
    Path(f"table/_delta_log/{0:020}.json").unlink()
    Path(f"table/_delta_log/{4:020}.checkpoint.{1:010}.{2:010}.parquet").touch()  # Incomplete.
    assert scatterfit.train_reference(create_job("table")).row_count == 400
    assert len(list_bucket_copy("table")) == 2


def test_delta_deletion_vector_is_refused_where_it_is_selected(tmp_path):
    Delta(**{"delta.enableDeletionVectors": "true"}).append(
        pa.concat_tables([generate_rows(2), generate_rows(3)])
    )
    lines = Path(f"table/_delta_log/{0:020}.json").read_text().splitlines()
    add = next(json.loads(line)["add"] for line in lines if "site=plain" in line)
    vector = {"storageType": "u", "pathOrInlineDv": "vBn[lx{q8@P<9BNH/isA", "offset": 1}
    append_delta_commit(
        {"remove": {"path": add["path"], "dataChange": True}},
        {"add": add | {"deletionVector": vector | {"sizeInBytes": 36, "cardinality": 2}}},
    )
    assert len(list_local_files(str(tmp_path / "table/*/dt=2026-03-03"))) == 1
    with pytest.raises(InvalidInputError, match="Delta Lake files with a deletion vector"):
        list_local_files(str(tmp_path / "table"))


def test_empty_delta_checkpoint_is_ignored(tmp_path):
    Delta().append(generate_rows(1))
    DeltaTable("table").create_checkpoint()
    Delta().append(generate_rows(2))
    Path(f"table/_delta_log/{1:020}.checkpoint.parquet").touch()
    assert len(list_local_files(str(tmp_path / "table"))) == 2


def test_delta_checkpoint_is_read_with_its_sidecars(tmp_path):
    Delta().append(generate_rows(1))
    DeltaTable("table").create_checkpoint()
    log = Path("table/_delta_log")
    (log / "_sidecars").mkdir()
    checkpoint = log / f"{0:020}.checkpoint.parquet"
    adds = pq.read_table(checkpoint, columns=["add", "remove"]).filter(pc.field("add").is_valid())
    pq.write_table(adds, log / "_sidecars/a.parquet")
    lines = (log / f"{0:020}.json").read_text().splitlines()
    features = {"readerFeatures": ["v2Checkpoint"], "writerFeatures": ["v2Checkpoint"]}
    size = (log / "_sidecars/a.parquet").stat().st_size
    actions = [
        {"checkpointMetadata": {"version": 0}},
        {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}},
        next(action for action in map(json.loads, lines) if "metaData" in action),
        {"sidecar": {"path": "a.parquet", "sizeInBytes": size, "modificationTime": 0}},
    ]
    checkpoint.unlink()
    name = f"{0:020}.checkpoint.{uuid.UUID(int=1)}.json"
    (log / name).write_text("\n".join(map(json.dumps, actions)))
    assert len(list_local_files(str(tmp_path / "table"))) == 1


def test_unknown_delta_reader_feature_is_refused(tmp_path):
    Delta().append(generate_rows(1))
    features = {"readerFeatures": ["futureFeature"], "writerFeatures": ["futureFeature"]}
    append_delta_commit({"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}})
    with pytest.raises(InvalidInputError, match=r"Delta Lake.*futureFeature"):
        list_local_files(str(tmp_path / "table"))


@pytest.mark.parametrize(
    "content", [DataFileContent.POSITION_DELETES, DataFileContent.EQUALITY_DELETES]
)
def test_iceberg_delete_file_is_refused_in_its_partition(content, tmp_path):
    table = Iceberg().table
    table.append(pa.concat_tables([generate_rows(2), generate_rows(3)]))
    day = (datetime.date(2026, 3, 2) - datetime.date(1970, 1, 1)).days
    file = DataFile.from_args(
        content=content,
        file_path=f"{table.location()}/data/deletes.parquet",
        file_format=FileFormat.PARQUET,
        partition=Record("plain", day),
        record_count=1,
        file_size_in_bytes=1,
    )
    file.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    assert len(list_local_files(str(tmp_path / "table/data/*/dt=2026-03-03"))) == 1
    with pytest.raises(InvalidInputError, match="Iceberg files with delete files"):
        list_local_files(str(tmp_path / "table"))


def test_workers_read_iceberg_columns_by_field_id_from_a_catalog(tmp_path, monkeypatch):
    properties = {"uri": f"sqlite:///{tmp_path}/secret.db", "warehouse": tmp_path.as_uri()}
    for key, value in properties.items():
        monkeypatch.setenv(f"PYICEBERG_CATALOG__LAKE__{key.upper()}", value)
    monkeypatch.setattr("pyiceberg.catalog._ENV_CONFIG", Config())  # It is read at import.
    catalog = load_catalog("lake")
    catalog.create_namespace("logs")
    table = catalog.create_table("logs.clicks", generate_rows(1).schema)
    table.update_spec().add_identity("dt").commit()
    table.append(pa.concat_tables(map(generate_rows, (1, 2, 3))))
    table.update_schema().rename_column("ad_id", "item-id").commit()
    table.update_schema().add_column("ad_id", StringType()).commit()
    rows = table.scan("dt >= '2026-03-02'").to_arrow().sort_by("dt")
    # The only trace of a commit that the catalog rejected is a newer metadata file.
    path = Path(table.metadata_location.removeprefix("file://"))
    path.with_name(f"99999-{uuid.UUID(int=1)}.metadata.json").write_text("{}")
    names = ["item-id", "ad_id", "dt"]
    job = create_job("iceberg://lake/logs.clicks/dt={date-2..date-1}", names)
    result = scatterfit.train(job, "model")
    assert result.model_digest == compute_digest(rows, categorical=names)
    model = scatterfit.load_model("model")
    assert np.array_equal(model.predict(f"{path}/dt=2026-03-0[23]"), model.predict(rows))
    with pytest.raises(InvalidInputError, match=r"iceberg://lake/logs\.other: PyIceberg cannot"):
        scatterfit.train_reference(create_job("iceberg://lake/logs.other"))


def test_partition_selects_older_files_by_their_bounds_or_refuses_them(tmp_path):
    table = Iceberg().table
    table.update_spec().remove_field("site").remove_field("dt").commit()
    table.append(pa.concat_tables([generate_rows(1), generate_rows(2)]))
    table.append(generate_rows(3))
    table.update_spec().add_identity("dt").commit()
    table.append(generate_rows(3, seed=1))
    assert len(list_local_files(str(tmp_path / "table/dt=2026-03-03"))) == 2
    with pytest.raises(InvalidInputError, match="not partitioned by 'dt'"):
        list_local_files(str(tmp_path / "table/dt=2026-03-02"))


def test_iceberg_files_are_found_in_any_directory(tmp_path):
    table = Iceberg(**{"write.data.path": (tmp_path / "table/files/_9fKpA").as_uri()})
    write_history(table)
    Path("links").mkdir()
    Path("links/latest").symlink_to(next(Path("table").rglob("dt=2026-03-01")).absolute())
    counts = {"table/files": 3, "table/files/*/*/dt=2026-03-01": 1, "links/*": 1}
    for pattern, count in counts.items():
        assert len(list_local_files(str(tmp_path / pattern))) == count


def test_iceberg_default_value_is_refused_if_the_job_reads_it():
    table = Iceberg().table
    table.append(generate_rows(1))
    table.update_schema().add_column("os", StringType()).commit()
    path = Path(table.metadata_location.removeprefix("file://"))
    metadata = json.loads(path.read_text())
    metadata["schemas"][-1]["fields"][-1]["initial-default"] = "android"
    path.write_text(json.dumps(metadata))
    assert scatterfit.train_reference(create_job("table")).row_count == 100
    with pytest.raises(InvalidInputError, match="column 'os', whose default value"):
        scatterfit.train_reference(create_job("table", ["os"]))


@pytest.mark.parametrize("commit_count", [1, 2, 5, 9])
def test_directory_of_a_recreated_iceberg_table_is_refused(commit_count, tmp_path):
    properties = {"delete-after-commit.enabled": "true", "previous-versions-max": "1"}
    for count in (6, commit_count):
        table = Iceberg(**{f"write.metadata.{key}": value for key, value in properties.items()})
        for index in range(count):
            table.table.transaction().set_properties(index=str(index)).commit_transaction()
    Path("table/metadata/version-hint.text").unlink()
    with pytest.raises(InvalidInputError, match="only the catalog knows"):
        list_local_files(str(tmp_path / "table"))


@pytest.mark.parametrize(
    ("create_table", "marker", "pattern"),
    [(Delta, "_delta_log/", "table/site=plain"), (Iceberg, "metadata/", "table/data")],
)
def test_table_whose_metadata_cannot_be_listed_is_refused(
    create_table, marker, pattern, monkeypatch
):
    create_table().append(generate_rows(2))
    list_objects = StoreClient.list_objects

    async def list_permitted_objects(client, location):
        if not location.key.startswith(pattern):
            raise StoreError("AccessDenied")
        return await list_objects(client, location)

    monkeypatch.setattr(StoreClient, "list_objects", list_permitted_objects)
    with pytest.raises(InvalidInputError, match=f"may not list s3://logs/table/{marker}"):
        list_bucket_copy(pattern)


def test_iceberg_metadata_file_resolves_an_ambiguous_version(tmp_path):
    table = Iceberg().table
    table.append(generate_rows(1))
    path = Path(table.metadata_location.removeprefix("file://"))
    shutil.copy(path, path.with_name(f"{path.name[:6]}{'0' * 36}.metadata.json"))
    Path("table/metadata/version-hint.text").unlink()
    with pytest.raises(InvalidInputError, match="metadata_location"):
        list_local_files(str(tmp_path / "table"))
    assert scatterfit.train_reference(create_job(str(path))).row_count == 100


@pytest.mark.parametrize(
    ("create_table", "pattern", "message"),
    [
        (Delta, "_delta_log/*.json", "cannot read the Delta Lake log"),
        (Iceberg, "metadata/*.json", "PyIceberg cannot read the metadata"),
        (Iceberg, "metadata/*.avro", "PyIceberg cannot read the metadata: a truncated Avro file"),
    ],
)
def test_truncated_metadata_is_an_input_error(create_table, pattern, message, tmp_path):
    create_table().append(generate_rows(1))
    for path in Path("table").glob(pattern):
        path.write_bytes(path.read_bytes()[:-40])
    with pytest.raises(InvalidInputError, match=message):
        list_local_files(str(tmp_path / "table"))


def test_missing_library_names_the_extra(monkeypatch, tmp_path):
    Delta().append(generate_rows(1))
    monkeypatch.delattr("scatterfit.data.sources.delta", raising=False)
    monkeypatch.delitem(sys.modules, "scatterfit.data.sources.delta", raising=False)
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(InvalidInputError, match=r"scatterfit\[delta\]"):
        list_local_files(str(tmp_path / "table"))


def test_workers_train_on_tables_in_minio(tmp_path, monkeypatch):
    with start_minio(tmp_path / "minio", ("runs", "logs")) as (store, credentials):
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", credentials.access_key_id)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", credentials.secret_access_key)
        options = {"endpoint": store.endpoint, "region": store.region}
        delta = Delta("s3://logs/delta", options | {"allow_http": "true"})
        iceberg = Iceberg("s3://logs/iceberg", {f"s3.{k}": v for k, v in options.items()})
        rows = pa.concat_tables([write_history(delta), write_history(iceberg)])
        job = create_job([delta.root, iceberg.root])
        job["store"] = {"buckets": ["runs"], "endpoint": store.endpoint}
        assert scatterfit.train(job).model_digest == compute_digest(rows)
