"""A stage before the training sends keys to their owners and commits the answers."""

import math
import re
from dataclasses import replace

import pytest

from scatterfit.protocol import topology
from scatterfit.protocol.stages import StageKind
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.worker.rounds import keyed_exchange
from scatterfit.worker.rounds.large_tasks import LargeTasks
from scatterfit.worker.rounds.loop import ROUND_CLASSES
from scatterfit.worker.rounds.training import TrainingRound
from simulation.checker import check_history
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario, Workload
from simulation.stages import install_stages
from simulation.world import simulate
from tests.simulation.test_blocked_writes import block_writes, simulate_stall
from tests.simulation.test_repair import SimulatedRun, with_each_damage
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

SCENARIO = Scenario(
    model="sum", shard_count=2, round_count=2, exchange_shard_count=4, max_one_level_shard_count=1
)


@pytest.fixture(autouse=True)
def relay_keys_above_three_shards(monkeypatch):
    monkeypatch.setattr(topology, "MAX_DIRECT_KEY_SHARD_COUNT", 3)


@pytest.fixture
def run():
    scenario = replace(SCENARIO, round_count=6, workload=Workload(train_seconds=1))
    with install_stages(scenario):
        yield SimulatedRun(scenario)


@pytest.mark.parametrize("max_one_level_shard_count", [1, 32])
@pytest.mark.parametrize(
    ("shard_count", "worker_count", "exchange_shard_count"),
    [(1, 1, 1), (1, 1, 7), (5, 2, 5), (3, 3, 17)],
)
def test_any_grid_and_fleet_gives_the_answers_of_a_single_process(
    shard_count, worker_count, exchange_shard_count, max_one_level_shard_count
):
    world = simulate_and_check(
        SCENARIO,
        shard_count=shard_count,
        worker_count=worker_count,
        exchange_shard_count=exchange_shard_count,
        max_one_level_shard_count=max_one_level_shard_count,
    )
    assert any(world.history.expected_answers[0])


@pytest.mark.parametrize("timing", ["before", "after"])
def test_a_kill_at_every_write_of_the_exchange(timing):
    writes = [w for w in list_writes(simulate_and_check(SCENARIO)) if "worker" in w.agent]
    keys = {w.key for w in writes if "/0000" in w.key or w.key.endswith("commit-0000")}
    assert len(keys) > 5 * SCENARIO.exchange_shard_count
    for key in sorted(keys):
        simulate_and_check(SCENARIO, Fault("kill", key, WRITES, timing=timing))


@pytest.mark.parametrize("step", ["keys", "relayed-keys", "replies", "relayed-replies", "answer"])
def test_a_blocked_step_stalls_the_run_on_time(step):
    changes = {"exchange_shard_count": 4, "max_one_level_shard_count": 1}
    world = simulate_stall(block_writes(f"{step}-0003"), **changes)
    assert world.history.final_reason.startswith("round 0: ")
    # The worker that is blocked at a relay may not have stored its other one either.
    other = "(2, )?" if step.startswith("relayed") else ""
    assert re.search(f"missing shards: {other}3;", world.history.final_reason)


def test_no_worker_has_a_replica_during_the_exchange():
    world = simulate_and_check(SCENARIO)
    for worker in world.functions.started[:2]:
        (span,) = (span for span in worker.report.spans if span.activity == "create replica")
        assert worker.handler_start_time + span.start_seconds > world.commit_snapshots[0].time


def test_two_levels_read_about_four_square_roots_of_sections_per_shard():
    world = simulate_and_check(SCENARIO, shard_count=8, round_count=1, exchange_shard_count=100)
    requests = (r for r in world.history.requests if "rounds/0000/" in r.key and r.status < 300)
    assert 100 < sum(request.method == "get" for request in requests) <= 100 * 4 * math.sqrt(100)


def test_keys_go_directly_to_their_owners_while_replies_are_relayed(monkeypatch):
    monkeypatch.setattr(topology, "MAX_DIRECT_KEY_SHARD_COUNT", 4)
    world = simulate_and_check(SCENARIO)
    assert list_writes(world, "relayed-replies")
    assert not list_writes(world, "relayed-keys")


def test_a_task_above_the_size_limit_fails_the_run():
    constants = {"scatterfit.preparation.keyed_exchange.MAX_TASK_INPUT_SIZE": 64}
    world = simulate_and_check(SCENARIO, constants=constants, expected_states=("failed",))
    assert "the limit of 64 bytes" in world.history.final_reason
    assert not list_writes(world, "replies")


