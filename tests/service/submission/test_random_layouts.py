"""Random layouts give the rows that their generator wrote for the job's days, oldest first."""

import asyncio
import datetime
import random
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.config.platform import StoreConfig
from scatterfit.data.order.times import rank_periods
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, start_store_server
from scatterfit.errors import InvalidInputError
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.storage.client import StoreClient
from scatterfit.storage.s3 import S3Store
from tests.minio import create_s3_client, start_minio
from tests.service.submission.test_table_selection import (
    append_delta_row,
    create_iceberg_table,
    create_row,
)

BUCKET = "logs"
SOURCES = ("eu", "us")
DAY_FORMATS = ["dt=%Y-%m-%d", "%Y/%m/%d", "%Y%m%d", "year=%Y/month=%m/day=%d", "month=%m/day=%d"]
TABLE_DAY_FORMAT = "year=%Y/month=%m/day=%d"


@pytest.fixture(scope="module", params=["disk", "emulator", "minio"])
def server(request, tmp_path_factory):
    """Yield the store's name, configuration and credentials."""
    directory = tmp_path_factory.mktemp(request.param)
    if request.param == "disk":
        yield "disk", None, None
    elif request.param == "minio":
        with start_minio(directory, [BUCKET]) as (config, credentials):
            yield "minio", config, credentials
    else:
        credentials = generate_credentials()
        create_bucket(directory, BUCKET)
        with start_store_server(directory, credentials, INSTANT_SETTINGS, process_count=1) as store:
            yield "emulator", StoreConfig(buckets=(BUCKET,), endpoint=store.endpoint), credentials


@pytest.fixture(autouse=True)
def _enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def upload_lake(server, rng):
    """Copy `lake/` to the bucket, with a marker object for some directories. Return its URL."""
    name, config, credentials = server
    root = Path("lake").absolute()
    if name == "disk":
        return str(root)
    client = create_s3_client(config.endpoint, credentials)
    for path in sorted(root.rglob("*")):
        key = str(path).lstrip("/")
        if path.is_file():
            client.put_object(Bucket=BUCKET, Key=key, Body=path.read_bytes())
        elif rng.random() < 0.5 or not any(path.iterdir()):
            # MinIO does not list the keys below an object.
            has_slash = name == "minio" or "=" not in path.name or rng.random() < 0.7
            client.put_object(Bucket=BUCKET, Key=key + "/" * has_slash, Body=b"")
    return f"s3://{BUCKET}{root}"


def select_files(server, pattern, date):
    _, config, credentials = server
    client = config and StoreClient(S3Store(config, credentials), random.Random(0))
    job = scatterfit.load_job({"date": str(date), "data": {"train": pattern}})
    return asyncio.run(select_inputs(job, client)).train


def write_plain_files(rng, root, day_format, row_ids):
    for day, row_id in row_ids:
        write_day = day + datetime.timedelta(rng.randrange(30))
        path = Path(root, f"{day:{day_format}}", f"{write_day:%Y%m%d}_031502_00042_x7k2p_0")
        path.parent.mkdir(parents=True)
        pq.write_table(create_row(row_id), path)
        path.with_name("_SUCCESS").touch()
        if rng.random() < 0.2:
            path.with_name("empty").mkdir()


def write_delta_table(rng, root, day_format, row_ids):
    keys = rng.sample(["year", "month", "day", "site"], 4)
    for day, row_id in row_ids:
        append_delta_row(root, row_id, **{key: getattr(day, key, "a") for key in keys})
    path = min(Path(root).rglob("*.parquet"))
    pq.write_table(create_row(-1), path.with_name("uncommitted.parquet"))


def write_iceberg_table(rng, root, day_format, row_ids):
    keys = rng.sample(["year", "month", "day"], 3)
    rows = [create_row(i, site="a", **{k: getattr(day, k) for k in keys}) for day, i in row_ids]
    properties = {"write.object-storage.enabled": rng.choice(["true", "false"])}
    table = create_iceberg_table(root, rows[0].schema, keys, **properties)
    for index, row in enumerate(rows):
        if index == len(rows) // 2:
            table.update_spec().add_identity("site").commit()
        table.append(row)


@pytest.mark.parametrize("seed", range(12))
def test_date_range_selects_the_rows_of_its_days_in_order(server, seed):
    rng = random.Random(seed)
    has_tables = seed % 4 == 3
    day_count = rng.randint(1, 10 if has_tables else 40)
    date = datetime.date(2026, rng.choice([1, 3]), rng.randint(1, 6))
    day_format = TABLE_DAY_FORMAT if has_tables else DAY_FORMATS[seed % len(DAY_FORMATS)]
    writers = [write_plain_files, write_delta_table, write_iceberg_table]
    writers = rng.sample(writers, 2) if has_tables else [write_plain_files] * 2
    days = [date - datetime.timedelta(age) for age in range(day_count + 1, -1, -1)]
    for offset, (source, write_source) in enumerate(zip(SOURCES, writers, strict=True)):
        row_ids = [(day, 2 * index + offset) for index, day in enumerate(days)]
        write_source(rng, f"lake/{source}", day_format, rng.sample(row_ids, len(row_ids)))
        if rng.random() < 0.5 and server[0] == "disk":
            Path("lake", source).symlink_to(Path("lake", source).rename(source[::-1]).absolute())
    pattern = f"{upload_lake(server, rng)}/{rng.choice(['*', '??', '[eu]*'])}"
    pattern += f"/{{date-{day_count}..date-1:{day_format}}}{rng.choice(['', '/', '/*', '/**'])}"
    files = select_files(server, pattern, date)
    tables = [pq.ParquetFile(Path("/", file.path)).read() for file in files]
    assert [table["row_id"][0].as_py() for table in tables] == list(range(2, 2 * day_count + 2))
    if day_count > 1:
        dates = rank_periods(files)
        assert dates[::2] == dates[1::2] == sorted(set(dates))


@pytest.mark.parametrize("day_count", [3, 14])
def test_marker_is_neither_the_file_of_a_day_nor_hides_one(server, day_count):
    rng = random.Random(0)
    days = [datetime.date(2026, 3, 1 + index) for index in range(day_count + 2)]
    write_plain_files(rng, "lake", DAY_FORMATS[0], [(day, 0) for day in days[:-2]])
    Path(f"lake/dt={days[-2]}/00").mkdir(parents=True)
    pattern = f"{upload_lake(server, rng)}/dt={{date-{day_count}..date-1}}"
    assert [bool(file.size) for file in select_files(server, pattern, days[-2])] == [1] * day_count
    with pytest.raises(InvalidInputError, match=f"dt={days[-2]}: no input file"):
        select_files(server, pattern, days[-1])


@pytest.mark.parametrize("pattern", ["", "/part-0"])
def test_empty_file_is_no_marker(server, pattern):
    Path("lake").mkdir()
    Path("lake/part-0").touch()
    (file,) = select_files(server, upload_lake(server, random.Random(0)) + pattern, "2026-03-01")
    assert file.name.endswith("lake/part-0")
