"""A row's prediction depends neither on the other rows of its call nor on their container."""

import datetime
import json
import random
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit

ITEM = pa.struct({"id": pa.int64(), "brand": pa.string()})
START = datetime.datetime(2026, 3, 1)
COLUMNS = {
    "price": (pa.float64(), [0.0, 0.1, 2.5, 7.0, 1e30]),
    "count": (pa.int64(), [0, -3, 12, 2**40]),
    "amount": (pa.decimal128(10, 2), [Decimal("0.00"), Decimal("1.10"), Decimal("250.00")]),
    "time": (pa.timestamp("us"), [START, START + datetime.timedelta(days=3, seconds=0.25)]),
    "user": (pa.int64(), [7, 2**60 + 1, 2**60 + 2]),
    "size": (pa.float64(), [1.0, 0.5, 0.1 + 0.2, 0.3]),
    "is_member": (pa.bool_(), [True, False]),
    "day": (pa.date32(), [START.date(), datetime.date(1969, 12, 31)]),
    "code": (pa.string(), ["1.10", "1.1", "007", "7", "NA", "f", "0", "", "São Paulo"]),
    "tags": (pa.list_(pa.string()), [[], [None], ["a"], ["NA", None, "07"], ["a", "a", "7"]]),
    "device": (pa.struct({"os": pa.string()}), [{"os": None}, {"os": "ios"}, {"os": "10"}]),
    "cart": (
        pa.list_(ITEM),
        [[], [None], [{"id": 1, "brand": None}], [{"id": None, "brand": "x"}, None]],
    ),
}
DATA = {
    "numeric": ["price", "count", "amount", "time", "cart_size"],
    "categorical": [
        *("user", "size", "is_member", "day", "code", "tags"),
        *("device.os", "cart.id", "cart.brand"),
    ],
    "derived": {"cart_size": "array_length(cart.id)"},
    "crosses": [["code", "price"], ["tags", "cart.id", "is_member"]],
}


def create_table(rng, row_count):
    """Each column draws from its own subset of the values, so each seed has other value rules."""
    columns = {"label": [rng.random() < 0.3 for _ in range(row_count)]}
    for name, (kind, values) in COLUMNS.items():
        choices = [*rng.sample(values, rng.randint(2, len(values))), None]
        columns[name] = pa.array(rng.choices(choices, k=row_count), kind)
    return pa.table(columns)


def train_model(directory, train, model_type="fm", **data):
    model = {"type": model_type, "parameter_count": 80_000}
    scatterfit.train_reference({"data": {"train": train, **data}, "model": model}, directory / "m")
    return scatterfit.load_model(directory / "m")


def list_containers(table):
    """Return the rows with their declared types, and with the types that each library infers."""
    columns = table.to_pydict()
    return {
        "dict": columns,
        "arrow": table,
        "inferred arrow": pa.table(columns),
        "pandas": table.to_pandas(integer_object_nulls=True),
        "pandas with Arrow types": table.to_pandas(types_mapper=pd.ArrowDtype),
        "pandas of objects": pd.DataFrame(columns, dtype=object),
        "polars": pl.from_arrow(table),
        "inferred polars": pl.from_arrow(pa.table(columns)),
    }


@pytest.mark.parametrize("seed", range(4))
def test_row_has_one_prediction(tmp_path, seed):
    rng = random.Random(seed)
    table = create_table(rng, 300)
    pq.write_table(table, tmp_path / "log.parquet")
    model = train_model(tmp_path, tmp_path / "log.parquet", **DATA)
    expected = model.predict(tmp_path / "log.parquet")
    assert len(set(expected)) > 250
    ranges = [
        (0, 300),
        *((start, 3) for start in range(10, 20, 3)),
        *((row, 1) for row in range(10)),
    ]
    for start, row_count in ranges:
        rows = table.slice(start, row_count)
        lines = (json.dumps(row, default=str) for row in rows.to_pylist())
        (tmp_path / "rows.jsonl").write_text("\n".join(lines))
        pq.write_table(rows, tmp_path / "rows.parquet")
        files = {name: tmp_path / name for name in ("rows.parquet", "rows.jsonl")}
        for name, source in (list_containers(rows) | files).items():
            np.testing.assert_array_equal(
                model.predict(source), expected[start : start + row_count], f"{name}, row {start}"
            )


@pytest.mark.parametrize(
    "values",
    [
        [2**60 + 1, 0.5, float("nan"), 7.0],
        [True, 7, "a", 1.5, Decimal("2.50"), 2**70, b"b", np.float32(0.1), np.int8(3), pd.NA],
        [START.date(), START.replace(hour=5), pd.Timestamp("2026-03-02T01:00+01:00"), pd.NaT],
        [["a"], "ab", [7, "b"], None, np.array([7]), ()],
    ],
    ids=["numbers", "scalars", "times", "lists"],
)
def test_python_values_of_mixed_types_mean_what_they_mean_alone(tmp_path, values):
    known = [2**60 + 1, 0.5, 7, 1, "a", "ab", "b", 1.5, 2.5, 2**70, 0.1, 3, "2026-03-01"]
    known = [[str(value)] for value in [*known, "2026-03-01 05:00", "2026-03-02"]]
    labels = np.random.default_rng(0).random(30 * len(known)) < 0.5
    model = train_model(tmp_path, pa.table({"label": labels, "x": known * 30}), categorical=["x"])
    expected = [model.predict({"x": [value]})[0] for value in values]
    assert len(set(expected)) >= len(values) - 1
    assert model.predict({"x": values}).tolist() == expected
    assert model.predict({"x": values[::-1]}).tolist() == expected[::-1]


def test_empty_struct_is_scored_alone(tmp_path):
    table = pa.table({"label": [0, 1] * 50, "device": [{"os": "ios"}, {}] * 50})
    model = train_model(tmp_path, table, categorical=["device.os"])
    assert model.predict({"device": [{}]})[0] == model.predict(table)[1]


def test_long_list_is_scored_whole_and_does_not_affect_other_rows(tmp_path):
    random = np.random.default_rng(0)
    columns = {name: random.integers(0, 9, (500, 2)).tolist() for name in ("viewed", "query")}
    table = pa.table(columns | {"label": random.random(500) < 0.3})
    model = train_model(tmp_path, table, categorical=["viewed"], crosses=[["viewed", "query"]])
    short = model.predict({"viewed": [[1, 2], [3]], "query": [[4, 5], [4]]})
    # A repeated element counts once, so each long row equals a short one.
    long_rows = {"viewed": [[1] * 2000 + [2], [3], [3] * 2000], "query": [[4, 5], [4], [4] * 2000]}
    assert model.predict(long_rows).tolist() == short[[0, 1, 1]].tolist()
