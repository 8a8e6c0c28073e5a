"""A keyed exchange has a fleet of its own, which starts the fleet that trains."""

import asyncio
import math
from contextlib import suppress
from dataclasses import replace

import msgspec
import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import compute_cost
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.fleet.memory_growth import grow_fleet_memory
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.failures import create_invocation_failure
from scatterfit.protocol.usage import read_usage_records
from scatterfit.service.runs.lifecycle import RunChanges, cancel_run, resume_run
from scatterfit.worker.liveness.supervisor import CORE_WORKER_COUNT
from simulation import clients
from simulation.checker.formats import decode_record
from simulation.faults import WRITES, Fault, FaultInjector
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.stages import install_stages
from tests.simulation.test_blocked_writes import block_writes, simulate_stall
from tests.simulation.test_memory_growth import OUT_OF_MEMORY
from tests.simulation.test_repair import SimulatedRun, with_each_damage
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

EXCHANGE_FLEET = (12, 1024)
TRAINING_FLEET = (3, 3008)
SCENARIO = Scenario(
    model="sum",
    shard_count=3,
    round_count=2,
    exchange_shard_count=24,
    exchange_fleet=EXCHANGE_FLEET,
    workload=Workload(train_seconds=2, import_seconds=1),
)
SMALL_SCENARIO = replace(
    SCENARIO, exchange_shard_count=2, exchange_fleet=(2, 1024), workload=Workload()
)
with_each_client = pytest.mark.parametrize("is_client_attached", [True, False])


@pytest.fixture
def run():
    with install_stages(SCENARIO):
        yield SimulatedRun(replace(SCENARIO, round_count=4))


def list_launches(world):
    """Return the worker count and the memory size of each launch."""
    writes = (write for write in list_writes(world, "/control/") if write.body)
    records = (decode_record(write.body).fields for write in writes)
    return [
        (record["launched_count"], record["fleet"]["memory_mb"])
        for record in records
        if record["launch_epoch"] == record["epoch"]
    ]


def list_workers(world, fleet_index, is_warm_up=False):
    return [
        worker
        for worker in world.functions.started
        if (invocation := worker.invocation)
        and (invocation.fleet_index, invocation.is_warm_up) == (fleet_index, is_warm_up)
    ]


def get_write_time(world, key_part):
    return min(write.time for write in list_writes(world, key_part))


@with_each_client
@pytest.mark.parametrize("has_working_sets", [True, False])
def test_each_stage_runs_on_its_own_fleet(is_client_attached, has_working_sets):
    world = simulate_and_check(
        SCENARIO, is_client_attached=is_client_attached, has_working_sets=has_working_sets
    )
    assert list_launches(world) == [EXCHANGE_FLEET, TRAINING_FLEET]
    for fleet_index, key_part in enumerate(["/answer-", "/contribution-"]):
        names = {worker.name for worker in list_workers(world, fleet_index)}
        assert {write.agent for write in list_writes(world, key_part)} == names


def test_workers_exit_after_their_last_task_and_the_next_fleet_starts_after_the_commit():
    world = simulate_and_check(SCENARIO, Fault("pause", "manifests/0000.json", seconds=1))
    commit_time = get_write_time(world, "manifests/0000")
    staying = [worker for worker in list_workers(world, 0) if worker.end_time > commit_time]
    assert len(staying) == CORE_WORKER_COUNT
    assert max(worker.end_time for worker in staying) < commit_time + 2
    assert min(worker.start_time for worker in list_workers(world, 1)) > commit_time


def test_warm_ups_remove_the_cold_start_between_the_fleets():
    def measure_gap(**changes):
        world = simulate_and_check(SCENARIO, **changes)
        return get_write_time(world, "/contribution-") - get_write_time(world, "manifests/0000")

    shared_seconds = measure_gap(exchange_fleet=None)
    assert measure_gap() < shared_seconds + 0.7 < measure_gap(warm_ups_per_worker=0) - 0.7


def test_the_next_fleet_has_a_root_that_learns_of_a_death_at_once():
    world = simulate_and_check(SCENARIO, Fault("kill", "0002/0/contribution-0002"))
    dead = next(worker for worker in list_workers(world, 1) if worker.report is None)
    assert get_write_time(world, "liveness/1/2/claim-1") < dead.end_time + 0.5


