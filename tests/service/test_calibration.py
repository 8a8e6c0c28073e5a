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


@pytest.fixture
def train_night(platform, tmp_path):
    """Train on the days before `day_index`, the holdout. Each test has its own registry."""

    def train(day_index, day_count, train_level=0.0):
        indices = range(day_index - day_count, day_index)
        days = [generate_day(index, 70_000 // day_count, train_level) for index in indices]
        paths = [tmp_path / f"{name}-{day_index}.parquet" for name in ("train", "holdout")]
        parquet.write_table(pa.concat_tables(days), paths[0])
        parquet.write_table(generate_day(1400 + day_index, 40_000), paths[1])
        job = create_job(*paths, shard_count=2, round_count=6)
        job |= {"name": tmp_path.name, "date": MONDAY + datetime.timedelta(day_index)}
        job["registry"] = {"warm_start": day_count == 1}
        result = scatterfit.train(job, tmp_path / "model", platform=platform)
        reference = scatterfit.train_reference(job, platform=platform)
        exported = scatterfit.load_model(tmp_path / "model").description
        assert result.model_digest == reference.model_digest == exported.model_digest
        assert (result.intercept, result.metrics) == (reference.intercept, reference.metrics)
        return result

    return train


def test_first_model_passes_a_weekend_holdout_but_not_lost_clicks(train_night):
    (failure,) = (text for text in train_night(11, 7, -0.9).promotion.failures if "calib" in text)
    assert "registry.max_calibration_ratio" in failure
    saturday = train_night(12, 7)
    assert saturday.metrics.calibration < 1 / 1.25
    assert saturday.promotion.is_promoted


def test_warm_chain_passes_a_weekend_but_not_lost_clicks(train_night):
    sunday, monday = train_night(13, 1), train_night(14, 1)
    assert monday.warm_start_run == sunday.run_id
    assert monday.metrics.calibration > 1.25
    assert monday.promotion.model_number == 2
    assert "calibration ratio" in " ".join(train_night(15, 1, -0.4).promotion.failures)
