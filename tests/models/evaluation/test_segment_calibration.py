"""The mean prediction for a large segment equals its click rate."""

import numpy as np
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
