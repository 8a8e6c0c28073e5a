"""A row has the same derived and nested features in a file, in a frame and alone."""

import datetime
import gzip
import json

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.expressions.test_expression_jobs import create_version_2_config
from tests.data.expressions.test_expression_parity import train_model
from tests.data.expressions.test_expression_types import count_values, write_values
from tests.data.helpers import MemoryStorage, list_rows


def inspect_path(path, names=(), base=None, **derived):
    config = DataConfig(train=(), categorical=(*names, *derived), derived=derived)
    storage = MemoryStorage(path.read_bytes())
    return inspect_files(storage.files, config, storage, base=base)[0].config


def read_hashes(source, config):
    return [row[1:] for row in list_rows(iterate_input_batches(source, config))]


@pytest.mark.parametrize("condition", ["x['a'] = 0", "x['b'][1].a = 0"])
def test_member_of_a_json_object_has_the_type_of_all_files(condition, tmp_path):
    for day, value in enumerate([0, 0.25]):
        (tmp_path / str(day)).mkdir()
        write_values(tmp_path / str(day), "jsonl", [{"a": value, "b": [{"a": value}]}])
    assert count_values(tmp_path, condition) == 1


@pytest.mark.parametrize("value", [0.25, "a7"])
def test_member_that_does_not_fit_the_type_of_training_is_refused(value, tmp_path):
    config = inspect_path(write_values(tmp_path, "jsonl", [{"a": 1}]), y="x['a']")
    with pytest.raises(InvalidInputError, match="cannot convert column 'x'"):
        read_hashes(write_values(tmp_path, "jsonl", [{"a": value}]), config)


@pytest.mark.parametrize(
    ("values", "derived"),
    [
        ([{"a": 1, "b": None}, {"a": 0.5}, {}, None], {"y": "json_exists(x, '$.b')"}),
        ([{"a": 1}, {"a": 0.5}, {"b": "é"}], {"y": "concat(x->>'a', json_keys(x)::TEXT)"}),
        ([{"a": 1, "b": "c"}, {"b": "d"}], {"y": "x['b']"}),
        ([{"a": "c", "b": "d"}, {"b": {"key": 1}}, [], "unknown"], {}),
    ],
)
def test_parsed_record_is_scored_like_its_json_text(values, derived, tmp_path):
    path = write_values(tmp_path, "jsonl", values)
    config = inspect_path(path, ["x.a"], **derived)
    expected = read_hashes(path, config)[::2]
    assert read_hashes({"x": values}, config) == expected
    assert read_hashes(pd.DataFrame({"x": values}), config) == expected
    assert [read_hashes({"x": [value]}, config)[0] for value in values] == expected


def test_struct_lacks_the_keys_of_other_rows(tmp_path):
    values = [{"a": 1}, {"b": 2}, None]
    path = write_values(tmp_path, "jsonl", values)
    config = inspect_path(path, y="json_exists(x, '$.b')")
    assert read_hashes(pa.table({"x": values}), config) == read_hashes(path, config)[::2]


def test_key_that_every_training_record_had_is_required(tmp_path):
    train_model(
        write_values(tmp_path, "jsonl", [{"a": 1}]), tmp_path / "model", categorical=["x.a"]
    )
    with pytest.raises(InvalidInputError, match=r"no column is named 'x\.a'"):
        scatterfit.load_model(tmp_path / "model").predict({"x": [{"renamed": 1}]})


@pytest.mark.parametrize(("key", "served_key"), [("1", 1), ("true", True), ("osName", "osname")])
def test_member_is_found_by_its_json_key_or_in_another_letter_case(key, served_key, tmp_path):
    path = write_values(tmp_path, "jsonl", [{key: "a"}, {}])
    config = inspect_path(path, [f"x.{key}"])
    assert read_hashes({"x": [{served_key: "a"}, {}]}, config) == read_hashes(path, config)[::2]


