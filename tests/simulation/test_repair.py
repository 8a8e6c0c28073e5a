"""Objects that are damaged or deleted at rest, and other failures that can be repaired."""

import re
from dataclasses import replace

import msgspec
import pytest

from scatterfit.errors import (
    CorruptObjectError,
    DamagedVersionError,
    ModelError,
    RepairError,
    WorkerImageError,
)
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.garbage import prune_versions
from scatterfit.protocol.progress import read_round_start_time
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import open_run
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.maintenance.verification import verify_run
from scatterfit.service.runs.follow import follow_replay, follow_run
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.service.status import read_status
from scatterfit.service.submission.start import start_run
from simulation.faults import Fault
from simulation.readers import SimulatedVersionReader
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.spec import create_spec
from simulation.world import RUN_ID, World

ONE_LEVEL = Scenario(model="sum", shard_count=3, round_count=8, workload=Workload(train_seconds=1))
TWO_LEVELS = replace(ONE_LEVEL, shard_count=4, max_one_level_shard_count=1)
RECORD_KEY = re.compile(r"/(spec|result|manifests|control|backups|replays)\b")
with_each_topology = pytest.mark.parametrize(
    "scenario", [ONE_LEVEL, TWO_LEVELS], ids=["one level", "two levels"]
)
with_each_damage = pytest.mark.parametrize("damage", ["corrupt", "delete"])


class SimulatedRun:
    """A submitted run. Each operation opens it anew, like a command in a new process."""

    def __init__(self, scenario):
        self.world = World(scenario)
        self.objects = self.world.store.objects
        self.wait_for(
            lambda agent: start_run(
                agent, agent.create_client(), create_spec(self.world, agent.get_wall_time())
            )
        )

    def wait_for(self, function):
        loop = self.world.loop
        agent = SimulatedRuntime(self.world, f"client at {loop.now}")
        task = agent.start(function(agent))
        loop.run_until(task.done, loop.now + 3600)
        return task.result()

    def operate(self, operation):
        async def open_and_operate(agent):
            run = await open_run(agent.create_client(), agent.buckets, RUN_ID)
            return await operation(agent, run)

        return self.wait_for(open_and_operate)

    def wait_until(self, predicate):
        self.world.loop.run_until(predicate, self.world.loop.now + 3600)
        assert predicate()

    def wait_for_key(self, key_part):
        self.wait_until(lambda: bool(self.list_locations(key_part)))

    def kill_workers(self):
        for worker in self.world.functions.list_running_workers():
            worker.kill()

    def cancel_at_version(self, version):
        self.wait_for_key(f"backups/commit-{version:04}")
        self.kill_workers()
        self.operate(cancel_run)
        self.wait_until(self.world.functions.is_idle)
        assert self.get_status().version == version

    def get_status(self):
        return self.operate(lambda agent, run: read_status(run, agent.get_wall_time()))

    def follow(self):
        """Return the final status. No status before it may have a higher version."""
        versions = []
        status = self.operate(
            lambda agent, run: follow_run(agent, run, lambda s: versions.append(s.version))
        )
        assert [*versions, status.version] == sorted([*versions, status.version])
        self.wait_until(self.world.functions.is_idle)
        return status

    def resume(self):
        async def resume_and_repair(agent, run):
            await follow_replay(agent, run, await resume_run(agent, run, is_fleet_alive=False))

        self.operate(resume_and_repair)
        return self.follow()

    def read_slices(self, version):
        stored = self.operate(lambda *client: SimulatedVersionReader(*client).read_version(version))
        return list(map(bytes, stored.slices))

    def list_problems(self):
        return self.operate(lambda _, run: verify_run(run)).problems

    def list_locations(self, key_part):
        return [location for location in self.objects if key_part in location.key]

    def damage(self, damage, *key_parts):
        """Damage all keys that contain any of `key_parts`, and return the original objects."""
        originals = {}
        for key_part in key_parts:
            locations = self.list_locations(key_part)
            assert locations, key_part
            for location in locations:
                originals[location] = self.objects.pop(location)
                if damage == "corrupt":
                    data = originals[location].data
                    self.world.store.write_object(location, bytes(byte ^ 1 for byte in data))
        return originals

    def assert_reference_result(self, status):
        expected = ("succeeded", self.world.history.reference_digest)
        assert (status.state, status.model_digest) == expected, status.reason
        assert self.read_slices(status.version)
        overwritten_keys = [r.key for r in self.world.history.requests if r.method == "put"]
        assert not list(filter(RECORD_KEY.search, overwritten_keys))


