import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.model import ModelConfig
from scatterfit.worker import budget

FM = ModelConfig(parameter_count=50_000_000)


@settings(derandomize=True)
@given(st.integers(1, 1000), st.integers(0, 1000), st.integers(128, 10_240))
def test_slices_fit_unless_one_merge_exceeds_the_share(shard_count, owned_count, memory_mb):
    owned_count = min(owned_count, shard_count)
    plan = budget.plan_memory_budget(FM, shard_count, owned_count, memory_mb)
    assert plan.prefetch_bytes > 0
    assert 1 <= plan.merge_count <= budget.STEP_CONCURRENCY
    assert 0 <= plan.cached_count <= owned_count
    uncached_merge_count = min(plan.merge_count, owned_count - plan.cached_count)
    copy_count = plan.cached_count + plan.merge_count + uncached_merge_count
    slice_bytes = 7 * FM.parameter_count // shard_count
    share = memory_mb * budget.MODEL_BYTES_PER_MEMORY_MB
    assert copy_count <= 2 or copy_count * slice_bytes <= share


@pytest.mark.parametrize(("shard_count", "prefetch_bytes"), [(48, 156e6), (300, 312e6)])
def test_small_slices_are_all_cached_and_the_prefetch_follows_the_barriers(
    shard_count, prefetch_bytes
):
    plans = {budget.plan_memory_budget(FM, shard_count, 12, memory) for memory in (4096, 10_240)}
    assert plans == {(prefetch_bytes, budget.STEP_CONCURRENCY, 12)}
