"""Fleets in which invocations keep dying."""

import math
from dataclasses import replace

import pytest

from scatterfit.worker.liveness.churn import MIN_LARGE_FLEET_SIZE, WINDOW_SECONDS
from simulation.faults import Fault
from simulation.scenario import HeldBucket, Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

SCENARIO = Scenario(
    shard_count=MIN_LARGE_FLEET_SIZE,
    round_count=6,
    workload=Workload(train_seconds=1.5),
    is_client_attached=False,
    fault_end_seconds=math.inf,
    max_resume_count=0,
)
EARLY_KILLS = tuple(Fault("kill", at_seconds=seconds) for seconds in (2, 2.4, 2.8, 3.2, 3.6))


def kill_all_within(seconds):
    return Fault("kill", methods=("start",), max_count=math.inf, max_delay_seconds=seconds)


def list_takeover_times(world):
    return [
        write.time for write in list_writes(world, "claim-") if b'"takeover"' in (write.body or b"")
    ]


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_after_several_deaths_a_silent_worker_is_taken_over_within_two_seconds(kind):
    fault = Fault(kind, at_seconds=17, seconds=30)
    world = simulate_and_check(SCENARIO, *EARLY_KILLS, fault)
    assert 17 < list_takeover_times(world)[-1] < 19


def test_leases_end_after_the_deaths_without_a_takeover():
    world = simulate_and_check(SCENARIO, *EARLY_KILLS, round_count=14)
    takeover_times = list_takeover_times(world)
    assert len(takeover_times) == len(EARLY_KILLS)
    last_lease_time = list_writes(world, "leases/0/00")[-1].time
    assert (
        last_lease_time < takeover_times[-1] + 2 * WINDOW_SECONDS < world.commit_snapshots[-1].time
    )


def test_one_death_starts_no_leases():
    world = simulate_and_check(SCENARIO, EARLY_KILLS[0])
    assert not list_writes(world, "leases/0/00")


@pytest.mark.parametrize("kind", ["outage", "slow_down"])
def test_leases_that_the_store_refuses_cause_no_takeover(kind):
    fault = Fault(kind, at_seconds=15, seconds=3)
    world = simulate_and_check(SCENARIO, *EARLY_KILLS, fault)
    assert list_writes(world, "leases/0/00")[0].time < 15
    assert len(list_takeover_times(world)) == len(EARLY_KILLS)


@pytest.mark.parametrize("bucket", ["bucket-1", "bucket-2"])
def test_leases_in_a_bucket_that_hangs_cause_no_takeover(bucket):
    changes = {"bucket_count": 4, "held_bucket": HeldBucket(bucket, 15, 18)}
    world = simulate_and_check(SCENARIO, *EARLY_KILLS, **changes)
    assert list_writes(world, "leases/0/00")[0].time < 15
    assert len(list_takeover_times(world)) == len(EARLY_KILLS)


@pytest.mark.parametrize("seed", range(1, 9))
def test_holder_of_a_lease_whose_task_a_hang_has_delayed_is_not_taken_over(seed):
    changes = {"bucket_count": 4, "held_bucket": HeldBucket("bucket-2", 15, 18), "seed": seed}
    assert max(list_takeover_times(simulate_and_check(SCENARIO, *EARLY_KILLS, **changes))) < 15


@pytest.mark.parametrize("seed", [2, 4, 5, 7, 23])
def test_watchers_of_an_index_without_a_lease_take_it_over_once(seed):
    world = simulate_and_check(SCENARIO, *EARLY_KILLS, bucket_count=4, seed=seed)
    assert len(list_takeover_times(world)) == len(EARLY_KILLS)


@pytest.mark.parametrize("shard_count", [1, 4, MIN_LARGE_FLEET_SIZE])
@pytest.mark.parametrize(
    "changes",
    [{}, {"has_working_sets": True, "checkpoint_interval": 2}],
    ids=["broadcast", "working sets"],
)
def test_a_fleet_whose_workers_all_die_within_20_seconds_finishes(shard_count, changes):
    scenario = replace(SCENARIO, round_count=3, workload=Workload(train_seconds=4), **changes)
    simulate_and_check(scenario, kill_all_within(20), shard_count=shard_count)


def test_takeovers_of_live_workers_start_no_leases():
    """Without their heartbeats, the slow workers seem dead."""
    faults = (
        Fault("slow_cpu", "claim-0.json", skip_count=8, max_count=6),
        Fault("delayed_visibility", "heartbeat.json", ("put",), seconds=60, max_count=math.inf),
        Fault("not_found", "heartbeat.json", ("get",), seconds=0.1, max_count=math.inf),
    )
    world = simulate_and_check(SCENARIO, *faults, round_count=2, workload=Workload(train_seconds=4))
    assert len(list_takeover_times(world)) >= 6
    assert not list_writes(world, "leases/0/00")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="most attempts end before the task")
def test_two_workers_that_die_within_20_seconds_finish_tasks_of_14_seconds():
    """About half of the seeds stall, so the result does not depend on a single history."""
    workload = Workload(train_seconds=14, input_bytes=1280)
    scenario = replace(SCENARIO, shard_count=2, workload=workload, faults=(kill_all_within(20),))
    for seed in range(20):
        history = simulate(replace(scenario, seed=seed)).history
        assert history.final_state == "succeeded", history.final_reason
