"""The default schedule of a network. Imports no kernel. See journal/network-merge-rule.md."""

import math

from msgspec.structs import replace

from scatterfit.config.model import ResolvedTraining, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.schedule_defaults import (
    MAX_ROUND_COUNT,
    MIN_DEFAULT_ROUND_COUNT,
    resolve_pilot_fraction,
)

ROUNDS_PER_ROOT_OF_SHARD_COUNT = 16
MAX_EPOCH_ROUND_COUNT = 128
MIN_ROWS_PER_CONTRIBUTION = 1000
MIN_UNPILOTED_ROUND_COUNT = 48
"""Several epochs exclude a pilot round. Stable merges need this many to grow the factors."""
LARGE_SHARD_ROW_COUNT = 1_000_000
PILOT_ROWS_PER_SHARD = 10_000
MAX_EXTENDED_PILOT_FRACTION = 0.4
LOST_GAIN_RATE = 0.3
"""Fitted to measurements of `deepfm` on 2 to 300 shards."""


def apply_schedule_defaults(
    training: TrainingConfig, summary: InputSummary, shard_count: int, needs_pilot: bool = False
) -> TrainingConfig:
    """Fill the open keys of the pilot and the rounds, unless there is only one shard."""
    if shard_count == 1:
        return training
    round_count = min(
        summary.row_count // (shard_count * MIN_ROWS_PER_CONTRIBUTION),
        round(ROUNDS_PER_ROOT_OF_SHARD_COUNT * math.sqrt(shard_count)),
        MAX_EPOCH_ROUND_COUNT,
    )
    epoch_count = training.epoch_count or 1
    if needs_pilot and epoch_count > 1:
        round_count = max(round_count, math.ceil(MIN_UNPILOTED_ROUND_COUNT / epoch_count))
    round_count = max(round_count, MIN_DEFAULT_ROUND_COUNT) * epoch_count
    is_large = has_large_shards(summary, shard_count)
    return replace(
        training,
        round_count=training.round_count or min(round_count, MAX_ROUND_COUNT),
        schedule=training.schedule or ("ramped" if is_large else "strided"),
        pilot_fraction=_choose_pilot_fraction(training, summary, shard_count, needs_pilot),
    )


def has_large_shards(summary: InputSummary, shard_count: int) -> bool:
    return shard_count > 1 and summary.row_count >= shard_count * LARGE_SHARD_ROW_COUNT


def _choose_pilot_fraction(
    training: TrainingConfig, summary: InputSummary, shard_count: int, needs_pilot: bool
) -> float:
    """Each of very many shards takes too few steps to form the network, so the pilot is longer."""
    fraction = resolve_pilot_fraction(training, summary, shard_count, needs_pilot)
    if not fraction or training.pilot_fraction is not None:
        return fraction
    extended_fraction = shard_count * PILOT_ROWS_PER_SHARD / summary.row_count
    return max(fraction, min(extended_fraction, MAX_EXTENDED_PILOT_FRACTION))


def estimate_retained_gain(training: ResolvedTraining) -> float:
    """Return the share of a sequential network's gain over type `fm` that the shards retain."""
    round_count = training.round_count / training.epoch_count
    return math.pow(training.shard_count, -LOST_GAIN_RATE / math.sqrt(round_count))
