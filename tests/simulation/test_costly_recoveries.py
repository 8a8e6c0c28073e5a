"""Nothing makes the owner of a slice leave while it is healthy, as all would wait for the next."""

import math
from itertools import pairwise

from simulation.faults import STORE_METHODS, Fault
from simulation.scenario import Scenario, Workload
from tests.simulation.test_scripted_faults import simulate_and_check

SCENARIO = Scenario(
    model="sum",
    shard_count=12,
    round_count=8,
    checkpoint_interval=8,
    has_working_sets=True,
    workload=Workload(train_seconds=1),
)


def count_workers(world):
    return sum(runtime.invocation is not None for runtime in world.functions.started)


def list_round_seconds(world):
    return [after.time - before.time for before, after in pairwise(world.commit_snapshots)]


def test_all_owners_outlast_an_outage_of_a_minute():
    world = simulate_and_check(SCENARIO, Fault("outage", seconds=60, at_seconds=7))
    owners = [runtime for runtime in world.functions.started if runtime.invocation][:12]
    assert {owner.report.exit_reason for owner in owners} == {"the run is complete"}
    assert 60 < max(list_round_seconds(world)) < 70


def test_a_long_series_of_short_tasks_is_not_taken_for_a_death():
    workload = Workload(train_seconds=2.5, list_seconds=0.5)
    world = simulate_and_check(SCENARIO, workload=workload, worker_count=4)
    assert count_workers(world) == 4


def test_late_requests_seldom_delay_a_barrier_by_their_whole_delay():
    fault = Fault("late_write", "*", STORE_METHODS, 1.0, probability=0.05, max_count=math.inf)
    seconds = [sum(list_round_seconds(simulate_and_check(SCENARIO, *f))) for f in ([], [fault])]
    assert seconds[1] < seconds[0] + 0.7 * SCENARIO.round_count
