"""The pilot round and the limits on the round count that all model types share."""

import math

from scatterfit.config.model import TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.interface.sampling_defaults import estimate_trained_row_count

MIN_DEFAULT_ROUND_COUNT = 6
MAX_ROUND_COUNT = 1000
PILOT_ROW_COUNT = 1_000_000
MAX_PILOT_FRACTION = 0.1
MIN_PILOT_ROW_COUNT = 50_000
MIN_SHARED_FIELD_COUNT = 10
"""If rows share this many fields, merges grow the factors so slowly that any pilot gains."""
MIN_PILOTED_ROUND_COUNT = 4
"""A job of fewer rounds needs all of them for merges."""


def resolve_pilot_fraction(
    training: TrainingConfig, summary: InputSummary, shard_count: int, needs_pilot: bool = False
) -> float:
    """Return `training.pilot_fraction` or its default, and 0 if the pilot round would be empty.

    With `needs_pilot`, a small input has one too.
    """
    if (fraction := training.pilot_fraction) is not None:
        return fraction if fraction * summary.row_count >= 1 else 0.0
    if not allows_pilot(training, shard_count) or summary.has_partition_copies:
        return 0.0
    if (training.round_count or math.inf) < MIN_PILOTED_ROUND_COUNT:
        return 0.0
    trained_count = estimate_trained_row_count(training, summary)
    fraction = min(MAX_PILOT_FRACTION, PILOT_ROW_COUNT / max(trained_count, 1))
    is_shared = summary.overlap and summary.overlap.shared_field_count >= MIN_SHARED_FIELD_COUNT
    min_row_count = 1 if is_shared or needs_pilot else MIN_PILOT_ROW_COUNT
    return fraction if fraction * summary.row_count >= min_row_count else 0.0


def allows_pilot(training: TrainingConfig, shard_count: int) -> bool:
    return shard_count > 1 and (training.epoch_count or 1) == 1
