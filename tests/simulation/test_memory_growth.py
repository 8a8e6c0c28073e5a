"""A run finishes with larger workers if the platform kills its planned ones for their memory."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from scatterfit.fleet.memory_growth import grow_fleet_memory
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.failures import create_invocation_failure
from scatterfit.service.runs.lifecycle import RunChanges, resume_run
from simulation import clients
from simulation.checker import check_history
from simulation.faults import WRITES, Fault, FaultInjector
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.planner.datasets import describe_logs, plan_logs
from tests.simulation import test_repair

PLANNED_MB = 768
LARGER_SIZES_MB = (1024, 1769, 3008)
OUT_OF_MEMORY = b'{"errorType": "Runtime.OutOfMemory"}'


@pytest.fixture
def simulate_kills(monkeypatch):
    """Return a function that kills each worker below `required_mb` when it writes `key`."""
    create_spec = clients.create_spec
    trigger_faults = FaultInjector.trigger_faults
    invoke_and_watch = SimulatedRuntime.invoke_and_watch

    def simulate_run(required_mb, key, sizes=LARGER_SIZES_MB, error=OUT_OF_MEMORY, **settings):
        def create_growing_spec(*arguments):
            return replace(create_spec(*arguments), larger_memory_sizes_mb=sizes)

        def kill_small_worker(self, agent, *request):
            return trigger_faults(self, agent, *request) if agent.memory_mb < required_mb else None

        async def report_error(self, invocation):
            failure = await invoke_and_watch(self, invocation)
            return failure and create_invocation_failure(error, invocation.fleet.memory_mb)

        monkeypatch.setattr(clients, "create_spec", create_growing_spec)
        monkeypatch.setattr(FaultInjector, "trigger_faults", kill_small_worker)
        monkeypatch.setattr(SimulatedRuntime, "invoke_and_watch", report_error)
        scenario = Scenario(
            model="sum",
            memory_mb=PLANNED_MB,
            faults=(Fault("kill", key, WRITES, max_count=math.inf),),
            fault_end_seconds=3000,
            max_resume_count=0,
            **settings,
        )
        return simulate(scenario)

    return simulate_run


def list_memory_sizes(world):
    return sorted({worker.memory_mb for worker in world.functions.started if worker.invocation})


@pytest.mark.parametrize("is_client_attached", [True, False])
@pytest.mark.parametrize("has_working_sets", [True, False])
@pytest.mark.parametrize("worker_count", [1, 4])
@pytest.mark.parametrize("key", ["0001/*/contribution-*", "0003/*/slice-0002"])
@pytest.mark.parametrize(
    ("required_mb", "expected"), [(800, [768, 1769]), (2000, [768, 1769, 3008])]
)
def test_killed_workers_are_replaced_by_larger_ones(
    simulate_kills, is_client_attached, has_working_sets, worker_count, key, required_mb, expected
):
    world = simulate_kills(
        required_mb,
        key,
        is_client_attached=is_client_attached,
        has_working_sets=has_working_sets,
        worker_count=worker_count,
    )
    assert check_history(world.history) == []
    assert world.history.final_state == "succeeded"
    assert list_memory_sizes(world) == expected


@pytest.mark.parametrize(("sizes", "expected_mb"), [((), 768), (LARGER_SIZES_MB, 3008)])
def test_run_stalls_with_its_size_if_no_larger_one_is_allowed(simulate_kills, sizes, expected_mb):
    world = simulate_kills(4000, "0002/*/contribution-*", sizes)
    assert world.history.final_state == "stalled"
    assert f"raise workers.memory_mb = {expected_mb}" in world.history.final_reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a doubtful size is not refused")
def test_accepted_declared_size_suffices_for_the_predicted_peak(simulate_kills):
    plan = plan_logs(
        describe_logs(40_000_000, 40),
        model={"parameter_count": 50_000_000},
        training={"shard_count": 8},
        workers={"memory_mb": PLANNED_MB},
    )
    if not plan.refusals:
        world = simulate_kills(plan.peak_memory_mb, "0002/*/contribution-*", sizes=())
        assert world.history.final_state == "succeeded"


def test_worker_that_reads_its_own_record_still_invokes_the_larger_fleet(
    simulate_kills, monkeypatch
):
    invoke = SimulatedRuntime.invoke

    async def invoke_slowly(self, invocation):
        is_relaunch = self.invocation and self.invocation.launch_epoch < invocation.launch_epoch
        await asyncio.sleep(12 if is_relaunch else 0)  # A heartbeat reads the record meanwhile.
        await invoke(self, invocation)

    monkeypatch.setattr(SimulatedRuntime, "invoke", invoke_slowly)
    settings = {"shard_count": 36, "round_count": 1, "workload": Workload(train_seconds=10)}
    world = simulate_kills(800, "*/9/heartbeat.json", is_client_attached=False, **settings)
    assert world.history.final_state == "succeeded"
    fleets = [worker.invocation for worker in world.functions.started if worker.invocation]
    assert {invocation.launch_epoch for invocation in fleets} == {0, 1}


def test_other_deaths_keep_the_planned_size(simulate_kills):
    world = simulate_kills(800, "0002/*/contribution-*", error=b'{"errorType": "Sandbox.Failure"}')
    assert list_memory_sizes(world) == [PLANNED_MB]


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize(
    "workload",
    [
        Workload(train_seconds=25),
        Workload(train_seconds=75, input_bytes=100 * 128),
        pytest.param(
            Workload(train_seconds=150, input_bytes=100 * 128),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the task outlasts the watchdog"
            ),
        ),
    ],
)
def test_detached_fleet_that_is_killed_late_in_its_task_gets_more_memory(
    simulate_kills, worker_count, workload
):
    """With `PLANNED_MB`, a task takes 2.3 times `train_seconds`."""
    settings = {"shard_count": worker_count, "round_count": 2, "workload": workload}
    world = simulate_kills(800, "0001/*/contribution-*", is_client_attached=False, **settings)
    assert world.history.final_state == "succeeded"
    assert list_memory_sizes(world) == [768, 1769]


@pytest.mark.parametrize(("memory_mb", "expected_mb"), [(None, 1769), (768, 768), (1024, 1024)])
def test_size_that_a_resume_sets_does_not_grow(monkeypatch, memory_mb, expected_mb):
    def create_growing_spec(*arguments):
        return replace(clients.create_spec(*arguments), larger_memory_sizes_mb=LARGER_SIZES_MB)

    async def report_kill(agent, run):
        for changes in (RunChanges(memory_mb=memory_mb), RunChanges(worker_count=1)):
            control = await resume_run(agent, run, changes, is_fleet_alive=False)
        failure = create_invocation_failure(OUT_OF_MEMORY, control.fleet.memory_mb)
        await grow_fleet_memory(agent, run, failure)
        return (await find_latest_control(run)).fleet.memory_mb

    monkeypatch.setattr(test_repair, "create_spec", create_growing_spec)
    run = test_repair.SimulatedRun(Scenario(model="sum", memory_mb=PLANNED_MB))
    assert run.operate(report_kill) == expected_mb
