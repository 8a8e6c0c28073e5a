"""`data.time` and its ranges select the rows that DuckDB selects, in time order."""

import asyncio
import datetime
import gzip
import random
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, WriterProperties, write_deltalake
from msgspec.structs import replace
from pyiceberg.transforms import DayTransform

import scatterfit
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant
from scatterfit.core.input_files import InputFile
from scatterfit.data.inspection import order_choice
from scatterfit.data.row_order import FILE_ORDER
from scatterfit.data.sources.local import LocalStorage
from scatterfit.data.times.declared import measure_times
from scatterfit.data.times.values import TimeReader
from scatterfit.errors import InvalidInputError
from scatterfit.service.submission.inputs import select_inputs
from tests.jobs import INSTANT_EMULATOR
from tests.service.submission.test_table_selection import create_iceberg_table
from tests.service.submission.time_helpers import inspect_job, read_rows, select_files

START = datetime.datetime(2025, 12, 27)
DAY_COUNT = 8
FEATURES = {"numeric": ["row_id"], "categorical": ["ad"]}
TIMES = {
    "timestamp": "event_time",
    "date": "dt",
    "text": "event_text",
    "field": "event.time",
    "seconds": "to_timestamp(seconds)",
    "parsed": "strptime(event_text, '%Y-%m-%d %H:%M:%S.%f')",
}


