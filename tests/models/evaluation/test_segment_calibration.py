"""The mean prediction for a large segment equals its click rate."""

import numpy as np
import pandas as pd
import pytest
from pyarrow import parquet

import scatterfit
from benchmarks.order.sources import generate_crosses

ROW_COUNT = 400_000


def test_largest_campaign_is_calibrated(tmp_path):
    source = generate_crosses(1, 5 * ROW_COUNT, 0.05, 0, has_campaign_column=True)
    train, holdout = source.train[:ROW_COUNT], source.train[ROW_COUNT:]
    parquet.write_table(train.sort_by("campaign"), tmp_path / "train.parquet")
    job = {
        "data": {"train": tmp_path / "train.parquet", "categorical": source.categorical},
        "training": {"shard_count": 32, "tune": False},
    }
    scatterfit.train_reference(job, tmp_path / "model")
    predictions = scatterfit.load_model(tmp_path / "model").predict(holdout)
    is_largest = source.campaigns[ROW_COUNT:] == np.bincount(source.campaigns).argmax()
    click_count = np.sum(holdout["label"].to_numpy()[is_largest], dtype=int)
    assert predictions[is_largest].sum() == pytest.approx(click_count, rel=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weights follow their newest rows")
def test_every_campaign_is_calibrated_in_time_order(tmp_path):
    random = np.random.default_rng(0)
    rates = np.linspace(0.05, 0.15, 10)
    campaigns = random.integers(0, len(rates), 200_000)
    labels = random.random(len(campaigns)) < rates[campaigns]
    rows = pd.DataFrame({"campaign": campaigns, "label": labels})
    data = {"train": rows, "categorical": ["campaign"], "shuffle": False}
    job = {"data": data, "training": {"shard_count": 1, "tune": False}}
    scatterfit.train_reference(job, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict({"campaign": np.arange(len(rates))})
    assert predictions == pytest.approx(rates, rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hours' bins absorb the sale")
def test_every_weekday_is_calibrated_after_a_sale_with_a_timestamp_feature(tmp_path):
    random = np.random.default_rng(0)
    days = np.linspace(0, 14, 200_000, endpoint=False)
    rows = pd.DataFrame({"time": (20_000 + days) * 86_400, "ad": random.integers(0, 10, len(days))})
    rows["label"] = random.random(len(rows)) < np.where((days >= 7) & (days < 11), 0.35, 0.2)
    data = {"train": rows, "categorical": ["ad"], "numeric": ["time"], "shuffle": True}
    job = {"data": data, "training": {"shard_count": 1, "tune": False}}
    scatterfit.train_reference(job, tmp_path)
    later_rows = rows.assign(time=rows.time + 14 * 86_400)
    predictions = pd.Series(scatterfit.load_model(tmp_path).predict(later_rows))
    assert predictions.groupby(days % 7 // 1).mean().tolist() == pytest.approx([0.2] * 7, rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trust region limits each round")
def test_placement_that_starts_in_the_last_rounds_is_calibrated_on_shards(tmp_path):
    random = np.random.default_rng(0)
    row_count = 400_000
    rows = pd.DataFrame(random.integers(0, 30, (row_count, 3)), columns=["site", "ad", "position"])
    is_new = (rows.index >= 7 / 8 * row_count) & (random.random(row_count) < 0.05)
    rows.loc[is_new, "site"] = 30
    rows["label"] = random.random(row_count) < np.where(is_new, 0.3, 0.005)
    data = {"train": rows, "categorical": ["site", "ad", "position"], "shuffle": False}
    job = {"data": data, "training": {"shard_count": 3, "round_count": 12, "tune": False}}
    scatterfit.train_reference(job, tmp_path)
    predictions = scatterfit.load_model(tmp_path).predict(rows[is_new])
    assert predictions.mean() == pytest.approx(0.3, rel=0.2)