@with_each_topology
@with_each_damage
def test_resume_recomputes_only_the_damaged_version(scenario, damage):
    run = SimulatedRun(scenario)
    run.cancel_at_version(4)
    slices = run.read_slices(4)
    run.damage(damage, "versions/0004/0/slice-0001")
    with pytest.raises(DamagedVersionError, match="version 4 of run run is damaged"):
        run.read_slices(4)
    run.assert_reference_result(run.resume())
    assert run.read_slices(4) == slices
    assert run.list_problems() == []
    assert {location.key.split("/")[3] for location in run.list_locations("replays/")} == {"0004"}


@with_each_topology
@pytest.mark.parametrize("is_pruned", [False, True])
def test_replay_starts_at_version_0_if_no_other_is_left(scenario, is_pruned):
    run = SimulatedRun(scenario)
    run.cancel_at_version(6)
    if is_pruned:
        run.operate(prune_run)
    run.damage("delete", "versions/")
    run.assert_reference_result(run.resume())


@with_each_topology
@with_each_damage
def test_running_fleet_repairs_the_version_that_a_replacement_needs(scenario, damage):
    run = SimulatedRun(scenario)
    run.wait_for_key("backups/commit-0003")
    for worker in run.world.functions.list_running_workers():
        if worker.invocation.worker_index == 1:
            worker.kill()
    run.damage(damage, "versions/0003/0/slice-0001")
    run.assert_reference_result(run.follow())
    assert run.list_locations("replays/0003/")


def test_damaged_bundles_and_older_versions_need_no_replay():
    run = SimulatedRun(TWO_LEVELS)
    run.cancel_at_version(2)
    run.damage("corrupt", "bundle-", "versions/0001/")
    run.assert_reference_result(run.resume())
    assert run.list_locations("replays/") == []


@pytest.mark.parametrize("kind", ["kill", "kill_all"])
@pytest.mark.parametrize("key", ["0002/1/contribution-0001", "0003/1/slice-0000", "replays/0005/*"])
def test_replay_survives_kills_and_never_lowers_the_status(kind, key):
    run = SimulatedRun(replace(ONE_LEVEL, faults=(Fault(kind, key),)))
    run.cancel_at_version(5)
    run.operate(prune_run)
    run.damage("corrupt", "versions/0005/")
    run.operate(resume_run)
    run.wait_for_key("replays/0001/")
    assert run.operate(prune_run).pruned_versions == []
    assert run.get_status().version == 5
    run.assert_reference_result(run.follow())
    assert run.world.faults.counts[kind] == 1


def test_replay_with_other_digests_stalls_until_the_slice_is_restored():
    run = SimulatedRun(replace(ONE_LEVEL, model="trace"))
    run.cancel_at_version(4)
    originals = run.damage("corrupt", "versions/0004/0/slice-0001")
    status = run.resume()
    assert (status.state, status.version) == ("stalled", 4)
    assert "differs from the committed one" in status.reason
    assert run.list_locations("replays/") == []
    run.objects.update(originals)
    assert run.resume().state == "succeeded"
    assert run.list_problems() == []


@with_each_topology
@pytest.mark.parametrize("is_pruned", [False, True])
def test_resume_repairs_the_final_version_of_a_run_that_has_succeeded(scenario, is_pruned):
    run = SimulatedRun(scenario)
    run.follow()
    if is_pruned:
        run.operate(prune_run)
    run.damage("corrupt", "versions/0008/0/slice-0001")
    run.operate(resume_run)
    assert run.get_status().state == "succeeded"
    run.assert_reference_result(run.resume())
    run.operate(prune_run)
    assert run.list_problems() == []
    assert run.list_locations("rounds/") == run.list_locations("active/") == []


def damage_final_version():
    """Return a run that has succeeded, and whose repair must start at version 0."""
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.operate(prune_run)
    run.damage("corrupt", "versions/0008/0/slice-0001")
    return run


