"""A repair by workers whose lifetime is little more than the wait for a missing slice."""

from dataclasses import replace

from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun


def test_workers_with_the_shortest_lifetime_start_a_replay():
    run = SimulatedRun(replace(ONE_LEVEL, lifetime_seconds=10))
    run.cancel_at_version(1)
    run.damage("delete", "versions/0001/")
    run.assert_reference_result(run.resume())
