"""The planner sizes and predicts the label join."""

import pytest
from msgspec.structs import replace

from benchmarks.full_size_jobs import describe_fortnight_join
from scatterfit.config.job import ResolvedWorkers
from scatterfit.planner.join import FILE_SECONDS, plan_join_stage
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.protocol.topology import Step
from tests.planner.datasets import describe_logs, plan_logs


@pytest.mark.parametrize("row_count", [1e8, 5e9, 5e10])
@pytest.mark.parametrize("memory_mb", [1024, 3008])
def test_workers_get_equally_many_tasks_that_fit_their_memory(row_count, memory_mb):
    workers = ResolvedWorkers(count=64, memory_mb=memory_mb, lifetime_seconds=900)
    stage = plan_join_stage(describe_fortnight_join(row_count), workers)
    assert stage.shard_count % workers.count == 0
    assert stage.output_sizes[Step.KEYS] < 2**20 * (memory_mb - 400) / 1.5


def test_many_small_files_get_shards_that_end_within_a_lifetime():
    rows = describe_fortnight_join().rows
    rows = replace(rows, files=rows.files[:1] * 200_000, exchange_size=1000, excluded_row_count=0)
    workers = ResolvedWorkers(count=1, memory_mb=1769, lifetime_seconds=900)
    assert 200_000 / plan_join_stage(LabelJoin(rows), workers).shard_count * FILE_SECONDS < 100


def test_rows_that_the_sample_excludes_get_shards_but_no_padding():
    rows = replace(describe_fortnight_join().rows, exchange_size=0, excluded_row_count=10**9)
    workers = ResolvedWorkers(count=1, memory_mb=1769, lifetime_seconds=900)
    stage = plan_join_stage(LabelJoin(rows), workers)
    assert stage.shard_count > 30
    assert stage.output_sizes[Step.KEYS] == 0


@pytest.mark.parametrize(("count", "memory_mb"), [(64, 1769), (64, 3008), (300, 1769)])
def test_the_bill_includes_the_join_of_the_fortnight_job(count, memory_mb):
    inputs = describe_logs(10**9)
    tables = {
        "training": {"shard_count": count},
        "workers": {"count": count, "memory_mb": memory_mb},
    }
    plain = plan_logs(inputs, **tables)
    plan = plan_logs(inputs, join=describe_fortnight_join(), **tables)
    assert plain.join_cost_usd is None
    added_usd = plan.cost_usd.total - plain.cost_usd.total
    join_usd = plan.join_cost_usd.total
    # The training costs slightly more too, because it applies the answers.
    assert 0.8 * join_usd < added_usd < join_usd + 0.02 < 0.25
