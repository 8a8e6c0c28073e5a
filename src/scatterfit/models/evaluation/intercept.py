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
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.models.evaluation.cells import (
    CELL_COUNT,
    Cells,
    Reals,
    average_weeks,
    measure_range,
    sum_cells,
    sum_values,
)
from scatterfit.models.evaluation.later_level import (
    HoldoutLevel,
    count_mature_cells,
    estimate_fall_after_peak,
    estimate_lasting_change,
    estimate_weekly_change,
    estimate_weekly_trend,
    limit_change,
)
from scatterfit.models.evaluation.logit_sums import LogitTotals
from scatterfit.models.evaluation.metrics import compute_probabilities
from scatterfit.models.evaluation.plateau import (
    MIN_WEEKEND_CELL_COUNT,
    Plateau,
    find_plateau,
    may_end_in_first_cycle,
)
from scatterfit.models.evaluation.scored_rows import sum_scored_rows

MAX_OFFSET = 8.0
OFFSET_RESOLUTION = 2**-10
MAX_ITERATION_COUNT = 30
MAX_CORRECTION_ERROR = 40 * OFFSET_RESOLUTION
"""Logits that are too close to their mean exaggerate the correction for new rows by up to this."""
MEMORIZATION_FACTOR = 3
"""Measured. Such a model is overconfident on new rows, so a slope of 1 undoes only a third."""
MEMORIZATION_RESOLUTION = 2**-7
MIN_HIDDEN_TREND = 0.04
"""A trend that is closer to the other estimates of the level is within their error."""
MIN_TEMPORARY_RATIO = 0.2
"""A deeper plateau that the holdout lacks may have lost its labels, which no offset repairs."""


class LogFacts(NamedTuple):
    """What the job and its chain tell about the training rows."""

    are_labels_complete: bool = False
    """Whether the job has `data.label_delay_seconds`."""
    times: Reals | None = None
    """The instant in the middle of each cell, if the rows have one."""
    forecast_ratio: float | None = None
    """`InputSummary.forecast_ratio`."""
    has_weekly_field: bool = False
    """Whether a timestamp is a feature, and is binned by the hour of the week."""


NO_FACTS = LogFacts()


class _Level(NamedTuple):
    """Later rows have `1 + change` times the click rate of the first `cell_count` cells."""

    basis: InterceptBasis = "all rows"
    change: float = 0.0
    cell_count: int = CELL_COUNT


