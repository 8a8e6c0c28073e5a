"""The bill ends near `max_cost_usd`, and a stall is reported in time and with its cause."""

import math
import re
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import USD_PER_PUT
from scatterfit.protocol.progress import MAX_COMPUTATION_GRACE_SECONDS
from simulation.checker import check_history
from simulation.faults import WRITES, Fault
from simulation.limit_scenarios import create_cost_scenario
from simulation.scenario import HeldBucket, Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes

LONG_RUN = Scenario(model="sized", round_count=1000, workload=Workload(train_seconds=2))
COST_CASES = {
    "requests dominate": (0.003, {"shard_count": 16, "worker_count": 1, "workload": Workload()}),
    "low quota": (0.008, {"shard_count": 12, "concurrency_quota": 2}),
    "short lifetime": (0.01, {"lifetime_seconds": 10}),
    "long tasks": (0.01, {"workload": Workload(train_seconds=100)}),
    "resumed": (0.01, {"cancel_times": (10.0, 20.0, 30.0)}),
    "all killed": (0.01, {"faults": tuple(Fault("kill_all", at_seconds=t) for t in (15, 100))}),
    "outage": (0.01, {"faults": (Fault("slow_down", seconds=100, at_seconds=15),)}),
    "no writes": (0.01, {"faults": (Fault("full_disk", seconds=100, at_seconds=15),)}),
}


def create_persistent_fault(kind, key, methods=("create",), **fields):
    return Fault(kind, key, methods, max_count=math.inf, **fields)


STALL_CASES = {
    "slice 500": ([create_persistent_fault("internal_error", "0002/*/slice-0002")], "slice-0002"),
    "log 503": ([create_persistent_fault("throttle", "input", ("get",))], "input: status 503"),
    "one shard kills": (
        [create_persistent_fault("kill", "0002/*/contribution-0001")],
        "died|memory",
    ),
    "cannot start": ([create_persistent_fault("kill", "*", ("start",))], "died"),
    "events dropped": ([create_persistent_fault("drop", "*", ("invoke",))], "no worker has start"),
}


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize("case", COST_CASES)
def test_the_bill_ends_near_the_cost_limit(case, is_attached):
    max_cost_usd, changes = COST_CASES[case]
    limits = LimitsConfig(max_cost_usd=max_cost_usd)
    scenario = replace(LONG_RUN, limits=limits, is_client_attached=is_attached, **changes)
    world = simulate(replace(scenario, max_resume_count=6))
    assert "the bill reached limits.max_cost_usd" in world.history.final_reason
    assert 0.8 <= world.limits.compute_bill() / max_cost_usd <= 1.2


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault_profile", ["outages", "full_disk", "cancels"])
def test_a_small_cost_limit_holds_although_queued_invocations_are_billed(fault_profile, seed):
    scenario = create_cost_scenario("low quota", fault_profile, seed, seconds=30)
    limits = simulate(scenario).limits
    assert limits.is_stopped_for_cost()
    assert 0.8 <= limits.compute_bill() / scenario.limits.max_cost_usd <= 1.2


def test_a_fleet_that_its_cost_limit_reduces_computes_the_same_model():
    scenario = Scenario(
        shard_count=8,
        memory_mb=10240,
        limits=LimitsConfig(max_cost_usd=0.012),
    )
    world = simulate(scenario)
    indices = {r.invocation.worker_index for r in world.functions.started if r.invocation}
    assert (world.history.final_state, indices) == ("succeeded", {0, 1, 2})
    assert check_history(world.history) == []


@pytest.mark.parametrize("round_count", [3, 60])
def test_a_run_far_below_its_cost_limit_sends_only_snapshots_for_metering(round_count):
    world = simulate(Scenario(round_count=round_count))
    assert world.history.final_state == "succeeded"
    methods = [request.method for request in world.history.requests if "/usage/" in request.key]
    assert set(methods) == {"put"}
    assert len(methods) * USD_PER_PUT <= world.limits.compute_bill() / 16


@pytest.mark.parametrize("start_seconds", [1, 5])
@pytest.mark.parametrize("bucket", ["bucket-0", "bucket-1"])
def test_a_held_bucket_ends_no_worker_far_from_the_cost_limit(bucket, start_seconds):
    """Each worker has the share of the limit that 300 workers have of the default."""
    scenario = Scenario(
        shard_count=10,
        workload=Workload(train_seconds=2),
        limits=LimitsConfig(max_cost_usd=LimitsConfig().max_cost_usd * 10 / 300),
        held_bucket=HeldBucket(bucket, start_seconds, start_seconds + 30),
    )
    world = simulate(scenario)
    assert check_history(world.history) == []
    assert not [r.report.error for r in world.functions.started if r.report and r.report.error]


