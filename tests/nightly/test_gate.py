"""The gate's allowance for the sampling noise of a holdout."""

import numpy as np
import pytest

from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.metrics import Metrics
from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.nightly.gate import Comparison, estimate_ratio_error, list_gate_failures
from scatterfit.protocol.manifest import Evaluation


def test_standard_error_matches_the_spread_of_the_ratio():
    random = np.random.default_rng(0)
    incumbent = random.normal(0.3, 0.02, (2000, 16))
    candidate = incumbent + random.normal(0, 0.001, incumbent.shape)
    errors = list(map(estimate_ratio_error, candidate.tolist(), incumbent.tolist()))
    ratios = candidate.mean(axis=1) / incumbent.mean(axis=1)
    assert np.mean(errors) == pytest.approx(ratios.std(), rel=0.1)


@pytest.mark.parametrize(("round_count", "failure_count"), [(1, 0), (2, 1)])
def test_loss_of_the_untrained_model_does_not_refuse_a_single_round(round_count, failure_count):
    history = [Statistics(1000, 500, round(1000 * np.log(2) * LOSS_SCALE))] * round_count
    evaluation = Evaluation(model_digest="", metrics=Metrics(0.6, 0.9, 0.7, 1.0))
    assert len(list_gate_failures(RegistryConfig(), evaluation, history, None)) == failure_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a healthy holiday gives the same metrics"
)
def test_night_that_lost_a_sixth_of_its_training_clicks_is_refused():
    candidate, incumbent = Metrics(0.303, 0.909, 0.7, 0.837), Metrics(0.3, 0.9, 0.7, 1.0)
    history = [Statistics(1000, 100, 300 * LOSS_SCALE)] * 3
    evaluation = Evaluation(model_digest="", metrics=candidate)
    assert list_gate_failures(
        RegistryConfig(), evaluation, history, Comparison(candidate, incumbent, 1.0)
    )


@pytest.mark.parametrize(
    ("old_auc", "new_auc", "is_refused"),
    [
        pytest.param(0.9238, 0.9811, False, id="ten times the rows"),
        pytest.param(0.9368, 0.9860, False, id="linear to deepfm"),
        pytest.param(0.6920, 0.8164, False, id="the strongest feature"),
        pytest.param(0.9950, 1.0, False, id="deterministic labels"),
        pytest.param(0.8164, 0.9505, True, id="noisy leak"),
        pytest.param(0.9811, 1.0, True, id="leak beside strong features"),
    ],
)
def test_implausible_gain_is_refused(old_auc, new_auc, is_refused):
    comparison = Comparison(Metrics(0.1, 0.3, new_auc, 1.0), Metrics(0.3, 0.9, old_auc, 1.0))
    evaluation = Evaluation(model_digest="", metrics=comparison.candidate)
    history = [Statistics()]
    failures = list_gate_failures(RegistryConfig(), evaluation, history, comparison)
    assert ["registry.max_auc_gain_share" in text for text in failures] == [True] * is_refused
    assert not list_gate_failures(
        RegistryConfig(max_auc_gain_share=1), evaluation, history, comparison
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a valid model can have that AUC")
@pytest.mark.parametrize(
    ("old_auc", "new_auc"),
    [
        pytest.param(None, 1.0, id="first model with a copy of the label"),
        pytest.param(0.816, 0.902, id="leak in half of the positive rows"),
    ],
)
def test_leaked_label_is_refused(old_auc, new_auc):
    candidate = Metrics(0.1, 0.3, new_auc, 1.0)
    comparison = Comparison(candidate, Metrics(0.3, 0.9, old_auc, 1.0)) if old_auc else None
    evaluation = Evaluation(model_digest="", metrics=candidate)
    assert list_gate_failures(RegistryConfig(), evaluation, [Statistics()], comparison)


def test_groups_without_rows_are_ignored():
    assert estimate_ratio_error([0.3, None, None], [0.2, None, None]) == 0


@pytest.mark.parametrize(
    ("ratio", "standard_error", "is_refused"),
    [(1.0024, 0.0, True), (1.0024, 0.0005, False), (1.004, 0.0005, True), (1.006, 0.1, True)],
)
def test_noise_raises_the_bound_only_up_to_its_limit(ratio, standard_error, is_refused):
    candidate, incumbent = (Metrics(0.3 * factor, 0.9, 0.7, 1.0) for factor in (ratio, 1))
    comparison = Comparison(candidate, incumbent, ratio, standard_error)
    evaluation = Evaluation(model_digest="", metrics=candidate)
    failures = list_gate_failures(RegistryConfig(), evaluation, [], comparison)
    assert any("max_log_loss_ratio" in failure for failure in failures) == is_refused


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without an allowance, noise refuses healthy nights"
)
def test_ratio_above_max_log_loss_ratio_is_refused_despite_noise():
    candidate, incumbent = (Metrics(0.3 * factor, 0.9, 0.7, 1.0) for factor in (1.004, 1))
    comparison = Comparison(candidate, incumbent, 1.004, 0.0015)
    evaluation = Evaluation(model_digest="", metrics=candidate)
    config = RegistryConfig(max_log_loss_ratio=1.002)
    failures = list_gate_failures(config, evaluation, [], comparison)
    assert any("max_log_loss_ratio" in failure for failure in failures)
