"""The settings of local training. `journal/merge-rule.md` has the effect of each constant."""

import math
from typing import Any, NamedTuple

import numpy as np
import xxhash

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.kernels.decorators import inline_kernel
from scatterfit.models.fm.initialization import compute_bias
from scatterfit.models.fm.settings import FmSettings

AMPLIFICATION_PER_SHARD = 0.7
MAX_LINEAR_RESPONSE = 0.5
"""The fraction of a typical row's error that a shard's step on the linear weights may remove."""
MAX_FACTOR_RESPONSE = 0.125
LINEAR_PRIOR = 1.0
"""Curvature that is added to every accumulator. It limits the steps of rare features."""
FACTOR_PRIOR_TIMES_FIELD_COUNT = 8.0
DECAY_FRACTION = 0.1
"""The sequential learner's steps decay over this last part of the rows, which calibrates it."""
MIN_CURVATURE = 1e-4


class StepSize(NamedTuple):
    """The step size of a parameter group is `(scale * accumulator + offset) ** -0.5`."""

    scale: np.float32
    offset: np.float32


class StepSettings(NamedTuple):
    bias: np.float32
    is_sequential: bool
    is_linearized: bool
    """Whether the steps descend the Gauss-Newton approximation instead of the log loss."""
    amplification: np.float32
    """A shard's row stands for this many rows, so that it moves about as far as all shards."""
    linear: StepSize
    factor: StepSize
    l2_regularization: np.float32
    negative_rate: float
    sampling_key: int
    decay_end_index: int
    decay_slope: float
    unit_weight: float
    high_weight: np.float32
    """`InputSummary.high_weight` in units of `unit_weight`."""
    class_weight_ratio: float


@inline_kernel
def compute_inverse_step(size: StepSize, accumulator: Any) -> Any:
    """`accumulator` and the result are float32 scalars or vectors."""
    return np.sqrt(size.scale * accumulator + size.offset)


def derive_step_settings(
    training: ResolvedTraining, summary: InputSummary, is_pilot: bool = False
) -> StepSettings:
    """Return the settings of the pilot round if `is_pilot`, or else those of the other rounds."""
    rates = FmSettings.read(training)
    is_sequential = training.shard_count == 1
    is_linearized = not (is_sequential or is_pilot)
    amplification = AMPLIFICATION_PER_SHARD * training.shard_count if is_linearized else 1.0
    high_weight = summary.high_weight / summary.unit_weight
    curvature = high_weight * compute_sampled_curvature(training, summary)
    row_curvature = summary.total_field_count * curvature

    def derive_size(learning_rate: float, prior: float, max_response: float) -> StepSize:
        rate = amplification * learning_rate
        inverse_max_step = row_curvature / max_response
        scale = 1 / (rate * rate)
        offset = inverse_max_step * inverse_max_step if is_linearized else 0
        return StepSize(np.float32(scale), np.float32(scale * prior + offset))

    row_count = training.epoch_count * summary.row_count
    return StepSettings(
        bias=np.float32(compute_bias(summary.positive_rate)),
        is_sequential=is_sequential,
        is_linearized=is_linearized,
        amplification=np.float32(amplification),
        linear=derive_size(rates.linear_learning_rate, LINEAR_PRIOR, MAX_LINEAR_RESPONSE),
        factor=derive_size(
            rates.factor_learning_rate, compute_factor_prior(summary), MAX_FACTOR_RESPONSE
        ),
        l2_regularization=np.float32(training.l2_regularization),
        negative_rate=float(training.negative_sampling_rate),
        sampling_key=training.seed,
        decay_end_index=row_count if is_sequential else 2**62,
        decay_slope=1 / math.ceil(DECAY_FRACTION * row_count),
        unit_weight=summary.unit_weight,
        high_weight=np.float32(high_weight),
        class_weight_ratio=summary.class_weight_ratio,
    )


def derive_shard_settings(settings: StepSettings, shard_index: int) -> StepSettings:
    """Return `settings` with a sampling key that no other shard and no other seed has."""
    key = xxhash.xxh3_64_intdigest(shard_index.to_bytes(4, "little"), settings.sampling_key)
    return settings._replace(sampling_key=key >> 2)


def compute_factor_prior(summary: InputSummary) -> float:
    return FACTOR_PRIOR_TIMES_FIELD_COUNT / summary.total_field_count


def compute_sampled_curvature(training: ResolvedTraining, summary: InputSummary) -> float:
    """Return the curvature of the loss at the click rate of the sampled rows."""
    rate = summary.positive_rate
    rate /= rate + (1 - rate) * training.negative_sampling_rate
    return max(rate * (1 - rate), MIN_CURVATURE)
