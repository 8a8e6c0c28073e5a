"""A write that stays blocked ends in a stall on time, whoever repeats its task."""

import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes

TIMEOUT_SECONDS = 120
SCENARIO = Scenario(
    shard_count=2,
    round_count=3,
    limits=LimitsConfig(stall_timeout_seconds=TIMEOUT_SECONDS, max_attempt_count=100),
    fault_end_seconds=math.inf,
    is_client_attached=False,
    max_resume_count=0,
    timeout_seconds=600,
)


def block_writes(key, kind="internal_error", **fields):
    return Fault(kind, key, WRITES, max_count=math.inf, **fields)


def simulate_stall(*faults, **changes):
    world = simulate(replace(SCENARIO, faults=faults, **changes))
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])
    return world


@pytest.mark.parametrize("kind", ["internal_error", "drop"])
@pytest.mark.parametrize(
    "key",
    [
        *(f"0002/0/{step}-0001" for step in ("contribution", "partial-sum", "slice")),
        "0002/0/bundle-*",
        "manifests/0002.json",
        "evaluation-0001",
        "result.json",
    ],
)
def test_short_lived_workers_record_the_stall(key, kind):
    changes = {"shard_count": 4, "max_one_level_shard_count": 1, "lifetime_seconds": 40}
    world = simulate_stall(block_writes(key, kind), **changes)
    (record,) = (write for write in list_writes(world, "control/0001") if write.body)
    assert b'"stalled"' in record.body
    assert record.time < world.limits.progress_time + TIMEOUT_SECONDS + 30


def test_a_queued_worker_that_replaces_an_earlier_takeover_is_a_retry():
    simulate_stall(block_writes("result.json"), concurrency_quota=1)


@pytest.mark.parametrize("quota", [2, 1000], ids=["reclaimed", "replaced"])
def test_a_worker_that_returns_in_the_round_of_its_takeover_repeats_a_task(quota):
    cut_off = Fault("cut_off", "0002/0/contribution-0001", seconds=30)
    simulate_stall(block_writes("0002/0/slice-0001"), cut_off, concurrency_quota=quota)


def test_a_worker_that_wakes_ahead_of_its_manifest_repeats_a_task():
    pause = Fault("pause", "manifests/0003.json", seconds=30)
    for seed in range(3):
        simulate_stall(block_writes("result.json"), pause, seed=seed, concurrency_quota=2)


def test_a_prefetch_is_no_progress_of_a_blocked_upload():
    workload = Workload(byte_scale=1 << 16, input_bytes=60e6, chunk_bytes=2e6)
    faults = block_writes("0001/0/contribution-*"), Fault("pause", "contribution-0000", seconds=30)
    simulate_stall(*faults, shard_count=1, workload=workload)


def test_the_successor_of_a_blocked_worker_skips_the_stored_tasks():
    world = simulate_stall(block_writes("0002/0/slice-0000"), shard_count=1)
    assert len({write.agent for write in list_writes(world, "0002/0/slice")}) > 1
    assert len({write.agent for write in list_writes(world, "0002/0/contribution")}) == 1


def test_the_work_after_a_reclaim_is_a_retry():
    pause = Fault("pause", "0001/0/contribution-0001", seconds=36)
    simulate_stall(block_writes("0003/0/contribution-0001"), pause, concurrency_quota=2)


def test_a_takeover_from_a_holder_whose_claim_was_deleted_is_a_retry():
    faults = (
        block_writes("0001/0/contribution-0001"),
        Fault("deleted_object", "0/1/claim-0.json", at_seconds=30),
        Fault("kill", "0/1/heartbeat.json", WRITES, active_seconds=(30, 40)),
    )
    simulate_stall(*faults, workload=Workload(train_seconds=3))


def test_a_successor_whose_predecessor_left_no_claim_and_no_heartbeat_is_a_retry():
    faults = (
        block_writes("0001/0/contribution-0000"),
        block_writes("heartbeat.json", active_seconds=(0, 40)),
        Fault("deleted_object", "claim-0.json", at_seconds=5),
    )
    for seed in range(6):
        simulate_stall(*faults, seed=seed, shard_count=1, lifetime_seconds=40, concurrency_quota=1)


def test_a_second_takeover_of_a_task_does_not_postpone_the_stall():
    faults = (
        block_writes("0001/0/contribution-0001", "kill"),
        Fault("drop", "1", ("invoke",), skip_count=1, max_count=math.inf),
    )
    workload = Workload(input_bytes=100 * 128, train_seconds=80)
    limits = LimitsConfig(stall_timeout_seconds=30)
    simulate_stall(*faults, shard_count=3, workload=workload, limits=limits)


def test_a_restart_does_not_reset_the_attempts_of_a_task():
    workload = Workload(input_bytes=100 * 128, train_seconds=60)
    fault = block_writes("0001/0/contribution-0001", "kill")
    for seed in range(3):
        simulate_stall(fault, seed=seed, workload=workload)


