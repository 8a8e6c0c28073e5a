"""The fitted intercept, from the job to the export and the registry."""

import datetime

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet
from sklearn.metrics import log_loss

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR

FEATURES = [f"id_{index}" for index in range(6)]
EFFECTS = np.random.default_rng(0).normal(0, 0.4, (len(FEATURES), 30))
MONDAY = datetime.date(2026, 3, 2)


def generate_day(day_index, row_count=10_000, level=0.0):
    """Day 0 is a Monday."""
    random = np.random.default_rng(day_index)
    values = random.integers(0, 30, (len(FEATURES), row_count))
    logits = (
        level - 2.8 + 0.55 * (day_index % 7 >= 5) + np.take_along_axis(EFFECTS, values, 1).sum(0)
    )
    probabilities = 1 / (1 + np.exp(-logits))
    labels = (random.random(row_count) < probabilities).astype(int)
    columns = dict(zip(FEATURES, values, strict=True))
    return pa.table(columns | {"label": labels, "probability": probabilities})


def generate_days(start, end):
    return pa.concat_tables(map(generate_day, range(start, end)))


def create_job(train, holdout, model_type="fm", **training):
    return {
        "data": {"train": train, "holdout": holdout, "categorical": FEATURES},
        "model": {"type": model_type, "parameter_count": 40_000},
        "training": training,
    }


@pytest.fixture(scope="module")
def platform(tmp_path_factory):
    directory = tmp_path_factory.mktemp("emulator")
    with open_local_emulator(directory, EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        yield platform


@pytest.mark.parametrize(("model_type", "shard_count"), [("fm", 1), ("linear", 4), ("dcn", 2)])
def test_logs_that_end_on_a_weekend_predict_the_next_week(tmp_path, model_type, shard_count):
    if model_type == "dcn":
        pytest.importorskip("torch")
    holdout = generate_day(14)
    job = create_job(generate_days(0, 14), holdout, model_type, shard_count=shard_count)
    result = scatterfit.train_reference(job, tmp_path)
    model = scatterfit.load_model(tmp_path)
    later = generate_days(15, 22)
    assert result.intercept.training_calibration_before > 1.05
    assert model.predict(later).mean() == pytest.approx(np.mean(later["probability"]), rel=0.025)
    predictions = model.predict(holdout)
    assert model.description.model_digest == result.model_digest
    assert result.metrics.log_loss == pytest.approx(log_loss(holdout["label"], predictions))
    assert result.metrics.calibration == pytest.approx(
        predictions.mean() / np.mean(holdout["label"])
    )


@pytest.mark.parametrize("has_weights", [False, True])
def test_sampled_fit_sees_late_labels_whatever_the_rounds(monkeypatch, tmp_path, has_weights):
    monkeypatch.setattr("scatterfit.core.set_aside.SAMPLE_ROW_COUNT", 20_000)
    rows = pa.concat_tables(generate_day(7 * index) for index in range(14)).to_pandas()
    random = np.random.default_rng(0)
    train = rows.assign(label=rows.label * (rows.index + random.exponential(1e4, len(rows)) < 14e4))
    train["weight"] = 2 - train.label
    if has_weights:
        train = train[(train.label == 1) | (random.random(len(train)) < 0.5)]
    digests = []
    for shard_count, round_count in ((1, 1), (1, 7), (4, 12)):
        job = create_job(train, [], shard_count=shard_count, round_count=round_count)
        job["data"] |= {"weight": "weight"} if has_weights else {}
        result = scatterfit.train_reference(job, tmp_path)
        predictions = scatterfit.load_model(tmp_path).predict(rows)
        assert result.intercept.basis == "mature rows"
        assert predictions.mean() == pytest.approx(rows.probability.mean(), rel=0.04)
        digests.append(result.model_digest)
    assert digests[0] == digests[1]


def test_gate_passes_weekends_and_refuses_lost_clicks(platform, tmp_path):
    def train_night(day_index, train_level=0.0, name="weekends"):
        days = [generate_day(index, level=train_level) for index in range(day_index - 7, day_index)]
        parquet.write_table(pa.concat_tables(days), tmp_path / "train.parquet")
        parquet.write_table(generate_day(day_index, 40_000), tmp_path / "holdout.parquet")
        job = create_job(
            tmp_path / "train.parquet", tmp_path / "holdout.parquet", shard_count=1, round_count=2
        )
        job |= {"name": name, "date": MONDAY + datetime.timedelta(day_index), "registry": {}}
        result = scatterfit.train(job, tmp_path / "model", platform=platform)
        reference = scatterfit.train_reference(job, platform=platform)
        assert (result.model_digest, result.intercept) == (
            reference.model_digest,
            reference.intercept,
        )
        assert (
            scatterfit.load_model(tmp_path / "model").description.model_digest
            == result.model_digest
        )
        return result

    saturday, sunday, monday = map(train_night, (12, 13, 14))
    assert max(saturday.metrics.calibration, sunday.metrics.calibration) < 1 / 1.25
    assert [night.promotion.model_number for night in (saturday, sunday, monday)] == [1, 2, 3]
    assert monday.warm_start_run == sunday.run_id
    for result in (train_night(15, -0.6), train_night(15, -0.9, "first")):
        assert any("calibration ratio" in failure for failure in result.promotion.failures)
