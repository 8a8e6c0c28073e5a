import numpy as np
import pytest

from benchmarks.quality.workloads import define_workload, train_model
from scatterfit.config.model import ModelConfig

WORKLOAD = define_workload(seed=0, numeric_count=2, categorical_count=8, click_rate=0.2)


def train_small_model(row_count=200_000, model_type="fm", workload=WORKLOAD, **training):
    model = ModelConfig(type=model_type, parameter_count=200_000)
    return train_model(workload, row_count, 1, model, 50_000, **training)


@pytest.mark.parametrize("row_order", ["time", "campaign"])
@pytest.mark.parametrize("model_type", ["fm", "linear"])
def test_shards_retain_the_sequential_improvement(model_type, row_order):
    workload = define_workload(0, 2, 8, 0.2, row_order=row_order)
    sequential, sharded = (
        train_small_model(model_type=model_type, workload=workload, shard_count=count)
        for count in (1, 8)
    )
    assert sharded.improvement > 0.95 * sequential.improvement > 0


@pytest.mark.parametrize("shard_count", [1, 4])
def test_negative_sampling_keeps_the_calibration(shard_count):
    result = train_small_model(shard_count=shard_count, negative_sampling_rate=0.25)
    assert result.improvement > 0
    assert result.calibration == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_strong_l2_regularization_shrinks_the_model_toward_the_base_rate(shard_count):
    plain, regularized = (
        train_small_model(50_000, shard_count=shard_count, l2_regularization=strength).improvement
        for strength in (0.0, 1.0)
    )
    assert 0 < regularized < plain / 2


def test_sequential_learner_does_not_depend_on_the_round_count():
    settings = {"shard_count": 1, "epoch_count": 2, "negative_sampling_rate": 0.5}
    losses = [train_small_model(5000, round_count=count, **settings).log_loss for count in (2, 7)]
    assert losses[0] == losses[1] < np.inf


@pytest.mark.parametrize("seed", range(4))
def test_mean_prediction_does_not_follow_the_clicks_of_the_last_rounds(seed):
    workload = define_workload(seed, 5, 15, 0.03)
    result = train_small_model(workload=workload, shard_count=4)
    assert result.calibration == pytest.approx(1, abs=0.04)  # 3 standard errors of 6,000 clicks.
