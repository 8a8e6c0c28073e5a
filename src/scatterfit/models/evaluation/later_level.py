"""Which click rate the rows after the logs have, judged by the cells of the training rows."""

import math
from itertools import pairwise
from statistics import median, median_high
from typing import NamedTuple

import numpy as np

from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR
from scatterfit.models.evaluation.cells import (
    CELL_COUNT,
    DEVIATION_COUNT,
    WINDOW_CELL_COUNT,
    Cells,
    Reals,
    list_changes,
    sum_values,
    sum_windows,
)

IMMATURE_RATIO = 0.7
"""Labels are incomplete if the last cell has less than this of the last quarter's level."""
MAX_GRADUAL_CHANGE = 0.1
"""A larger change of the click rate between adjacent windows may be the start of a weekend."""
EXTRAPOLATED_WINDOW_COUNT = 0.25
MAX_HOLDOUT_FACTOR = 1.5
"""The holdout moves the level by at most this multiple of the change in the last training rows."""
LAST_ROWS_POSITIVE_COUNT = 625
"""The last rows miss the later level by about 4%, as does a holdout with this many positives."""
MIN_WEEKLY_DAY_COUNT = 12
"""In logs that span this many days, the last week can replace the level of all rows."""
MIN_PEAK_FALL = 0.2
"""Only a weekend with almost twice the click rate puts weekdays this far below the week's level."""


class HoldoutLevel(NamedTuple):
    change: float
    """The holdout's level relative to that of all training rows, minus 1."""
    positive_count: int