def test_member_of_an_array_of_objects_is_found_in_another_letter_case(tmp_path):
    path = write_values(tmp_path, "jsonl", [[{"osName": "a"}]])
    config = inspect_path(path, ["x.osName"])
    assert read_hashes({"x": [[{"osname": "a"}]]}, config) == read_hashes(path, config)[::2]


def test_exact_key_precedes_another_letter_case(tmp_path):
    values = [{"a": None, "A": "c"}, {"a": "b"}, {"A": "c"}]
    path = write_values(tmp_path, "jsonl", values)
    config = inspect_path(path, ["x.a"])
    expected = read_hashes(path, config)[::2]
    assert read_hashes({"x": values}, config) == expected
    assert [read_hashes({"x": [value]}, config)[0] for value in values] == expected


@pytest.mark.parametrize("derived", [{}, {"y": "upper(x.a)"}])
@pytest.mark.parametrize("row_count", [1, 40])
def test_renamed_sparse_member_is_refused(derived, row_count, tmp_path):
    path = write_values(tmp_path, "jsonl", [{"a": "b", "id": 0}, {"id": 1}])
    config = inspect_path(path, [] if derived else ["x.a"], **derived)
    sparse = [{"id": index} for index in range(row_count)]
    renamed = [value | {"renamed": "b"} for value in sparse]
    with pytest.raises(InvalidInputError, match=r"no column is named 'x\.a'.*'renamed'"):
        read_hashes({"x": renamed}, config)
    missing = read_hashes({"x": [None]}, config)
    for values in (sparse, [*renamed, {"a": None}]):
        assert read_hashes({"x": values}, config) == missing * len(values)
    optional_config = replace(config, optional_columns=("x.a",))
    assert read_hashes({"x": renamed}, optional_config) == missing * row_count


def test_only_a_new_key_that_can_replace_the_member_is_refused(tmp_path):
    path = write_values(tmp_path, "jsonl", [{"a": {"b": "c"}}, {"tags": {"old": 1}}])
    config = inspect_path(path, ["x.a.b"])
    for value in ({"a": {"new": "c"}}, {"new": {"b": "c"}}, {"tags": {"b": "c"}}):
        with pytest.raises(InvalidInputError, match="which the training rows lack"):
            read_hashes({"x": [value]}, config)
    for value in ({"a": None, "new": 1}, {"tags": {"new": 1}}):
        assert read_hashes({"x": [value]}, config) == read_hashes({"x": [None]}, config)


@pytest.mark.parametrize("is_file", [False, True])
@pytest.mark.parametrize("key", ["renamed", "A"])
def test_member_that_only_some_records_have_renamed_is_refused(is_file, key, tmp_path):
    config = inspect_path(write_values(tmp_path, "jsonl", [{"a": "b"}, {}]), ["x.a"])

    def score_values(values):
        source = write_values(tmp_path, "jsonl", values) if is_file else {"x": values}
        return read_hashes(source, config)

    with pytest.raises(InvalidInputError, match=rf"'x\.a'.*'{key}'.*data\.optional_columns"):
        score_values([{"a": "b"}, {key: "b"}])
    expected = score_values([{"a": "b"}, {}])
    assert score_values([{"a": "b", key: 1}, {key: 1}]) == expected
    config = replace(config, optional_columns=("x.a",))
    assert score_values([{"a": "b"}, {key: "b"}]) == expected


def inspect_added_key(path, indices, encode=bytes):
    """Inspect 6 MB of rows, of which those at `indices` have a sibling of the sparse `x.a`."""
    values = [{"a": "b"} if index % 2 else {} for index in range(6000)]
    for index in indices:
        values[index]["added"] = 1
    rows = ({"label": i % 2, "x": value, "text": "c" * 1000} for i, value in enumerate(values))
    path.write_bytes(encode("".join(f"{json.dumps(row)}\n" for row in rows).encode()))
    return inspect_path(path, ["x.a"])


