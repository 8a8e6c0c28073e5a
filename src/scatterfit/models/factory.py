"""Creates the model of a job."""

import math

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import TORCH_TYPES, ModelConfig, TrainingConfig
from scatterfit.core.grid import Grid, create_grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.float32_rows import compile_float32_kernels
from scatterfit.exchange.partition import partition_table
from scatterfit.exchange.table import TableExchange
from scatterfit.models.composite import CompositeModel
from scatterfit.models.defaults import resolve_model
from scatterfit.models.fm.initialization import initialize_values
from scatterfit.models.fm.learner import HashedLearner, HashedSpec
from scatterfit.models.fm.shape import ROW_SHAPES
from scatterfit.models.fm.step_sizes import derive_step_settings
from scatterfit.models.merge.gauss_newton import GaussNewtonRule
from scatterfit.models.merge.rule import MergeRule, SequentialRule
from scatterfit.models.metrics import (
    combine_evaluations,
    compute_probabilities,
    compute_reliability,
)
from scatterfit.models.pytorch.user_code import check_torch_installed

SAMPLING_THRESHOLD = 0.5
"""As a multiple of the labels' standard deviation."""
DELTA_ROW_FRACTION = 0.2
MIN_SPARSIFIED_ROW_COUNT = 2**17
"""Up to this many hash buckets, payloads are small: no row is omitted and values are float32."""


def create_model(
    model: ModelConfig,
    training: TrainingConfig,
    summary: InputSummary,
    grid: Grid,
    encoding: EncodingSettings | None = None,
) -> Model:
    """Return the model for the tables that `resolve_model` returned.

    `encoding` overrides the settings that follow from `training.encoding`.
    """
    if model.type in TORCH_TYPES:
        check_torch_installed()
        from scatterfit.models.pytorch.model import create_torch_model

        return create_torch_model(model, training, summary, grid)
    assert model.parameter_count
    shape = ROW_SHAPES[model.type]
    partition = partition_table(model.parameter_count // shape.parameter_count, grid)
    step_settings = derive_step_settings(training, summary)
    rule: MergeRule = SequentialRule(shape)
    if not step_settings.is_sequential:
        rule = GaussNewtonRule(shape, training, summary, step_settings)
    exchange = TableExchange(
        partition,
        grid,
        rule,
        shape.value_encodings,
        lambda rows, start: initialize_values(
            rows, range(start, start + len(rows)), shape, training.seed
        ),
        encoding or derive_encoding_settings(training, summary, partition.row_count),
    )
    spec = HashedSpec(
        shape=shape,
        partition=partition,
        step_settings=step_settings,
        training=training,
        rule=rule,
        exchange=exchange,
    )
    return CompositeModel(
        [exchange], lambda: HashedLearner(spec), combine_evaluations, compute_reliability
    )


def derive_encoding_settings(
    training: TrainingConfig, summary: InputSummary, row_count: int
) -> EncodingSettings:
    """Return the settings for a table of `row_count` rows. A single shard is never quantized."""
    is_quantized = training.encoding == "quantized" and training.shard_count != 1
    if row_count <= MIN_SPARSIFIED_ROW_COUNT:
        return EncodingSettings(is_quantized)
    label_deviation = math.sqrt(summary.positive_rate * (1 - summary.positive_rate))
    return EncodingSettings(
        is_quantized,
        has_bfloat16_values=True,
        sampling_threshold=SAMPLING_THRESHOLD * label_deviation,
        delta_row_fraction=max(DELTA_ROW_FRACTION, MIN_SPARSIFIED_ROW_COUNT / row_count),
    )


def compile_kernels(model: ModelConfig) -> None:
    """Compile, or load from the cache, every kernel that a worker calls for `model.type`."""
    if model.type in TORCH_TYPES:  # They share all kernels, and no builder may run at submission.
        model = ModelConfig(type="dcn")
    summary = InputSummary(field_count=2, numeric_count=0, row_count=2, positive_rate=0.5)
    configs = resolve_model(
        replace(model, parameter_count=64), TrainingConfig(shard_count=2), summary
    )
    instance = create_model(*configs, summary, create_grid(2))
    replica = instance.create_replica()
    batch = RowBatch(np.array([0, 1], np.float32), np.zeros((2, 2), np.uint32))
    replica.train_shard([batch], 0, [])  # The first shard has kernels of its own.
    contribution = replica.train_shard([batch], 0, [])
    sections = instance.sum_sections(0, contribution.sections[:1])
    _, delta = instance.merge_slice(0, None, sections, [contribution.statistics])
    replica.apply_delta(0, delta)
    instance.compute_metrics([replica.evaluate_shard([batch])])
    compute_probabilities(batch.labels)
    compile_float32_kernels()
