"""A takeover never makes a worker hold more slices than its memory was planned for."""

from collections import defaultdict
from dataclasses import replace

import pytest

from scatterfit.worker.rounds import merging
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario, Workload
from tests.simulation.test_scripted_faults import simulate_and_check

LARGE_SLICES = Scenario(
    model="sum",
    has_working_sets=True,
    round_count=6,
    checkpoint_interval=3,
    workload=Workload(parameter_count=500_000_000),
)


@pytest.fixture
def resident_slices(monkeypatch):
    """For each invocation, the slices that were in its memory at each of its merges."""
    observations = defaultdict(list)
    compute_slice = merging._compute_slice

    async def compute_observed_slice(worker, *arguments):
        merged = await compute_slice(worker, *arguments)
        locked_indices = {index for index, lock in worker.slice_locks.items() if lock.locked()}
        observations[worker.runtime.launcher_id].append(locked_indices | set(worker.slice_states))
        return merged

    monkeypatch.setattr(merging, "_compute_slice", compute_observed_slice)
    return observations


@pytest.mark.parametrize("key", ["0001/0/requests-0001", "0003/0/contribution-0001"])
def test_only_the_replacement_loads_the_slice_of_a_dead_owner(resident_slices, key):
    simulate_and_check(LARGE_SLICES, Fault("kill", key, WRITES))
    indices = [set().union(*observed) for observed in resident_slices.values()]
    assert set(map(len, indices)) == {1}


@pytest.mark.parametrize("max_one_level_shard_count", [1, 32])
@pytest.mark.parametrize("quota", [1, 3])
def test_behind_a_quota_a_worker_holds_one_slice_at_a_time(
    resident_slices, max_one_level_shard_count, quota
):
    scenario = replace(LARGE_SLICES, max_one_level_shard_count=max_one_level_shard_count)
    simulate_and_check(scenario, concurrency_quota=quota)
    assert any(len(set().union(*observed)) > 1 for observed in resident_slices.values())
    assert {len(indices) for observed in resident_slices.values() for indices in observed} == {1}