def create_day(day, row_count=120, null_share=0.0):
    """Return rows that include the first and the last microsecond of a day."""
    generator = np.random.default_rng(abs(day))
    offsets = np.sort(generator.integers(0, MICROSECONDS_PER_DAY, row_count))
    offsets[[0, -1]] = 0, MICROSECONDS_PER_DAY - 1
    counts = parse_instant(str(START)) + day * MICROSECONDS_PER_DAY + offsets
    is_null = generator.random(row_count) < null_share
    times = pa.array(counts, pa.timestamp("us"), mask=is_null)
    ads = generator.integers(0, 50, row_count)
    columns = {
        "row_id": day * row_count + np.arange(row_count),
        "label": (generator.random(row_count) < 0.1 + 0.6 * (ads % 2)).astype(int),
        "ad": ads,
        "event_time": times,
        "event_text": times.cast(pa.string()),
        "event": pa.StructArray.from_arrays([times], ["time"]),
        "seconds": pa.array(counts // 10**6, mask=is_null),
        "dt": [(START + datetime.timedelta(day)).date()] * row_count,
    }
    return pa.table(columns)


def write_delta(rng, days):
    options = {"writer_properties": WriterProperties(max_row_group_size=40)}
    keys = rng.choice([None, None, ["dt"]])
    for index, rows in enumerate(days):
        write_deltalake("logs", rows, mode="append", partition_by=keys, **options)
        if index == 2:
            DeltaTable("logs").optimize.compact(**options)
        elif rng.random() < 0.3:
            DeltaTable("logs").update({"ad": "0"}, predicate=f"row_id = {rows['row_id'][5]}")
            DeltaTable("logs").create_checkpoint()
    return "logs"


def write_iceberg(rng, days):
    properties = {"format-version": rng.choice("12"), "write.parquet.row-group-limit": "40"}
    table = create_iceberg_table("logs", days[0].schema, **properties)
    for index, rows in enumerate(days):
        table.append(rows)
        if index == 2:
            table.overwrite(pa.concat_tables(days[:3]))
        elif index == 4 and rng.random() < 0.5:
            table.update_spec().add_field("event_time", DayTransform(), "event_day").commit()
    return table.metadata_location.removeprefix("file://")


def write_files(rng, days, file_format):
    for rows in [pa.concat_tables(days[:3]), *days[3:]]:
        name = rng.choice(
            [f"{rng.getrandbits(32):x}", f"2024-05-{rng.randint(10, 28)}-{rng.random()}"]
        )
        path = Path("logs", rng.choice(["a", "b/c"]), name)
        path.parent.mkdir(parents=True, exist_ok=True)
        if file_format in ("parquet", "int96"):
            is_int96 = file_format == "int96"
            pq.write_table(rows, path, 40, use_deprecated_int96_timestamps=is_int96)
            continue
        flat = rows.flatten() if file_format == "csv" else rows
        duckdb.from_arrow(flat).query("t", f"COPY t TO '{path}' (FORMAT {file_format})")
        if rng.random() < 0.5:
            path.write_bytes(gzip.compress(path.read_bytes()))
    return "logs"


def write_layout(rng, layout, days):
    writer = {"delta": write_delta, "iceberg": write_iceberg}.get(layout)
    return writer(rng, days) if writer else write_files(rng, days, layout)


def declare_time(sql):
    return {"time": "instant", "derived": {"instant": sql}} if "(" in sql else {"time": sql}


def query_times(rows, sql, bounds):
    with duckdb.connect() as connection:
        connection.execute("SET TimeZone = 'UTC'").register("logs", rows)
        time = f"({sql})::TIMESTAMP"
        query = f"SELECT row_id, epoch_us({time}) FROM logs WHERE {time} >= ? AND {time} < ?"
        return sorted(connection.execute(query, bounds).fetchall())


@pytest.mark.parametrize("time_name", TIMES)
@pytest.mark.parametrize("layout", ["delta", "iceberg", "parquet", "int96", "csv", "json"])
def test_ranges_have_the_rows_of_duckdb_in_time_order(layout, time_name, monkeypatch):
    rng = random.Random(layout + time_name)
    is_large = rng.random() < 0.5
    if is_large:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
        monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SAMPLE_COUNT", 4)
    first = rng.randrange(DAY_COUNT - 2)
    compacted = rng.sample(range(first, first + 3), 3)
    others = rng.sample(sorted({*range(DAY_COUNT)} - {*compacted}), DAY_COUNT - 3)
    days = [create_day(day, null_share=rng.choice([0, 0.05])) for day in compacted + others]
    cuts = [
        START + datetime.timedelta(day, hours=rng.choice([0, 0, 7]))
        for day in (rng.randint(0, 2), rng.randint(4, 5), 7)
    ]
    ranges = {"train_range": cuts[:2], "holdout_range": cuts[1:]}
    sql = TIMES[time_name]
    inputs = inspect_job(write_layout(rng, layout, days), **FEATURES, **declare_time(sql), **ranges)
    for dataset, bounds in zip(inputs.list_datasets(), ranges.values(), strict=True):
        rows = read_rows(dataset, part_count=7)
        pairs = zip(rows.numeric_values[:, 0].tolist(), rows.times.tolist(), strict=True)
        assert sorted(pairs) == query_times(pa.concat_tables(days), sql, bounds)
    train = replace(inputs.train, order=FILE_ORDER) if is_large else inputs.train
    trained_days = read_rows(train).numeric_values[:, 0] // 120
    if is_large:  # The rows of the compacted file keep their order.
        trained_days[np.isin(trained_days, compacted)] = first
    assert (np.diff(trained_days) >= 0).all()


@pytest.mark.parametrize("default", ["NULL", "TIMESTAMP '2000-01-01'"])
def test_holdout_range_alone_trains_a_row_without_a_time_only_with_a_default(default):
    """Such a row may be from the holdout's period."""
    days = [create_day(day, null_share=0.1) for day in range(DAY_COUNT)]
    cuts = [datetime.datetime.min, *(START + datetime.timedelta(day) for day in (5, 99))]
    sql = f"coalesce(event_time, {default})"
    path = write_layout(random.Random(0), "parquet", days)
    train = inspect_job(path, **FEATURES, **declare_time(sql), holdout_range=cuts[1:]).train
    expected = [row_id for row_id, _ in query_times(pa.concat_tables(days), sql, cuts[:2])]
    assert sorted(read_rows(train).numeric_values[:, 0].tolist()) == expected


class CountingStorage(LocalStorage):
    def __init__(self):
        self.sizes = []

    def read_file(self, file, start, end):
        self.sizes.append(end - start)
        return super().read_file(file, start, end)


@pytest.mark.parametrize("layout", ["delta", "iceberg"])
@pytest.mark.parametrize("file_count", [1, 5])
def test_one_day_of_a_year_reads_at_most_twice_its_bytes(layout, file_count, monkeypatch):
    """The fixed reads of a file are scaled down like the day, which has only 60 kB."""
    monkeypatch.setattr("scatterfit.data.sources.content.FIRST_READ_SIZE", 1024)
    generator = np.random.default_rng(0)
    row_count = 365 * 3000
    counts = parse_instant("2025-01-01") + np.arange(row_count) * (MICROSECONDS_PER_DAY // 3000)
    rows = pa.table(
        {
            "label": generator.integers(0, 2, row_count),
            "ad": generator.integers(0, 2**62, row_count),
            "event_time": pa.array(counts, pa.timestamp("us")),
        }
    )
    parts = rows.to_batches(row_count // file_count)
    if layout == "iceberg":
        table = create_iceberg_table(
            "logs", rows.schema, **{"write.parquet.row-group-limit": "1400"}
        )
        for part in parts:
            table.append(pa.table(part))
        path = table.metadata_location.removeprefix("file://")
    else:
        path = "logs"
        for part in parts:
            properties = WriterProperties(max_row_group_size=1400)
            write_deltalake(path, part, mode="append", writer_properties=properties)
    keys = {"time": "event_time", "train_range": ["2025-07-04", "2025-07-05"]}
    dataset = inspect_job(path, categorical=["ad"], **keys).train
    storage = CountingStorage()
    assert read_rows(dataset, source=storage).row_count == 3000
    (file,) = dataset.files
    footer_size = pq.read_metadata(file.path).serialized_size + 65536
    day_size = sum(path.stat().st_size for path in Path("logs").rglob("*.parquet")) / 365
    assert sum(storage.sizes) - footer_size <= 2 * day_size


def test_footers_of_any_size_are_read_in_batches(monkeypatch):
    """The footers grow from far below the first request to above it."""
    monkeypatch.setattr("scatterfit.data.times.declared.FIRST_TAIL_COUNT", 2)
    files = []
    for index, group_count in enumerate([1, 1, 1, 20, 1000]):
        path = Path(f"{index}.parquet")
        table = pa.table({"time": np.arange(20_000) + index * 20_000})
        pq.write_table(table, path, len(table) // group_count)
        files.append(InputFile(str(path), path.stat().st_size))
    tail_sizes = []

    class TailStorage(CountingStorage):
        def read_tails(self, files, size):
            tail_sizes.append(size)
            return [Path(file.path).read_bytes()[-size:] for file in files]

        def map_file_groups(self, function, files):
            return function(files, self)

    storage = TailStorage()
    config = scatterfit.load_job({"data": {"train": ".", "time": "time"}}).data
    ranges = [item.file.time_range for item in measure_times(files, config, {}, storage)]
    assert ranges == [(start, start + 19_999) for start in range(0, 100_000, 20_000)]
    first_size, adapted_size, repeated_size = tail_sizes
    assert 10 * adapted_size < first_size < repeated_size
    assert not storage.sizes


def write_days(template, days=range(4)):
    for day in days:
        path = Path((START + datetime.timedelta(day)).strftime(template))
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(create_day(day).drop_columns("dt"), path)


@pytest.mark.parametrize(
    ("template", "keys"),
    [
        ("logs/dt=%Y-%m-%d/a", {}),
        ("logs/%Y/%m/%d/a", {}),
        ("logs/clicks-%Y%m%d.parquet", {}),
        ("logs/dt=%Y-%m-%d/a", {"time": "dt"}),
        ("logs/dateint=%Y%m%d/a", {"time": "dateint"}),
        ("logs/dt=%d.%m.%Y/a", declare_time("strptime(dt, '%d.%m.%Y')")),
        ("logs/d=%d/m=%m/a", declare_time("make_date(if(m::INT > 6, 2025, 2026), m::INT, d::INT)")),
    ],
)
def test_partitions_select_whole_files_without_reading_rows(template, keys, monkeypatch):
    """A declared time needs each file's column names, because a stored column has precedence."""
    write_days(template, range(7))
    monkeypatch.setattr(
        *((TimeReader, "read_times") if keys else (LocalStorage, "read_file")), None
    )
    ranges = {"train_range": ["{date-5}", "{date}"], "holdout_range": ["{date}", "{date+1}"]}
    job = scatterfit.load_job({"date": "2026-01-02", "data": {"train": "logs", **keys, **ranges}})
    train, holdout, *_ = asyncio.run(select_inputs(job, None))
    first_ids = [pq.ParquetFile(file.path).read()["row_id"][0].as_py() for file in train + holdout]
    assert (first_ids, len(holdout)) == ([120 * day for day in range(1, 7)], 1)
    assert not any(file.excluded_intervals for file in train + holdout)


def test_stray_times_do_not_move_a_file():
    for day in range(5):
        stray = [create_day({0: 3000, 4: -3000}[day])[:1]] if day in (0, 4) else []
        write_deltalake("logs", pa.concat_tables([*stray, create_day(day)]), mode="append")
    files = select_files("logs", time="event_time").train
    row_ids = [pq.ParquetFile(file.path).read()["row_id"][60].as_py() for file in files]
    assert [row_id // 120 for row_id in row_ids] == list(range(5))


@pytest.mark.parametrize("max_resident_size", [0, 10**8])
def test_compacted_days_of_a_large_input_are_trained_in_time_order(max_resident_size, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(order_choice, "MAX_RESIDENT_SIZE", max_resident_size)
    rows = pa.concat_tables(map(create_day, [3, 0, 4, 2, 1]))
    pq.write_table(rows, "logs", row_group_size=None if max_resident_size else 60)
    dataset = inspect_job("logs", **FEATURES, time="event_time").train
    assert read_rows(dataset, part_count=7).numeric_values[:, 0].tolist() == list(range(600))


def test_holdout_range_of_a_frame_trains_like_separate_frames_and_serves_without_time():
    days = [create_day(day, 1000) for day in range(4)]

    def train_model(**data):
        job = {"data": {"categorical": ["ad"], **data}, "model": {"parameter_count": 4000}}
        return scatterfit.train_reference(job, "model")

    expected = train_model(train=pa.concat_tables(days[:3]), holdout=days[3])
    for keys in (
        {"train": pa.concat_tables(days[:3]), "holdout": days[3].select(["label", "ad"])},
        {"train": pa.concat_tables(days[::-1]), "holdout_range": ["2025-12-30", "2025-12-31"]},
    ):
        result = train_model(time="event_time", **keys)
        assert (result.model_digest, result.metrics) == (expected.model_digest, expected.metrics)
    assert len(scatterfit.load_model("model").predict({"ad": [1, 2]})) == 2
    Path("requests.csv").write_text("ad,site\n1,a\n")
    assert len(scatterfit.load_model("model").predict("requests.csv")) == 1


@pytest.mark.parametrize(
    ("template", "keys", "message"),
    [
        ("logs/load=2026-01-%d/dt=%F/a", {}, r"different dates; set data\.time"),
        ("logs/day_%d", {}, r"no full date; set data\.time"),
        ("logs/%d", {"time": "seconds"}, "is a plain number.*to_timestamp"),
        ("logs/%d", {"time": "clock"}, "no column is named 'clock'"),
        ("logs/%F", {"train_range": ["2025-12-28T06:00", "2026-01-01"]}, r"part; set data\.time"),
        ("logs/%F", {"train_range": ["2027-01-01", "2027-02-01"]}, "no row .* from 2025-12-27 to"),
        ("logs/%d", declare_time("concat('x', ad)"), "has no date, timestamp or number"),
    ],
)
def test_range_without_a_usable_time_is_refused(template, keys, message):
    write_days(template)
    with pytest.raises(InvalidInputError, match=message):
        select_files("logs", **{"train_range": ["2025-12-28", "2026-01-01"]} | keys)


def test_only_an_invalid_time_is_malformed_outside_the_range():
    lines = ["label,ad,t", "1,a,2026-03-01", "0,b,2026-03-02T01:00+02:00", ",c,2026-03-02", "1,d,"]
    keys = {"categorical": ["ad"], "time": "t", "train_range": ["2026-03-01", "2026-03-02"]}
    Path("logs.csv").write_text("\n".join(lines))
    assert inspect_job("logs.csv", **keys).train.summary.row_count == 2
    Path("logs.csv").write_text("\n".join([*lines, "1,e,1772323200"]))
    with pytest.raises(InvalidInputError, match="line 6: invalid time '1772323200' in column 't'"):
        inspect_job("logs.csv", **keys)


def test_nights_of_a_table_train_on_workers_and_pass_the_gate():
    for days in ([0, 1, 2], [3, 4]):
        write_deltalake("logs", pa.concat_tables(create_day(d, 3000) for d in days), mode="append")
    ranges = {"train_range": ["{date-2}", "{date-1}"], "holdout_range": ["{date-1}", "{date}"]}
    job = {
        "data": {
            "train": "logs",
            "categorical": ["ad"],
            **declare_time(TIMES["seconds"]),
            **ranges,
        },
        "model": {"parameter_count": 4000},
        "training": {"shard_count": 2, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
        "registry": {},
    }
    for date in ("2025-12-29", "2025-12-30"):
        night = job | {"date": date}
        expected = scatterfit.train_reference(night)
        result = scatterfit.train(night)
        assert (result.row_count, result.model_digest) == (3000, expected.model_digest)
        assert result.promotion.is_promoted
