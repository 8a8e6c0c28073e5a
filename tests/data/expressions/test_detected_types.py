"""Filters on columns for which DuckDB detects another type than scatterfit does."""

import duckdb
import pandas as pd
import pytest

import scatterfit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every format keeps the same rows")
@pytest.mark.parametrize(
    ("name", "values", "condition"),
    [
        ("rows.csv", ["yes", "yes", "no", "no"] * 50, "x <> 'true'"),
        ("rows.json", range(-100, 100), "hash(x) % 3 = 0"),
    ],
)
def test_filter_that_depends_on_the_type_keeps_the_rows_of_duckdb(
    tmp_path, name, values, condition
):
    path = tmp_path / name
    with duckdb.connect() as connection:
        connection.register("logs", pd.DataFrame({"label": [0, 1] * 100, "x": values}))
        connection.execute(f"COPY logs TO '{path}'")
        expected_count = len(connection.sql(f"FROM '{path}' WHERE {condition}"))
    data = {"train": path, "categorical": ["x"], "filter": condition}
    job = {"data": data, "model": {"type": "linear"}, "training": {"tune": False}}
    assert scatterfit.train_reference(job).row_count == expected_count
