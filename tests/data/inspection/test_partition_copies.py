"""Only partitions with the same rows lose the pilot round."""

import asyncio

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs

SEVERAL_FIELDS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="copies may differ in only one field"
)


@pytest.mark.parametrize(
    ("seed_count", "user_count", "columns", "has_pilot"),
    [
        (1, 10**9, ["user"], False),
        (2, 10**9, ["user", "region"], False),
        pytest.param(1, 10**9, ["user", "region", "server"], False, marks=SEVERAL_FIELDS),
        (8, 10**9, ["user"], True),
        (16, 10**9, ["user", "region"], True),
        (16, 5000, ["user", "region"], True),
        (16, 10, ["user"], True),
    ],
)
def test_default_pilot_round(tmp_path, monkeypatch, seed_count, user_count, columns, has_pilot):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    for index in range(16):
        values = np.random.default_rng(index % seed_count).integers(0, [2, user_count], (40_000, 2))
        (directory := tmp_path / f"logs/region={index}").mkdir(parents=True)
        rows = pd.DataFrame(values, columns=["label", "user"]).assign(server=index)
        rows.to_parquet(directory / "part")
    job = {
        "data": {"train": tmp_path / "logs", "categorical": columns},
        "training": {"shard_count": 4, "tune": False},
    }
    job, inputs = asyncio.run(freeze_inputs(scatterfit.load_job(job), None))
    assert (resolve_computation(job, inputs.train).training.pilot_fraction > 0) == has_pilot
