"""Rounds in which a worker holds only the rows that its shards touch."""

import math
from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario, Workload
from simulation.working_sets import ToyWorkingSetModel
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

ONE_LEVEL = Scenario(model="sum", has_working_sets=True, round_count=3, checkpoint_interval=2)
TWO_LEVELS = replace(ONE_LEVEL, max_one_level_shard_count=1)
with_each_grid = pytest.mark.parametrize("scenario", [ONE_LEVEL, TWO_LEVELS], ids=["one", "two"])


def list_pulls(world):
    """Return the round index and the generation of each pull."""
    keys = {write.key for write in list_writes(world, "/requests-")}
    return sorted({tuple(map(int, key.split("/")[3:5])) for key in keys})


def count_input_reads(world):
    return sum(request.key == "input" for request in world.history.requests)


@with_each_grid
@pytest.mark.parametrize("worker_count", [1, 3, 4])
def test_only_the_first_round_and_the_evaluation_pull(scenario, worker_count):
    world = simulate_and_check(scenario, worker_count=worker_count)
    assert list_pulls(world) == [(1, 0), (4, 0)]
    steps = {write.key.split("/")[-1][:-5] for write in list_writes(world, "/0002/0/")}
    relays = {"partial-sum", "relayed-next-rows"} if scenario is TWO_LEVELS else set()
    assert steps == {"contribution", "next-rows"} | relays


def test_a_keyed_exchange_and_a_restart_each_precede_a_pull():
    world = simulate_and_check(TWO_LEVELS, exchange_shard_count=5, restarts_training=True)
    assert list_pulls(world) == [(1, 0), (4, 0), (5, 0), (8, 0)]


@with_each_grid
def test_a_kill_before_every_output_of_two_shards(scenario):
    scenario = replace(scenario, model="trace")
    keys = {write.key for write in list_writes(simulate_and_check(scenario), "/0/")}
    for key in sorted(key for key in keys if key.endswith(("-0000", "-0003"))):
        simulate_and_check(scenario, Fault("kill", key, WRITES))


@pytest.mark.parametrize("kind", ["drop", "internal_error"])
def test_a_relay_that_is_never_stored_is_bypassed(kind):
    fault = Fault(kind, "rounds/0001/0/relayed-next-rows-0003", WRITES, max_count=math.inf)
    world = simulate_and_check(TWO_LEVELS, fault)
    assert 200 not in [write.status for write in list_writes(world, fault.key)]
    assert list_pulls(world) == [(1, 0), (4, 0)]


def test_damaged_rows_of_a_committed_round_are_pulled_again_without_a_replay():
    scenario = replace(ONE_LEVEL, workload=Workload(train_seconds=1))
    time = list_writes(simulate_and_check(scenario), "manifests/0002.json")[0].time + 0.1
    kill = Fault("kill_all", at_seconds=time)
    deletion = Fault("deleted_object", "rounds/0002/0/next-rows-0001", at_seconds=time)
    world = simulate_and_check(scenario, kill, deletion)
    assert list_pulls(world) == [(1, 0), (3, 1), (4, 1)]
    assert not list_writes(world, "replays/")


@with_each_grid
def test_successors_continue_without_a_pull(scenario):
    workload = Workload(train_seconds=1)
    world = simulate_and_check(scenario, round_count=20, lifetime_seconds=15, workload=workload)
    assert len(world.functions.started) > 2 * scenario.shard_count
    assert list_pulls(world) == [(1, 0), (21, 0)]


def test_rows_are_read_twice_only_if_they_do_not_fit():
    broadcast, retained, repeated = (
        count_input_reads(simulate_and_check(ONE_LEVEL, round_count=8, **changes))
        for changes in ({"has_working_sets": False}, {}, {"memory_mb": 400})
    )
    assert retained == pytest.approx(broadcast, rel=0.1)  # Hedges differ.
    assert repeated == pytest.approx(2 * broadcast, rel=0.1)


def test_a_slice_with_large_sections_pads_no_other_slot(monkeypatch):
    gather_rows = ToyWorkingSetModel.gather_rows
    size = 100_000

    def gather_more_keys(model, slice_index, parameters, requests):
        if slice_index == 0:
            keys = (msgspec.msgpack.decode(request) + [0] * size for request in requests)
            requests = list(map(msgspec.msgpack.encode, keys))
        return gather_rows(model, slice_index, parameters, requests)

    monkeypatch.setattr(ToyWorkingSetModel, "gather_rows", gather_more_keys)
    world = simulate_and_check(ONE_LEVEL, round_count=5)
    large, small = (list_writes(world, f"0003/0/next-rows-000{index}")[0] for index in (0, 1))
    assert len(small.body) < size / 10
    assert 4 * size < len(large.body) < 4.2 * size


def test_a_replacement_completes_its_responses_with_the_stored_requests():
    world = simulate_and_check(ONE_LEVEL, Fault("kill", "0003/0/contribution-0002", WRITES))
    assert list_pulls(world) == [(1, 0), (4, 0)]
    reads = [
        request
        for request in world.history.requests
        if request.key.endswith("0002/0/contribution-0002") and request.method == "get"
    ]
    read_counts = Counter(read.agent for read in reads if read.status < 300)
    assert max(read_counts.values()) >= ONE_LEVEL.shard_count
