"""A table's metadata, and not the text of a path, decides which files a pattern selects."""

import asyncio
import datetime
import gzip
import os
import random
import re
import uuid
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, Field, Schema, convert_to_deltalake, write_deltalake
from pyiceberg.transforms import DayTransform, MonthTransform

import scatterfit
from scatterfit.data.sources import delta
from scatterfit.data.sources.listing import list_local_files
from scatterfit.errors import InvalidInputError, StoreError
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.data.expressions.test_expression_parity import train_model
from tests.service.submission.hinting_catalog import HintingCatalog


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_row(row_id, **columns):
    return pa.Table.from_pylist([{"row_id": row_id, **columns}])


def append_delta_row(root, row_id, **partition):
    rows = create_row(row_id, **partition)
    write_deltalake(root, rows, mode="append", partition_by=list(partition) or None)


def create_iceberg_table(root, schema, keys=(), **properties):
    location = Path(root).absolute().as_uri()
    catalog = HintingCatalog("test", warehouse=location)
    catalog.create_namespace("logs")
    table = catalog.create_table("logs.clicks", schema, location, properties=properties)
    for key in keys:
        table.update_spec().add_identity(key).commit()
    return table


def read_row_ids(pattern):
    files = list_local_files(str(Path(pattern).absolute()))
    return [i for file in files for i in pq.ParquetFile(file.path).read()["row_id"].to_pylist()]


@pytest.mark.parametrize("pattern", ["*/dt=b", "**/dt=b", "*/dt=b/*.parquet", "*/data/dt=b"])
def test_glob_selects_the_partition_of_every_table(pattern):
    table = create_iceberg_table("lake/asia", create_row(0, dt="").schema, ["dt"])
    for index, day in enumerate("ab"):
        table.append(create_row(10 + index, dt=day))
        append_delta_row("lake/eu", 20 + index, dt=day)
        append_delta_row("lake/us", 30 + index, state="x", dt=day)
    assert read_row_ids(f"lake/{pattern}") == [11, 21, 31]


@pytest.mark.parametrize("pattern", ["**/region=eu", "**/clicks/dt=a"])
def test_recursive_glob_ignores_tables_in_other_directories(pattern):
    append_delta_row("lake/region=eu/clicks", 1, dt="a")
    append_delta_row("lake/region=us/users", 2)
    assert read_row_ids(f"lake/{pattern}") == [1]


@pytest.mark.parametrize("value", ["03", "3", "0[3-4]"])
def test_partition_value_is_compared_by_its_type(value):
    for month in (2, 3):
        Path(f"table/month=0{month}").mkdir(parents=True)
        pq.write_table(create_row(month), f"table/month=0{month}/part.parquet")
    schema = Schema([Field("month", "long")])
    convert_to_deltalake("table", partition_by=schema, partition_strategy="hive")
    append_delta_row("table", 4, month=3)
    assert sorted(read_row_ids(f"table/month={value}")) == [3, 4]


@pytest.mark.parametrize("is_delta", [True, False])
@pytest.mark.parametrize(
    "values",
    [
        [True, False],
        [0.5, 2.0],
        ["a b", None],
        ["a/b", "é"],
        [datetime.datetime(2026, 3, 1, hour, tzinfo=datetime.UTC) for hour in (0, 7)],
    ],
)
def test_directory_of_a_partition_selects_it(values, is_delta):
    rows = pa.table({"row_id": [0, 1], "key": values})
    if is_delta:
        write_deltalake("table", rows, partition_by=["key"])
    else:
        create_iceberg_table("table", rows.schema, ["key"]).append(rows)
    assert sorted(map(read_row_ids, Path("table").rglob("key=*"))) == [[0], [1]]


def test_directory_above_the_table_is_no_partition():
    for row_id, day in enumerate("abc"):
        append_delta_row("dt=c/table", row_id, dt=day)
    assert read_row_ids("dt=c/table/dt=c") == [2]


