import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.defaults import resolve_model


@pytest.mark.parametrize("model_type", ["deepfm", "dcn"])
@pytest.mark.parametrize(
    ("row_count", "shard_count", "round_count", "pilot_fraction"),
    [
        (100, 4, 6, 0),
        (8_000_000, 4, 32, 0.1),
        (8_000_000, 300, 26, 0.375),
        (500_000_000, 32, 91, 0.002),
    ],
)
def test_networks_share_a_schedule(model_type, row_count, shard_count, round_count, pilot_fraction):
    summary = InputSummary(39, numeric_count=0, row_count=row_count, positive_rate=0.3)
    training = TrainingConfig(shard_count=shard_count)
    _, training = resolve_model(ModelConfig(type=model_type), training, summary)
    assert (training.round_count, training.pilot_fraction) == (round_count, pilot_fraction)
    assert training.schedule == ("ramped" if row_count >= 10**6 * shard_count else "strided")


@pytest.mark.parametrize(("model_type", "has_pilot"), [("deepfm", True), ("dcn", False)])
def test_only_deepfm_has_a_pilot_round_on_many_tiny_shards(model_type, has_pilot):
    summary = InputSummary(39, numeric_count=0, row_count=100, positive_rate=0.03)
    _, training = resolve_model(
        ModelConfig(type=model_type), TrainingConfig(shard_count=8), summary
    )
    assert (training.round_count, training.pilot_fraction > 0) == (6, has_pilot)
