"""Default sampling of a large input, whose thresholds are lowered here to a small one."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.data.negatives.rate_fitting import fit_rate_model
from scatterfit.models.interface import sampling_defaults
from scatterfit.service.submission import rate_models
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.submission.time_helpers import inspect_job
from tests.streams import DAY, create_data, generate_rows, split_streams

ROW_COUNT = 240_000
SITE_RATES = np.r_[0.3, np.full(14, 0.03), np.full(15, 0.002)]


def generate_logs(row_count, seed=0):
    rows = generate_rows(row_count, day_count=6, seed=seed)
    rows["clicked"] = np.random.default_rng(seed + 9).random(row_count) < SITE_RATES[rows.site]
    return rows.assign(converted=rows.converted & rows.clicked)


ROWS = generate_logs(ROW_COUNT)


@pytest.fixture(autouse=True)
def _treat_inputs_as_large(monkeypatch):
    monkeypatch.setattr(sampling_defaults, "MIN_DROPPED_ROW_COUNT", 10_000)
    monkeypatch.setattr(sampling_defaults, "SUFFICIENT_POSITIVE_COUNT", 1000)
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    monkeypatch.setattr("scatterfit.preparation.join.sampled_labels.MAX_COMPLETE_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)


def write_days(frame, directory, suffix, part_count=1):
    """Each day has `part_count` files, which all cover the whole day."""
    for day, rows in frame.groupby(frame.ts.dt.strftime("%Y-%m-%d")):
        (directory / f"dt={day}").mkdir(parents=True)
        for index in range(part_count):
            path = directory / f"dt={day}" / f"part-{index}.{suffix}"
            if suffix == "parquet":
                rows[index::part_count].to_parquet(path, index=False, row_group_size=5000)
            else:
                rows[index::part_count].to_csv(path, index=False)
    return str(directory)


def write_input(directory, layout):
    if layout == "labelled":
        return create_data(write_days(ROWS, directory / "rows", "parquet"), {}, row_id=None)
    suffix, part_count = ("parquet", 1) if layout == "streams" else ("csv.gz", 2)
    impressions, events = split_streams(ROWS)
    clicks = write_days(events["clicked"], directory / "clicks", suffix, part_count)
    rows = write_days(impressions, directory / "rows", suffix, part_count)
    return create_data(rows, {"clicked": clicks})


@pytest.mark.parametrize("layout", ["labelled", "streams", "sharded text streams"])
def test_model_finds_the_click_rates_of_the_sites(tmp_path, layout):
    inputs = inspect_job(**write_input(tmp_path, layout))
    (field,) = inputs.train.summary.rate_model.fields
    assert field.index == 1
    multipliers = np.sort(field.multipliers)[::-1]
    expected = SITE_RATES / SITE_RATES.mean()
    assert multipliers[0] == pytest.approx(expected[0], rel=0.15)
    assert multipliers[1:15].mean() == pytest.approx(expected[1], rel=0.15)
    assert multipliers[15:].max() < 0.3


def test_late_rows_do_not_shorten_the_samples(tmp_path, monkeypatch):
    """Each file's first rows are a month late, so its range says little about its other rows."""
    data = write_input(tmp_path, "streams")
    for path in tmp_path.glob("rows/*/*"):
        rows = pd.read_parquet(path)
        rows.loc[:2, "ts"] -= 30 * DAY
        rows.to_parquet(path, index=False, row_group_size=5000)
    row_counts = []

    def fit_model(samples, field_indices):
        row_counts.extend(sample.row_count for sample in samples)
        return fit_rate_model(samples, field_indices)

    monkeypatch.setattr(rate_models, "POSITIVE_COUNT", 2000)
    monkeypatch.setattr(rate_models, "fit_rate_model", fit_model)
    summary = inspect_job(**data).train.summary
    assert sum(row_counts) == pytest.approx(2000 / summary.positive_rate, rel=0.2)


def test_events_of_other_days_give_no_model(tmp_path):
    data = write_input(tmp_path, "streams")
    clicks = split_streams(ROWS)[1]["clicked"]
    clicks = clicks.assign(id=clicks.id + ROW_COUNT)
    data["events"]["clicked"]["input"] = write_days(clicks, tmp_path / "unmatched", "parquet")
    assert inspect_job(**data).train.summary.rate_model is None


@pytest.mark.parametrize(
    ("layout", "model_type"), [("labelled", "fm"), ("labelled", "linear"), ("streams", "deepfm")]
)
def test_sampled_model_is_calibrated_in_every_segment(tmp_path, layout, model_type):
    job = {
        "data": write_input(tmp_path, layout),
        "model": {"type": model_type, "parameter_count": 8000},
        "training": {"shard_count": 2, "round_count": 12, "tune": False},
    }
    result = scatterfit.train_reference(job, "model")
    rate = result.settings["training"]["negative_sampling_rate"]
    assert 0.1 < rate < 0.3
    negative_count = result.row_count - result.positive_count
    trained_count = result.trained_row_count - result.positive_count
    assert trained_count == pytest.approx(rate * negative_count, rel=0.1)
    grid = pd.MultiIndex.from_product([range(30)] * 2, names=["site", "ad"]).to_frame(index=False)
    predictions = scatterfit.load_model("model").predict(grid).reshape(30, 30).mean(axis=1)
    assert predictions[0] == pytest.approx(0.3, rel=0.15)
    assert predictions[1:15].mean() == pytest.approx(0.03, rel=0.15)
    assert predictions[15:].mean() < 0.006
    job["training"]["negative_sampling_rate"] = rate
    assert scatterfit.train(job, platform=ToyPlatform()).model_digest == result.model_digest


def test_sampled_warm_start_keeps_the_level_of_its_unsampled_base(tmp_path):
    platform = ToyPlatform()
    job = {
        "data": write_input(tmp_path, "labelled"),
        "model": {"type": "deepfm", "parameter_count": 8000},
        "training": {"negative_sampling_rate": 1.0, "tune": False},
    }
    base = scatterfit.train(job, platform=platform)
    rows = generate_logs(ROW_COUNT, seed=1)
    job["data"]["train"] = write_days(
        rows.assign(ts=rows.ts + 6 * DAY), tmp_path / "new", "parquet"
    )
    del job["training"]["negative_sampling_rate"]
    result = scatterfit.train(job | {"warm_start_run": base.run_id}, platform=platform)
    assert result.trained_row_count < 0.3 * result.row_count
    assert result.intercept.training_calibration_before == pytest.approx(1, abs=0.1)
