"""Defaults that follow from the input. Imports no kernel."""

import math

from msgspec.structs import replace

from scatterfit.config.model import TORCH_TYPES, ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.errors import InvalidJobError
from scatterfit.models.fm.shape import ROW_SHAPES
from scatterfit.models.pytorch.defaults import resolve_torch_model

MAX_HASH_BUCKET_COUNT = 2**31
MIN_DEFAULT_HASH_BUCKET_COUNT = 4096
MAX_DEFAULT_HASH_BUCKET_COUNT = 6_250_000
FEATURES_PER_HASH_BUCKET = 4
ROUND_COUNTS = ((2_000_000, 12), (500_000, 16), (0, 24))
"""Pairs of a minimum row count per shard and a round count. Smaller shards need more merges."""
SEQUENTIAL_ROUND_COUNT = 12
COMMITTED_PARAMETERS_PER_ROW = 10
MIN_COMMITTED_PARAMETER_COUNT = 60_000_000
"""One shard's rounds are only checkpoints. These limit the parameters that an epoch commits."""
MIN_ROWS_PER_CONTRIBUTION = 600
MIN_DEFAULT_ROUND_COUNT = 6
MAX_ROUND_COUNT = 1000
MIN_CHECK_ROW_COUNT = 20_000
MAX_CHECK_ROW_COUNT = 100_000
CHECK_POSITIVE_COUNT = 200


def resolve_model(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary
) -> tuple[ModelConfig, TrainingConfig]:
    """Return both tables with the defaults of `model.type`, except `training.shard_count`.

    Raises `InvalidJobError` for a setting that is out of range for `model.type`.
    """
    if model.type in TORCH_TYPES:
        model, training = resolve_torch_model(model, training, summary)
    else:
        parameter_count = _resolve_parameter_count(model, summary)
        model = replace(model, parameter_count=parameter_count)
        round_count = training.round_count or _choose_round_count(
            training, summary, parameter_count
        )
        training = _resolve_training(replace(training, round_count=round_count), summary)
    if training.epoch_count > (training.round_count or 0):
        raise InvalidJobError(
            f"training.epoch_count is {training.epoch_count}, but each epoch needs one of the "
            f"{training.round_count} rounds; raise training.round_count"
        )
    return model, training


def _resolve_training(training: TrainingConfig, summary: InputSummary) -> TrainingConfig:
    """With fewer fields, each one explains more of the logit and needs larger steps."""
    root = math.sqrt(summary.field_count)
    check_fraction = training.divergence_check_fraction
    if check_fraction is None:
        row_count = CHECK_POSITIVE_COUNT / max(summary.positive_rate, 1e-9)
        row_count = min(max(row_count, MIN_CHECK_ROW_COUNT), MAX_CHECK_ROW_COUNT)
        check_fraction = min(1.0, row_count / summary.row_count)
    factor_learning_rate = round(0.375 / (root * math.sqrt(root)), 4)
    return replace(
        training,
        linear_learning_rate=training.linear_learning_rate or round(0.33 / root, 4),
        factor_learning_rate=training.factor_learning_rate or factor_learning_rate,
        schedule=training.schedule or ("equal" if training.shard_count == 1 else "strided"),
        divergence_check_fraction=check_fraction,
    )


def _choose_round_count(
    training: TrainingConfig, summary: InputSummary, parameter_count: int
) -> int:
    row_count = summary.row_count // (training.shard_count or 1)
    if training.shard_count == 1:
        limit = max(COMMITTED_PARAMETERS_PER_ROW * row_count, MIN_COMMITTED_PARAMETER_COUNT)
        count = min(max(limit // parameter_count, 1), SEQUENTIAL_ROUND_COUNT)
    else:
        count = next(count for minimum, count in ROUND_COUNTS if row_count >= minimum)
        count = min(count, max(row_count // MIN_ROWS_PER_CONTRIBUTION, MIN_DEFAULT_ROUND_COUNT))
    return min(count * training.epoch_count, MAX_ROUND_COUNT)


def _resolve_parameter_count(model: ModelConfig, summary: InputSummary) -> int:
    width = ROW_SHAPES[model.type].parameter_count
    if model.parameter_count is None:
        count = summary.row_count * summary.field_count // FEATURES_PER_HASH_BUCKET
        return width * min(max(count, MIN_DEFAULT_HASH_BUCKET_COUNT), MAX_DEFAULT_HASH_BUCKET_COUNT)
    if not width <= model.parameter_count <= width * MAX_HASH_BUCKET_COUNT:
        raise InvalidJobError(
            f"model.parameter_count is {model.parameter_count}, but type {model.type!r} requires "
            f"{width} to {width * MAX_HASH_BUCKET_COUNT}"
        )
    return model.parameter_count