def test_encoded_name_of_another_partition_is_not_selected():
    rows = pa.table({"row_id": [0, 1, 2], "key": ["a b", "a+b", "a%20b"]})
    create_iceberg_table("table", rows.schema, ["key"]).append(rows)
    expected_ids = {"a b": [0], "a%20b": [0], "a+b": [1], "a%2520b": [2]}
    assert {value: read_row_ids(f"table/key={value}") for value in expected_ids} == expected_ids


def test_truncated_live_file_is_refused():
    append_delta_row("table", 0)
    next(Path("table").glob("*.parquet")).write_bytes(b"")
    with pytest.raises(InvalidInputError, match=r"parquet: the file has 0 bytes, but \d+"):
        read_row_ids("table")


def test_reused_partition_name_means_the_newest_field():
    rows = [create_row(hour, time=datetime.datetime(2026, 3, 2, hour)) for hour in (6, 18)]
    table = create_iceberg_table("table", rows[0].schema)
    table.update_spec().add_field("time", MonthTransform(), "dt").commit()
    table.append(rows[0])
    table.update_spec().remove_field("dt").commit()
    table.update_spec().add_field("time", DayTransform(), "dt").commit()
    table.append(rows[1])
    assert read_row_ids("table/dt=2026-03-02") == [6, 18]


@pytest.mark.parametrize("replacement", ["", r"v\1-"])
def test_iceberg_table_is_recognized_by_other_metadata_names(replacement):
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    table.overwrite(create_row(1))
    paths = [
        path.rename(path.with_name(re.sub(r"^(\d+)-", replacement, path.name)))
        for path in sorted(Path("table/metadata").glob("*.json"))
    ]
    assert read_row_ids(paths[-1]) == [1]
    with pytest.raises(InvalidInputError, match="no valid version-hint"):
        read_row_ids("table/data")
    Path("table/metadata/version-hint.text").write_text(paths[-1].name.partition(".")[0])
    assert read_row_ids("table/data") == [1]


@pytest.mark.parametrize("suffix", [".gz.metadata.json", ".metadata.json.gz"])
def test_newest_iceberg_metadata_may_be_compressed(suffix):
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    table.overwrite(create_row(1))
    path = max(Path("table/metadata").glob("*.json"))
    path.write_bytes(gzip.compress(path.read_bytes()))
    path = path.rename(str(path).replace(".metadata.json", suffix))
    assert read_row_ids("table") == read_row_ids(path) == [1]


@pytest.mark.parametrize("is_hashed", [False, True])
def test_iceberg_directory_whose_metadata_is_elsewhere_is_refused(is_hashed):
    properties = {
        "write.metadata.path": Path("other").absolute().as_uri(),
        "write.object-storage.enabled": str(is_hashed),
    }
    table = create_iceberg_table("table", create_row(0, dt="a").schema, ["dt"], **properties)
    table.append(create_row(0, dt="a"))
    table.overwrite(create_row(1, dt="a"))
    with pytest.raises(InvalidInputError, match=r"write\.metadata\.path"):
        read_row_ids("table")
    assert read_row_ids(table.metadata_location.removeprefix("file://")) == [1]
    assert sorted(map(read_row_ids, Path("table").rglob("*.parquet"))) == [[0], [1]]
    Path("data").mkdir()
    assert sorted(read_row_ids(Path("table/data").rename("data/copy"))) == [0, 1]


def test_iceberg_data_directory_outside_its_table_needs_the_metadata_file():
    """That directory alone equals a copy of current files."""
    properties = {"write.data.path": Path("clicks").absolute().as_uri()}
    table = create_iceberg_table("table", create_row(0).schema, **properties)
    table.append(create_row(0))
    table.overwrite(create_row(1))
    assert read_row_ids(table.metadata_location.removeprefix("file://")) == [1]
    assert sorted(read_row_ids("clicks")) == [0, 1]


def check_directory_is_refused(table, expected_ids):
    Path("table/metadata/version-hint.text").unlink()
    newest_path = max(Path("table/metadata").glob("*.json"))
    with pytest.raises(InvalidInputError, match=f"iceberg://.*newest.*{newest_path}"):
        read_row_ids("table")
    assert read_row_ids(table.refresh().metadata_location.removeprefix("file://")) == expected_ids


