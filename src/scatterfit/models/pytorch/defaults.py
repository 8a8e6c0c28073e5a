"""The defaults of the PyTorch types. Imports neither PyTorch nor a kernel."""

from typing import Annotated

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import convert_table
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.config.section import ConfigSection
from scatterfit.core.rows import InputSummary
from scatterfit.errors import InvalidJobError

MAX_EMBEDDING_ROW_COUNT = 2**31
MIN_DEFAULT_PARAMETER_COUNT = 100_000
MAX_DEFAULT_PARAMETER_COUNT = 50_000_000
DEFAULT_PARAMETERS_PER_FEATURE = 2
DEFAULT_ROUND_COUNT = 24
LARGE_SHARD_ROUND_COUNT = 48
"""With 32 shards, this retains 2 points more of the sequential improvement than 24 rounds."""
LARGE_SHARD_ROW_COUNT = 100_000
DEFAULT_DENSE_LEARNING_RATE = 0.0015
DEFAULT_EMBEDDING_LEARNING_RATE = 0.05
MIN_DEFAULT_BATCH_SIZE = 32
MAX_DEFAULT_BATCH_SIZE = 256
MIN_STEP_COUNT = 64
"""The default batch size leaves a shard this many steps per round, if possible."""

Width = Annotated[int, msgspec.Meta(ge=1, le=4096)]


class DcnArguments(ConfigSection, frozen=True, kw_only=True):
    """`model.arguments` of type `dcn`."""

    embedding_width: Annotated[int, msgspec.Meta(ge=1, le=128)] = 8
    cross_layer_count: Annotated[int, msgspec.Meta(ge=1, le=16)] = 1
    cross_rank: Width = 16
    hidden_widths: Annotated[tuple[Width, ...], msgspec.Meta(max_length=16)] = (64, 32)


def resolve_torch_model(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary
) -> tuple[ModelConfig, TrainingConfig]:
    """Like `resolve_model`. Type `torch` keeps its `parameter_count`, which may be None."""
    if model.type == "dcn":
        arguments = convert_table(model.arguments, DcnArguments, "model.arguments")
        model = replace(
            model,
            parameter_count=_resolve_parameter_count(model, arguments.embedding_width, summary),
            arguments=msgspec.json.decode(msgspec.json.encode(arguments)),
        )
    shard_row_count = summary.row_count // (training.shard_count or 1)
    is_large = training.shard_count != 1 and shard_row_count >= LARGE_SHARD_ROW_COUNT
    default_round_count = LARGE_SHARD_ROUND_COUNT if is_large else DEFAULT_ROUND_COUNT
    round_count = training.round_count or default_round_count
    batch_size = max(shard_row_count // round_count // MIN_STEP_COUNT, MIN_DEFAULT_BATCH_SIZE)
    return model, replace(
        training,
        round_count=round_count,
        batch_size=training.batch_size or min(batch_size, MAX_DEFAULT_BATCH_SIZE),
        dense_learning_rate=training.dense_learning_rate or DEFAULT_DENSE_LEARNING_RATE,
        embedding_learning_rate=training.embedding_learning_rate or DEFAULT_EMBEDDING_LEARNING_RATE,
    )


def _resolve_parameter_count(model: ModelConfig, width: int, summary: InputSummary) -> int:
    if model.parameter_count is None:
        count = summary.row_count * summary.field_count * DEFAULT_PARAMETERS_PER_FEATURE
        return min(max(count, MIN_DEFAULT_PARAMETER_COUNT), MAX_DEFAULT_PARAMETER_COUNT)
    max_count = width * MAX_EMBEDDING_ROW_COUNT
    if not width <= model.parameter_count <= max_count:
        raise InvalidJobError(
            f"model.parameter_count is {model.parameter_count}, but type 'dcn' requires "
            f"{width} to {max_count}"
        )
    return model.parameter_count
