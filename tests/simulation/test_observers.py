"""Clients and waiting workers judge a run correctly despite outages and wrong clocks."""

import asyncio
import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.errors import FunctionError, RepairError
from simulation.faults import Fault
from simulation.inputs import InputFiles
from simulation.runtime import INVOKER_IMPORT_SECONDS, SimulatedRuntime
from simulation.scenario import Scenario, Workload
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check
from tests.simulation.test_slow_workers import SCENARIO, list_exit_reasons


def create_run_with_outage_in_replay(seconds):
    outage = Fault("outage", "rounds/0008/1/contribution-0000", seconds=seconds)
    run = SimulatedRun(replace(ONE_LEVEL, faults=(outage,)))
    run.follow()
    run.damage("corrupt", "versions/0008/0/slice-0000")
    return run


def test_resume_outlasts_an_outage_during_a_replay():
    run = create_run_with_outage_in_replay(50)
    assert run.resume().state == "succeeded"
    assert (run.world.faults.counts["outage"], run.list_problems()) == (1, [])


def test_resume_names_the_run_if_an_outage_during_its_replay_exceeds_the_timeout():
    with pytest.raises(RepairError, match=r"repair of run run: .*status 500"):
        create_run_with_outage_in_replay(200).resume()


def test_a_failed_invocation_does_not_stall_a_run_whose_workers_have_started(monkeypatch):
    async def lose_connection(self, invocation):
        await self.invoke(invocation)
        await asyncio.sleep(4)
        raise FunctionError("cannot invoke the worker: connection refused")

    monkeypatch.setattr(SimulatedRuntime, "invoke_and_watch", lose_connection)
    assert simulate_and_check(SCENARIO).history.final_state == "succeeded"


def test_a_worker_with_a_slow_clock_keeps_its_index_during_a_long_task(monkeypatch):
    list_chunks = InputFiles.list_chunks

    def list_skewed_chunks(self, round_index, shard_index):
        return list_chunks(self, round_index, shard_index) * (10 if shard_index == 1 else 1)

    monkeypatch.setattr(InputFiles, "list_chunks", list_skewed_chunks)
    skew = Fault("clock_skew", "1", ("start",), seconds=-90, max_count=math.inf)
    assert not list_writes(simulate_and_check(SCENARIO, skew, round_count=2), "claim-1")


def test_a_starved_worker_with_short_tasks_replaces_itself():
    faults = [Fault("slow_cpu", at_seconds=seconds) for seconds in (3, 3.1)]
    workload = Workload(train_seconds=0.01)
    world = simulate_and_check(SCENARIO, *faults, workload=workload, shard_count=1, round_count=20)
    assert list_exit_reasons(world).count("starved of CPU time") == 1
    assert world.functions.started[0].end_time < 3 + 20 + 100 * INVOKER_IMPORT_SECONDS


def test_a_worker_whose_imports_wait_for_the_image_is_not_starved(monkeypatch):
    load_model = SimulatedRuntime.load_model

    async def load_after_image_read(self, *arguments):
        await asyncio.sleep(20)
        return await load_model(self, *arguments)

    monkeypatch.setattr(SimulatedRuntime, "load_model", load_after_image_read)
    assert "starved of CPU time" not in list_exit_reasons(simulate_and_check(SCENARIO))


@pytest.mark.parametrize(("pause_count", "expected_count"), [(1, 0), (300, 1)])
def test_a_worker_that_keeps_waking_up_late_replaces_itself(pause_count, expected_count):
    period = 90 / pause_count
    faults = [
        Fault("pause", seconds=period - 0.002, at_seconds=15 + index * period)
        for index in range(pause_count)
    ]
    faults.append(Fault("late_write", seconds=1, max_count=math.inf))
    times = dict.fromkeys(("train_seconds", "merge_seconds", "apply_seconds"), 0.001)
    workload = Workload(**times)
    world = simulate_and_check(SCENARIO, *faults, workload=workload, shard_count=1, round_count=30)
    assert list_exit_reasons(world).count("starved of CPU time") == expected_count


def test_a_run_that_the_watchdog_will_restart_is_overdue_and_not_stalled():
    limits = LimitsConfig(stall_timeout_seconds=10)
    faults = (Fault("kill_all", at_seconds=2), Fault("outage", seconds=60, at_seconds=2))
    run = SimulatedRun(Scenario(limits=limits, faults=faults))
    loop = run.world.loop
    loop.run_until(lambda: False, 63)
    status = run.get_status()
    assert (status.state, status.is_overdue, status.exit_status) == ("running", True, 0)
    assert "no progress for limits.stall_timeout_seconds = 10" in status.reason
    loop.run_until(lambda: False, 300)
    status = run.get_status()
    assert (status.state, status.is_overdue, status.reason) == ("succeeded", None, None)


def test_the_watchdog_records_the_stall_of_an_overdue_run_within_two_checks():
    fault = Fault("kill", methods=("start",), max_count=math.inf)
    run = SimulatedRun(Scenario(limits=LimitsConfig(stall_timeout_seconds=10), faults=(fault,)))
    run.world.loop.run_until(lambda: False, 2 * 60 + 30)
    assert run.get_status().state == "stalled"


def test_a_starved_worker_whose_requests_are_slow_replaces_itself():
    faults = [Fault("slow_cpu", at_seconds=seconds) for seconds in (3, 3.1)]
    faults.append(Fault("late_write", methods=("get",), seconds=2, max_count=math.inf))
    workload = Workload(import_seconds=0.01, train_seconds=0.01)
    world = simulate_and_check(SCENARIO, *faults, workload=workload, shard_count=1, round_count=4)
    assert "starved of CPU time" in list_exit_reasons(world)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Lambda does not report which invocations are alive"
)
def test_a_client_replaces_a_dead_fleet_of_another_client_within_15_seconds():
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("backups/commit-0001")
    run.kill_workers()
    kill_time = run.world.loop.now
    start_count = len(run.world.functions.started)
    run.follow()
    workers = [worker for worker in run.world.functions.started[start_count:] if worker.invocation]
    assert workers[0].handler_start_time - kill_time < 15
