"""The keys and defaults of type `deepfm`. Imports no kernel. See journal/deepfm.md."""

import math
from typing import Annotated, Any, TypeVar

import msgspec

from scatterfit.config.job import convert_table
from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.config.section import ConfigSection
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import count_rounds
from scatterfit.models.families.fm.settings import FmSettings
from scatterfit.models.interface.sampling_defaults import choose_negative_rate
from scatterfit.models.network.defaults import MAX_EPOCH_ROUND_COUNT, apply_schedule_defaults

DEFAULT_BATCH_SIZE = 64
MAX_DEFAULT_DENSE_RATE = 0.0007
MIN_DEFAULT_DENSE_RATE = 0.0003
MAX_DENSE_RATE_ROW_COUNT = 50_000_000
"""Beyond this, the default falls with the square root of the row count."""
MIN_UNSTABLE_SHARD_COUNT = 5
"""See journal/merge-stability.md."""
MAX_VARIANCE_INCREASE = 0.07
"""Of the default negative sampling. The merge rule of large shards gains more than it loses."""
VERY_LARGE_SHARD_ROW_COUNT = 20_000_000
BASE_ROUND_COUNT = 12
ROUNDS_PER_ROOT_OF_SHARD_COUNT = 11
"""Such shards need fewer rounds than other networks do. See journal/sampling-quality.md."""

Training = TypeVar("Training", bound=TrainingConfig)
Width = Annotated[int, msgspec.Meta(ge=1, le=1024)]


class LayerSizes(ConfigSection, frozen=True, kw_only=True):
    """`model.arguments` of type `deepfm`."""

    hidden_widths: Annotated[tuple[Width, ...], msgspec.Meta(min_length=1, max_length=8)] = (64, 32)


class DeepFmSettings(FmSettings, frozen=True):
    dense_learning_rate: float
    batch_size: int


class DeepFmKeys(DeepFmSettings, frozen=True):
    """Adds the keys of `[model]` to those of `[training]`."""

    arguments: dict[str, Any]
    rank: int


def read_hidden_widths(model: ModelConfig) -> tuple[int, ...]:
    """Raises `InvalidJobError` for invalid `model.arguments`."""
    return convert_table(model.arguments, LayerSizes, "model.arguments").hidden_widths


def list_layer_widths(model: ModelConfig, summary: InputSummary) -> tuple[int, ...]:
    """Return the widths of the network's input, its hidden layers and its output."""
    return (1 + model.rank) * summary.total_field_count, *read_hidden_widths(model), 1


def select_head_training(
    training: ResolvedTraining, summary: InputSummary, label_index: int
) -> ResolvedTraining:
    """Return `training` with the tuned settings of one head, and with the rounds of its epochs."""
    values = training.tuned.get_head_values(label_index) if training.tuned else {}
    round_count = count_rounds(training, values.get("epoch_count", training.epoch_count))
    training = msgspec.structs.replace(training, round_count=round_count, **values)
    return limit_head_sampling(training, summary, label_index)


def limit_head_sampling(training: Training, summary: InputSummary, label_index: int) -> Training:
    """`negative_sampling_rate` drops rows without a click, and a conditional head has none."""
    if label_index in summary.conditional_label_indices:
        return msgspec.structs.replace(training, negative_sampling_rate=1.0)
    return training


def has_many_shards(shard_count: int) -> bool:
    """Such a job needs a pilot round at any size, and its merges can overshoot."""
    return shard_count >= MIN_UNSTABLE_SHARD_COUNT


def apply_network_defaults(
    training: TrainingConfig, summary: InputSummary, shard_count: int
) -> TrainingConfig:
    """Fill the open keys whose defaults differ from those of type `fm`."""
    dense_rate = MAX_DEFAULT_DENSE_RATE / math.sqrt(
        max(summary.row_count / MAX_DENSE_RATE_ROW_COUNT, 1)
    )
    defaults: dict[str, Any] = {
        "batch_size": DEFAULT_BATCH_SIZE,
        "negative_sampling_rate": choose_negative_rate(training, summary, MAX_VARIANCE_INCREASE),
        "dense_learning_rate": round(max(dense_rate, MIN_DEFAULT_DENSE_RATE), 5),
    }
    values = {key: value for key, value in defaults.items() if getattr(training, key) is None}
    training = msgspec.structs.replace(training, **values)
    resolved = apply_schedule_defaults(training, summary, shard_count, has_many_shards(shard_count))
    is_very_large = (
        shard_count > 1 and summary.row_count >= shard_count * VERY_LARGE_SHARD_ROW_COUNT
    )
    if training.round_count or (training.epoch_count or 1) > 1 or not is_very_large:
        return resolved
    round_count = round(BASE_ROUND_COUNT + ROUNDS_PER_ROOT_OF_SHARD_COUNT * math.sqrt(shard_count))
    return msgspec.structs.replace(resolved, round_count=min(round_count, MAX_EPOCH_ROUND_COUNT))