def _lacks_last_positives(cells: Cells, cell_count: int) -> bool:
    quarter = Cells(*(values[-CELL_COUNT // 4 :] for values in cells))
    level = sum_values(quarter.observed) / sum_values(quarter.expected)
    _, observed, predicted, excess_variance = (sum_values(values[-cell_count:]) for values in cells)
    expected = level * predicted
    share = min(expected, predicted) / sum_values(quarter.expected)
    variance = expected + level * level * excess_variance
    variance += share * share * sum_values(quarter.excess_variances)
    return observed + DEVIATION_COUNT * math.sqrt(variance) <= IMMATURE_RATIO * expected


def count_mature_cells(cells: Cells) -> int:
    """If the last cells lack positives, leave out the last windows that have an unusual level."""
    if not any(_lacks_last_positives(cells, count) for count in (1, WINDOW_CELL_COUNT // 2)):
        return CELL_COUNT
    changes = list_changes(cells)
    low, _ = _get_usual_range(changes)
    start = next(index for index in reversed(range(len(changes))) if changes[index] >= low)
    return min(start + WINDOW_CELL_COUNT, CELL_COUNT - 1)


class _Days(NamedTuple):
    """Selects cells by their age in days, where 0 is the end of the logs."""

    cells: Cells
    times: Reals

    def select_days(self, first_age: int, last_age: int) -> slice:
        bounds = self.times[-1] - MICROSECONDS_PER_DAY * np.array([first_age, last_age])
        start, end = np.searchsorted(self.times, bounds + MICROSECONDS_PER_HOUR)
        return slice(min(start, end - 1), end)

    def compute_level(self, first_age: int, last_age: int) -> float:
        part = self.select_days(first_age, last_age)
        _, observed, expected, _ = self.cells
        return (sum_values(observed[part]) + 1) / (sum_values(expected[part]) + 1)

    def compute_error(self, first_age: int, last_age: int) -> float:
        """Return the standard error of `compute_level`."""
        part = self.select_days(first_age, last_age)
        expected = sum_values(self.cells.expected[part])
        return math.sqrt(expected + sum_values(self.cells.excess_variances[part])) / expected

    def count_days(self) -> float:
        return float(self.times[-1] - self.times[1]) / MICROSECONDS_PER_DAY

    def has_monthly_cycle(self, level: float) -> bool:
        """Return whether the logs had at least half of the change to `level` a month earlier."""
        if self.count_days() <= 32:
            return False
        return 2 * (self.compute_level(31, 30) - 1) * (level - 1) > (level - 1) ** 2


def estimate_weekly_change(cells: Cells, times: Reals | None, follows_last_day: bool) -> float:
    """Return the change that a comparison of weeks shows, or 0 if it is small or they are too few.

    It is the median of three levels: the last week, the last day, and that day without the effect
    that it had a week earlier. A weekend, a sale or a step misleads only one of them. Unless
    `follows_last_day`, the result is limited to the last week's level.
    """
    if times is None or (days := _Days(cells, times)).count_days() < MIN_WEEKLY_DAY_COUNT:
        return 0.0
    day_effect = days.compute_level(8, 7) / days.compute_level(14, 7)
    day_level = days.compute_level(1, 0)
    levels = days.compute_level(7, 0), day_level, day_level / day_effect
    level = median(levels)
    level = level if follows_last_day else median((1, level, levels[0]))
    if days.has_monthly_cycle(level):
        return 0.0
    error = days.compute_error(7 if level == levels[0] else 1, 0)
    return level - 1 if abs(level - 1) > max(MAX_GRADUAL_CHANGE, DEVIATION_COUNT * error) else 0.0


def estimate_weekly_trend(cells: Cells, times: Reals | None) -> float:
    """Return the change if each of the last days has moved the same way within a week, or else 0.

    No weekly cycle does that. The last week's level is extrapolated to the end of the logs by the
    median change between consecutive days, which is 0 after a step.
    """
    if times is None or (days := _Days(cells, times)).count_days() < MIN_WEEKLY_DAY_COUNT:
        return 0.0
    ages = range(min(round(days.count_days()), 14))
    levels = [days.compute_level(age + 1, age) for age in ages]
    growths = [later / earlier - 1 for later, earlier in zip(levels, levels[7:], strict=False)]
    week_level = days.compute_level(7, 0)
    is_consistent = all(growth * (week_level - 1) > 0 for growth in growths)
    if not is_consistent or abs(week_level - 1) <= DEVIATION_COUNT * days.compute_error(7, 0):
        return 0.0
    daily_growth = median(later / earlier - 1 for later, earlier in pairwise(levels))
    weekly_growth = median((0, 7 * daily_growth, min(median(growths), growths[0], key=abs)))
    level = week_level * (1 + weekly_growth / 2)
    return 0.0 if days.has_monthly_cycle(level) else level - 1


def estimate_fall_after_peak(
    cells: Cells, times: Reals | None, holdout: HoldoutLevel | None
) -> float:
    """Return the change to the usual level if a few days, such as a sale, dominate all rows, or 0.

    Most days, the last day and the holdout must each be far below the level of all rows.
    """
    if times is None or holdout is None:
        return 0.0
    if not 1 <= (days := _Days(cells, times)).count_days() <= CELL_COUNT:  # A day needs a cell.
        return 0.0
    levels = [days.compute_level(age + 1, age) for age in range(round(days.count_days()))]
    changes = median_high(levels) - 1, levels[0] - 1, holdout.change
    min_fall = max(MIN_PEAK_FALL, DEVIATION_COUNT * days.compute_error(1, 0))
    return median(changes) if max(changes) < -min_fall else 0.0


def estimate_lasting_change(
    cells: Cells, holdout: HoldoutLevel | None, is_fall_real: bool
) -> float:
    """Return the relative change of the level from all training rows to later ones."""
    changes = list_changes(cells)
    slope = changes[-1] - changes[-1 - WINDOW_CELL_COUNT]
    last_change = float(changes[-1] + EXTRAPOLATED_WINDOW_COUNT * max(slope, -1 - changes[-1]))
    variance = sum_windows(cells.expected + cells.excess_variances)[-1]
    if abs(last_change) * sum_windows(cells.expected)[-1] <= DEVIATION_COUNT * math.sqrt(variance):
        return 0.0
    limit = _measure_novelty(last_change, changes)
    if last_change > 0 or not is_fall_real:
        limit -= 2 * _measure_abrupt_change(cells)
    change = limit_change(last_change, limit)
    if holdout is None:
        return change
    bound = math.copysign(MAX_HOLDOUT_FACTOR, holdout.change) * last_change
    limit = min(_measure_novelty(holdout.change, changes), bound)
    holdout_share = holdout.positive_count / (holdout.positive_count + LAST_ROWS_POSITIVE_COUNT)
    return change + holdout_share * (limit_change(holdout.change, limit) - change)


def _measure_abrupt_change(cells: Cells) -> float:
    """Return by how much the click rate of the last third jumps beyond a gradual change."""
    rates = sum_windows(cells.observed) / sum_windows(cells.weights)
    jumps = np.abs(rates[WINDOW_CELL_COUNT:] - rates[:-WINDOW_CELL_COUNT])
    mean_rate = sum_values(cells.observed) / sum_values(cells.weights)
    return max(0.0, float(jumps[-CELL_COUNT // 3 :].max()) / mean_rate - MAX_GRADUAL_CHANGE)


def _get_usual_range(changes: Reals) -> tuple[float, float]:
    """A level that the first half of the logs had too belongs to a cycle."""
    first_half = changes[: CELL_COUNT // 2 - WINDOW_CELL_COUNT + 1]
    return float(first_half.min()), float(first_half.max())


def _measure_novelty(change: float, changes: Reals) -> float:
    """Return how far `change` lies beyond the usual range, or a negative number inside it."""
    low, high = _get_usual_range(changes)
    return change - high if change > 0 else low - change


def limit_change(change: float, limit: float) -> float:
    return math.copysign(max(0.0, min(abs(change), limit)), change)
