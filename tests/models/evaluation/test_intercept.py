"""The choice of the intercept, for a model whose logits are right except for a constant."""

from contextlib import suppress

import numpy as np
import pytest

from scatterfit.errors import InvalidInputError
from scatterfit.models.evaluation.intercept import NO_FACTS, fit_intercept, solve_offset
from scatterfit.models.evaluation.logit_sums import LogitSums, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.evaluation.scored_rows import SCORED_ROW

ROW_COUNT = 28_000
STRIDE = 100
DAYS = 14 * np.arange(ROW_COUNT) / ROW_COUNT
MODEL_ERROR = 0.5
WEEKLY = 0.45 * (DAYS % 7 >= 5) + 0.3 * np.sin(2 * np.pi * (DAYS - 15 / 24))
WEEKLY_MEAN = np.log(np.exp(WEEKLY).mean())


def apply_sigmoid(logits):
    return 1 / (1 + np.exp(-logits))


def sum_rows(logits, labels, weights=None, bin_step=1):
    sums = LogitSums(bin_step)
    sums.add_rows(logits.astype(np.float32), labels.astype(np.float32), weights)
    return sum_totals([sums.encode_sums()])


def fit_levels(
    seed, levels, holdout_level=None, is_separate=True, holdout_count=400_000, facts=NO_FACTS
):
    """`levels` and `holdout_level` are added to the true logits."""
    random = np.random.default_rng(seed)
    rows = np.ones(ROW_COUNT, SCORED_ROW)
    logits = random.normal(-3.8, 0.4, ROW_COUNT)
    rows["logit"] = logits + MODEL_ERROR
    rows["stratum_weight"] = STRIDE
    rows["stratum_positive_weight"] = random.binomial(STRIDE, apply_sigmoid(logits + levels))
    holdout = sum_totals([])
    if holdout_level is not None:
        logits = random.normal(-3.8, 0.4, holdout_count)
        labels = random.random(len(logits)) < apply_sigmoid(logits + holdout_level)
        holdout = sum_rows(logits + MODEL_ERROR, labels)
    return fit_intercept(
        rows, int(rows["stratum_positive_weight"].sum()), holdout, is_separate, 1, facts
    )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("levels", "holdout_level", "basis", "expected_level"),
    [
        pytest.param(0, None, "all rows", 0, id="stationary"),
        pytest.param(0, 0, "all rows", 0, id="stationary with a holdout"),
        pytest.param(0, -0.7, None, 0, id="holdout that lost clicks"),
        pytest.param(WEEKLY, None, "all rows", WEEKLY_MEAN, id="ends on Sunday"),
        pytest.param(np.roll(WEEKLY, 2000), 0.45, None, WEEKLY_MEAN, id="Sunday holdout"),
        pytest.param(0.45 * (DAYS >= 10), None, "all rows", 0.15, id="one week"),
        pytest.param(0.45 * (DAYS >= 10), 0, "all rows", 0.15, id="one week and Monday"),
        pytest.param(np.log(-np.expm1(DAYS - 14)), None, "mature rows", 0, id="late labels"),
        pytest.param(np.log(-np.expm1(DAYS - 14)), -1, "mature rows", 0, id="late holdout labels"),
        pytest.param(-20.0 * (DAYS >= 9), 0, "mature rows", 0, id="labels stop"),
        pytest.param(0.03 * DAYS, None, "last rows", 0.42, id="rising"),
        pytest.param(-0.03 * DAYS, -0.42, "holdout", -0.42, id="falling"),
        pytest.param(0.3 * (DAYS >= 11), 0.3, "holdout", 0.3, id="confirmed step"),
    ],
)
def test_offset_reaches_the_level_of_later_rows(seed, levels, holdout_level, basis, expected_level):
    fit = fit_levels(seed, levels, holdout_level)
    assert fit.offset + MODEL_ERROR == pytest.approx(expected_level, abs=0.05)
    assert basis in (None, fit.basis)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="there is only one holdout")
def test_offset_does_not_fit_the_rows_of_the_metrics():
    offsets = [fit_levels(0, -0.03 * DAYS, level).offset for level in (-0.39, -0.45)]
    assert offsets[0] == offsets[1]


