"""Creates the model of a job, and compiles its kernels."""

from dataclasses import replace

import numpy as np

from scatterfit.config.features import Field, VectorSpec
from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.grid import Grid, create_grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.float32_rows import compile_float32_kernels
from scatterfit.kernels.digests import sum_row_hashes
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.logit_sums import sum_totals
from scatterfit.models.evaluation.metrics import (
    compute_probabilities,
)
from scatterfit.models.families.fm.vectors import VectorEncoder
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.family import load_family


def create_model(
    model: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    encoding: EncodingSettings | None = None,
) -> Model:
    """Return the model for the tables that `resolve_model` returned.

    `encoding` overrides the settings that follow from `training.encoding`.
    """
    return load_family(model).create_model(model, training, summary, grid, encoding)


def compile_kernels(model: ModelConfig) -> None:
    """Compile, or load from the cache, every kernel that a worker calls for `model.type`."""
    model = load_family(model).get_warmup_model(model)
    batch = RowBatch(np.array([0, 1], np.float32), np.zeros((2, 2), np.uint32))
    _run_round(model, batch, list_count=0)
    lengths = np.ones((2, 1), np.int32)
    elements = np.zeros(2, np.uint32)
    _run_round(model, replace(batch, list_lengths=lengths, list_hashes=elements), list_count=1)
    field = Field(name="", kind="vector", hash_key=0, vector=VectorSpec((0.0,), 1.0))
    VectorEncoder([field]).encode_vectors(replace(batch, vector_values=np.ones((2, 1), np.float32)))
    compute_probabilities(batch.labels)
    sum_totals([]).shift_logits(0)
    compile_float32_kernels()


def _run_round(model: ModelConfig, batch: RowBatch, list_count: int) -> None:
    summary = InputSummary(
        field_count=2, numeric_count=0, row_count=2, positive_rate=0.5, list_count=list_count
    )
    configs = resolve_model(model, TrainingConfig(shard_count=2), summary)
    instance = create_model(*configs, summary, create_grid(2))
    if list_count and isinstance(instance, TableModel):  # bfloat16 has kernels of its own too.
        encoding = EncodingSettings(has_bfloat16_values=True)
        instance = create_model(*configs, summary, create_grid(2), encoding)
    replica = instance.create_replica()
    replica.train_shard([batch], 0, [])  # The first shard has kernels of its own.
    contribution = replica.train_shard([batch], 0, [])
    sections = instance.sum_sections(0, contribution.sections[:1])
    state, delta = instance.merge_slice(0, None, sections, [contribution.statistics])
    replica.apply_delta(0, delta)
    instance.compute_metrics([replica.evaluate_shard([batch])])
    if isinstance(instance, TableModel):
        untrained = replace(batch, hashes=batch.hashes + np.uint32(2**30))
        requests = instance.split_by_slice(instance.list_keys([batch, untrained]))
        slices = enumerate([instance.pack_state(0, state).parameters, None])
        responses = [instance.gather_rows(k, values, [requests[k]])[0] for k, values in slices]
        instance.create_working_set(responses).evaluate_shard([batch])
        sum_row_hashes(np.zeros((1, 1), np.float32), 0)
