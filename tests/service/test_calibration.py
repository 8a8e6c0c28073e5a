"""The fitted intercept, from the job to the export and the registry."""

import datetime

import numpy as np
import pandas as pd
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


def test_shuffled_fit_sees_late_labels():
    rows = pa.concat_tables(generate_day(7 * index) for index in range(14)).to_pandas()
    rows["label"] *= rows.index + np.random.default_rng(0).exponential(1e4, len(rows)) < len(rows)
    rows["time"] = pd.Timestamp(MONDAY) + pd.to_timedelta(rows.index / 1e4, "D")
    job = create_job(rows, [], tune=False)
    job["data"] |= {"shuffle": True, "time": "time"}
    assert scatterfit.train_reference(job).intercept.basis == "mature rows"


@pytest.mark.parametrize("is_small", [False, True])
def test_fit_sees_late_labels_in_a_directory_for_each_region(monkeypatch, tmp_path, is_small):
    if not is_small:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    rows = generate_day(7, 14 * 40_000).to_pandas()
    rows["label"] *= rows.index + np.random.default_rng(0).exponential(4e4, len(rows)) < len(rows)
    for (region, day), part in rows.groupby([rows.index % 3, rows.index // 40_000]):
        path = tmp_path / "logs" / "abc"[region] / f"{MONDAY + datetime.timedelta(int(day))}.csv"
        path.parent.mkdir(parents=True, exist_ok=True)
        part.to_csv(path, index=False)
    result = scatterfit.train_reference(create_job(tmp_path / "logs", []), tmp_path)
    assert result.row_count == len(rows)
    predictions = scatterfit.load_model(tmp_path).predict(rows)
    assert predictions.mean() == pytest.approx(rows.probability.mean(), rel=0.04)


def test_small_logs_that_end_on_a_busy_weekend_have_not_diverged():
    def generate_rows(seed):
        random = np.random.default_rng(seed)
        rows = pd.DataFrame(random.integers(0, 10, (20_000, 3)), columns=FEATURES[:3])
        levels = 1 + 0.7 * (np.linspace(0, 14, len(rows)) % 7 >= 5)
        return rows.assign(label=random.random(len(rows)) < levels * (0.24 + rows.id_0 % 2 * 0.12))

    job = create_job(generate_rows(0), generate_rows(1), shard_count=4)
    job["data"]["categorical"] = FEATURES[:3]
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 0.99


def generate_visits(row_count, seed):
    random = np.random.default_rng(seed)
    users = random.integers(0, 4000, row_count)
    probabilities = 1 / (1 + np.exp(2.5 - np.random.default_rng(0).normal(0, 0.8, 4000)[users]))
    labels = random.random(row_count) < probabilities
    return pa.table({"user": users, "label": labels, "probability": probabilities}).to_pandas()


@pytest.mark.parametrize("negative_rate", [0.1, 0.03])
def test_downsampled_logs_give_calibrated_predictions_for_new_rows(tmp_path, negative_rate):
    rows = generate_visits(150_000, 1)
    rows["weight"] = np.where(rows.label, 1, 1 / negative_rate)
    rows = rows[np.random.default_rng(2).random(len(rows)) < 1 / rows.weight]
    job = {
        "data": {"train": rows, "categorical": ["user"], "weight": "weight"},
        "model": {"type": "linear", "parameter_count": 2**18},
    }
    scatterfit.train_reference(job, tmp_path)
    new_rows = generate_visits(50_000, 3)
    prediction = scatterfit.load_model(tmp_path).predict(new_rows).mean()
    assert prediction == pytest.approx(new_rows.probability.mean(), rel=0.04)


@pytest.mark.parametrize("seed", range(4))
def test_heavy_tailed_weights_give_calibrated_predictions(monkeypatch, tmp_path, seed):
    monkeypatch.setattr("scatterfit.core.set_aside.SAMPLE_ROW_COUNT", 5000)
    cells = generate_day(7 * seed, 50_000).to_pandas()
    counts = np.ceil((len(cells) / (10 + cells.index)) ** 1.3).astype(int)
    clicks = np.random.default_rng(seed).binomial(counts, cells.probability)
    parts = cells.assign(label=1, count=clicks), cells.assign(label=0, count=counts - clicks)
    rows = pd.concat(parts).query("count > 0").sample(frac=1, random_state=seed)
    job = create_job(rows, [], "linear")
    job["data"] |= {"weight": "count", "weight_kind": "count"}
    assert scatterfit.train_reference(job, tmp_path).intercept.basis == "all rows"
    predictions = scatterfit.load_model(tmp_path).predict(rows)
    assert predictions @ rows["count"] == pytest.approx(clicks.sum(), rel=0.03)


def test_weights_without_a_finite_mean_are_refused_until_they_are_capped(tmp_path):
    for seed in range(4):
        rows = generate_day(7 * seed, 40_000).to_pandas()
        rows["weight"] = 1 + np.random.default_rng(seed).pareto(1, len(rows))
        job = create_job(rows, [], "linear")
        job["data"]["weight"] = "weight"
        with pytest.raises(scatterfit.errors.InvalidInputError, match="a few rows dominate"):
            scatterfit.train_reference(job)
        job["data"]["derived"] = {"weight": "least(weight, 5)"}
        scatterfit.train_reference(job, tmp_path)
        prediction = scatterfit.load_model(tmp_path).predict(rows).mean()
        assert prediction == pytest.approx(rows.probability.mean(), rel=0.05)


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize("holdout", ["next day", "incomplete", "none", "fraction"])
def test_timestamp_feature_does_not_give_later_rows_the_level_of_sunday(tmp_path, holdout, shuffle):
    def generate_timed_days(start, end):
        rows = generate_days(start, end).to_pandas()
        return rows.assign(time=1.77e9 + 86_400 * np.linspace(start, end, len(rows)))

    holdout_rows = generate_timed_days(14, 15) if holdout in ("next day", "incomplete") else []
    if holdout == "incomplete":
        holdout_rows["label"] *= holdout_rows.index % 2
    job = create_job(generate_timed_days(0, 14), holdout_rows, linear_learning_rate=0.3)
    job["data"] |= {"numeric": ["time"], "holdout_fraction": 0.2 if holdout == "fraction" else None}
    job["data"] |= {"shuffle": shuffle, "crosses": [["time", "id_0"]]}
    result = scatterfit.train_reference(job, tmp_path)
    later = generate_timed_days(15, 22)
    prediction = scatterfit.load_model(tmp_path).predict(later).mean()
    assert prediction == pytest.approx(later.probability.mean(), rel=0.03)
    if holdout == "fraction":
        assert result.metrics.calibration == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize("case", ["trend", "old step", "recent fall", "last hours", "past sale"])
def test_timestamp_keeps_a_lasting_level_without_a_holdout(tmp_path, case, shuffle):
    days = np.linspace(0, 14, 50_000)
    rates = {
        "trend": 0.2 + 0.01 * days,
        "old step": 0.3 - 0.12 * (days > 4),
        "recent fall": 0.3 - 0.18 * (days > 13),
        "last hours": 0.3 - 0.15 * (days > 13.55),
        "past sale": 0.2 + 0.2 * (abs(days - 9.5) < 1.5),
    }[case]
    labels = np.random.default_rng(0).random(len(days)) < rates
    rows = pd.DataFrame({"label": labels, "event_time": 1.77e9 + 86_400 * days})
    data = {"train": rows, "numeric": ["event_time"], "shuffle": shuffle}
    if case in ("recent fall", "last hours"):
        with pytest.raises(scatterfit.errors.InvalidInputError, match="label_delay_seconds"):
            scatterfit.train_reference({"data": data})
        data["label_delay_seconds"] = 0
    scatterfit.train_reference({"data": data}, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict(rows[["event_time"]] + 14 * 86_400)
    assert predictions.mean() == pytest.approx(rates[-1], rel=0.12)


def test_timestamp_does_not_give_later_rows_the_peak_of_a_monthly_cycle(tmp_path):
    days = np.linspace(0, 90, 200_000, endpoint=False)
    rates = 0.2 + 0.1 * (days % 30 > 27)
    labels = np.random.default_rng(0).random(len(days)) < rates
    rows = pd.DataFrame({"label": labels, "time": 1.77e9 + 86_400 * days})
    scatterfit.train_reference({"data": {"train": rows, "numeric": ["time"]}}, tmp_path)
    prediction = scatterfit.load_model(tmp_path).predict(rows[["time"]] + 90 * 86_400).mean()
    assert prediction == pytest.approx(rates.mean(), rel=0.12)


@pytest.mark.parametrize(
    ("day_count", "sale_day", "time_unit", "expected"),
    [
        (14, 3, 1, 0.3),
        (14, 3, 1000, 0.3),
        (28, 6, 1, 0.3),
        (14, 6, 1000, 0.2 + 0.1 * 2 / 7),
    ],
)
def test_timestamp_keeps_a_rise_after_an_earlier_sale(
    tmp_path, day_count, sale_day, time_unit, expected
):
    shares = np.linspace(0, 1, 200_000)
    days = day_count * shares * (1.2 - 0.2 * shares)  # The traffic grows by half.
    rates = 0.2 + 0.1 * ((abs(days - sale_day) < 1) | (days > day_count - 2))
    labels = np.random.default_rng(0).random(len(days)) < rates
    rows = pd.DataFrame({"label": labels, "time": time_unit * (1.77e9 + 86_400 * days)})
    scatterfit.train_reference({"data": {"train": rows, "numeric": ["time"]}}, tmp_path)
    prediction = scatterfit.load_model(tmp_path).predict(
        rows.assign(time=rows.time + time_unit * 1e7)
    )
    assert prediction.mean() == pytest.approx(expected, rel=0.12)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("case", ["daily cycle", "late labels"])
def test_weighted_downsampled_logs_with_a_timestamp_predict_later_rows(tmp_path, case, seed):
    random = np.random.default_rng(seed)
    rows = generate_day(700 + 7 * seed, 400_000).to_pandas()
    days = np.linspace(0, 14, len(rows))
    levels = 1 + 0.4 * np.cos(2 * np.pi * days) if case == "daily cycle" else -np.expm1(days - 14)
    train = rows.assign(label=random.random(len(rows)) < levels * rows.probability)
    train["ts"] = 1.77e9 + 86_400 * days
    train["weight"] = (4 - 3 * train.label) * random.lognormal(0, 1, len(rows))
    job = create_job(train[train.label | (random.random(len(rows)) < 1 / 4)], [])
    job["data"] |= {"numeric": ["ts"], "weight": "weight"}
    scatterfit.train_reference(job, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict(rows.assign(ts=train.ts + 14 * 86_400))
    assert predictions.mean() == pytest.approx(rows.probability.mean(), rel=0.05)


@pytest.mark.parametrize("case", ["hour", "trend", "step"])
def test_real_effect_of_the_last_bin_is_kept(tmp_path, case):
    random = np.random.default_rng(0)
    days = np.linspace(0, 8, 200_000, endpoint=False)
    values, effects, end_day = {
        "hour": (days * 24 % 24 // 1, -0.5 * np.cos(2 * np.pi * days), 8 - 1 / 24),
        "trend": (1.77e9 + 86_400 * days, -0.1 * days, 7),
        "step": (1.77e9 + 86_400 * days, -0.6 * (days > 4), 7),
    }[case]
    rates = 1 / (1 + np.exp(1 - effects))
    rows = pd.DataFrame({"label": random.random(len(days)) < rates, "served": values})
    is_later = days >= end_day
    data = {"train": rows[~is_later], "holdout": rows[is_later], "numeric": ["served"]}
    scatterfit.train_reference({"data": data | {"shuffle": case != "hour"}}, tmp_path)
    prediction = scatterfit.load_model(tmp_path).predict(rows[is_later]).mean()
    assert prediction == pytest.approx(rates[is_later].mean(), rel=0.12)


def test_holdout_fraction_is_scored_with_its_own_timestamps(tmp_path):
    days = np.linspace(0, 7, 100_000)
    labels = np.random.default_rng(0).random(len(days)) < 0.6 - 0.08 * days
    rows = pd.DataFrame({"label": labels, "time": 1.77e9 + 86_400 * days})
    data = {"train": rows, "numeric": ["time"], "holdout_fraction": 0.3, "shuffle": True}
    result = scatterfit.train_reference({"data": data}, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict(rows)
    assert result.metrics.log_loss == pytest.approx(log_loss(labels, predictions), rel=0.02)


@pytest.mark.parametrize("sort_names", [[], ["user"], ["signup_time"]])
def test_instant_that_describes_a_user_is_no_clock(tmp_path, sort_names):
    rows = generate_visits(50_000, 1)
    rows["signup_time"] = 1.6e9 + 1e8 * rows.probability
    rows = rows.sort_values(sort_names)
    scatterfit.train_reference({"data": {"train": rows, "numeric": ["signup_time"]}}, tmp_path)
    prediction = scatterfit.load_model(tmp_path).predict(rows).mean()
    assert prediction == pytest.approx(rows.label.mean(), rel=0.01)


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
        assert result.model_digest == reference.model_digest
        if result.promotion.is_promoted:
            exported = scatterfit.load_model(tmp_path / "model").description
            assert exported.model_digest == result.model_digest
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