def test_a_client_that_attaches_late_reads_the_clock_again_after_a_failure():
    faults = (
        block_writes("active/*", active_seconds=(0, 25)),
        block_writes("clock", active_seconds=(0, 40)),
        Fault("drop", methods=("invoke",), max_count=math.inf),
    )
    simulate_stall(*faults, is_client_attached=True, limits=LimitsConfig(stall_timeout_seconds=25))


def test_only_the_first_retry_of_a_task_that_outlasts_the_lifetime_postpones_the_stall():
    workload = Workload(input_bytes=100 * 128, train_seconds=150)
    world = simulate_stall(shard_count=1, workload=workload, lifetime_seconds=140)
    assert "workers.lifetime_seconds" in world.history.final_reason
    assert list_writes(world, "control/0001")[0].time < 2 * 140 + 30


def test_the_timeout_counts_from_a_first_attempt_whose_heartbeat_a_retry_has_replaced():
    workload = Workload(input_bytes=100 * 128, train_seconds=300)
    fault = Fault("throttle", "input", ("get",), max_count=math.inf, active_seconds=(100, math.inf))
    world = simulate_stall(fault, shard_count=1, workload=workload, lifetime_seconds=200)
    assert world.history.status_reads[-1].start_time > 190 + TIMEOUT_SECONDS


def test_an_attached_client_reports_a_result_that_cannot_be_accepted():
    """Its watchdog is observing the slow commit, and so tries to accept the result only later."""
    faults = block_writes("control/0001.json"), block_writes("result.json", active_seconds=(0, 12))
    world = simulate_stall(*faults, is_client_attached=True)
    assert world.limits.max_running_idle_seconds < TIMEOUT_SECONDS + 22
    assert "control/0001.json: status 500" in world.history.final_reason


def test_rows_of_a_first_attempt_are_progress_although_it_stores_nothing():
    workload = Workload(input_bytes=100 * 128, train_seconds=10)
    faults = Fault("slow_cpu", methods=("start",)), block_writes("contribution-*")
    world = simulate_stall(*faults, shard_count=1, workload=workload)
    assert world.history.status_reads[-1].start_time > 100 + TIMEOUT_SECONDS


def test_the_checker_adds_no_task_time_to_the_bound(monkeypatch):
    monkeypatch.setattr("scatterfit.service.runs.follow.OBSERVER_MARGIN_SECONDS", 34)
    monkeypatch.setattr("scatterfit.fleet.watchdog.OBSERVER_MARGIN_SECONDS", 34)
    monkeypatch.setattr("scatterfit.fleet.watchdog.MAX_RESTART_COUNT", 100)
    fault = Fault("drop", methods=("invoke",), max_count=math.inf)
    changes = {"workload": Workload(train_seconds=100), "is_client_attached": True}
    world = simulate(replace(SCENARIO, faults=(fault,), **changes))
    assert "still running" in world.history.limit_violations[0]


@pytest.mark.parametrize("kill_count", [0, 1])
def test_a_short_outage_late_in_a_first_attempt_causes_no_stall(kill_count):
    faults = (Fault("kill_all", at_seconds=3),) * kill_count
    faults += (Fault("outage", at_seconds=360, seconds=30),)
    workload = Workload(input_bytes=100 * 128, train_seconds=200)
    changes = {"worker_count": 1, "round_count": 1, "is_client_attached": True}
    world = simulate(
        replace(SCENARIO, faults=faults, workload=workload, timeout_seconds=900, **changes)
    )
    assert world.history.final_state == "succeeded"


LONG_TASKS = replace(
    SCENARIO,
    workload=Workload(input_bytes=100 * 128, train_seconds=200),
    worker_count=1,
    round_count=1,
    is_client_attached=True,
    timeout_seconds=1500,
)


def test_a_short_outage_late_in_a_retry_causes_no_stall():
    faults = Fault("kill_all", at_seconds=15), Fault("outage", at_seconds=180, seconds=20)
    world = simulate(replace(LONG_TASKS, faults=faults, shard_count=1))
    assert world.history.final_state == "succeeded"


def test_each_task_of_a_round_may_be_retried_once():
    faults = Fault("kill_all", at_seconds=1.5), Fault("kill_all", at_seconds=100)
    world = simulate(replace(LONG_TASKS, faults=faults))
    assert b'"restart_count":2' in list_writes(world, "control/0002")[0].body
    assert world.history.final_state == "succeeded"


def test_the_successor_of_a_blocked_retry_does_not_postpone_the_stall():
    faults = Fault("kill_all", at_seconds=15), block_writes("contribution-*")
    world = simulate(replace(LONG_TASKS, faults=faults, shard_count=1))
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])
