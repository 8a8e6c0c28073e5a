"""Which values a trained model keeps apart, merges and refuses, through the public API."""

import csv
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.features import ValueRules
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidInputError
from tests.jobs import INSTANT_EMULATOR

FORMATS = ["csv", "jsonl", "parquet"]
UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
DISTINCT_PAIRS = [
    ("1.10", "1.1"),
    ("007", "7"),
    ("0000000007", "07"),
    ("1.0", "1"),
    ("0.30000001192092896", "0.3"),
    ("NA", None),
    ("None", "NULL"),
    ("f", "0"),
    ("True", "true"),
    ("07:05", "07:05:00"),
    (UUID.upper(), UUID),
]
DAYS = pd.date_range("2026-03-01", periods=20)
MILLISECONDS = DAYS.as_unit("ms").astype("int64").tolist()


def write_columns(path, columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    rows = list(zip(*columns.values(), strict=True))
    if path.suffix == ".parquet":
        pq.write_table(pa.table(columns), path)
    elif path.suffix == ".csv":
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([columns, *rows])
    else:
        lines = (json.dumps(dict(zip(columns, row, strict=True)), default=str) for row in rows)
        path.write_text("\n".join(lines))
    return path


def write_log(path, values, row_count=400):
    """The first of `values` is mostly clicked, and the others never are."""
    indices = np.random.default_rng(0).integers(len(values), size=row_count).tolist()
    labels = [int(index == 0 and row % 8 > 0) for row, index in enumerate(indices)]
    return write_columns(path, {"label": labels, "value": [values[index] for index in indices]})


def create_job(train, **data):
    roles = {} if {"numeric", "categorical"} & set(data) else {"categorical": ["value"]}
    return {
        "data": {"train": train, **roles, **data},
        "model": {"type": "linear", "parameter_count": 100_000},
        "training": {"shard_count": 1, "round_count": 1},
    }


def train_model(directory, train, **data):
    scatterfit.train_reference(create_job(train, **data), directory / "model")
    return scatterfit.load_model(directory / "model")


def predict_values(model, directory, values):
    """Return the predictions, after checking that every format gives the same."""
    columns = {"other": [1] * len(values), "value": values}
    expected = model.predict(columns).tolist()
    for suffix in FORMATS:
        path = write_columns(directory / f"request.{suffix}", columns)
        assert model.predict(path).tolist() == expected, suffix
    return expected


def assert_refused(model, directory, value, message):
    columns = {"other": [1], "value": [value]}
    paths = [write_columns(directory / f"request.{suffix}", columns) for suffix in FORMATS]
    for source in (columns, *paths):
        with pytest.raises(InvalidInputError, match=message):
            model.predict(source)


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("pair", DISTINCT_PAIRS, ids=str)
def test_spellings_of_one_file_are_distinct_features(tmp_path, pair, suffix):
    is_one_json_number = (pair, suffix) == (("1.0", "1"), "jsonl")
    model = train_model(tmp_path, write_log(tmp_path / f"log.{suffix}", pair))
    clicked, unclicked = predict_values(model, tmp_path, list(pair))
    assert clicked == unclicked if is_one_json_number else clicked > unclicked + 0.3


@pytest.mark.parametrize("pair", DISTINCT_PAIRS, ids=str)
def test_spellings_of_two_files_are_one_feature(tmp_path, pair):
    paths = [
        write_log(tmp_path / name, [value, "other"])
        for name, value in zip(("a.csv", "b.parquet"), pair, strict=True)
    ]
    data = {}
    if "1.10" in pair:
        with pytest.raises(InvalidInputError, match=r"data\.spellings"):
            train_model(tmp_path, paths)
        data = {"spellings": {"value": "equal"}}
    first, second = predict_values(train_model(tmp_path, paths, **data), tmp_path, list(pair))
    assert first == second


@pytest.mark.parametrize("suffix", FORMATS)
def test_large_input_keeps_the_spellings_of_its_sample(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 1000)
    model = train_model(tmp_path, write_log(tmp_path / f"log.{suffix}", ["1.10", "1.1"], 2000))
    clicked, unclicked = model.predict({"value": ["1.10", "1.1"]})
    assert clicked > unclicked + 0.3


def test_column_keeps_only_the_notations_that_would_merge(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", ["NA", "\\N", "007", "7", "8"]))
    assert len(set(predict_values(model, tmp_path, ["\\N", None, "NULL", "NaN"]))) == 1
    assert len(set(predict_values(model, tmp_path, ["7", "7.0", " 7"]))) == 1
    assert len(set(predict_values(model, tmp_path, ["NA", None, "007", "7"]))) == 4
    assert model.predict({"value": [7]}) == model.predict({"value": ["7"]})


def test_partition_directories_have_one_writer(tmp_path):
    for version, label in (("1.10", 1), ("1.1", 0)):
        write_columns(
            tmp_path / "logs" / f"value={version}" / "0.parquet", {"label": [label] * 200}
        )
    clicked, unclicked = train_model(tmp_path, tmp_path / "logs").predict(
        {"value": ["1.10", "1.1"]}
    )
    assert clicked > unclicked + 0.3


def test_members_of_crosses_and_segments_keep_their_spelling(tmp_path):
    path = write_log(tmp_path / "site=a" / "log.csv", ["1.10", "1.1"], 2000)
    data = {"categorical": ["site"], "crosses": [["site", "value"]], "segments": ["value"]}
    model = train_model(tmp_path, path, **data, holdout_fraction=0.5)
    clicked, unclicked = model.predict({"site": ["a", "a"], "value": ["1.10", "1.1"]})
    assert clicked > unclicked + 0.3
    assert sorted(model.description.data.features.segments[0].values) == ["1.1", "1.10"]


def test_list_element_that_resembles_a_null_marker_is_a_value(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.parquet", [["NA"], [], ["EU"]]))
    clicked, unclicked = model.predict({"value": [["NA"], []]})
    assert clicked > unclicked + 0.3
    assert len(model.predict({"value": [["[1,2]"]]})) == 1


def test_floats_are_refused_where_they_merge_kept_spellings(tmp_path):
    path = write_log(tmp_path / "log.csv", ["1.10", "1.1"])
    model = train_model(tmp_path, path)
    with pytest.raises(InvalidInputError, match=r"'value' has type double.*read it as strings"):
        model.predict(pd.read_csv(path))
    assert model.predict({"value": [np.nan]}) == model.predict({"value": [None]})


@pytest.mark.parametrize("role", ["numeric", "categorical"])
@pytest.mark.parametrize("suffix", FORMATS)
def test_milliseconds_are_refused_for_timestamps(tmp_path, role, suffix):
    path = write_log(tmp_path / f"log.{suffix}", list(DAYS))
    model = train_model(tmp_path, path, **{role: ["value"]})
    assert len(predict_values(model, tmp_path, ["1950-01-01", "9999-12-31", None])) == 3
    message = "another unit" if role == "numeric" else "has timestamps"
    assert_refused(model, tmp_path, MILLISECONDS[0], message)
    other_path = write_log(tmp_path / "other.jsonl", MILLISECONDS)
    with pytest.raises(InvalidInputError, match=rf"other\.jsonl.*{message}"):
        train_model(tmp_path, [path, other_path], **{role: ["value"]})


def test_other_units_are_refused_for_milliseconds(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", MILLISECONDS), numeric=["value"])
    assert len(predict_values(model, tmp_path, [0, -1, MILLISECONDS[0], 2**63 - 1])) == 4
    for value in (DAYS[0], MILLISECONDS[0] // 1000, MILLISECONDS[0] * 1000):
        assert_refused(model, tmp_path, value, "another unit")


def test_other_numbers_have_no_range(tmp_path):
    path = write_log(tmp_path / "log.csv", [5, 1_500_000_000, 1_600_000_000])
    model = train_model(tmp_path, path, numeric=["value"])
    assert len(predict_values(model, tmp_path, MILLISECONDS)) == len(MILLISECONDS)


def test_identifiers_that_were_rounded_to_floats_are_refused(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", [2**60 + 1, 2**60 + 2]))
    exact = [str(2**60 + 1), f"{2**60 + 1}.000"]
    assert len(set(predict_values(model, tmp_path, exact))) == 1
    for value in (float(2**60), float(2**53 + 2)):
        assert_refused(model, tmp_path, value, "too large to be (an )?exact identifier")
        with pytest.raises(InvalidInputError, match="too large to be an exact identifier"):
            train_model(tmp_path, write_log(tmp_path / "floats.csv", [value, 7.0]))


@pytest.mark.parametrize("text", ["['a', 'b']", '["a"]', "['a' 'b']", "[1 2]", "[a, b]", "{a,b}"])
def test_serialized_lists_are_refused(tmp_path, text):
    with pytest.raises(InvalidInputError, match=r"lists\.csv: column 'value' has serialized lists"):
        train_model(tmp_path, write_log(tmp_path / "lists.csv", [text]))
    model = train_model(tmp_path, write_log(tmp_path / "words.csv", ["a", "b"]))
    assert_refused(model, tmp_path, text, "is a serialized list")


def test_free_text_may_resemble_anything(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", ["red shoes", "[ad]", "7"]))
    assert len(predict_values(model, tmp_path, ["['a', 'b']", "6.02e23", "1772323200000"])) == 3


def test_named_zones_equal_their_offsets(tmp_path):
    named = ["2024-01-02 13:00:10 Europe/Berlin", "2024-07-02 08:00:10.5 America/New_York"]
    instants = ["2024-01-02 12:00:10", "2024-07-02T12:00:10.5Z"]
    model = train_model(tmp_path, write_log(tmp_path / "named.csv", named))
    expected = predict_values(model, tmp_path, named)
    assert predict_values(model, tmp_path, instants) == expected
    model = train_model(tmp_path, write_log(tmp_path / "utc.csv", instants))
    assert predict_values(model, tmp_path, instants) == expected
    assert_refused(model, tmp_path, named[0], "named time zone")


def test_warm_start_keeps_a_notation_that_its_own_sample_does_not_need(tmp_path):
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        job = create_job(write_log(tmp_path / "first.csv", ["1.10", "1.1"]))
        base = scatterfit.train(job, platform=platform)
        job = create_job(write_log(tmp_path / "second.csv", ["1.10", "1.2"], 40))
        job["warm_start_run"] = base.run_id
        scatterfit.train_reference(job, tmp_path / "model", platform=platform)
    clicked, unclicked = scatterfit.load_model(tmp_path / "model").predict(
        {"value": ["1.10", "1.1"]}
    )
    assert clicked > unclicked + 0.3


def test_redefined_column_inherits_no_rules():
    rules = {"Value": ValueRules(kind="instant")}
    base = DataConfig(train=(), categorical=("Value",))
    features = replace(create_feature_spec(base), value_rules=rules)
    base = replace(base, features=features)
    config = DataConfig(train=(), categorical=("value",))
    assert create_feature_spec(config, base).value_rules == {"value": rules["Value"]}
    assert not create_feature_spec(replace(config, derived={"value": "a + 1"}), base).value_rules
