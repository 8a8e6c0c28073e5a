"""Distinct values have distinct hashes, and equal values have equal ones in every container."""

import uuid

import pyarrow as pa
import pytest

from tests.data.arrow.test_expression_sources import inspect_path, read_hashes
from tests.data.arrow.test_expression_types import write_values
from tests.data.features.test_inherited_notations import inspect_night, list_hashes


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="such a number is rounded to 7 digits, like a float32",
)
def test_unseen_number_with_13_digits_is_distinct_from_a_trained_one(tmp_path):
    values = ["12345.67890123", "12345.67890124"]
    config = inspect_night(tmp_path / "logs.csv", values[:1])
    first, second = list_hashes(config, {"value": values})
    assert first != second


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="16 printable bytes may also be a string"
)
def test_binary_uuid_of_printable_bytes_equals_its_text(tmp_path):
    values = [bytes(range(16)), b"0123456789abcdef"]
    texts = [str(uuid.UUID(bytes=value)) for value in values]
    config = inspect_night(tmp_path / "logs.csv", texts)
    table = pa.table({"value": pa.array(values, pa.binary(16))})
    assert list_hashes(config, table) == list_hashes(config, {"value": texts})


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a struct has the members and the types of all its rows",
)
@pytest.mark.parametrize(
    ("values", "expression"),
    [
        ([{"a": None}, {"a": 1}], "json_exists(x, '$.a')"),
        ([{"a": 1}, {"a": 0.5}], "'v' || (x->>'a')"),
    ],
)
def test_json_function_has_one_result_for_json_and_its_struct(values, expression, tmp_path):
    path = write_values(tmp_path, "jsonl", values)
    config = inspect_path(path, y=expression)
    assert read_hashes(pa.table({"x": values}), config) == read_hashes(path, config)[::2]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the text is rounded to 7 digits, and this float32 has 8",
)
def test_float32_equals_its_text_as_a_double(tmp_path):
    values = pa.array([0.89680123], pa.float32())
    path = tmp_path / "logs.csv"
    config = inspect_night(path, [str(values[0].as_py())])
    assert list_hashes(config, pa.table({"value": values})) == list_hashes(config, path)