def test_version_hint_of_hadoop_may_lag_behind_the_commits():
    table = create_iceberg_table("table", create_row(0).schema)
    for row_id in range(3):
        table.append(create_row(row_id))
    for number, path in enumerate(sorted(Path("table/metadata").glob("*.json")), 1):
        path.rename(path.with_name(f"v{number}.metadata.json"))
    for hint in ("2", "4\n"):
        Path("table/metadata/version-hint.text").write_text(hint)
        assert read_row_ids("table") == [0, 1, 2]


def test_iceberg_directory_is_refused_after_its_metadata_path_changes():
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    with table.transaction() as transaction:
        transaction.set_properties({"write.metadata.path": Path("other").absolute().as_uri()})
    table.overwrite(create_row(1))
    check_directory_is_refused(table, [1])


def test_unknown_partition_spec_of_a_manifest_is_refused():
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    path = max(Path("table/metadata").glob("*.json"))
    path.write_text(path.read_text().replace('spec-id":0', 'spec-id":1'))
    with pytest.raises(InvalidInputError, match="cannot read the metadata: unknown id 0"):
        read_row_ids("table")


def test_partition_directory_may_be_a_symbolic_link():
    append_delta_row("table", 0, dt="a")
    DeltaTable("table").update({"row_id": "1"})
    Path("table/dt=a").symlink_to(Path("table/dt=a").rename("moved").absolute())
    assert read_row_ids("table/dt=a") == read_row_ids("table") == [1]
    assert sorted(read_row_ids("table/../moved")) == [0, 1]


def test_link_to_a_table_selects_its_files_outside_the_root():
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    pq.write_table(create_row(1), "imported.parquet")
    table.add_files([Path("imported.parquet").absolute().as_uri()])
    Path("inputs").mkdir()
    Path("inputs/clicks").symlink_to("../table")
    assert read_row_ids("inputs") == [0, 1]


def test_train_and_holdout_have_one_snapshot(monkeypatch):
    read_snapshot = delta.read_snapshot

    def append_rows():
        for split in ("train", "test"):
            append_delta_row("table", 0, split=split)

    def read_and_append(*arguments):
        snapshot = read_snapshot(*arguments)
        append_rows()
        return snapshot

    append_rows()
    monkeypatch.setattr(delta, "read_snapshot", read_and_append)
    data = {"train": "table/split=train", "holdout": "table/split=test"}
    selection = asyncio.run(select_inputs(scatterfit.load_job({"data": data}), None))
    assert (len(selection.train), len(selection.holdout)) == (1, 1)


@pytest.mark.parametrize("directory", ["table", "table/_delta_log"])
def test_temporary_file_of_a_writer_may_vanish_during_the_listing(directory, monkeypatch):
    append_delta_row("table", 0)
    Path(directory, "staged#1").touch()
    get_status = os.stat

    def remove_and_get_status(path, **options):
        if str(path).endswith("#1"):
            Path(path).unlink(missing_ok=True)
        return get_status(path, **options)

    monkeypatch.setattr(os, "stat", remove_and_get_status)
    assert read_row_ids("table") == [0]


