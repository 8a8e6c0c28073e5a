"""Random fault histories in which every stage, job key and fault can be drawn."""

from dataclasses import replace

import pytest

from simulation.chaos import create_chaos_scenario
from simulation.checker import check_history
from simulation.world import simulate
from tests.simulation.test_histories import check_seed


@pytest.fixture(autouse=True)
def even_hosts(monkeypatch):
    """Recorded speeds would change these histories. `test_host_speeds.py` has seeds with them."""
    monkeypatch.setattr("simulation.chaos.RECORDED_SPEED_PROBABILITY", 0)


@pytest.mark.parametrize("seed", range(300, 380))
def test_all_draws_together_violate_no_promise(seed):
    check_seed(seed)


@pytest.mark.parametrize("seed", [66000637, 66008796, 70002589])
def test_stall_is_reported_on_time_after_a_restart_or_without_the_clock(seed):
    check_seed(seed)


def test_stall_is_reported_on_time_after_an_outage_and_a_restart_by_the_watchdog():
    check_seed(68003618)


def test_stall_is_reported_on_time_behind_a_quota_and_without_the_clock():
    check_seed(70001837)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known late stall")
@pytest.mark.parametrize(
    "fault_seed",
    [
        pytest.param(68003618, id="the watchdog restarts it first"),
        pytest.param(70001837, id="one kind of write keeps failing"),
    ],
)
def test_stall_is_reported_on_time_with_these_faults_and_any_timing(fault_seed):
    """About one timing in ten is late, and which ones changes with any request."""
    scenario = replace(create_chaos_scenario(fault_seed), real_job=None)
    for seed in range(100):
        assert check_history(simulate(replace(scenario, seed=seed)).history) == []
