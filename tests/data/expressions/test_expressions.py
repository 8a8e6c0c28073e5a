"""`data.filter` and `data.derived` in every format."""

import datetime
import io
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from fractions import Fraction

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import safetensors.numpy
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.sql.syntax import parse_expression
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.expressions import evaluation
from scatterfit.data.expressions.conversion import convert_column, resolve_column_type
from scatterfit.data.expressions.queries import TypedArray, run_query
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.export_files import METADATA_KEY, TENSOR_FILE_NAME
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import MemoryStorage, create_reader, list_rows, read_intervals
from tests.data.writers import encode_csv, encode_table

NOON = datetime.datetime(2026, 3, 1, 12)
DERIVED = {
    "weekday": "EXTRACT(dow FROM event_time)",
    "key": "CAST(ad_id AS BIGINT) || '/' || prefix",
    "prefix": "substr(site, 1, 2)",
    "is_cheap": "price <= 0.1",
    "label": "coalesce(label, 0) > 0",
}
CONFIG = DataConfig(
    train=(), categorical=("weekday", "key", "is_cheap"), filter="NOT is_bot", derived=DERIVED
)
ROWS = [
    {
        "label": [None, 1, 3, 0][index % 4],
        "is_bot": [False, False, False, True, None][index % 5],
        "event_time": NOON + datetime.timedelta(hours=7 * index),
        "ad_id": index if index % 7 else None,
        "site": ["abc", "de", None][index % 3],
        "price": [0.1, 2.0][index % 2],
    }
    for index in range(60)
]


def encode_json_lines(rows):
    return "".join(json.dumps(row, default=str) + "\n" for row in rows).encode()


def encode_with_pandas(rows):
    frame = pd.DataFrame(rows).astype({"price": "float32"})
    frame["event_time"] = frame["event_time"].dt.tz_localize("UTC").dt.tz_convert("Asia/Tokyo")
    return frame.to_csv(index=False).encode()


ENCODERS = {
    "parquet": lambda rows: encode_table(pa.Table.from_pylist(rows), row_group_size=7),
    "csv": lambda rows: encode_csv(rows, list(rows[0])),
    "pandas csv": encode_with_pandas,
    "jsonl": encode_json_lines,
}


def read_rows(config, *contents):
    storage = MemoryStorage(*contents)
    return read_intervals(create_reader(storage, config=config))[0]


def derive_row(row):
    has_key = row["ad_id"] is not None and row["site"] is not None
    return {
        "label": int(bool(row["label"])),
        "weekday": row["event_time"].isoweekday() % 7,
        "key": f"{row['ad_id']}/{row['site'][:2]}" if has_key else None,
        "is_cheap": row["price"] <= 0.1,
    }


def compute_expected_rows(rows):
    plain = replace(CONFIG, filter=None, derived={})
    return read_rows(plain, ENCODERS["csv"](list(map(derive_row, rows))))


def inspect_contents(config, *contents):
    storage = MemoryStorage(*contents)
    return inspect_files(storage.files, config, storage)[0]


@pytest.mark.parametrize("name", ENCODERS)
@pytest.mark.parametrize("slice_size", [2000, 1 << 20])
def test_rows_equal_those_derived_beforehand(name, slice_size, monkeypatch):
    monkeypatch.setattr(evaluation, "MAX_SLICE_SIZE", slice_size)
    expected = compute_expected_rows([row for row in ROWS if row["is_bot"] is False])
    assert read_rows(CONFIG, ENCODERS[name](ROWS)) == expected


@pytest.mark.parametrize("name", ENCODERS)
def test_prediction_keeps_every_row_and_reads_only_the_columns_of_features(name):
    config = inspect_contents(CONFIG, ENCODERS[name](ROWS)).config
    frame = pd.DataFrame(ROWS).drop(columns=["label", "is_bot"])
    text = frame.to_csv(index=False).encode()
    sources = [frame.astype({"price": "float32", "site": "category"}), pl.read_csv(text)]
    for source in [*sources, pd.read_csv(io.BytesIO(text))]:
        hashes = [row[1:] for row in list_rows(iterate_input_batches(source, config))]
        assert hashes == [row[1:] for row in compute_expected_rows(ROWS)]


