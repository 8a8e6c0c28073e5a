import datetime

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.planner.environment import LAMBDA_ENVIRONMENT, Environment
from tests.planner.datasets import (
    CALDER_MODEL,
    CALDER_ROW_COUNT,
    describe_logs,
    describe_parquet,
    plan_logs,
)

CALDER = describe_logs(CALDER_ROW_COUNT)


def test_calder_plan_meets_its_targets_on_a_cpu_of_half_the_speed():
    plan = plan_logs(CALDER, Environment(cpu_time_factor=2), model=CALDER_MODEL)
    assert plan.wall_seconds <= 600
    assert plan.cost_usd.total <= 0.5
    assert plan.peak_memory_mb < plan.memory_mb
    assert not plan.refusals


def test_earlier_deadline_is_met_at_a_higher_cost():
    default = plan_logs(CALDER, model=CALDER_MODEL)
    urgent = plan_logs(CALDER, model=CALDER_MODEL, limits={"deadline_seconds": 100})
    assert urgent.wall_seconds <= 100 < default.wall_seconds <= 300
    assert urgent.cost_usd.total > default.cost_usd.total


def test_network_pays_for_fewer_shards_unless_the_deadline_needs_them(monkeypatch):
    model = CALDER_MODEL | {"type": "deepfm"}
    logs = describe_parquet(CALDER_ROW_COUNT, 100_000)
    relaxed, urgent = (
        plan_logs(logs, model=model, limits={"deadline_seconds": seconds})
        for seconds in (20_000, 400)
    )
    assert urgent.wall_seconds <= 400
    monkeypatch.setattr("scatterfit.planner.shards.QUALITY_EXPONENT", 0)
    cheapest = plan_logs(logs, model=model, limits={"deadline_seconds": 20_000})
    assert relaxed.shard_count < cheapest.shard_count < urgent.shard_count


def test_impossible_deadline_is_noted_and_not_refused():
    plan = plan_logs(CALDER, model=CALDER_MODEL, limits={"deadline_seconds": 1})
    assert any("deadline_seconds" in note for note in plan.notes)
    assert not plan.refusals


def test_only_a_known_quota_limits_the_declared_worker_count():
    tables = {"training": {"shard_count": 1200}, "workers": {"count": 1200}}
    environments = [
        Environment(EmulatorConfig(concurrency_quota=10)),
        Environment(measurement_date=datetime.date(2026, 1, 1)),
        Environment(),
    ]
    counts = [plan_logs(CALDER, environment, **tables).worker_count for environment in environments]
    assert counts == [10, 1000, 1200]


def test_computation_ignores_the_workers_the_platform_and_the_cost_limit():
    dataset = describe_logs(300_000_000)
    config = EmulatorConfig(latency="none", worker_bytes_per_second=1e6, concurrency_quota=2)
    plans = [
        plan_logs(dataset),
        plan_logs(dataset, Environment(config, 3.0, 2, (10240,))),
        plan_logs(dataset, workers={"count": 1, "memory_mb": 512, "lifetime_seconds": 5}),
        plan_logs(dataset, limits={"max_cost_usd": 0.001}),
    ]
    assert len({(plan.shard_count, plan.round_count, plan.parameter_count) for plan in plans}) == 1
    assert plans[1].worker_count <= 2


def test_shards_share_workers_only_if_that_saves_money():
    small = {"model": {"parameter_count": 40_000}, "training": {"shard_count": 8, "round_count": 3}}
    assert plan_logs(describe_logs(3000), **small).worker_count == 8
    tables = {"model": CALDER_MODEL, "training": {"shard_count": 300, "round_count": 12}}
    chosen = plan_logs(CALDER, **tables)
    full = plan_logs(CALDER, workers={"count": 300}, **tables)
    assert chosen.worker_count < 300
    assert chosen.cost_usd.total < 0.9 * full.cost_usd.total


