"""The default of `training.negative_sampling_rate`, and the defaults that follow from it."""

import pytest
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rate_model import RateModel
from scatterfit.core.rows import HeadSummary, InputSummary
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.schedule_defaults import PILOT_ROW_COUNT

LARGE = InputSummary(20, 0, 5 * 10**9, 0.02, rate_model=RateModel((), (1.0,)))


def resolve_training(summary, model_type="deepfm", **keys):
    return resolve_model(ModelConfig(type=model_type), TrainingConfig(**keys), summary)[1]


def get_rate(model_type="deepfm", **changes):
    return resolve_training(replace(LARGE, **changes), model_type).negative_sampling_rate


@pytest.mark.parametrize("model_type", ["fm", "linear", "deepfm"])
def test_rate_falls_with_the_size_and_rises_with_the_click_rate(model_type):
    rates = [get_rate(model_type, row_count=count * 10**6) for count in (30, 150, 300, 5000)]
    assert 1 == rates[0] > rates[1] > rates[2] > rates[3] > 0.15
    rates = [get_rate(model_type, positive_rate=rate) for rate in (0.25, 0.05, 0.02, 0.0001)]
    assert 1 == rates[0] > rates[1] > rates[2] > rates[3] >= 0.1


@pytest.mark.parametrize(
    "changes", [{"unit_weight": 40.0, "mean_weight": 5.0}, {"positive_rate": 0.0}], ids=str
)
def test_weighted_rows_and_samples_without_a_click_are_not_sampled(changes):
    assert get_rate(**changes) == 1


def test_unknown_segments_keep_half_of_the_negative_rows():
    assert get_rate(rate_model=None) == 0.5


def test_head_with_a_high_rate_prevents_sampling_unless_it_is_conditional():
    heads = HeadSummary(0.02, 1.0), HeadSummary(0.3, 1.0)
    assert get_rate(heads=heads) == 1
    assert get_rate(heads=heads, conditional_label_indices=(1,)) == get_rate()


@pytest.mark.parametrize("rate", [1.0, 0.05])
def test_pilot_has_the_same_trained_rows_at_the_rate_of_the_job(rate):
    training = resolve_training(LARGE, shard_count=16, negative_sampling_rate=rate)
    assert training.negative_sampling_rate == rate
    row_count = training.pilot_fraction * LARGE.row_count * (0.02 + 0.98 * rate)
    assert row_count == pytest.approx(PILOT_ROW_COUNT)


def test_very_large_shards_of_deepfm_get_fewer_rounds_unless_the_job_sets_them():
    small = replace(LARGE, row_count=50_000_000)
    counts = [resolve_training(summary, shard_count=16).round_count for summary in (small, LARGE)]
    assert counts[0] > counts[1] >= 40
    assert resolve_training(LARGE, shard_count=16, round_count=200).round_count == 200
    assert resolve_training(LARGE, shard_count=16, epoch_count=2).round_count == 2 * counts[0]
