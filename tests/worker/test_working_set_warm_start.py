"""The evaluation round of a warm start requests the hash buckets of its base's level probes."""

import numpy as np
import pandas as pd

import scatterfit
from tests.platforms.test_toy_platform import ToyPlatform

ROW_COUNT = 6000


def create_job(day):
    """Each day has its own ids, so no other row of a shard uses the hash buckets of a probe."""
    random = np.random.default_rng(day)
    seconds = pd.to_timedelta(np.arange(ROW_COUNT) * 86_400 // ROW_COUNT, unit="s")
    sites = random.integers(4, size=ROW_COUNT)
    columns = {
        "label": random.random(ROW_COUNT) < 0.1 + 0.15 * sites,
        "site": sites,
        "user": 1000 * day + random.integers(100, size=ROW_COUNT),
        "time": pd.Timestamp(2026, 3, day) + seconds,
    }
    pd.DataFrame(columns).to_parquet(f"{day}.parquet")
    data = {"train": f"{day}.parquet", "categorical": ["site", "user"], "holdout_fraction": 0.1}
    return {
        "data": data | {"time": "time", "label_delay_seconds": 600},
        "model": {"parameter_count": 1 << 18},
        "training": {"tune": False, "shard_count": 2, "round_count": 2},
        "workers": {"update": "working-sets"},
    }


def test_warm_start_with_delayed_labels_has_the_reference_digest():
    platform = ToyPlatform()
    base = scatterfit.train(create_job(1), platform=platform)
    job = create_job(2) | {"warm_start_run": base.run_id}
    result = scatterfit.train(job, platform=platform)
    assert (result.state, result.reason or None) == ("succeeded", None)
    assert result.model_digest == scatterfit.train_reference(job, platform=platform).model_digest
