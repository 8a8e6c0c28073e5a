"""The heartbeats of a busy worker protect it from takeovers."""

import pytest

from simulation.faults import Fault
from simulation.inputs import SimulatedRowSource
from simulation.scenario import Scenario, Workload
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
