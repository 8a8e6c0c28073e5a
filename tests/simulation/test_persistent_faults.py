"""A lasting fault stalls a run in time, and a brief one does not."""

import asyncio
import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.errors import FunctionError
from simulation.faults import Fault
from simulation.functions import FunctionPlatform
from simulation.scenario import HeldBucket
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun
from tests.simulation.test_scripted_faults import simulate_and_check


def test_attached_run_survives_a_restart_of_the_function_service(monkeypatch):
    invoke = FunctionPlatform.invoke

    async def invoke_unless_down(self, caller, invocation):
        if 5 <= caller.loop.now < 10:
            raise FunctionError("connection refused")
        await invoke(self, caller, invocation)

    monkeypatch.setattr(FunctionPlatform, "invoke", invoke_unless_down)
    world = simulate_and_check(ONE_LEVEL, Fault("kill_all", at_seconds=5), max_resume_count=0)
    assert world.history.final_state == "succeeded"


@pytest.mark.parametrize("timeout_seconds", [30, 120])
def test_outage_of_the_second_bucket_stalls_a_detached_run(timeout_seconds):
    limits = LimitsConfig(stall_timeout_seconds=timeout_seconds)
    held_bucket = HeldBucket("bucket-1", 5, 1000)
    run = SimulatedRun(replace(ONE_LEVEL, limits=limits, held_bucket=held_bucket))
    run.wait_for(lambda _: asyncio.sleep(5 + timeout_seconds + 19))
    status = run.get_status()
    assert status.state == "stalled"
    assert "s3://bucket-1/" in status.reason
    assert run.world.loop.now < 5 + timeout_seconds + 30
    run.world.loop.run_until(lambda: False, 400)
    assert b'"state":"stalled"' in run.objects[max(run.list_locations("/control/"))].data


def test_handovers_do_not_extend_the_attempts_of_a_corrupt_round():
    fault = Fault("corrupt_object", "0003/*/contribution-0001", max_count=math.inf)
    scenario = replace(ONE_LEVEL, lifetime_seconds=12, faults=(fault,))
    run = SimulatedRun(scenario)
    assert "corrupt in every generation" in run.follow().reason
    assert len(run.list_locations("/control/")) == 10
