"""A worker that cannot reach a bucket loses its index, and a slow bucket ends no worker."""

import math
from dataclasses import replace
from itertools import product

import pytest

from scatterfit.config.job import LimitsConfig
from simulation.faults import Fault
from simulation.functions import FunctionPlatform
from simulation.scenario import HeldBucket, Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check
from tests.simulation.test_slow_workers import count_evictions

SCENARIO = Scenario(
    model="sum", workload=Workload(train_seconds=3), round_count=8, max_resume_count=0
)


@pytest.mark.parametrize("stall_timeout_seconds", [40, 120])
@pytest.mark.parametrize("shard_count", [1, 2, 5])
@pytest.mark.parametrize("bucket", ["logs-0", "bucket-1"])
def test_a_run_outlasts_a_worker_that_cannot_reach_a_bucket(
    bucket, shard_count, stall_timeout_seconds
):
    limits = LimitsConfig(stall_timeout_seconds=stall_timeout_seconds)
    for seed in range(8):
        fault = Fault("partition", bucket=bucket, at_seconds=5 + seed / 2)
        world = simulate_and_check(
            SCENARIO, fault, seed=seed, shard_count=shard_count, limits=limits
        )
        assert world.history.final_state == "succeeded"


@pytest.mark.parametrize(
    ("bucket", "shard_count"), [("logs-0", 1), *product(["bucket-0", "bucket-1"], [1, 12])]
)
def test_a_bucket_that_is_held_for_30_seconds_ends_no_worker(bucket, shard_count):
    for start_seconds in (1, 4, 5, 6):
        held_bucket = HeldBucket(bucket, start_seconds, start_seconds + 30)
        scenario = replace(SCENARIO, shard_count=shard_count, held_bucket=held_bucket)
        world = simulate_and_check(scenario)
        launched = [r for r in world.functions.started if r.invocation][:shard_count]
        assert {worker.report.exit_reason for worker in launched} == {"the run is complete"}
        assert count_evictions(world) == 0


@pytest.mark.parametrize("lifetime_seconds", [45, 900])
@pytest.mark.parametrize("stall_timeout_seconds", [45, 120])
def test_an_eviction_does_not_delay_the_stall_of_an_unwritable_output(
    lifetime_seconds, stall_timeout_seconds
):
    scenario = replace(
        SCENARIO,
        shard_count=2,
        workload=Workload(),
        lifetime_seconds=lifetime_seconds,
        faults=(Fault("internal_error", "0003/*/slice-0001", max_count=math.inf),),
        fault_end_seconds=math.inf,
        limits=LimitsConfig(stall_timeout_seconds=stall_timeout_seconds),
    )
    requests = simulate(scenario).history.requests
    writes = [r for r in requests if r.method == "create" and r.status == 200]
    output_time = max(write.time for write in writes if "/versions/0003/" in write.key)
    last_record = [write for write in writes if "/control/" in write.key][-1]
    assert b'"stalled"' in last_record.body
    assert last_record.time - output_time < stall_timeout_seconds + 30


def test_a_worker_exits_although_its_final_sweep_cannot_reach_a_bucket():
    fault = Fault("partition", "result.json", bucket="bucket-1")
    world = simulate_and_check(Scenario(is_client_attached=False), fault)
    result = list_writes(world, "result.json")[0]
    (worker,) = (r for r in world.functions.started if r.name == result.agent)
    assert worker.report.exit_reason == "the run is complete"
    assert worker.end_time < result.time + 40


@pytest.mark.parametrize("seed", range(3))
def test_a_partitioned_worker_is_evicted_although_an_earlier_claim_is_deleted(seed):
    """The pause leads to a takeover and a reclaim, which the gap hides from a new worker."""
    faults = (
        Fault("pause", "0001/0/contribution-0000", seconds=8),
        Fault("kill", "liveness/0/0/claim-1.json", timing="after"),
        Fault("drop", "1", ("invoke",), skip_count=1),
        Fault("deleted_object", "liveness/0/0/claim-1.json", at_seconds=15),
        Fault("partition", "liveness/0/0/claim-2.json", bucket="logs-0"),
    )
    world = simulate_and_check(SCENARIO, *faults, seed=seed, shard_count=2, workload=Workload())
    assert count_evictions(world) > 0


