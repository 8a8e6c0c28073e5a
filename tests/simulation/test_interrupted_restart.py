"""A restart whose watchdog dies before it invokes any worker is not a failed restart."""

from scatterfit.config.job import LimitsConfig
from simulation.faults import Fault
from simulation.scenario import Scenario
from tests.simulation.test_repair import SimulatedRun


def test_the_next_watchdog_restarts_the_fleet_after_the_stall_timeout():
    faults = (
        Fault("drop", methods=("invoke",), max_count=2),
        Fault("kill", "control/0001.json", timing="after"),
    )
    limits = LimitsConfig(stall_timeout_seconds=60)
    scenario = Scenario(shard_count=2, faults=faults, limits=limits)
    run = SimulatedRun(scenario)
    run.world.loop.run_until(lambda: False, 300)
    assert run.world.faults.counts == {"drop": 2, "kill": 1}
    assert run.get_status().state == "succeeded"