def test_late_rise_without_a_holdout_counts_as_a_sale():
    assert fit_levels(0, 0.34 * (DAYS >= 11)).basis == "all rows"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sale gives the same rows")
def test_offset_follows_a_lasting_late_rise_without_a_holdout():
    fit = fit_levels(0, 0.34 * (DAYS >= 11))
    assert fit.offset + MODEL_ERROR == pytest.approx(0.34, abs=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a falling trend gives the same rows")
@pytest.mark.parametrize("cutoff_day", [14, 17])
def test_labels_that_mature_over_days_are_refused_or_get_the_mature_level(cutoff_day):
    mean_delay_days = 7
    with suppress(InvalidInputError):
        fit = fit_levels(0, np.log(-np.expm1((DAYS - cutoff_day) / mean_delay_days)))
        assert fit.offset + MODEL_ERROR == pytest.approx(0, abs=0.05)


@pytest.mark.parametrize("seed", range(5))
def test_small_holdout_does_not_override_a_trend(seed):
    fit = fit_levels(seed, 0.03 * DAYS, 0.42, holdout_count=1000)
    assert fit.offset + MODEL_ERROR == pytest.approx(0.42, abs=0.05)


def test_holdout_that_is_split_from_the_training_rows_is_only_reported():
    fit = fit_levels(0, 0.03 * DAYS, 0.21, is_separate=False)
    assert fit.offset == fit_levels(0, 0.03 * DAYS).offset
    assert fit.holdout_calibration_before == pytest.approx(np.exp(MODEL_ERROR - 0.21), rel=0.04)


def test_calibration_range_covers_a_cycle_but_not_noise():
    assert fit_levels(0, 0).calibration_range == pytest.approx((1, 1), abs=0.01)
    assert fit_levels(0, WEEKLY).calibration_range == pytest.approx((0.77, 1.13), abs=0.03)


@pytest.mark.parametrize("seed", range(60))
def test_any_small_input_gets_a_finite_fit_or_lacks_a_class(seed):
    random = np.random.default_rng(seed)
    rows = np.zeros(random.choice([1, 2, 111, 112, 113, 500]), SCORED_ROW)
    labels = random.random(len(rows)) < random.choice([0.01, 0.5, 0.99])
    labels = np.sort(labels)[:: random.choice([1, -1])] if seed % 2 else labels
    rows["logit"] = random.normal(0, random.choice([0, 1, 50]), len(rows))
    rows["weight"] = rows["stratum_weight"] = random.random(len(rows)) > random.choice([0, 0.5])
    rows["stratum_positive_weight"] = rows["weight"] * labels
    holdout = sum_rows(rows["logit"][:20], random.random(len(rows[:20])) < 0.5)
    with np.errstate(all="raise"):
        fit = fit_intercept(rows, int(labels.sum()), holdout, bool(seed % 3))
    assert (fit is None) == (len(set(labels[rows["weight"] > 0])) < 2)
    assert fit is None or np.isfinite([fit.offset, *fit.calibration_range]).all()


@pytest.mark.parametrize("rate", [0.001, 0.3, 0.95])
def test_solved_offset_gives_the_rate(rate):
    random = np.random.default_rng(0)
    logits = random.normal(-2, 1.5, 1000).astype(np.float32)
    weights = random.exponential(1, 1000).astype(np.float32)
    predictions = apply_sigmoid(logits + solve_offset(logits, weights, rate))
    assert np.average(predictions, weights=weights) == pytest.approx(rate, rel=1e-3)


@pytest.mark.parametrize("bin_step", [1, 16])
def test_shifted_totals_give_the_metrics_of_shifted_logits(bin_step):
    random = np.random.default_rng(0)
    logits = random.normal(-3, 1, 50_000)
    labels = random.random(len(logits)) < apply_sigmoid(logits)
    weights = random.uniform(0.5, 2, len(logits)).astype(np.float32)
    actual = derive_metrics(sum_rows(logits, labels, weights, bin_step).shift_logits(0.75))
    expected = derive_metrics(sum_rows(logits + 0.75, labels, weights, bin_step))
    for name in ("log_loss", "normalized_entropy", "auc", "calibration"):
        assert getattr(actual, name) == pytest.approx(getattr(expected, name), rel=1e-5)
