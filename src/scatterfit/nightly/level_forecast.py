"""Forecasts a chain's level from its daily changes. See journal/chain-level.md."""

import datetime
import math
from collections.abc import Mapping
from statistics import median

WEEK_COUNT = 5
MIN_GAIN = 0.005
"""The squared error that the weekly rule must save: that of one day with an error of 7%."""

LevelChanges = Mapping[datetime.date, float]
"""By a run's date, its model's level over that of the previous date's model on the same rows."""


def forecast_level_ratio(
    changes: LevelChanges, date: datetime.date, day_count: int
) -> float | None:
    """Return the change from `date` to `day_count` days later, or None to keep the run's own level.

    The weekly rule applies only if it has predicted `changes` better than a constant level.
    """
    gain = math.fsum(
        _compute_squared_error(change)
        - _compute_squared_error(change / _repeat_change(changes, day))
        for day, change in changes.items()
    )
    if gain < MIN_GAIN:
        return None
    days = (date + datetime.timedelta(index + 1) for index in range(day_count % 7))
    return math.prod((_repeat_change(changes, day) for day in days), start=1.0)


def _repeat_change(changes: LevelChanges, date: datetime.date) -> float:
    """Return the median of the same weekday, of two the smaller change, so that no step recurs."""
    days = (date - datetime.timedelta(weeks=index + 1) for index in range(WEEK_COUNT))
    values = [changes[day] for day in days if day in changes]
    return median(values if len(values) % 2 else [*values, 1.0])


def _compute_squared_error(ratio: float) -> float:
    """Approximates the squared logarithm with operations that every CPU rounds alike."""
    return ratio + 1 / ratio - 2
