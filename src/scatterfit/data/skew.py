"""How many distinct features a number of consecutive rows has, extrapolated from a sample."""

import math
from typing import NamedTuple

import msgspec

from scatterfit.core.rows import InputSummary

EXPONENT_DECAY = 0.012
"""A field has finitely many values, so its exponent falls this much per e-fold of the rows."""
MIN_ROWS_PER_REPEATING_FEATURE = 16


class FieldSkew(NamedTuple):
    """The values of `field_count` similar fields in a sample."""

    distinct_count: float
    singleton_count: float
    """The values that occur once. Per row, this is the rate at which new values appear."""
    field_count: float = 1


class Skew(msgspec.Struct, frozen=True):
    sample_row_count: int
    fields: tuple[FieldSkew, ...]

    def estimate_feature_count(self, row_count: float) -> float:
        """Return the distinct features in `row_count` rows, by Heaps' law for each field."""
        ratio = row_count / self.sample_row_count
        count = 0.0
        decay = 1 - EXPONENT_DECAY * math.log(ratio)
        for distinct_count, singleton_count, field_count in self.fields:
            growth = ratio ** (decay * singleton_count / distinct_count)
            count += field_count * min(row_count, distinct_count * growth)
        return count

    def estimate_repeating_count(self, row_count: int) -> float:
        """Return about how many features occur often enough in `row_count` rows to be learned.

        Heaps' law overestimates a field's values and Chao's estimator underestimates them, so this
        is their geometric mean. It omits a field in which even the lower one is too rare.
        """
        max_count = row_count / MIN_ROWS_PER_REPEATING_FEATURE
        count = 0.0
        for field in self.fields:
            distinct_count, singleton_count, field_count = field
            repeated_count = distinct_count - singleton_count + 1 / field_count
            lower_count = distinct_count + singleton_count**2 / (2 * repeated_count)
            upper_count = Skew(self.sample_row_count, (field,)).estimate_feature_count(row_count)
            if lower_count <= max_count:
                mean_count = math.sqrt(lower_count * upper_count / field_count)
                count += field_count * min(mean_count, max_count)
        return count


def assume_skew(summary: InputSummary) -> Skew:
    """Return the skew of Criteo-like logs with the columns of `summary`."""
    numeric_count = summary.numeric_count
    count = summary.mean_value_count - numeric_count
    fields = (
        FieldSkew(19_000, 16_000, 0.3 * count),
        FieldSkew(3_000, 1_600, 0.4 * count),
        FieldSkew(50, 0, 0.3 * count + numeric_count),
    )
    return Skew(50_000, fields)
