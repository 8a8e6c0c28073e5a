import re

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.data.row_order import RowOrder
from scatterfit.errors import InvalidJobError
from scatterfit.planner.environment import Environment
from tests.planner.datasets import (
    CALDER_MODEL,
    CALDER_ROW_COUNT,
    describe_logs,
    describe_parquet,
    plan_logs,
)

CALDER = describe_logs(CALDER_ROW_COUNT)


@pytest.mark.parametrize(
    "tables",
    [
        {"workers": {"memory_mb": 400}},
        {"workers": {"lifetime_seconds": 5}},
        {"limits": {"max_cost_usd": 0.05}},
        {"training": {"shard_count": 1, "round_count": 2}},
    ],
)
def test_refusal_names_a_value_that_works(tables):
    (refusal,) = plan_logs(CALDER, model=CALDER_MODEL, **tables).refusals
    table, key, value = re.search(r"set (\w+)\.(\w+) = ([\d.]+)", refusal).groups()
    assert key in tables[table]
    repaired = {table: tables[table] | {key: float(value) if "." in value else int(value)}}
    assert not plan_logs(CALDER, model=CALDER_MODEL, **repaired).refusals


@pytest.mark.parametrize(
    ("lifetime_seconds", "parameter_count"), [(1, 400_000), (2, 400_000), (3, 50_000_000)]
)
def test_lifetime_without_room_for_a_cold_start_is_refused(lifetime_seconds, parameter_count):
    def list_refusals(lifetime_seconds):
        return plan_logs(
            describe_logs(200_000),
            model={"parameter_count": parameter_count},
            training={"shard_count": 16},
            workers={"lifetime_seconds": lifetime_seconds, "update": "broadcast"},
        ).refusals

    (refusal,) = list_refusals(lifetime_seconds)
    assert not list_refusals(int(re.search(r"set workers.lifetime_seconds = (\d+)", refusal)[1]))


def test_partitions_whose_files_no_lifetime_can_decode_together_are_refused():
    logs = describe_logs(1_400_000_000, 16, is_compressed=True)
    assert not plan_logs(logs).refusals
    partitioned = plan_logs(replace(logs, order=RowOrder(file_groups=tuple(range(16)))))
    assert "split the input into smaller compressed files" in partitioned.refusals[0]


def test_file_that_no_lifetime_can_decode_is_refused_with_advice_that_works():
    one, many = (plan_logs(describe_logs(10**9, count, is_compressed=True)) for count in (1, 100))
    assert "split the input into smaller compressed files" in one.refusals[0]
    assert not many.refusals


def plan_large_table(**tables):
    model = {"parameter_count": 4 * 10**9}
    return plan_logs(CALDER, model=model, limits={"max_cost_usd": 1e4}, **tables)


def test_replica_larger_than_any_function_is_refused():
    (refusal,) = plan_large_table(workers={"update": "broadcast"}).refusals
    assert "model.parameter_count" in refusal


@pytest.mark.parametrize("memory_mb", [None, 3008])
def test_table_larger_than_any_function_gets_working_sets(memory_mb):
    plan = plan_large_table(workers={"memory_mb": memory_mb})
    assert (plan.update, plan.refusals) == ("working-sets", ())
    assert plan.peak_memory_mb < plan.memory_mb


def test_slices_larger_than_any_function_are_refused_with_a_shard_count_that_fits():
    (refusal,) = plan_large_table(training={"shard_count": 2, "round_count": 100}).refusals
    assert "model.parameter_count" in refusal
    shard_count = int(re.search(r"training.shard_count = (\d+)", refusal)[1])
    assert not plan_large_table(training={"shard_count": shard_count, "round_count": 100}).refusals


def test_working_sets_are_refused_for_a_type_that_has_none():
    with pytest.raises(InvalidJobError, match=r"workers\.update"):
        plan_logs(CALDER, model={"type": "dcn"}, workers={"update": "working-sets"})


@pytest.mark.parametrize("core_count", [1, 64])
def test_small_job_with_tight_limits_is_accepted_on_any_machine(core_count):
    plan = plan_logs(
        describe_logs(1_000_000),
        Environment(core_count=core_count),
        model={"parameter_count": 1_000_000},
        training={"shard_count": 16, "round_count": 4},
        workers={"count": 16, "memory_mb": 384, "lifetime_seconds": 5},
        limits={"max_cost_usd": 0.05},
    )
    assert not plan.refusals


def test_unknown_module_is_refused_only_for_its_input():
    model = {"type": "torch", "builder": "absent:build"}
    plan = plan_logs(CALDER, model=model)
    assert plan.memory_mb >= 3008
    assert any("model.builder is not run" in note for note in plan.notes)
    assert not plan_logs(CALDER, model=model, workers={"memory_mb": 512}).refusals
    assert plan_logs(CALDER, model=model, limits={"max_cost_usd": 0.001}).refusals


