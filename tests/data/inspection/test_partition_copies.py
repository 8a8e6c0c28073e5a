"""Only partitions with the same rows lose the pilot round."""

import asyncio

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.freezing import freeze_inputs


@pytest.mark.parametrize(
    ("seed_count", "user_count", "columns", "has_pilot"),
    [
        (1, 10**9, ["user"], False),
        (2, 10**9, ["user", "region"], False),
        (8, 10**9, ["user"], True),
        (16, 10**9, ["user", "region"], True),
        (16, 5000, ["user", "region"], True),
        (16, 10, ["user"], True),
    ],
)
def test_default_pilot_round(tmp_path, monkeypatch, seed_count, user_count, columns, has_pilot):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    job = write_partitions(tmp_path, seed_count, user_count, categorical=columns)
    job, inputs = asyncio.run(freeze_inputs(scatterfit.load_job(job), None))
    assert (resolve_computation(job, inputs.train).training.pilot_fraction > 0) == has_pilot


def test_row_id_drops_copies_that_differ_in_several_fields(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    job = write_partitions(
        tmp_path, 1, 10**9, categorical=["user", "region", "server"], row_id="id"
    )
    result = scatterfit.train_reference(job)
    assert (result.row_count, result.duplicate_row_count) == (40_000, 15 * 40_000)
    assert min(result.progressive_losses) == pytest.approx(np.log(2), rel=0.01)


def write_partitions(tmp_path, seed_count, user_count, **data):
    for index in range(16):
        values = np.random.default_rng(index % seed_count).integers(0, [2, user_count], (40_000, 2))
        (directory := tmp_path / f"logs/region={index}").mkdir(parents=True)
        rows = pd.DataFrame(values, columns=["label", "user"]).assign(server=index)
        rows.assign(id=rows.index).to_parquet(directory / "part")
    return {
        "data": {"train": tmp_path / "logs", **data},
        "training": {"shard_count": 4, "tune": False},
    }
