"""A fleet shrinks evenly if the quota admits only a part of it, and grows when that ends."""

from dataclasses import replace

import pytest

from scatterfit.core.billing import compute_cost
from scatterfit.worker.capacity import count_even_workers
from simulation.chaos import create_chaos_scenario
from simulation.checker import check_history
from simulation.faults import Fault
from simulation.fleet_changes import add_fleet_changes
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import simulate_and_check
from tests.simulation.test_stage_fleets import list_launches

SCENARIO = Scenario(
    model="sum",
    shard_count=6,
    round_count=16,
    checkpoint_interval=16,
    has_working_sets=True,
    workload=Workload(train_seconds=3),
)


def list_worker_counts(world):
    return [count for count, _ in list_launches(world)]


@pytest.mark.parametrize(
    ("shard_count", "capacity", "expected"),
    [(36, 35, 18), (36, 37, 36), (36, 36, 18), (36, 12, 9), (7, 5, 4), (6, 2, 1), (6, 1, 1)],
)
def test_the_fewest_workers_of_the_best_speed_leave_room_for_the_watchdog(
    shard_count, capacity, expected
):
    assert count_even_workers(shard_count, capacity) == expected


@pytest.mark.parametrize("is_client_attached", [True, False])
def test_one_missing_worker_halves_the_fleet_and_hardly_raises_the_bill(is_client_attached):
    whole = simulate_and_check(SCENARIO)
    world = simulate_and_check(SCENARIO, concurrency_quota=5, is_client_attached=is_client_attached)
    assert list_worker_counts(world) == [6, 3]
    whole_usd, usd = (compute_cost(w.take_snapshot().usage).functions for w in (whole, world))
    assert usd < 1.25 * whole_usd


def test_the_fleet_grows_again_when_the_quota_has_room():
    world = simulate_and_check(SCENARIO, concurrency_quota=5, quota_end_seconds=25, round_count=32)
    assert list_worker_counts(world) == [6, 3, 6]


def test_a_full_quota_does_not_make_the_fleet_alternate():
    world = simulate_and_check(SCENARIO, concurrency_quota=5, round_count=32)
    assert list_worker_counts(world) == [6, 3]
    assert any(w.invocation and w.invocation.is_warm_up for w in world.functions.started)


def test_a_short_run_keeps_its_fleet():
    world = simulate_and_check(SCENARIO, concurrency_quota=5, round_count=4)
    assert list_worker_counts(world) == [6]


def test_a_replacement_that_is_lost_below_the_quota_keeps_the_fleet():
    fault = Fault("drop", "2", ("invoke",), max_count=2)
    assert list_worker_counts(simulate_and_check(SCENARIO, fault)) == [6]


def test_workers_with_more_shards_get_the_memory_for_their_slices():
    scenario = replace(
        SCENARIO,
        memory_mb=1024,
        larger_memory_sizes_mb=(1280, 1769, 3008),
        workload=Workload(train_seconds=3, parameter_count=180_000_000),
    )
    world = simulate_and_check(scenario, concurrency_quota=5, quota_end_seconds=25, round_count=32)
    assert list_launches(world) == [(6, 1024), (3, 1769), (6, 1024)]
    reports = [worker.report for worker in world.functions.started if worker.report]
    spans = [span for report in reports if report.launch_epoch == 1 for span in report.spans]
    assert not any(span.activity == "repeat merge" for span in spans)


@pytest.mark.parametrize(("sizes", "expected"), [((), []), ((4096,), [(3, 4096)])])
def test_a_fleet_does_not_shrink_into_too_little_memory(monkeypatch, sizes, expected):
    monkeypatch.setattr(SimulatedRuntime, "get_peak_memory_mb", lambda runtime: 2900.0)
    world = simulate_and_check(SCENARIO, concurrency_quota=5, larger_memory_sizes_mb=sizes)
    assert list_launches(world) == [(6, 3008), *expected]


@pytest.mark.parametrize("timing", ["before", "after"])
def test_the_worker_that_shrinks_the_fleet_may_die(timing):
    fault = Fault("kill", "control/0001.json", timing=timing)
    world = simulate_and_check(SCENARIO, fault, concurrency_quota=5)
    assert world.faults.counts["kill"]
    assert list_worker_counts(world)[-1] == 3


@pytest.mark.parametrize("seed", range(12))
def test_random_history_with_spares_and_a_changing_quota(seed):
    scenario = replace(create_chaos_scenario(seed), real_job=None)
    assert check_history(simulate(add_fleet_changes(scenario)).history) == []
