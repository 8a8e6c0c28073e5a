"""The planner gives the join a fleet of its own if that lowers the price within the limits."""

import re

import pytest

from benchmarks.full_size_jobs import describe_fortnight, resolve_full_size_job
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import ResolvedWorkers
from scatterfit.core.grid import create_grid
from scatterfit.planner import choice
from scatterfit.planner.environment import Environment
from scatterfit.planner.fleets import predict_join_fleet
from scatterfit.planner.join import plan_join_stage
from scatterfit.planner.plans import create_plan
from scatterfit.planner.steps import FleetModel
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.stages import Topology
from scatterfit.service.submission.start import create_spec
from tests.planner.datasets import describe_logs, plan_logs

SETTINGS = {
    "training.shard_count": 16,
    "training.round_count": 96,
    "training.negative_sampling_rate": 0.2,
    "limits.deadline_seconds": 360,
}


def resolve_fortnight(environment=Environment(), scale=1.0, **overrides):  # noqa: B008 (immutable)
    return resolve_full_size_job("fortnight", environment, SETTINGS | overrides, scale)


def plan_fortnight(environment=Environment(), scale=1.0, **overrides):  # noqa: B008 (immutable)
    return create_plan(*resolve_fortnight(environment, scale, **overrides), environment)


def test_a_large_join_gets_a_wider_fleet_than_the_training(monkeypatch):
    plan = plan_fortnight()
    join, training = plan.fleets
    assert (join.stage, training.stage) == ("join", "training")
    assert join.worker_count >= 3 * training.worker_count
    assert join.peak_memory_mb < join.memory_mb
    assert join.seconds + training.seconds == pytest.approx(plan.wall_seconds, abs=0.02)
    assert join.cost_usd + training.cost_usd == pytest.approx(plan.cost_usd.total)
    monkeypatch.setattr(choice, "list_earlier_fleets", lambda *_: [])
    assert plan.wall_seconds < 0.8 * plan_fortnight().wall_seconds


@pytest.mark.parametrize(
    ("environment", "overrides", "expected"),
    [
        (Environment(), {}, 32),
        (Environment(core_count=32), {}, 16),
        (Environment(EmulatorConfig(host_speeds="recorded"), core_count=32), {}, 32),
        (Environment(memory_sizes_mb=(3008,)), {}, 0),
        (Environment(), {"workers.count": 16}, 0),
    ],
)
def test_the_training_chooses_among_uneven_hosts_within_the_bounds(
    environment, overrides, expected
):
    job, _ = resolve_fortnight(environment, **overrides)
    spec = create_spec("run", job, describe_fortnight(), ("bucket",))
    assert [stage.warm_up_count for stage in spec.stages] == [0, expected, 0]


@pytest.mark.parametrize(("count", "expected"), [(32, False), (33, True)])
def test_only_a_wide_fleet_of_the_joins_own_has_phases(count, expected):
    join = describe_fortnight().join
    workers = ResolvedWorkers(count=count, memory_mb=1280)
    assert plan_join_stage(join, workers, has_own_fleet=True).has_phases == expected
    assert not plan_join_stage(join, workers).has_phases


def test_uneven_hosts_delay_a_wide_join_but_add_little_to_its_bill():
    _, inputs = resolve_fortnight()
    workers = ResolvedWorkers(count=200, memory_mb=1280)
    even, uneven = (
        predict_join_fleet(inputs, workers, Environment(config, core_count=1000))
        for config in (EmulatorConfig(), EmulatorConfig(host_speeds="recorded"))
    )
    assert uneven.seconds > 1.2 * even.seconds
    assert even.usage.gb_seconds < uneven.usage.gb_seconds < 1.05 * even.usage.gb_seconds


def test_a_small_job_keeps_one_fleet():
    overrides = {"training.shard_count": 2, "model.parameter_count": 10**6}
    assert [fleet.stage for fleet in plan_fortnight(scale=2e-4, **overrides).fleets] == ["training"]


def test_the_spec_has_the_fleet_in_its_stages_and_not_in_its_job():
    job, _ = resolve_fortnight()
    spec = create_spec("run", job, describe_fortnight(), ("bucket",))
    join, *others = Topology(spec.stages, spec.shard_count, 64).stages
    assert (join.spec.worker_count, join.spec.memory_mb) == (
        job.join_workers.count,
        job.join_workers.memory_mb,
    )
    assert [stage.fleet_index for stage in others] == [1, 1]
    assert not spec.job.join_workers


@pytest.mark.parametrize(("count", "memory_mb"), [(8, 3008), (40, 1769), (90, 2048)])
def test_declared_workers_bound_every_stage_and_its_growth(count, memory_mb):
    overrides = {"workers.count": count, "workers.memory_mb": memory_mb}
    plan = plan_fortnight(**overrides)
    assert (plan.worker_count, plan.memory_mb) == (min(count, 16), memory_mb)
    assert all(f.worker_count <= count and f.memory_mb <= memory_mb for f in plan.fleets)
    job, _ = resolve_fortnight(**overrides)
    sizes = choice.list_larger_memory_sizes(job, Environment(), memory_mb)
    min_mb = min(fleet.memory_mb for fleet in plan.fleets)
    assert max(sizes, default=min_mb) == memory_mb


@pytest.mark.parametrize("sizes", [(3008,), (1769, 3008), (768, 1024, 1769, 3008)])
def test_every_fleet_has_a_deployed_size(sizes):
    fleets = plan_fortnight(Environment(memory_sizes_mb=sizes)).fleets
    assert len(fleets) == 2
    assert {fleet.memory_mb for fleet in fleets} <= set(sizes)


@pytest.mark.parametrize("quota", [2, 16, 50])
def test_every_fleet_leaves_the_watchdog_an_invocation_of_the_quota(quota):
    plan = plan_fortnight(Environment(EmulatorConfig(concurrency_quota=quota)))
    assert max(fleet.worker_count for fleet in plan.fleets) < quota


def test_the_join_fits_the_memory_of_the_machine_that_emulates_it():
    join, _ = plan_fortnight(Environment(machine_memory_mb=60_000)).fleets
    assert join.worker_count * (join.peak_memory_mb - 100) < 60_000


def test_a_launch_waits_for_the_limit_on_new_environments():
    def estimate_launch_seconds(count):
        fleet = FleetModel(Environment(), Fleet(count, 1769, 900), create_grid(count))
        return fleet.estimate_launch(import_seconds=0.5).seconds

    assert estimate_launch_seconds(3000) - estimate_launch_seconds(1000) == pytest.approx(20, abs=1)


def test_sampling_shortens_the_rounds_but_not_the_download():
    sampled, whole = (
        plan_fortnight(**{"training.negative_sampling_rate": rate, "workers.memory_mb": 3008})
        for rate in (0.2, 1.0)
    )
    for step in ("train", "write contribution", "read rows"):
        assert sampled.step_seconds[step] < 0.7 * whole.step_seconds[step]
    train = describe_fortnight().train
    assert sampled.fleets[-1].seconds > train.size / sampled.worker_count / 78e6


def test_a_slice_above_the_size_of_one_put_is_refused():
    def list_slice_refusals(shard_count):
        plan = plan_logs(
            describe_logs(10**8),
            model={"type": "deepfm", "parameter_count": 2_000_000_000},
            training={"shard_count": shard_count},
        )
        return [refusal for refusal in plan.refusals if "one PUT stores 5 GiB" in refusal]

    (refusal,) = list_slice_refusals(2)
    assert not list_slice_refusals(int(re.search(r"set training.shard_count = (\d+)", refusal)[1]))
