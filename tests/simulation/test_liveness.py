"""Runs that advance are left alone, and runs that cannot advance stop billing."""

import asyncio
import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.protocol.run import open_run
from scatterfit.service.runs.reader import VersionReader, wait_for_version
from simulation.faults import Fault
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.world import RUN_ID, World, simulate
from tests.simulation.test_scripted_faults import (
    ONE_LEVEL,
    TWO_LEVELS,
    list_writes,
    simulate_and_check,
)

WITHOUT_RESUME = replace(ONE_LEVEL, is_client_attached=True, max_resume_count=0)


def list_workers(world):
    return [runtime for runtime in world.functions.started if runtime.invocation]


@pytest.mark.parametrize("shard_count", [1, 3])
def test_a_task_that_is_longer_than_the_lifetime_stalls_the_run(shard_count):
    scenario = replace(
        WITHOUT_RESUME,
        shard_count=shard_count,
        lifetime_seconds=20,
        workload=Workload(train_seconds=40),
        limits=LimitsConfig(max_attempt_count=3),
        timeout_seconds=600,
    )
    world = simulate(scenario)
    assert world.history.final_state == "stalled"
    assert b"lifetime_seconds = 20" in list_writes(world, "control/0001")[0].body
    assert max(runtime.end_time for runtime in list_workers(world)) < 5 * 20


def test_a_stall_timeout_names_the_lifetime_that_a_task_exceeds():
    scenario = replace(
        WITHOUT_RESUME,
        shard_count=1,
        lifetime_seconds=20,
        workload=Workload(train_seconds=40),
        limits=LimitsConfig(stall_timeout_seconds=60, max_attempt_count=100),
        timeout_seconds=600,
    )
    record = list_writes(simulate(scenario), "control/0001")[0].body
    assert b"did not finish within workers.lifetime_seconds = 20" in record
    assert b"workers.memory_mb" not in record


@pytest.mark.parametrize("shard_count", [1, 2])
def test_a_merge_that_is_longer_than_the_lifetime_stalls_the_run(shard_count):
    """At each handover, the worker is still downloading the inputs of its slice."""
    scenario = replace(
        WITHOUT_RESUME,
        model="sized",
        shard_count=shard_count,
        lifetime_seconds=20,
        workload=Workload(byte_scale=16384, contribution_bytes=1.25e9, slice_bytes=5e8),
        timeout_seconds=900,
    )
    world = simulate(scenario)
    assert world.history.final_state == "stalled"
    assert max(runtime.end_time for runtime in list_workers(world)) < 15 * 20


def test_a_round_that_spans_many_lifetimes_does_not_stall():
    scenario = replace(
        WITHOUT_RESUME,
        shard_count=24,
        worker_count=2,
        round_count=1,
        lifetime_seconds=20,
        workload=Workload(train_seconds=6),
        limits=LimitsConfig(max_attempt_count=3),
    )
    assert len(list_workers(simulate_and_check(scenario))) > 2 * 3


def test_the_watchdog_does_not_restart_a_long_merge_phase():
    sizes = {"contribution_bytes": 80e6, "partial_sum_bytes": 80e6, "slice_bytes": 1e6}
    scenario = Scenario(
        model="sized",
        workload=Workload(byte_scale=16384, **sizes),
        shard_count=60,
        worker_count=1,
        round_count=1,
        limits=LimitsConfig(stall_timeout_seconds=40),
    )
    world = simulate(scenario)
    assert world.history.final_state == "succeeded"
    assert len(list_workers(world)) == 1


@pytest.mark.parametrize("seed", range(3))
def test_the_watchdog_does_not_restart_a_fleet_that_is_queued_behind_it(seed):
    scenario = replace(ONE_LEVEL, seed=seed, concurrency_quota=1, lifetime_seconds=10)
    world = simulate_and_check(scenario, workload=Workload(train_seconds=3), round_count=8)
    assert any(runtime.invocation is None for runtime in world.functions.started)
    assert b"succeeded" in list_writes(world, "control/0001")[0].body


def test_the_queue_behind_a_quota_does_not_grow_with_each_lifetime():
    scenario = replace(ONE_LEVEL, shard_count=9, concurrency_quota=1, lifetime_seconds=10)
    world = simulate_and_check(scenario, workload=Workload(train_seconds=3), round_count=5)
    end_time = world.commit_snapshots[-1].time
    assert sum(runtime.start_time > end_time for runtime in list_workers(world)) < 3 * 9


def test_a_new_fleet_does_not_repeat_stored_tasks():
    fault = Fault("kill", "manifests/0002.json")
    world = simulate_and_check(WITHOUT_RESUME, fault, worker_count=1)
    writes = list_writes(world, "/0002/0/")
    assert list_writes(world, "control/0001")
    assert len({write.agent for write in writes}) == 1