@pytest.mark.parametrize("timing", ["before", "after"])
def test_a_kill_at_every_write_around_the_change_of_fleets(timing):
    writes = list_writes(simulate_and_check(SMALL_SCENARIO))
    parts = ("/0000", "commit-0000", "control/0001", "epoch-0001", "liveness/1/")
    keys = {w.key for w in writes if "worker" in w.agent and any(part in w.key for part in parts)}
    assert len(keys) > 12
    for key in sorted(keys):
        world = simulate_and_check(SMALL_SCENARIO, Fault("kill", key, WRITES, timing=timing))
        # The watchdog would need longer.
        assert world.commit_snapshots[-1].time < 25, key
        assert list_launches(world) == [(2, 1024), TRAINING_FLEET], key


@with_each_client
@pytest.mark.parametrize("key", ["answer-0000", "manifests/0000.json", "control/0001.json"])
def test_a_restart_launches_the_fleet_of_the_open_stage(is_client_attached, key):
    fault = Fault("kill_all", key)
    world = simulate_and_check(SCENARIO, fault, is_client_attached=is_client_attached)
    is_committed = not key.startswith("answer") and list_launches(world)[1] == TRAINING_FLEET
    assert list_launches(world)[-1] == TRAINING_FLEET
    assert list_launches(world).count(EXCHANGE_FLEET) == 1 + (not is_committed)


def test_a_fleet_that_sees_its_launch_before_the_commit_stays():
    fault = Fault("delayed_visibility", "*0000*", seconds=3, max_count=math.inf)
    assert list_launches(simulate_and_check(SCENARIO, fault)) == [EXCHANGE_FLEET, TRAINING_FLEET]


@pytest.mark.parametrize("quota", [1, 2, 5, 12])
def test_a_small_quota_only_delays_both_fleets(quota):
    world = simulate_and_check(SCENARIO, concurrency_quota=quota)
    assert list_launches(world) == [EXCHANGE_FLEET, TRAINING_FLEET]


def test_workers_of_both_fleets_hand_over_to_their_own_kind():
    workload = Workload(train_seconds=2.5)
    changes = {"exchange_fleet": (6, 1769), "round_count": 6, "lifetime_seconds": 12}
    world = simulate_and_check(SCENARIO, workload=workload, **changes)
    for fleet_index, memory_mb in enumerate([1769, 3008]):
        successors = [w for w in list_workers(world, fleet_index) if w.invocation.predecessor_id]
        assert {worker.memory_mb for worker in successors} == {memory_mb}


def test_a_corrupt_answer_is_repeated_although_most_workers_have_exited():
    simulate_and_check(SCENARIO, Fault("corrupt_object", "0000/0/answer-0023"), may_stall=False)


@pytest.mark.parametrize(("key", "round_index"), [("answer-0023", 0), ("contribution-0001", 1)])
def test_each_fleet_stalls_on_time(key, round_index):
    changes = {"exchange_shard_count": 24, "exchange_fleet": EXCHANGE_FLEET}
    world = simulate_stall(block_writes(key), **changes)
    assert world.history.final_reason.startswith(f"round {round_index}: ")


@pytest.mark.parametrize("max_cost_usd", [0.0016, 0.002, 0.003, 0.004, 0.006])
def test_the_cost_limit_covers_both_fleets_and_the_warm_ups(max_cost_usd):
    limits = LimitsConfig(max_cost_usd=max_cost_usd)
    changes = {"round_count": 50, "may_stall": True, "expected_states": ("stalled",)}
    world = simulate_and_check(SCENARIO, limits=limits, **changes)
    assert world.limits.is_stopped_for_cost()


def test_the_reports_have_the_bill_of_all_invocations(run):
    run.assert_reference_result(run.follow())
    records = run.operate(lambda _, opened: read_usage_records(opened))
    reported_usd = sum(compute_cost(record.usage).functions for record in records)
    assert reported_usd == pytest.approx(run.world.take_snapshot().usage.gb_seconds / 6e4, rel=0.05)
    short_lived_bytes = sum(record.usage.short_lived_bytes for record in records)
    assert short_lived_bytes == pytest.approx(run.world.store.short_lived_bytes, rel=0.05)


def test_the_keys_are_deleted_when_their_fleet_ends(run):
    run.wait_for_key("/contribution-")
    assert not run.list_locations("rounds/0000/")


