"""What the owner does differently in each round. `journal/merge-rule.md` has the measurements.

With few clicks, the label noise of the last rounds would stay in the weights of frequent features,
and so in the mean prediction. Their steps are damped unless the click rate drifts, and the last
round shifts the logits toward the estimated click rate.
"""

from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.core.statistics import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.models.embeddings.click_count_weights import (
    MIN_SCALED_ROUND_COUNT,
    ClickCountWeights,
)
from scatterfit.models.embeddings.click_rate import estimate_click_rate

MAX_DAMPING = 0.47
DAMPED_ROUND_FRACTION = 0.2
MAX_SHIFT = 0.3
SHUFFLED_DAMPING = 0.75


class RoundSettings(NamedTuple):
    step_scale: float = 1.0
    momentum_scale: float = 1.0
    lookahead: float = 0.25
    """The fraction of the velocity's change that is applied early, which damps oscillations."""
    factor_scale: float = 1.0
    """Multiplies the factors' step size. They grow from near 0 first, and later only fit noise."""
    damping: float = 0.0
    """A round moves a feature at most its share of the curvature over this toward its optimum."""
    row_ratio: float = 1.0
    """The rows of all rounds so far over the rows of this one."""
    linear_shift: float = 0.0
    """Added to each linear weight that has an update."""


def derive_round_settings(
    history: Sequence[Statistics],
    positions: Sequence[float],
    click_weights: ClickCountWeights,
    value_sum: float,
) -> RoundSettings:
    """Return the settings of the round with which `history` ends.

    `positions` has the mean position in the input of every round of the run. `value_sum` is the
    change of a logit if every linear weight changes by 1.
    """
    remaining_count = len(positions) - len(history)
    last = sum_statistics(history[-1:])
    remaining_fraction = remaining_count / len(positions)
    factor_scale = 1 + click_weights.interpolate(0.53, 0.27, 0.0) * (2 * remaining_fraction - 1)
    # No later round could correct an overshoot. But with few clicks, a full step gains more.
    settings = RoundSettings()
    last_momentum = click_weights.interpolate(0.45, 0.13, 0.0)
    if remaining_count == 0:
        settings = RoundSettings(
            click_weights.interpolate(1.0, 0.55, 0.5), last_momentum, lookahead=0.0
        )
    elif remaining_count == 1:
        settings = RoundSettings(momentum_scale=0.5 + last_momentum)
    settings = settings._replace(factor_scale=factor_scale)
    ramp = 1 - remaining_fraction / DAMPED_ROUND_FRACTION
    if (
        ramp <= 0
        or last.weight_sum == 0
        or not (estimate := estimate_click_rate(history, positions))
    ):
        return settings
    settings = settings._replace(
        damping=click_weights.interpolate(MAX_DAMPING, 0.1, 0.0)
        * estimate.stationarity
        * ramp
        * ramp,
        row_ratio=sum_statistics(history).weight_sum / last.weight_sum,
    )
    if remaining_count:
        return settings
    shift = click_weights.interpolate(1.0, 0.7, 0.0) * _compute_logit_shift(
        last, estimate.rate, settings
    )
    return settings._replace(linear_shift=shift / value_sum)


def average_rounds(
    settings: RoundSettings, history: Sequence[Statistics], round_count: int
) -> RoundSettings:
    """Damp the whole second half of a shuffled run. See journal/segment-calibration.md.

    Its last rounds are no newer than the others, so a frequent feature should average over all.
    """
    ratio = round_count / (2 * len(history))
    if ratio >= 1 or round_count < MIN_SCALED_ROUND_COUNT or not history[-1].weight_sum:
        return settings
    return settings._replace(
        damping=max(settings.damping, SHUFFLED_DAMPING * (1 - ratio * ratio)),
        row_ratio=sum_statistics(history).weight_sum / history[-1].weight_sum,
    )


def _compute_logit_shift(last: Statistics, rate: float, settings: RoundSettings) -> float:
    """Return what takes the mean prediction after the `last` step to `rate`."""
    prediction = last.scaled_prediction_sum / LOSS_SCALE / last.weight_sum
    # An empirical fit of the fraction of the round's mean error that its step removes.
    gain = 0.6 * settings.step_scale / (1 + 7.5 * settings.damping)
    prediction += gain * (last.positive_weight_sum / last.weight_sum - prediction)
    shift = (rate - prediction) / max(rate * (1 - rate), 1e-9)
    return min(max(shift, -MAX_SHIFT), MAX_SHIFT)
