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

    few: float
    some: float
    many: float

    def interpolate(self, few: float, some: float, many: float) -> float:
        """Return the value of a constant that has these values at `CLICK_COUNTS`."""
        return self.few * few + self.some * some + self.many * many


def derive_click_count_weights(summary: InputSummary, round_count: int) -> ClickCountWeights:
    """Return weights that are linear in the logarithm of the click count, and constant outside."""
    few, some, many = CLICK_COUNTS
    click_count = max(summary.row_count * summary.positive_rate, few)
    if click_count >= many or round_count < MIN_SCALED_ROUND_COUNT:
        return ClickCountWeights(0.0, 0.0, 1.0)
    if click_count < some:
        fraction = compute_log(click_count / few) / compute_log(some / few)
        return ClickCountWeights(1 - fraction, fraction, 0.0)
    fraction = compute_log(click_count / some) / compute_log(many / some)
    return ClickCountWeights(0.0, 1 - fraction, fraction)
