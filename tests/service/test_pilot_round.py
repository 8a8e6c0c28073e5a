"""The pilot round on workers and in the reference."""

import numpy as np
import pytest
from pyarrow import parquet

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR
from tests.service.test_calibration import create_job, generate_day

ROW_COUNT = 20_000


@pytest.fixture(scope="module")
def platform(tmp_path_factory):
    directory = tmp_path_factory.mktemp("emulator")
    with open_local_emulator(directory, EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        yield platform


def test_a_job_has_a_pilot_round_unless_it_is_a_warm_start(monkeypatch, tmp_path, platform):
    monkeypatch.setattr("scatterfit.models.interface.schedule_defaults.MIN_PILOT_ROW_COUNT", 1000)
    rows = generate_day(0, ROW_COUNT)
    parquet.write_table(rows, tmp_path / "train.parquet", row_group_size=3000)
    job = create_job(str(tmp_path / "train.parquet"), generate_day(1), shard_count=3, round_count=4)
    first = scatterfit.train(job, platform=platform)
    assert first.settings["training"]["pilot_fraction"] > 0
    assert (first.row_count, first.positive_count) == (ROW_COUNT, np.sum(rows["label"]))
    assert first.model_digest == scatterfit.train_reference(job).model_digest
    second = scatterfit.train(job | {"warm_start_run": first.run_id}, platform=platform)
    assert second.settings["training"]["pilot_fraction"] == 0
