"""Along a chain, a label with a delay is calibrated for the day on which the model serves."""

from pathlib import Path

import numpy as np
import pytest

import scatterfit
from tests.nightly.test_stream_chains import BOTH_LABELS, create_job
from tests.platforms.test_toy_platform import ToyPlatform
from tests.streams import DAY, FEATURES, START, generate_rows, split_streams

FRIDAY = 18
"""The first night. The newly closed day of the next one is a Friday, and it serves a Saturday."""


def write_weekly_streams(has_site_change=False):
    """Conversions are 30% rarer at weekends, or else most traffic moves to the better sites."""
    rows = generate_rows(330_000, day_count=22)
    days = (rows.ts - START).dt.days
    rows["weekday"] = days % 7
    rows.loc[has_site_change & (days >= FRIDAY - 7) & (rows.site < 18), "site"] |= 1
    rates = (0.25 + 0.3 * (rows.site % 2)) * np.where(rows.weekday > 4, 0.7, 1) ** (
        not has_site_change
    )
    rows["converted"] = rows.clicked & (np.random.default_rng(1).random(len(rows)) < rates)
    impressions, events = split_streams(rows)
    Path("rows").mkdir()
    for day, part in impressions.groupby(impressions.ts.dt.day):
        part.to_parquet(f"rows/{day}")
    return rows.assign(day=days, rate=rates), events


@pytest.mark.parametrize(
    ("features", "workers", "has_site_change"),
    [
        ([*FEATURES, "weekday"], {}, False),
        (FEATURES, {"update": "working-sets"}, False),
        (FEATURES, {}, True),
    ],
    ids=["weekday feature", "no weekday feature", "change that a feature explains"],
)
def test_conversion_head_is_calibrated_for_the_serving_day(features, workers, has_site_change):
    rows, events = write_weekly_streams(has_site_change)
    platform = ToyPlatform()
    for day in (FRIDAY, FRIDAY + 1, FRIDAY + 3):
        for name, frame in events.items():
            frame[frame.ts < START + day * DAY].to_parquet(name)
        job = create_job(day, BOTH_LABELS, {"min_row_ratio": 0.9}, categorical=features)
        job |= {"training": {"shard_count": 2, "tune": False}, "workers": workers}
        reference = day == FRIDAY + 1 and scatterfit.train_reference(job, platform=platform)
        result = scatterfit.train(job, "model", platform=platform)
        assert result.promotion.is_promoted, result.promotion.failures
        assert result.model_digest == (reference or result).model_digest
        texts = [repr(result), *map(Path.read_text, Path("model").glob("*.json"))]
        assert len(texts) > 1
        assert "probes" not in "".join(texts)
        if day > FRIDAY:
            served = rows[rows.clicked & (rows.day == day)]
            predictions = scatterfit.load_model("model").predict(served, label="converted")
            assert predictions.mean() == pytest.approx(served.rate.mean(), rel=0.05)