@pytest.mark.parametrize("encode", [bytes, gzip.compress])
@pytest.mark.parametrize("indices", [range(3000, 5500), [5998]])
def test_key_that_was_added_within_a_training_file_is_known(indices, encode, tmp_path):
    config = inspect_added_key(tmp_path / "logs", indices, encode)
    assert read_hashes({"x": [{"added": 1}]}, config) == read_hashes({"x": [None]}, config)
    with pytest.raises(InvalidInputError, match="'renamed'"):
        read_hashes({"x": [{"renamed": "b"}]}, config)


def test_key_of_one_training_row_is_known(tmp_path):
    config = inspect_added_key(tmp_path / "logs", [2000], gzip.compress)
    assert read_hashes({"x": [{"added": 1}]}, config) == read_hashes({"x": [None]}, config)


@pytest.mark.parametrize("value", ['{"a": "b"}', {"renamed": "b"}])
def test_column_that_cannot_have_a_sparse_member_is_refused(value, tmp_path):
    path = write_values(tmp_path, "jsonl", [{"a": "b"}, {}])
    train_model(path, tmp_path / "model", categorical=["x.a"])
    with pytest.raises(InvalidInputError, match=r"no column is named 'x\.a'"):
        scatterfit.load_model(tmp_path / "model").predict({"x": [value, None]})


def test_json_object_is_a_map_after_training_on_maps(tmp_path):
    values = [{"a": "b"}, {"c": "d"}]
    path = tmp_path / "logs.parquet"
    maps = pa.array(values, pa.map_(pa.string(), pa.string()))
    pq.write_table(pa.table({"label": [0, 1], "x": maps}), path)
    config = inspect_path(path, y="x['a']")
    expected = read_hashes(path, config)
    assert read_hashes(write_values(tmp_path, "jsonl", values), config)[::2] == expected


@pytest.mark.parametrize(
    "values",
    [
        np.ma.array(["2026-01-01", "a"], object, mask=[False, True]),
        [np.datetime64("2026-01-01"), None],
    ],
)
def test_numpy_objects_equal_their_python_values(values, tmp_path):
    path = write_values(tmp_path, "parquet", [datetime.date(2026, 1, 1), None])
    config = inspect_path(path, ["x"])
    assert read_hashes({"x": values}, config) == read_hashes(path, config)[::2]


def test_unsigned_128_bit_value_passes_between_expressions(tmp_path):
    path = write_values(tmp_path, "parquet", list("abcdefghijklmnop"))
    query = f"SELECT count(DISTINCT x) FROM '{path}' WHERE md5_number(x) % 10 < 5"
    ((expected,),) = duckdb.connect().sql(query).fetchall()
    assert count_values(path, "y % 10 < 5", derived={"y": "md5_number(x)"}) == expected


@pytest.mark.parametrize("usual_value", ["NULL", ""])
def test_pandas_frame_that_has_lost_null_words_is_refused(tmp_path, usual_value):
    path = write_values(tmp_path, "csv", ["NULL", usual_value, "", "search"])
    config = inspect_path(path, y="left(x, 3)")
    with pytest.raises(InvalidInputError, match="keep_default_na=False"):
        read_hashes(pd.read_csv(path), config)
    assert read_hashes(pd.read_csv(path, keep_default_na=False), config) == read_hashes(
        path, config
    )


def test_constant_of_feature_version_2_keeps_its_time_zone_rule(tmp_path):
    derived = {"y": "hour(TIMESTAMP '2026-03-02 00:00:00' AT TIME ZONE 'Asia/Tokyo')", "z": "x + y"}
    base = create_version_2_config(derived, {"x": "integer"})
    expected = read_hashes({"y": [9], "z": [10]}, replace(base, derived={}))
    path = write_values(tmp_path, "csv", [1])
    assert read_hashes({"x": [1]}, base) == expected
    assert read_hashes({"x": [1]}, inspect_path(path, base=base, **derived)) == expected
