"""Field profiles, and the notes about constant and shifted fields."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.models.serving.serving_input import iterate_input_batches
from scatterfit.service.submission.inputs import inspect_inputs

ROW_COUNT = 20_000


def create_columns(seed, row_count=ROW_COUNT):
    random = np.random.default_rng(seed)
    return {
        "label": random.integers(0, 2, row_count),
        "price": random.lognormal(size=row_count),
        "os": random.choice(np.array(["iOS", "Android", None]), row_count, p=[0.5, 0.4, 0.1]),
        "ad": random.zipf(1.2, row_count) % 10_000,
        "user": np.repeat(random.integers(10**12, size=row_count // 50), 50),
        "request": random.integers(10**12, size=row_count),
        "is_rare": np.arange(row_count) == 19_321,
        "tokens": random.choice(list("abcdef"), (row_count, 2)).tolist(),
    }


def train_model(directory, train_columns, holdout_columns):
    for name, columns in (("train", train_columns), ("holdout", holdout_columns)):
        parquet.write_table(pa.table(columns), directory / f"{name}.parquet")
    data = {
        "train": directory / "train.parquet",
        "holdout": directory / "holdout.parquet",
        "numeric": ["price"],
        "categorical": [name for name in train_columns if name not in ("label", "price")],
        "crosses": [["os", "ad"]],
        "shuffle": False,
    }
    job = {"data": data, "model": {"type": "linear", "parameter_count": 5000}}
    scatterfit.train_reference(job, directory / "model")
    return scatterfit.load_model(directory / "model")


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return train_model(tmp_path_factory.mktemp("job"), create_columns(0), create_columns(1))


def test_export_has_a_profile_of_each_field(model):
    profiles = {profile.name: profile for profile in model.description.data.features.profiles}
    assert profiles["os"].missing_share == pytest.approx(0.1, abs=0.01)
    assert [profiles[name].distinct_count for name in ("os", "tokens", "user")] == [2, 6, 400]
    assert [profiles[name].frequent_share for name in ("os", "request")] == [1, 0]


@pytest.mark.parametrize("row_count", [100, 1000, 100_000])
def test_new_rows_of_the_same_kind_give_no_note(model, caplog, row_count):
    model.predict(create_columns(2, row_count))
    model.predict(create_columns(3, row_count) | {"ad": np.full(row_count, 9876)})
    assert caplog.messages == []


def test_handful_of_unseen_rows_gives_no_note(model, caplog):
    model.predict(create_columns(2, 50) | {"os": ["ios"] * 50})
    assert caplog.messages == []


def test_prediction_notes_all_shifted_fields_once(model, caplog):
    columns = create_columns(2, 300_000)
    columns["os"] = np.where(columns["os"] == "iOS", "ios", "android")
    columns["ad"] = np.char.add("ad-", columns["ad"].astype(str))
    columns["price"] = np.full(300_000, np.nan)
    columns["tokens"] = [["A"]] * 300_000
    model.predict(columns)
    (message,) = caplog.messages
    assert "'price' is 100% missing, 'os' has 100% unseen values, 'ad' has mostly unseen" in message
    assert message.endswith("'tokens' has 100% unseen values")


def test_mostly_zero_column_gives_no_note_on_its_training_rows(tmp_path, caplog):
    random = np.random.default_rng(0)
    prices = (random.random(200_000) < 0.1) * random.uniform(0.88, 1, 200_000)
    columns = create_columns(7, 200_000) | {"price": prices}
    train_model(tmp_path, columns, create_columns(8) | {"price": prices[:ROW_COUNT]}).predict(
        columns
    )
    assert not caplog.messages


@pytest.mark.parametrize("is_sampled", [False, True])
def test_training_notes_constant_fields_and_a_shifted_holdout(
    tmp_path, caplog, monkeypatch, is_sampled
):
    if is_sampled:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    constants = {"country": ["DE"] * ROW_COUNT, "empty": pa.nulls(ROW_COUNT, pa.string())}
    holdout = create_columns(1) | constants | {"os": ["ios"] * ROW_COUNT}
    train_model(tmp_path, create_columns(0) | constants, holdout)
    constant_note, holdout_note = caplog.messages
    assert constant_note.endswith("training rows: 'country', 'empty' (always missing)")
    assert holdout_note == "note: unlike in training, in the holdout 'os' has 100% unseen values"


def test_values_of_earlier_nights_are_not_unseen(tmp_path, caplog):
    config = None
    for weekday in ("mon", "tue", "wed"):
        path = tmp_path / f"{weekday}.parquet"
        parquet.write_table(pa.table({"label": [0, 1] * 200, "weekday": [weekday] * 400}), path)
        job = Job(data=DataConfig(train=(str(path),), categorical=("weekday",)))
        config = asyncio.run(inspect_inputs(job, None, config)).train.config
    for weekday in ("mon", "tue", "wed", "thu"):
        caplog.clear()
        batches = iterate_input_batches({"weekday": [weekday] * 200}, config)
        list(ShiftDetector(config.features).observe_batches(batches))
        assert ("100% unseen values" in caplog.text) == (weekday == "thu")


@pytest.mark.parametrize(("missing_share", "is_noted"), [(0.3, False), (0.7, True)])
def test_field_that_is_mostly_missing_gets_a_note(model, caplog, missing_share, is_noted):
    columns = create_columns(3, 5000)
    columns["price"][np.random.default_rng(0).random(5000) < missing_share] = np.nan
    model.predict(columns)
    assert ["'price' is" in message for message in caplog.messages] == [True] * is_noted


def test_value_that_only_the_first_row_of_each_slate_lacks_gets_no_note(model, caplog):
    columns = create_columns(3, 8000)
    columns["price"][::8] = np.nan
    model.predict(columns)
    assert not caplog.messages
