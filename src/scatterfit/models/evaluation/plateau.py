"""Finds a final step to a lower click rate, which late labels and a real fall both explain."""

import math
from typing import NamedTuple

import numpy as np

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.models.evaluation.cells import (
    CELL_COUNT,
    DEVIATION_COUNT,
    Cells,
    Reals,
    sum_values,
)

MAX_LEVEL_RATIO = 0.72
"""A plateau has less than this of the level before it."""
MAX_RECURRING_RATIO = 0.8
"""With more than this of the level of an earlier stretch, such as a weekend, it is a cycle."""
MIN_CELL_COUNT = 3
MAX_CELL_COUNT = CELL_COUNT // 3
MIN_LENGTH_RATIO = 1.5
"""A plateau lasts this many times as long as the fall to it. Late labels keep fading instead."""
MIN_WEEKEND_CELL_COUNT = CELL_COUNT // 4 + 1
WEEKEND_DAYS = (1.5, 4.5)
"""In days since Thursday in UTC, the bounds of Saturday and Sunday in all time zones."""
MONDAY = 4
"""Exactly this time is a date, which no time zone shifts."""


class Plateau(NamedTuple):
    start: int
    """The first cell of the step."""
    level: float
    """The observed over the expected positives after the step."""
    earlier_level: float


def find_plateau(cells: Cells) -> Plateau | None:
    """Return the step with which the cells end, unless the fall is small, gradual or recurring."""
    start, end = _fit_ramp(cells)
    count = CELL_COUNT - end
    if not max(MIN_CELL_COUNT, MIN_LENGTH_RATIO * (end - start)) <= count <= MAX_CELL_COUNT:
        return None
    observed, expected, excess = (
        np.append(0, np.cumsum(values))
        for values in (cells.observed, cells.expected, cells.excess_variances)
    )

    def compute_level(first: int, last: int) -> float:
        return float((observed[last] - observed[first]) / (expected[last] - expected[first]))

    middle = CELL_COUNT // 2
    earlier_level = min(compute_level(0, middle), compute_level(middle - 1, start))
    lowest_level = min(compute_level(index - count, index) for index in range(count, start + 1))
    total = expected[-1] - expected[end]
    level = compute_level(end, CELL_COUNT) + 0.5 / total
    error = math.sqrt(earlier_level * total + excess[-1] - excess[end]) / total
    limits = (
        MAX_LEVEL_RATIO * earlier_level,
        MAX_RECURRING_RATIO * lowest_level,
        earlier_level - 2 * DEVIATION_COUNT * error,  # The position of the step was searched.
    )
    return Plateau(start, float(level), earlier_level) if level < min(limits) else None


def may_end_in_first_cycle(times: Reals | None) -> bool:
    """Return whether the logs are too short to show the level of their last night or weekend."""
    if times is None:
        return False
    day_count = (times[-1] - times[1]) / MICROSECONDS_PER_DAY
    day = times[-1] / MICROSECONDS_PER_DAY % 7
    is_weekend = WEEKEND_DAYS[0] <= day <= WEEKEND_DAYS[1] and day != MONDAY
    return bool(day_count < (8 if is_weekend else 1.5))


def _fit_ramp(cells: Cells) -> tuple[int, int]:
    """Return the bounds of the linear fall between two levels that fits the last half best."""
    first = CELL_COUNT // 2
    observed, expected = cells.observed[first:], cells.expected[first:]
    starts, ends = np.triu_indices(len(observed) + 1)
    positions = np.arange(len(observed)) + 0.5
    shapes = ((positions - starts[:, None]) / np.maximum(ends - starts, 0.5)[:, None]).clip(0, 1)

    def sum_shapes(values: Reals) -> Reals:
        return np.cumsum(values, axis=1)[:, -1]

    shapes -= sum_shapes(shapes * expected)[:, None] / sum_values(expected)
    scores = sum_shapes(shapes * observed) / np.sqrt(sum_shapes(shapes * shapes * expected) + 1e-9)
    best = np.argmin(scores)
    return first + int(starts[best]), first + int(ends[best])
