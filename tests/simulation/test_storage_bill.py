"""An object is billed for a day only if the run leaves it in the store."""

from dataclasses import replace

import pytest

from scatterfit.core.billing import USD_PER_GB_DAY, Usage, compute_cost, sum_usage
from simulation.faults import Fault
from simulation.scenario import Scenario
from tests.simulation.test_scripted_faults import simulate_and_check

TWO_LEVELS = Scenario(model="sum", round_count=16, max_one_level_shard_count=1)
WORKING_SETS = replace(
    TWO_LEVELS, has_working_sets=True, checkpoint_interval=3, exchange_shard_count=4
)
with_each_scenario = pytest.mark.parametrize("scenario", [TWO_LEVELS, WORKING_SETS])


def sum_reports(world):
    return sum_usage([worker.report.usage for worker in world.functions.started if worker.report])


def test_a_short_lived_object_costs_an_hour():
    usage = Usage(stored_bytes=25 << 30, short_lived_bytes=24 << 30)
    assert compute_cost(usage).storage == pytest.approx(2 * USD_PER_GB_DAY)


@with_each_scenario
def test_workers_report_what_the_store_has_deleted(scenario):
    world = simulate_and_check(scenario)
    deleted_bytes = world.store.short_lived_bytes
    # The writer of a hedged upload may see only the attempt that lost.
    assert 0.95 * deleted_bytes < sum_reports(world).short_lived_bytes <= deleted_bytes


@with_each_scenario
@pytest.mark.parametrize("seconds", [3, 5])
def test_objects_that_a_cancelled_run_leaves_are_not_short_lived(scenario, seconds):
    world = simulate_and_check(
        scenario, cancel_times=(seconds,), max_resume_count=0, expected_states=("cancelled",)
    )
    assert any("/rounds/0" in location.key for location in world.store.objects)
    assert sum_reports(world).short_lived_bytes <= world.store.short_lived_bytes


@with_each_scenario
def test_a_kill_never_lowers_the_billed_lifetime(scenario):
    world = simulate_and_check(scenario, Fault("kill_all", at_seconds=4))
    assert 0 < sum_reports(world).short_lived_bytes <= world.store.short_lived_bytes