@pytest.mark.parametrize(
    ("key", "changes", "expected"),
    [
        ("/keys-", {}, [EXCHANGE_FLEET, TRAINING_FLEET]),
        ("/keys-", {"worker_count": 2}, [(2, 1024), (2, 3008)]),
        ("/keys-", {"worker_count": 100, "memory_mb": 1769}, [(24, 1769), (3, 1769)]),
        ("/contribution-", {"worker_count": 1}, [(1, 3008)]),
    ],
)
def test_the_changes_of_a_resume_bound_every_stage(run, key, changes, expected):
    run.wait_for_key(key)
    run.operate(cancel_run)
    earlier_count = len(list_launches(run.world))
    run.operate(lambda agent, opened: resume_run(agent, opened, RunChanges(**changes)))
    run.assert_reference_result(run.follow())
    assert list_launches(run.world)[earlier_count:] == expected


@with_each_damage
def test_the_fleet_of_the_exchange_repairs_an_answer(run, damage):
    run.cancel_at_version(2)
    run.damage(damage, "answer-0001")
    run.assert_reference_result(run.resume())
    assert list_launches(run.world)[-2:] == [EXCHANGE_FLEET, TRAINING_FLEET]
    assert run.list_problems() == []


@pytest.mark.parametrize("kind", ["kill", "out of memory"])
def test_a_client_relaunches_the_fleet_of_a_replay(run, kind):
    run.cancel_at_version(2)
    run.damage("delete", "answer-0001")
    run.operate(lambda agent, opened: resume_run(agent, opened, is_fleet_alive=False))
    run.wait_until(lambda: list_launches(run.world)[-1] == EXCHANGE_FLEET)
    run.wait_until(lambda: len(run.world.functions.list_running_workers()) >= EXCHANGE_FLEET[0])
    run.kill_workers()
    launch_count = len(list_launches(run.world))

    async def find_dead_launch(opened, control):
        return control.launch_epoch

    async def replace_workers(agent, opened):
        await opened.find_latest_commit()
        control = await find_latest_control(opened)
        if kind == "kill":
            watcher = DeathWatcher(agent, find_dead_launch)
            with suppress(TimeoutError):
                await asyncio.wait_for(watcher.replace_dead_workers(opened, lambda: control), 3)
        else:
            opened.spec = msgspec.structs.replace(opened.spec, larger_memory_sizes_mb=(1769,))
            failure = create_invocation_failure(OUT_OF_MEMORY, EXCHANGE_FLEET[1])
            await grow_fleet_memory(agent, opened, failure)

    run.operate(replace_workers)
    expected = EXCHANGE_FLEET if kind == "kill" else (EXCHANGE_FLEET[0], 1769)
    assert list_launches(run.world)[launch_count] == expected
    run.assert_reference_result(run.follow())


def test_the_answers_of_a_finished_run_are_repaired_without_the_training_fleet(run):
    run.follow()
    run.damage("delete", "answer-0001")
    run.assert_reference_result(run.resume())
    assert list_launches(run.world)[2:] == [EXCHANGE_FLEET]
    assert run.list_problems() == []


@with_each_client
@pytest.mark.parametrize(
    ("key", "expected"),
    [
        ("keys-*", [(12, 768), (12, 1769), (3, 1024)]),
        ("contribution-*", [(12, 768), (3, 1024), (3, 1769)]),
    ],
)
def test_only_the_fleet_that_lacks_memory_grows(monkeypatch, is_client_attached, key, expected):
    create_spec = clients.create_spec
    trigger_faults = FaultInjector.trigger_faults
    invoke_and_watch = SimulatedRuntime.invoke_and_watch

    def create_growing_spec(*arguments):
        return msgspec.structs.replace(create_spec(*arguments), larger_memory_sizes_mb=(1024, 1769))

    def kill_small_worker(self, agent, *request):
        return trigger_faults(self, agent, *request) if agent.memory_mb < 1769 else None

    async def report_memory_kill(self, invocation):
        failure = await invoke_and_watch(self, invocation)
        return failure and create_invocation_failure(OUT_OF_MEMORY, invocation.fleet.memory_mb)

    monkeypatch.setattr(clients, "create_spec", create_growing_spec)
    monkeypatch.setattr(FaultInjector, "trigger_faults", kill_small_worker)
    monkeypatch.setattr(SimulatedRuntime, "invoke_and_watch", report_memory_kill)
    world = simulate_and_check(
        SCENARIO,
        Fault("kill", key, WRITES, max_count=math.inf),
        exchange_fleet=(12, 768),
        memory_mb=1024,
        is_client_attached=is_client_attached,
        fault_end_seconds=3000,
        max_resume_count=0,
    )
    assert list(dict.fromkeys(list_launches(world))) == expected