def fit_intercept(
    rows: NDArray[Any],
    positive_count: int,
    holdout: LogitTotals,
    is_holdout_separate: bool,
    class_weight_ratio: float = 1.0,
    facts: LogFacts = NO_FACTS,
) -> InterceptFit | None:
    """Return the fit for `SCORED_ROW` rows in time order, or None if they lack a class.

    `positive_count` is the number of positive training rows. A holdout that is split from the
    training rows says nothing about later ones, so only a separate one affects the offset. Raises
    `InvalidInputError` if the result depends on whether the last labels are complete.
    """
    rate = compute_click_rate(rows)
    if not 0 < rate < 1 or not rows["weight"].any():
        return None
    offset = solve_offset(rows["logit"], rows["weight"], rate)
    correction = _estimate_unseen_correction(rows, rate, offset, class_weight_ratio)
    bias = _estimate_memorization_bias(sum_scored_rows(rows), class_weight_ratio)
    fitted_offset = _add_correction(offset, correction)
    # The estimate is rough, so it only moves the offset toward the model's own level.
    shrinkage = -limit_change(fitted_offset, math.copysign(1, fitted_offset) * bias)
    level = _Level()
    calibration_range = (1.0, 1.0)
    if cells := sum_cells(rows, positive_count, offset):
        later = None
        ratio = _compute_calibration(holdout, offset + correction + shrinkage)
        if is_holdout_separate and ratio:
            later = HoldoutLevel(1 / ratio - 1, int(holdout.counts[1].sum()))
        if (level := _choose_level(cells, later, facts)) != _Level():
            used_rows = rows[: len(rows) * level.cell_count // CELL_COUNT]
            later_rate = compute_click_rate(used_rows) * (1 + level.change)
            offset = solve_offset(used_rows["logit"], used_rows["weight"], later_rate)
            cells = sum_cells(rows, positive_count, offset) or cells
        calibration_range = measure_range(cells, level.cell_count)
    return InterceptFit(
        offset=_add_correction(offset, correction) + shrinkage,
        basis=level.basis,
        training_calibration_before=predict_rate(rows["logit"], rows["weight"], 0) / rate,
        holdout_calibration_before=_compute_calibration(holdout, 0),
        calibration_range=calibration_range,
        level_ratio=1 + level.change,
    )


def _choose_level(cells: Cells, holdout: HoldoutLevel | None, facts: LogFacts) -> _Level:
    if facts.has_weekly_field and facts.times is not None:
        cells = average_weeks(cells, facts.times)
    may_be_cycle = may_end_in_first_cycle(facts.times)
    plateau = None if may_be_cycle else find_plateau(cells)
    if plateau and (level := _explain_plateau(plateau, holdout, facts)):
        return level
    if not facts.are_labels_complete and (count := count_mature_cells(cells)) < CELL_COUNT:
        return _Level("mature rows", cell_count=count)
    fall = estimate_fall_after_peak(cells, facts.times, holdout)
    if fall:
        return _Level("holdout", fall)
    if facts.forecast_ratio is not None:
        return _Level("earlier weeks", facts.forecast_ratio - 1)
    is_fall_real = facts.are_labels_complete and not may_be_cycle
    change = estimate_lasting_change(cells, holdout, is_fall_real)
    weekly_change = estimate_weekly_change(cells, facts.times, facts.has_weekly_field)
    is_refuted = holdout and abs(weekly_change - holdout.change) > abs(change - holdout.change)
    level = _Level("holdout" if holdout else "last rows", change) if change else _Level()
    if abs(weekly_change) > abs(change) and not is_refuted:
        level = _Level("last rows", weekly_change)
    trend = estimate_weekly_trend(cells, facts.times)
    is_hidden = trend * level.change >= 0 and abs(trend) > abs(level.change) + MIN_HIDDEN_TREND
    return _Level("last rows", trend) if is_hidden else level


def _explain_plateau(
    plateau: Plateau, holdout: HoldoutLevel | None, facts: LogFacts
) -> _Level | None:
    """Return None if the plateau is temporary, or if it may be an undated week's weekend."""
    midpoint = (plateau.level + plateau.earlier_level) / 2
    is_temporary = holdout is not None and 1 + holdout.change > midpoint
    if facts.are_labels_complete:
        return None if is_temporary else _Level("last rows", plateau.level - 1)
    is_shallow = plateau.level >= MIN_TEMPORARY_RATIO * plateau.earlier_level
    if is_temporary and is_shallow:
        return None
    cell_count = CELL_COUNT - plateau.start
    may_be_weekend = facts.times is None and cell_count >= MIN_WEEKEND_CELL_COUNT
    if may_be_weekend and (holdout is None or is_temporary):
        return None
    raise InvalidInputError(
        f"the last {cell_count / CELL_COUNT:.0%} of the training rows have only "
        f"{plateau.level / plateau.earlier_level:.0%} of the earlier positive rate. If their "
        "labels are incomplete, set data.label_delay_seconds to the longest delay of a label. If "
        "the rate has really fallen, set data.label_delay_seconds = 0"
        + ". If the rows are not in time order, set data.shuffle = true"
        * (facts.times is None)
    )


def solve_offset(logits: NDArray[Any], weights: NDArray[Any], rate: float) -> float:
    """Return the offset at which the weighted mean prediction is `rate`."""
    low, high = -MAX_OFFSET, MAX_OFFSET
    offset = 0.0
    weight_sum = sum_values(weights)
    for _ in range(MAX_ITERATION_COUNT):  # Newton's method, with bisection outside the bracket.
        probabilities = compute_probabilities(logits + np.float32(offset))
        error = sum_values(weights * probabilities) - rate * weight_sum
        step = error / sum_values(weights * probabilities * (1 - probabilities))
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


def _estimate_memorization_bias(sample: LogitTotals, class_weight_ratio: float) -> float:
    """Return by how much the offset of the training rows exceeds that of new rows, or 0.

    A model that has memorized its rows separates their classes better than its logits claim. Each
    row's logit is moved back by a multiple of its error, until the calibration slope is 1.
    """
    bin_logits, label_weights = sample.list_bins()
    if not label_weights.any(axis=1).all():
        return 0.0
    logits = np.tile(bin_logits - compute_log(class_weight_ratio), 2).astype(np.float32)
    labels = np.repeat([0, 1], len(bin_logits))
    weights = label_weights.ravel() * np.where(labels, 1, class_weight_ratio)
    rate = sum_values(weights * labels) / sum_values(weights)
    offset = solve_offset(logits, weights, rate)
    errors = labels - compute_probabilities(logits + np.float32(offset))
    low, high = 0.0, MAX_OFFSET
    while high - low > MEMORIZATION_RESOLUTION:
        step = (low + high) / 2
        unseen_logits = (logits - step * errors).astype(np.float32)
        unseen_offset = solve_offset(unseen_logits, weights, rate)
        probabilities = compute_probabilities(unseen_logits + np.float32(unseen_offset))
        centered_logits = unseen_logits - sum_values(weights * unseen_logits) / sum_values(weights)
        slope_error = sum_values(weights * centered_logits * (labels - probabilities))
        low, high = (step, high) if slope_error > 0 else (low, step)
    # The logits of new rows cannot be closer together than a constant's.
    mean_logit = sum_values(weights * logits) / sum_values(weights)
    max_bias = abs(offset + mean_logit - compute_log(rate / (1 - rate)))
    bias = limit_change(MEMORIZATION_FACTOR * (offset - unseen_offset), max_bias)
    return bias if abs(bias) > MAX_CORRECTION_ERROR else 0.0


def _add_correction(offset: float, correction: float) -> float:
    """Return the sum, limited so that it is no worse than 0 even if `correction` is exaggerated."""
    total = offset + correction
    cautious_total = total - limit_change(correction, MAX_CORRECTION_ERROR)
    return limit_change(total, math.copysign(2, total) * cautious_total) or 0.0


def _compute_calibration(holdout: LogitTotals, offset: float) -> float | None:
    logits, weights, rate = _list_bins(holdout)
    return predict_rate(logits, weights, offset) / rate if rate else None


def _list_bins(holdout: LogitTotals) -> tuple[Reals, Reals, float]:
    """Return the logit and the weight of each histogram bin with rows, and the click rate."""
    logits, (negatives, positives) = holdout.list_bins()
    weights = negatives + positives
    return logits, weights, sum_values(positives) / (sum_values(weights) or 1)


def compute_click_rate(rows: NDArray[Any]) -> float:
    weight = sum_values(rows["stratum_weight"])
    return sum_values(rows["stratum_positive_weight"]) / weight if weight else 0.0


def predict_rate(logits: NDArray[Any], weights: NDArray[Any], offset: float) -> float:
    probabilities = compute_probabilities(logits + np.float32(offset))
    return sum_values(weights * probabilities) / sum_values(weights)