@pytest.mark.parametrize("shard_count", [1, 5])
def test_module_is_planned_with_the_whole_table_of_its_first_delta(shard_count):
    def plan_peak_mb(**model):
        tables = {"training": {"shard_count": shard_count}, "workers": {"memory_mb": 8192}}
        model |= {"parameter_count": 100_000_000}
        return plan_logs(CALDER, model=model, **tables).peak_memory_mb

    table_mb = 4 * 100_000_000 / 2**20
    added_mb = plan_peak_mb(type="torch", builder="absent:build") - plan_peak_mb(type="dcn")
    assert added_mb > table_mb * (1 + 2 / shard_count)


def test_local_fleet_must_fit_the_memory_of_the_machine():
    environment = Environment(machine_memory_mb=16_000)
    tables = {"model": CALDER_MODEL, "training": {"shard_count": 300}}
    (refusal,) = plan_logs(CALDER, environment, workers={"count": 300}, **tables).refusals
    count = int(re.search(r"set workers.count = (\d+)", refusal)[1])
    assert not plan_logs(CALDER, environment, workers={"count": count}, **tables).refusals
    chosen = plan_logs(CALDER, environment, **tables)
    assert chosen.worker_count * chosen.peak_memory_mb < 16_000


def test_local_fleet_slightly_larger_than_the_machine_is_refused():
    tables = {
        "training": {"shard_count": 300},
        "workers": {"count": 300, "memory_mb": 3008, "update": "broadcast"},
    }
    environment = Environment(machine_memory_mb=128_000)
    plan = plan_logs(describe_logs(100_000), environment, model=CALDER_MODEL, **tables)
    assert "set workers.count" in plan.refusals[0]


@pytest.mark.parametrize("lifetime_seconds", [1, 5, 900])
def test_all_advised_values_together_are_accepted(lifetime_seconds):
    tables = {
        "training": {"shard_count": 1, "round_count": 2},
        "workers": {"lifetime_seconds": lifetime_seconds},
    }
    refusal = plan_logs(CALDER, model=CALDER_MODEL, **tables).refusals[0]
    assert "set training.shard_count" in refusal
    for table, key, value in re.findall(r"(\w+)\.(\w+) = (\d+)", refusal):
        tables[table][key] = int(value)
    assert not plan_logs(CALDER, model=CALDER_MODEL, **tables).refusals


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_lifetime_must_cover_the_opening_of_each_shuffled_block(is_shuffled):
    logs = replace(describe_logs(1_200_000, 1), order=RowOrder(shuffles_blocks=is_shuffled))
    plan = plan_logs(
        logs,
        model={"parameter_count": 100_000},
        training={"shard_count": 1, "epoch_count": 2, "round_count": 2},
        workers={"lifetime_seconds": 15},
    )
    assert any("workers.lifetime_seconds is 15" in text for text in plan.refusals) == is_shuffled


@settings(max_examples=20, deadline=None, derandomize=True)
@given(
    st.integers(3, 10).map(lambda exponent: 10**exponent),
    st.sampled_from([1, 100, 20_000]),
    st.sampled_from(["fm", "linear", "deepfm"]),
    st.sampled_from([None, 10**8, 2 * 10**9]),
    st.sampled_from([1, 300, 10**6]),
)
@example(300_000, 300_000, "fm", None, 300)
@example(100_000, 1, "fm", 4 * 10**9, 300)
@example(10**10, 100, "deepfm", 10**9, 1)
def test_planner_never_refuses_its_own_choice(
    row_count, file_count, model_type, parameter_count, deadline_seconds
):
    plan = plan_logs(
        describe_logs(row_count, min(file_count, row_count)),
        model={"type": model_type, "parameter_count": parameter_count},
        limits={"deadline_seconds": deadline_seconds},
    )
    assert not plan.refusals


def test_cost_limit_must_pay_for_the_storage_of_ten_checkpoints():
    def list_refusals(max_cost_usd):
        tables = {"model": {"parameter_count": 200_000_000}, "training": {"round_count": 1}}
        logs = describe_logs(10_000, 1)
        return plan_logs(logs, limits={"max_cost_usd": max_cost_usd}, **tables).refusals

    (refusal,) = list_refusals(0.006)
    assert "too small to be enforced with checkpoints" in refusal
    assert not list_refusals(float(refusal.rpartition(" = ")[2]))


def test_sampling_does_not_lower_the_memory_for_decoded_rows():
    def get_peak_mb(rate):
        return plan_logs(
            describe_parquet(3_000_000, row_group_size=10**6),
            model={"type": "linear", "parameter_count": 100_000},
            training={"shard_count": 2, "round_count": 2, "negative_sampling_rate": rate},
            workers={"count": 1, "memory_mb": 1344},
        ).peak_memory_mb

    assert get_peak_mb(0.05) == pytest.approx(get_peak_mb(1.0), rel=0.05)