def test_prune_that_began_before_a_repair_keeps_what_the_repair_writes():
    run = damage_final_version()
    control = run.operate(lambda _, opened: find_latest_control(opened))
    run.operate(resume_run)
    for version in (3, 8):
        run.wait_for_key(f"versions/000{version}/1/slice-0001")
        locations = run.list_locations("/1/slice-")
        run.operate(lambda _, opened: prune_versions(opened, control, kept_count=1))
        assert set(locations) <= set(run.objects)
    run.assert_reference_result(run.resume())


def test_prune_keeps_a_repaired_version_while_its_replay_records_are_missing():
    run = damage_final_version()
    run.resume()
    records = run.damage("delete", "replays/")
    run.operate(prune_run)
    run.objects.update(records)
    assert run.list_problems() == []


def test_cancel_stops_the_repair_of_a_run_that_has_succeeded():
    run = damage_final_version()
    run.operate(resume_run)
    run.wait_for_key("replays/0002/")
    run.operate(cancel_run)
    run.wait_until(run.world.functions.is_idle)
    assert run.list_locations("replays/0008/") == []
    assert run.get_status().state == "succeeded"
    run.assert_reference_result(run.resume())


def test_failed_repair_of_a_run_that_has_succeeded_names_the_missing_input():
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.damage("delete", "versions/0008/0/slice-0001")
    inputs = run.damage("delete", "input")
    with pytest.raises(RepairError, match="input: the file was deleted"):
        run.resume()
    assert run.get_status().state == "succeeded"
    run.objects.update(inputs)
    run.assert_reference_result(run.resume())


@with_each_damage
@pytest.mark.parametrize(
    "key", ["spec.json", "control/0000", "control/0001", *(f"manifests/000{i}" for i in range(5))]
)
def test_backup_stands_in_for_a_record_until_resume_restores_it(damage, key):
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(4)
    ((location, original),) = run.damage(damage, key).items()
    status = run.get_status()
    assert (status.state, status.version) == ("cancelled", 4)
    (problem,) = run.list_problems()
    assert key in problem
    run.assert_reference_result(run.resume())
    assert run.objects[location].data == original.data or damage == "corrupt"
    assert [stored.data for stored in run.objects.values()].count(original.data) == 2
    assert run.list_problems() == run.list_locations("replays/") == []


@with_each_damage
@pytest.mark.parametrize("spare_key", ["backups/run.spare", "backups/run.backup-spare"])
def test_record_whose_two_copies_were_corrupt_survives_the_loss_of_a_spare(damage, spare_key):
    run = SimulatedRun(replace(ONE_LEVEL, round_count=2))
    run.follow()
    for key in ("backups/run", "spec.json"):
        run.damage("corrupt", key)
        run.resume()
    run.damage(damage, spare_key)
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


def test_resume_restores_a_record_whose_spare_is_corrupt_too():
    run = SimulatedRun(replace(ONE_LEVEL, round_count=2))
    run.follow()
    for key in ("spec.json", "backups/run.spare", "backups/run.spare1"):
        run.damage("corrupt", key)
        (problem,) = run.list_problems()
        assert "spec.json" in problem
        run.assert_reference_result(run.resume())
        assert run.list_problems() == []


@with_each_damage
def test_backups_keep_a_run_succeeded(damage):
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.damage(damage, "result.json", "manifests/", "control/", "spec.json")
    run.assert_reference_result(run.get_status())


def test_version_that_was_reported_stays_although_its_writer_left_no_backup():
    run = SimulatedRun(ONE_LEVEL)
    run.wait_for_key("manifests/0004")
    run.kill_workers()
    assert run.list_locations("backups/commit-0004") == []
    assert run.get_status().version == 4
    run.damage("delete", "manifests/0004")
    assert run.get_status().version == 4


def test_stale_writer_does_not_replace_a_deleted_manifest():
    fault = Fault("pause", "manifests/0002.json", seconds=20)
    run = SimulatedRun(replace(ONE_LEVEL, round_count=30, faults=(fault,)))
    run.wait_for_key("backups/commit-0004")
    ((location, original),) = run.damage("delete", "manifests/0002").items()
    run.assert_reference_result(run.follow())
    assert run.objects[location].data != original.data
    commit = run.operate(lambda _, opened: opened.get_commit(2))
    assert encode_record(commit.manifest) == original.data


