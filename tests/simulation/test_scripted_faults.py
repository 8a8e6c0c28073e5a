"""Faults at chosen steps."""

import math
from dataclasses import replace
from unittest.mock import Mock

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.protocol import outputs, versions
from simulation.checker import check_history
from simulation.faults import STORE_METHODS, WRITES, Fault
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.world import simulate

ONE_LEVEL = Scenario(shard_count=3, round_count=3, is_client_attached=False)
TWO_LEVELS = replace(ONE_LEVEL, shard_count=4, max_one_level_shard_count=1)


def simulate_and_check(scenario, *faults, **changes):
    world = simulate(replace(scenario, faults=faults, **changes))
    assert check_history(world.history) == [], faults
    assert all(world.faults.counts[fault.kind] for fault in faults), faults
    return world


def list_writes(world, key_part=""):
    requests = world.history.requests
    return [request for request in requests if request.method in WRITES and key_part in request.key]


@pytest.mark.parametrize("timing", ["before", "after"])
@pytest.mark.parametrize("scenario", [ONE_LEVEL, TWO_LEVELS], ids=["one level", "two levels"])
def test_a_kill_at_every_write_of_a_run(scenario, timing):
    scenario = replace(scenario, round_count=2)
    writes = list_writes(simulate_and_check(scenario), "runs/")
    keys = {w.key for w in writes if w.agent.startswith("worker") and "/reports/" not in w.key}
    assert len(keys) > 7 * scenario.shard_count
    for key in sorted(keys):
        simulate_and_check(scenario, Fault("kill", key, WRITES, timing=timing))


def test_a_killed_worker_sends_nothing_more_and_its_write_lands():
    world = simulate_and_check(
        TWO_LEVELS, Fault("kill", "0002/*/contribution-0003", timing="after")
    )
    write = list_writes(world, "0002/0/contribution-0003")[0]
    assert write.status == 200
    assert not [w for w in list_writes(world) if w.agent == write.agent and w.time > write.time]


@pytest.mark.parametrize("kind", ["pause", "late_write"])
@pytest.mark.parametrize("key", ["0001/0/contribution-0003", "0001/0/slice-0003", "0001.json"])
def test_a_write_after_later_commits_and_garbage_collection(kind, key):
    fault = Fault(kind, f"manifests/{key}" if key.endswith(".json") else key, seconds=60)
    world = simulate_and_check(TWO_LEVELS, fault, reader_count=1, prune_times=(12.0,))
    late_writes = [write for write in list_writes(world, key) if write.time > 60]
    assert late_writes
    assert world.commit_snapshots[-1].time < 60


@pytest.mark.parametrize(("prune_times", "status"), [((), 412), ((12.0,), 200)])
def test_an_upload_outlives_the_merge_that_overwrites_its_buffers(prune_times, status):
    """The hedge stores the slice. The first attempt can only reopen a pruned key."""
    fault = Fault("late_write", "0001/0/slice-0002", WRITES, seconds=60)
    world = simulate_and_check(ONE_LEVEL, fault, reader_count=1, prune_times=prune_times)
    hedge, late_write = list_writes(world, "0001/0/slice-0002")
    assert (hedge.agent, hedge.status, late_write.status) == (late_write.agent, 200, status)
    assert late_write.body == (hedge.body if status == 200 else None)


def test_a_late_upload_restores_a_deleted_slice_with_its_committed_bytes():
    key = "0001/0/slice-0002"
    faults = Fault("late_write", key, seconds=60), Fault("deleted_object", key, at_seconds=30)
    hedge, late_write = list_writes(simulate_and_check(ONE_LEVEL, *faults), key)
    assert (late_write.status, late_write.body) == (200, hedge.body)


@pytest.mark.parametrize("scenario", [ONE_LEVEL, TWO_LEVELS], ids=["one level", "two levels"])
def test_large_sections_are_read_in_ranges_under_faults(scenario, monkeypatch):
    for module in (outputs, versions):
        monkeypatch.setattr(module, "MAX_READ_SIZE", 20)
    faults = (
        Fault("kill", "0003/*/slice-0001", WRITES),
        Fault("truncated_body", "*/slice-*", ("get",), probability=0.05, max_count=math.inf),
    )
    simulate_and_check(scenario, *faults, reader_count=1)


def test_only_an_abandoned_round_runs_the_cycle_collector(monkeypatch):
    monkeypatch.setattr(SimulatedRuntime, "free_unreachable_objects", collect := Mock())
    simulate_and_check(ONE_LEVEL, shard_count=1)
    assert collect.call_count == 0
    simulate_and_check(ONE_LEVEL, Fault("corrupt_object", "0002/0/contribution-*"), worker_count=1)
    assert collect.call_count == 1


def test_all_workers_and_the_store_die_at_once():
    key = "0002/*/slice-0001"
    faults = Fault("store_restart", key, seconds=20), Fault("kill_all", key)
    world = simulate_and_check(TWO_LEVELS, *faults, model="sum")
    assert list_writes(world, "control/0001")[0].agent.startswith("watchdog")


OUTAGE = Fault("store_restart", "0002/*/contribution-0001", seconds=400)