@pytest.mark.parametrize("fault_profile", ["outages", "held_bucket"])
def test_the_cost_limit_holds_although_workers_continue_without_the_meter(fault_profile):
    scenario = create_cost_scenario("long tasks", fault_profile, seed=0, seconds=400)
    limits = simulate(scenario).limits
    assert limits.is_stopped_for_cost()
    assert 0.8 <= limits.compute_bill() / scenario.limits.max_cost_usd <= 1.2


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize("case", STALL_CASES)
def test_a_stall_is_reported_in_time_and_with_its_cause(case, is_attached):
    faults, cause = STALL_CASES[case]
    world = simulate(
        Scenario(
            faults=tuple(faults),
            fault_end_seconds=math.inf,
            limits=LimitsConfig(stall_timeout_seconds=90, max_attempt_count=100),
            is_client_attached=is_attached,
            max_resume_count=0,
        )
    )
    assert world.history.final_state == "stalled"
    assert re.search(cause, world.history.final_reason.partition("last error:")[2])
    assert world.limits.max_running_idle_seconds < 90 + 30


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize("kind", ["internal_error", "drop"])
@pytest.mark.parametrize("lifetime_seconds", [45, 70, 100])
def test_a_successor_that_repeats_a_blocked_task_does_not_postpone_the_stall(
    lifetime_seconds, kind, is_attached
):
    scenario = Scenario(
        shard_count=2,
        lifetime_seconds=lifetime_seconds,
        limits=LimitsConfig(stall_timeout_seconds=90),
        faults=(create_persistent_fault(kind, "0003/*/slice-0001"),),
        is_client_attached=is_attached,
        max_resume_count=0,
    )
    history = simulate(scenario).history
    assert (history.final_state, history.limit_violations) == ("stalled", [])
    assert "computation" not in history.final_reason


@pytest.mark.parametrize("seed", range(12))
def test_short_lived_workers_take_over_a_claim_whose_clock_was_ahead(seed):
    skew = create_persistent_fault("clock_skew", "*", ("start",), seconds=500, probability=0.5)
    scenario = Scenario(
        seed=seed,
        shard_count=2,
        round_count=1,
        lifetime_seconds=10,
        faults=(Fault("kill", "contribution-0000"), skew),
        fault_end_seconds=3,
        max_resume_count=0,
    )
    assert simulate(scenario).history.final_state == "succeeded"


def test_an_attached_client_reports_a_store_that_refuses_all_writes():
    fault = create_persistent_fault("internal_error", "*", WRITES, skip_count=30)
    limits = LimitsConfig(stall_timeout_seconds=60)
    world = simulate(Scenario(faults=(fault,), limits=limits, max_resume_count=0))
    assert "status 500" in world.history.final_reason
    assert world.limits.max_running_idle_seconds < 60 + 30


@pytest.mark.parametrize("outage_seconds", [25, 36, 55])
def test_an_outage_while_the_client_attaches_does_not_delay_its_report(outage_seconds):
    outage = Fault("outage", "control/", ("list",), seconds=outage_seconds)
    faults = (create_persistent_fault("drop", "*", ("invoke",)), outage)
    limits = LimitsConfig(stall_timeout_seconds=20)
    history = simulate(Scenario(faults=faults, limits=limits, max_resume_count=0)).history
    assert (history.final_state, history.limit_violations) == ("stalled", [])


@pytest.mark.parametrize("methods", [WRITES, (*WRITES, "get", "head", "list")])
@pytest.mark.parametrize("outage_seconds", [15, 25])
def test_a_delayed_client_that_cannot_write_the_clock_reports_on_time(outage_seconds, methods):
    faults = (
        create_persistent_fault("drop", "*", ("invoke",)),
        Fault("outage", "control/", ("list",), seconds=outage_seconds),
        create_persistent_fault("drop", "clock", ("put",)),
        create_persistent_fault("drop", "*", methods, active_seconds=(30, math.inf)),
    )
    limits = LimitsConfig(stall_timeout_seconds=60)
    world = simulate(Scenario(faults=faults, limits=limits, max_resume_count=0))
    assert "the store was unavailable" in world.history.final_reason
    assert 60 < world.limits.max_running_idle_seconds < 60 + 30


