"""The observed and the predicted positives in consecutive parts of the training rows."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.models.evaluation.metrics import compute_probabilities

CELL_COUNT = 112
WINDOW_CELL_COUNT = 8
"""A window is a 14th of the rows, so it is a day of two weeks."""
DEVIATION_COUNT = 3

Reals = NDArray[np.float64]


class Cells(NamedTuple):
    """Equal, consecutive parts of the training rows. Weights are in units of a positive row."""

    weights: Reals
    observed: Reals
    expected: Reals
    """The positives that the model predicts if it is calibrated on all rows."""
    excess_variances: Reals
    """The variance of `observed - expected` beyond that of unweighted rows."""


def sum_cells(rows: NDArray[Any], positive_count: int, offset: float) -> Cells | None:
    """Return None if a cell has no weight, as in an input with fewer rows than cells."""

    def sum_by_cell(values: NDArray[Any]) -> Reals:
        sums = np.concatenate(([0], np.cumsum(values, dtype=np.float64)))
        return np.diff(sums[np.arange(CELL_COUNT + 1) * len(rows) // CELL_COUNT])

    sample_weights = sum_by_cell(rows["weight"])
    scale = positive_count / sum_values(rows["stratum_positive_weight"])
    weights = scale * sum_by_cell(rows["stratum_weight"])
    probabilities = compute_probabilities(rows["logit"] + np.float32(offset))
    predictions = sum_by_cell(rows["weight"] * probabilities)
    if not (weights * predictions).all():
        return None
    observed = scale * sum_by_cell(rows["stratum_positive_weight"])
    expected = weights * predictions / sample_weights
    row_scale = sum_values(rows["stratum_weight"]) / sum_values(rows["weight"])
    errors = scale * (rows["stratum_positive_weight"] - rows["weight"] * probabilities * row_scale)
    excess_variances = sum_by_cell(errors * errors) - np.maximum(observed, expected)
    return Cells(weights, observed, expected, np.maximum(excess_variances, 0))


def average_weeks(cells: Cells, times: Reals) -> Cells:
    """Return `cells` with one predicted rate for each week.

    The bins of the hour of the week absorb a part of every change within a week, which hides it.
    """
    weeks = ((times[-1] - times) // (7 * MICROSECONDS_PER_DAY)).astype(np.int64)
    indices = np.unique(weeks, return_inverse=True)[1]
    rates = np.bincount(indices, cells.expected) / np.bincount(indices, cells.weights)
    return cells._replace(expected=cells.weights * rates[indices])


def measure_range(cells: Cells, cell_count: int) -> tuple[float, float]:
    """Return the lowest and the highest calibration that a window has beyond its noise."""
    observed = sum_windows(cells.observed[:cell_count])
    expected = sum_windows(cells.expected[:cell_count])
    noise = DEVIATION_COUNT * np.sqrt(expected + sum_windows(cells.excess_variances[:cell_count]))
    low = (expected / np.maximum(observed - noise, expected)).min()
    high = (expected / np.minimum(observed + noise, expected)).max()
    return float(low), float(high)


def list_changes(cells: Cells) -> Reals:
    """Return the level of each sliding window relative to that of all rows, minus 1."""
    return sum_windows(cells.observed) / sum_windows(cells.expected) - 1


def sum_windows(values: Reals) -> Reals:
    sums = np.concatenate(([0], np.cumsum(values)))
    return sums[WINDOW_CELL_COUNT:] - sums[:-WINDOW_CELL_COUNT]


def sum_values(values: NDArray[Any]) -> float:
    """Unlike that of `np.sum`, the order of a cumulative sum does not depend on the CPU."""
    return float(np.cumsum(values, dtype=np.float64)[-1]) if len(values) else 0.0