@pytest.mark.parametrize("name", ["parquet", "jsonl"])
def test_derived_columns_serve_in_every_role(name, tmp_path):
    rows = [
        {"clicks": index % 3, "device": {"os": f"a b{index % 4}"}, "ids": [1, index % 5], "id": 2}
        for index in range(50)
    ]
    derived = {
        "label": "clicks > 0",
        "weight": "clicks + 0.5",
        "tokens": "string_split(device.os, ' ')",
        "has viewed": "array_contains(ids, id)",
        "is_late": "hour >= 7",
        "total": 'ids[2] + "HAS VIEWED"::INT',
    }
    flat_rows = [
        {
            "label": row["clicks"] > 0,
            "weight": row["clicks"] + 0.5,
            "tokens": row["device"]["os"].split(),
            "has viewed": 2 in row["ids"],
            "is_late": True,
            "total": row["ids"][1] + (2 in row["ids"]),
        }
        for row in rows
    ]
    data = {
        "train": "hour=07/logs",
        "weight": "weight",
        "numeric": ["total"],
        "categorical": ["tokens"],
        "crosses": [["has viewed", "tokens"]],
        "segments": ["is_late"],
    }
    data["train"] = path = tmp_path / data["train"]
    data["holdout"] = path.with_name("holdout")
    path.parent.mkdir()
    results = []
    for content, expressions in ((rows, derived), (flat_rows, {})):
        path.write_bytes(ENCODERS[name](content[:30]))
        data["holdout"].write_bytes(ENCODERS[name](content[30:]))
        job = {"data": data | {"derived": expressions}, "model": {"parameter_count": 10_000}}
        results.append(scatterfit.train_reference(job))
    assert results[0].model_digest == results[1].model_digest
    assert results[0].metrics == results[1].metrics


@pytest.mark.parametrize(
    ("text", "values", "expected"),
    [
        ("x > 5", ["07", "10"], "BIGINT"),
        ("x > 5", ["", "NA", "7"], "BIGINT"),
        ("x > 0", ["1"] * 20 + ["1.5"], "DOUBLE"),
        ("x > '2026-03-01'", ["2026-03-02"], "DATE"),
        ("hour(x) > 5", ["2026-03-02", "2026-03-02 07:00:00+01"], "TIMESTAMP WITH TIME ZONE"),
        ("length(x) = 2", ["12", "13"], "VARCHAR"),
        ("x = '01234'", ["1234", "99", "01234"], "VARCHAR"),
        ("x <> 'a'", ["12", "13"], "VARCHAR"),
        ("x IS NULL", ["", ""], "VARCHAR"),
        ("x IS NULL", ["", "1"], "BIGINT"),
        ("x % 2 = 1", ["1", str(2**64)], "HUGEINT"),
    ],
)
def test_type_of_text_holds_the_values_of_all_sampled_files(text, values, expected):
    config = DataConfig(train=(), categorical=("x",), filter=text)
    contents = [f"label,x\n1,{value}\n".encode() for value in values]
    assert get_filter_type(inspect_contents(config, *contents).config) == expected


def test_type_in_the_job_is_not_inferred():
    config = DataConfig(train=(), categorical=("x",), filter="x > 0", column_types={"x": "float"})
    assert get_filter_type(inspect_contents(config, b"label,x\n1,1\n").config) == "DOUBLE"


def get_filter_type(config):
    return config.features.expression_types["data.filter"]["x"].name


def convert_values(values, type_name):
    argument = convert_column(pa.array(values), resolve_column_type(type_name))
    return run_query("c0", [argument], len(values)).array.to_pylist()


@pytest.mark.parametrize(
    ("type_name", "expected", "values"),
    [
        ("integer", 7, ["07", "7.0", 7.0, Decimal("7.00"), b"7"]),
        ("integer", 2**62 + 1, [str(2**62 + 1), Decimal(2**62 + 1)]),
        ("float", 0.1, ["0.1", "1e-1", Decimal("0.10")]),
        ("boolean", True, ["true", "True", "1", 1, 1.0]),
        ("string", "7", [7, 7.0, b"7"]),
        ("string", None, ["", "\\N", float("nan")]),
        ("string", "NA", ["NA"]),
        ("timestamp", NOON, ["2026-03-01 13:00:00.000 Europe/Berlin"]),
        ("date", NOON.date(), ["2026-03-01", "2026-03-01T00:00:00Z", NOON.replace(hour=0)]),
        ("timestamp", NOON, ["2026-03-01T13:00+01:00", "2026-03-01 12:00:00.000000001 UTC"]),
        ("timestamp", NOON, ["2026-03-01 07:00:00 -0500", NOON.replace(tzinfo=datetime.UTC)]),
        ("integer[]", [1, None], [["1", ""], [1.0, float("nan")]]),
    ],
)
def test_conversion_gives_one_value_for_every_notation(type_name, expected, values):
    for value in values:
        assert convert_values([value, None], type_name) == [expected, None]


