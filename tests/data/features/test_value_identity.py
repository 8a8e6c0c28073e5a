"""Distinct values have distinct hashes, and equal values have equal ones in every container."""

import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_expression_sources import inspect_path, read_hashes
from tests.data.expressions.test_expression_types import write_values
from tests.data.features.test_canonical_values import SPECIFICATION, hash_array, hash_token
from tests.data.features.test_inherited_notations import inspect_night, list_hashes
from tests.data.features.test_value_rules import train_model


def test_numbers_with_one_float32_need_a_declaration_in_separate_nights(tmp_path):
    values = ["12345.67890123", "12345.67890124"]
    base = inspect_night(tmp_path / "logs.csv", values[:1])
    with pytest.raises(InvalidInputError, match=r"data\.spellings"):
        inspect_night(tmp_path / "logs.csv", values[1:], base)
    config = inspect_night(tmp_path / "logs.csv", values[:1], spellings={"value": "distinct"})
    first, second = list_hashes(config, {"value": values})
    assert first != second


def test_float32_equals_its_cast_to_a_double(tmp_path):
    config = inspect_night(tmp_path / "logs.csv", ["54321.1"])
    values = [54321.1, *10 ** np.random.default_rng(0).uniform(0, 7, 5000)]
    frame = pd.DataFrame({"value": values}, dtype="float32")
    assert list_hashes(config, frame) == list_hashes(config, frame.astype("float64"))


def test_warm_start_from_feature_version_4_keeps_the_digits_of_a_float32(tmp_path):
    config = inspect_night(tmp_path / "logs.csv", ["54321.1"])
    base = replace(config, features=replace(config.features, version=4))
    rows = {"value": ["54321.1015625"]}
    expected = [[hash_token(0, b"54321.1015625")]]
    assert list_hashes(base, rows) == expected
    assert list_hashes(inspect_night(tmp_path / "logs.csv", ["1.5"], base), rows) == expected


def test_binary_uuid_of_printable_bytes_equals_its_text(tmp_path):
    values = [bytes(range(16)), b"0123456789abcdef"]
    texts = [str(uuid.UUID(bytes=value)) for value in values]
    config = inspect_night(tmp_path / "logs.csv", texts)
    table = pa.table({"value": pa.array(values, pa.binary(16))})
    assert list_hashes(config, table) == list_hashes(config, {"value": texts})


@pytest.mark.parametrize(
    ("values", "expression"),
    [
        ([{"a": None}, {"a": 1}], "json_exists(x, '$.a')"),
        ([{"a": 1}, {"a": 0.5}], "'v' || (x->>'a')"),
    ],
)
def test_json_function_refuses_a_struct_with_two_readings(values, expression, tmp_path):
    path = write_values(tmp_path, "jsonl", values)
    config = inspect_path(path, y=expression)
    with pytest.raises(InvalidInputError, match="pass JSON text or dicts"):
        read_hashes(pa.table({"x": values}), config)
    assert read_hashes({"x": values}, config) == read_hashes(path, config)[::2]
    config = inspect_path(path, ["x.a"], y="x->>'a'")
    assert read_hashes(pa.table({"x": values}), config) == read_hashes(path, config)[::2]


def test_float32_equals_its_text_as_a_double(tmp_path):
    values = pa.array([0.89680123], pa.float32())
    path = tmp_path / "logs.csv"
    config = inspect_night(path, [str(values[0].as_py())])
    assert list_hashes(config, pa.table({"value": values})) == list_hashes(config, path)


def test_long_fraction_has_one_hash_in_every_precision():
    random = np.random.default_rng(0)
    doubles = random.uniform(-1, 1, 3000) * 10.0 ** random.integers(-20, 0, 3000)
    is_long = np.vectorize(lambda value: float(f"{value:.12g}") != float(value))
    doubles = doubles[is_long(doubles) & is_long(doubles.astype(np.float32))]
    assert len(doubles) > 2990
    floats = doubles.astype(np.float32)
    texts = list(map(str, doubles))
    expected = [hash_token(3, np.format_float_positional(value).encode()) for value in floats]
    for values in (doubles, floats, floats.astype(np.float64), texts):
        assert hash_array(pa.array(values)) == expected


