import csv

import numpy as np
import pandas as pd
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.models.serving_input import iterate_input_batches


def assert_same_hashes(path, values, quoting):
    config = DataConfig(train=(), categorical=("query",), quoting=quoting)
    observed, expected = (
        np.concatenate([batch.hashes for batch in iterate_input_batches(source, config)])
        for source in (path, {"query": values})
    )
    np.testing.assert_array_equal(observed, expected)


@pytest.mark.parametrize("quoting", ["none", "backslash"])
@pytest.mark.parametrize(("delimiter", "plain_row_count"), [(",", 0), ("\t", 1), (",", 30_000)])
def test_standard_file_is_not_read_with_the_training_quoting(
    tmp_path, quoting, delimiter, plain_row_count
):
    values = ["x" * 100] * plain_row_count + ['27" monitor', '"desk"', '{"a": "\\u00e9"}', "a,\tb"]
    pd.DataFrame({"query": values}).to_csv(tmp_path / "rows", sep=delimiter, index_label="id")
    assert_same_hashes(tmp_path / "rows", values, quoting)


@pytest.mark.parametrize("values", [['"desk"', '""'], ['27" monitor', '"a""b"'], ['"a""', "b"]])
def test_file_without_quoting_keeps_its_quotes(tmp_path, values):
    (tmp_path / "rows").write_text("".join(f"id\t{value}\n" for value in ["query", *values]))
    assert_same_hashes(tmp_path / "rows", values, "none")


def test_file_with_backslash_quoting_is_read_as_in_training(tmp_path):
    values = ['27"', "a\\b", "", '"']
    options = {"quoting": csv.QUOTE_ALL, "doublequote": False, "escapechar": "\\"}
    pd.DataFrame({"query": values}).to_csv(tmp_path / "rows", **options)
    assert_same_hashes(tmp_path / "rows", values, "backslash")
