"""A small model of the click rate, which sets each row's sampling rate. Imports no kernel.

Keeping the negative rows whose click probability is `p` at the rate `r` multiplies the variance of
what is learned from them by `1 + p * (1 - r) / r`. So the odds of keeping a row are proportional
to its predicted `p`, which adds the same variance in every segment. The model affects only the
efficiency: training corrects for any rates. See journal/sampling-quality.md.
"""

import math
from functools import lru_cache

import msgspec

MIN_RELATIVE_RATE = 1 / 8
"""No row's rate is below this multiple of the mean, since the model may underestimate it."""
BISECTION_STEP_COUNT = 50


class RateField(msgspec.Struct, frozen=True):
    """The effect of one field. A value that is not among `hashes` has the multiplier 1."""

    index: int
    """The column of `RowBatch.hashes`."""
    hashes: tuple[int, ...]
    multipliers: tuple[float, ...]


class RateModel(msgspec.Struct, frozen=True):
    """A row's click rate is proportional to the product of its fields' multipliers."""

    fields: tuple[RateField, ...]
    """Empty if the sample shows that no field matters."""
    products: tuple[float, ...]
    """The mean product in each of some equally large groups of rows, in ascending order."""

    def compute_mean_rate(self, odds_scale: float, min_rate: float = 0.0) -> float:
        """Return the mean rate if the odds of keeping a row are `odds_scale` times its product."""
        odds = (odds_scale * product for product in self.products)
        return math.fsum(max(value / (1 + value), min_rate) for value in odds) / len(self.products)

    @property
    def mean_product(self) -> float:
        return math.fsum(self.products) / len(self.products)


@lru_cache(maxsize=16)
def solve_odds_scale(model: RateModel, mean_rate: float) -> float:
    """Return the scale at which the bounded rates have `mean_rate`, which must be below 1."""
    low, high = 1e-9, 1e9
    for _ in range(BISECTION_STEP_COUNT):
        middle = math.sqrt(low * high)
        if model.compute_mean_rate(middle, MIN_RELATIVE_RATE * mean_rate) < mean_rate:
            low = middle
        else:
            high = middle
    return high
