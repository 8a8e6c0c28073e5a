"""The mean prediction for a large segment equals its click rate."""

import numpy as np
import pytest
from pyarrow import parquet

import scatterfit
from benchmarks.order.sources import generate_crosses

ROW_COUNT = 400_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the intercept fits only the mean")
def test_five_largest_campaigns_are_calibrated(tmp_path):
    source = generate_crosses(1, 5 * ROW_COUNT, 0.05, 0, has_campaign_column=True)
    train, holdout = source.train[:ROW_COUNT], source.train[ROW_COUNT:]
    parquet.write_table(train.sort_by("campaign"), tmp_path / "train.parquet")
    job = {
        "data": {"train": tmp_path / "train.parquet", "categorical": source.categorical},
        "training": {"shard_count": 8, "tune": False},
    }
    scatterfit.train_reference(job, tmp_path / "model")
    predictions = scatterfit.load_model(tmp_path / "model").predict(holdout)
    campaigns = source.campaigns[ROW_COUNT:]
    masks = campaigns == np.argsort(-np.bincount(campaigns))[:5, np.newaxis]
    assert masks @ predictions == pytest.approx(masks @ np.array(holdout["label"], float), rel=0.07)
