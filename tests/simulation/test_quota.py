"""Workers with short lifetimes behind a low concurrency quota."""

import pytest

from simulation.scenario import Scenario
from tests.simulation.test_scripted_faults import simulate_and_check

SCENARIO = Scenario(concurrency_quota=1, lifetime_seconds=10, round_count=2)


@pytest.mark.parametrize("seed", range(3))
def test_nobody_waits_for_a_holder_whose_lifetime_is_over(seed):
    world = simulate_and_check(SCENARIO, seed=seed, shard_count=9)
    assert world.commit_snapshots[-1].time < 4 * SCENARIO.lifetime_seconds
