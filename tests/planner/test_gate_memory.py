import re

import pytest

from scatterfit.config.job import assign_workers, load_job
from scatterfit.config.platform import DEFAULT_LIFETIME_SECONDS
from scatterfit.planner.gate import get_gate_memory_mb, predict_gate_seconds
from scatterfit.service.submission.defaults import resolve_computation
from tests.planner.datasets import describe_logs, plan_logs


@pytest.mark.parametrize("model_type", ["fm", "deepfm"])
def test_gate_of_four_billion_parameters_fits_the_default_function(model_type):
    tables = {
        "data": {"train": "logs"},
        "model": {"type": model_type, "parameter_count": 4 * 10**9},
        "training": {"shard_count": 32},
    }
    job = assign_workers(resolve_computation(load_job(tables), describe_logs(10**8)), 32, 3008)
    assert get_gate_memory_mb(job) == 3008
    assert predict_gate_seconds(job, bucket_count=8) < DEFAULT_LIFETIME_SECONDS


def test_gate_that_outlasts_a_function_is_refused_with_a_size_that_fits():
    def list_refusals(parameter_count, **tables):
        return plan_logs(
            describe_logs(10**9),
            data={"train": "logs", "holdout": "holdout"},
            model={"type": "deepfm", "parameter_count": parameter_count},
            training={"shard_count": 100, "round_count": 8},
            **tables,
        ).refusals

    (refusal,) = list_refusals(10**10, registry={"keep_count": 3})
    parameter_count = int(re.search(r"set model.parameter_count = (\d+)", refusal)[1])
    assert parameter_count > 7 * 10**9
    assert not list_refusals(parameter_count, registry={"keep_count": 3})
    assert not list_refusals(10**10)
