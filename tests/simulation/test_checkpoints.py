"""Versions between checkpoints: reading, recovery, repair and pruning."""

from dataclasses import replace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.errors import DamagedVersionError, VersionPrunedError
from scatterfit.protocol.garbage import prune_versions
from scatterfit.protocol.stages import Stage, Topology, list_training_stages
from scatterfit.service.maintenance import pruning
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.maintenance.verification import verify_run
from scatterfit.service.runs.lifecycle import resume_run
from scatterfit.storage.client import StoreClient
from simulation.chaos import create_chaos_scenario
from simulation.checker import check_history
from simulation.models import SumModel
from simulation.scenario import Scenario
from simulation.version_damage import add_version_damage
from simulation.world import simulate
from tests.simulation.test_repair import ONE_LEVEL, TWO_LEVELS, SimulatedRun, with_each_damage

SCENARIOS = {
    f"{name}, {update}": replace(
        scenario, round_count=10, checkpoint_interval=4, has_working_sets=update == "working sets"
    )
    for name, scenario in (("one level", ONE_LEVEL), ("two levels", TWO_LEVELS))
    for update in ("broadcast", "working sets")
}
"""Their checkpoints are the versions 1, 5, 9 and 10."""
with_each_scenario = pytest.mark.parametrize("scenario", SCENARIOS.values(), ids=SCENARIOS)


def list_rounds(run, directory):
    return sorted({int(item.key.split("/")[3]) for item in run.list_locations(f"/{directory}/")})


def get_input_name(scenario):
    return "partial-sum" if scenario.max_one_level_shard_count == 1 else "contribution"


@given(st.integers(1, 50), st.integers(1, 60))
def test_no_version_is_an_interval_behind_its_checkpoint(round_count, interval):
    stages = list_training_stages(round_count, interval)
    topology = Topology(stages + stages[-2:], 2, 32)
    for rounds in (topology.stages[1].rounds, topology.stages[3].rounds):
        checkpoints = {*rounds[::interval], rounds[-1]}
        for version in rounds:
            expected = max(checkpoint for checkpoint in checkpoints if checkpoint <= version)
            assert topology.get_checkpoint(version) == expected


def test_prune_reports_a_version_whose_marker_is_sent_twice(monkeypatch):
    async def create_twice(client, location, data, create=StoreClient.create):
        await create(client, location, data)
        return await create(client, location, data)

    run = SimulatedRun(SCENARIOS["one level, broadcast"])
    run.assert_reference_result(run.follow())
    monkeypatch.setattr(StoreClient, "create", create_twice)
    assert run.operate(prune_run).pruned_versions == list(range(1, 10))


@with_each_scenario
def test_every_version_survives_the_death_of_all_workers_until_it_is_pruned(scenario):
    run = SimulatedRun(scenario)
    run.cancel_at_version(8)
    run.assert_reference_result(run.resume())
    assert not run.list_locations("replays/")
    final_slices = run.read_slices(10)
    for version in range(1, 10):  # The toy model appends 8 bytes in each round.
        assert run.read_slices(version) == [data[: 8 * version] for data in final_slices]
    assert run.operate(lambda _, run: verify_run(run)).verified_versions == list(range(1, 11))
    assert run.operate(prune_run).pruned_versions == list(range(1, 10))
    assert len(run.list_locations("/versions/")) == scenario.shard_count


@with_each_scenario
def test_prune_spares_the_versions_since_the_last_checkpoint(scenario):
    run = SimulatedRun(scenario)
    run.cancel_at_version(7)
    assert run.operate(prune_run).pruned_versions == [1, 2, 3, 4]
    with pytest.raises(VersionPrunedError):
        run.read_slices(3)
    assert run.list_problems() == []
    run.assert_reference_result(run.resume())
    assert not run.list_locations("replays/")


@with_each_scenario
@with_each_damage
def test_damaged_input_is_replayed_from_its_round(scenario, damage):
    run = SimulatedRun(scenario)
    run.cancel_at_version(8)
    slices = run.read_slices(8)
    run.damage(damage, f"versions/0007/0/{get_input_name(scenario)}-0001")
    with pytest.raises(DamagedVersionError, match="version 8 of run run is damaged"):
        run.read_slices(8)
    verification = run.operate(lambda _, run: verify_run(run))
    assert verification.verified_versions == list(range(1, 7))
    (problem,) = verification.problems
    assert problem.startswith(f"version 7, {get_input_name(scenario)} 1: ")
    run.assert_reference_result(run.resume())
    assert run.read_slices(8) == slices
    assert run.list_problems() == []
    assert list_rounds(run, "replays") == [7, 8]


@with_each_scenario
def test_replay_of_pruned_versions_survives_the_death_of_all_workers(scenario):
    run = SimulatedRun(scenario)
    run.cancel_at_version(7)
    run.operate(prune_run)
    run.damage("delete", "versions/0005/0/slice-0001")
    run.operate(lambda agent, run: resume_run(agent, run, is_fleet_alive=False))
    run.wait_for_key("replays/0003/")
    run.kill_workers()
    generation = run.list_locations("versions/0002/")[0].key.split("/")[4]
    run.damage("delete", f"versions/0002/{generation}/{get_input_name(scenario)}-0001")
    run.assert_reference_result(run.resume())
    assert list_rounds(run, "replays") == list(range(1, 8))


def test_repeated_merge_with_another_result_is_an_error(monkeypatch):
    run = SimulatedRun(SCENARIOS["one level, working sets"])
    run.cancel_at_version(3)
    monkeypatch.setattr(SumModel, "create_delta", lambda *_: bytes(8))
    with pytest.raises(DamagedVersionError, match="in round 2 does not match its manifest"):
        run.read_slices(3)


def test_checker_requires_the_merge_inputs(expect_violation):
    scenario = Scenario(round_count=5, checkpoint_interval=4, is_client_attached=False)
    patch = (Stage, "is_retained_input", lambda *_: False)
    expect_violation(scenario, [patch], 2, "a merge input is missing at its commit")


def test_checker_forbids_pruning_the_last_checkpoint(expect_violation):
    scenario = Scenario(round_count=20, checkpoint_interval=20, prune_times=(5,))

    async def prune_without_checkpoints(run, *arguments):
        run.topology.get_checkpoint = lambda version: version
        return await prune_versions(run, *arguments)

    patch = (pruning, "prune_versions", prune_without_checkpoints)
    expect_violation(scenario, [patch], 2, "version 1 was pruned before")


def test_random_damage_of_versions_violates_no_promise(monkeypatch):
    monkeypatch.setattr("simulation.chaos.CHECKPOINT_PROBABILITY", 1)
    monkeypatch.setattr("simulation.chaos.REAL_JOB_PROBABILITY", 0)
    monkeypatch.setattr("simulation.chaos.RECORDED_SPEED_PROBABILITY", 0)
    scenarios = (add_version_damage(create_chaos_scenario(seed)) for seed in range(10))
    histories = [simulate(scenario).history for scenario in scenarios]
    assert [violation for history in histories for violation in check_history(history)] == []
    assert any("/replays/" in r.key and r.body for history in histories for r in history.requests)
