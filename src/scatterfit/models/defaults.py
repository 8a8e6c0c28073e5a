"""The defaults that all model types share. Imports no kernel."""

import math

from scatterfit.config.job import Job
from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.data.formats.interface import Layout
from scatterfit.errors import InvalidJobError
from scatterfit.models.family import load_family

MAX_HASH_BUCKET_COUNT = 2**31
SHARD_COUNTS = (
    1,
    2,
    3,
    4,
    6,
    8,
    12,
    16,
    20,
    24,
    28,
    32,
    40,
    48,
    64,
    81,
    100,
    144,
    196,
    300,
    484,
    729,
)
MIN_ROWS_PER_SHARD = 2_000_000
"""Shards with fewer rows learn worse."""
RELAXED_SHARD_COUNTS = (
    (30_000_000, 8),
    (15_000_000, 6),
    (8_000_000, 4),
    (6_000_000, 3),
    (4_000_000, 2),
    (0, 1),
)
"""Pairs of a minimum row count and the shard count when the deadline does not matter. More shards
than these mainly add requests. journal/model-families.md has the evidence."""
MIN_FIELD_COUNT = 20
"""A row with fewer fields still takes about as long as one with this many."""
COMPRESSION_FACTOR = 1.4
"""The work of a compressed row, relative to a plain one."""


def choose_shard_count(job: Job, summary: InputSummary, layout: Layout) -> int:
    """Return the fewest shards that train the input by `limits.deadline_seconds`, within bounds."""
    row_count = summary.row_count * job.training.epoch_count
    value_count = (
        row_count
        * max(summary.mean_value_count, MIN_FIELD_COUNT)
        * (COMPRESSION_FACTOR if layout.unit_size else 1)
    )
    values_per_shard = load_family(job.model).values_per_shard_second * job.limits.deadline_seconds
    relaxed_count = next(count for minimum, count in RELAXED_SHARD_COUNTS if row_count >= minimum)
    required_count = max(relaxed_count, value_count / values_per_shard)
    max_count = max(1, math.ceil(summary.row_count / MIN_ROWS_PER_SHARD))
    counts = [count for count in SHARD_COUNTS if count <= max_count]
    return next((count for count in counts if count >= required_count), counts[-1])


def resolve_model(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary
) -> tuple[ModelConfig, ResolvedTraining]:
    """Return both tables with the defaults of `model.type`. An open shard count becomes 1.

    Raises `InvalidJobError` for a setting that is out of range for `model.type`.
    """
    shard_count = training.shard_count or 1
    model, training = load_family(model).resolve_defaults(model, training, summary, shard_count)
    if training.epoch_count > training.round_count:
        raise InvalidJobError(
            f"training.epoch_count is {training.epoch_count}, but each epoch needs one of the "
            f"{training.round_count} rounds; raise training.round_count"
        )
    return model, training


def resolve_parameter_count(model: ModelConfig, width: int, default_count: int) -> int:
    """Return the checked parameter count of a table with `width` parameters per hash bucket."""
    if model.parameter_count is None:
        return default_count
    if not width <= model.parameter_count <= width * MAX_HASH_BUCKET_COUNT:
        raise InvalidJobError(
            f"model.parameter_count is {model.parameter_count}, but type {model.type!r} requires "
            f"{width} to {width * MAX_HASH_BUCKET_COUNT}"
        )
    return model.parameter_count