@pytest.mark.parametrize(
    ("fault", "workload", "expected_starts"),
    [
        (Fault("kill", OUTAGE.key, max_count=math.inf), Workload(), "round 2"),
        (OUTAGE, Workload(train_seconds=2), "round 2"),
        (OUTAGE, Workload(), ("round 1", "round 2")),
    ],
    ids=["crashing shard", "outage", "outage within a poll of the commit"],
)
def test_a_persistent_failure_stalls_and_resumes_to_the_reference(fault, workload, expected_starts):
    changes = {"may_stall": True, "is_client_attached": True, "max_resume_count": 1}
    world = simulate_and_check(
        ONE_LEVEL, fault, model="sum", workload=workload, fault_end_seconds=600, **changes
    )
    assert world.history.stall_reasons[0].startswith(expected_starts)
    assert not [
        w for w in world.functions.started if w.invocation and w.start_time < 590 < w.end_time
    ]


def test_a_corrupt_object_restarts_the_round_in_the_next_generation():
    world = simulate_and_check(TWO_LEVELS, Fault("corrupt_object", "0002/0/contribution-0002"))
    assert list_writes(world, "versions/0002/1/")


def test_changed_input_stalls_the_run_until_it_is_restored():
    fault = Fault("changed_object", "manifests/0001.json", seconds=60)
    world = simulate_and_check(ONE_LEVEL, fault, round_count=8, model="sum", may_stall=True)
    assert "the file changed during the run" in world.history.stall_reasons[0]


def test_brief_404_of_the_input_only_delays_the_run():
    world = simulate_and_check(ONE_LEVEL, Fault("not_found", "input", ("get",), seconds=3))
    assert world.faults.counts["not_found"] == 1


def test_every_event_arrives_twice_and_many_responses_are_lost():
    duplicates = Fault("duplicate", methods=("invoke",), seconds=2, max_count=math.inf)
    errors = Fault(
        "internal_error", "*", STORE_METHODS, probability=0.3, max_count=math.inf, timing="after"
    )
    simulate_and_check(TWO_LEVELS, duplicates, errors)


@pytest.mark.parametrize("quota", [1, 1000])
def test_three_generations_of_fewer_workers_than_shards(quota):
    changes = {"worker_count": 2, "lifetime_seconds": 10, "concurrency_quota": quota}
    workload = Workload(train_seconds=1.0)
    world = simulate_and_check(TWO_LEVELS, workload=workload, round_count=10, **changes)
    assert len({write.agent for write in list_writes(world, "contribution-0000")}) >= 3


def test_the_watchdog_does_not_starve_the_fleet_that_it_started():
    faults = Fault("kill_all", at_seconds=6.4), Fault("store_restart", seconds=28, at_seconds=7)
    for seed in range(8):
        changes = {"seed": seed, "concurrency_quota": 1, "is_client_attached": True}
        simulate_and_check(ONE_LEVEL, *faults, **changes)


def test_a_fleet_that_is_queued_behind_stale_events_is_not_restarted():
    fault = Fault("kill_all", at_seconds=0.6)
    changes = {"shard_count": 30, "round_count": 1, "concurrency_quota": 1}
    limits = LimitsConfig(stall_timeout_seconds=40)
    times = {"cancel_times": (1.0,), "is_client_attached": True}
    world = simulate_and_check(ONE_LEVEL, fault, limits=limits, **changes, **times)
    assert not [write for write in list_writes(world, "control/") if b"died" in (write.body or b"")]


@pytest.mark.parametrize("seed", range(3))
def test_a_watchdog_between_stale_events_and_the_fleet_does_not_restart_it(seed):
    fault = Fault("pause", methods=("start",), seconds=60)
    changes = {"shard_count": 24, "round_count": 1, "concurrency_quota": 1, "max_resume_count": 1}
    times = {"cancel_times": (1.0,), "fault_end_seconds": 1, "is_client_attached": True}
    world = simulate_and_check(ONE_LEVEL, fault, seed=seed, **changes, **times)
    assert not [write for write in list_writes(world, "control/") if b"died" in (write.body or b"")]


def test_a_result_that_is_committed_after_a_cancellation_counts_after_a_resume():
    fault = Fault("late_write", "result.json", seconds=0.8, max_count=math.inf)
    scenario = replace(ONE_LEVEL, shard_count=1, is_client_attached=True)
    commit_time = simulate_and_check(scenario, fault).commit_snapshots[-1].time
    world = simulate_and_check(scenario, fault, cancel_times=(commit_time - 0.6,))
    assert list_writes(world, "control/0001")[0].time < world.commit_snapshots[-1].time
    assert b'"resumed"' in list_writes(world, "control/0002")[0].body
    assert b'"succeeded"' in list_writes(world, "control/0003")[0].body


@pytest.mark.parametrize("method", ["list", "delete"])
def test_a_request_without_a_response_does_not_keep_a_worker_billed(method):
    fault = Fault("drop", "rounds/*", (method,))
    world = simulate_and_check(ONE_LEVEL, fault)
    assert max(runtime.end_time for runtime in world.functions.started if runtime.invocation) < 40


def test_prune_deletes_no_slice_before_its_marker_is_visible():
    fault = Fault("delayed_visibility", "pruned/0001", seconds=2)
    world = simulate_and_check(ONE_LEVEL, fault, round_count=8, prune_times=(5.0,))
    deletions = (request for request in world.history.requests if request.method == "delete")
    deletion = next(request for request in deletions if "versions/0001/" in request.key)
    assert deletion.time > list_writes(world, "pruned/0001")[0].time + 2
