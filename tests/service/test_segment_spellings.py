"""A run and `evaluate` group the values of a segment column as DuckDB groups the original ones."""

from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pytest

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, create_column_fields
from scatterfit.data.features.columns import get_columns
from scatterfit.data.features.segments import assign_segments, choose_segments
from scatterfit.data.formats.tables import TableConverter
from tests.service.serving.logs import DATA, generate_rows

VALUES = {
    "version": ["2.1", "2.9", "2.10"],
    "region": ["EU", "NA", None],
    "store": ["7", "8", "007"],
    "letter": ["0", "m", "f"],
    "flag": ["1", "no", "true"],
}
WRITERS = {
    "csv": lambda rows, path: rows.to_csv(path, index=False),
    "jsonl": lambda rows, path: rows.to_json(path, orient="records", lines=True),
    "parquet": lambda rows, path: rows.to_parquet(path),
}


def generate_segment_rows(seed, value_count):
    random = np.random.default_rng(seed)
    columns = {name: random.choice(values[:value_count], 1500) for name, values in VALUES.items()}
    return generate_rows(1500, seed).assign(**columns)


def train_model(holdout, **keys):
    data = {"train": generate_segment_rows(0, 2), "holdout": holdout, **DATA} | keys
    return scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")


def count_rows(result):
    return {(item.column, item.value): item.row_count for item in result.segment_metrics}


@pytest.mark.parametrize("suffix", WRITERS)
def test_spellings_that_training_has_not_seen_are_segments_of_their_own(suffix):
    rows = generate_segment_rows(1, 3)
    WRITERS[suffix](rows, path := f"holdout.{suffix}")
    expected = {
        (name, value): count
        for name in VALUES
        for value, count in duckdb.from_df(rows).aggregate(f"{name}, count(*)").fetchall()
    }
    trained = train_model(path, segments=list(VALUES), categorical=["ad", "version"])
    assert count_rows(trained) == count_rows(scatterfit.evaluate("model", path)) == expected
    train_model(path)
    assert count_rows(scatterfit.evaluate("model", path, segments=list(VALUES))) == expected


def test_spellings_of_several_writers_are_one_segment_unless_they_can_be_versions():
    files = {
        "a.csv": {"slot": "7.0", "is_new": "True", "os": "NULL", "version": "2.1"},
        "b.csv": {"slot": "7", "is_new": "t", "os": "", "version": "2.10"},
        "c.parquet": {"slot": 7, "is_new": True, "os": None, "version": "2.10"},
    }
    Path("holdout").mkdir()
    for seed, (name, values) in enumerate(files.items(), 1):
        rows = generate_rows(100 * seed, seed).assign(**values)
        WRITERS[name.partition(".")[2]](rows, f"holdout/{name}")
    train = generate_rows(1500).assign(**files["c.parquet"])
    trained = train_model("holdout", train=train, segments=list(files["a.csv"]))
    expected = {("slot", "7"): 600, ("is_new", "true"): 600, ("os", None): 600}
    expected |= {("version", "2.1"): 100, ("version", "2.10"): 500}
    assert count_rows(trained) == count_rows(scatterfit.evaluate("model", "holdout")) == expected


def test_spellings_that_are_declared_equal_are_one_segment():
    rows = generate_segment_rows(1, 3)
    trained = train_model(rows, segments=["store"], spellings={"store": "equal"})
    expected = sorted(rows.store.astype(int).value_counts())
    for result in (trained, scatterfit.evaluate("model", rows)):
        assert sorted(count_rows(result).values()) == expected
    assert len(scatterfit.evaluate("model", rows, segments=["version"]).segment_metrics) == 3


@pytest.mark.parametrize(
    ("is_spelled", "expected"), [(True, ["2.1", "7"]), (False, ["2.1"] * 2 + ["7"])]
)
def test_spellings_outside_the_sample_join_a_segment_only_as_whole_numbers(is_spelled, expected):
    """The stored spec of an earlier release keeps its hashes of canonical text."""
    fields = tuple(create_column_fields(["value"], 0))
    features = FeatureSpec(fields=fields, has_spelled_segments=is_spelled)
    config = DataConfig(train=(), categorical=("value",), segments=("value",), features=features)
    columns = get_columns(config)._replace(has_segment_names=True)

    def convert_values(values):
        batch = pa.record_batch({"value": values, "label": [0] * len(values)})
        converter = TableConverter(batch.schema.names, "a.csv", config, columns, True, "csv")
        return converter.convert_batch(batch, 0)

    (column,) = choose_segments(["value"], [convert_values(["2.1", "7"])])
    (rows,) = assign_segments([convert_values(["2.1", "2.10", "7.0"])], [column])
    indices = rows.segment_indices[:, 0]
    assert [column.values[index] for index in indices if index < len(column.values)] == expected


def test_name_of_a_segment_does_not_depend_on_its_most_frequent_spelling():
    Path("holdout").mkdir()
    for index, (row_count, store) in enumerate([(500, 7), (1000, 7.0)]):
        rows = generate_rows(row_count, index + 1).assign(store=store)
        rows.to_csv(f"holdout/{index}.csv", index=False)
    scatterfit.train_reference({"data": {"train": "holdout", **DATA}}, "model")
    result = scatterfit.evaluate("model", "holdout", segments=["store"])
    assert count_rows(result) == {("store", "7"): 1500}
