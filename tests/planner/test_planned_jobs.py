"""Random jobs finish on the workers that the planner chooses."""

import pyarrow.parquet as pq
import pytest

import scatterfit
from benchmarks.planned_memory import run_nights, write_random_jobs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.invocations import check_no_failed_invocations
from tests.jobs import INSTANT_EMULATOR


@pytest.mark.parametrize("seed", range(3))
def test_a_job_and_its_warm_start_finish_with_open_workers(seed, tmp_path):
    jobs = write_random_jobs(tmp_path, seed, value_count=500_000, parameter_count=2_000_000)
    with open_local_emulator(tmp_path / "emulator", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        base = {}
        for job in jobs:
            result = scatterfit.train(job | base, platform=platform)
            assert result.state == "succeeded", result.reason
            assert result.row_count == pq.read_metadata(job["data"]["train"]).num_rows
            assert result.metrics.log_loss > 0
            base = {"warm_start_run": result.run_id}
    check_no_failed_invocations(tmp_path)


def test_scheduled_module_finishes_its_gate_and_scoring_with_open_workers(tmp_path):
    pytest.importorskip("torch")
    jobs = write_random_jobs(tmp_path, 8, value_count=100_000, parameter_count=200_000)
    assert jobs[0]["model"]["type"] == "torch"
    config = EmulatorConfig(**INSTANT_EMULATOR, watchdog_interval_seconds=2)
    with open_local_emulator(tmp_path / "emulator", config) as platform:
        first, second, scores = run_nights(tmp_path, jobs, platform)
    row_count = pq.read_metadata(jobs[0]["data"]["train"]).num_rows
    for result in (first, second, scores):
        assert (result.state, result.row_count) == ("succeeded", row_count), result.reason
    assert (second.warm_start_run, second.promotion.is_compared) == (first.run_id, True)
    check_no_failed_invocations(tmp_path)
