"""The merge rule's constants depend on the label noise, and so on the clicks in the input."""

from typing import NamedTuple

from scatterfit.core.rows import InputSummary
from scatterfit.kernels.arithmetic import compute_log

CLICK_COUNTS = (1_000, 100_000, 20_000_000)
"""The click counts for which constants are given."""
MIN_SCALED_ROUND_COUNT = 6
"""Shorter runs cannot correct an overshoot, so they get the smaller steps of the largest inputs."""


class ClickCountWeights(NamedTuple):
    """The weights of `CLICK_COUNTS`, which sum to 1."""

    low_weight: float
    medium_weight: float
    high_weight: float

    def interpolate(self, low: float, medium: float, high: float) -> float:
        """Return the value of a constant that has these values at `CLICK_COUNTS`."""
        return self.low_weight * low + self.medium_weight * medium + self.high_weight * high


HIGH_CLICK_COUNT_WEIGHTS = ClickCountWeights(0.0, 0.0, 1.0)


def derive_click_count_weights(summary: InputSummary, round_count: int) -> ClickCountWeights:
    """Return weights that are linear in the logarithm of the click count, and constant outside."""
    low_count, medium_count, high_count = CLICK_COUNTS
    click_count = max(summary.effective_row_count * summary.positive_rate, low_count)
    if click_count >= high_count or round_count < MIN_SCALED_ROUND_COUNT:
        return HIGH_CLICK_COUNT_WEIGHTS
    if click_count < medium_count:
        fraction = compute_log(click_count / low_count) / compute_log(medium_count / low_count)
        return ClickCountWeights(1 - fraction, fraction, 0.0)
    fraction = compute_log(click_count / medium_count) / compute_log(high_count / medium_count)
    return ClickCountWeights(0.0, 1 - fraction, fraction)
