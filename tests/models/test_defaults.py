import pytest
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.errors import InvalidJobError
from scatterfit.models.interface.defaults import resolve_model
from tests.models.helpers import SUMMARY, resolve_configs


def test_defaults_are_filled_and_explicit_values_are_kept():
    model, training = resolve_configs(parameter_count=None, round_count=5)
    assert model.parameter_count and training.linear_learning_rate and training.factor_learning_rate
    assert (training.round_count, training.schedule) == (5, "strided")
    assert training.divergence_check_fraction == 1
    assert resolve_model(model, training, SUMMARY) == (model, training)


@pytest.mark.parametrize(
    ("row_count", "expected"),
    [
        (1_650_000_000, 10),
        (1_100_000_000, 12),
        (900_000_000, 12),
        (240_000_000, 16),
        (30_000_000, 24),
        (900, 6),
    ],
)
def test_round_count_follows_from_the_rows_per_shard(row_count, expected):
    summary = replace(SUMMARY, row_count=row_count)
    _, training = resolve_model(ModelConfig(), TrainingConfig(shard_count=300), summary)
    assert training.round_count == expected


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({}, (0.001, "strided", 10)),
        ({"round_count": 9}, (0.001, "strided", 9)),
        ({"schedule": "equal"}, (0.001, "equal", 10)),
        ({"pilot_fraction": 0.0}, (0, "strided", 12)),
        ({"epoch_count": 2}, (0, "strided", 24)),
    ],
)
def test_large_job_has_fewer_rounds_only_with_a_pilot_round(keys, expected):
    summary = replace(SUMMARY, row_count=10**9)
    _, training = resolve_model(ModelConfig(), TrainingConfig(shard_count=24, **keys), summary)
    assert (training.pilot_fraction, training.schedule, training.round_count) == expected


@pytest.mark.parametrize(
    ("row_count", "parameter_count", "expected"),
    [(900, 300_000, 12), (900, 5_000_000, 1), (2 * 10**7, 5 * 10**7, 4), (10**9, 5 * 10**7, 12)],
)
def test_one_shard_commits_a_large_table_less_often(row_count, parameter_count, expected):
    model = ModelConfig(parameter_count=parameter_count)
    summary = replace(SUMMARY, row_count=row_count)
    assert resolve_model(model, TrainingConfig(shard_count=1), summary)[1].round_count == expected


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"parameter_count": 7}, "parameter_count is 7"),
        ({"parameter_count": 10**12}, "parameter_count is 1000000000000"),
        ({"epoch_count": 3, "round_count": 2}, "epoch_count is 3"),
    ],
)
def test_invalid_settings_are_rejected(settings, message):
    with pytest.raises(InvalidJobError, match=message):
        resolve_configs(**settings)


@pytest.mark.parametrize(
    ("row_count", "expected"), [(10_000, 97_500), (400_000, 10**6), (10**6, 2_437_500)]
)
def test_large_default_table_has_more_values_per_hash_bucket(row_count, expected):
    summary = replace(SUMMARY, row_count=row_count, field_count=39)
    model, _ = resolve_model(ModelConfig(type="linear"), TrainingConfig(), summary)
    assert model.parameter_count == expected
