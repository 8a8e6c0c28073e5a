import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.defaults import resolve_model


@pytest.mark.parametrize(
    ("row_count", "dense_rate"), [(100, 0.0007), (200_000_000, 0.00035), (10**10, 0.0003)]
)
def test_dense_rate_follows_the_row_count(row_count, dense_rate):
    summary = InputSummary(39, numeric_count=0, row_count=row_count, positive_rate=0.03)
    _, training = resolve_model(ModelConfig(type="deepfm"), TrainingConfig(shard_count=8), summary)
    assert training.dense_learning_rate == dense_rate
