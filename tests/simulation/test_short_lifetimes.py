"""Workers whose lifetimes are about as short as the timeouts of a takeover."""

import math
import re
from dataclasses import replace

import msgspec
import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.data.row_order import RowOrder
from simulation.checker import check_history
from simulation.faults import Fault
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.planner.datasets import describe_logs, plan_logs
from tests.simulation.test_scripted_faults import simulate_and_check

SCENARIO = Scenario(concurrency_quota=1, lifetime_seconds=10, round_count=2)


@pytest.mark.parametrize("seed", range(3))
def test_nobody_waits_for_a_holder_whose_lifetime_is_over(seed):
    world = simulate_and_check(SCENARIO, seed=seed, shard_count=9)
    assert world.commit_snapshots[-1].time < 4 * SCENARIO.lifetime_seconds


@pytest.mark.parametrize("seed", range(12))
def test_successors_do_not_restart_the_timeout_of_a_claim_whose_clock_was_ahead(seed):
    workload = Workload(train_seconds=3, import_seconds=2)
    scenario = Scenario(shard_count=2, round_count=1, lifetime_seconds=10, workload=workload)
    skew = Fault("clock_skew", "*", ("start",), 500, probability=0.5, max_count=math.inf)
    kill = Fault("kill", "contribution-0000")
    world = simulate(replace(scenario, faults=(kill, skew), seed=seed, fault_end_seconds=8))
    assert check_history(world.history) == []


@pytest.mark.parametrize("seed", range(6))
def test_lifetimes_that_end_in_a_task_do_not_stall_a_round_that_advances(seed):
    changes = {"workload": Workload(train_seconds=6), "limits": LimitsConfig(max_attempt_count=3)}
    simulate_and_check(SCENARIO, seed=seed, shard_count=5, **changes)


@pytest.mark.parametrize(("train_seconds", "expected"), [(6, False), (12, True)])
def test_the_checker_allows_a_stall_only_if_one_task_takes_a_lifetime(train_seconds, expected):
    workload = Workload(input_bytes=100 * 128, train_seconds=train_seconds)
    world = simulate(replace(SCENARIO, workload=workload, fault_end_seconds=0))
    assert check_history(world.history) == []
    assert (
        any(r.body and b'"state":"stalled"' in r.body for r in world.history.requests) == expected
    )


def plan_shuffled_logs(lifetime_seconds):
    logs = describe_logs(1_200_000, 1)
    return plan_logs(
        msgspec.structs.replace(logs, order=RowOrder(shuffles_blocks=True)),
        model={"parameter_count": 100_000},
        training={"shard_count": 1, "epoch_count": 2, "round_count": 2},
        workers={"lifetime_seconds": lifetime_seconds},
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a task cannot span two lifetimes")
def test_accepted_lifetime_suffices_for_a_shuffled_task_at_half_the_predicted_speed():
    task_seconds = float(re.search(r"task takes about (\S+)", plan_shuffled_logs(1).refusals[0])[1])
    plan = next(plan for plan in map(plan_shuffled_logs, range(10, 900, 5)) if not plan.refusals)
    history = simulate(
        Scenario(
            shard_count=1,
            round_count=plan.round_count,
            lifetime_seconds=plan.lifetime_seconds,
            workload=Workload(input_bytes=100 * 128, train_seconds=2 * task_seconds),
            max_resume_count=0,
        )
    ).history
    assert history.final_state == "succeeded", history.final_reason
