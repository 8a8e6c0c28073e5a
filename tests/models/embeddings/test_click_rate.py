import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.core.statistics import Statistics
from scatterfit.models.embeddings.click_rate import estimate_click_rate


def estimate_rounds(counts):
    history = [Statistics(row_count, positive_count) for row_count, positive_count in counts]
    return estimate_click_rate(history, np.linspace(0, 1, len(history)).tolist())


def sample_errors(rates):
    """Return the RMS errors of the estimate, of the mean of all rounds, and of the last round."""
    samples = np.random.default_rng(0).binomial(100_000, rates, (200, len(rates)))
    estimates = [estimate_rounds((100_000, count) for count in row).rate for row in samples]
    candidates = np.array([estimates, samples.mean(axis=1) / 100_000, samples[:, -1] / 100_000])
    return np.sqrt(np.mean((candidates - rates[-1]) ** 2, axis=1))


def test_a_constant_rate_is_estimated_nearly_as_well_as_by_the_mean():
    estimate_error, mean_error, _ = sample_errors(np.full(24, 0.001))
    assert estimate_error < 1.4 * mean_error


def test_a_drifting_rate_is_estimated_better_than_by_the_mean_or_the_last_round():
    estimate_error, mean_error, last_error = sample_errors(np.linspace(0.0008, 0.0012, 24))
    assert estimate_error < min(mean_error / 2, last_error)


@pytest.mark.parametrize("counts", [[(0, 0)], [(5, 0), (3, 0)], [(5, 5)]])
def test_equal_labels_give_no_estimate(counts):
    assert estimate_rounds(counts) is None


@given(st.lists(st.tuples(*[st.integers(0, 10**9)] * 2), min_size=1, max_size=50))
def test_estimate_is_finite_for_any_counts(counts):
    estimate = estimate_rounds([(2, 1), *((a + b, a) for a, b in counts)])
    assert -1e-6 <= estimate.rate <= 1 + 1e-6
    assert 0 <= estimate.stationarity <= 1 + 1e-9
