"""Random expressions on random files give what DuckDB gives on the same files."""

import datetime
import json
import random
import uuid
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import scatterfit

ROW_COUNT = 60
STRINGS = ["01234", "1234", "17.10", "17.1", "NA", "null", "f", "SAVE10", "ä b", "7"]
TIMES = [
    datetime.datetime(2026, 3, 1, 3),
    datetime.datetime(2026, 3, 29, 1, 30, 15),
    datetime.datetime(1969, 12, 31, 23, 59, 59),
]
END_TIME = datetime.datetime(9999, 12, 30)
ITEM = pa.struct([("id", pa.int64()), ("name", pa.string())])
ITEMS = [{"id": 1, "name": "NA"}, {"id": None, "name": ""}, {"id": 7, "name": "007"}]
DECIMALS = [Decimal("7.10"), Decimal("-0.01"), Decimal("0.10")]
COLUMNS = {
    "flag": (pa.bool_(), [True, False]),
    **{f"int{bits}_value": (f"int{bits}", [0, 1, -7, 100]) for bits in (8, 16, 32)},
    **{f"uint{bits}_value": (f"uint{bits}", [0, 2, 7, 200]) for bits in (8, 16, 32)},
    "int64_value": (pa.int64(), [2**60 + 1, 2**60, 7]),
    "uint64_value": (pa.uint64(), [2**63 + 1, 3]),
    "float16_value": (pa.float16(), [np.float16(0.1), np.float16(2)]),
    "float32_value": (pa.float32(), [0.1, -2.5, 7.0]),
    "float64_value": (pa.float64(), [0.1, 7.0, float("nan"), float("inf")]),
    "price": (pa.decimal128(9, 2), DECIMALS),
    "large_price": (pa.decimal256(50, 2), DECIMALS),
    "decimal_id": (pa.decimal128(38, 0), [Decimal(2**70 + 1), Decimal(2**70), Decimal(7)]),
    "string_value": (pa.string(), [*STRINGS, "", "\\N"]),
    "digits": (pa.large_string(), ["01234", "1234", "7"]),
    "region": (pa.dictionary(pa.int32(), pa.string()), ["NA", "EU", ""]),
    "no_string": (pa.string(), [None]),
    "bytes_value": (pa.binary(), [b"\xff\x00", b"7", b""]),
    "fixed_bytes": (pa.binary(2), [b"\xff\x00", b"NA"]),
    "uuid_value": (pa.uuid(), [uuid.UUID(int=2**127 + 5).bytes, uuid.UUID(int=7).bytes]),
    "json_value": (pa.json_(), ['{"id": 7, "name": "a"}', "{}", "[1]"]),
    "json_text": (pa.string(), ['{"id": "07", "name": {"id": 1}}', "{}"]),
    "date_value": (pa.date32(), [time.date() for time in [*TIMES, END_TIME]]),
    "time_ms": (pa.time32("ms"), [time.time() for time in TIMES]),
    "time_us": (pa.time64("us"), [time.time() for time in TIMES]),
    "local_ms": (pa.timestamp("ms"), TIMES),
    "local_us": (pa.timestamp("us"), [*TIMES, END_TIME]),
    "local_ns": (pa.timestamp("ns"), TIMES),
    "instant_ms": (pa.timestamp("ms", "Asia/Tokyo"), [*TIMES, END_TIME]),
    "instant_ns": (pa.timestamp("ns", "UTC"), TIMES),
    "ids": (pa.list_(pa.int32()), [[], [1, 7, None], [7]]),
    "names": (pa.large_list(pa.string()), [[], ["NA", "007", ""], ["7"]]),
    "vector": (pa.list_(pa.float32()), [[0.1, 0.2], [1.5, -3.0]]),
    "matrix": (pa.list_(pa.list_(pa.int64())), [[], [[1], []], [None, [7, 1]]]),
    "item": (ITEM, ITEMS),
    "cart": (pa.list_(ITEM), [[], ITEMS, [None, ITEMS[2]]]),
    "tags": (pa.map_(pa.string(), pa.string()), [[], [("name", "NA"), ("id", "07")], [("a", "")]]),
    "counts": (pa.map_(pa.string(), pa.int32()), [[], [("id", 7), ("b", 1)]]),
}
TEXT_COLUMN_NAMES = (
    *("flag", "uint8_value", "int64_value", "float32_value", "digits", "date_value", "time_us"),
    "local_us",
)
LITERALS = [
    *("1", "7", "0.1", "'7'", "'01234'", "'NA'", "''", "true", "[1, 7]", "INTERVAL 5 HOUR"),
    *("'2026-03-01 12:00:00+09:00'", "DATE '2026-03-01'"),
]
TEMPLATES = [
    *(f"@ {operator} @" for operator in ("+", "-", "*", "/", "//", "%", "=", "<", "||", "AND")),
    *(f"CAST(@ AS {name})" for name in ("VARCHAR", "BIGINT", "DOUBLE", "DATE", "TIMESTAMPTZ")),
    *(f"{name}(@)" for name in ("abs", "len", "upper", "hour", "dayofweek", "epoch", "list_sum")),
    *(f"{name}(@)" for name in ("list_distinct", "map_keys", "cardinality", "to_json", "flatten")),
    *(f"{name}(@, @)" for name in ("coalesce", "greatest", "list_contains", "list_intersect")),
    *("@", "@ IS NULL", "NOT @", "@ IN (@, @)", "@ = ANY(@)", "@ < ALL(@)", "round(@, 1)"),
    *("CASE WHEN @ THEN @ ELSE @ END", "TRY_CAST(@ AS DECIMAL(9, 1))", "lpad(@, 6, '0')"),
    *("@[1]", "@[2:]", "@['name']", "@.id", "@->>'id'", "@->'name'->>'id'", "{'id': @}"),
    *("@ AT TIME ZONE 'Europe/Berlin'", "date_trunc('day', @)", "EXTRACT(dow FROM @)"),
    *(
        "strftime(@, '%d %H')",
        "strftime(@, '%H%z')",
        "date_diff('hour', @, @)",
        "day(date_trunc('week', @))",
    ),
    *("list_transform(@, lambda x: x || @)", "[x.id FOR x IN @ IF x.name <> '']"),
]


