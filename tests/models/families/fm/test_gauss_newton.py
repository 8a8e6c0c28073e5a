import numpy as np
import pytest

from benchmarks.quality.workloads import define_workload, train_model
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from tests.models.helpers import train_rounds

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


def generate_sessions(seed, user_count=1500, row_count=60):
    """Return training and holdout rows in which each user's rows are consecutive."""
    random = np.random.default_rng(seed)
    users = np.arange(user_count).repeat(row_count)
    keys = np.column_stack([users, user_count + random.integers(0, 200, len(users))])
    logits = random.normal(0, 1, user_count + 200)[keys].sum(axis=1)
    hashes = (keys * 2654435761 % 2**32).astype(np.uint32)
    labels = random.random((2, len(users))) < 1 / (1 + np.exp(-logits))
    return [RowBatch(part.astype(np.float32), hashes) for part in labels]


@pytest.mark.parametrize("seed", range(3))
def test_shards_learn_features_that_only_one_shard_sees(seed):
    train, holdout = generate_sessions(seed)
    summary = InputSummary(2, 0, train.row_count, 0.5)
    gains = []
    for count in (1, 16):
        training = TrainingConfig(shard_count=count, round_count=12, schedule="equal")
        configs = resolve_model(ModelConfig(), training, summary)
        model = create_model(*configs, summary, create_grid(count))
        replica, _, _ = train_rounds(model, create_grid(count), train, 12)
        gains.append(
            np.log(2) - model.compute_metrics([replica.evaluate_shard([holdout])]).log_loss
        )
    assert gains[1] > 0.95 * gains[0] > 0
