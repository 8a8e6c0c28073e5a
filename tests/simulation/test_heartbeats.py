"""The heartbeats of a busy worker protect it from takeovers."""

import math
from dataclasses import replace

import pytest

from simulation.faults import WRITES, Fault
from simulation.inputs import SimulatedRowSource
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check
from tests.simulation.test_slow_workers import SCENARIO


@pytest.mark.parametrize("decode_seconds", [27 + index / 2 for index in range(15)])
def test_no_takeover_from_a_worker_with_long_tasks(decode_seconds, monkeypatch):
    """The durations cover all phases between a task's heartbeats and those of its round."""
    iterate_batches = SimulatedRowSource.iterate_batches

    async def decode_and_iterate(self, round_index, shard_index):
        await self._runtime.processor.consume(decode_seconds if shard_index == 1 else 0)
        async for batch in iterate_batches(self, round_index, shard_index):
            yield batch

    monkeypatch.setattr(SimulatedRowSource, "iterate_batches", decode_and_iterate)
    assert not list_writes(simulate_and_check(SCENARIO, round_count=4), "claim-1")


@pytest.mark.parametrize("skew_seconds", [8, 76, 2000])
def test_a_worker_whose_clock_is_ahead_takes_over_no_healthy_worker(skew_seconds):
    scenario = Scenario(shard_count=3, worker_count=2, workload=Workload(train_seconds=20))
    skew = Fault("clock_skew", "1", ("start",), skew_seconds)
    assert not list_writes(simulate_and_check(scenario, skew), "claim-1")


def test_a_fast_clock_with_a_slow_clock_probe_takes_over_no_healthy_worker():
    scenario = Scenario(shard_count=3, worker_count=2, workload=Workload(train_seconds=20))
    skew = Fault("clock_skew", "1", ("start",), 76)
    drop = Fault("drop", "clock", WRITES, max_count=math.inf)
    world = simulate(replace(scenario, faults=(skew, drop), fault_end_seconds=math.inf))
    assert not list_writes(world, "claim-1")


@pytest.mark.parametrize("skew_seconds", [0, 76])
def test_a_dead_worker_is_taken_over_without_a_clock_probe(skew_seconds):
    scenario = Scenario(shard_count=2, workload=Workload(train_seconds=20), round_count=1)
    faults = (
        Fault("clock_skew", "1", ("start",), skew_seconds),
        Fault("drop", "clock", WRITES, max_count=math.inf),
        Fault("kill", "contribution-0000"),
    )
    world = simulate(replace(scenario, faults=faults, is_client_attached=False))
    assert list_writes(world, "0/0/claim-1")[0].time < 45


def test_only_the_first_of_equal_tasks_of_a_few_seconds_has_a_heartbeat():
    scenario = Scenario(workload=Workload(train_seconds=2.8), round_count=6)
    world = simulate_and_check(scenario)
    first_commit_time = list_writes(world, "manifests/0001.json")[0].time
    assert max(write.time for write in list_writes(world, "heartbeat")) < first_commit_time
    assert not list_writes(world, "claim-1")
