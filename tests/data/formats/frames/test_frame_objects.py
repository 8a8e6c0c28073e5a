"""Maps and NaN in Python objects give a row the prediction that it gets from a Parquet file."""

import math

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit


def train_model(train, directory, **data):
    job = {
        "data": {"train": train, "shuffle": False, **data},
        "model": {"type": "linear", "parameter_count": 10_000},
        "training": {"shard_count": 1, "round_count": 1},
    }
    scatterfit.train_reference(job, directory / "model")
    return scatterfit.load_model(directory / "model")


def write_column(values, kind, directory):
    labels = [int(index % 7 < 3) for index in range(12 * len(values))]
    path = directory / "logs.parquet"
    pq.write_table(pa.table({"label": labels, "field": pa.array(values * 12, kind)}), path)
    return path


def check_objects(model, values, expected):
    assert model.predict({"field": values}).tolist() == expected
    assert [model.predict({"field": [value]})[0] for value in values] == expected


MAP_CASES = [
    (pa.string(), pa.string(), "name", ["name", "other"], ["a", "b"]),
    (pa.string(), pa.int64(), "value", ["value", "VALUE"], [1, 2]),
    (pa.int32(), pa.int64(), "7", [7, 8], [1, 2]),
    (pa.string(), pa.list_(pa.int64()), "ids", ["ids", "other"], [[1, 2], [3]]),
]


@pytest.mark.parametrize("is_derived", [False, True])
@pytest.mark.parametrize(("key_type", "value_type", "name", "keys", "items"), MAP_CASES)
def test_map_key_is_missing_in_a_row_without_it(
    key_type, value_type, name, keys, items, is_derived, tmp_path
):
    maps = [dict(zip(keys, items, strict=True)), {keys[0]: items[1]}, {keys[1]: items[0]}, {}, None]
    path = write_column(maps, pa.map_(key_type, value_type), tmp_path)
    derived = {"feature": f'field."{name}"'} if is_derived else {}
    data = {"categorical": list(derived) or [f"field.{name}"], "derived": derived}
    model = train_model(path, tmp_path, **data)
    expected = model.predict(path).tolist()[: len(maps)]
    assert len(set(expected)) == 3
    check_objects(model, maps, expected)
    for frame in (pd.read_parquet(path), *[pl.read_parquet(path)] * (name != "value")):
        assert model.predict(frame[: len(maps)]).tolist() == expected
        assert [model.predict(frame[i : i + 1])[0] for i in range(len(maps))] == expected
    pandas_model = train_model(pd.read_parquet(path), tmp_path, **data)
    check_objects(pandas_model, maps, expected)


def test_struct_may_lack_a_key_only_if_training_had_a_map(tmp_path):
    values = [{"name": "a", "other": "b"}, {"other": "b"}]
    rows = [{"field": {"other": "b"}}]
    path = write_column(values, pa.map_(pa.string(), pa.string()), tmp_path)
    model = train_model(path, tmp_path, categorical=["field.name"])
    assert model.predict(pa.Table.from_pylist(rows))[0] == model.predict(path)[1]
    model = train_model(write_column(values, None, tmp_path), tmp_path, categorical=["field.name"])
    with pytest.raises(scatterfit.InvalidInputError, match=r"no column is named 'field\.name'"):
        model.predict(pa.Table.from_pylist(rows))


@pytest.mark.parametrize(
    ("wrap_value", "kind", "source"),
    [
        (lambda value: value, pa.float64(), "field"),
        (lambda value: value, pa.float32(), "field"),
        (lambda value: [value], pa.list_(pa.float64()), "field[1]"),
        (lambda value: {"a": value}, pa.struct({"a": pa.float64()}), "field.a"),
        (lambda value: [{"a": value}], pa.list_(pa.struct({"a": pa.float64()})), "field.a[1]"),
        (lambda value: {"a": value}, pa.map_(pa.string(), pa.float64()), "field['a']"),
    ],
)
def test_nan_is_a_value_where_training_had_one(wrap_value, kind, source, tmp_path):
    values = list(map(wrap_value, [math.nan, None, 0.5, 2]))
    path = write_column(values, kind, tmp_path)
    derived = {"feature": f"concat('x', {source})"}
    model = train_model(path, tmp_path, categorical=["feature"], derived=derived)
    expected = model.predict(path).tolist()[: len(values)]
    assert len(set(expected)) == len(values)
    check_objects(model, values, expected)
    if source == "field":
        assert model.predict({"field": np.array([math.nan])})[0] == expected[0]
        assert model.predict(pd.DataFrame({"field": [None, 0.5]})).tolist() == expected[1:3]


def test_nan_is_null_for_a_model_that_was_trained_on_pandas(tmp_path):
    frame = pd.DataFrame({"label": [0, 1, 1] * 20, "field": [math.nan, 0.5] * 30})
    derived = {"feature": "coalesce(field, 7)"}
    model = train_model(frame, tmp_path, categorical=["feature"], derived=derived)
    check_objects(model, [math.nan, 0.5], model.predict({"field": [7.0, 0.5]}).tolist())