def test_memory_is_a_deployed_size_that_fits():
    environment = Environment(memory_sizes_mb=(512, 2000, 9000))
    assert plan_logs(CALDER, environment, model=CALDER_MODEL).memory_mb == 2000
    tables = {"model": {"parameter_count": 3 * 10**8}, "training": {"negative_sampling_rate": 1}}
    assert plan_logs(CALDER, environment, **tables).memory_mb == 9000


@pytest.mark.parametrize("key", ["count", "memory_mb"])
def test_explicit_setting_is_kept(key):
    plan = plan_logs(CALDER, training={"shard_count": 2000}, workers={key: 1900})
    assert plan.shard_count == 2000
    assert {"count": plan.worker_count, "memory_mb": plan.memory_mb}[key] == 1900


@settings(max_examples=40, deadline=None, derandomize=True)
@given(
    row_count=st.integers(0, 10).map(lambda exponent: 10**exponent),
    model_type=st.sampled_from(["fm", "linear", "dcn"]),
    shard_count=st.none() | st.integers(1, 400),
    is_compressed=st.booleans(),
    config=st.sampled_from(
        [EmulatorConfig(), EmulatorConfig(latency="none", worker_bytes_per_second=0)]
    ),
)
def test_every_plan_is_consistent(row_count, model_type, shard_count, is_compressed, config):
    plan = plan_logs(
        describe_logs(row_count, 10, is_compressed),
        Environment(config),
        model={"type": model_type},
        training={"shard_count": shard_count},
    )
    assert 1 <= plan.worker_count <= plan.shard_count
    assert plan.peak_memory_mb <= plan.memory_mb
    assert min(plan.step_seconds.values()) >= 0
    assert sum(plan.step_seconds.values()) == pytest.approx(plan.wall_seconds, abs=0.02)
    assert 0 < plan.cost_usd.total < 10**4
    assert plan.requests.put >= 2 * plan.shard_count * plan.round_count


@pytest.mark.parametrize("row_count", [100_000, 4_000_000])
def test_small_input_gets_one_shard(row_count):
    assert plan_logs(describe_logs(row_count)).shard_count == 1


@pytest.mark.parametrize("deadline_seconds", [100, 300])
@pytest.mark.parametrize(
    "dataset",
    [
        describe_logs(CALDER_ROW_COUNT, 4200),
        describe_logs(CALDER_ROW_COUNT, 4200, is_compressed=True),
        describe_parquet(CALDER_ROW_COUNT, 400_000),
    ],
)
def test_default_shard_count_meets_the_deadline_at_nearly_the_lowest_cost(
    dataset, deadline_seconds
):
    def plan_shards(shard_count):
        tables = {"limits": {"deadline_seconds": deadline_seconds}, "model": CALDER_MODEL}
        training = {"shard_count": shard_count}
        return plan_logs(dataset, LAMBDA_ENVIRONMENT, training=training, **tables)

    default = plan_shards(None)
    plans = map(plan_shards, (8, 16, 24, 48, 81, 144))
    costs = [plan.cost_usd.total for plan in plans if plan.wall_seconds <= deadline_seconds]
    assert default.wall_seconds <= deadline_seconds
    assert default.cost_usd.total <= 1.1 * min(costs)


def test_large_compressed_files_add_the_time_of_four_files():
    plan = plan_logs(describe_logs(CALDER_ROW_COUNT, 24, is_compressed=True), model=CALDER_MODEL)
    file_seconds = CALDER_ROW_COUNT * 81 / 24 / 78e6
    assert 3 * file_seconds < plan.wall_seconds < 6 * file_seconds
    assert plan.cost_usd.total <= 0.25


def test_text_gets_the_smallest_memory_that_keeps_the_margin():
    plan = plan_logs(describe_logs(CALDER_ROW_COUNT, 4200), model=CALDER_MODEL)
    assert plan.peak_memory_mb + 60 < plan.memory_mb < plan.peak_memory_mb + 140
    assert plan.memory_mb > 922  # The highest measured peak of this job: journal/worker-memory.md.


def test_job_of_negligible_cost_gets_a_whole_vcpu():
    assert plan_logs(describe_logs(400_000)).memory_mb >= 1769