@pytest.mark.parametrize(("key", "start"), [("dateint", 20260301), ("eventDay", 1), ("day", 1)])
def test_days_precede_hours_in_the_order_of_a_table(key, start):
    for row_id in (3, 0, 2, 1):
        append_delta_row("table", row_id, hour=row_id % 2, **{key: start + row_id // 2})
    assert read_row_ids("table") == [0, 1, 2, 3]


def test_iceberg_version_1_keeps_its_order_after_snapshots_expire():
    table = create_iceberg_table("table", create_row(0).schema, **{"format-version": "1"})
    for row_id in range(9):
        table.append(create_row(row_id))
    ids = [snapshot.snapshot_id for snapshot in table.snapshots()]
    table.maintenance.expire_snapshots().by_ids([*ids[:2], *ids[3:-1]]).commit()
    assert read_row_ids("table") == list(range(9))


def test_iceberg_directory_ignores_a_rejected_commit(monkeypatch):
    table = create_iceberg_table("table", create_row(0).schema)
    table.append(create_row(0))
    write_metadata = table.catalog._write_metadata

    def write_and_fail(*arguments, **options):
        write_metadata(*arguments, **options)
        raise ConnectionError("the catalog is unavailable")

    monkeypatch.setattr(table.catalog, "_write_metadata", write_and_fail)
    with suppress(ConnectionError):
        table.overwrite(create_row(1))
    assert read_row_ids("table") == table.refresh().scan().to_arrow()["row_id"].to_pylist()
    check_directory_is_refused(table, [0])


@pytest.mark.parametrize(
    "name",
    [
        f"0110/20260301_120000_00001_abcde-{uuid.UUID(int=1)}.parquet",
        f"0101/0110/1001/10110010/dt=1/00000-7-{uuid.UUID(int=1)}-0-00001.parquet",
        f"100000-7-{uuid.UUID(int=1)}-0-00001.parquet",
        "00000-7-any_operation-00001.parquet",
    ],
)
def test_iceberg_file_is_refused_if_the_metadata_cannot_be_listed(name):
    with pytest.raises(InvalidInputError, match="may not list s3://logs/table/metadata/"):
        list_restricted_prefix(name, "")
    assert len(list_restricted_prefix(name, name)) == 1


@pytest.mark.parametrize(
    "name", ["a.parquet", "part-0.parquet", "dt=1/part-0.parquet", "clicks/dt=1/a.parquet"]
)
def test_plain_file_needs_no_listing_of_the_metadata(name):
    assert len(list_restricted_prefix(name, "")) == 1


@pytest.mark.parametrize("name", ["batch.parquet", "dt=1/part-0.parquet"])
def test_footer_of_an_iceberg_writer_is_refused_if_the_metadata_cannot_be_listed(name):
    create_iceberg_table("table", create_row(0).schema).append(create_row(0))
    content = next(Path("table/data").iterdir()).read_bytes()
    with pytest.raises(InvalidInputError, match="may not list s3://logs/table/metadata/"):
        list_restricted_prefix(name, "", content)
    assert len(list_restricted_prefix(name, name, content)) == 1


@pytest.mark.parametrize("model_name", [None, "protobuf", "thrift"])
def test_footer_of_another_writer_needs_no_listing_of_the_metadata(model_name):
    rows = create_row(0)
    if model_name:
        field = rows.field(0).with_metadata({"PARQUET:field_id": "1"})
        rows = rows.cast(pa.schema([field], {"writer.model.name": model_name}))
    pq.write_table(rows, "rows.parquet")
    assert len(list_restricted_prefix("a.parquet", "", Path("rows.parquet").read_bytes())) == 1


class RestrictedStore(MemoryStore):
    async def list_objects(self, prefix):
        if not prefix.key.startswith("table/data/"):
            raise StoreError("AccessDenied")
        return await super().list_objects(prefix)


def list_restricted_prefix(name, pattern, content=b"content"):
    client = StoreClient(RestrictedStore(), random.Random(0))
    for key in ("metadata/v1.metadata.json", f"data/{name}"):
        asyncio.run(client.put(Location("logs", f"table/{key}"), content))
    return asyncio.run(list_input_files([f"s3://logs/table/data/{pattern}"], client))


def test_partition_values_of_a_table_stay_distinct():
    rows = pa.table({"label": [0, 1] * 50, "version": ["2.1", "2.10"] * 50})
    write_deltalake("table", rows, partition_by=["version"])
    train_model("table", "model", categorical=["version"])
    low, high = scatterfit.load_model("model").predict(rows[:2])
    assert low < high


@pytest.mark.parametrize("pattern", ["*/dt=*", "*/dt=a", "**/dt=*"])
def test_glob_ignores_a_table_without_its_partition_key(pattern):
    append_delta_row("lake/clicks", 1, dt="a")
    append_delta_row("lake/evaluation", 2)
    append_delta_row("lake/users", 3, region="eu")
    assert read_row_ids(f"lake/{pattern}") == [1]


@pytest.mark.parametrize("key", ["region", "dt"])
def test_glob_ignores_an_unsupported_table_without_its_partition_key(key):
    append_delta_row("lake/clicks", 1, dt="a")
    Path("lake/hudi/.hoodie").mkdir(parents=True)
    Path("lake/hudi/.hoodie/hoodie.properties").touch()
    rows = create_row(2, site="b", **{key: "a"})
    configuration = {"delta.columnMapping.mode": "id"}
    write_deltalake("lake/users", rows, partition_by=["site", key], configuration=configuration)
    if key == "dt":
        with pytest.raises(InvalidInputError, match="column mapping by id"):
            read_row_ids("lake/*/dt=*")
    else:
        assert read_row_ids("lake/*/dt=*") == [1]


@pytest.mark.parametrize("convert", [int, datetime.date.fromordinal])
def test_random_constant_of_each_commit_does_not_order_a_table(convert):
    for row_id, value in enumerate(random.Random(3).sample(range(730_000, 740_000), 20)):
        write_deltalake("table", create_row(row_id, batch=convert(value)), mode="append")
    assert read_row_ids("table") == list(range(20))


def test_time_column_that_confirms_the_commit_order_has_precedence():
    for row_id, day in enumerate([1, 3, 4, 2]):
        start, time = datetime.date(2026, 2, day), datetime.date(2026, 3, 1 + row_id)
        write_deltalake("table", create_row(row_id, start=start, time=time), mode="append")
    assert read_row_ids("table") == [0, 1, 2, 3]


def test_identifier_that_ascends_by_chance_does_not_order_a_table():
    for row_id, value in enumerate([1, 3, 4, 2]):
        write_deltalake("table", create_row(row_id, batch=value * 10**6), mode="append")
    assert read_row_ids("table") == [0, 1, 2, 3]


@pytest.mark.parametrize("day_count", [2, 9])
def test_empty_object_that_is_named_like_a_partition_is_a_file_if_other_days_are(day_count):
    def list_days(suffix):
        client = StoreClient(MemoryStore(), random.Random(0))
        asyncio.run(client.put(Location("logs", "dt=0"), b""))
        for day in range(1, day_count):
            asyncio.run(client.put(Location("logs", f"dt={day}{suffix}"), b"x"))
        urls = [f"s3://logs/dt={day}" for day in range(day_count)]
        return asyncio.run(list_input_files(urls, client))

    assert [file.size for file in list_days("")] == [0] + [1] * (day_count - 1)
    with pytest.raises(InvalidInputError, match="dt=0: no input file"):
        list_days("/part.csv")


@pytest.mark.parametrize(
    ("value", "expected"),
    [("null", [0]), ("__HIVE_DEFAULT_PARTITION__", [0]), ("", [1]), ("*HIVE*", [0])],
)
def test_iceberg_tells_the_null_partition_from_the_empty_string(value, expected):
    rows = pa.table({"row_id": [0, 1, 2], "campaign": [None, "", "c"]})
    create_iceberg_table("table", rows.schema, ["campaign"]).append(rows)
    assert read_row_ids(f"table/campaign={value}") == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing there refers to the table")
def test_iceberg_data_path_selects_no_replaced_file():
    properties = {"write.data.path": Path("files").absolute().as_uri()}
    table = create_iceberg_table("table", create_row(0).schema, **properties)
    table.append(create_row(0))
    table.overwrite(create_row(1))
    with suppress(InvalidInputError):
        assert read_row_ids("files") == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="add_files changes no data file")
def test_deleted_file_of_add_files_is_not_selected_if_the_metadata_cannot_be_listed():
    table = create_iceberg_table("table", create_row(0).schema)
    Path("table/data").mkdir()
    for row_id in range(2):
        path = Path(f"table/data/{row_id}.parquet").absolute()
        pq.write_table(create_row(row_id), path)
        table.add_files([path.as_uri()])
    table.delete("row_id = 0")
    client = StoreClient(RestrictedStore(), random.Random(0))
    for path in filter(Path.is_file, Path("table").rglob("*")):
        asyncio.run(client.put(Location("logs", str(path)), path.read_bytes()))
    with suppress(InvalidInputError):
        files = asyncio.run(list_input_files(["s3://logs/table/data/"], client))
        assert [Path(file.name).name for file in files] == ["1.parquet"]
