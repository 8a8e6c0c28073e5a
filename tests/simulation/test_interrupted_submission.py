"""A submission that ends after a marker, but before its first control record."""

import asyncio
from dataclasses import replace

import pytest

from scatterfit.protocol.control import create_control, create_first_control
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.service.submission import start
from simulation.faults import Fault
from simulation.world import simulate
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun


@pytest.fixture
def run(monkeypatch):
    async def lose_record(opened_run, _):
        return create_first_control(opened_run, "nobody", 0.0)

    with monkeypatch.context() as patch:
        patch.setattr(start, "create_control", lose_record)
        return SimulatedRun(ONE_LEVEL)


def test_watchdog_starts_the_run_that_has_only_its_active_marker(run):
    run.damage("delete", "index/", "manifests/0000", "backups/commit-0000")
    run.world.loop.run_until(lambda: False, 300)
    run.assert_reference_result(run.get_status())
    assert any(location.key.startswith("index/") for location in run.objects)
    assert run.list_problems() == []
    assert run.world.history.errors == []


def test_resume_starts_the_run_that_only_the_index_lists(run):
    run.damage("delete", "active/")
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


def test_run_can_be_cancelled(run):
    run.operate(cancel_run)
    run.world.loop.run_until(lambda: False, 300)
    assert run.get_status().state == "cancelled"
    assert not any(location.key.startswith("active/") for location in run.objects)


@pytest.mark.parametrize("delay_seconds", range(10, 130, 10))
def test_slow_submission_and_the_watchdog_run_one_fleet(monkeypatch, delay_seconds):
    async def create_late(*arguments):
        await asyncio.sleep(delay_seconds)
        return await create_control(*arguments)

    monkeypatch.setattr(start, "create_control", create_late)
    run = SimulatedRun(ONE_LEVEL)
    run.assert_reference_result(run.follow())
    claims = [location.key for location in run.objects if "/claim-" in location.key]
    assert len({key.split("/")[3] for key in claims}) == 1
    assert run.list_problems() == []


def test_no_record_of_a_run_precedes_its_active_marker():
    fault = Fault("internal_error", "active/run/0000", ("create",), max_count=3)
    requests = simulate(replace(ONE_LEVEL, faults=(fault,))).history.requests
    keys = [
        request.key for request in requests if request.method == "create" and request.status == 200
    ]
    later_keys = keys[keys.index("active/run/0000") :]
    assert {"index/run", "runs/run/control/0000.json"} <= set(later_keys)


def test_control_record_follows_the_index_marker():
    fault = Fault("internal_error", "index/run", ("create",), max_count=3)
    requests = simulate(replace(ONE_LEVEL, faults=(fault,))).history.requests
    keys = [
        request.key for request in requests if request.method == "create" and request.status == 200
    ]
    assert keys.index("index/run") < keys.index("runs/run/control/0000.json")
