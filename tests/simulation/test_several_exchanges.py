"""Several keyed exchanges precede the training, and each reads the answers of the earlier ones."""

import re
from dataclasses import replace

import pytest

from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.service.runs.manifests import read_manifests
from scatterfit.worker.rounds import keyed_exchange
from simulation.checker import check_history
from simulation.faults import WRITES, Fault
from simulation.scenario import Exchange, Scenario, Workload
from simulation.stages import install_stages
from simulation.world import simulate
from tests.simulation.test_blocked_writes import block_writes, simulate_stall
from tests.simulation.test_repair import SimulatedRun, with_each_damage
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check
from tests.simulation.test_stage_fleets import list_launches

EARLIER_EXCHANGES = (Exchange(3, (3, 1024)), Exchange(2, (2, 1769), revises_input=False))
SCENARIO = Scenario(
    model="sum",
    shard_count=2,
    round_count=2,
    earlier_exchanges=EARLIER_EXCHANGES,
    exchange_shard_count=4,
    exchange_fleet=(4, 768),
)
FLEETS = [(3, 1024), (2, 1769), (4, 768), (2, 3008)]


@pytest.fixture
def run():
    scenario = replace(SCENARIO, round_count=6, workload=Workload(train_seconds=1))
    with install_stages(scenario):
        yield SimulatedRun(scenario)


@pytest.mark.parametrize("has_working_sets", [False, True])
@pytest.mark.parametrize("restarts_training", [False, True])
@pytest.mark.parametrize(
    ("earlier_exchanges", "exchange_fleet", "expected"),
    [
        (EARLIER_EXCHANGES, (4, 768), FLEETS),
        ((Exchange(3), Exchange(5)), None, [(2, 3008)]),
        ((Exchange(5, (4, 768)),), (4, 768), [(4, 768), (2, 3008)]),
        ((Exchange(3, revises_input=False),), (1, 768), [(2, 3008), (1, 768), (2, 3008)]),
    ],
)
def test_any_fleets_give_the_answers_and_the_model_of_a_single_process(
    earlier_exchanges, exchange_fleet, expected, restarts_training, has_working_sets
):
    world = simulate_and_check(
        SCENARIO,
        earlier_exchanges=earlier_exchanges,
        exchange_fleet=exchange_fleet,
        restarts_training=restarts_training,
        has_working_sets=has_working_sets,
    )
    assert list_launches(world) == expected
    assert all(map(any, world.history.expected_answers.values()))


def test_the_exchanges_change_no_version_number(run):
    run.wait_for_key("versions/-001/")
    assert (run.get_status().version, run.get_status().round_count) == (0, 6)
    run.assert_reference_result(status := run.follow())
    assert (status.version, status.round_count, len(status.progressive_losses)) == (6, 6, 6)
    assert run.read_slices(1)

    async def list_round_indices(_, opened):
        await opened.find_latest_commit()
        return [manifest.round_index for manifest in (await read_manifests(opened)).manifests]

    assert run.operate(list_round_indices) == list(range(-2, 8))


def test_the_checker_finds_an_exchange_that_drops_an_earlier_revision(monkeypatch):
    monkeypatch.setattr(keyed_exchange, "_extend_revision", lambda earlier, own: own)
    assert "each source once" in check_history(simulate(SCENARIO).history)[0].message


def test_a_kill_at_every_write_of_the_earlier_exchanges():
    writes = list_writes(simulate_and_check(SCENARIO))
    keys = {write.key for write in writes if re.search("[/-]-00[12]", write.key)}
    assert len(keys) >= 3 * 5 + 4
    for index, key in enumerate(sorted(keys)):
        timing = ("before", "after")[index % 2]
        simulate_and_check(SCENARIO, Fault("kill", key, WRITES, timing=timing))


@pytest.mark.parametrize("round_index", [-2, -1])
def test_a_corrupt_output_restarts_only_its_round(round_index):
    fault = Fault("corrupt_object", f"{round_index:04}/0/keys-0001")
    world = simulate_and_check(SCENARIO, fault)
    assert list_writes(world, f"{round_index:04}/1/keys-0001")
    assert list_launches(world) == FLEETS


def test_a_blocked_exchange_stalls_the_run_on_time():
    changes = {"exchange_shard_count": 4, "earlier_exchanges": EARLIER_EXCHANGES}
    world = simulate_stall(block_writes("-001/*/replies-0001"), **changes)
    assert re.match("round -1: .*missing shards: 1;", world.history.final_reason)


@pytest.mark.parametrize(("key", "fleet_index"), [("-002/0/keys", 0), ("-001/0/keys", 1)])
def test_a_resume_continues_in_the_open_exchange(run, key, fleet_index):
    run.wait_for_key(key)
    run.kill_workers()
    run.operate(cancel_run)
    run.operate(prune_run)
    run.assert_reference_result(run.resume())
    assert list_launches(run.world) == FLEETS[: fleet_index + 1] + FLEETS[fleet_index:]


def test_the_answers_of_all_exchanges_outlast_garbage_collection_and_prune(run):
    run.cancel_at_version(3)
    assert not run.list_locations("rounds/-00")
    run.operate(prune_run)
    run.assert_reference_result(run.resume())
    assert not run.list_locations("replays/")


@with_each_damage
@pytest.mark.parametrize("has_finished", [False, True])
@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        (["-002/0/answer-0001"], {"-002"}),
        (["-001/0/answer-0001"], {"-001"}),
        (["-002/0/answer-0002", "0000/0/answer-0000"], {"-002", "0000"}),
        (["manifests/-002", "commit--002"], {"-002"}),
        (["manifests/-001", "commit--001"], {"-001"}),
    ],
)
def test_damage_repeats_only_its_exchanges(run, damage, has_finished, keys, expected):
    run.follow() if has_finished else run.cancel_at_version(2)
    run.damage(damage, *keys)
    assert run.list_problems()
    run.assert_reference_result(run.resume())
    replayed = {location.key.split("/")[3] for location in run.list_locations("replays/")}
    assert expected <= replayed <= {"-002", "-001", "0000"}
    assert len(expected) > 1 or replayed == expected
    assert run.list_problems() == []
