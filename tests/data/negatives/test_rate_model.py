"""The rate model and each row's sampling rate, against the click rates that generated the rows."""

from dataclasses import replace

import numpy as np
import pytest

from scatterfit.config.model import TrainingConfig, resolve_training
from scatterfit.core.rate_model import MIN_RELATIVE_RATE, RateField
from scatterfit.core.rows import HeadSummary, InputSummary, RowBatch
from scatterfit.data.negatives.rate_fitting import fit_rate_model
from scatterfit.data.negatives.rates import (
    SLOT_COUNT,
    compute_negative_rates,
    multiply_by_field,
)

SURFACE_RATES = np.array([0.0005, 0.01, 0.03, 0.3])
SURFACE_SHARES = [0.5, 0.3, 0.19, 0.01]
POSITION_EFFECTS = np.array([1.5, 1.0, 0.5])
NOISE, SURFACE, USER, POSITION, SURFACE_COPY = FIELDS = range(5)


def generate_rows(row_count, seed=0, surface_rates=SURFACE_RATES):
    """Return the rows and their true probabilities."""
    random = np.random.default_rng(seed)
    surfaces = random.choice(4, row_count, p=SURFACE_SHARES)
    positions = random.integers(0, 3, row_count)
    noise = random.integers(0, 100, row_count)
    values = np.stack([noise, surfaces, np.arange(row_count), positions, surfaces + 9], axis=1)
    probabilities = surface_rates[surfaces] * POSITION_EFFECTS[positions]
    labels = np.float32(random.random(row_count) < probabilities)
    return RowBatch(labels, np.uint32(values * 2654435761 % 2**32)), probabilities


def compute_rates(model, rows, mean_rate, heads=()):
    summary = InputSummary(len(FIELDS), 0, 10**9, 0.012, heads=heads, rate_model=model)
    training = TrainingConfig(negative_sampling_rate=mean_rate)
    training = resolve_training(training, shard_count=1, round_count=1)
    return np.column_stack(np.broadcast_arrays(*compute_negative_rates(training, summary, rows)))


@pytest.fixture(scope="module")
def model():
    return fit_rate_model([generate_rows(300_000)[0]], FIELDS)


def test_model_has_each_effect_once_and_no_noise(model):
    assert [field.index for field in model.fields] == [SURFACE, POSITION]


@pytest.mark.parametrize("mean_rate", [0.01, 0.15, 0.6, 0.99])
def test_rates_are_bounded_and_have_the_requested_mean(model, mean_rate):
    rates = compute_rates(model, generate_rows(100_000, seed=1)[0], mean_rate)
    assert rates.mean() == pytest.approx(mean_rate, rel=0.06)
    assert rates.min() >= np.float32(MIN_RELATIVE_RATE * mean_rate)
    assert rates.max() <= 1


def test_every_segment_gains_about_the_same_variance(model):
    rows, probabilities = generate_rows(100_000, seed=1)
    rates = compute_rates(model, rows, 0.15)[:, 0]
    increases = probabilities * (1 - rates) / rates
    assert increases.max() < 0.08  # A uniform rate would add 2.55 in the highest segment.
    assert increases[probabilities >= 0.005].min() > 0.03


def test_rate_of_one_and_further_heads_ignore_the_model(model):
    rows, _ = generate_rows(100)
    assert compute_rates(model, rows, 1.0).tolist() == [[1.0]]
    rates = compute_rates(model, rows, 0.25, (HeadSummary(0.012, 1.0), HeadSummary(0.2, 1.0)))
    assert set(rates[:, 1]) == {0.25}
    assert len(set(rates[:, 0])) > 3


def test_sample_that_lacks_most_positives_adds_no_effect():
    rows, _ = generate_rows(200_000)
    partial, _ = generate_rows(200_000, seed=1, surface_rates=SURFACE_RATES / 5)
    hashes = partial.hashes.copy()
    hashes[:, NOISE] = 1  # Like an hour, which is constant in a short sample.
    model = fit_rate_model([rows, replace(partial, hashes=hashes)], FIELDS)
    assert [field.index for field in model.fields] == [SURFACE, POSITION]


def test_too_few_positives_give_no_model_and_noise_gives_uniform_rates():
    assert fit_rate_model([generate_rows(10_000)[0]], FIELDS) is None
    assert fit_rate_model([], FIELDS) is None
    rows, _ = generate_rows(100_000)
    model = fit_rate_model([rows], [NOISE, USER])
    assert model.fields == ()
    assert compute_rates(model, rows, 0.25).tolist() == [[0.25]]


def test_values_with_one_slot_keep_their_multipliers():
    last = SLOT_COUNT - 1
    field = RateField(0, (last, last + SLOT_COUNT, 0), (2.0, 3.0, 5.0))
    products = np.ones(5, np.float32)
    multiply_by_field(products, field, np.uint32([*field.hashes, last + 2 * SLOT_COUNT, 7]))
    assert products.tolist() == [2, 3, 5, 1, 1]