def test_the_checker_finds_a_relay_that_reorders_its_sources(monkeypatch):
    read_inputs = keyed_exchange.KeyedExchangeRound._read_parts

    async def read_reversed_parts(self, task):
        coverage, parts = await read_inputs(self, task)
        return coverage, parts[::-1]

    monkeypatch.setattr(keyed_exchange.KeyedExchangeRound, "_read_parts", read_reversed_parts)
    assert "each source once" in check_history(simulate(SCENARIO).history)[0].message


def test_only_the_answers_outlast_garbage_collection_and_prune(run):
    run.cancel_at_version(3)
    assert not run.list_locations("rounds/0000/")
    run.operate(prune_run)
    assert run.resume().model_digest == run.world.history.reference_digest
    assert not run.list_locations("replays/")


@with_each_damage
@pytest.mark.parametrize("keys", [["answer-0001"], ["manifests/0000", "commit-0000"]])
def test_damage_repeats_only_the_exchange(run, damage, keys):
    run.cancel_at_version(2)
    run.damage(damage, *keys)
    assert run.resume().model_digest == run.world.history.reference_digest
    assert run.list_locations("replays/") == run.list_locations("replays/0000/") != []
    assert run.list_problems() == []


def test_worker_that_polls_one_commit_beyond_a_replay_continues_from_the_latest(run, monkeypatch):
    run_until_commit = keyed_exchange.KeyedExchangeRound.run_until_commit

    async def run_and_poll_next_commit(self):
        await run_until_commit(self)
        await self._worker.run.read_commit(1)

    run.cancel_at_version(4)
    run.damage("delete", "answer-0001")
    monkeypatch.setattr(
        keyed_exchange.KeyedExchangeRound, "run_until_commit", run_and_poll_next_commit
    )
    round_indices = []

    def create_round(worker):
        round_indices.append(worker.run.get_open_round_index())
        return TrainingRound(worker)

    monkeypatch.setitem(ROUND_CLASSES, StageKind.TRAINING, create_round)
    assert run.resume().model_digest == run.world.history.reference_digest
    assert set(round_indices) == {5, 6}


def test_damage_to_a_replayed_answer_needs_no_replay_while_its_original_is_intact():
    keys = ["0000/0/answer-0000", "0000/1/answer-0003"]
    simulate_and_check(SCENARIO, *(Fault("corrupt_object", key) for key in keys), seed=1)


@pytest.mark.parametrize("exchange_shard_count", [3, 4, 20])
def test_a_worker_that_takes_over_holds_one_large_task_at_a_time(exchange_shard_count, monkeypatch):
    monkeypatch.setattr("scatterfit.worker.rounds.large_tasks.RESERVED_BYTES", 2**40)
    monkeypatch.setattr(
        topology, "MAX_DIRECT_KEY_SHARD_COUNT", 3 if exchange_shard_count < 20 else 20
    )
    try_admission = LargeTasks._try_admission
    discarded_steps = []

    def check_admission(self, entry):
        is_admitted = try_admission(self, entry)
        steps = [other.step for other in self._admitted]
        assert len(steps) <= 1 or steps == [topology.Step.KEYS] * 2
        readers = (other for other in self._admitted if other.reading)
        discarded_steps.extend(other.step for other in readers if other.reading.cancelling())
        return is_admitted

    monkeypatch.setattr(LargeTasks, "_try_admission", check_admission)
    scenario = replace(SCENARIO, exchange_shard_count=exchange_shard_count)
    for key in ["keys-0001", "keys-0002"]:
        simulate_and_check(scenario, Fault("pause", key, WRITES, seconds=20, timing="before"))
    assert discarded_steps


def test_owners_request_each_of_many_sources_about_once(monkeypatch):
    monkeypatch.setattr(topology, "MAX_DIRECT_KEY_SHARD_COUNT", 60)
    workload = Workload(train_seconds=6)  # Workers then search for tasks to steal.
    changes = {"shard_count": 30, "round_count": 1, "exchange_shard_count": 60}
    world = simulate_and_check(SCENARIO, workload=workload, **changes)
    requests = [r for r in world.history.requests if "/keys-" in r.key]
    assert 60**2 <= sum(request.method in ("get", "head") for request in requests) < 1.5 * 60**2
