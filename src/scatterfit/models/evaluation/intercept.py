"""Fits the intercept for the rows that follow the logs. `journal/intercept.md` has the study.

Training in time order leaves the intercept at the level of the last hours. The fit replaces it
with the level of all rows, unless the logs end in incomplete labels or in a lasting change. It uses
only sequential sums and basic IEEE 754 operations, so every CPU computes the same bits.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.intercept import InterceptBasis, InterceptFit
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.evaluation.logit_sums import LogitTotals
from scatterfit.models.evaluation.metrics import compute_probabilities

CELL_COUNT = 112
WINDOW_CELL_COUNT = 8
"""A window is a 14th of the rows, so it is a day of two weeks."""
MAX_OFFSET = 8.0
OFFSET_RESOLUTION = 2**-10
MAX_ITERATION_COUNT = 30
DEVIATION_COUNT = 3
IMMATURE_RATIO = 0.7
"""Labels are incomplete if the last cell has less than this of the last quarter's level."""
MAX_GRADUAL_CHANGE = 0.1
"""A larger change of the click rate between adjacent windows may be the start of a weekend."""
EXTRAPOLATED_WINDOW_COUNT = 0.25
MAX_HOLDOUT_FACTOR = 1.5
"""The holdout moves the level by at most this multiple of the change in the last training rows."""
LAST_ROWS_POSITIVE_COUNT = 625
"""The last rows miss the later level by about 4%, as does a holdout with this many positives."""
MAX_CORRECTION_ERROR = 40 * OFFSET_RESOLUTION
"""Logits that are too close to their mean exaggerate the correction for new rows by up to this."""

Reals = NDArray[np.float64]


class _Cells(NamedTuple):
    """Equal, consecutive parts of the training rows. Weights are in units of a positive row."""

    weights: Reals
    observed: Reals
    expected: Reals
    """The positives that the model predicts if it is calibrated on all rows."""
    excess_variances: Reals
    """The variance of `observed - expected` beyond that of unweighted rows."""


