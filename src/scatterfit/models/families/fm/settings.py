"""The keys and defaults of types `fm` and `linear`. Imports no kernel."""

import math

from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig, resolve_training
from scatterfit.config.model_types import TypeSettings
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.interface.defaults import choose_check_fraction, resolve_parameter_count
from scatterfit.models.interface.sampling_defaults import choose_negative_rate
from scatterfit.models.interface.schedule_defaults import (
    MAX_ROUND_COUNT,
    MIN_DEFAULT_ROUND_COUNT,
    MIN_PILOT_ROW_COUNT,
    allows_pilot,
    resolve_pilot_fraction,
)

MIN_DEFAULT_HASH_BUCKET_COUNT = 4096
MAX_DEFAULT_HASH_BUCKET_COUNT = 6_250_000
FEATURES_PER_HASH_BUCKET = 4
LARGE_HASH_BUCKET_COUNT = 1_000_000
FEATURES_PER_LARGE_HASH_BUCKET = 16
"""A larger table mostly stays unused, yet every version stores it. See journal/user-wait.md."""
ROUND_COUNTS = ((2_000_000, 12), (500_000, 16), (0, 24))
"""Pairs of a minimum row count per shard and a round count. Smaller shards need more merges."""
LARGE_INPUT_ROW_COUNT = 1_000_000_000
LARGE_SHARD_ROW_COUNT = 4_000_000
LARGE_ROUND_COUNT = 10
"""With a pilot round, such an input retains 99% in this many rounds: see journal/pilot-round.md."""
MAX_VARIANCE_INCREASE = 0.035
"""Of the default negative sampling. Twice this loses up to 0.9% of the improvement, which no other
change makes up for. See journal/sampling-quality.md."""
SEQUENTIAL_ROUND_COUNT = 12
COMMITTED_PARAMETERS_PER_ROW = 10
MIN_COMMITTED_PARAMETER_COUNT = 4_000_000
"""One shard's rounds are only checkpoints. These limit the parameters that it commits."""
MIN_ROWS_PER_CONTRIBUTION = 600
SUFFICIENT_ROUND_COUNT = 192
"""Many epochs share this many merges."""
SAMPLING_THRESHOLD = 0.5
"""As a multiple of the labels' standard deviation."""
DELTA_ROW_FRACTION = 0.2
MIN_SPARSIFIED_ROW_COUNT = 2**17
"""Up to this many hash buckets, payloads are small: no row is omitted and values are float32."""


class LinearSettings(TypeSettings, frozen=True):
    linear_learning_rate: float
    l2_regularization: float
    negative_sampling_rate: float
    divergence_check_fraction: float
    pilot_fraction: float


class FmSettings(LinearSettings, frozen=True):
    """A resolved `linear` job has these values too, since both types share their kernels."""

    factor_learning_rate: float


def resolve_hashed_defaults(
    model: ModelConfig,
    training: TrainingConfig,
    summary: InputSummary,
    shard_count: int,
    width: int,
) -> tuple[ModelConfig, ResolvedTraining]:
    """Like `ModelFamily.resolve_defaults`, for `width` parameters per hash bucket."""
    value_count = int(summary.row_count * summary.mean_value_count)
    count = min(value_count // FEATURES_PER_HASH_BUCKET, LARGE_HASH_BUCKET_COUNT)
    count = max(count, value_count // FEATURES_PER_LARGE_HASH_BUCKET)
    count = min(max(count, MIN_DEFAULT_HASH_BUCKET_COUNT), MAX_DEFAULT_HASH_BUCKET_COUNT)
    parameter_count = resolve_parameter_count(model, width, width * count)
    rate = choose_negative_rate(training, summary, MAX_VARIANCE_INCREASE)
    training = replace(training, negative_sampling_rate=rate)
    pilot_fraction = resolve_pilot_fraction(training, summary, shard_count)
    has_pilot = allows_pilot(training, shard_count)
    has_pilot &= pilot_fraction * summary.row_count >= MIN_PILOT_ROW_COUNT
    epoch_count = training.epoch_count or 1
    epoch_round_count = _choose_round_count(
        summary.row_count, shard_count, parameter_count, epoch_count
    )
    large_row_count = max(LARGE_INPUT_ROW_COUNT, LARGE_SHARD_ROW_COUNT * shard_count)
    if has_pilot and summary.row_count >= large_row_count:
        epoch_round_count = LARGE_ROUND_COUNT
    # With fewer fields, each one explains more of the logit and needs larger steps.
    root = math.sqrt(summary.total_field_count)
    return replace(model, parameter_count=parameter_count), resolve_training(
        replace(training, pilot_fraction=pilot_fraction),
        shard_count=shard_count,
        round_count=min(epoch_round_count * epoch_count, MAX_ROUND_COUNT),
        linear_learning_rate=round(0.33 / root, 4),
        factor_learning_rate=round(0.375 / (root * math.sqrt(root)), 4),
        schedule="equal" if shard_count == 1 else "strided",
        divergence_check_fraction=choose_check_fraction(summary),
    )


def _choose_round_count(
    row_count: int, shard_count: int, parameter_count: int, epoch_count: int
) -> int:
    """Return the rounds of one epoch."""
    if shard_count == 1:
        limit = MIN_COMMITTED_PARAMETER_COUNT // epoch_count
        limit = max(COMMITTED_PARAMETERS_PER_ROW * row_count, limit)
        return min(max(limit // parameter_count, 1), SEQUENTIAL_ROUND_COUNT)
    shard_row_count = row_count // shard_count
    count = next(count for minimum, count in ROUND_COUNTS if shard_row_count >= minimum)
    limit = min(shard_row_count // MIN_ROWS_PER_CONTRIBUTION, SUFFICIENT_ROUND_COUNT // epoch_count)
    return min(count, max(limit, MIN_DEFAULT_ROUND_COUNT))


def derive_encoding_settings(
    training: ResolvedTraining, summary: InputSummary, row_count: int
) -> EncodingSettings:
    """Return the settings for a table of `row_count` rows."""
    if row_count <= MIN_SPARSIFIED_ROW_COUNT:
        return EncodingSettings(training.is_quantized)
    label_deviation = math.sqrt(summary.positive_rate * (1 - summary.positive_rate))
    return EncodingSettings(
        training.is_quantized,
        has_short_mantissas=True,
        has_bfloat16_values=True,
        sampling_threshold=SAMPLING_THRESHOLD * label_deviation,
        delta_row_fraction=max(DELTA_ROW_FRACTION, MIN_SPARSIFIED_ROW_COUNT / row_count),
    )
