"""Chooses the last bin of a timestamp, which gets all later rows. See journal/timestamp-bins.md.

A last quantile would give those rows the click rate of the last hours. So the last bin covers whole
weeks, and is divided by an hour that recurs. Older values keep their quantiles, which preserves a
feature such as a sign-up time.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import Field

LAST_BIN_HOUR_COUNT = 4 * 168
MIN_WEEKLY_HOUR_COUNT = 320
"""A sample of two weeks spans this many hours. In one week, a trend looks like a weekly cycle."""
MIN_DIVIDED_SHARE = 0.25
"""A last bin with a smaller share of the values has too few rows to be divided."""
OUTLIER_SHARE = 0.005


def add_time_cycle(field: Field, column: NDArray[np.float32], time_unit: int) -> Field:
    """Return `field`, which has the quantiles of `column` as boundaries, with its new last bin."""
    units_per_hour = 3600 * time_unit
    values = column[np.isfinite(column) & (column != 0)].astype(np.float64)
    end = float(np.quantile(values, 1 - OUTLIER_SHARE, method="lower"))
    start = end - LAST_BIN_HOUR_COUNT * units_per_hour
    recent_values = values[values >= start]
    if len(recent_values) >= (1 - OUTLIER_SHARE) * len(values):
        start = min(start, 1.0)  # Avoids an untrained bin. 0 is a common default value.
    boundaries = (*(boundary for boundary in field.boundaries if boundary < start), start)
    field = replace(field, boundaries=boundaries)
    if len(recent_values) < MIN_DIVIDED_SHARE * len(values):
        return field
    span = end - np.quantile(recent_values, OUTLIER_SHARE, method="lower")
    hour_count = 168 if span >= MIN_WEEKLY_HOUR_COUNT * units_per_hour else 24
    return replace(field, cycle_hour_count=hour_count, units_per_hour=units_per_hour)