def generate_table(rng, names):
    columns = {"label": [index % 2 for index in range(ROW_COUNT)]}
    for name in names:
        kind, values = COLUMNS[name]
        columns[name] = pa.array(rng.choices([*values, None], k=ROW_COUNT), kind)
    return pa.table(columns)


def generate_expression(rng, template, names, depth):
    def generate_operand():
        if depth and rng.random() < 0.3:
            return generate_expression(rng, rng.choice(TEMPLATES), names, depth - 1)
        return rng.choice(names if rng.random() < 0.8 else LITERALS)

    first, *parts = template.split("@")
    return first + "".join(f"({generate_operand()}){part}" for part in parts)


def describe_value(name):
    return f"concat(typeof({name}), ':', {name} IS NULL, {name}::VARCHAR, '.')"


def draw_valid_expression(rng, names, is_valid):
    """Draw operands until DuckDB accepts them, so that selective templates are as frequent."""
    while True:
        template = rng.choice(TEMPLATES)
        for _ in range(25):
            text = generate_expression(rng, template, names, depth=1)
            try:
                if is_valid(text):
                    return text
            except duckdb.Error:
                continue


def train_model(path, output_directory=None, **data):
    job = {
        "data": {"train": path, "shuffle": False, **data},
        "model": {"type": "linear", "parameter_count": 100_000},
        "training": {"shard_count": 1, "round_count": 1},
    }
    return scatterfit.train_reference(job, output_directory)


def check_file(rng, path, names, directory):
    """Compare a job with expressions to one on DuckDB's results. Return both exports."""
    database = duckdb.connect(config={"threads": 1})
    database.execute(f"SET TimeZone = 'UTC'; CREATE TABLE logs AS FROM '{path}'")

    def is_valid_column(text):
        query = f"SELECT {describe_value('x')} FROM (SELECT {text} AS x FROM logs)"
        return database.sql(query).fetchall()

    def is_valid_filter(text):
        labels = database.sql(f"SELECT DISTINCT label FROM logs WHERE {text}").fetchall()
        return len(labels) == 2 and is_valid_column(text)

    texts = [*names, *(draw_valid_expression(rng, names, is_valid_column) for _ in range(25))]
    texts = rng.sample(texts[: len(names)], min(len(names), 12)) + texts[len(names) :]
    condition = draw_valid_expression(rng, names, is_valid_filter)
    values = {f"value_{index}": text for index, text in enumerate(texts)}
    features = {f"feature_{index}": describe_value(name) for index, name in enumerate(values)}
    inner = ", ".join(f"{text} AS {name}" for name, text in values.items())
    outer = ", ".join(f"{text} AS {name}" for name, text in features.items())
    expected = database.sql(
        f"SELECT label, is_kept, {outer} FROM (SELECT label, rowid AS row_index, "
        f"({condition})::BOOLEAN AS is_kept, {inner} FROM logs) ORDER BY row_index"
    ).to_arrow_table()
    pq.write_table(expected.filter(expected["is_kept"]), directory / "expected.parquet")
    keys = {"categorical": list(features)}
    derived = values | features
    result = train_model(path, directory / "model", filter=condition, derived=derived, **keys)
    expected_result = train_model(directory / "expected.parquet", directory / "expected", **keys)
    assert result.row_count == expected_result.row_count, condition
    assert result.model_digest == expected_result.model_digest, texts
    predictions = scatterfit.load_model(directory / "expected").predict(expected)
    return scatterfit.load_model(directory / "model"), predictions.tolist()