@with_each_topology
@pytest.mark.parametrize(
    ("damage", "versions"),
    [("delete", [0]), ("delete", [1]), ("delete", [2, 3]), ("corrupt", [3]), ("corrupt", [4])],
)
def test_resume_recomputes_a_manifest_that_has_no_backup(scenario, damage, versions):
    run = SimulatedRun(scenario)
    run.cancel_at_version(4)
    run.damage("delete", "backups/")
    run.damage(damage, *(f"manifests/{version:04}" for version in versions))
    if versions == [4]:
        with pytest.raises(CorruptObjectError, match="manifests/0004"):
            run.get_status()
    else:
        assert run.get_status().version == 4
    run.assert_reference_result(run.resume())
    assert run.list_problems() == []


@pytest.mark.parametrize(
    ("damage", "key", "state"),
    [
        ("corrupt", "control/0001", "stalled"),
        ("corrupt", "control/", "stalled"),
        ("delete", "control/0000", "cancelled"),
    ],
)
def test_control_record_without_a_backup_does_not_block_a_run(damage, key, state):
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(4)
    run.damage("delete", "backups/")
    run.damage(damage, key)
    assert run.get_status().state == state
    run.assert_reference_result(run.resume())


@with_each_damage
def test_deleted_or_replaced_log_stalls_the_run_until_it_is_restored(damage):
    run = SimulatedRun(ONE_LEVEL)
    inputs = run.damage(damage, "input")
    status = run.follow()
    assert (status.state, status.exit_status) == ("stalled", 3)
    assert "input: the file" in status.reason
    run.objects.update(inputs)
    run.assert_reference_result(run.resume())


@pytest.mark.parametrize(
    ("error", "state"),
    [
        (WorkerImageError("the run needs kernel version 9"), "stalled"),
        (ModuleNotFoundError("No module named 'torch'"), "stalled"),
        (DamagedVersionError("base", 12, "slice-0001 is missing"), "stalled"),
        (ModelError("training diverged"), "failed"),
    ],
)
def test_only_a_failure_that_follows_from_the_spec_is_final(monkeypatch, error, state):
    async def raise_error(*_):
        raise error

    with monkeypatch.context() as patch:
        patch.setattr(SimulatedRuntime, "load_model", raise_error)
        run = SimulatedRun(ONE_LEVEL)
        status = run.follow()
    assert status.state == state
    assert str(error) in status.reason
    assert run.resume().state == ("failed" if state == "failed" else "succeeded")


def test_record_of_a_late_writer_in_a_deleted_key_does_not_count():
    """The writer dies before it finds the backup and puts the cancellation back."""
    run = SimulatedRun(ONE_LEVEL)
    run.cancel_at_version(2)
    cancellation = run.operate(lambda _, stored_run: find_latest_control(stored_run))
    late_record = msgspec.structs.replace(cancellation, state="running")
    (location,) = run.damage("delete", f"control/{cancellation.epoch:04}")
    run.world.store.write_object(location, encode_record(late_record))
    assert run.get_status().state == "cancelled"


def test_deleted_first_record_does_not_let_a_restart_postpone_the_stall():
    run = SimulatedRun(ONE_LEVEL)
    first = run.operate(lambda _, stored_run: find_latest_control(stored_run))
    restart = msgspec.structs.replace(first, epoch=1, time=first.time + 100)
    run.damage("delete", "control/0000")
    start_time = run.operate(lambda _, stored_run: read_round_start_time(stored_run, restart))
    assert start_time == pytest.approx(first.time, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slice has only one copy")
def test_damaged_version_is_repaired_if_a_replay_computes_other_bits():
    """Each attempt of the trace model differs, as PyTorch does on another CPU type."""
    run = SimulatedRun(replace(ONE_LEVEL, model="trace"))
    run.cancel_at_version(4)
    run.damage("corrupt", "versions/0004/0/slice-0001")
    status = run.resume()
    assert status.state == "succeeded", status.reason
