"""Columns whose values would lose their meaning as one category, or as a set of categories."""

import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_expression_parity import train_model
from tests.data.expressions.test_expression_sources import inspect_path, read_hashes
from tests.data.expressions.test_expression_types import write_values


def test_array_of_hive_text_is_refused_unless_it_is_split(tmp_path):
    path = tmp_path / "000000_0"
    path.write_text("label\x01tags\n1\x017\x028\n0\x01a\x02b\x029\n1\x017\n")
    with pytest.raises(InvalidInputError, match="'tags' has serialized lists"):
        inspect_path(path, ["tags"])
    config = inspect_path(path, tags="string_split(tags, chr(2))")
    assert config.features.fields[0].is_list


@pytest.mark.parametrize("kind", ["parquet", "jsonl"])
def test_list_of_floats_is_categorical_only_as_a_derived_column(kind, tmp_path):
    path = write_values(tmp_path, kind, [[0.25, -1.5, 0.0], [1 / 3, 0.1, 2.5]])
    with pytest.raises(InvalidInputError, match=r"'x' has lists of floats.*data\.derived"):
        inspect_path(path, ["x"])
    assert inspect_path(path, x="x::VARCHAR[]").features.fields[0].is_list


@pytest.mark.parametrize("kind", ["parquet", "jsonl"])
@pytest.mark.parametrize("values", [[7.0, None, 8.0], ["2.1", "2.10"]])
def test_whole_floats_and_strings_in_a_list_are_categories(kind, values, tmp_path):
    assert inspect_path(write_values(tmp_path, kind, [values]), ["x"]).features.fields[0].is_list


def test_intervals_of_pandas_cut_equal_their_text(tmp_path):
    frame = pd.DataFrame({"label": [0, 1, 1], "x": pd.cut([5, 20, 99], [0, 10, 50])})
    assert train_model(frame, tmp_path / "model", categorical=["x"]).row_count == 3
    config = scatterfit.load_model(tmp_path / "model").description.data
    frame.to_csv(tmp_path / "rows.csv")
    assert read_hashes(frame, config) == read_hashes(tmp_path / "rows.csv", config)


@pytest.mark.parametrize("trained_value", ["a", "7", "2026-03-01 10:00:00"])
def test_value_with_the_separator_of_hive_is_scored(trained_value, tmp_path):
    config = inspect_path(write_values(tmp_path, "csv", [trained_value]), ["x"])
    assert len(read_hashes({"x": ["a\x02b", "[a\x02b"]}, config)) == 2
