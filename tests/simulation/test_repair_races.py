"""Late writes, stale workers and kills that meet damage at rest. The model stays readable."""

from dataclasses import replace

import msgspec
import pytest

from scatterfit.errors import CorruptObjectError, RepairError
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.manifest import add_digest
from scatterfit.protocol.outcome import conclude_run
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.replay import Replay, ReplayRun
from scatterfit.service.maintenance import repair
from scatterfit.service.runs.lifecycle import resume_run
from scatterfit.worker.rounds.tasks import TaskOperations
from simulation.faults import Fault
from simulation.scenario import Workload
from tests.simulation.test_repair import (
    ONE_LEVEL,
    SimulatedRun,
    damage_final_version,
    with_each_damage,
)


def read_manifest(run, round_index):
    return run.operate(lambda _, opened: opened.get_commit(round_index)).manifest


def write_late_manifest(run, round_index, **changes):
    """Put another attempt's manifest into the primary key, as after its deletion."""
    manifest = add_digest(msgspec.structs.replace(read_manifest(run, round_index), **changes))
    (location,) = run.list_locations(f"manifests/{round_index:04}")
    run.world.store.write_object(location, encode_record(manifest))


@pytest.mark.parametrize("changes", [{"commit_time": 1.0}, {"contribution_hash": 1}])
def test_new_fleet_builds_on_the_backup_and_not_on_a_late_manifest(changes):
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("backups/commit-0007")
    run.kill_workers()
    write_late_manifest(run, 7, **changes)
    run.assert_reference_result(run.follow())
    assert run.list_problems() == []


def test_worker_that_has_derived_another_manifest_stores_nothing_on_it(monkeypatch):
    create_manifest = TaskOperations.create_manifest

    def create_other_manifest(self, skipped_row_count, **fields):
        manifest = create_manifest(self, skipped_row_count, **fields)
        if (manifest.round_index, self._worker.invocation.worker_index) != (3, 1):
            return manifest
        return msgspec.structs.replace(manifest, contribution_hash=1)

    monkeypatch.setattr(TaskOperations, "create_manifest", create_other_manifest)
    fault = Fault("pause", "manifests/0003.json", ("create",), seconds=1.2)
    workload = Workload(train_seconds=0.1)  # Round 4's contribution is ready before the commit.
    run = SimulatedRun(replace(ONE_LEVEL, round_count=4, workload=workload, faults=(fault,)))
    run.assert_reference_result(run.follow())
    workers = [worker for worker in run.world.functions.started if worker.report]
    agents = {w.launcher_id for w in workers if "other contributions" in w.report.exit_reason}
    writes = [r for r in run.world.history.requests if r.agent in agents and r.method == "create"]
    assert any("rounds/0003/" in write.key for write in writes)
    assert not any("rounds/0004/" in write.key for write in writes)
    assert read_manifest(run, 4).generation == 0


def test_late_manifest_continues_the_chain_although_no_copy_was_left():
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    write_late_manifest(run, 7, commit_time=1.0)
    run.damage("delete", "backups/commit-0007")
    run.assert_reference_result(run.get_status())
    assert run.list_problems() == []


def test_superseded_replay_changes_no_manifest():
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(4)
    manifest = read_manifest(run, 4)
    run.damage("corrupt", "manifests/0004", "backups/commit-0004")
    run.resume()
    repaired = read_manifest(run, 4)
    replay = Replay(first_round_index=4, last_round_index=4, generation=9)
    late_manifest = msgspec.structs.replace(manifest, generation=9)
    run.operate(lambda _, opened: ReplayRun(opened, replay).commit(late_manifest))
    assert read_manifest(run, 4) == repaired
    run.assert_reference_result(run.get_status())


@with_each_damage
@pytest.mark.parametrize("timing", ["before", "after"])
@pytest.mark.parametrize("key", ["backups/commit-0007*", "replays/0007/*"])
def test_kill_while_a_lost_manifest_is_recreated(damage, key, timing):
    fault = Fault("kill", key, timing=timing, skip_count=int(key.startswith("backups")))
    run = SimulatedRun(replace(ONE_LEVEL, faults=(fault,)))
    run.cancel_at_version(7)
    run.damage(damage, "manifests/0007", "backups/commit-0007")
    if damage == "delete":  # Without a later round, nothing shows that the manifest existed.
        run.resume()
        run.damage(damage, "manifests/0007", "backups/commit-0007")
    run.assert_reference_result(run.resume())
    assert run.world.faults.counts["kill"] == 1


def test_worker_of_an_earlier_launch_does_not_end_a_repair():
    run = damage_final_version()
    run.operate(resume_run)
    run.wait_for_key("rounds/0002/1/")
    locations = run.list_locations("rounds/0002/1/") + run.list_locations("active/")

    async def conclude(agent, opened):
        await opened.find_latest_commit()
        await conclude_run(opened, await find_latest_control(opened), agent.launcher_id, 0.0)

    run.operate(conclude)
    assert run.operate(lambda _, opened: find_latest_control(opened)).state == "running"
    assert set(locations) <= set(run.objects)
    run.wait_until(run.world.functions.is_idle)
    run.assert_reference_result(run.get_status())


def test_sweep_that_began_before_a_repair_keeps_its_objects_and_its_marker():
    run = damage_final_version()
    control = run.operate(lambda _, opened: find_latest_control(opened))
    run.operate(resume_run)
    run.wait_for_key("rounds/0002/1/")
    locations = run.list_locations("rounds/0002/1/") + run.list_locations("active/")

    async def sweep(_, opened):
        await opened.find_latest_commit()
        await sweep_finished_run(opened, control)

    run.operate(sweep)
    assert set(locations) <= set(run.objects)


def test_resume_succeeds_once_the_slice_of_an_impossible_repair_is_restored():
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    slices = run.damage("corrupt", "versions/0008/0/slice-0001")
    run.damage("delete", "input")
    with pytest.raises(RepairError):
        run.resume()
    run.objects.update(slices)
    run.assert_reference_result(run.resume())


@with_each_damage
def test_resume_recomputes_a_lost_result(damage):
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.damage(damage, "result.json", "backups/commit-0009")
    with pytest.raises(CorruptObjectError):
        run.get_status()
    assert run.list_problems()
    run.operate(resume_run)
    assert run.get_status().exit_status == 0
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


def test_repair_of_a_run_of_another_kernel_version_names_that_cause(monkeypatch):
    run = damage_final_version()
    monkeypatch.setattr(repair, "KERNEL_VERSION", 1000)
    with pytest.raises(RepairError, match="kernel version"):
        run.resume()
    assert run.list_locations("control/0002") == []