def test_an_outage_that_begins_during_a_stall_does_not_delay_its_report():
    outage = Fault("slow_down", seconds=500, at_seconds=80)
    faults = (create_persistent_fault("drop", "*", ("invoke",)), outage)
    world = simulate(Scenario(faults=faults, max_resume_count=0))
    assert "status 503" in world.history.final_reason
    assert world.limits.max_running_idle_seconds < 120 + 30


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize("kill_times", [(), (70,)])
def test_a_task_that_advances_for_many_stall_timeouts_is_no_stall(kill_times, is_attached):
    workload = Workload(byte_scale=4096, input_bytes=4e8, chunk_bytes=4e6, train_seconds=100)
    skew = create_persistent_fault("clock_skew", "*", ("start",), seconds=500)
    world = simulate(
        Scenario(
            model="sized",
            shard_count=2,
            round_count=1,
            workload=workload,
            faults=(skew, *(Fault("kill", at_seconds=time) for time in kill_times)),
            limits=LimitsConfig(stall_timeout_seconds=15),
            is_client_attached=is_attached,
            max_resume_count=0,
        )
    )
    assert world.history.final_state == "succeeded", world.history.final_reason


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize(("import_seconds", "state"), [(28, "succeeded"), (55, "stalled")])
def test_a_silent_computation_postpones_a_stall_within_the_bound(
    import_seconds, state, is_attached
):
    scenario = Scenario(
        workload=Workload(import_seconds=import_seconds),
        limits=LimitsConfig(stall_timeout_seconds=15),
        is_client_attached=is_attached,
        max_resume_count=0,
    )
    history = simulate(scenario).history
    assert (history.final_state, history.limit_violations) == (state, [])
    assert state == "succeeded" or "such as loading the kernels" in history.final_reason


def test_downloads_while_the_kernels_load_do_not_postpone_the_stall():
    scenario = Scenario(
        workload=Workload(
            import_seconds=100, input_bytes=800e6, chunk_bytes=400e6, byte_scale=1 << 16
        ),
        limits=LimitsConfig(stall_timeout_seconds=15),
        max_resume_count=0,
    )
    world = simulate(scenario)
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])
    assert list_writes(world, "control/0001")[0].time < 15 + MAX_COMPUTATION_GRACE_SECONDS + 3


def test_worker_that_wakes_from_a_pause_does_not_postpone_the_stall():
    faults = (
        Fault("pause", "contribution-0000", ("create",), seconds=30),
        Fault("drop", "contribution-0000", ("create",), max_count=math.inf),
        Fault("kill", "heartbeat.json", ("put",), timing="after"),
        Fault("kill", methods=("start",), max_count=math.inf, skip_count=1),
    )
    scenario = Scenario(
        shard_count=1,
        limits=LimitsConfig(stall_timeout_seconds=20),
        faults=faults,
        is_client_attached=False,
        max_resume_count=0,
    )
    heartbeat_count = 0
    for seed in range(12):
        history = simulate(replace(scenario, seed=seed)).history
        assert (history.final_state, history.limit_violations) == ("stalled", []), seed
        # It writes a heartbeat, or exits if the watchdog has replaced it in the meantime.
        keys = [
            r.key for r in history.requests if r.agent == "worker0-0" and r.body and r.time > 30
        ]
        assert any(re.search("heartbeat|reports/", key) for key in keys), seed
        heartbeat_count += any(key.endswith("heartbeat.json") for key in keys)
    assert heartbeat_count >= 6


@pytest.mark.parametrize("seed", range(6))
def test_heartbeat_that_arrives_late_does_not_postpone_the_stall(seed):
    """The seed decides when the watchdog runs, whose first restart postpones a stall too."""
    faults = (
        Fault("late_write", "heartbeat.json", ("put",), seconds=30, max_count=math.inf),
        Fault("kill", methods=("start",), max_count=math.inf, skip_count=1),
        Fault("kill_all", at_seconds=4.5),
    )
    scenario = Scenario(
        seed=seed,
        shard_count=1,
        workload=Workload(train_seconds=4),
        limits=LimitsConfig(stall_timeout_seconds=20),
        faults=faults,
        is_client_attached=False,
        max_resume_count=0,
    )
    history = simulate(scenario).history
    assert any(
        r.key.endswith("heartbeat.json") and r.body and r.time > 30 for r in history.requests
    )
    assert (history.final_state, history.limit_violations) == ("stalled", [])
