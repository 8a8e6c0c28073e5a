"""A recorded stall names the right shards, and never replaces another outcome."""

import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.errors import RunEndedError
from scatterfit.protocol.control import append_control, read_control
from scatterfit.service.runs import follow
from scatterfit.service.runs.reader import VersionReader, wait_for_version
from scatterfit.service.status import read_status
from simulation.faults import Fault
from simulation.limits import MAX_STALL_DELAY_SECONDS
from tests.simulation.test_blocked_writes import block_writes, simulate_stall
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun


async def read_states(_, run):
    states = []
    while control := await read_control(run, len(states)):
        states.append(control.state)
    return states


@pytest.mark.parametrize("state", ["cancelled", "failed", "stalled"])
def test_client_that_loses_the_epoch_of_its_stall_appends_nothing(state, monkeypatch):
    async def describe_stall_after_rival(run, control, cause):
        if control.state == "running":
            await append_control(run, control, "rival", control.time, state=state, reason="")
        return cause

    async def ignore_run(*arguments, **options):
        pass

    monkeypatch.setattr(follow, "describe_stall", describe_stall_after_rival)
    monkeypatch.setattr(follow, "check_run", ignore_run)
    monkeypatch.setattr(follow, "SEARCH_INTERVAL_SECONDS", 90.0)  # The rival stays unseen.
    pause = Fault("pause", methods=("start",), seconds=1000, max_count=math.inf)
    limits = LimitsConfig(stall_timeout_seconds=20)
    run = SimulatedRun(replace(ONE_LEVEL, faults=(pause,), limits=limits))
    assert run.operate(lambda *client: follow.follow_run(*client, lambda _: None)).state == state
    assert run.operate(read_states) == ["running", state]


@pytest.mark.parametrize("checkpoint_interval", [1, 4])
@pytest.mark.parametrize("step", ["contribution", "slice"])
def test_stall_names_only_the_shard_whose_contribution_is_missing(checkpoint_interval, step):
    fault = block_writes(f"0003/*/{step}-0001")
    world = simulate_stall(fault, round_count=6, checkpoint_interval=checkpoint_interval)
    assert "missing shards: 1;" in world.history.final_reason


@pytest.mark.parametrize(
    ("platform_start_time", "max_seconds"), [(math.inf, 30), (0.0, 400)], ids=["stopped", "overdue"]
)
def test_reader_ends_at_a_stall_that_nobody_records(platform_start_time, max_seconds, monkeypatch):
    monkeypatch.setattr("simulation.functions.WATCHDOG_INTERVAL_SECONDS", 1e9)

    async def read_last_version(agent, run):
        def read_platform_status():
            return read_status(run, agent.get_wall_time(), True, platform_start_time)

        return await wait_for_version(agent, VersionReader(run), 8, read_platform_status)

    run = SimulatedRun(replace(ONE_LEVEL, limits=LimitsConfig(stall_timeout_seconds=20)))
    run.wait_for_key("backups/commit-0002")
    run.kill_workers()
    start_time = run.world.loop.now
    with pytest.raises(RunEndedError, match=r"is stalled at version 2: .*no worker is alive"):
        run.operate(read_last_version)
    assert run.world.loop.now < start_time + max_seconds
    assert run.operate(read_states) == ["running"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the watchdog restarts it first")
def test_detached_run_whose_workers_all_die_is_stalled_on_time():
    kill = Fault("kill", methods=("start",), max_count=math.inf)
    limits = LimitsConfig(stall_timeout_seconds=10)
    run = SimulatedRun(replace(ONE_LEVEL, faults=(kill,), limits=limits))
    run.world.loop.run_until(lambda: False, limits.stall_timeout_seconds + MAX_STALL_DELAY_SECONDS)
    assert run.get_status().state == "stalled"


def test_frozen_detached_fleet_is_restarted_once():
    pause = Fault("pause", "claim-*", ("create",), seconds=900, max_count=math.inf)
    limits = LimitsConfig(stall_timeout_seconds=30)
    scenario = replace(ONE_LEVEL, shard_count=1, faults=(pause,), fault_end_seconds=math.inf)
    run = SimulatedRun(replace(scenario, limits=limits))
    run.world.loop.run_until(lambda: False, 400)
    assert run.get_status().state == "stalled"
    workers = [worker for worker in run.world.functions.started if worker.invocation]
    assert {worker.invocation.launch_epoch for worker in workers} == {0, 1}
