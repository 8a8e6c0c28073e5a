"""The planner's fleets for the full-size jobs meet their limits."""

import pytest

from benchmarks.full_size_jobs import resolve_full_size_job
from benchmarks.plan_targets import TARGETS
from scatterfit.planner.environment import Environment
from scatterfit.planner.plans import create_plan


def plan_job(name, overrides, scale=1):
    return create_plan(*resolve_full_size_job(name, Environment(), overrides, scale), Environment())


@pytest.mark.parametrize(
    ("name", "max_seconds", "max_usd"),
    [
        ("fortnight", 900, 2.0),
        ("calder-fast", 55, 0.25),
        ("calder-deepfm", 600, 0.45),
        ("calder-tenfold", 900, 0.8),
    ],
)
def test_planned_fleet_meets_its_target(name, max_seconds, max_usd):
    plan = plan_job(*TARGETS[name])
    assert plan.total_seconds <= max_seconds
    assert plan.cost_usd.total <= max_usd
    assert plan.worker_count <= 300
    assert plan.peak_memory_mb < plan.memory_mb <= 3008


def test_deadline_covers_the_inspection_and_the_gate():
    fleet = {"training.shard_count": 16, "workers.count": 16, "workers.memory_mb": 2048}
    plain = plan_job("calder", fleet)
    fleet["limits.deadline_seconds"] = plain.total_seconds + 1
    gated = plan_job("calder", fleet | {"data.holdout": "holdout", "registry.keep_count": 3})
    assert plain.wall_seconds == gated.wall_seconds < plain.total_seconds < gated.total_seconds
    assert any("misses limits.deadline_seconds" in note for note in gated.notes)


@pytest.mark.parametrize("deadline_seconds", [840, 870, 930])
def test_small_delay_on_a_slow_cpu_adds_no_expensive_shards(deadline_seconds):
    name, overrides = TARGETS["fortnight"][:2]
    plan = plan_job(name, overrides | {"limits.deadline_seconds": deadline_seconds})
    cheapest = plan_job(name, overrides | {"limits.deadline_seconds": 3600})
    assert plan.total_seconds <= deadline_seconds
    assert plan.cost_usd.total <= 1.3 * cheapest.cost_usd.total