def fit_intercept(
    rows: NDArray[Any],
    positive_count: int,
    holdout: LogitTotals,
    is_holdout_separate: bool,
    class_weight_ratio: float = 1.0,
) -> InterceptFit | None:
    """Return the fit for `SCORED_ROW` rows in input order, or None if they lack a class.

    `positive_count` is the number of positive training rows. A holdout that is split from the
    training rows says nothing about later ones, so only a separate one affects the offset.
    """
    rate = _compute_click_rate(rows)
    if not 0 < rate < 1 or not rows["weight"].any():
        return None
    offset = solve_offset(rows["logit"], rows["weight"], rate)
    correction = _estimate_unseen_correction(rows, rate, offset, class_weight_ratio)
    basis: InterceptBasis = "all rows"
    calibration_range = (1.0, 1.0)
    later_rows = holdout if is_holdout_separate and holdout.weights[1].any() else None
    if cells := _sum_cells(rows, positive_count, offset):
        cell_count = _count_mature_cells(cells)
        if cell_count < CELL_COUNT:
            basis = "mature rows"
            mature_rows = rows[: len(rows) * cell_count // CELL_COUNT]
            mature_rate = _compute_click_rate(mature_rows)
            offset = solve_offset(mature_rows["logit"], mature_rows["weight"], mature_rate)
        elif change := _estimate_lasting_change(cells, later_rows, offset + correction):
            basis = "last rows" if later_rows is None else "holdout"
            offset = solve_offset(rows["logit"], rows["weight"], rate * (1 + change))
        cells = _sum_cells(rows, positive_count, offset) or cells
        calibration_range = _measure_range(cells, cell_count)
    return InterceptFit(
        offset=_add_correction(offset, correction),
        basis=basis,
        training_calibration_before=_predict_rate(rows["logit"], rows["weight"], 0) / rate,
        holdout_calibration_before=_compute_calibration(holdout, 0),
        calibration_range=calibration_range,
    )


def solve_offset(logits: NDArray[Any], weights: NDArray[Any], rate: float) -> float:
    """Return the offset at which the weighted mean prediction is `rate`."""
    low, high = -MAX_OFFSET, MAX_OFFSET
    offset = 0.0
    weight_sum = _sum_values(weights)
    for _ in range(MAX_ITERATION_COUNT):  # Newton's method, with bisection outside the bracket.
        probabilities = compute_probabilities(logits + np.float32(offset))
        error = _sum_values(weights * probabilities) - rate * weight_sum
        step = error / _sum_values(weights * probabilities * (1 - probabilities))
        if abs(step) < OFFSET_RESOLUTION / 4:
            break
        low, high = (low, offset) if error > 0 else (offset, high)
        offset = offset - step if low < offset - step < high else (low + high) / 2
    return round(offset / OFFSET_RESOLUTION) * OFFSET_RESOLUTION


def solve_holdout_offset(holdout: LogitTotals) -> float:
    """Return the offset that minimizes the log loss on `holdout`, or 0 without a positive row."""
    logits, weights, rate = _list_bins(holdout)
    return solve_offset(logits, weights, rate) if rate else 0.0


def _estimate_unseen_correction(
    rows: NDArray[Any], rate: float, offset: float, class_weight_ratio: float
) -> float:
    """Return what new rows need in addition to the `offset` that calibrates the training rows.

    Training has moved each row's own logit toward its label, in proportion to its weight. These
    moves cancel in the mean only if both classes are weighted alike. So the negative weights are
    scaled to those of the positives, which multiplies the true odds by a known factor.
    """
    if class_weight_ratio == 1:
        return 0.0
    weights = rows["weight"] * np.where(rows["is_positive"], 1, class_weight_ratio)
    logits = rows["logit"] - np.float32(compute_log(class_weight_ratio))
    return solve_offset(logits, weights, rate / (rate + class_weight_ratio * (1 - rate))) - offset


def _add_correction(offset: float, correction: float) -> float:
    """Return the sum, limited so that it is no worse than 0 even if `correction` is exaggerated."""
    total = offset + correction
    cautious_total = total - _limit_change(correction, MAX_CORRECTION_ERROR)
    return _limit_change(total, math.copysign(2, total) * cautious_total) or 0.0


def _sum_cells(rows: NDArray[Any], positive_count: int, offset: float) -> _Cells | None:
    """Return None if a cell has no weight, as in an input with fewer rows than cells."""

    def sum_by_cell(values: NDArray[Any]) -> Reals:
        sums = np.concatenate(([0], np.cumsum(values, dtype=np.float64)))
        return np.diff(sums[np.arange(CELL_COUNT + 1) * len(rows) // CELL_COUNT])

    sample_weights = sum_by_cell(rows["weight"])
    scale = positive_count / _sum_values(rows["stratum_positive_weight"])
    weights = scale * sum_by_cell(rows["stratum_weight"])
    probabilities = compute_probabilities(rows["logit"] + np.float32(offset))
    predictions = sum_by_cell(rows["weight"] * probabilities)
    if not (weights * predictions).all():
        return None
    observed = scale * sum_by_cell(rows["stratum_positive_weight"])
    expected = weights * predictions / sample_weights
    row_scale = _sum_values(rows["stratum_weight"]) / _sum_values(rows["weight"])
    errors = scale * (rows["stratum_positive_weight"] - rows["weight"] * probabilities * row_scale)
    excess_variances = sum_by_cell(errors * errors) - np.maximum(observed, expected)
    return _Cells(weights, observed, expected, np.maximum(excess_variances, 0))


def _count_mature_cells(cells: _Cells) -> int:
    """If the last cell lacks positives, leave out the last windows that have an unusual level."""
    quarter = slice(-CELL_COUNT // 4, None)
    level = _sum_values(cells.observed[quarter]) / _sum_values(cells.expected[quarter])
    expected = level * cells.expected[-1]
    share = min(expected, cells.expected[-1]) / _sum_values(cells.expected[quarter])
    variance = expected + level * level * cells.excess_variances[-1]
    variance += share * share * _sum_values(cells.excess_variances[quarter])
    if cells.observed[-1] + DEVIATION_COUNT * math.sqrt(variance) > IMMATURE_RATIO * expected:
        return CELL_COUNT
    changes = _list_changes(cells)
    low, _ = _get_usual_range(changes)
    start = next(index for index in reversed(range(len(changes))) if changes[index] >= low)
    return min(start + WINDOW_CELL_COUNT, CELL_COUNT - 1)


def _estimate_lasting_change(cells: _Cells, holdout: LogitTotals | None, offset: float) -> float:
    """Return the relative change of the level from all training rows to later ones."""
    changes = _list_changes(cells)
    slope = changes[-1] - changes[-1 - WINDOW_CELL_COUNT]
    last_change = float(changes[-1] + EXTRAPOLATED_WINDOW_COUNT * slope)
    variance = _sum_windows(cells.expected + cells.excess_variances)[-1]
    if abs(last_change) * _sum_windows(cells.expected)[-1] <= DEVIATION_COUNT * math.sqrt(variance):
        return 0.0
    limit = _measure_novelty(last_change, changes) - 2 * _measure_abrupt_change(cells)
    change = _limit_change(last_change, limit)
    if holdout is None or not (calibration := _compute_calibration(holdout, offset)):
        return change
    holdout_change = 1 / calibration - 1
    bound = math.copysign(MAX_HOLDOUT_FACTOR, holdout_change) * last_change
    limit = min(_measure_novelty(holdout_change, changes), bound)
    positive_count = int(holdout.counts[1].sum())
    holdout_share = positive_count / (positive_count + LAST_ROWS_POSITIVE_COUNT)
    return change + holdout_share * (_limit_change(holdout_change, limit) - change)


def _measure_abrupt_change(cells: _Cells) -> float:
    """Return by how much the click rate of the last third jumps beyond a gradual change."""
    rates = _sum_windows(cells.observed) / _sum_windows(cells.weights)
    jumps = np.abs(rates[WINDOW_CELL_COUNT:] - rates[:-WINDOW_CELL_COUNT])
    mean_rate = _sum_values(cells.observed) / _sum_values(cells.weights)
    return max(0.0, float(jumps[-CELL_COUNT // 3 :].max()) / mean_rate - MAX_GRADUAL_CHANGE)


def _measure_range(cells: _Cells, cell_count: int) -> tuple[float, float]:
    """Return the lowest and the highest calibration that a window has beyond its noise."""
    observed = _sum_windows(cells.observed[:cell_count])
    expected = _sum_windows(cells.expected[:cell_count])
    noise = DEVIATION_COUNT * np.sqrt(expected + _sum_windows(cells.excess_variances[:cell_count]))
    low = (expected / np.maximum(observed - noise, expected)).min()
    high = (expected / np.minimum(observed + noise, expected)).max()
    return float(low), float(high)


def _list_changes(cells: _Cells) -> Reals:
    """Return the level of each sliding window relative to that of all rows, minus 1."""
    return _sum_windows(cells.observed) / _sum_windows(cells.expected) - 1


def _get_usual_range(changes: Reals) -> tuple[float, float]:
    """A level that the first half of the logs had too belongs to a cycle."""
    first_half = changes[: CELL_COUNT // 2 - WINDOW_CELL_COUNT + 1]
    return float(first_half.min()), float(first_half.max())


def _measure_novelty(change: float, changes: Reals) -> float:
    """Return how far `change` lies beyond the usual range, or a negative number inside it."""
    low, high = _get_usual_range(changes)
    return change - high if change > 0 else low - change


def _limit_change(change: float, limit: float) -> float:
    return math.copysign(max(0.0, min(abs(change), limit)), change)


def _compute_calibration(holdout: LogitTotals, offset: float) -> float | None:
    logits, weights, rate = _list_bins(holdout)
    return _predict_rate(logits, weights, offset) / rate if rate else None


def _list_bins(holdout: LogitTotals) -> tuple[Reals, Reals, float]:
    """Return the logit and the weight of each histogram bin with rows, and the click rate."""
    logits, (negatives, positives) = holdout.list_bins()
    weights = negatives + positives
    return logits, weights, _sum_values(positives) / (_sum_values(weights) or 1)


def _compute_click_rate(rows: NDArray[Any]) -> float:
    weight = _sum_values(rows["stratum_weight"])
    return _sum_values(rows["stratum_positive_weight"]) / weight if weight else 0.0


def _predict_rate(logits: NDArray[Any], weights: NDArray[Any], offset: float) -> float:
    probabilities = compute_probabilities(logits + np.float32(offset))
    return _sum_values(weights * probabilities) / _sum_values(weights)


def _sum_windows(values: Reals) -> Reals:
    sums = np.concatenate(([0], np.cumsum(values)))
    return sums[WINDOW_CELL_COUNT:] - sums[:-WINDOW_CELL_COUNT]


def _sum_values(values: NDArray[Any]) -> float:
    """Unlike that of `np.sum`, the order of a cumulative sum does not depend on the CPU."""
    return float(np.cumsum(values, dtype=np.float64)[-1]) if len(values) else 0.0
