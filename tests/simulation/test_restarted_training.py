"""An evaluation that revises the input is followed by a second training and evaluation."""

from dataclasses import replace

import msgspec
import pytest

from scatterfit.protocol.spec import RunSpec
from scatterfit.service.maintenance.pruning import prune_run
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario, Workload
from simulation.spec import create_spec
from simulation.stages import install_stages
from simulation.world import World
from tests.simulation.test_repair import SimulatedRun, with_each_damage
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

SCENARIO = Scenario(shard_count=2, round_count=2, restarts_training=True)


@pytest.fixture
def run():
    scenario = replace(SCENARIO, model="sum", workload=Workload(train_seconds=1))
    with install_stages(scenario):
        yield SimulatedRun(scenario)


def test_a_spec_of_an_earlier_release_trains_and_evaluates():
    spec = create_spec(World(SCENARIO), 0.0)
    fields = msgspec.json.decode(msgspec.json.encode(spec))
    del fields["stages"]
    old_spec = msgspec.json.decode(msgspec.json.encode(fields), type=RunSpec)
    assert old_spec.list_stages() == spec.stages


@pytest.mark.parametrize("timing", ["before", "after"])
def test_a_kill_at_every_output_and_commit(timing):
    writes = list_writes(simulate_and_check(SCENARIO, reader_count=1))
    names = ("rounds/", "versions/", "manifests/", "result", "commit-")
    keys = {w.key for w in writes if "worker" in w.agent and any(name in w.key for name in names)}
    assert "runs/run/manifests/0006.json" in keys
    for key in sorted(keys):
        simulate_and_check(SCENARIO, Fault("kill", key, WRITES, timing=timing), reader_count=1)


def test_the_workers_that_left_during_the_evaluation_are_launched_again():
    world = simulate_and_check(SCENARIO, shard_count=16)
    assert not list_writes(world, "claim-1")
    times = [snapshot.time for snapshot in world.commit_snapshots]
    assert times[6] - times[3] < times[3] + 1


def test_status_counts_each_row_once_and_its_version_only_grows(run):
    status = run.follow()
    assert (status.version, status.round_count, status.row_count) == (5, 5, 2 * 2 * 4)
    assert status.model_digest == run.world.history.reference_digest
    assert len(status.progressive_losses) == status.version


@pytest.mark.parametrize(("kept_count", "expected"), [(1, [1, 2, 4]), (3, [1])])
def test_prune_counts_only_versions(run, kept_count, expected):
    run.follow()
    result = run.operate(lambda agent, stored: prune_run(agent, stored, kept_count))
    assert (result.pruned_versions, run.list_problems()) == (expected, [])


@with_each_damage
@pytest.mark.parametrize(
    "keys",
    [
        ["versions/0005/0/slice-0001"],
        ["result.json", "commit-0003"],
        ["manifests/0006", "commit-0006"],
        ["manifests/0002", "commit-0002", "manifests/0004", "commit-0004"],
    ],
    ids=["final slice", "restart", "result", "both trainings"],
)
def test_resume_repairs_a_pruned_run(run, damage, keys):
    expected_digest = run.follow().model_digest
    run.operate(prune_run)
    run.damage(damage, *keys)
    assert run.list_problems()
    assert (run.resume().model_digest, run.list_problems()) == (expected_digest, [])
    assert bool(run.list_locations("replays/0001")) == any(key[-1] in "23" for key in keys)
