import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.models.factory import create_model
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.worker import budget
from scatterfit.worker.prefetch import MIN_BUFFER_BYTES
from tests.planner.datasets import describe_logs

PARAMETER_COUNT = 50_000_000
SUMMARY = InputSummary(field_count=5, numeric_count=0, row_count=800, positive_rate=0.5)


def create_job(shard_count, model_type="fm", parameter_count=PARAMETER_COUNT, **training):
    model = {"type": model_type, "parameter_count": parameter_count}
    training["shard_count"] = shard_count
    job = load_job({"data": {"train": "logs"}, "model": model, "training": training})
    return resolve_computation(job, describe_logs(800))


@settings(derandomize=True)
@given(st.integers(1, 1000), st.integers(0, 1000), st.integers(128, 10_240))
def test_slices_fit_unless_one_merge_exceeds_the_share(shard_count, owned_count, memory_mb):
    owned_count = min(owned_count, shard_count)
    job = create_job(shard_count)
    plan = budget.plan_memory_budget(job, owned_count, memory_mb)
    assert plan.prefetch_bytes > 0
    assert 1 <= plan.merge_count <= budget.STEP_CONCURRENCY
    assert 0 <= plan.cached_count <= owned_count
    copy_count = min(plan.cached_count + plan.merge_count, owned_count)
    _, slice_bytes, merge_bytes = budget.estimate_model_sizes(job)
    share = memory_mb * budget.MODEL_BYTES_PER_MEMORY_MB
    assert copy_count <= 1 or copy_count * slice_bytes + plan.merge_count * merge_bytes <= share


@pytest.mark.parametrize("shard_count", [48, 300])
def test_small_slices_are_all_cached_and_the_prefetch_covers_the_barriers(shard_count):
    job = create_job(shard_count)
    plans = {budget.plan_memory_budget(job, 12, memory_mb)[:3] for memory_mb in (4096, 10_240)}
    assert plans == {(312e6, budget.STEP_CONCURRENCY, 12)}


def test_the_prefetch_gets_a_share_of_what_the_replica_leaves():
    large, small = (create_job(24, parameter_count=count) for count in (PARAMETER_COUNT, 4_000_000))
    assert budget.plan_memory_budget(large, 1, 768).prefetch_bytes < 30e6
    assert budget.plan_memory_budget(small, 1, 768).prefetch_bytes > 100e6


@pytest.mark.parametrize(("owned_count", "prefetch_bytes"), [(1, 312e6), (300, 156e6)])
def test_slices_displace_half_of_the_prefetch_buffer(owned_count, prefetch_bytes):
    plan = budget.plan_memory_budget(create_job(300, "linear"), owned_count, 3008)
    assert plan.prefetch_bytes == pytest.approx(prefetch_bytes, rel=0.02)


@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_the_only_slice_of_a_large_model_displaces_the_prefetch_buffer(model_type):
    assert budget.plan_memory_budget(create_job(1, model_type), 1, 3008)[:3] == (
        MIN_BUFFER_BYTES,
        1,
        1,
    )


@pytest.mark.parametrize("model_type", ["fm", "linear"])
@pytest.mark.parametrize(
    ("shard_count", "encoding"), [(1, "quantized"), (2, "quantized"), (2, "float32")]
)
def test_sizes_match_the_model(model_type, shard_count, encoding):
    job = create_job(shard_count, model_type, 1_600_000, encoding=encoding)
    model = create_model(job.model, job.training, SUMMARY, create_grid(shard_count))
    replica = model.create_replica()
    state, _ = model.merge_slice(0, None, [], [replica.train_shard([], 0, []).statistics])
    expected = replica.learner.arrays[0].nbytes, len(state.parameters) + len(state.optimizer_state)
    assert budget.estimate_model_sizes(job)[:2] == expected


@settings(derandomize=True)
@given(st.integers(1, 40), st.integers(1, 4), st.integers(1024, 10_240))
def test_slices_of_other_workers_get_only_spare_memory(size_factor, owned_count, memory_mb):
    job = create_job(32, "deepfm", size_factor * 100_000_000)
    job = replace(job, workers=replace(job.workers, update="working-sets"))
    plan = budget.plan_memory_budget(job, owned_count, memory_mb)
    _, slice_bytes, merge_bytes = budget.estimate_model_sizes(job)
    size = plan.max_slice_count * slice_bytes + plan.merge_count * merge_bytes
    share = budget.OWNER_FRACTION * ((memory_mb << 20) - budget.RESERVED_BYTES)
    assert plan.merge_count <= plan.max_slice_count
    assert plan.max_slice_count == 1 or size + plan.retained_bytes <= share