def test_any_uuid_has_one_hash_as_bytes_and_as_text():
    random = np.random.default_rng(0)
    texts = ["".join(random.choice(list("\n 07azAZ.é€"), 16)) for _ in range(2000)]
    values = [text.encode()[:16] for text in texts]
    texts = [str(uuid.UUID(bytes=value)) for value in values]
    expected = [hash_token(3, SPECIFICATION["canonicalize_text"](text).encode()) for text in texts]
    assert len(set(expected)) == len(values)
    for column in (values, texts, list(map(str.upper, texts))):
        assert hash_array(pa.array(column)) == expected


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    ("suffix", "value", "token"),
    [
        *((suffix, 1 / 3, "0.3333333") for suffix in ("csv", "jsonl", "parquet")),
        ("csv", "7 days", "7 days"),
        ("parquet", Decimal(1) / 3, "0.3333333"),
        ("csv", *[str(uuid.UUID(bytes=b"0123456789abcdef"))] * 2),
    ],
)
def test_earlier_version_and_its_chain_keep_their_tokens(tmp_path, version, suffix, value, token):
    path = tmp_path / f"logs.{suffix}"
    config = inspect_night(path, [value])
    config = replace(config, features=replace(config.features, version=version))
    for _ in range(3):
        assert list_hashes(config, path) == [[hash_token(0, token.encode())]]
        config = inspect_night(path, [value], config)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_chain_of_version_3_keeps_numbers_apart_that_its_rounding_merges(tmp_path, suffix):
    path = tmp_path / f"logs.{suffix}"
    values = ["1.0000001000001", "1.0000004000001"]
    base = inspect_night(path, ["a"])
    config = inspect_night(path, values, replace(base, features=replace(base.features, version=3)))
    first, second = list_hashes(config, path)
    assert first != second


@pytest.mark.parametrize("role", ["categorical", "numeric"])
@pytest.mark.parametrize(("unit", "limit"), [("D", 200), ("s", 10**6), ("ns", 10**15)])
def test_duration_has_one_prediction_in_a_frame_and_its_csv_file(tmp_path, role, unit, limit):
    counts = [0, None, *np.random.default_rng(0).integers(-limit, limit, 38)]
    frame = pd.DataFrame({"label": [0, 1] * 200, "value": pd.to_timedelta(counts * 10, unit)})
    frame.to_parquet(tmp_path / "log.parquet")
    frame.to_csv(tmp_path / "log.csv", index=False)
    model = train_model(tmp_path, tmp_path / "log.parquet", **{role: ["value"]})
    np.testing.assert_array_equal(model.predict(tmp_path / "log.csv"), model.predict(frame))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old export keeps its tokens")
@pytest.mark.parametrize(
    ("value", "text"),
    [(pd.Timedelta(seconds=2), "0 days 00:00:02"), (np.float32(1 / 3), "0.3333333432674408")],
)
def test_version_3_has_one_hash_for_a_value_and_its_text(tmp_path, value, text):
    path = tmp_path / "logs.csv"
    config = inspect_night(path, [text])
    config = replace(config, features=replace(config.features, version=3))
    assert list_hashes(config, pd.DataFrame({"value": [value]})) == list_hashes(config, path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text has a token of its own")
@pytest.mark.parametrize(
    ("value", "text"),
    [
        pytest.param(pd.Timedelta(seconds=2), '"00:00:02"', id="duckdb-seconds"),
        pytest.param(pd.Timedelta(hours=25), '"1 day 01:00:00"', id="duckdb-day"),
        pytest.param(pd.Timedelta(seconds=2), '"PT2S"', id="polars"),
        pytest.param(pd.Timedelta(seconds=2), '"P0DT0H0M2S"', id="pandas-iso"),
        pytest.param(np.float32(0.3), "0.3000000119", id="pandas-float32"),
    ],
)
def test_typed_category_has_the_hash_of_its_json_value(tmp_path, value, text):
    frame = pd.DataFrame({"value": [value]})
    config = inspect_night(tmp_path / "logs.csv", [str(value)])
    path = tmp_path / "rows.jsonl"
    path.write_text(f'{{"label": 0, "value": {text}}}\n')
    assert list_hashes(config, frame) == list_hashes(config, path)


def test_kept_long_fraction_has_one_hash_with_and_without_an_exponent(tmp_path):
    values = [0.3, 0.1 + 0.2, 1e-5 / 3, 1e-9 / 3]
    path = tmp_path / "logs.csv"
    config = inspect_night(path, list(map(str, values)))
    hashes = list_hashes(config, {"value": values})
    assert hashes == list_hashes(config, path) and hashes[0] != hashes[1]
