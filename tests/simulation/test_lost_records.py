"""Records that lose the copy that workers poll, or both copies."""

import asyncio
from contextlib import suppress
from dataclasses import replace

import pytest

from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.fleet.watchdog import restart_or_stall
from scatterfit.protocol.control import find_latest_control
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.lifecycle import cancel_run
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun


@pytest.mark.parametrize("key", ["control/0001", "backups/epoch-0001"])
def test_workers_obey_a_cancellation_with_one_copy(key):
    run = SimulatedRun(replace(ONE_LEVEL, round_count=30))
    run.wait_for_key("rounds/0002/0/contribution")
    run.wait_for_key("backups/commit-0002")
    start_time = run.world.loop.now
    run.wait_until(lambda: run.world.loop.now > start_time + 0.2)
    run.operate(cancel_run)
    run.damage("delete", key)
    run.wait_until(run.world.functions.is_idle)
    assert run.get_status().version <= 4


@pytest.mark.parametrize("is_pruned", [False, True])
def test_deleted_newest_manifest_is_reported_and_computed_again(is_pruned):
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(4)
    if is_pruned:
        run.operate(prune_run)
    run.damage("delete", "manifests/0004", "backups/commit-0004")
    with pytest.raises(CorruptObjectError, match="manifests/0004"):
        run.get_status()
    assert "manifests/0004" in run.list_problems()[0]
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


def test_corrupt_replay_record_keeps_its_version_readable():
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.damage("corrupt", "versions/0008/0/slice-0001")
    run.resume()
    run.damage("corrupt", "replays/")
    run.assert_reference_result(run.get_status())
    run.damage("corrupt", "versions/0008/1/slice-0001")
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


def test_run_without_any_control_record_is_stalled_and_resumes():
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("backups/commit-0003")
    run.kill_workers()
    run.damage("delete", "control/", "backups/epoch-")
    assert run.get_status().state == "stalled"
    run.assert_reference_result(run.resume())


def test_deleted_newest_manifest_that_no_client_has_read_does_not_lower_the_version():
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("backups/commit-0004")
    run.kill_workers()
    run.damage("delete", "manifests/0004", "backups/commit-0004")
    with suppress(CorruptObjectError):
        assert run.get_status().version == 4


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="the spec has only two copies")
def test_committed_version_is_readable_without_an_intact_spec():
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(4)
    expected_slices = run.read_slices(4)
    run.damage("delete", "run/spec.json", "backups/run")
    assert run.read_slices(4) == expected_slices


def test_restart_whose_record_has_only_its_backup_postpones_a_stall_by_its_grace_alone():
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("backups/commit-0001")
    run.kill_workers()
    run.world.functions.is_stopped = True

    async def restart_fleet(agent, opened):
        await opened.find_latest_commit()
        await restart_or_stall(agent, opened, await find_latest_control(opened), agent.invoke)

    run.operate(restart_fleet)
    run.damage("delete", "control/0001.json")
    run.wait_for(lambda _: asyncio.sleep(ONE_LEVEL.limits.stall_timeout_seconds + 30))
    assert run.get_status().is_overdue
