"""The gate compares two models' levels on the same rows, whatever rows the run's metrics have."""

import pytest

from scatterfit.core.metrics import Metrics
from scatterfit.service.runs.comparison import _compare_scores
from scatterfit.service.runs.scoring import Scores


@pytest.mark.parametrize("exact_calibration", [2.2, 0.96])
def test_ratio_of_two_calibrations_is_that_on_the_sample(exact_calibration):
    """The metrics omit the rows before a late label, which the sample has."""
    new, old = (Scores(Metrics(calibration=value), None, []) for value in (2.2, 2.0))
    comparison = _compare_scores(new, old, Metrics(calibration=exact_calibration))
    ratio = comparison.candidate.calibration / comparison.incumbent.calibration
    assert ratio == pytest.approx(1.1)