def test_a_partitioned_worker_makes_room_for_the_peers_that_are_queued_behind_it():
    fault = Fault("partition", methods=("start",), bucket="logs-0")
    world = simulate_and_check(SCENARIO, fault, concurrency_quota=1, round_count=2)
    assert world.functions.started[0].end_time < SCENARIO.limits.stall_timeout_seconds / 2


@pytest.mark.parametrize("quota", [1, 2])
def test_a_run_outlasts_a_worker_that_cannot_reach_the_records(quota):
    fault = Fault("partition", bucket="bucket-0", at_seconds=6, seconds=120)
    world = simulate_and_check(SCENARIO, fault, shard_count=2, concurrency_quota=quota)
    (worker,) = (runtime for runtime in world.functions.started if runtime.unreachable_bucket)
    assert worker.end_time < 6 + SCENARIO.limits.stall_timeout_seconds + 15


@pytest.mark.parametrize("bucket", ["bucket-0", "bucket-1"])
@pytest.mark.parametrize("shard_count", [1, 3])
def test_a_partitioned_worker_frees_the_only_slot_of_the_quota(bucket, shard_count):
    for seed in range(5):
        fault = Fault("partition", bucket=bucket, at_seconds=2 + 1.5 * seed)
        changes = {"shard_count": shard_count, "round_count": 3, "concurrency_quota": 1}
        simulate_and_check(SCENARIO, fault, seed=seed, **changes)


@pytest.mark.parametrize("reuse_count", [1, 3])
def test_a_successor_leaves_the_partitioned_environment_of_its_predecessor(
    reuse_count, monkeypatch
):
    run_handler = FunctionPlatform._run_handler
    reusing_workers = []

    def run_in_reused_environment(platform, runtime):
        is_successor = runtime.invocation and runtime.invocation.store_timeout_seconds
        if is_successor and len(reusing_workers) < reuse_count:
            runtime.unreachable_bucket = "bucket-0"
            runtime.environment_id = runtime.invocation.blocked_environment_id
            reusing_workers.append(runtime)
        return run_handler(platform, runtime)

    monkeypatch.setattr(FunctionPlatform, "_run_handler", run_in_reused_environment)
    fault = Fault("partition", bucket="bucket-0", at_seconds=6)
    simulate_and_check(SCENARIO, fault, shard_count=1, round_count=3, concurrency_quota=1)
    assert len(reusing_workers) == reuse_count


@pytest.mark.parametrize(("quota", "expected_count"), [(1, 2), (1000, 1)])
def test_a_long_outage_replaces_a_worker_only_at_the_quota(quota, expected_count):
    fault = Fault("outage", at_seconds=6, seconds=110)
    changes = {"shard_count": 1, "concurrency_quota": quota, "is_client_attached": False}
    world = simulate_and_check(SCENARIO, fault, **changes)
    assert len({write.agent for write in list_writes(world, "claim-")}) == expected_count
    assert not list_writes(world, "liveness/1/")


def test_logs_that_are_held_after_some_workers_have_read_them_evict_nobody():
    for start_seconds in (1.1, 1.2, 1.3, 1.4, 1.5, 1.6):
        held_bucket = HeldBucket("logs-0", start_seconds, start_seconds + 30)
        world = simulate_and_check(SCENARIO, shard_count=12, round_count=2, held_bucket=held_bucket)
        assert count_evictions(world) == 0


def test_a_held_bucket_of_outputs_causes_no_takeover():
    changes = {"shard_count": 12, "bucket_count": 8, "max_one_level_shard_count": 1}
    scenario = replace(SCENARIO, round_count=5, workload=Workload(train_seconds=1), **changes)
    for seed in range(40):
        held_bucket = HeldBucket("bucket-5", 3 + seed / 4, 33 + seed / 4)
        world = simulate(replace(scenario, seed=seed, held_bucket=held_bucket))
        assert not list_writes(world, "claim-1")


@pytest.mark.parametrize("delay_seconds", [0.5, 1.5, 3])
def test_a_store_that_is_always_slow_prevents_no_takeover(delay_seconds):
    faults = (
        Fault("kill", "0002/0/slice-0001"),
        Fault("late_write", methods=("head",), seconds=delay_seconds, max_count=math.inf),
    )
    world = simulate_and_check(SCENARIO, *faults, round_count=2, is_client_attached=False)
    assert list_writes(world, "liveness/0/1/claim-1")
    assert not list_writes(world, "liveness/1/")
