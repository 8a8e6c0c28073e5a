"""The settings of local training. `journal/merge-rule.md` has the effect of each constant."""

import math
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import get_round_fraction, is_pilot_round
from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.decorators import inline_kernel
from scatterfit.models.families.fm.initialization import INITIAL_LINEAR_ACCUMULATOR, compute_bias
from scatterfit.models.families.fm.settings import FmSettings

AMPLIFICATION_PER_SHARD = 0.7
AMPLIFICATION_PER_OCCURRENCE = 0.05
"""A hash bucket's amplification is 1 plus this times the rows that a round is expected to have."""
MAX_LINEAR_RESPONSE = 0.5
"""The fraction of a typical row's error that a shard's step on the linear weights may remove."""
MAX_FACTOR_RESPONSE = 0.125
LINEAR_PRIOR = 1.0
"""Curvature that is added to every accumulator. It limits the steps of rare features."""
FACTOR_PRIOR_TIMES_FIELD_COUNT = 8.0
DECAY_FRACTION = 0.1
"""The sequential learner's steps decay over this last part of the rows, which calibrates it."""
SHUFFLED_DECAY_FRACTION = 0.5
"""Shuffled rows have no drift to follow. See journal/segment-calibration.md."""
MIN_CURVATURE = 1e-4


class StepSize(NamedTuple):
    """The step size is `((scale * accumulator + offset) / amplification**2 + limit) ** -0.5`."""

    scale: np.float32
    offset: np.float32
    limit: np.float32


class StepSettings(NamedTuple):
    bias: np.float32
    is_sequential: bool
    is_linearized: bool
    """Whether the steps descend the Gauss-Newton approximation instead of the log loss."""
    min_amplification: np.float32
    max_amplification: np.float32
    amplification_slope: np.float32
    """Per unit of a hash bucket's linear accumulator. See `compute_amplification`."""
    linear: StepSize
    factor: StepSize
    l2_regularization: np.float32
    negative_rate: float
    """The mean of `RowBatch.negative_rates`."""
    decay_end_index: int
    decay_slope: float
    unit_weight: float
    high_weight: np.float32
    """`InputSummary.high_weight` in units of `unit_weight`."""
    class_weight_ratio: float


@inline_kernel
def compute_amplification(settings: StepSettings, linear_accumulator: Any) -> Any:
    """Return the number of rows that a shard's row stands for, as a float32 scalar or vector.

    A shard then moves a hash bucket about as far as all shards together. One that earlier rounds
    seldom had is rare or new, so other shards may not have it at all.
    """
    curvature = linear_accumulator - np.float32(INITIAL_LINEAR_ACCUMULATOR)
    amplification = settings.min_amplification + settings.amplification_slope * curvature
    return np.minimum(amplification, settings.max_amplification)


@inline_kernel
def compute_step_divisor(size: StepSize, accumulator: Any, amplification: Any) -> Any:
    """Return `amplification` over the step size, as a float32 scalar or vector."""
    offset = size.offset + size.limit * (amplification * amplification)
    return np.sqrt(size.scale * accumulator + offset)


def list_round_step_settings(
    training: ResolvedTraining, summary: InputSummary
) -> list[StepSettings]:
    """Return the settings of each round. The first has no earlier rows, and amplifies fully."""
    first = derive_step_settings(training, summary, is_pilot_round(training, 1))
    later = derive_step_settings(training, summary)._replace(min_amplification=ONE)
    slope = AMPLIFICATION_PER_OCCURRENCE / compute_sampled_curvature(training, summary)
    fractions = [get_round_fraction(training, index + 1) for index in range(training.round_count)]
    return [first] + [
        later._replace(amplification_slope=np.float32(slope * fraction / earlier_fraction))
        for fraction, earlier_fraction in zip(fractions[1:], accumulate(fractions), strict=False)
    ]


def derive_step_settings(
    training: ResolvedTraining, summary: InputSummary, is_pilot: bool = False
) -> StepSettings:
    """Return the settings of a first round, which is a pilot round if `is_pilot`."""
    rates = FmSettings.read(training)
    is_sequential = training.shard_count == 1
    is_linearized = not (is_sequential or is_pilot)
    amplification = AMPLIFICATION_PER_SHARD * training.shard_count if is_linearized else 1.0
    high_weight = summary.high_weight / summary.unit_weight
    curvature = high_weight * compute_sampled_curvature(training, summary)
    row_curvature = summary.total_field_count * curvature

    def derive_size(learning_rate: float, prior: float, max_response: float) -> StepSize:
        inverse_max_step = row_curvature / max_response
        scale = 1 / (learning_rate * learning_rate)
        limit = inverse_max_step * inverse_max_step if is_linearized else 0
        return StepSize(np.float32(scale), np.float32(scale * prior), np.float32(limit))

    row_count = training.epoch_count * summary.row_count
    decay_fraction = SHUFFLED_DECAY_FRACTION if summary.is_shuffled else DECAY_FRACTION
    return StepSettings(
        bias=np.float32(compute_bias(summary.positive_rate)),
        is_sequential=is_sequential,
        is_linearized=is_linearized,
        min_amplification=np.float32(amplification),
        max_amplification=np.float32(amplification),
        amplification_slope=ZERO,
        linear=derive_size(rates.linear_learning_rate, LINEAR_PRIOR, MAX_LINEAR_RESPONSE),
        factor=derive_size(
            rates.factor_learning_rate, compute_factor_prior(summary), MAX_FACTOR_RESPONSE
        ),
        l2_regularization=np.float32(training.l2_regularization),
        negative_rate=float(training.negative_sampling_rate),
        decay_end_index=row_count if is_sequential else 2**62,
        decay_slope=1 / math.ceil(decay_fraction * row_count),
        unit_weight=summary.unit_weight,
        high_weight=np.float32(high_weight),
        class_weight_ratio=summary.class_weight_ratio,
    )


def compute_factor_prior(summary: InputSummary) -> float:
    return FACTOR_PRIOR_TIMES_FIELD_COUNT / summary.total_field_count


def compute_sampled_curvature(training: ResolvedTraining, summary: InputSummary) -> float:
    """Return the curvature of the loss at the click rate of the sampled rows."""
    rate = summary.positive_rate
    rate /= rate + (1 - rate) * training.negative_sampling_rate
    return max(rate * (1 - rate), MIN_CURVATURE)