@pytest.mark.parametrize(
    ("type_name", "values"),
    [
        ("integer", ["1.5", "x", 1.5, 2.0**60, "2026-03-01", NOON, [1]]),
        ("boolean", [2, "maybe"]),
        ("date", [NOON, 20260301]),
        ("timestamp", [1772366400, "noon"]),
        ("string", [1.5, True, NOON, b"\xff", [1]]),
        ("verbatim", [7]),
        ("integer[]", [1, "[1]"]),
    ],
)
def test_inexact_conversion_is_refused(type_name, values):
    for value in values:
        with pytest.raises(ColumnTypeError):
            convert_values([value], type_name)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"filter": "[x]"}, r"day_0: data\.filter: .*BOOLEAN"),
        ({"filter": "y + 1 > 0"}, r"day_0: data\.filter: .*No function matches.*'y' as VARCHAR"),
        ({"filter": "x > 100"}, r"day_0: data\.filter keeps no row"),
        ({"filter": "current_date IS NOT NULL"}, "no column is named 'current_date'"),
        ({"derived": {"x": "CAST(y AS INT)"}}, r"data\.derived\.x: .*convert string 'b'"),
        ({"derived": {"x": "x * 9223372036854775807"}}, r"data\.derived\.x: .*Overflow"),
    ],
)
def test_error_names_the_key_and_the_cause(keys, message):
    config = DataConfig(train=(), categorical=("x",), **keys)
    with pytest.raises(InvalidInputError, match=message):
        inspect_contents(config, b"label,x,y\n1,2,1\n0,3,b\n")


def test_rows_that_the_filter_drops_cause_no_error_and_others_keep_their_line_number():
    config = DataConfig(train=(), numeric=("x",), filter="y <> 'b'", derived={"x": "y::INT"})
    assert len(read_rows(config, b"label,y\n1,1\n9,b\n0,2\n")) == 2
    with pytest.raises(InvalidInputError, match="line 4: invalid label"):
        read_rows(config, b"label,y\n1,1\n9,b\n9,2\n")


def test_row_that_could_take_too_much_memory_is_refused():
    config = DataConfig(train=(), numeric=("x",), derived={"x": f"length({'||'.join('y' * 30)})"})
    with pytest.raises(InvalidInputError, match=r"data\.derived\.x: a row could take"):
        inspect_contents(config, encode_table(pa.table({"label": [1], "y": ["a" * 5_000_000]})))


@pytest.mark.parametrize("name", ["parquet", "csv"])
@pytest.mark.parametrize("period", [1, 50])
def test_large_input_is_estimated_and_split_by_the_kept_rows(name, period, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    table = pa.table({"label": [0, 1, 1] * 5000, "x": range(15_000)})
    content = encode_table(table, row_group_size=1000) if name == "parquet" else None
    storage = MemoryStorage(content or ENCODERS[name](table.to_pylist()))
    config = DataConfig(train=(), categorical=("x",), filter=f"x % 5 > 0 AND x // 5 % {period} = 0")
    reader = create_reader(storage, config=config)
    counts = list(map(len, read_intervals(reader, [Fraction(1, 2)])))
    assert sum(counts) == 12_000 // period
    assert reader.dataset.summary.row_count == pytest.approx(sum(counts), rel=0.1)
    assert counts[0] == pytest.approx(counts[1], rel=0.2)


def test_filter_that_the_first_samples_miss_is_estimated_from_more(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    contents = [b"label,x\n" + b"1,%d\n0,%d\n" % (x, x) * 50 for x in range(100, 164)]
    config = DataConfig(train=(), categorical=("x",), filter="x = 102", shuffle=False)
    assert inspect_contents(config, *contents).summary.row_count == 100


def test_threads_evaluate_one_expression_concurrently():
    sql = parse_expression("x + 1").sql

    def add_one(start):
        return run_query(
            sql, [TypedArray(pa.array(range(start, start + 5000)))], 5000
        ).array.to_pylist()

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(add_one, range(40))) == [
            list(range(start + 1, start + 5001)) for start in range(40)
        ]


def test_time_zone_of_the_machine_has_no_effect():
    program = """
from scatterfit.config.sql.syntax import parse_expression
from scatterfit.data.expressions.queries import run_query
text = "[hour(to_timestamp(0)), hour(TIMESTAMPTZ '2026-07-01' AT TIME ZONE 'Europe/Berlin')]"
assert run_query(parse_expression(text).sql, [], 1).array.to_pylist() == [[0, 2]]
"""
    subprocess.run(
        [sys.executable, "-c", program], env=os.environ | {"TZ": "Asia/Tokyo"}, check=True
    )


def test_export_with_a_forbidden_expression_is_refused(tmp_path):
    (tmp_path / "logs").write_bytes(b"label,x\n1,1\n0,2\n")
    data = {"train": tmp_path / "logs", "categorical": ["y"], "derived": {"y": "abs(x)"}}
    scatterfit.train_reference({"data": data, "model": {"parameter_count": 10_000}}, tmp_path)
    path = tmp_path / TENSOR_FILE_NAME
    with safetensors.safe_open(path, "numpy") as file:
        text = file.metadata()[METADATA_KEY].replace("abs(x)", "random()")
    path.write_bytes(
        safetensors.numpy.save(safetensors.numpy.load_file(path), {METADATA_KEY: text})
    )
    with pytest.raises(InvalidInputError, match=r"data\.derived\.y: the function 'random'"):
        scatterfit.load_model(tmp_path)