def test_restarts_after_new_outputs_do_not_stall_the_run():
    faults = [
        Fault("kill", f"0002/*/contribution-{index:04}", timing="after") for index in range(6)
    ]
    world = simulate_and_check(WITHOUT_RESUME, *faults, shard_count=6, worker_count=1)
    assert list_writes(world, "control/0005")


def test_restarts_without_new_outputs_stall_the_run():
    fault = Fault("kill", "0002/*/slice-*", max_count=math.inf)
    world = simulate(replace(WITHOUT_RESUME, worker_count=1, faults=(fault,)))
    assert world.history.final_state == "stalled"
    assert len(list_workers(world)) == 4


def test_the_cost_limit_stops_a_run_that_commits_during_the_diagnosis():
    slow_listings = Fault("late_write", "usage/", ("list",), seconds=3, max_count=math.inf)
    limits = LimitsConfig(max_cost_usd=0.001)
    scenario = replace(WITHOUT_RESUME, round_count=60, limits=limits, faults=(slow_listings,))
    world = simulate(scenario)
    assert world.faults.counts["late_write"]
    assert world.history.final_state == "stalled"
    assert b"max_cost_usd" in list_writes(world, "control/0001")[0].body


def test_a_prune_between_the_commit_and_the_update_phase_does_not_stall_the_run():
    fault = Fault("pause", "0001/0/bundle-0000", ("get",), seconds=8)
    changes = {"worker_count": 2, "prune_times": (47.0,), "max_resume_count": 0}
    world = simulate_and_check(TWO_LEVELS, fault, workload=Workload(train_seconds=20), **changes)
    requests = [r for r in world.history.requests if "0001/0/bundle-0000" in r.key]
    deletion_time = next(r.time for r in requests if r.method == "delete")
    assert any(r.status == 404 and r.time > deletion_time for r in requests)
    assert len(list_workers(world)) == 2


def test_a_reader_outlasts_an_outage_that_the_run_outlasts():
    outage = Fault("store_restart", "0002/*/contribution-0001", seconds=55)
    world = World(replace(WITHOUT_RESUME, faults=(outage,)))
    agent = SimulatedRuntime(world, "reader")

    async def read_last_version():
        await asyncio.sleep(1)
        run = await open_run(agent.create_client(), agent.buckets, RUN_ID)
        return await wait_for_version(agent, VersionReader(run), 3)

    reader = agent.start(read_last_version())
    world.run_to_end()
    assert reader.result().number == 3
    assert world.commit_snapshots[-1].time > 55


@pytest.mark.parametrize("kind", ["kill", "deleted_object", "corrupt_object"])
def test_a_worker_whose_copy_of_a_bundle_is_lost_reads_the_slices(kind):
    constants = {"scatterfit.protocol.topology.READERS_PER_BUNDLE": 1}
    changes = {"shard_count": 4, "worker_count": 4, "constants": constants, "max_resume_count": 0}
    world = simulate_and_check(TWO_LEVELS, Fault(kind, "0001/0/bundle-0003"), **changes)
    assert world.faults.counts[kind]
    assert world.history.final_state == "succeeded"


@pytest.mark.parametrize("kill_seconds", [20, 30, 40])
def test_a_restarted_fleet_that_trains_ahead_of_a_refused_commit_makes_no_progress(kill_seconds):
    refusal = Fault("internal_error", "manifests/0002.json", max_count=math.inf)
    scenario = replace(
        WITHOUT_RESUME,
        faults=(refusal, Fault("kill_all", at_seconds=kill_seconds)),
        fault_end_seconds=math.inf,
        limits=LimitsConfig(stall_timeout_seconds=60),
    )
    world = simulate(scenario)
    writes = [r for r in world.history.requests if r.method == "create" and r.status == 200]
    output_time = max(write.time for write in writes if "/versions/0002/" in write.key)
    records = [write for write in writes if "/control/" in write.key]
    assert b"all workers died" in records[1].body
    assert b'"stalled"' in records[-1].body
    assert records[-1].time - output_time < 60 + 30


@pytest.mark.parametrize("shard_count", [1, 4])
@pytest.mark.parametrize("lifetime_seconds", [20, 45])
def test_successors_that_train_ahead_of_a_refused_commit_make_no_progress(
    shard_count, lifetime_seconds
):
    scenario = replace(
        WITHOUT_RESUME,
        shard_count=shard_count,
        lifetime_seconds=lifetime_seconds,
        workload=Workload(train_seconds=3),
        faults=(Fault("internal_error", "manifests/0002.json", max_count=math.inf),),
        fault_end_seconds=math.inf,
        limits=LimitsConfig(stall_timeout_seconds=60),
        timeout_seconds=400,
    )
    world = simulate(scenario)
    writes = [r for r in world.history.requests if r.method == "create" and r.status == 200]
    output_time = max(write.time for write in writes if "/versions/0002/" in write.key)
    last_record = [write for write in writes if "/control/" in write.key][-1]
    assert b'"stalled"' in last_record.body
    assert last_record.time - output_time < 60 + 30