@pytest.mark.parametrize("seed", range(6))
def test_parquet_expressions_equal_those_of_duckdb(seed, tmp_path):
    rng = random.Random(seed)
    path = tmp_path / "logs.parquet"
    table = generate_table(rng, COLUMNS)
    is_spark = seed % 3 == 2
    pq.write_table(
        table,
        path,
        row_group_size=rng.choice([7, ROW_COUNT]),
        use_deprecated_int96_timestamps=is_spark,
        store_schema=not is_spark,
    )
    model, expected = check_file(rng, path, list(COLUMNS), tmp_path)
    assert model.predict(path).tolist() == expected
    assert model.predict(table).tolist() == expected
    for index, row in enumerate(table.to_pylist()[:3]):
        alone = pa.Table.from_pylist([row], table.schema)
        assert model.predict(alone).tolist() == expected[index : index + 1]


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
@pytest.mark.parametrize("seed", range(2))
def test_text_expressions_equal_those_of_duckdb(seed, suffix, tmp_path):
    rng = random.Random(seed)
    path = tmp_path / f"logs.{suffix}"
    table = generate_table(rng, TEXT_COLUMN_NAMES)
    table = table.append_column("word", [rng.choices(STRINGS, k=ROW_COUNT)])
    if suffix == "csv":
        pyarrow.csv.write_csv(table, path)
    else:
        path.write_text("".join(json.dumps(row, default=str) + "\n" for row in table.to_pylist()))
    model, expected = check_file(rng, path, table.column_names[1:], tmp_path)
    assert model.predict(path).tolist() == expected


def test_every_frame_gives_an_expression_the_types_of_training(tmp_path):
    # pandas cannot tell NaN from null, and makes floats of large integers next to a null.
    names = [name for name in COLUMNS if name not in ("float64_value", "large_price")]
    table = generate_table(random.Random(0), names)
    path = tmp_path / "logs.parquet"
    pq.write_table(table, path)
    derived = {f"feature_{name}": describe_value(name) for name in names}
    train_model(path, tmp_path / "model", categorical=list(derived), derived=derived)
    model = scatterfit.load_model(tmp_path / "model")
    expected = model.predict(path).tolist()
    columns = table.to_pydict(maps_as_pydicts="strict")
    frame = table.to_pandas(integer_object_nulls=True, maps_as_pydicts="strict")
    for source in (
        columns,
        frame,
        pl.read_parquet(path),
        pd.read_parquet(path, dtype_backend="pyarrow"),
    ):
        assert model.predict(source).tolist() == expected
    for index in range(12):
        row = {name: values[index : index + 1] for name, values in columns.items()}
        assert model.predict(row).tolist() == expected[index : index + 1]


@pytest.mark.parametrize("name", ["tags", "user", "user.tags", "visits"])
def test_dict_keeps_the_order_and_the_null_values_of_its_map(name, tmp_path):
    maps = [{"b": [1], "a": []}, {"a": [], "b": [1]}, {"a": None}, {}, None] * 12
    kind = pa.map_(pa.string(), pa.list_(pa.int32()))
    columns = {
        "label": [0, 1, 1] * 20,
        "tags": maps,
        "user": [{"tags": value} for value in maps],
        "visits": [[value] for value in maps],
    }
    types = [pa.int8(), kind, pa.struct({"tags": kind}), pa.list_(kind)]
    path = tmp_path / "logs.parquet"
    pq.write_table(pa.table(columns, pa.schema(zip(columns, types, strict=True))), path)
    derived = {"feature": describe_value(name)}
    train_model(path, tmp_path / "model", categorical=["feature"], derived=derived)
    model = scatterfit.load_model(tmp_path / "model")
    expected = model.predict(path).tolist()
    assert len(set(expected)) == 5
    assert model.predict(columns).tolist() == expected
    assert model.predict(pd.read_parquet(path)).tolist() == expected
    for index in range(5):
        row = {key: values[index : index + 1] for key, values in columns.items()}
        assert model.predict(row)[0] == expected[index]
