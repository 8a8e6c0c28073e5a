import pytest
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.rows import InputSummary
from scatterfit.planner.choice import choose_workers
from scatterfit.planner.inputs import profile_inputs
from scatterfit.planner.prediction import predict_run
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.defaults import resolve_computation
from tests.planner.datasets import NOMINAL, describe_logs


def plan_interval(parameter_count=10**9, **workers):
    dataset = replace(describe_logs(5 * 10**9), summary=InputSummary(20, 0, 5 * 10**9, 0.03))
    tables = {
        "data": {"train": "logs"},
        "model": {"type": "deepfm", "parameter_count": parameter_count},
        "training": {"shard_count": 64, "round_count": 128},
        "workers": {"count": 64, "memory_mb": 3008} | workers,
    }
    inputs = profile_inputs(Inputs(dataset, None))
    job = choose_workers(resolve_computation(load_job(tables), dataset), inputs, NOMINAL)
    return predict_run(job, inputs, NOMINAL).checkpoint_interval


def test_large_table_has_few_checkpoints_and_more_with_a_short_lifetime():
    assert 1 < plan_interval(lifetime_seconds=30) < 30 < plan_interval(lifetime_seconds=120) < 70
    assert plan_interval() == 127  # Only the first and the last version.


@pytest.mark.parametrize("keys", [{"parameter_count": 10**7}, {"count": 2}])
def test_small_or_uncached_slices_are_stored_in_every_round(keys):
    assert plan_interval(**keys) == 1
